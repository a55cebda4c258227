package io.epochlog.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** One sink is down for long and another is healthy. A property sets the outage's length. */
@Tag("wall-clock")
class LongOutageIT {
  private static final long OUTAGE_MILLIS = 1_000 * Long.getLong("epochlog.outageSeconds", 40);
  private static final long MAX_HEAP_GROWTH_BYTES = 32L << 20;

  @RegisterExtension final TestCluster cluster = new TestCluster();
  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  private long maxHealthyLagMillis;

  LongOutageIT() throws IOException {}

  @Test
  void staysFlatDuringTheOutageAndKeepsTheHealthySinkFresh() throws Exception {
    CardEventJob job =
        new CardEventJob(
            cluster,
            CardEventJob.ROWS_PER_SECOND,
            CardEventJob.TestSink.createOnPostgres("digest", postgres),
            CardEventJob.TestSink.createOnSqlite("healthy", cluster));
    postgres.stopImmediately();
    cluster.waitForCheckpoints(5);
    Map<NodeId, Long> heapBefore = measureLiveHeaps();
    long startMillis = System.currentTimeMillis();
    long endMillis = startMillis + OUTAGE_MILLIS;
    observeHealthySinkUntil(status -> status.getLastCheckpoint().getDueAtMs() > endMillis);

    Map<NodeId, Long> heapAfter = measureLiveHeaps();
    System.out.println(
        "live heap bytes at the start: "
            + heapBefore
            + "\nlive heap bytes at the end: "
            + heapAfter);
    System.out.println(
        "first quarter: "
            + cluster.getCheckpointLatencies(startMillis, startMillis + OUTAGE_MILLIS / 4));
    System.out.println(
        "last quarter: "
            + cluster.getCheckpointLatencies(endMillis - OUTAGE_MILLIS / 4, endMillis));
    heapAfter.forEach(
        (nodeId, bytes) ->
            assertThat(bytes - heapBefore.get(nodeId))
                .as("heap growth of %s", nodeId)
                .isLessThan(MAX_HEAP_GROWTH_BYTES));

    long backlogRows = cluster.getJob().getBacklogRows();
    postgres.start();
    long returnMillis = System.currentTimeMillis();
    observeHealthySinkUntil(status -> status.getSinks(0).getLagMs() < 2_000);
    System.out.println(
        backlogRows
            + " rows were caught up in "
            + (System.currentTimeMillis() - returnMillis)
            + " ms; the healthy sink lagged by at most "
            + maxHealthyLagMillis
            + " ms");
    cluster.assertCheckpointsWithinBound("in the outage and the catch-up", startMillis);
    assertThat(maxHealthyLagMillis).isLessThan(TestCluster.MAX_CHECKPOINT_MILLIS + 1_000);
    job.assertExactOutput();
  }

  private void observeHealthySinkUntil(Predicate<JobStatus> condition) {
    await()
        .atMost(Duration.ofMillis(OUTAGE_MILLIS).plusMinutes(5))
        .pollInterval(Duration.ofMillis(200))
        .pollInSameThread()
        .until(
            () -> {
              JobStatus status = cluster.getJob();
              maxHealthyLagMillis = Math.max(maxHealthyLagMillis, status.getSinks(1).getLagMs());
              return condition.test(status);
            });
  }

  private Map<NodeId, Long> measureLiveHeaps() throws IOException {
    Map<NodeId, Long> heaps = new TreeMap<>();
    for (LocalNode node : cluster.getCluster().getNodes()) {
      heaps.put(node.getId(), node.measureLiveHeapBytes());
    }
    return heaps;
  }
}
