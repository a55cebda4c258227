package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.CheckpointId;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class ReadBudgetTest {
  private static final long READ_BYTES = 100_000;

  private final Map<Integer, Long> grantedBytesByLane = new TreeMap<>();

  @Test
  void keepsToTheCeilingAndFavoursTheLaneFurthestBehindWithoutStarvingOthers() {
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(job -> job.setHistoricalReadLimit(4_000_000));
    startLanes(coordinator);
    coordinator.runFor(Duration.ofSeconds(5));

    assertThat(sumGrantedBytes()).isBetween(19_000_000L, 21_000_000L);
    assertThat(grantedBytesByLane)
        .hasSize(4)
        .allSatisfy((_, bytes) -> assertThat(bytes).isGreaterThan(1_000_000L));
    assertThat(grantedBytesByLane.get(0)).isGreaterThan(2 * grantedBytesByLane.get(6));
  }

  @Test
  void grantsNothingAtACeilingOfZeroWhileCheckpointsComplete() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job.setHistoricalReadLimit(0));
    startLanes(coordinator);
    coordinator.commitBlob(100);

    assertThat(grantedBytesByLane.values()).containsOnly(0L);
    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(1);
  }

  @Test
  void raisesTheDefaultBudgetUntilACheckpointIsSlow() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
    coordinator.commitBlob(100);
    long initialBudget = coordinator.getStatus().getHistoricalReadBudget();
    startLanes(coordinator);
    coordinator.commitBlob(100);
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    coordinator.runFor(Duration.ofMillis(200));
    long raisedBudget = coordinator.getStatus().getHistoricalReadBudget();
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));

    assertThat(raisedBudget).isGreaterThan(initialBudget);
    assertThat(coordinator.getStatus().getHistoricalReadBudget()).isLessThan(raisedBudget);
  }

  @Test
  void lowersTheBudgetWhenAnExternalCutIsSlow() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(JobSpec.Builder::clearSource);
    ScriptedAttempt writer = new ScriptedAttempt(coordinator, "engine", 0, 8);
    startLanes(coordinator);
    coordinator.runFor(Duration.ofMillis(500));
    long raisedBudget = coordinator.getStatus().getHistoricalReadBudget();

    commitExternalEpoch(coordinator, writer, 1, Duration.ofMillis(10));
    assertThat(coordinator.getStatus().getHistoricalReadBudget())
        .isGreaterThanOrEqualTo(raisedBudget);

    commitExternalEpoch(coordinator, writer, 2, Duration.ofMillis(500));
    assertThat(coordinator.getStatus().getHistoricalReadBudget()).isLessThan(raisedBudget);
  }

  @Test
  void withholdsBudgetDuringACheckpointAndGrantsItAtTheCommit() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    startLanes(coordinator);
    coordinator.runFor(Duration.ofMillis(100));
    assertThat(sumGrantedBytes()).isZero();

    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
    assertThat(sumGrantedBytes()).isPositive();
  }

  @Test
  void pausesTailReadsDuringACheckpointAndIgnoresTheCeilingForThem() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job.setHistoricalReadLimit(0));
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    LaneId lane =
        ScriptedCoordinator.getLaneId(
            "worker-0", coordinator.getAssignments("worker-0").getReaders(0));
    CompletableFuture<Response> grant =
        coordinator.sendRequest(
            Request.newBuilder()
                .setAcquireReadBudget(
                    AcquireReadBudgetRequest.newBuilder()
                        .setLane(lane)
                        .setBytes(READ_BYTES)
                        .setTail(true)));
    coordinator.runFor(Duration.ofMillis(100));
    assertThat(grant).isNotDone();

    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
    assertThat(grant).isDone();
    assertThat(grant.join().getAcquireReadBudget().getGrantedBytes()).isEqualTo(READ_BYTES);
  }

  @Test
  void keepsGrantingWhileACheckpointIsStalled() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
    coordinator.awaitBarrier("worker-0");
    long bytesPerSecond = coordinator.getStatus().getHistoricalReadBudget();
    startLanes(coordinator);
    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(sumGrantedBytes()).isGreaterThan(bytesPerSecond);
  }

  private static void commitExternalEpoch(
      ScriptedCoordinator coordinator, ScriptedAttempt writer, long epoch, Duration uploadTime) {
    Request.Builder stage = writer.createStageRequest(1);
    stage.getStageCutBuilder().setUploadMicros(TimeUnit.MICROSECONDS.convert(uploadTime));
    coordinator.call(stage);
    coordinator.call(
        Request.newBuilder()
            .setCommitCuts(
                ExternalCheckpoint.newBuilder()
                    .setLogId(ScriptedCoordinator.LOG_ID)
                    .setId(CheckpointId.newBuilder().setEpoch(epoch))
                    .addCuts(writer.getLastCut())));
  }

  private long sumGrantedBytes() {
    return grantedBytesByLane.values().stream().mapToLong(Long::longValue).sum();
  }

  private void startLanes(ScriptedCoordinator coordinator) {
    for (String nodeId : List.of("worker-0", "worker-1")) {
      coordinator
          .getAssignments(nodeId)
          .getReadersList()
          .forEach(lane -> requestBudget(coordinator, ScriptedCoordinator.getLaneId(nodeId, lane)));
    }
  }

  private void requestBudget(ScriptedCoordinator coordinator, LaneId lane) {
    coordinator
        .sendRequest(
            Request.newBuilder()
                .setAcquireReadBudget(
                    AcquireReadBudgetRequest.newBuilder()
                        .setLane(lane)
                        .setBytes(READ_BYTES)
                        .setEpoch(lane.getFirstVnode())))
        .thenAcceptAsync(
            response -> {
              grantedBytesByLane.merge(
                  lane.getFirstVnode(),
                  response.getAcquireReadBudget().getGrantedBytes(),
                  Long::sum);
              requestBudget(coordinator, lane);
            },
            coordinator.getLoop());
  }
}
