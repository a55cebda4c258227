package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LogDeliveryTest extends SinkTaskFixture {
  @ParameterizedTest
  @CsvSource({"1, false", "3, false", "3, true", "7, true"})
  void deliversEveryPageOfABlob(int indexesPerPage, boolean copiesIndexes) {
    log.indexesPerPage = indexesPerPage;
    log.copiesIndexes = copiesIndexes;
    log.commitEpochs(20, 1);

    startSinkTask();
    assertDeliveredWithin(5);
    log.commitEpochs(9, 1);

    assertDeliveredWithin(5);
  }

  @Test
  void readsNoEarlierIndexThatTheLastOneCarries() {
    log.copiesIndexes = true;
    log.commitEpochs(20, 1);
    long earlierIndexBytes =
        log.blobs.get(0).indexes.subList(0, 19).stream().mapToLong(IndexLocation::getLength).sum();

    startSinkTask();

    assertDeliveredWithin(5);
    assertThat(server.readBytes).isEqualTo(log.getTotalBytes() - earlierIndexBytes);
  }

  @Test
  void readsEachIndexIfTheCopiesExceedItsMemory() {
    options = SMALL_MEMORY;
    log.copiesIndexes = true;
    log.commitEpochs(20, 1);

    startSinkTask();

    assertDeliveredWithin(5);
    assertThat(server.readBytes).isEqualTo(log.getTotalBytes());
  }

  @Test
  void commitsEachEpochAtTheHead() {
    startSinkTask();
    for (int epoch = 1; epoch <= 5; epoch++) {
      log.commitEpochs(1, 3);
      assertDeliveredWithin(1);
    }
    assertThat(sink.commitCount).isEqualTo(5);
    assertThat(server.phaseReportCount).isOne();
    assertThat(server.grantedBytes).isZero();
    assertReported(SinkTaskState.SINK_TASK_RUNNING);
  }

  @Test
  void drainsBacklogInFewReadsAndTransactions() {
    log.commitEpochs(300, 5);
    startSinkTask();
    assertDeliveredWithin(1);
    assertThat(server.readBytes).isEqualTo(log.getTotalBytes());
    assertThat(server.readCount).isLessThan(10);
    assertThat(sink.commitCount).isLessThan(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 7, 40})
  void findsBlocksInEarlierBlobsThanTheirIndex(int framesPerBlob) {
    log.framesPerBlob = framesPerBlob;
    server.maxEpochsPerPoll = 17;
    log.commitEpochs(40, 5);
    startSinkTask();
    assertDeliveredWithin(2);
  }

  @Test
  void deliversSegmentsOfOneEpochInSegmentOrder() {
    log.absoluteSequences = false;
    log.framesPerBlob = 5;
    for (int epoch = 0; epoch < 4; epoch++) {
      log.writeSegment(2);
      log.writeSegment(1);
      log.commitEpochs(1, 3);
    }
    startSinkTask();
    assertDeliveredWithin(1);
  }

  @Test
  void truncatesEmptyEpochsWithoutTransaction() {
    log.commitEpochs(20, 0);
    startSinkTask();
    assertDeliveredWithin(2);
    assertThat(sink.commitCount).isZero();
  }

  @Test
  void fetchesOnlyBlocksOfItsRange() {
    log.commitEpochs(10, 40);
    startSinkTask(sink, log.getPoints(new VnodeRange(2, 3), 0));
    runForSeconds(1);
    assertThat(sink.committedRowCount).isEqualTo(400);
    assertThat(server.readBytes).isLessThan(log.getTotalBytes() / 4);
  }

  @Test
  void readsOnlyIndexesOfEpochsThatTheSinkHolds() {
    log.commitEpochs(10, 40);
    setSinkProgress(log.vnodes, 10, 400);
    startSinkTask();
    assertDeliveredWithin(1);
    assertThat(sink.commitCount).isZero();
    assertThat(server.readBytes).isLessThan(log.getTotalBytes() / 10);
  }

  @Test
  void mergesVnodesThatStartAtDifferentEpochs() {
    log.blockBytes = 10_000;
    log.commitEpochs(10, 2);
    setSinkProgress(new VnodeRange(0, 3), 7, 14);
    setSinkProgress(new VnodeRange(3, 8), 2, 4);
    TruncationPoints merged =
        log.getPoints(new VnodeRange(0, 3), 5).toBuilder()
            .mergeFrom(log.getPoints(new VnodeRange(3, 8), 1))
            .setVnodes(VnodeRanges.toMessage(log.vnodes))
            .build();
    startSinkTask(sink, merged);
    assertDeliveredWithin(1);
    assertThat(sink.committedRowCount).isEqualTo(3 * 6 + 5 * 16);
  }

  @Test
  void streamsEpochLargerThanItsMemory() {
    options = SMALL_MEMORY;
    log.commitEpochs(2, 500);
    startSinkTask();
    assertThat(cluster.runUntil(() -> worker.getLiveBufferBytes() > 16_000, Duration.ofSeconds(2)))
        .isFalse();
    assertDeliveredWithin(1);
    assertThat(sink.commitCount).isEqualTo(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 6, 20})
  void hidesReadLatencyBehindTheSinkAtAnyEpochSize(int rowsPerVnode) {
    options = SMALL_MEMORY;
    sink.writeDuration = Duration.ofMillis(10);
    cluster
        .getNetwork()
        .setInterceptor(message -> Duration.ofMillis(message.request().hasReadBlob() ? 15 : 0));
    log.commitEpochs(600 / rowsPerVnode, rowsPerVnode);
    startSinkTask();
    assertDeliveredWithin(60);
    long writeNanos = sink.writeDuration.multipliedBy(sink.writeCount).toNanos();
    assertThat((double) writeNanos / (double) cluster.getNanoTime()).isGreaterThan(0.95);
  }

  @Test
  void keepsNoTransactionOpenDuringCommitInterval() {
    commitIntervalMs = 5000;
    startSinkTask();
    for (int second = 0; second < 20; second++) {
      log.commitEpochs(1, 1);
      cluster.runFor(Duration.ofMillis(1010));
      assertThat(sink.openTransactionCount).isZero();
    }
    assertDeliveredWithin(5);
    assertThat(sink.commitCount).isEqualTo(5);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void keepsToACommitIntervalThatExceedsTheTail(int laterRowCount) {
    commitIntervalMs = 60_000;
    startSinkTask();
    for (int epoch = 1; epoch <= 50; epoch++) {
      log.commitEpochs(1, epoch <= 2 ? 1 : laterRowCount);
      server.firstTailEpoch = epoch - 10L;
      cluster.runFor(Duration.ofSeconds(1));
    }
    assertThat(sink.commitCount).isOne();
    assertDeliveredWithin(15);
  }

  @Test
  void shrinksBacklogWhenRestartedMoreOftenThanDrainTakes() {
    sink.writeDuration = Duration.ofMillis(100);
    options = SMALL_MEMORY;
    log.commitEpochs(60, 1);
    for (int restart = 0; restart < 20; restart++) {
      SinkTaskController reader = startSinkTask();
      runForSeconds(2);
      reader.closeSinkTask();
    }
    assertDeliveredWithin(0);
  }

  @Test
  void takesBudgetForEveryHistoricalByte() {
    log.framesPerBlob = 30;
    log.commitEpochs(30, 5);
    server.firstTailEpoch = 31;
    server.maxGrantBytes = 1000;
    startSinkTask();
    assertDeliveredWithin(5);
    assertThat(server.historicalBytes).isEqualTo(log.getTotalBytes());
    assertThat(server.grantedBytes).isEqualTo(log.getTotalBytes());
  }

  @Test
  void fetchesTheFramesThatSinkTasksShareOnce() {
    log.commitEpochs(30, 1);
    server.firstTailEpoch = 31;
    server.maxGrantBytes = 100;
    for (int vnode = 0; vnode < log.vnodes.getSize(); vnode++) {
      startSinkTask(sink, log.getPoints(new VnodeRange(vnode, vnode + 1), 0));
    }
    runForSeconds(10);
    assertThat(sink.committedRowCount).isEqualTo(30L * log.vnodes.getSize());
    assertThat(server.historicalBytes).isEqualTo(log.getTotalBytes());
  }

  @Test
  void rollsBackPartialEpochWhenBudgetEnds() {
    options = SMALL_MEMORY;
    log.commitEpochs(1, 100);
    server.firstTailEpoch = 2;
    server.remainingBudgetBytes = log.getTotalBytes() / 2;
    startSinkTask();
    runForSeconds(1);
    assertThat(sink.openTransactionCount).isOne();
    runForSeconds(6);
    assertThat(sink.openTransactionCount).isZero();
    server.remainingBudgetBytes = Long.MAX_VALUE;
    assertDeliveredWithin(2);
  }

  @Test
  void needsBudgetForPlannedEpochsThatLeftTheTail() {
    options = SMALL_MEMORY;
    sink.writeDuration = Duration.ofMillis(100);
    log.commitEpochs(2, 100);
    startSinkTask();
    runForSeconds(1);
    server.firstTailEpoch = 3;
    assertDeliveredWithin(200);
    assertThat(server.historicalBytes).isGreaterThan(log.getTotalBytes() * 3 / 4);
  }

  /** Each block has the rows of all eight vnodes. */
  @Test
  void spendsReadBudgetOnlyForItsOwnVnodes() {
    log.blockBytes = 1 << 20;
    log.commitEpochs(10, 5);
    server.firstTailEpoch = 11;
    startSinkTask(sink, log.getPoints(new VnodeRange(0, 1), 0));
    runForSeconds(5);

    assertThat(sink.committedRowCount).isEqualTo(50);
    assertThat(server.historicalBytes).isLessThanOrEqualTo(log.getTotalBytes());
    ExpectedFailure.assertFailsWith(
        "bytes for one vnode",
        () ->
            assertThat(server.historicalBytes)
                .as("bytes for one vnode")
                .isLessThan(log.getTotalBytes() / 2));
  }

  @Test
  void obeysRateLimit() {
    server.sinkTaskResponse.setRowsPerSecond(100);
    log.commitEpochs(100, 5);
    startSinkTask();
    runForSeconds(20);
    assertThat(sink.committedRowCount).isBetween(1900L, 2050L);
    server.sinkTaskResponse.setRowsPerSecond(0);
    assertDeliveredWithin(1);
  }

  @Test
  void losesNothingWhenPauseAndLimitChangeDuringDelivery() {
    options = SMALL_MEMORY;
    log.commitEpochs(50, 20);
    startSinkTask();
    for (int round = 0; round < 40; round++) {
      server.sinkTaskResponse.setPaused(round % 3 == 1).setRowsPerSecond(50 + 100 * (round % 4));
      cluster.runFor(Duration.ofMillis(700));
    }
    server.sinkTaskResponse.setPaused(true);
    runForSeconds(2);
    assertReported(SinkTaskState.SINK_TASK_PAUSED);
    assertThat(sink.openConnectionCount).isZero();
    assertThat(sink.committedRowCount).isBetween(1L, 7999L);
    server.sinkTaskResponse.setPaused(false).setRowsPerSecond(0);
    assertDeliveredWithin(2);
  }

  @Test
  void waitsWhileCoordinatorFencesIt() {
    startSinkTask();
    runForSeconds(1);
    server.fencing = true;
    log.commitEpochs(3, 1);
    runForSeconds(2);
    assertThat(sink.openConnectionCount).isZero();
    server.fencing = false;
    assertDeliveredWithin(2);
  }
}
