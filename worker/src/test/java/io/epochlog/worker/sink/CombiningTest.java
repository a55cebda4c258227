package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.TruncationPoints;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A sink task whose sink sums the rows' sequences by key. */
class CombiningTest extends SinkTaskFixture {
  private static final int KEY_COUNT = 50;

  @Override
  int getVnodeCount() {
    return 16;
  }

  @BeforeEach
  void enableCombining() {
    sink.combining = true;
    log.keyCount = KEY_COUNT;
    log.paddingBytes = 16;
  }

  @ParameterizedTest
  @ValueSource(strings = {"refusing", "hanging", "paused"})
  void needsNoReadAfterAnOutageThatPrecedesTheSinkTask(String outage) {
    sink.refusing = outage.equals("refusing");
    sink.hanging = outage.equals("hanging");
    server.sinkTaskResponse.setPaused(outage.equals("paused"));
    startSinkTask();
    ingestForSeconds(40);

    sink.refusing = false;
    sink.hanging = false;
    server.sinkTaskResponse.setPaused(false);

    assertDeliveredFromMemory();
    assertThat(sink.writtenChangeCount).isEqualTo(16L * KEY_COUNT);
  }

  @Test
  void keepsTheRowsAfterACommitWhoseReplyWasLost() {
    options = createOptions(1 << 24, 1 << 30);
    sink.lostCommitReplyCount = 1;
    log.commitEpochs(1, 30);
    startSinkTask();
    cluster.runUntil(() -> sink.commitCount == 1, Duration.ofSeconds(5));
    sink.refusing = true;
    ingestForSeconds(20);

    sink.refusing = false;

    assertDeliveredFromMemory();
  }

  @Test
  void commitsNoTableOfACheckpointThatARestoreOfTheClusterHasDiscarded() {
    SinkTaskController sinkTask = commitTwoEpochsAndCombineMore();
    long outageBytes = server.readBytes;
    long changeCount = sink.writtenChangeCount;

    server.discardedTermId = server.termId++;
    sink.refusing = false;
    ingestForSeconds(10);
    assertThat(sink.writtenChangeCount).isEqualTo(changeCount);

    long restoredBytes = server.readBytes;
    sinkTask.closeSinkTask();
    server.sinkTaskResponse.clearTruncatedEpochSum();
    startSinkTask(sink, server.truncation);
    assertDeliveredWithin(20);
    assertThat(server.readBytes - restoredBytes).as("bytes read again").isGreaterThan(outageBytes);
  }

  @Test
  void keepsItsTablesAndOneCheckpointAcrossChangesOfLeader() {
    commitTwoEpochsAndCombineMore();
    for (int count = 0; count < 3; count++) {
      server.termId++;
      ingestForSeconds(3);
    }

    sink.refusing = false;

    assertDeliveredFromMemory();
    assertThat(server.lastReport.getObservedCheckpointsList()).hasSize(1);
  }

  @Test
  void readsOnlyTheLostCommitsAfterAFailover() {
    SinkTaskController sinkTask = commitTwoEpochsAndCombineMore();
    long outageBytes = server.readBytes;

    replaceSinkTaskAndLoseCommits(sinkTask);

    assertDeliveredWithin(10);
    assertThat(sink.committedRowCount).isEqualTo(2 * 16 * 30);
    assertThat(server.readBytes - outageBytes).isLessThan(outageBytes / 4);
  }

  /** The even vnodes read their long gaps again, and so separate the short gaps of the odd ones. */
  @Test
  void needsFewTransactionsAfterAFailoverThatLeavesScatteredGaps() {
    SinkTaskController sinkTask = startSinkTask();
    ingestForSeconds(40);
    assertDeliveredWithin(5);
    sink.refusing = true;
    ingestForSeconds(30);
    sinkTask.closeSinkTask();
    setSinkProgress(log.vnodes, 38, 38 * 30);
    TruncationPoints.Builder start = log.getPoints(log.vnodes, 38).toBuilder();
    for (int vnode = 0; vnode < getVnodeCount(); vnode += 2) {
      setSinkProgress(new VnodeRange(vnode, vnode + 1), 0, 0);
      start.setEpochs(vnode, 0).setNextSequences(vnode, 0).setStoredBytes(vnode, 0);
    }
    int commitCount = sink.commitCount;

    sink.refusing = false;
    server.sinkTaskResponse.clearTruncatedEpochSum();
    startSinkTask(sink, start.build());

    assertDeliveredWithin(20);
    assertThat(sink.commitCount - commitCount).isLessThan(getVnodeCount() / 2);
  }

