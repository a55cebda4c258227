package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.stream.SegmentSchedule;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.fake.FakeNetwork;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Four sink tasks catch up through a link of 10 MB/s, beside a writer that cuts for 30 ms. */
class ReadThrottleTest extends SinkTaskFixture {
  private static final long BYTES_PER_SECOND = 10_000_000;

  private final SegmentSchedule.Entry writer = segments.addWriter();
  private final EventLoop workerClock = worker.createEndpoint("writer").getLoop();

  @BeforeEach
  void startCatchUp() {
    cluster
        .getNetwork()
        .setConditions(
            "worker", new FakeNetwork.LinkConditions(BYTES_PER_SECOND, Duration.ofMillis(1), 0));
    log.paddingBytes = 10_000;
    log.blockBytes = 100_000;
    log.commitEpochs(100, 10);
    server.firstTailEpoch = 101;
    server.firstCurrentEpoch = 101;
    server.sinkTaskResponse.clearMaxHistoricalReadBytes();
    for (int part = 0; part < 4; part++) {
      startSinkTask(sink, log.getPoints(log.vnodes.getPart(part, 4), 0));
    }
  }

  @Test
  void leavesTheLinkEmptyAtEachBarrierAndBusyBetweenThem() {
    for (int second = 0; second < 6; second++) {
      assertThat(runEpoch(Duration.ofSeconds(1))).isLessThan(Duration.ofMillis(20));
    }

    assertThat(server.readBytes).isGreaterThan(5 * BYTES_PER_SECOND);
    assertThat(server.grantedBytes).isZero();
  }

  @Test
  void keepsReadingWithAShortQueueIfBarriersLeaveNoGap() {
    for (int count = 0; count < 120; count++) {
      assertThat(runEpoch(Duration.ofMillis(50))).isLessThan(Duration.ofMillis(300));
    }

    assertThat(server.readBytes).isGreaterThan(5 * BYTES_PER_SECOND / 2);
  }

  @Test
  void holdsOneGrantForEachSinkTaskWhileReadsArePaused() {
    long maxReadBytes = 1 << 20;
    server.sinkTaskResponse.setMaxHistoricalReadBytes(maxReadBytes);
    runEpoch(Duration.ofSeconds(1));

    writer.startSegment(workerClock.getNanoTime());
    cluster.runFor(Duration.ofMillis(200));

    assertThat(server.grantedBytes - server.readBytes).isBetween(1L, 4 * maxReadBytes);
  }

  /** Returns for how long a barrier waits behind the reads. */
  private Duration runEpoch(Duration interval) {
    Duration untilBarrier = interval.minusMillis(30);
    writer.announceBarrier(workerClock.getNanoTime() + untilBarrier.toNanos());
    cluster.runFor(untilBarrier);
    long delayNanos = cluster.getNetwork().computeTransferNanos("server", "worker", 1);
    writer.startSegment(workerClock.getNanoTime());
    cluster.runFor(Duration.ofMillis(30));
    writer.finishSegment();
    return Duration.ofNanos(delayNanos);
  }
}
