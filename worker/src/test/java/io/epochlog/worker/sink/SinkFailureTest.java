package io.epochlog.worker.sink;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.SinkTaskState;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SinkFailureTest extends SinkTaskFixture {
  @Test
  void readsNothingWhileSinkIsDownAndResumesWithinFiveSeconds() {
    sink.refusing = true;
    log.commitEpochs(20, 5);
    startSinkTask();
    runForSeconds(1200);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, "connection refused");
    assertThat(server.phaseReportCount).isOne();
    assertThat(server.readCount).isZero();
    assertThat(sink.claimCount).isBetween(1200, 2400);
    sink.refusing = false;
    assertDeliveredWithin(5);
    assertReported(SinkTaskState.SINK_TASK_RUNNING);
  }

  @Test
  void abortsHungCallsAndResumes() {
    startSinkTask();
    runForSeconds(1);
    sink.hanging = true;
    log.commitEpochs(3, 5);
    runForSeconds(3);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, "has not answered a write");
    sink.waitListener.accept("the server waits");
    runForSeconds(2);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, " s, while the server waits");
    runForSeconds(120);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, "has not answered a claim");
    sink.hanging = false;
    assertDeliveredWithin(5);
  }

  @Test
  void letsAClaimFinishWhoseStepsAdvance() {
    sink.claimStepCount = 100;
    sink.claimStepDuration = Duration.ofSeconds(1);
    log.commitEpochs(1, 1);
    startSinkTask();
    assertDeliveredWithin(102);
    assertThat(sink.claimCount).isOne();
  }

  @Test
  void namesTheStepAtWhichAClaimHangs() {
    sink.claimStepCount = 1;
    sink.hanging = true;
    startSinkTask();
    runForSeconds(60);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, "a claim for 3 s, while reading part 0");
  }

  @Test
  void letsSlowCommitsFinish() {
    sink.commitDuration = Duration.ofSeconds(12);
    startSinkTask();
    log.commitEpochs(1, 1);
    assertDeliveredWithin(13);
    sink.commitDuration = Duration.ofSeconds(40);
    log.commitEpochs(1, 1);
    assertDeliveredWithin(41);
    log.commitEpochs(1, 1);
    assertDeliveredWithin(41);
    assertThat(sink.claimCount).isOne();
  }

  @Test
  void truncatesOnlyAfterCommitReturns() {
    sink.commitDuration = Duration.ofSeconds(5);
    log.commitEpochs(2, 1);
    log.commitEpochs(2, 0);
    startSinkTask();
    runForSeconds(4);
    assertThat(server.truncation.getEpochsList()).isEmpty();
    assertDeliveredWithin(10);
  }

  @Test
  void claimsAgainAfterLostCommitReply() {
    sink.lostCommitReplyCount = 1;
    log.commitEpochs(3, 5);
    startSinkTask();
    assertDeliveredWithin(1);
    assertThat(sink.claimCount).isEqualTo(2);
    assertThat(sink.committedRowCount).isEqualTo(3 * 5 * 8);
    assertReported(SinkTaskState.SINK_TASK_RUNNING);
  }

  @Test
  void commitsEpochsBeforeRejectedRowAndStops() {
    sink.rejectedEpoch = 13;
    log.commitEpochs(20, 1);
    startSinkTask();
    runForSeconds(3);
    assertReported(
        SinkTaskState.SINK_TASK_STOPPED, "epoch 13 of vnodes [0, 8)", "amount is out of range");
    assertThat(server.truncation).isEqualTo(log.getPoints(log.vnodes, 12));
    int claimCount = sink.claimCount;
    runForSeconds(60);
    assertThat(sink.claimCount - claimCount).isBetween(5, 13);
    sink.rejectedEpoch = -1;
    assertDeliveredWithin(11);
  }

  @Test
  void stopsWhenSinkIsBehindTruncationPoint() {
    log.commitEpochs(5, 2);
    setSinkProgress(log.vnodes, 2, 4);
    startSinkTask(sink, log.getPoints(log.vnodes, 3));
    runForSeconds(2);
    assertReported(
        SinkTaskState.SINK_TASK_STOPPED, "behind the truncation point", "sequence 4", "below 6");
    assertThat(sink.commitCount).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void confirmsItsProgressOnlyWhileTheSinkHoldsIt(boolean canReadProgress) {
    sink.canReadProgress = canReadProgress;
    log.commitEpochs(3, 5);
    startSinkTask();
    assertDeliveredWithin(1);
    server.sinkTaskResponse.setRetentionTimeMs(5_000);
    runForSeconds(2);
    assertThat(server.lastReport.getConfirmedTimeMs()).isEqualTo(5_000);
    assertThat(sink.claimCount).isEqualTo(canReadProgress ? 1 : 2);

    setSinkProgress(log.vnodes, 2, 10);
    server.sinkTaskResponse.setRetentionTimeMs(10_000);
    runForSeconds(5);
    assertThat(server.lastReport.getConfirmedTimeMs()).isEqualTo(5_000);
    assertReported(SinkTaskState.SINK_TASK_RETRYING, "has lost commits");
  }

  @Test
  void reportsAnUnreachableHostWithItsConfirmation() {
    sink.hasUnreachableHost = true;
    server.sinkTaskResponse.setRetentionTimeMs(5_000);
    log.commitEpochs(3, 5);
    startSinkTask();
    assertDeliveredWithin(1);
    server.sinkTaskResponse.setRetentionTimeMs(10_000);
    runForSeconds(2);
    assertThat(server.lastReport.getConfirmedTimeMs()).isEqualTo(10_000);
    assertThat(server.lastReport.getHostUnreachable()).isTrue();

    sink.hasUnreachableHost = false;
    server.sinkTaskResponse.setRetentionTimeMs(15_000);
    runForSeconds(2);
    assertThat(server.lastReport.getHostUnreachable()).isFalse();
  }

  @Test
  void deliversButConfirmsNothingWhileAFailoverIsSuspected() {
    sink.isFailoverSuspected = true;
    server.sinkTaskResponse.setRetentionTimeMs(5_000);
    log.commitEpochs(3, 5);
    startSinkTask();
    assertDeliveredWithin(1);
    server.sinkTaskResponse.setRetentionTimeMs(10_000);
    runForSeconds(2);
    assertThat(server.lastReport.getConfirmedTimeMs()).isZero();
    assertThat(server.lastReport.getFailoverSuspected()).isTrue();

    sink.isFailoverSuspected = false;
    server.sinkTaskResponse.setRetentionTimeMs(15_000);
    runForSeconds(2);
    assertThat(server.lastReport.getFailoverSuspected()).isFalse();
    assertThat(server.lastReport.getConfirmedTimeMs()).isEqualTo(15_000);
  }

  @Test
  void writesNothingUntilTheClaimIsRecorded() {
    server.recordingClaims = false;
    log.commitEpochs(3, 5);
    startSinkTask();
    runForSeconds(10);
    assertThat(sink.claimCount).isOne();
    assertThat(sink.writeCount).isZero();

    server.recordingClaims = true;
    assertDeliveredWithin(1);
  }

  @Test
  void stopsWhenProgressDisappearsAfterAnUnreportedFirstCommit() {
    sink.lostCommitReplyCount = 1;
    log.commitEpochs(1, 5);
    startSinkTask();
    cluster.runUntil(() -> sink.commitCount == 1, Duration.ofSeconds(1));
    sink.progress.clear();
    runForSeconds(30);

    assertReported(SinkTaskState.SINK_TASK_STOPPED, "progress is missing");
    assertThat(sink.commitCount).isOne();
  }

  @Test
  void stopsWhenOneVnodeOfAnEarlierGenerationHasNoProgress() {
    claimedVnodes = ByteString.copyFrom(new byte[] {1 << 5});
    log.commitEpochs(1, 5);
    startSinkTask();
    runForSeconds(2);
    assertReported(SinkTaskState.SINK_TASK_STOPPED, "progress is missing");
    assertThat(sink.writeCount).isZero();
    assertThat(server.lastReport.hasClaim()).isFalse();

    setSinkProgress(new VnodeRange(5, 6), 0, 0);
    assertDeliveredWithin(11);
  }

  @Test
  void stopsWhenSinkHoldsLaterEpochThanLog() {
    log.commitEpochs(5, 2);
    setSinkProgress(log.vnodes, 90, 180);
    startSinkTask();
    runForSeconds(5);
    assertReported(SinkTaskState.SINK_TASK_STOPPED, "ahead of the log", "epoch 90");
    assertThat(server.truncation.getEpochsList()).isEmpty();
  }

  @Test
  void stopsWhenSinkHoldsMoreRowsThanLog() {
    log.commitEpochs(5, 2);
    setSinkProgress(new VnodeRange(3, 4), 2, 7);
    startSinkTask();
    runForSeconds(2);
    assertReported(SinkTaskState.SINK_TASK_STOPPED, "ahead of the log", "vnode 3");
  }

  @Test
  void abortsHungCallWhenClosed() {
    sink.hanging = true;
    SinkTaskController reader = startSinkTask();
    runForSeconds(1);
    reader.closeSinkTask();
    cluster.runFor(Duration.ofMillis(10));
    assertThat(reader.getTermination()).isDone();
  }
}
