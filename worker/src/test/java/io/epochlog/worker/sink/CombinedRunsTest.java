package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The sink checks that each commit has the sum of exactly the rows that its progress covers. */
class CombinedRunsTest extends SinkTaskFixture {
  private static final int KEY_COUNT = 50;
  private static final int ROWS_PER_EPOCH = 30;

  @BeforeEach
  void enableRuns() {
    sink.combining = true;
    log.keyCount = KEY_COUNT;
    log.paddingBytes = 16;
    options = options.withSizes(createOptions(200_000, 1 << 30).memory(), 1, 64, 1 << 20);
    server.sinkTaskResponse.setRunsEnabled(true);
  }

  @Test
  void writesNoRunWhileTheSinkKeepsUp() {
    commitIntervalMs = 20_000;
    startSinkTask();
    ingestForSeconds(60);

    assertDeliveredWithin(30);

    assertThat(server.runs.appendedBytes).isZero();
    assertThat(server.runs.syncCount).isOne();
  }

  @Test
  void commitsFromMemoryAndThenDeletesItsRuns() {
    startOutage();
    assertThat(server.runs.filesByRunId).hasSize(1);

    sink.refusing = false;
    assertDeliveredWithin(10);
    runForSeconds(3);

    assertThat(server.runs.readBytes).isZero();
    assertThat(server.runs.filesByRunId).isEmpty();
    assertThat(server.runs.published).isEmpty();
  }

  @Test
  void readsOnlyTheRowsAfterAPredecessorsRuns() {
    restartWorker(startOutage());

    assertDeliveredWithin(10);

    assertThat(server.readBytes).isLessThan(log.getTotalBytes() / 5);
    assertThat(sink.writtenChangeCount).isLessThan(3L * getVnodeCount() * KEY_COUNT / 2);
  }

  @Test
  void publishesItsRunsToANewLeader() {
    startOutage();
    server.runs.published = server.runs.published.subList(0, 0);

    runForSeconds(6);

    assertThat(server.runs.published).hasSize(getVnodeCount());
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30, 60})
  void appliesNoRunOfWhichTheSinkHasRows(int sinkEpoch) {
    SinkTaskController sinkTask = startOutage();
    setSinkProgress(new VnodeRange(2, 5), sinkEpoch, (long) sinkEpoch * ROWS_PER_EPOCH);
    restartWorker(sinkTask);

    assertDeliveredWithin(10);
  }

  @Test
  void deliversTheCommitsThatAFailoverHasLostBeforeTheRuns() {
    SinkTaskController sinkTask = startSinkTask();
    ingestForSeconds(2);
    assertDeliveredWithin(5);
    sink.refusing = true;
    ingestForSeconds(60);
    setSinkProgress(log.vnodes, 0, 0);
    server.sinkTaskResponse.clearTruncatedEpochSum();
    restartWorker(sinkTask);

    assertDeliveredWithin(10);

    assertThat(sink.committedRowCount).isBetween(1L, 3L * getVnodeCount() * ROWS_PER_EPOCH);
    assertThat(server.readBytes).isLessThan(log.getTotalBytes() / 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsTheLogAgainForALostOrDamagedRun(boolean isDamaged) {
    SinkTaskController sinkTask = startOutage();
    server.runs.filesByRunId.values().forEach(file -> file[file.length - 20] ^= 1);
    server.runs.filesByRunId.keySet().removeIf(_ -> !isDamaged);
    restartWorker(sinkTask);

    assertDeliveredWithin(20);

    assertThat(sink.committedRowCount).isZero();
  }

  @Test
  void replacesARunThatIsLostDuringTheOutage() {
    SinkTaskController sinkTask = startOutage();
    server.runs.filesByRunId.clear();
    runForSeconds(40);
    restartWorker(sinkTask);

    assertDeliveredWithin(10);

    assertThat(server.readBytes).isLessThan(log.getTotalBytes() / 5);
  }

  @Test
  void commitsNoRunBeyondAnOrderBarrier() {
    SinkTaskController sinkTask = startOutage();
    server.orderBarrierEpoch = 2;
    restartWorker(sinkTask);
    runForSeconds(10);

    assertThat(server.truncation).isEqualTo(log.getPoints(log.vnodes, 2));
    server.orderBarrierEpoch = Long.MAX_VALUE;
    assertDeliveredWithin(10);
  }

  @Test
  void deliversTheRowsOfARefusedRun() {
    sink.refusingChanges = true;
    restartWorker(startOutage());

    assertDeliveredWithin(20);

    assertThat(sink.committedRowCount).isEqualTo(60L * getVnodeCount() * ROWS_PER_EPOCH);
  }

  /** The keys of one vnode alone exceed the memory. */
  @ParameterizedTest
  @CsvSource({"false, true", "true, true", "true, false"})
  void writesEachKeyOnceIfTheKeysExceedTheMemory(boolean restarts, boolean acceptsAnyOrder) {
    sink.acceptsKeysInAnyOrder = acceptsAnyOrder;
    log.keyCount = 1000;
    options = options.withSizes(createOptions(50_000, 1 << 30).memory(), 1, 64, 1 << 20);
    sink.refusing = true;
    SinkTaskController sinkTask = startSinkTask();
    for (int second = 0; second < 80; second++) {
      log.commitEpochs(1, 100);
      runForSeconds(1);
    }
    assertThat(server.readBytes).isLessThanOrEqualTo(log.getTotalBytes());
    assertThat(server.runs.published).hasSizeLessThan(getVnodeCount() * 48);
    if (restarts) {
      restartWorker(sinkTask);
    }
    sink.refusing = false;

    assertDeliveredWithin(20);

    assertThat(sink.writtenChangeCount + sink.committedRowCount)
        .isLessThan(getVnodeCount() * 1100L);
  }

  @Test
  void deliversKeysThatExceedTheMemoryIfNoNodeTakesRuns() {
    server.runs.isDiskFull = true;
    options = createOptions(12_000, 1 << 30);
    server.firstTailEpoch = 61;
    startOutage();
    sink.refusing = false;

    assertDeliveredWithin(60);

    assertThat(sink.writtenChangeCount + sink.committedRowCount)
        .isLessThan(3L * getVnodeCount() * KEY_COUNT);
  }

  @Test
  void writesNoRunWithAChangeThatIsTooLargeToMerge() {
    options = options.withSizes(createOptions(20 << 20, 1 << 30).memory(), 1, 64, 1 << 20);
    log.keyCount = 1;
    log.paddingBytes = 16;
    sink.refusing = true;
    startSinkTask();
    log.commitEpochs(30, 100);
    log.paddingBytes = 200_000;
    log.commitEpochs(1, 1);
    runForSeconds(30);

    assertThat(server.runs.syncCount).isGreaterThan(1);
    assertThat(server.runs.published).isEmpty();
    sink.refusing = false;
    assertDeliveredWithin(10);
  }

  private SinkTaskController startOutage() {
    sink.refusing = true;
    SinkTaskController sinkTask = startSinkTask();
    ingestForSeconds(60);
    return sinkTask;
  }

  /** Waits until the worker has dropped the tables that it keeps for a successor. */
  private void restartWorker(SinkTaskController sinkTask) {
    sinkTask.closeSinkTask();
    cluster.runFor(Duration.ofSeconds(31));
    server.readBytes = 0;
    sink.refusing = false;
    startSinkTask();
  }

  private void ingestForSeconds(int seconds) {
    for (int second = 0; second < seconds; second++) {
      log.commitEpochs(1, ROWS_PER_EPOCH);
      runForSeconds(1);
    }
  }
}
