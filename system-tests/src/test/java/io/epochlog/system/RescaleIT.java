package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.connector.sql.Statements;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Vnodes move between actors and workers while the sink is down or holds a frozen reader. */
@Tag("wall-clock")
class RescaleIT {
  private static final long MAX_INGEST_DELAY_MILLIS = 1_000;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  @AutoClose private final Connection observer = postgres.openConnection();

  RescaleIT() throws IOException, SQLException {}

  @Test
  void rescalesInABacklogWithoutPausingIngestOrCopyingBytes() throws Exception {
    CardEventJob job =
        new CardEventJob(
            cluster,
            CardEventJob.ROWS_PER_SECOND,
            CardEventJob.TestSink.createOnPostgres("digest", postgres));
    postgres.stopImmediately();
    cluster.waitForCheckpoints(4);
    // Cold JVMs start behind the source, which is no effect of a rescale.
    JobStatus before =
        cluster.waitForJob(
            "ingest to catch up with the source",
            status ->
                System.currentTimeMillis() - computeOfferMillis(job, status.getSavedRows())
                    <= MAX_INGEST_DELAY_MILLIS);
    long readBefore = cluster.sumBlobCounters(RescaleIT::getReadBytes);
    long appendedBefore = cluster.sumBlobCounters(BlobNodeCounters::getAppendedBytes);

    for (int parallelism : List.of(600, 250, 400)) {
      cluster.runCommand(
          "job", "rescale", TestCluster.JOB_NAME, "--parallelism", Integer.toString(parallelism));
      cluster.waitForJob(
          "the new plans",
          status ->
              status.getParallelism() == parallelism
                  && status.getSinks(0).getParallelism() == parallelism);
      cluster.waitForCheckpoints(3);
    }

    long appendedBytes =
        cluster.sumBlobCounters(BlobNodeCounters::getAppendedBytes) - appendedBefore;
    long savedBytes = cluster.waitForCheckpoints(1).getSavedBytes() - before.getSavedBytes();
    System.out.println(
        "during the rescales: "
            + savedBytes
            + " bytes saved, "
            + appendedBytes
            + " appended to 3 replicas");
    assertThat(cluster.sumBlobCounters(RescaleIT::getReadBytes)).isEqualTo(readBefore);
    assertThat((double) appendedBytes).isLessThan(3 * 1.1 * savedBytes);
    assertThat(computeLongestIngestDelayMillis(job, before.getCommittedEpoch()))
        .isLessThanOrEqualTo(MAX_INGEST_DELAY_MILLIS);

    cluster.getCluster().getNode("worker-0").killProcess();
    cluster.waitForCheckpoints(3);
    long deliveredBytes = cluster.getJob().getSinks(0).getBacklogBytes();
    JobStatus atReturn = cluster.getJob();
    postgres.start();
    job.assertExactOutput();
    deliveredBytes += cluster.waitForCheckpoints(1).getSavedBytes() - atReturn.getSavedBytes();
    long readBytes = cluster.sumBlobCounters(RescaleIT::getReadBytes) - readBefore;
    System.out.println("the drain read " + readBytes + " bytes to deliver " + deliveredBytes);
    assertThat(readBytes).isBetween(deliveredBytes, 2 * deliveredBytes);
  }

  @Test
  void frozenWorkerCommitsNothingAndDoesNotKeepItsLocks() throws Exception {
    CardEventJob.TestSink sink = CardEventJob.TestSink.createOnPostgres("postgres", postgres);
    CardEventJob job = new CardEventJob(cluster, CardEventJob.ROWS_PER_SECOND / 10, sink);
    LocalNode worker = cluster.getCluster().getNode("worker-1");
    long generation = cluster.getJob().getSinks(0).getGeneration();
    int sinkTaskCount = cluster.getJob().getSinks(0).getSinkTaskCount();

    // Every sink task waits to update its progress. The frozen worker's sessions then get their
    // locks.
    try (SinkDatabase.Outage _ = sink.database().startOutage("epochlog_progress")) {

      await()
          .atMost(Duration.ofMinutes(1))
          .until(
              () ->
                  queryCount("SELECT count(*) FROM pg_stat_activity WHERE wait_event_type = 'Lock'")
                      == sinkTaskCount);
      // No successor can connect and end those sessions before they have been observed.
      Statements.executeSql(observer, "ALTER ROLE postgres NOLOGIN");
      worker.freezeProcess();
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                queryCount(
                        "SELECT count(*) FROM pg_stat_activity WHERE state = 'idle in transaction' AND now() - state_change > '200 ms'")
                    > 0);
    Statements.executeSql(observer, "ALTER ROLE postgres LOGIN");
    long frozenMillis = System.currentTimeMillis();
    JobStatus moved =
        cluster.waitForJob("new owners", status -> status.getSinks(0).getGeneration() > generation);
    cluster.waitForJob(
        "commits of the new owners",
        status -> status.getSinks(0).getTruncatedEpoch() > moved.getCommittedEpoch() + 1);
    System.out.println(
        "every vnode was committed again "
            + (System.currentTimeMillis() - frozenMillis)
            + " ms after the freeze");
    assertThat(
            queryCount("SELECT count(*) FROM epochlog_progress WHERE generation > " + generation))
        .as("the sink tasks of one of three workers")
        .isBetween(sinkTaskCount / 3L, sinkTaskCount / 3L + 1);

    worker.resumeProcess();
    cluster.waitForJob(
        "the woken worker's return", status -> status.getGeneration() > moved.getGeneration());
    cluster.waitForCheckpoints(3);
    job.assertExactOutput();
  }

  /** Returns how far the saved rows fell behind the offered ones, at the worst checkpoint. */
  private long computeLongestIngestDelayMillis(CardEventJob job, long afterEpoch) {
    long savedRows = 0;
    long longestMillis = 0;
    for (CheckpointRecord checkpoint : cluster.getAdmin().getHistory(TestCluster.JOB_NAME, 0)) {
      savedRows += checkpoint.getRowCount();
      long delayMillis = checkpoint.getCompletedAtMs() - computeOfferMillis(job, savedRows);
      System.out.printf(
          "epoch %d of generation %d: %d rows, completed %d ms after it was due, ingest %d ms behind%n",
          checkpoint.getEpoch(),
          checkpoint.getGeneration(),
          checkpoint.getRowCount(),
          checkpoint.getCompletedAtMs() - checkpoint.getDueAtMs(),
          delayMillis);
      if (checkpoint.getEpoch() > afterEpoch) {
        longestMillis = Math.max(longestMillis, delayMillis);
      }
    }
    System.out.println(
        "ingest was at most " + longestMillis + " ms behind at a checkpoint's completion");
    return longestMillis;
  }

  /** Returns when the source had offered {@code rowCount} rows. */
  private static long computeOfferMillis(CardEventJob job, long rowCount) {
    return job.getStartMillis() + rowCount * 1_000 / CardEventJob.ROWS_PER_SECOND;
  }

  private static long getReadBytes(BlobNodeCounters counters) {
    return counters.getTailReadBytes()
        + counters.getHistoricalReadBytes()
        + counters.getRepairReadBytes();
  }

  private long queryCount(String sql) throws SQLException {
    try (Statement statement = observer.createStatement()) {
      ResultSet rows = statement.executeQuery(sql);
      rows.next();
      return rows.getLong(1);
    }
  }
}
