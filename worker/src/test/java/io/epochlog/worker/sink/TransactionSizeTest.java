package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SinkTaskState;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every attempt makes progress, however large an epoch is for the sink. */
class TransactionSizeTest extends SinkTaskFixture {
  private static final int VNODE_COUNT = 64;

  @Override
  int getVnodeCount() {
    return VNODE_COUNT;
  }

  @BeforeEach
  void writeBlocksOfSeveralVnodes() {
    log.blockBytes = 50_000;
  }

  @Test
  void deliversAnEpochThatTakesLongerThanAnySinkTaskLives() {
    sink.rowDuration = Duration.ofMillis(12);
    log.commitEpochs(1, 100);

    for (int restart = 0; restart < 8; restart++) {
      SinkTaskController sinkTask = startSinkTask();
      runForSeconds(14);
      sinkTask.closeSinkTask();
    }

    assertDeliveredWithin(0);
  }

  @Test
  void readsAnEpochThatFitsInMemoryOnceForAllItsSlices() {
    sink.rowDuration = Duration.ofMillis(12);
    log.commitEpochs(2, 100);
    startSinkTask();

    assertDeliveredWithin(160);
    assertThat(sink.commitCount).isGreaterThan(30);
    assertThat(server.readBytes).isEqualTo(log.getTotalBytes());
  }

  @Test
  void slicesAnEpochThatExceedsItsMemory() {
    options = ReaderOptions.DEFAULT.withMemory(createOptions(400_000, 1 << 30).memory());
    sink.rowDuration = Duration.ofMillis(4);
    log.writeSegment(100);
    log.commitEpochs(2, 100);
    startSinkTask();

    assertThat(
            cluster.runUntil(() -> worker.getLiveBufferBytes() > 400_000, Duration.ofSeconds(80)))
        .isFalse();
    assertDeliveredWithin(1);
    assertThat(sink.commitCount).isGreaterThan(15);
    assertThat(server.readBytes).isLessThan(2 * log.getTotalBytes());
  }

  @Test
  void narrowsTransactionsThatTimeOut() {
    sink.rowDuration = Duration.ofMillis(2);
    sink.commitTimeout = Duration.ofSeconds(1);
    log.commitEpochs(3, 100);
    startSinkTask();

    // The rows alone take 38 s.
    assertDeliveredWithin(55);
  }

  @Test
  void keepsTheSizeOfTransactionsAcrossAnOutage() {
    log.commitEpochs(3, 100);
    startSinkTask();
    assertDeliveredWithin(5);
    sink.refusing = true;
    log.commitEpochs(1, 100);
    runForSeconds(10);
    int commitCount = sink.commitCount;
    sink.refusing = false;
    assertDeliveredWithin(5);
    assertThat(sink.commitCount - commitCount).isOne();
  }

  @Test
  void doesNotSliceEpochsForASinkWhoseCommitsAreSlowAtAnySize() {
    sink.commitDuration = Duration.ofSeconds(6);
    log.commitEpochs(5, 100);
    startSinkTask();

    assertDeliveredWithin(25);
  }

  @Test
  void showsNoErrorForCommitsThatAreAlwaysSlow() {
    sink.commitDuration = Duration.ofSeconds(6);
    log.commitEpochs(1, 1);
    startSinkTask();
    assertDeliveredWithin(7);

    log.commitEpochs(1, 1);
    runForSeconds(5);

    assertReported(SinkTaskState.SINK_TASK_RUNNING);
  }

  @Test
  void obeysTheRateLimitInsideBlocksAndCommitsMeanwhile() {
    server.sinkTaskResponse.setRowsPerSecond(50);
    log.commitEpochs(1, 100);
    startSinkTask();

    for (int second = 1; second <= 60; second++) {
      runForSeconds(1);
      assertThat(sink.receivedRowCount).isBetween(45L * second, 50L * second + 15);
      assertThat(sink.committedRowCount).isGreaterThan(sink.receivedRowCount - 250);
    }
  }

  @Test
  void finishesAnEpochWhoseGrantsAreFurtherApartThanTheIdleTimeout() {
    options = SMALL_MEMORY;
    log.blockBytes = 2000;
    log.commitEpochs(1, 20);
    server.firstTailEpoch = 2;
    startSinkTask();

    for (int grant = 0; grant < 30; grant++) {
      server.remainingBudgetBytes = log.getTotalBytes() / 15;
      runForSeconds(8);
    }

    assertDeliveredWithin(0);
  }

  @Test
  void sendsOnePollOneReadAndOneReportForAllSinkTasksOfAWorker() {
    server.reportsLengths = true;
    for (int part = 0; part < 8; part++) {
      startSinkTask(sink, log.getPoints(log.vnodes.getPart(part, 8), 0));
    }
    runForSeconds(1);
    server.requestCounts.clear();

    for (int epoch = 0; epoch < 10; epoch++) {
      log.commitEpochs(1, 1);
      cluster.runFor(Duration.ofMillis(400));
    }

    assertThat(sink.commitCount).isEqualTo(80);
    assertThat(server.readCount).isEqualTo(10);
    assertThat(server.requestCounts.count(Request.BodyCase.REPORT_SINK_TASKS)).isBetween(10, 11);
    // The scripted server holds a poll for 50 ms.
    assertThat(server.requestCounts.count(Request.BodyCase.POLL_LOG)).isLessThanOrEqualTo(80);
  }
}
