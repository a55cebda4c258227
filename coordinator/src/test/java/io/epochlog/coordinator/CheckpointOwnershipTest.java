package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.state.CheckpointHistory;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.rpc.proto.CheckpointId;
import io.epochlog.rpc.proto.CheckpointSender;
import io.epochlog.rpc.proto.DescribeLogRequest;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Several applications, or several instances of one, that write the same log. */
class CheckpointOwnershipTest {
  private static final long FIRST_RUN = 1;
  private static final long SECOND_RUN = 2;

  private ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job.clearSource().setBacklogCapBytes(10_000));
  private int writerCount;

  @Test
  void otherChainCannotDiscardAPreparedCheckpoint() throws IOException {
    ExternalCheckpoint stored = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 3);
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofMinutes(1));

    ExternalCheckpoint start = fetchStart(SECOND_RUN);
    ScriptedAttempt writer = openWriter(SECOND_RUN);
    ExternalCheckpoint other = createNext(start, writer.stageCut(5));
    writer.closeWriter();
    assertRefused(() -> verifyRestore(start), "run 1, whose checkpoint for epoch 1 may be stored");
    assertRefused(() -> prepare(other), "may be stored");
    assertRefused(() -> commit(other), "may be stored");

    commit(stored);
    assertRows(3, 5);
    verifyRestore(fetchStart(SECOND_RUN));
  }

  @Test
  void preparedCheckpointCanBeGivenUp() {
    prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 3);
    ExternalCheckpoint.Builder start = fetchStart(SECOND_RUN).toBuilder();
    start.getSenderBuilder().setDiscardsPending(true);

    prepare(start.build());

    commit(prepareAndClose(SECOND_RUN, fetchStart(SECOND_RUN), 5));
    assertRows(5, 0);
  }

  @Test
  void rowsThatNoCheckpointNamesRefuseNoOtherChain() {
    ScriptedAttempt failed = openWriter(FIRST_RUN);
    failed.stageCut(3);
    failed.closeWriter();

    commit(prepareAndClose(SECOND_RUN, fetchStart(SECOND_RUN), 5));

    assertRows(5, 0);
  }

  @Test
  void resumedInstanceCannotCommitInItsSuccessorsStead() {
    ExternalCheckpoint start = fetchStart(FIRST_RUN);
    ScriptedAttempt paused = openWriter(FIRST_RUN);
    ExternalCheckpoint stale = createNext(start, paused.stageCut(1));
    prepare(stale);
    ExternalCheckpoint stored = prepareAndClose(FIRST_RUN, start, 2);

    assertRefused(() -> commit(stale), "later writers");
    assertRefused(() -> prepare(createNext(stale, paused.stageCut(1))), "later writers");
    commit(stored);

    assertRows(2, 0);
  }

  @Test
  void restoredCheckpointReplacesTheCandidateOfLaterWriters() {
    ExternalCheckpoint start = fetchStart(FIRST_RUN);
    ExternalCheckpoint stored = prepareAndClose(FIRST_RUN, start, 1);
    prepareAndClose(FIRST_RUN, start, 2);

    prepare(markStored(stored, FIRST_RUN));
    commit(stored);

    assertRows(1, 2);
    verifyRestore(fetchStart(SECOND_RUN));
  }

  @Test
  void secondRunCannotCommitTheSavepointOfARunningOne() {
    ScriptedAttempt running = openWriter(FIRST_RUN);
    ExternalCheckpoint savepoint = createNext(fetchStart(FIRST_RUN), running.stageCut(3));
    prepare(savepoint);
    running.pollCredit(false);

    assertRefused(() -> commit(markStored(savepoint, SECOND_RUN)), "written by run 1");
    assertRows(0, 3);

    running.closeWriter();
    commit(markStored(savepoint, SECOND_RUN));
    assertRows(3, 0);
  }

  @Test
  void newLeaderRefusesAnotherOwnerBeforeTheFirstPoll() throws IOException {
    openWriter(FIRST_RUN);

    coordinator.restartFromSnapshot();

    assertRefused(() -> openWriter(SECOND_RUN), "written by run 1");
  }

  @Test
  void runWithoutStoredCheckpointsCommitsItsOutputOnce() throws IOException {
    commitWholeOutput(FIRST_RUN, 3);
    commitWholeOutput(SECOND_RUN, 4);
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(describeLog(FIRST_RUN).getRunEnded()).isTrue();

    commitWholeOutput(FIRST_RUN, 3);

    assertRows(7, 0);
    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(2);
  }

  /** A job that fails over after the commit of a drain reads its input again, and then more. */
  @Test
  void endedRunCanNeitherDropNewRowsInSilenceNorCommitAgain() {
    commitWholeOutput(FIRST_RUN, 3);

    assertRefused(() -> commitWholeOutput(FIRST_RUN, 5), "3 rows, and has written 5");
    assertRefused(
        () -> prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 5), "rows would be doubled");

    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(3);
  }

  @Test
  void batchJobCommitsAfterAnotherHasEnteredBetweenItsStages() {
    ScriptedAttempt writer = openWriter(FIRST_RUN);
    StagedCutMessage segment = writer.stageCut(3);
    writer.closeWriter();
    commitWholeOutput(SECOND_RUN, 4);
    ExternalCheckpoint output = createNext(fetchStart(FIRST_RUN), segment);

    ExpectedFailure.assertFailsWith("attempt 1 were discarded", () -> commit(output));

    assertRows(4, 0);
  }

  @Test
  void runContinuesAfterAnotherChainAndNotAfterItsOwn() {
    ExternalCheckpoint first = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 1);
    commit(first);
    commitWholeOutput(SECOND_RUN, 4);
    assertThat(describeLog(FIRST_RUN).getMinContinuableEpoch()).isEqualTo(1);
    assertThat(describeLog(3).getMinContinuableEpoch()).isEqualTo(2);

    commit(prepareAndClose(3, fetchStart(3).toBuilder().setChainId(FIRST_RUN).build(), 1));

    assertThat(describeLog(FIRST_RUN).getMinContinuableEpoch()).isEqualTo(3);
  }

  @Test
  void emptyEpochsMakeNoCheckpointOlder() {
    ExternalCheckpoint first = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 1);
    commit(first);

    commit(prepareAndClose(FIRST_RUN, first, 0));

    assertThat(describeLog(SECOND_RUN).getMinContinuableEpoch()).isEqualTo(1);
  }

  @Test
  void olderCheckpointCannotReplaceAnotherRunsPreparedOneThroughEmptyEpochs() {
    ExternalCheckpoint savepoint = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 1);
    commit(savepoint);
    ExternalCheckpoint empty = prepareAndClose(FIRST_RUN, savepoint, 0);
    commit(empty);

    prepareAndClose(FIRST_RUN, empty, 5);

    assertThat(describeLog(SECOND_RUN).getMinContinuableEpoch()).isEqualTo(2);
    assertThat(describeLog(FIRST_RUN).getMinContinuableEpoch()).isEqualTo(1);
  }

  /** The first run may as well have failed before it stored that checkpoint. */
  @Test
  void runFromThePredecessorOfAStoredCheckpointIsRefused() {
    ExternalCheckpoint predecessor = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 1);
    commit(predecessor);
    prepareAndClose(FIRST_RUN, predecessor, 5);

    ExpectedFailure.assertFailsWith(
        "Expecting code to raise a throwable",
        () -> assertRefused(() -> verifyRestore(markStored(predecessor, SECOND_RUN)), "stored"));
  }

  @Test
  void restoreRepeatsMoreCommitsThanTheHistoryHolds() {
    StagedCutMessage segment = openWriter(FIRST_RUN).stageCut(1);
    ExternalCheckpoint first = createNext(fetchStart(FIRST_RUN), segment);
    ExternalCheckpoint last = first;
    for (int index = 0; index <= CheckpointHistory.CAPACITY; index++) {
      commit(last);
      last = createNext(last, segment);
    }

    commit(markStored(first, FIRST_RUN));

    assertRefused(() -> commit(first), "not in the history");
    assertRows(1, 0);
  }

  @Test
  void startWithoutStateAddsAnOrderBarrier() {
    commitWholeOutput(FIRST_RUN, 1);
    assertThat(getLog().getSpec().getOrderBarrierEpochsList()).isEmpty();

    ExternalCheckpoint second = prepareAndClose(SECOND_RUN, fetchStart(SECOND_RUN), 1);
    commit(second);
    commit(prepareAndClose(SECOND_RUN, second, 1));

    assertThat(getLog().getSpec().getOrderBarrierEpochsList()).containsExactly(1L);
  }

  @Test
  void shardedSinkWaitsAtNoBarrierOfAStartWithoutState() {
    coordinator =
        new ScriptedCoordinator(
            job -> job.clearSource(),
            sink -> sink.addInputRequirements("KEY_ORDER").setShardCount(2));
    commitWholeOutput(FIRST_RUN, 1);
    commitWholeOutput(SECOND_RUN, 1);

    assertThat(OrderBarriers.getLastReadableEpoch(getLog(), getLog().getSinks().iterator().next()))
        .isEqualTo(2);
  }

  @Test
  void restartLoopKeepsABoundedNumberOfAttemptsAndTheStoredCheckpoint() {
    ExternalCheckpoint stored = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 1);
    ExternalCheckpoint last = stored;
    for (int restart = 0; restart < 50; restart++) {
      last = prepareAndClose(FIRST_RUN, stored, 2);
    }

    assertThat(getLog().getAttempts().listAttempts()).hasSizeLessThan(10);
    commit(stored);
    commit(last);
    assertRows(3, 0);
  }

  @Test
  void attemptThatOpenedAndClosedBesideTheRunningOneIsDiscarded() {
    ScriptedAttempt running = openWriter(FIRST_RUN);
    ScriptedAttempt stale = openWriter(FIRST_RUN);
    stale.stageCut(5);
    stale.closeWriter();

    ExternalCheckpoint next = createNext(fetchStart(FIRST_RUN), running.stageCut(1));
    prepare(next);
    commit(next);

    assertRows(1, 0);
  }

  @Test
  void segmentsOfFailedAttemptsLeaveTheCapToTheirSuccessor() {
    ExternalCheckpoint first = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 10);
    commit(first);
    ScriptedAttempt failed = openWriter(FIRST_RUN);
    failed.stageCut(90);
    failed.closeWriter();

    assertThat(openWriter(FIRST_RUN).pollCredit(true)).isEqualTo(9000);
  }

  private ScriptedAttempt openWriter(long runId) {
    return new ScriptedAttempt(
        coordinator,
        "writer-" + ++writerCount,
        0,
        8,
        OpenWriterRequest.newBuilder().setOwner("run " + runId).setPreparesCheckpoints(true));
  }

  private ExternalCheckpoint prepareAndClose(
      long runId, ExternalCheckpoint previous, int rowCount) {
    ScriptedAttempt writer = openWriter(runId);
    ExternalCheckpoint next = createNext(previous, writer.stageCut(rowCount));
    prepare(next);
    writer.closeWriter();
    return next;
  }

  private void commitWholeOutput(long runId, int rowCount) {
    ScriptedAttempt writer = openWriter(runId);
    StagedCutMessage segment = writer.stageCut(rowCount);
    writer.closeWriter();
    commit(createNext(fetchStart(runId), segment).toBuilder().setEndsRun(true).build());
  }

  private ExternalCheckpoint fetchStart(long runId) {
    return ExternalCheckpoint.newBuilder()
        .setLogId(ScriptedCoordinator.LOG_ID)
        .setId(describeLog(runId).getHead())
        .setChainId(runId)
        .setRunId(runId)
        .setMayMoveKeys(true)
        .setSender(createSender(runId))
        .build();
  }

  private static ExternalCheckpoint createNext(
      ExternalCheckpoint previous, StagedCutMessage segment) {
    return previous.toBuilder()
        .setPreviousDigest(previous.getId().getDigest())
        .setId(
            CheckpointId.newBuilder()
                .setEpoch(previous.getId().getEpoch() + 1)
                .setDigest(Objects.hash(previous.getId(), segment)))
        .setMayMoveKeys(previous.getSegmentsCount() == 0)
        .clearSegments()
        .addSegments(segment)
        .build();
  }

  private static ExternalCheckpoint markStored(ExternalCheckpoint checkpoint, long senderRunId) {
    return checkpoint.toBuilder().setSender(createSender(senderRunId).setIsStored(true)).build();
  }

  private static CheckpointSender.Builder createSender(long runId) {
    return CheckpointSender.newBuilder().setOwner("run " + runId).setRunId(runId);
  }

  private DescribeLogResponse describeLog(long runId) {
    return coordinator
        .call(
            Request.newBuilder()
                .setDescribeLog(DescribeLogRequest.newBuilder().setJobName("job").setRunId(runId)))
        .getDescribeLog();
  }

  private void prepare(ExternalCheckpoint checkpoint) {
    coordinator.call(Request.newBuilder().setPrepareCheckpoint(checkpoint));
  }

  private void commit(ExternalCheckpoint checkpoint) {
    coordinator.call(Request.newBuilder().setCommitCuts(checkpoint));
  }

  private void verifyRestore(ExternalCheckpoint checkpoint) {
    coordinator.call(Request.newBuilder().setVerifyRestore(checkpoint));
  }

  private LogState getLog() {
    return coordinator.getState().getJob("job");
  }

  private void assertRows(long savedRows, long stagedRows) {
    assertThat(coordinator.getJob())
        .extracting(JobStatus::getSavedRows, JobStatus::getStagedRows)
        .containsExactly(savedRows, stagedRows);
  }

  private static void assertRefused(Runnable call, String message) {
    assertThatThrownBy(call::run).hasMessageContaining(message);
  }
}
