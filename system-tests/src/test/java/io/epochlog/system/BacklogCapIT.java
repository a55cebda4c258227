package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("wall-clock")
class BacklogCapIT {
  private static final long CAP_BYTES = CardEventJob.ROWS_PER_SECOND * 75 * 5;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();

  BacklogCapIT() throws IOException {}

  @Test
  void backpressuresAtTheCapWhileCheckpointsRecoveryAndRescaleGoOn() throws Exception {
    CardEventJob job =
        new CardEventJob(
            cluster,
            CardEventJob.ROWS_PER_SECOND,
            CardEventJob.TestSink.createOnPostgres("digest", postgres));
    // A cold sink starts behind, and a lowered cap discards nothing.
    cluster.waitForJob("the sink to catch up", status -> status.getBacklogBytes() < CAP_BYTES / 2);
    cluster.runCommand(
        "job", "set", TestCluster.JOB_NAME, "--backlog-cap", Long.toString(CAP_BYTES));
    postgres.stopImmediately();
    long outageMillis = System.currentTimeMillis();
    JobStatus atCap =
        cluster.waitForJob(
            "the cap",
            status ->
                status.getBackpressured()
                    && status.getBacklogBytes() >= CAP_BYTES
                    && status.getLastCheckpoint().getRowCount() == 0);

    cluster.getCluster().getNode("worker-2").killProcess();
    cluster.waitForJob(
        "the recovery",
        status ->
            status.getGeneration() > atCap.getGeneration() && status.getState().equals("running"));
    cluster.runCommand("job", "rescale", TestCluster.JOB_NAME, "--parallelism", "600");
    cluster.waitForJob(
        "the rescale",
        status -> status.getParallelism() == 600 && status.getState().equals("running"));
    JobStatus stalled = cluster.waitForCheckpoints(3);
    cluster.assertCheckpointsWithinBound("at the cap", outageMillis);
    System.out.println("backlog " + stalled.getBacklogBytes() + " bytes at a cap of " + CAP_BYTES);
    assertThat(stalled.getSavedRows()).isEqualTo(atCap.getSavedRows());
    assertThat(stalled.getBacklogBytes()).isBetween(CAP_BYTES, CAP_BYTES + CAP_BYTES / 20);

    postgres.start();
    long returnMillis = System.currentTimeMillis();
    cluster.waitForJob("ingest", status -> status.getSavedRows() > stalled.getSavedRows());
    long resumeMillis = System.currentTimeMillis() - returnMillis;
    System.out.println("rows were saved again " + resumeMillis + " ms after the sink's return");
    assertThat(resumeMillis).isLessThan(5_000);
    job.assertExactOutput();
  }
}
