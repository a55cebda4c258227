package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.proto.DrainNodeRequest;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManyJobsTest {
  private static final long DEFAULT_LIMIT_BYTES = 528L << 20;

  private ScriptedCoordinator coordinator;

  @Test
  void holds500JobsAndA13HourOutageOf1000WritersInTheDefaultHeap() {
    coordinator = new ScriptedCoordinator(job -> job.setVnodeCount(256), DEFAULT_LIMIT_BYTES);

    IntStream.range(1, 500).forEach(number -> submitJob(number, 4));
    coordinator.runFor(Duration.ofMillis(200));

    GetStatusResponse status = coordinator.getStatus();
    assertThat(coordinator.getState().getLogs().stream().mapToInt(LogState::countWriters).sum())
        .isEqualTo(1000);
    assertThat(Duration.ofSeconds(status.getSecondsToMetadataLimit()))
        .isBetween(Duration.ofHours(13), Duration.ofHours(24));
  }

  @Test
  void raisesTheBlobAgeOnlyWhileAJobAccumulatesBlobs() {
    coordinator = new ScriptedCoordinator(job -> job.setRetentionMs(0), 2 << 20);
    long initialSeconds = coordinator.getStatus().getSecondsToMetadataLimit();
    assertThat(coordinator.pollWriter("worker-0").getMaxBlobAgeMs()).isEqualTo(30_000);

    IntStream.range(0, 20).forEach(_ -> coordinator.commitBlob(100));

    long ageSeconds = coordinator.pollWriter("worker-0").getMaxBlobAgeMs() / 1000;
    assertThat(ageSeconds).isBetween(100L, 140L);
    assertThat(initialSeconds - coordinator.getStatus().getSecondsToMetadataLimit())
        .as("the time in which two writers close 20 blobs")
        .isBetween(9 * ageSeconds, 10 * ageSeconds);

    coordinator.startDelivery();
    IntStream.range(0, 3).forEach(_ -> coordinator.commitBlob(100));
    assertThat(coordinator.pollWriter("worker-0").getMaxBlobAgeMs()).isEqualTo(30_000);
  }

  @Test
  void changesOnlyTheAssignmentVersionsOfTheWorkersOfARecovery() {
    coordinator = new ScriptedCoordinator(job -> job.setCheckpointIntervalMs(60_000));
    submitJob(1, 1);
    coordinator.runFor(Duration.ofMillis(500));
    List<Long> previousVersions = listAssignmentVersions();
    LogState log = coordinator.getState().getJob("other1");

    coordinator.call(
        Request.newBuilder()
            .setPollAssignments(
                PollAssignmentsRequest.newBuilder()
                    .setNodeVersion(NodeVersions.CURRENT)
                    .setWorker(log.getWriters().getPlan().getGroups(0).getWorker())
                    .putClosedWriterGenerations(log.getId().toString(), 1)));
    coordinator.runFor(Duration.ofMillis(300));

    assertThat(coordinator.getStatus().getJobs(1).getRollbackCount()).isOne();
    assertThat(List.of(0, 1))
        .filteredOn(
            index -> listAssignmentVersions().get(index).equals(previousVersions.get(index)))
        .hasSize(1);
  }

  @Test
  void holdsThePollOfAWriterWhoseSmallCreditIsAmpleForItsRate() {
    startBatchedJobs();
    CompletableFuture<PollWriterResponse> poll = startPoll(/* isBackpressured= */ false);

    coordinator.runFor(Duration.ofMillis(1050));
    assertThat(poll).isNotDone();
    coordinator.runFor(Duration.ofMillis(150));
    assertThat(poll).isCompleted();
  }

  @Test
  void answersTheHeldPollOfABackpressuredWriterWithinATickOfATruncation() {
    startBatchedJobs();
    coordinator.commitBlob(1 << 20);
    CompletableFuture<PollWriterResponse> poll = startPoll(/* isBackpressured= */ true);
    coordinator.runFor(Duration.ofMillis(400));
    assertThat(poll).isNotDone();

    coordinator.startDelivery();
    while (coordinator.getJob().getBacklogBytes() > 0) {
      coordinator.runFor(Duration.ofMillis(1));
    }
    coordinator.runFor(Duration.ofMillis(50));

    assertThat(poll).isCompletedWithValueMatching(reply -> reply.getCreditLimitBytes() > 1 << 20);
  }

  @ParameterizedTest
  @ValueSource(ints = {7, 19})
  void alignsTheBarriersOfManyJobsAndKeepsTheirInterval(int offsetMillis) {
    startBatchedJobs();
    coordinator.runFor(Duration.ofMillis(offsetMillis));
    coordinator.call(
        Request.newBuilder()
            .setUpdateJob(
                UpdateJobRequest.newBuilder().setJobName("job").setCheckpointIntervalMs(500)));

    IntStream.range(0, 2).forEach(_ -> coordinator.commitBlob(100));
    coordinator.runFor(Duration.ofMillis(10));
    long dueAtMillis = coordinator.getJob().getLastCheckpoint().getDueAtMs();
    coordinator.commitBlob(100);
    coordinator.runFor(Duration.ofMillis(10));

    long originMillis =
        coordinator.getLoop().getWallTimeMillis() - coordinator.getLoop().getNanoTime() / 1_000_000;
    assertThat(Math.floorMod(dueAtMillis - originMillis + 1, 25)).isLessThanOrEqualTo(2);
    assertThat(coordinator.getJob().getLastCheckpoint().getDueAtMs() - dueAtMillis)
        .isBetween(499L, 501L);
  }

  @Test
  void movesJobsToAReturningWorkerInBatches() {
    coordinator = new ScriptedCoordinator(job -> job);
    setDraining("worker-1", true);
    IntStream.range(1, 100).forEach(number -> submitJob(number, 4));
    setDraining("worker-1", false);

    coordinator.runFor(Duration.ofMillis(1500));

    assertThat(coordinator.getState().getLogs())
        .filteredOn(log -> !log.getSpec().getName().equals("job"))
        .map(log -> log.getWriters().getPlan().getGroupsCount())
        .filteredOn(workerCount -> workerCount == 2)
        .hasSize(32);
  }

  private void setDraining(String nodeId, boolean isDraining) {
    coordinator.call(
        Request.newBuilder()
            .setDrainNode(DrainNodeRequest.newBuilder().setNodeId(nodeId).setDraining(isDraining)));
  }

  /** Two jobs get the periods of a large cluster. */
  private void startBatchedJobs() {
    coordinator =
        new ScriptedCoordinator(
            job -> job.setBacklogCapBytes(1 << 20).setCheckpointIntervalMs(3_000),
            sink -> sink,
            new PollTimeouts(Duration.ofSeconds(1)));
    submitJob(1, 4);
    coordinator.runFor(Duration.ofMillis(400));
  }

  private CompletableFuture<PollWriterResponse> startPoll(boolean isBackpressured) {
    coordinator.runFor(Duration.ofMillis(10));
    PollWriterResponse previous = coordinator.pollWriter("worker-0");
    PollWriterRequest.Builder poll =
        PollWriterRequest.newBuilder()
            .setWriter(coordinator.getWriterId("worker-0"))
            .setPollNumber(100)
            .setUnfinishedSplitCount(1)
            .setBackpressured(isBackpressured)
            .setBarrierEpoch(previous.getBarrierEpoch())
            .setHeldCreditBytes(previous.getCreditLimitBytes());
    return coordinator
        .sendRequest(Request.newBuilder().setPollWriter(poll))
        .thenApply(Response::getPollWriter);
  }

  private List<Long> listAssignmentVersions() {
    return Stream.of("worker-0", "worker-1")
        .map(nodeId -> coordinator.getAssignments(nodeId).getVersion())
        .toList();
  }

  private void submitJob(int number, int parallelism) {
    SubmitJobRequest.Builder submission =
        SubmitJobRequest.newBuilder()
            .setLogId(new UUID(number, 1).toString())
            .setJob(
                coordinator.getState().getJob("job").getSpec().toBuilder()
                    .setName("other" + number)
                    .setParallelism(parallelism))
            .addAllSplitIds(List.of("a", "b", "c", "d", "e", "f", "g", "h"));
    submission
        .addSinksBuilder()
        .setSinkId(new UUID(number, 2).toString())
        .getSpecBuilder()
        .setName("sink")
        .setShardCount(1)
        .setMaxConnections(1);
    coordinator.call(Request.newBuilder().setSubmitJob(submission));
  }
}
