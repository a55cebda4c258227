package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.DigestChecker;
import io.epochlog.cli.verify.GeneratorJob;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.cli.verify.TableChecker;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** An endless job of benchmark rows with 400 actors, whose sinks can be checked at any point. */
public final class CardEventJob {
  /** The offered load. The default leaves room on any machine; a property raises it. */
  public static final long ROWS_PER_SECOND =
      Long.getLong(
          "epochlog.rowsPerSecond",
          Math.min(
              500_000,
              15_000L
                  * Integer.getInteger(
                      "machine.core.count", Runtime.getRuntime().availableProcessors())));

  /** The table of every sink. */
  public static final String TABLE = "events";

  private static final int ACTOR_COUNT = 400;

  /** A sink of type {@code digest} or {@code postgres}. */
  public record TestSink(String name, String type, SinkDatabase database) {
    /** Returns a sink in the default database of {@code server}. */
    public static TestSink createOnPostgres(String type, PostgresServer server) {
      return new TestSink(
          "warehouse", type, new SinkDatabase(List.of(server.getUrl()), PostgresServer.USER, null));
    }

    /** Returns a digest sink in a SQLite file. */
    public static TestSink createOnSqlite(String name, TestCluster cluster) {
      return new TestSink(
          name, "digest", SinkDatabase.createSqlite(cluster.getDirectory().resolve(name + ".db")));
    }

    Map<String, Object> createJobFields() {
      Map<String, Object> fields =
          new LinkedHashMap<>(
              Map.of("name", name, "type", type, "url", database.urls(), "table", TABLE));
      if (database.user() != null) {
        fields.put("user", database.user());
      }
      return fields;
    }
  }

  private final TestCluster cluster;
  private final List<TestSink> sinks;
  private final GeneratorJob job;
  private final long startMillis = System.currentTimeMillis() + 2_000;

  /** Submits the job, and waits until every sink has committed rows. */
  public CardEventJob(TestCluster cluster, long rowsPerSecond, TestSink... sinks)
      throws IOException {
    this(cluster, rowsPerSecond, cluster.getAdmin()::submitUncheckedJob, sinks);
  }

  /** {@code submitter} submits the request, or {@code job.yaml} in the cluster's directory. */
  public CardEventJob(
      TestCluster cluster,
      long rowsPerSecond,
      Consumer<SubmitJobRequest> submitter,
      TestSink... sinks)
      throws IOException {
    this.cluster = cluster;
    this.sinks = List.of(sinks);
    job =
        GeneratorJob.create(
            cluster.getDirectory().resolve("job.yaml"),
            Map.of(
                "name",
                TestCluster.JOB_NAME,
                "parallelism",
                ACTOR_COUNT,
                "backlog_cap",
                "1TiB",
                "source",
                Map.of(
                    "type",
                    "generator",
                    "rows_per_second",
                    rowsPerSecond,
                    "start_time_ms",
                    startMillis),
                "sinks",
                Lists.transform(this.sinks, TestSink::createJobFields)));
    submitter.accept(job.request());
    cluster.waitForJob(
        "rows in every sink",
        status -> status.getSinksList().stream().allMatch(sink -> sink.getCommittedRows() > 0));
    cluster.waitForCheckpoints(3);
  }

  /** Returns when the first row was offered. */
  public long getStartMillis() {
    return startMillis;
  }

  /** Stops the source, drains the log, and compares each sink with the regenerated input. */
  public void assertExactOutput() throws SQLException {
    cluster.runCommand("job", "pause", TestCluster.JOB_NAME);
    cluster.waitForCheckpoints(2);
    cluster.waitForJob(
        "an empty backlog",
        status -> status.getLastCheckpoint().getRowCount() == 0 && status.getBacklogRows() == 0);
    long[] savedRowCounts =
        Longs.toArray(
            cluster.getAdmin().getDetailedJobStatus(TestCluster.JOB_NAME).getNextSequencesList());
    for (TestSink sink : sinks) {
      CheckResult result =
          sink.type().equals("digest")
              ? DigestChecker.checkTable(
                  sink.database(), TABLE, job.source().getGenerator(), savedRowCounts)
              : TableChecker.checkTable(
                  sink.database(),
                  TABLE,
                  sink.database().getInsertionOrder(),
                  job.source().getGenerator(),
                  savedRowCounts);
      System.out.println("sink " + sink.name() + ": " + result);
      assertThat(result.problems()).isEmpty();
      assertThat(result.rowCount()).isPositive();
    }
  }
}
