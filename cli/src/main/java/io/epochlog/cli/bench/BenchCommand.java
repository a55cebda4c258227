package io.epochlog.cli.bench;

import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.common.BaseCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.connector.generator.RowGenerator;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code epochlog bench}. docs/bench.md defines its figures. */
@Command(
    name = "bench",
    sortOptions = false,
    description = "Measure the main job on a temporary local cluster, and verify every row.")
public final class BenchCommand extends BaseCommand implements Callable<Integer> {

  private static final int REPLICA_COUNT = 3;

  /** Lets the job start before its first row is due. */
  private static final Duration START_DELAY = Duration.ofSeconds(2);

  @Mixin private final LoadOptions load = new LoadOptions();

  @Mixin private final SinkOptions sinkOptions = new SinkOptions();

  @Option(
      names = "--sink-option",
      paramLabel = "KEY=VALUE",
      description = "An option of the sink, such as combine=false. Repeatable.")
  Map<String, String> extraSinkFields = new LinkedHashMap<>();

  @Option(
      names = "--backlog-cap",
      paramLabel = "SIZE",
      description = "The job's backlog cap (default: 1TiB, or 16GiB with --rate max).")
  @Nullable String backlogCap;

  @Option(
      names = "--checkpoint-interval",
      paramLabel = "DURATION",
      description = "The job's checkpoint_interval.")
  @Nullable String checkpointInterval;

  @Option(names = "--retention", paramLabel = "DURATION", description = "The job's retention.")
  @Nullable String retention;

  @Option(names = "--coordinators", paramLabel = "N", description = "Default: 3.")
  int coordinatorCount = 3;

  @Option(names = "--blob-nodes", paramLabel = "N", description = "Default: 4.")
  int blobNodeCount = 4;

  @Option(names = "--workers", paramLabel = "N", description = "Default: 3.")
  int workerCount = 3;

  @Option(names = "--plaintext", description = "Run without TLS.")
  boolean plaintext;

  @Option(
      names = "--base-port",
      paramLabel = "PORT",
      description = "The lowest port (default: a free range).")
  @Nullable Integer basePort;

  @Override
  public Integer call() throws IOException, SQLException {
    load.validateOptions();
    if (blobNodeCount < REPLICA_COUNT || workerCount < 1) {
      throw new CommandException("expected at least 3 --blob-nodes and 1 of --workers");
    }
    try (TemporaryCluster temporary =
        new TemporaryCluster(load.parentDirectory, "epochlog-bench-", this::printNotice)) {
      BenchReport report = runBenchmark(temporary);
      report.findGateDiagnosis().ifPresent(this::printNotice);
      List<String> failures = report.listFailures();
      if (failures.isEmpty()) {
        temporary.markSucceeded();
      }
      // The report is the last line, even where both output streams are merged.
      temporary.close();
      printText(load.json ? report.formatJson() + "\n" : report.formatText());
      return failures.isEmpty() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
  }

  private BenchReport runBenchmark(TemporaryCluster temporary) throws IOException, SQLException {
    Path directory = temporary.getDirectory();
    if (Files.getFileStore(directory).type().equals("tmpfs")) {
      printNotice("Warning: " + directory + " is in memory, so fsync costs nothing; pass --dir");
    }
    try (BenchSink sink = sinkOptions.createSink(load, directory)) {
      // A wrong flag is reported before any process starts.
      RowGenerator generator = createJob(directory, sink, 0).source().getGenerator();
      if (load.isKeyed()) {
        printNotice("Inserting the keys into " + sink.table());
        sink.createKeyedTable(generator, load.vnodeCount);
      }
      printNotice("Starting the cluster in " + directory);
      LocalCluster cluster = temporary.startCluster(createClusterOptions());
      try (AdminClient admin = cluster.createAdminClient()) {
        long startMillis = System.currentTimeMillis() + START_DELAY.toMillis();
        GeneratorJob job = createJob(directory, sink, startMillis);
        return new BenchRun(load, cluster, admin, job, sink, this::printNotice)
            .runBenchmark(startMillis);
      } finally {
        // A running sink would hold or recreate the tables that are about to be dropped.
        cluster.killNodes();
      }
    }
  }

  private GeneratorJob createJob(Path directory, BenchSink sink, long startMillis)
      throws IOException {
    // Without a rate, the cap stops writers that outrun the sink. A lower one would limit the rate.
    String defaultCap = load.isPaced() ? "1TiB" : "16GiB";
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", "bench");
    fields.put("parallelism", load.actorCount);
    fields.put("vnodes", load.vnodeCount);
    fields.put("backlog_cap", backlogCap == null ? defaultCap : backlogCap);
    if (checkpointInterval != null) {
      fields.put("checkpoint_interval", checkpointInterval);
    }
    if (retention != null) {
      fields.put("retention", retention);
    }
    fields.put("source", load.createGeneratorOptions(startMillis));
    fields.put("sinks", List.of(sink.createJobFields(extraSinkFields)));
    return GeneratorJob.create(directory.resolve("job.yaml"), fields);
  }

  private LocalClusterOptions createClusterOptions() {
    LocalClusterOptions options =
        new LocalClusterOptions()
            .setNodeCount(Role.COORDINATOR, coordinatorCount)
            .setNodeCount(Role.BLOB, blobNodeCount)
            .setNodeCount(Role.WORKER, workerCount)
            .setPlaintext(plaintext);
    return basePort == null ? options : options.setBasePort(basePort);
  }
}
