package io.epochlog.system;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.tls.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

@Tag("wall-clock")
class RecoveryStormIT {
  private static final int BACKLOG_SECONDS = 40;
  private static final long CEILING_BYTES_PER_SECOND = CardEventJob.ROWS_PER_SECOND * 100;
  private static final long WINDOW_NANOS = Duration.ofSeconds(5).toNanos();
  private static final Duration OBSERVATION = Duration.ofSeconds(20);

  private record Sample(long startNanos, long endNanos, long readBytes) {}

  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void keepsToTheCeilingWhenAllReadersRestartOverABacklog() throws Exception {
    CardEventJob job =
        new CardEventJob(
            cluster,
            CardEventJob.ROWS_PER_SECOND,
            CardEventJob.TestSink.createOnSqlite("warehouse", cluster));
    cluster.runCommand("sink", "pause", TestCluster.JOB_NAME, "warehouse");
    setReadLimit("0");
    cluster.waitForCheckpoints(BACKLOG_SECONDS - 5);

    cluster.runCommand("sink", "resume", TestCluster.JOB_NAME, "warehouse");
    long zeroBudgetMillis = System.currentTimeMillis();
    long readBefore = cluster.sumBlobCounters(BlobNodeCounters::getHistoricalReadBytes);
    System.out.println("backlog of " + cluster.waitForCheckpoints(5).getBacklogBytes() + " bytes");
    cluster.assertCheckpointsWithinBound("with a budget of zero", zeroBudgetMillis);
    assertThat(cluster.sumBlobCounters(BlobNodeCounters::getHistoricalReadBytes))
        .isEqualTo(readBefore);

    cluster.getCluster().getNodes(Role.WORKER).forEach(LocalNode::killProcess);
    setReadLimit(Long.toString(CEILING_BYTES_PER_SECOND));
    List<Long> epochsBefore = getTruncatedEpochs();
    CompletableFuture<List<Sample>> samples =
        CompletableFuture.supplyAsync(
            this::sampleReadBytes, task -> Thread.ofPlatform().start(task));
    cluster.getCluster().startNodes();
    cluster.waitForCheckpoints(1);
    long stormMillis = System.currentTimeMillis();

    double peakRate = computePeakRate(samples.join());
    System.out.println(
        "the busiest 5 s read " + peakRate / CEILING_BYTES_PER_SECOND + " of the ceiling");
    assertThat(peakRate).isBetween(0.9 * CEILING_BYTES_PER_SECOND, 1.1 * CEILING_BYTES_PER_SECOND);
    List<Long> epochsAfter = getTruncatedEpochs();
    System.out.println(
        "epochs gained by vnodes: "
            + IntStream.range(0, epochsAfter.size())
                .mapToLong(vnode -> epochsAfter.get(vnode) - epochsBefore.get(vnode))
                .summaryStatistics());
    assertThat(IntStream.range(0, epochsAfter.size()))
        .as("no vnode starves")
        .allMatch(vnode -> epochsAfter.get(vnode) > epochsBefore.get(vnode));
    cluster.assertCheckpointsWithinBound("during the storm", stormMillis);

    setReadLimit("none");
    job.assertExactOutput();
  }

  private void setReadLimit(String limit) {
    cluster.runCommand("job", "set", TestCluster.JOB_NAME, "--historical-read-limit", limit);
  }

  private List<Long> getTruncatedEpochs() {
    return cluster
        .getAdmin()
        .getDetailedJobStatus(TestCluster.JOB_NAME)
        .getSinks(0)
        .getTruncation()
        .getEpochsList();
  }

  /** Asks the blob nodes themselves, because the status is up to a heartbeat old. */
  private List<Sample> sampleReadBytes() {
    List<String> addresses =
        Lists.transform(
            cluster.getCluster().getNodes(Role.BLOB),
            node -> node.readConfig().advertisedAddress());
    Request request = Request.newBuilder().setGetBlobCounters(Empty.getDefaultInstance()).build();
    List<Sample> samples = new ArrayList<>();
    try (NettyRuntime runtime = new NettyRuntime(cluster.getCluster().readClientConfig())) {
      Endpoint endpoint = runtime.createEndpoint("sampler");
      for (long endNanos = System.nanoTime() + OBSERVATION.toNanos();
          System.nanoTime() < endNanos;
          Polling.sleepFor(Duration.ofMillis(50))) {
        long startNanos = System.nanoTime();
        long readBytes = 0;
        for (String address : addresses) {
          BlobNodeCounters counters =
              completedFuture(address)
                  .thenComposeAsync(
                      peer -> endpoint.call(peer, request, Duration.ofSeconds(10)),
                      endpoint.getLoop())
                  .join()
                  .response()
                  .getBlobCounters();
          readBytes += counters.getHistoricalReadBytes() + counters.getTailReadBytes();
        }
        samples.add(new Sample(startNanos, System.nanoTime(), readBytes));
      }
    }
    return samples;
  }

  private static double computePeakRate(List<Sample> samples) {
    double peakRate = 0;
    for (Sample first : samples) {
      for (Sample last : samples) {
        long spanNanos = last.endNanos() - first.startNanos();
        if (spanNanos >= WINDOW_NANOS) {
          peakRate = Math.max(peakRate, (last.readBytes() - first.readBytes()) * 1e9 / spanNanos);
        }
      }
    }
    return peakRate;
  }
}
