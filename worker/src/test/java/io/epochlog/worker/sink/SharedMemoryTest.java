package io.epochlog.worker.sink;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.LaneState;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** 400 lanes whose every row exceeds a lane's share of the memory. */
class SharedMemoryTest extends LaneFixture {
  private static final int LANE_COUNT = 400;
  private static final long MEMORY_BYTES = 400_000;

  @Override
  int getVnodeCount() {
    return LANE_COUNT;
  }

  @BeforeEach
  void writeLargeRows() {
    options = createOptions(MEMORY_BYTES, 1 << 30);
    log.paddingBytes = 5000;
    log.framesPerBlob = 20;
  }

  @Test
  void boundsFramesWithoutDeadlock() {
    sink.writeDuration = Duration.ofMillis(5);
    log.commitEpochs(2, 1);
    startLanes(sink);
    AtomicLong peakBytes = new AtomicLong();
    cluster.runUntil(
        () -> {
          peakBytes.accumulateAndGet(worker.getLiveBufferBytes(), Math::max);
          return sink.committedRowCount == 2 * LANE_COUNT;
        },
        Duration.ofSeconds(5));
    assertThat(sink.committedRowCount).isEqualTo(2 * LANE_COUNT);
    assertThat(peakBytes).hasValueLessThan(MEMORY_BYTES);
  }

  @Test
  void boundsDecodedRowsOfSmallFrames() {
    log.zeroPadding = true;
    sink.writeDuration = Duration.ofMillis(20);
    log.commitEpochs(2, 2);
    startLanes(sink);

    cluster.runUntil(() -> sink.committedRowCount == 4 * LANE_COUNT, Duration.ofSeconds(30));

    assertThat(sink.committedRowCount).isEqualTo(4 * LANE_COUNT);
    assertThat(sink.peakBatchBytes).isLessThan(MEMORY_BYTES);
  }

  @Test
  void keepsTransactionOpenWhileQueuedForMemoryLongerThanIdleTimeout() {
    sink.writeDuration = Duration.ofMillis(400);
    log.commitEpochs(1, 2);
    startLanes(sink);

    cluster.runUntil(() -> sink.committedRowCount == 2 * LANE_COUNT, Duration.ofMinutes(5));

    assertThat(sink.committedRowCount).isEqualTo(2 * LANE_COUNT);
    assertThat(sink.claimCount).isEqualTo(LANE_COUNT);
  }

  @Test
  void keepsHealthySinkFreshWhileAnotherHangs() {
    ScriptedSink stalledSink = new ScriptedSink(cluster);
    startLanes(stalledSink);
    startLanes(sink);
    runForSeconds(1);
    stalledSink.hanging = true;
    for (int epoch = 1; epoch <= 3; epoch++) {
      log.commitEpochs(1, 1);
      runForSeconds(1);
      assertThat(sink.committedRowCount).isEqualTo((long) epoch * LANE_COUNT);
    }
  }

  @Test
  void deliversLargeRowsWhileTwoCallsWithLargeRowsNeverReturn() {
    log.paddingBytes = (int) MEMORY_BYTES / 4;
    log.zeroPadding = true;
    ScriptedSink stalledSink = new ScriptedSink(cluster);
    stalledSink.ignoringAborts = true;
    stalledSink.writeDuration = Duration.ofSeconds(150);
    startLane(stalledSink, log.getPoints(new VnodeRange(0, 1), 0));
    startLane(stalledSink, log.getPoints(new VnodeRange(1, 2), 0));
    log.commitEpochs(1, 1);
    runForSeconds(30);

    startLane(sink, log.getPoints(new VnodeRange(0, 1), 0));
    runForSeconds(60);

    assertReported(LaneState.LANE_RETRYING, "which slow or hung sink calls on this worker hold");
    assertThat(server.lastReport.getConnectionFailed()).as("the lane can be moved").isTrue();
    assertFailsWith(
        "rows of the healthy sink",
        () -> assertThat(sink.committedRowCount).as("rows of the healthy sink").isOne());
    stalledSink.writeDuration = Duration.ZERO;
    runForSeconds(300);
    assertThat(sink.committedRowCount).isOne();
  }

  private void startLanes(ScriptedSink target) {
    for (int vnode = 0; vnode < LANE_COUNT; vnode++) {
      startLane(target, log.getPoints(new VnodeRange(vnode, vnode + 1), 0));
    }
  }
}
