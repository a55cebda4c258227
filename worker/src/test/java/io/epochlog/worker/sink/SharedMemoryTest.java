package io.epochlog.worker.sink;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.SinkTaskState;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** 400 sink tasks whose every row exceeds a sink task's share of the memory. */
@Tag("slow")
class SharedMemoryTest extends SinkTaskFixture {
  private static final int SINK_TASK_COUNT = 400;
  private static final long MEMORY_BYTES = 400_000;

  @Override
  int getVnodeCount() {
    return SINK_TASK_COUNT;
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
    startSinkTasks(sink);
    AtomicLong peakBytes = new AtomicLong();
    cluster.runUntil(
        () -> {
          peakBytes.accumulateAndGet(worker.getLiveBufferBytes(), Math::max);
          return sink.committedRowCount == 2 * SINK_TASK_COUNT;
        },
        Duration.ofSeconds(5));
    assertThat(sink.committedRowCount).isEqualTo(2 * SINK_TASK_COUNT);
    assertThat(peakBytes).hasValueLessThan(MEMORY_BYTES);
  }

  @Test
  void boundsDecodedRowsOfSmallFrames() {
    log.zeroPadding = true;
    sink.writeDuration = Duration.ofMillis(20);
    log.commitEpochs(2, 2);
    startSinkTasks(sink);

    cluster.runUntil(() -> sink.committedRowCount == 4 * SINK_TASK_COUNT, Duration.ofSeconds(30));

    assertThat(sink.committedRowCount).isEqualTo(4 * SINK_TASK_COUNT);
    assertThat(sink.peakBatchBytes).isLessThan(MEMORY_BYTES);
  }

  @Test
  void keepsTransactionOpenWhileQueuedForMemoryLongerThanIdleTimeout() {
    sink.writeDuration = Duration.ofMillis(400);
    log.commitEpochs(1, 2);
    startSinkTasks(sink);

    cluster.runUntil(() -> sink.committedRowCount == 2 * SINK_TASK_COUNT, Duration.ofMinutes(5));

    assertThat(sink.committedRowCount).isEqualTo(2 * SINK_TASK_COUNT);
    assertThat(sink.claimCount).isEqualTo(SINK_TASK_COUNT);
  }

  @Test
  void keepsHealthySinkFreshWhileAnotherHangs() {
    ScriptedSink stalledSink = new ScriptedSink(cluster);
    startSinkTasks(stalledSink);
    startSinkTasks(sink);
    runForSeconds(1);
    stalledSink.hanging = true;
    for (int epoch = 1; epoch <= 3; epoch++) {
      log.commitEpochs(1, 1);
      runForSeconds(1);
      assertThat(sink.committedRowCount).isEqualTo((long) epoch * SINK_TASK_COUNT);
    }
  }

  @Test
  void deliversLargeRowsWhileTwoCallsWithLargeRowsNeverReturn() {
    log.paddingBytes = (int) MEMORY_BYTES / 4;
    log.zeroPadding = true;
    ScriptedSink stalledSink = new ScriptedSink(cluster);
    stalledSink.ignoringAborts = true;
    stalledSink.writeDuration = Duration.ofSeconds(150);
    startSinkTask(stalledSink, log.getPoints(new VnodeRange(0, 1), 0));
    startSinkTask(stalledSink, log.getPoints(new VnodeRange(1, 2), 0));
    log.commitEpochs(1, 1);
    runForSeconds(30);

    startSinkTask(sink, log.getPoints(new VnodeRange(0, 1), 0));
    runForSeconds(60);

    assertReported(
        SinkTaskState.SINK_TASK_RETRYING, "which slow or hung sink calls on this worker hold");
    assertThat(server.lastReport.getConnectionFailed()).as("the sink task can be moved").isTrue();
    assertFailsWith(
        "rows of the healthy sink",
        () -> assertThat(sink.committedRowCount).as("rows of the healthy sink").isOne());
    stalledSink.writeDuration = Duration.ZERO;
    runForSeconds(300);
    assertThat(sink.committedRowCount).isOne();
  }

  private void startSinkTasks(ScriptedSink target) {
    for (int vnode = 0; vnode < SINK_TASK_COUNT; vnode++) {
      startSinkTask(target, log.getPoints(new VnodeRange(vnode, vnode + 1), 0));
    }
  }
}
