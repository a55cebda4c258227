package io.epochlog.cli.verify;

import com.google.common.collect.ImmutableMap;
import com.google.common.primitives.Longs;
import io.epochlog.cli.common.ClientCommand;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.digest.DigestTable;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.SinkStatus;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.json.JsonMapper;

/** {@code epochlog verify}. */
@Command(
    name = "verify",
    description = "Compare a part of a sink's output with the regenerated rows of a generator job.",
    subcommands = {
      VerifyCommand.Digests.class,
      VerifyCommand.Shard.class,
      VerifyCommand.Features.class
    })
public final class VerifyCommand {
  private VerifyCommand() {}

  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  abstract static class Check extends ClientCommand implements Callable<Integer> {
    @Parameters(paramLabel = "JOB", description = "A job whose source is the generator.")
    private String jobName;

    @Option(
        names = "--url",
        required = true,
        split = ",",
        paramLabel = "JDBC_URL",
        description = "The sink's database.")
    private List<String> urls;

    @Option(names = "--user", description = "The database user.")
    private @Nullable String user;

    @Option(
        names = "--password-env",
        paramLabel = "VARIABLE",
        description = "The environment variable that holds the password.")
    private @Nullable String passwordVariable;

    @Option(
        names = "--part",
        paramLabel = "INDEX",
        description = "The part of the vnodes to check, from 0. Shard N holds part N.")
    private int partIndex;

    @Option(
        names = "--parts",
        paramLabel = "COUNT",
        description = "The number of equal parts (default: 1).")
    private int partCount = 1;

    abstract CheckResult checkPart(
        SinkDatabase database, RowGenerator generator, VnodeRange vnodes, long[] savedRowCounts)
        throws SQLException;

    /** Returns the table, if the check expects it to stand for all rows and columns of the log. */
    Optional<String> findUnfilteredTable() {
      return Optional.empty();
    }

    @Override
    public final Integer call() throws SQLException {
      JobStatus job = queryCluster(admin -> admin.getDetailedJobStatus(jobName));
      for (SinkStatus sink : job.getSinksList()) {
        String table =
            new ConnectorOptions(sink.getConnector()).getString("table", DigestTable.DEFAULT_NAME);
        if (sink.getConnector().hasQuery()
            && findUnfilteredTable().equals(Optional.of(table))
            && !Collections.disjoint(
                urls, new ConnectorOptions(sink.getConnector()).getList("url"))) {
          throw new CommandException(
              "sink %s has a query, and this check needs every row and column"
                  .formatted(sink.getName()));
        }
      }
      int vnodeCount = job.getSpec().getVnodeCount();
      if (partIndex < 0 || partIndex >= partCount || partCount > vnodeCount) {
        throw new CommandException(
            "expected 0 <= --part < --parts <= %d, but got %d and %d"
                .formatted(vnodeCount, partIndex, partCount));
      }
      RowGenerator generator =
          GeneratorJob.findSource(job.getSpec())
              .orElseThrow(
                  () -> new CommandException("the source of " + jobName + " is not a generator"))
              .getGenerator();
      CheckResult result =
          checkPart(
              new SinkDatabase(urls, user, passwordVariable),
              generator,
              new VnodeRange(0, vnodeCount).getPart(partIndex, partCount),
              Longs.toArray(job.getNextSequencesList()));
      printLine(
          JsonMapper.shared()
              .writeValueAsString(
                  ImmutableMap.of(
                      "part", partIndex,
                      "verified_rows", result.rowCount(),
                      "problems", result.problems())));
      return result.isCorrect() ? 0 : 1;
    }
  }

  @Command(
      name = "digests",
      description = "Check a digest sink that has committed every saved row. Name all its shards.")
  static final class Digests extends Check {
    @Option(names = "--table", description = "The table (default: ${DEFAULT-VALUE}).")
    private String table = DigestTable.DEFAULT_NAME;

    @Override
    Optional<String> findUnfilteredTable() {
      return Optional.of(table);
    }

    @Override
    CheckResult checkPart(
        SinkDatabase database, RowGenerator generator, VnodeRange vnodes, long[] savedRowCounts)
        throws SQLException {
      return DigestChecker.checkPart(database, table, generator, savedRowCounts, vnodes);
    }
  }

  @Command(
      name = "features",
      description =
          "Check every key in one shard of a keyed sink of feature rows that has committed every saved row.")
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  static final class Features extends Check {
    @Option(names = "--table", required = true, description = "The sink's table.")
    private String table;

    @Option(names = "--upsert", description = "The sink's mode is upsert, and not increment.")
    private boolean isUpsert;

    @Option(
        names = "--load-keys",
        description =
            "Check nothing, and INSERT each missing key with sums of 0, to prepare a run.")
    private boolean loadsKeys;

    @Override
    CheckResult checkPart(
        SinkDatabase database, RowGenerator generator, VnodeRange vnodes, long[] savedRowCounts)
        throws SQLException {
      FeatureTable features =
          new FeatureTable(
              database,
              table,
              isUpsert ? WriteMode.UPSERT : WriteMode.INCREMENT,
              InputRows.ofGenerator(generator));
      if (loadsKeys) {
        printNotice("Inserted " + features.loadKeys(vnodes) + " keys.");
        return new CheckResult(0, List.of());
      }
      return features.checkKeys(vnodes, savedRowCounts);
    }
  }

  @Command(
      name = "shard",
      description =
          "Check one PostgreSQL shard that has committed every saved row. Its table needs an"
              + " identity column _position.")
  @SuppressWarnings("NullAway.Init") // Injected by picocli.
  static final class Shard extends Check {
    @Option(names = "--table", required = true, description = "The sink's table.")
    private String table;

    @Option(
        names = "--drop-verified",
        description =
            "Check the rows committed so far while the sink runs, and DELETE them if they are"
                + " correct. Later checks continue from there.")
    private boolean dropVerified;

    @Override
    Optional<String> findUnfilteredTable() {
      return Optional.of(table);
    }

    @Override
    CheckResult checkPart(
        SinkDatabase database, RowGenerator generator, VnodeRange vnodes, long[] savedRowCounts)
        throws SQLException {
      try (Connection connection = database.openOnlyShard()) {
        ShardChecker checker = new ShardChecker(connection, table, generator, vnodes);
        return dropVerified ? checker.checkAndDropRows() : checker.checkAllRows(savedRowCounts);
      }
    }
  }
}
