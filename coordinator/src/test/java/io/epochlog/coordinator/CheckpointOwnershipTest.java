package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.state.CheckpointHistory;
import io.epochlog.coordinator.state.OrderBarriers;
import io.epochlog.rpc.proto.CheckpointLocation;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.testing.ExpectedFailure;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Several applications, or several instances of one, that write the same log. */
class CheckpointOwnershipTest extends ExternalRunFixture {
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
    assertRefused(() -> prepareCheckpoint(other), "may be stored");
    assertRefused(() -> commitCheckpoint(other), "may be stored");

    commitCheckpoint(stored);
    assertRows(3, 5);
    verifyRestore(fetchStart(SECOND_RUN));
  }

  @Test
  void preparedCheckpointCanBeGivenUp() {
    prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 3);
    ExternalCheckpoint.Builder start = fetchStart(SECOND_RUN).toBuilder();
    start.getSenderBuilder().setDiscardsPending(true);

    prepareCheckpoint(start.build());

    commitCheckpoint(prepareAndClose(SECOND_RUN, fetchStart(SECOND_RUN), 5));
    assertRows(5, 0);
  }

  @Test
  void rowsThatNoCheckpointNamesRefuseNoOtherChain() {
    ScriptedAttempt failed = openWriter(FIRST_RUN);
    failed.stageCut(3);
    failed.closeWriter();

    commitCheckpoint(prepareAndClose(SECOND_RUN, fetchStart(SECOND_RUN), 5));

    assertRows(5, 0);
  }

  @Test
  void resumedInstanceCannotCommitInItsSuccessorsStead() {
    ExternalCheckpoint start = fetchStart(FIRST_RUN);
    ScriptedAttempt paused = openWriter(FIRST_RUN);
    ExternalCheckpoint stale = createNext(start, paused.stageCut(1));
    prepareCheckpoint(stale);
    ExternalCheckpoint stored = prepareAndClose(FIRST_RUN, start, 2);

    assertRefused(() -> commitCheckpoint(stale), "later writers");
    assertRefused(() -> prepareCheckpoint(createNext(stale, paused.stageCut(1))), "later writers");
    commitCheckpoint(stored);

    assertRows(2, 0);
  }

  @Test
  void restoredCheckpointReplacesTheCandidateOfLaterWriters() {
    ExternalCheckpoint start = fetchStart(FIRST_RUN);
    ExternalCheckpoint stored = prepareAndClose(FIRST_RUN, start, 1);
    prepareAndClose(FIRST_RUN, start, 2);

    prepareCheckpoint(markStored(stored, FIRST_RUN));
    commitCheckpoint(stored);

    assertRows(1, 2);
    verifyRestore(fetchStart(SECOND_RUN));
  }

  @Test
  void secondRunCannotCommitTheSavepointOfARunningOne() {
    ScriptedAttempt running = openWriter(FIRST_RUN);
    ExternalCheckpoint savepoint = createNext(fetchStart(FIRST_RUN), running.stageCut(3));
    prepareCheckpoint(savepoint);
    running.pollCredit(false);

    assertRefused(() -> commitCheckpoint(markStored(savepoint, SECOND_RUN)), "written by run 1");
    assertRows(0, 3);

    running.closeWriter();
    commitCheckpoint(markStored(savepoint, SECOND_RUN));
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

    ExpectedFailure.assertFailsWith("attempt 1 were discarded", () -> commitCheckpoint(output));

    assertRows(4, 0);
  }

  @Test
  void runContinuesAfterAnotherChainAndNotAfterItsOwn() {
    ExternalCheckpoint first = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 1);
    commitCheckpoint(first);
    commitWholeOutput(SECOND_RUN, 4);
    assertThat(describeLog(FIRST_RUN).getMinContinuableEpoch()).isEqualTo(1);
    assertThat(describeLog(3).getMinContinuableEpoch()).isEqualTo(2);

    commitCheckpoint(
        prepareAndClose(3, fetchStart(3).toBuilder().setChainId(FIRST_RUN).build(), 1));

    assertThat(describeLog(FIRST_RUN).getMinContinuableEpoch()).isEqualTo(3);
  }

  @Test
  void emptyEpochsMakeNoCheckpointOlder() {
    ExternalCheckpoint first = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 1);
    commitCheckpoint(first);

    commitCheckpoint(prepareAndClose(FIRST_RUN, first, 0));

    assertThat(describeLog(SECOND_RUN).getMinContinuableEpoch()).isEqualTo(1);
  }

  @Test
  void olderCheckpointCannotReplaceAnotherRunsPreparedOneThroughEmptyEpochs() {
    ExternalCheckpoint savepoint = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 1);
    commitCheckpoint(savepoint);
    ExternalCheckpoint empty = prepareAndClose(FIRST_RUN, savepoint, 0);
    commitCheckpoint(empty);

    prepareAndClose(FIRST_RUN, empty, 5);

    assertThat(describeLog(SECOND_RUN).getMinContinuableEpoch()).isEqualTo(2);
    assertThat(describeLog(FIRST_RUN).getMinContinuableEpoch()).isEqualTo(1);
  }

  @Test
  void runFromThePredecessorOfAStoredCheckpointIsRefused() throws IOException {
    ExternalCheckpoint predecessor = commitAndPrepareSuccessor();
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(1));
    ExternalCheckpoint restored =
        predecessor.toBuilder().setRunId(SECOND_RUN).setSender(createSender(SECOND_RUN)).build();

    assertRefused(() -> verifyRestore(markStored(restored, SECOND_RUN)), "stored epoch 2 at chk-2");
    assertRefused(() -> prepareAndClose(SECOND_RUN, restored, 1), "stored epoch 2 at chk-2");
  }

  @Test
  void failoverAndRunThatHasCheckedTheLocationReplaceAPreparedCheckpoint() {
    ExternalCheckpoint.Builder restored = commitAndPrepareSuccessor().toBuilder();
    verifyRestore(markStored(restored.build(), FIRST_RUN));
    assertThat(describeLog(SECOND_RUN).getPendingLocationsList())
        .extracting(CheckpointLocation::getName)
        .containsExactly("chk-2");

    restored.setRunId(SECOND_RUN).setSender(createSender(SECOND_RUN).addCheckedLocations("chk-2"));
    verifyRestore(restored.build());
    commitCheckpoint(prepareAndClose(SECOND_RUN, restored.build(), 2));

    assertRows(3, 0);
  }

  /** Only a run with restored state checks a location, and it reads those rows again. */
  @Test
  void refusesACheckpointThatIsStoredAfterAnotherRunHasCheckedItsLocation() {
    ExternalCheckpoint.Builder firstStart = fetchStart(FIRST_RUN).toBuilder();
    firstStart.getSenderBuilder().addLocationsBuilder().setEpoch(1).setName("chk-1");
    ExternalCheckpoint storedLate = prepareAndClose(FIRST_RUN, firstStart.build(), 5);
    ExternalCheckpoint.Builder secondStart = fetchStart(SECOND_RUN).toBuilder();
    secondStart.getSenderBuilder().addCheckedLocations("chk-1");
    commitCheckpoint(prepareAndClose(SECOND_RUN, secondStart.build(), 2));

    assertThatThrownBy(() -> commitCheckpoint(markStored(storedLate, FIRST_RUN)))
        .hasStackTraceContaining("the checkpoint for epoch 1 is not in the history");

    assertRows(2, 0);
  }

  /** A job whose task manager is lost sends the same requests, and may need that checkpoint. */
  @Test
  void runWithoutStateFollowsOneThatWasKilledWithACheckpointInItsMemory() {
    prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 5);

    ExpectedFailure.assertFailsWith(
        "may be stored and is not committed", () -> verifyRestore(fetchStart(SECOND_RUN)));
  }

  /** An engine stores a checkpoint only once its segments are staged. */
  @Test
  void checkpointOfAWriterThatClosedBeforeItsFirstCutBlocksNoOtherRun() {
    ScriptedAttempt writer = openWriter(FIRST_RUN);
    StagedCutMessage unstaged = writer.getLastSegment().toBuilder().setSegmentNumber(1).build();
    prepareCheckpoint(createNext(fetchStart(FIRST_RUN), unstaged));
    writer.closeWriter();

    commitWholeOutput(SECOND_RUN, 4);

    assertRows(4, 0);
  }

  @Test
  void storedSuccessorCanBeGivenUp() {
    ExternalCheckpoint restored = markStored(commitAndPrepareSuccessor(), SECOND_RUN);

    prepareCheckpoint(
        restored.toBuilder()
            .setSender(restored.getSender().toBuilder().setDiscardsPending(true))
            .build());

    verifyRestore(restored);
    assertThat(describeLog(SECOND_RUN).getPendingLocationsList()).isEmpty();
  }

  @Test
  void restoreRepeatsMoreCommitsThanTheHistoryHolds() {
    StagedCutMessage segment = openWriter(FIRST_RUN).stageCut(1);
    ExternalCheckpoint first = createNext(fetchStart(FIRST_RUN), segment);
    ExternalCheckpoint last = first;
    for (int index = 0; index <= CheckpointHistory.CAPACITY; index++) {
      commitCheckpoint(last);
      last = createNext(last, segment);
    }

    commitCheckpoint(markStored(first, FIRST_RUN));

    assertRefused(() -> commitCheckpoint(first), "not in the history");
    assertRows(1, 0);
  }

  /** No client sends this, but every member must apply it as release 0.4.0 does. */
  @Test
  void releasesARepeatedOutputOnceIfItsCheckpointNamesACutTwice() {
    commitWholeOutput(FIRST_RUN, 2);
    StagedCutMessage cut = openWriter(FIRST_RUN).stageCut(1);
    long blobId = coordinator.getState().getBlobs().listOpenBlobs(getLog()).getFirst().getBlobId();
    ExternalCheckpoint repeated = createNext(fetchStart(FIRST_RUN), cut);

    commitCheckpoint(repeated.toBuilder().addSegments(cut).setEndsRun(true).build());

    assertThat(coordinator.getState().getBlobs().findBlob(blobId).getStagedSegmentCount()).isZero();
  }

  @Test
  void startWithoutStateAddsAnOrderBarrier() {
    commitWholeOutput(FIRST_RUN, 1);
    assertThat(getLog().getSpec().getOrderBarrierEpochsList()).isEmpty();

    ExternalCheckpoint second = prepareAndClose(SECOND_RUN, fetchStart(SECOND_RUN), 1);
    commitCheckpoint(second);
    commitCheckpoint(prepareAndClose(SECOND_RUN, second, 1));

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
    commitCheckpoint(stored);
    commitCheckpoint(last);
    assertRows(3, 0);
  }

  @Test
  void attemptThatOpenedAndClosedBesideTheRunningOneIsDiscarded() {
    ScriptedAttempt running = openWriter(FIRST_RUN);
    ScriptedAttempt stale = openWriter(FIRST_RUN);
    stale.stageCut(5);
    stale.closeWriter();

    ExternalCheckpoint next = createNext(fetchStart(FIRST_RUN), running.stageCut(1));
    prepareCheckpoint(next);
    commitCheckpoint(next);

    assertRows(1, 0);
  }

  @Test
  void segmentsOfFailedAttemptsLeaveTheCapToTheirSuccessor() {
    ExternalCheckpoint first = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 10);
    commitCheckpoint(first);
    ScriptedAttempt failed = openWriter(FIRST_RUN);
    failed.stageCut(90);
    failed.closeWriter();

    assertThat(openWriter(FIRST_RUN).pollCredit(true)).isEqualTo(9000);
  }

  private ExternalCheckpoint commitAndPrepareSuccessor() {
    ExternalCheckpoint predecessor = prepareAndClose(FIRST_RUN, fetchStart(FIRST_RUN), 1);
    commitCheckpoint(predecessor);
    ExternalCheckpoint.Builder locating = predecessor.toBuilder();
    locating.getSenderBuilder().addLocationsBuilder().setEpoch(2).setName("chk-2");
    prepareAndClose(FIRST_RUN, locating.build(), 5);
    return predecessor;
  }
}
