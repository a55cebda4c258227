package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.rpc.proto.CheckpointId;
import io.epochlog.rpc.proto.CheckpointSender;
import io.epochlog.rpc.proto.DescribeLogRequest;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.OpenWriterRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.StagedCutMessage;
import java.util.Objects;

/** Sends the requests of an outside engine whose runs prepare their checkpoints. */
abstract class ExternalRunFixture {
  static final long FIRST_RUN = 1;
  static final long SECOND_RUN = 2;

  ScriptedCoordinator coordinator =
      new ScriptedCoordinator(job -> job.clearSource().setBacklogCapBytes(10_000));
  private int writerCount;

  ScriptedAttempt openWriter(long runId) {
    return new ScriptedAttempt(
        coordinator,
        "writer-" + ++writerCount,
        0,
        8,
        OpenWriterRequest.newBuilder().setOwner("run " + runId).setPreparesCheckpoints(true));
  }

  ExternalCheckpoint prepareAndClose(long runId, ExternalCheckpoint previous, int rowCount) {
    ScriptedAttempt writer = openWriter(runId);
    ExternalCheckpoint next = createNext(previous, writer.stageCut(rowCount));
    try {
      prepareCheckpoint(next);
    } finally {
      writer.closeWriter();
    }
    return next;
  }

  void commitWholeOutput(long runId, int rowCount) {
    ScriptedAttempt writer = openWriter(runId);
    StagedCutMessage segment = writer.stageCut(rowCount);
    writer.closeWriter();
    commitCheckpoint(createNext(fetchStart(runId), segment).toBuilder().setEndsRun(true).build());
  }

  ExternalCheckpoint fetchStart(long runId) {
    return ExternalCheckpoint.newBuilder()
        .setLogId(ScriptedCoordinator.LOG_ID)
        .setId(describeLog(runId).getHead())
        .setChainId(runId)
        .setRunId(runId)
        .setMayMoveKeys(true)
        .setSender(createSender(runId))
        .build();
  }

  static ExternalCheckpoint createNext(ExternalCheckpoint previous, StagedCutMessage segment) {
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

  static ExternalCheckpoint markStored(ExternalCheckpoint checkpoint, long senderRunId) {
    return checkpoint.toBuilder().setSender(createSender(senderRunId).setIsStored(true)).build();
  }

  static CheckpointSender.Builder createSender(long runId) {
    return CheckpointSender.newBuilder().setOwner("run " + runId).setRunId(runId);
  }

  DescribeLogResponse describeLog(long runId) {
    return coordinator
        .call(
            Request.newBuilder()
                .setDescribeLog(DescribeLogRequest.newBuilder().setJobName("job").setRunId(runId)))
        .getDescribeLog();
  }

  void prepareCheckpoint(ExternalCheckpoint checkpoint) {
    coordinator.call(Request.newBuilder().setPrepareCheckpoint(checkpoint));
  }

  void commitCheckpoint(ExternalCheckpoint checkpoint) {
    coordinator.call(Request.newBuilder().setCommitSegments(checkpoint));
  }

  void verifyRestore(ExternalCheckpoint checkpoint) {
    coordinator.call(Request.newBuilder().setVerifyRestore(checkpoint));
  }

  LogState getLog() {
    return coordinator.getState().getJob("job");
  }

  void assertRows(long savedRows, long stagedRows) {
    assertThat(coordinator.getJob())
        .extracting(JobStatus::getSavedRows, JobStatus::getStagedRows)
        .containsExactly(savedRows, stagedRows);
  }

  static void assertRefused(Runnable call, String message) {
    assertThatThrownBy(call::run).hasMessageContaining(message);
  }
}
