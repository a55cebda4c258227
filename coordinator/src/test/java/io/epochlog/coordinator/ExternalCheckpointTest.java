package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CheckpointId;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.GetHistoryRequest;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.RepairTask;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.StagedCutMessage;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The races between an outside engine's writers, its committer and the coordinator. */
class ExternalCheckpointTest {
  private static final int CAP_BYTES = 10_000;
  private static final ExternalCheckpoint INITIAL =
      ExternalCheckpoint.newBuilder().setLogId(ScriptedCoordinator.LOG_ID).build();

  private final ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job.clearSource().setBacklogCapBytes(CAP_BYTES));
  private final ScriptedAttempt low = openWriter("low", 0, 4);
  private final ScriptedAttempt high = openWriter("high", 4, 8);

  @Test
  void stagedRowsAreInvisibleUntilTheCommit() {
    ExternalCheckpoint first = createNext(INITIAL, low.stageCut(3), high.stageCut(2));
    assertRows(0, 5);
    assertThat(coordinator.getJob().getCommittedEpoch()).isZero();

    assertThat(coordinator.getJob().getWarnings(0)).contains("checkpointing is enabled");

    commit(first);

    assertRows(5, 0);
    assertThat(coordinator.getJob().getWarningsList()).isEmpty();
    assertThat(getHistory()).extracting(CheckpointRecord::getRowCount).containsExactly(5L);
    assertThat(coordinator.getJob().getState()).isEqualTo("running");
  }

  @Test
  void commitCoversSeveralSegmentsAfterADeclinedCheckpoint() {
    low.stageCut(1);
    ExternalCheckpoint first = createNext(INITIAL, low.stageCut(2), high.stageCut(4));
    low.stageCut(8);

    commit(first);

    assertRows(7, 8);
    assertThat(low.findBlob().getSegmentRunsList())
        .extracting(
            run ->
                run.getFirstSegment() + "-" + run.getLastSegment() + " in " + run.getFirstEpoch())
        .containsExactly("1-1 in 1", "2-2 in 1");
    assertThat(low.findBlob().getLastIndex().getSegmentNumber()).isEqualTo(2);
  }

  @Test
  void restoredWriterStartsBeforeItsCheckpointIsReplayed() {
    ExternalCheckpoint restored = createNext(INITIAL, low.stageCut(1), high.stageCut(2));
    low.stageCut(40);
    ScriptedAttempt successor = openWriter("successor", 0, 8);
    ExternalCheckpoint next = createNext(restored, successor.stageCut(4));

    assertRefused(() -> commit(next), "commit the earlier checkpoints first");
    verifyRestore(restored);
    commit(restored);
    assertRows(3, 44);
    commit(next);

    assertRows(7, 0);
    assertThat(coordinator.getState().getJob("job").getSaved().getSequence(0)).isEqualTo(5);
  }

  @Test
  void entryThatFollowsARefusedOneIsAppliedAndNoCommitCoversTheGap() {
    Request.Builder lowStage = low.createStageRequest(1);
    coordinator.refuseNextEntry();
    CompletableFuture<Response> refused = coordinator.sendRequest(lowStage);
    CompletableFuture<Response> applied = coordinator.sendRequest(high.createStageRequest(2));
    ExternalCheckpoint first = createNext(INITIAL, low.getLastSegment(), high.getLastSegment());

    assertRefused(() -> commit(first), "names segment 1 of writer attempt 1");
    coordinator.runFor(Duration.ofMillis(200));
    assertThat(RpcException.convertFailure(refused.exceptionNow()).getCode())
        .isEqualTo(ErrorCode.NOT_LEADER);
    assertThat(applied).isCompleted();
    assertRows(0, 2);

    coordinator.call(lowStage);
    commit(first);
    assertRows(3, 0);
  }

  @Test
  void repeatedRequestsChangeNothing() {
    Request.Builder stage = low.createStageRequest(1);
    coordinator.call(stage);
    coordinator.call(stage);
    ExternalCheckpoint first = createNext(INITIAL, low.getLastSegment(), high.stageCut(1));
    commit(first);
    ExternalCheckpoint second = createNext(first, low.stageCut(1), high.getLastSegment());
    commit(second);

    coordinator.call(stage);
    commit(first);
    commit(second);

    assertRows(3, 0);
    assertThat(getHistory()).hasSize(2);
    assertThat(openWriter("low", 0, 4).id).isEqualTo(low.id);
  }

  @Test
  void commitIsRepeatableAfterItsWritersWereSuperseded() {
    ExternalCheckpoint first = createNext(INITIAL, low.stageCut(1), high.stageCut(1));
    commit(first);
    commit(createNext(first, openWriter("successor", 0, 8).stageCut(1)));

    commit(first);

    assertRows(3, 0);
  }

  @Test
  void olderSavepointIsRefused() {
    ExternalCheckpoint savepoint = createNext(INITIAL, low.stageCut(1), high.stageCut(1));
    commit(savepoint);
    commit(createNext(savepoint, low.stageCut(1), high.stageCut(1)));

    assertRefused(
        () -> verifyRestore(savepoint), "is at epoch 1, but job job has already committed epoch 2");
    assertRefused(() -> verifyRestore(INITIAL), "is at epoch 0");
    ExternalCheckpoint reusedEpoch =
        createNext(savepoint, openWriter("restored", 0, 8).stageCut(1));
    assertRefused(() -> commit(reusedEpoch), "not in the history");
    assertRefused(
        () -> commit(createNext(reusedEpoch, reusedEpoch.getSegments(0))),
        "follows another checkpoint");
    assertRows(4, 1);
  }

  @Test
  void savepointOfAnAbandonedRunIsRefused() {
    ExternalCheckpoint first = createNext(INITIAL, low.stageCut(1), high.stageCut(1));
    ExternalCheckpoint savepoint = createNext(first, low.stageCut(1), high.stageCut(1));
    ExternalCheckpoint later = createNext(savepoint, low.stageCut(1), high.stageCut(1));
    verifyRestore(later);

    commit(createNext(INITIAL, openWriter("successor", 0, 8).stageCut(1)));

    assertRefused(() -> verifyRestore(first), "not in the history");
    assertRefused(() -> verifyRestore(savepoint), "follows another checkpoint");
    assertRefused(() -> verifyRestore(later), "were discarded");
  }

  @Test
  void commitMustMatchThePlanItWasStagedUnder() {
    StagedCutMessage lowSegment = low.stageCut(1);
    StagedCutMessage highSegment = high.stageCut(1);
    StagedCutMessage wideSegment = openWriter("wide", 0, 8).stageCut(1);

    assertRefused(() -> commit(createNext(INITIAL, lowSegment)), "covers 4 of 8 vnodes");
    assertRefused(() -> commit(createNext(INITIAL, lowSegment, lowSegment)), "exactly one segment");
    assertRefused(
        () -> commit(createNext(INITIAL, lowSegment, wideSegment)), "exactly one segment");
    assertRefused(
        () ->
            commit(
                createNext(
                    INITIAL, lowSegment, highSegment.toBuilder().setVnodes(low.vnodes).build())),
        "do not match");
    assertRefused(
        () ->
            commit(
                createNext(
                    INITIAL, lowSegment, highSegment.toBuilder().setSegmentNumber(2).build())),
        "expected segment 1 to 1");
    assertRows(0, 3);

    commit(createNext(INITIAL, lowSegment, highSegment));
    assertRows(2, 1);
  }

  @Test
  void segmentsAreStagedInOrderAndWithinTheirVnodes() {
    Request.Builder first = low.createStageRequest(1);
    Request.Builder second = low.createStageRequest(1);
    assertRefused(() -> coordinator.call(second), "does not follow segment 0");
    first.getStageCutBuilder().getSegmentBuilder().getCountsBuilder().setVnodes(0, 5);
    assertRefused(() -> coordinator.call(first), "belongs to another actor");
    assertRows(0, 0);
  }

  @Test
  void delayedOpenFencesNoWriter() {
    openWriter("stale", 0, 8);

    commit(createNext(INITIAL, low.stageCut(1), high.stageCut(1)));

    assertRows(2, 0);
  }

  @Test
  void laterCommitFencesAndReclaimsEarlierAttempts() {
    low.stageCut(5);
    Request.Builder delayed = low.createStageRequest(5);
    commit(createNext(INITIAL, openWriter("successor", 0, 8).stageCut(1)));

    assertRefused(() -> coordinator.call(delayed), "superseded");
    assertRefused(() -> low.pollCredit(false), "superseded");
    coordinator.runFor(Duration.ofSeconds(1));
    assertRows(1, 0);
    assertThat(low.findBlob()).isNull();
  }

  @Test
  void pendingCommitOutlastsEveryTimeoutAndIsRepaired() {
    ExternalCheckpoint pending = createNext(INITIAL, low.stageCut(2), high.stageCut(0));
    coordinator.stopNode(low.blob.getReplicas(0).getNodeId());
    coordinator.runFor(Duration.ofSeconds(35));

    String target =
        IntStream.range(0, 4)
            .mapToObj(index -> "blob-" + index)
            .filter(nodeId -> !low.findBlob().getNodeIdsList().contains(nodeId))
            .findFirst()
            .orElseThrow();
    assertThat(coordinator.getBlobReply(target).getRepairsList())
        .extracting(RepairTask::getLength)
        .containsExactly(200L);
    coordinator
        .getHeartbeat(target)
        .addReplicasBuilder()
        .setBlobId(low.blob.getBlobId())
        .setLength(200);
    coordinator.runFor(Duration.ofMinutes(20));

    assertThat(low.findBlob().getNodeIdsList()).contains(target);
    assertThat(coordinator.getJob().getState()).isEqualTo("idle");
    assertThat(coordinator.getJob().getWarnings(0)).contains("2 rows are staged");
    assertRefused(
        () ->
            coordinator.call(
                Request.newBuilder().setDropJob(DropJobRequest.newBuilder().setJobName("job"))),
        "2 undelivered rows");
    verifyRestore(pending);
    commit(pending);
    assertRows(2, 0);
  }

  @Test
  void writersAndStagedCutsSurviveANewLeaderAndASnapshot() throws IOException {
    ExternalCheckpoint first = createNext(INITIAL, low.stageCut(1), high.stageCut(1));
    commit(first);
    ExternalCheckpoint second = createNext(first, low.stageCut(2), high.stageCut(2));

    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(1));

    assertRows(2, 4);
    assertThat(low.pollCredit(false)).isPositive();
    commit(first);
    commit(second);
    commit(createNext(second, low.stageCut(4), high.getLastSegment()));
    assertRows(10, 0);
  }

  @Test
  void stagedBytesCountTowardTheCap() {
    commit(createNext(INITIAL, low.stageCut(10), high.stageCut(10)));
    assertThat(low.pollCredit(false)).isEqualTo(4000);

    high.stageCut(60);
    assertThat(low.pollCredit(false)).isEqualTo(1000);

    high.stageCut(20);
    assertThat(low.pollCredit(true)).isZero();
    assertThat(coordinator.getJob().getBackpressured()).isTrue();
  }

  @Test
  void answersBackpressuredWriterWithinATickOfARiseInItsCredit() {
    commit(createNext(INITIAL, low.stageCut(50), high.stageCut(50)));
    assertThat(low.pollCredit(true)).isZero();
    CompletableFuture<Response> poll =
        coordinator.sendRequest(
            Request.newBuilder()
                .setPollWriter(
                    PollWriterRequest.newBuilder()
                        .setWriter(low.id)
                        .setPollNumber(100)
                        .setHeldCreditBytes(CAP_BYTES / 2)
                        .setBackpressured(true)));
    assertThat(poll).isNotDone();

    coordinator.sendRequest(
        Request.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder().setJobName("job").setBacklogCapBytes(2 * CAP_BYTES)));
    coordinator.runFor(Duration.ofMillis(60));

    assertThat(poll)
        .isCompletedWithValueMatching(
            reply -> reply.getPollWriter().getCreditLimitBytes() == CAP_BYTES);
  }

  @Test
  void stagedBytesAloneNeverBlockTheCheckpointThatWouldReleaseThem() {
    low.stageCut(2 * CAP_BYTES / ScriptedAttempt.ROW_BYTES);
    ScriptedAttempt successor = openWriter("successor", 0, 8);

    assertThat(successor.pollCredit(false)).isZero();
    assertThat(successor.pollCredit(true)).isPositive();
    assertThat(successor.pollCredit(false)).isPositive();
  }

  @Test
  void stagingWithoutACommitStopsAtTwiceTheCap() {
    low.stageCut(CAP_BYTES / ScriptedAttempt.ROW_BYTES);
    high.stageCut(CAP_BYTES / ScriptedAttempt.ROW_BYTES - 1);
    assertThat(high.pollCredit(true)).isEqualTo(ScriptedAttempt.ROW_BYTES);
    high.stageCut(1);

    assertThat(low.pollCredit(true) + high.pollCredit(true)).isZero();
    assertThat(coordinator.getJob().getLastError()).contains("staged rows without a commit");
  }

  @Test
  void killedWritersLeaveTheirCreditToTheSuccessor() {
    commit(createNext(INITIAL, low.stageCut(10), high.stageCut(10)));
    assertThat(low.pollCredit(false) + high.pollCredit(false)).isEqualTo(8000);

    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(openWriter("successor", 0, 8).pollCredit(false)).isEqualTo(8000);
    assertThat(low.pollCredit(false)).isZero();
  }

  @Test
  void firstWriterLeavesCreditForThoseThatOpenLater() {
    commit(createNext(INITIAL, low.stageCut(10), high.stageCut(10)));
    coordinator.runFor(Duration.ofSeconds(2));

    assertThat(openWriter("first", 0, 4).pollCredit(false)).isEqualTo(4000);
    assertThat(openWriter("second", 4, 8).pollCredit(false)).isEqualTo(4000);
  }

  @Test
  void jobWithASourceRefusesOutsideWriters() {
    ScriptedCoordinator withSource = new ScriptedCoordinator(job -> job);

    assertRefused(() -> new ScriptedAttempt(withSource, "engine", 0, 8), "source type external");
  }

  private ScriptedAttempt openWriter(String name, int start, int end) {
    return new ScriptedAttempt(coordinator, name, start, end);
  }

  private static ExternalCheckpoint createNext(
      ExternalCheckpoint previous, StagedCutMessage... segments) {
    return INITIAL.toBuilder()
        .setPreviousDigest(previous.getId().getDigest())
        .setId(
            CheckpointId.newBuilder()
                .setEpoch(previous.getId().getEpoch() + 1)
                .setDigest(Objects.hash(previous, List.of(segments))))
        .addAllSegments(List.of(segments))
        .build();
  }

  private void commit(ExternalCheckpoint checkpoint) {
    coordinator.call(Request.newBuilder().setCommitSegments(checkpoint));
  }

  private void verifyRestore(ExternalCheckpoint checkpoint) {
    coordinator.call(Request.newBuilder().setVerifyRestore(checkpoint));
  }

  private List<CheckpointRecord> getHistory() {
    return coordinator
        .call(Request.newBuilder().setGetHistory(GetHistoryRequest.newBuilder().setJobName("job")))
        .getGetHistory()
        .getCheckpointsList();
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
