package io.epochlog.system.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.system.faults.HistoryChecker.Promise;
import io.epochlog.system.faults.Observation.Position;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Plants one violation at a time in a correct run of one vnode. */
class HistoryCheckerTest {
  private static final long FIRST_ATTEMPT = 11;
  private static final long REPLAY_ATTEMPT = 22;

  /** Epoch 2 was aborted. */
  private final Map<Long, Long> checkpoints = new HashMap<>(Map.of(1L, 2L, 3L, 2L, 4L, 1L));

  private final List<SinkRow> rows = new ArrayList<>();
  private final List<Observation> history =
      new ArrayList<>(
          List.of(
              createStatus(1, 2, 0, 0),
              createProgress(1, 2),
              createStatus(3, 4, 1, 2),
              createDeletion(1),
              createDeletion(2),
              createProgress(1, 2),
              createStatus(4, 5, 4, 5),
              createProgress(4, 5)));

  HistoryCheckerTest() {
    rows.add(createRow(0, 1, FIRST_ATTEMPT, 100));
    rows.add(createRow(1, 1, FIRST_ATTEMPT, 100));
    rows.add(createRow(2, 3, REPLAY_ATTEMPT, 101));
    rows.add(createRow(3, 3, REPLAY_ATTEMPT, 101));
    rows.add(createRow(4, 4, REPLAY_ATTEMPT, 101));
  }

  @Test
  void acceptsACorrectRun() {
    assertThat(findViolations()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 2, 4})
  void findsALostRow(int index) {
    rows.remove(index);
    assertThat(findViolations()).contains(Promise.EXACTLY_ONCE_IN_ORDER);
  }

  @Test
  void findsADoubledRow() {
    rows.add(rows.getLast());
    assertThat(findViolations()).contains(Promise.EXACTLY_ONCE_IN_ORDER);
  }

  @Test
  void findsReorderedRows() {
    Collections.swap(rows, 2, 3);
    assertThat(findViolations()).contains(Promise.EXACTLY_ONCE_IN_ORDER);
  }

  @Test
  void findsAnAbortedRowThatHasTheSequenceAndEpochOfItsReplay() {
    rows.set(2, createRow(2, 3, FIRST_ATTEMPT, 101));
    assertThat(findViolations()).containsExactly(Promise.NO_UNCOMMITTED_ROW);
  }

  @Test
  void findsACommitAheadOfItsCheckpoint() {
    history.addFirst(createProgress(3, 4));
    assertThat(findViolations()).containsExactly(Promise.NO_UNCOMMITTED_ROW);
  }

  @Test
  void findsAnAlteredValue() {
    SinkRow row = rows.getLast();
    rows.set(4, new SinkRow(0, 4, 4, 0, 4, row.attempt(), row.digest(), "altered", 101));
    assertThat(findViolations()).containsExactly(Promise.UNALTERED_VALUES);
  }

  @Test
  void findsADecreasingEpoch() {
    rows.set(4, createRow(4, 1, REPLAY_ATTEMPT, 101));
    assertThat(findViolations()).contains(Promise.INCREASING_EPOCHS);
  }

  @Test
  void findsAStaleStatus() {
    history.add(3, createStatus(1, 2, 1, 2));
    assertThat(findViolations()).containsExactly(Promise.INCREASING_EPOCHS);
  }

  @Test
  void findsAnEpochInTwoTransactions() {
    rows.set(1, createRow(1, 1, FIRST_ATTEMPT, 101));
    assertThat(findViolations()).containsExactly(Promise.BARRIER_AFTER_ROWS);
  }

  @Test
  void findsABarrierAheadOfItsRows() {
    history.set(5, createProgress(3, 3));
    assertThat(findViolations()).containsExactly(Promise.BARRIER_AFTER_ROWS);
  }

  @Test
  void findsAnAcknowledgedCheckpointThatWasUndone() {
    history.add(2, createStatus(2, 3, 0, 0));
    assertThat(findViolations()).containsExactly(Promise.DURABLE_CHECKPOINTS);
  }

  @Test
  void findsATruncationAheadOfTheSink() {
    history.set(2, createStatus(3, 4, 3, 4));
    assertThat(findViolations()).containsExactly(Promise.TRUNCATION_AFTER_COMMIT);
  }

  @Test
  void findsADeletionAheadOfTheSink() {
    history.set(3, createDeletion(3));
    assertThat(findViolations()).containsExactly(Promise.DELETION_AFTER_COMMIT);
  }

  @Test
  void findsTheDeletionOfALateSegmentWhoseNumberTheSinkHasPassed() {
    Map<Long, BitSet> lateRows = Map.of(1L, BitSet.valueOf(new long[] {1}));
    history.set(3, new Observation.Deletion("1.blob", lateRows, null, null, Map.of(0, 1L)));
    assertThat(findViolations()).isEmpty();
    history.set(3, new Observation.Deletion("1.blob", lateRows, null, null, Map.of(0, 2L)));
    assertThat(findViolations()).containsExactly(Promise.DELETION_AFTER_COMMIT);
  }

  @Test
  void findsTheDeletionOfAResentBlockOnlyIfALaterBlockProvesItCommitted() {
    Map<Long, BitSet> resentRows = Map.of(3L, BitSet.valueOf(new long[] {1}));
    history.set(3, new Observation.Deletion("1.blob", resentRows, 5L));
    assertThat(findViolations()).isEmpty();
    history.set(3, new Observation.Deletion("1.blob", resentRows, 4L));
    assertThat(findViolations()).containsExactly(Promise.DELETION_AFTER_COMMIT);
  }

  @Test
  void detectsAChainInAnUnexpectedVnode() {
    HistoryChecker checker = new HistoryChecker(checkpoints, split -> split + 1);
    rows.forEach(checker::checkRow);

    assertThat(checker.checkHistory(history)).containsOnlyKeys(Promise.EXACTLY_ONCE_IN_ORDER);
  }

  private Set<Promise> findViolations() {
    HistoryChecker checker = new HistoryChecker(checkpoints, split -> split);
    rows.forEach(checker::checkRow);
    return checker.checkHistory(history).keySet();
  }

  private SinkRow createRow(int index, long epoch, long attempt, long transactionId) {
    long digest =
        ChainedSourceFactory.computeDigest(
            index == 0 ? 0 : rows.get(index - 1).digest(), attempt, 0);
    String payload = ChainedSourceFactory.computePayload(digest);
    return new SinkRow(0, index, epoch, 0, index, attempt, digest, payload, transactionId);
  }

  private static Observation createStatus(
      long savedEpoch, long savedCount, long truncatedEpoch, long truncatedCount) {
    return new Observation.Status(
        1,
        List.of(new Position(savedEpoch, savedCount)),
        List.of(new Position(truncatedEpoch, truncatedCount)));
  }

  private static Observation createProgress(long epoch, long rowCount) {
    return new Observation.SinkProgress(Map.of(0, new Position(epoch, rowCount)));
  }

  private static Observation createDeletion(long epoch) {
    return new Observation.Deletion("1.blob", Map.of(epoch, BitSet.valueOf(new long[] {1})));
  }
}