  /**
   * The sink has the first epoch of the even vnodes, so it refuses changes of only the odd ones.
   */
  @Test
  void combinesRefusedRowsAgainAfterAFailoverHasLostThem() {
    log.commitEpochs(1, 30);
    for (int vnode = 0; vnode < getVnodeCount(); vnode += 2) {
      setSinkProgress(new VnodeRange(vnode, vnode + 1), 1, 30);
    }
    sink.refusingChanges = true;
    SinkTaskController sinkTask = startSinkTask();
    assertDeliveredWithin(5);
    sink.refusingChanges = false;
    ingestForSeconds(40);
    sink.refusing = true;
    ingestForSeconds(10);
    int commitCount = sink.commitCount;

    replaceSinkTaskAndLoseCommits(sinkTask);

    assertDeliveredWithin(20);
    assertThat(sink.commitCount - commitCount).isLessThan(getVnodeCount() / 4);
  }

  @Test
  void commitsNoTableBeyondAnOrderBarrierThatARewindHasBroughtBack() {
    SinkTaskController sinkTask = commitTwoEpochsAndCombineMore();
    server.orderBarrierEpoch = 2;

    replaceSinkTaskAndLoseCommits(sinkTask);
    runForSeconds(10);

    assertThat(server.truncation).isEqualTo(log.getPoints(log.vnodes, 2));
    server.orderBarrierEpoch = Long.MAX_VALUE;
    assertDeliveredWithin(10);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void combinesFewerVnodesIfTheKeysExceedTheMemory(int outageSeconds) {
    options = createOptions(12_000, 1 << 30);
    log.commitEpochs(100, 10);
    server.firstTailEpoch = 101;
    sink.refusing = outageSeconds > 0;
    startSinkTask();
    runForSeconds(outageSeconds);
    sink.refusing = false;

    assertDeliveredWithin(120);

    assertThat(sink.commitCount).isGreaterThan(2);
    assertThat(sink.writtenChangeCount + sink.committedRowCount).isLessThan(3L * 16 * KEY_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {50, 0})
  void readsALongBacklogOnce(int keyCount) {
    log.keyCount = keyCount;
    options = options.withSizes(createOptions(200_000, 1 << 30).memory(), 1, 4, 1 << 20);
    log.commitEpochs(200, 60);
    server.firstTailEpoch = 195;
    startSinkTask();

    assertDeliveredWithin(20);

    assertThat(server.readBytes).isLessThanOrEqualTo(log.getTotalBytes());
  }

  @Test
  void bringsEveryVnodeToAnOrderBarrierThatLiesInsideTheGapOfSome() {
    SinkTaskController sinkTask = startSinkTask(sink, log.getPoints(new VnodeRange(0, 8), 0));
    ingestForSeconds(2);
    sink.refusing = true;
    ingestForSeconds(30);
    server.orderBarrierEpoch = 1;

    replaceSinkTaskAndLoseCommits(sinkTask);
    runForSeconds(10);

    assertThat(server.truncation).isEqualTo(log.getPoints(log.vnodes, 1));
  }

  @Test
  void stopsReadingInAnOutageIfKeysDoNotRepeat() {
    options = options.withSizes(options.memory(), 1, 2, 1 << 20);
    log.keyCount = 0;
    sink.refusing = true;
    startSinkTask();
    ingestForSeconds(20);
    assertThat(server.lastReport.getProgress().getPassedRows()).isBetween(1024L, 2048L);

    sink.refusing = false;

    assertDeliveredWithin(10);
  }

  @Test
  void leavesTheReadMemoryToOtherSinksOnceItStopsReadingInAnOutage() {
    options = options.withSizes(options.memory(), 1, 2, 1 << 20);
    log.keyCount = 0;
    sink.refusing = true;
    startSinkTask();
    ingestForSeconds(20);

    assertThat(worker.getLiveBufferBytes()).isZero();
  }

  @Test
  void deliversRefusedChangesAsRowsInOneFurtherRead() {
    log.blockBytes = 1 << 20;
    sink.refusing = true;
    sink.refusingChanges = true;
    startSinkTask();
    ingestForSeconds(20);

    sink.refusing = false;

    assertDeliveredWithin(10);
    assertThat(sink.committedRowCount).isEqualTo(20 * 16 * 30);
    assertThat(server.readBytes).isLessThan(3 * log.getTotalBytes());
  }

  @Test
  void stopsCombiningOnceAClaimShowsThatTheTableNeedsEveryRow() {
    sink.requiringEveryRow = true;
    sink.refusing = true;
    startSinkTask();
    ingestForSeconds(5);

    sink.refusing = false;

    assertDeliveredWithin(10);
    assertThat(sink.writtenChangeCount).isZero();
  }

  @Test
  void settlesAtALagIfTheSinkIsSlowerThanTheIngest() {
    sink.changeDuration = Duration.ofMillis(10);
    startSinkTask();

    ingestForSeconds(120);

    // One round over all keys takes 8 s, and the sink takes a fifth of the rows.
    assertThat(server.truncation.getEpochsList()).allMatch(epoch -> epoch >= 110);
  }

  /** One vnode takes 2 s, which must not be taken for the overhead of a transaction. */
  @Test
  void commitsSteadilyWhileAServerIsUpForThirtySeconds() {
    options = options.withSizes(options.memory(), 1 << 16, 1, 1 << 20);
    log.keyCount = 400;
    log.blockBytes = 1 << 20;
    sink.changeDuration = Duration.ofMillis(5);
    sink.refusing = true;
    startSinkTask();
    ingestForSeconds(70);

    sink.refusing = false;
    runForSeconds(2);
    for (int period = 0; period < 9; period++) {
      int commitCount = sink.commitCount;
      runForSeconds(3);
      assertThat(sink.commitCount).as("commits after period %d", period).isGreaterThan(commitCount);
    }

    assertThat(server.truncation.getEpochsList())
        .filteredOn(epoch -> epoch == log.headEpoch)
        .hasSizeGreaterThanOrEqualTo(13);
  }

  @Test
  void readsSeveralShortEpochsAtOnceOnlyWhileTheSinkIsDown() {
    startSinkTask();
    int healthyReadCount = countReadsOfShortEpochs(100);
    sink.refusing = true;

    assertThat(countReadsOfShortEpochs(100)).isLessThan(healthyReadCount / 2);

    sink.refusing = false;
    assertDeliveredWithin(20);
    assertThat(countReadsOfShortEpochs(100)).isGreaterThanOrEqualTo(100);
  }

  @Test
  void commitsTheNewestEpochAlthoughACommitIntervalDefersItsReads() {
    commitIntervalMs = 1000;
    startSinkTask();
    countReadsOfShortEpochs(20);
    int readCount = server.readCount;
    int commitCount = sink.commitCount;

    for (int epoch = 0; epoch < 100; epoch++) {
      int previousCount = sink.commitCount;
      countReadsOfShortEpochs(1);
      if (sink.commitCount > previousCount) {
        assertThat(sink.progress.values())
            .allMatch(progress -> progress.epoch().value() >= log.headEpoch - 1);
      }
    }

    assertThat(sink.commitCount - commitCount).isBetween(9, 10);
    assertThat(server.readCount - readCount).isLessThan(100);
  }

  private int countReadsOfShortEpochs(int epochCount) {
    int readCount = server.readCount;
    for (int epoch = 0; epoch < epochCount; epoch++) {
      log.commitEpochs(1, 3);
      cluster.runFor(Duration.ofMillis(100));
    }
    return server.readCount - readCount;
  }

  private SinkTaskController commitTwoEpochsAndCombineMore() {
    SinkTaskController sinkTask = startSinkTask();
    ingestForSeconds(2);
    assertDeliveredWithin(5);
    sink.refusing = true;
    ingestForSeconds(30);
    return sinkTask;
  }

  private void replaceSinkTaskAndLoseCommits(SinkTaskController sinkTask) {
    sinkTask.closeSinkTask();
    setSinkProgress(log.vnodes, 0, 0);
    sink.refusing = false;
    server.sinkTaskResponse.clearTruncatedEpochSum();
    startSinkTask();
  }

  private void ingestForSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      log.commitEpochs(1, 30);
      runForSeconds(1);
    }
  }

  private void assertDeliveredFromMemory() {
    int readCount = server.readCount;
    assertDeliveredWithin(20);
    assertThat(server.readCount).isEqualTo(readCount);
  }
}
