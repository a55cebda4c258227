package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** Two writers get the poll timeouts of a large cluster. */
class WriterPollTest {
  private static final long AMPLE_CAP_BYTES = 1L << 34;

  private ScriptedCoordinator coordinator;

  @Test
  void holdsPollWithAmpleCreditUntilTheLongTimeout() {
    CompletableFuture<PollWriterResponse> poll = startPoll(AMPLE_CAP_BYTES);

    coordinator.runFor(Duration.ofMillis(1050));
    assertThat(poll).isNotDone();
    coordinator.runFor(Duration.ofMillis(150));
    assertThat(poll).isCompleted();
  }

  @Test
  void answersPollWithLowCreditAtTheShortTimeout() {
    CompletableFuture<PollWriterResponse> poll = startPoll(256 << 10);

    coordinator.runFor(Duration.ofMillis(200));
    assertThat(poll).isCompleted();
  }

  @Test
  void answersHeldPollWhenTheJobIsPaused() {
    CompletableFuture<PollWriterResponse> poll = startPoll(AMPLE_CAP_BYTES);

    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(UpdateJobRequest.newBuilder().setJobName("job").setPaused(true)));
    assertThat(poll).isCompletedWithValueMatching(reply -> reply.getCreditLimitBytes() == 0);
  }

  @Test
  void pauseIsPendingUntilAnEarlyCheckpointHasSavedTheRowsOfTheWriters() {
    var _ = startPoll(AMPLE_CAP_BYTES);
    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(UpdateJobRequest.newBuilder().setJobName("job").setPaused(true)));
    assertThat(coordinator.getJob().getPausePending()).as("with unconfirmed credit").isTrue();
    PollWriterRequest.Builder poll =
        PollWriterRequest.newBuilder().setUnfinishedSplitCount(1).setPollNumber(1000);
    coordinator.call(
        Request.newBuilder().setPollWriter(poll.setWriter(coordinator.getWriterId("worker-1"))));
    poll.setWriter(coordinator.getWriterId("worker-0")).setHeldCreditBytes(100);
    coordinator.call(Request.newBuilder().setPollWriter(poll));
    assertThat(coordinator.getJob().getPausePending()).as("with unsaved rows").isTrue();

    coordinator.commitBlob(100);

    assertThat(coordinator.getJob().getSavedRows()).isOne();
    assertThat(coordinator.getJob().getPausePending()).isFalse();
  }

  @Test
  void answersHeldPollWhenABlobNodeBecomesUnusable() {
    CompletableFuture<PollWriterResponse> poll = startPoll(AMPLE_CAP_BYTES);

    coordinator.getHeartbeat("blob-1").setDiskError("input/output error");
    coordinator.runFor(Duration.ofMillis(200));
    assertThat(poll)
        .isCompletedWithValueMatching(reply -> reply.getUnusableNodeIdsList().contains("blob-1"));
  }

  private CompletableFuture<PollWriterResponse> startPoll(long backlogCapBytes) {
    coordinator =
        new ScriptedCoordinator(
            job -> job.setBacklogCapBytes(backlogCapBytes).setCheckpointIntervalMs(60_000),
            sink -> sink,
            new PollTimeouts(Duration.ofSeconds(1)));
    PollWriterRequest.Builder poll =
        PollWriterRequest.newBuilder()
            .setWriter(coordinator.getWriterId("worker-0"))
            .setPollNumber(100)
            .setUnfinishedSplitCount(1)
            .setHeldCreditBytes(coordinator.pollWriter("worker-0").getCreditLimitBytes());
    return coordinator
        .sendRequest(Request.newBuilder().setPollWriter(poll))
        .thenApply(Response::getPollWriter);
  }
}
