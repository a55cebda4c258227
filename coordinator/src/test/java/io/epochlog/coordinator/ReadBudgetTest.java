package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadBudgetTest {
  private static final long READ_BYTES = 100_000;

  /** For four blob nodes, without ingest. */
  private static final long DEFAULT_RATE = 256L << 20;

  private final Map<Integer, Long> grantedBytesBySinkTask = new TreeMap<>();
  private int openSinkTaskVnode = -1;

  @Test
  void keepsToTheCeilingAndFavoursTheSinkTaskFurthestBehindWithoutStarvingOthers() {
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(job -> job.setHistoricalReadLimit(4_000_000));
    startSinkTasks(coordinator);
    coordinator.runFor(Duration.ofSeconds(5));

    assertThat(sumGrantedBytes()).isBetween(19_000_000L, 21_000_000L);
    assertThat(grantedBytesBySinkTask)
        .hasSize(4)
        .allSatisfy((_, bytes) -> assertThat(bytes).isGreaterThan(1_000_000L));
    assertThat(grantedBytesBySinkTask.get(0)).isGreaterThan(2 * grantedBytesBySinkTask.get(6));
  }

  @Test
  void grantsNothingAtACeilingOfZeroWhileCheckpointsComplete() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job.setHistoricalReadLimit(0));
    startSinkTasks(coordinator);
    coordinator.commitBlob(100);

    assertThat(grantedBytesBySinkTask.values()).containsOnly(0L);
    assertThat(coordinator.getJob().getSavedRows()).isEqualTo(1);
  }

  @Test
  void servesAnOpenTransactionBeforeTheSinkTaskFurthestBehind() {
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(job -> job.setHistoricalReadLimit(1_000_000));
    openSinkTaskVnode = 6;
    startSinkTasks(coordinator);
    coordinator.runFor(Duration.ofSeconds(5));

    assertThat(grantedBytesBySinkTask.get(6)).isGreaterThan(sumGrantedBytes() * 9 / 10);
  }

  @Test
  void exemptsNoBacklogFromTheCeilingUnderALeaderWhoseClockIsBehind() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job.setHistoricalReadLimit(1));
    coordinator.commitBlob(100);
    coordinator.commitBlob(100);
    long savedEpoch = coordinator.getJob().getCommittedEpoch();
    coordinator.runFor(Duration.ofSeconds(2));

    coordinator.setWallClockOffset(Duration.ofMinutes(-10));
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofSeconds(1));

    SinkTaskId sinkTask =
        ScriptedCoordinator.getSinkTaskId(
            "worker-0", coordinator.getAssignments("worker-0").getReaders(0));
    Request.Builder poll =
        Request.newBuilder().setPollLog(PollLogRequest.newBuilder().setSinkTask(sinkTask));
    assertThat(coordinator.call(poll).getPollLog().getFirstTailEpoch()).isGreaterThan(savedEpoch);
  }

  @Test
  void limitsHistoricalReadsByDefault() {
    ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
    startSinkTasks(coordinator);
    coordinator.runFor(Duration.ofSeconds(10));

    assertThat(coordinator.getStatus().getHistoricalReadBudget()).isEqualTo(DEFAULT_RATE);
    assertThat(sumGrantedBytes()).isBetween(95 * DEFAULT_RATE / 10, 105 * DEFAULT_RATE / 10);
    assertThat(grantedBytesBySinkTask.values()).hasSize(4).allMatch(bytes -> bytes > 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 30})
  void addsTwiceTheIngestToTheDefaultLimit(int intervalSeconds) {
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(
            job ->
                job.setCheckpointIntervalMs(1000L * intervalSeconds).setBacklogCapBytes(1L << 40));
    startSinkTasks(coordinator);
    for (int count = 0; count < 12; count++) {
      coordinator.commitBlob(10_000_000 * intervalSeconds);
      while (coordinator.pollWriter("worker-0").getNextBarrierInMs() > 1000) {
        coordinator.pollWriter("worker-1");
      }
    }

    assertThat(coordinator.getStatus().getHistoricalReadBudget() - DEFAULT_RATE)
        .isBetween(18_000_000L, 22_000_000L);
  }

  @Test
  void shrinksTheGrantsOfManySinkTasksToAQuarterSecondOfTheCeiling() {
    ScriptedCoordinator coordinator =
        new ScriptedCoordinator(job -> job.setHistoricalReadLimit(4_000_000));
    SinkTaskId sinkTask =
        ScriptedCoordinator.getSinkTaskId(
            "worker-0", coordinator.getAssignments("worker-0").getReaders(0));

    Response response =
        coordinator.call(
            SinkTaskMessages.createReportRequest(
                ReportSinkTaskRequest.newBuilder().setSinkTask(sinkTask)));

    assertThat(4 * response.getReportSinkTasks().getSinkTasks(0).getMaxHistoricalReadBytes())
        .isEqualTo(1_000_000);
  }

  private long sumGrantedBytes() {
    return grantedBytesBySinkTask.values().stream().mapToLong(Long::longValue).sum();
  }

  private void startSinkTasks(ScriptedCoordinator coordinator) {
    for (String nodeId : List.of("worker-0", "worker-1")) {
      coordinator
          .getAssignments(nodeId)
          .getReadersList()
          .forEach(
              sinkTask ->
                  requestBudget(coordinator, ScriptedCoordinator.getSinkTaskId(nodeId, sinkTask)));
    }
  }

  private void requestBudget(ScriptedCoordinator coordinator, SinkTaskId sinkTask) {
    coordinator
        .sendRequest(
            Request.newBuilder()
                .setAcquireReadBudget(
                    AcquireReadBudgetRequest.newBuilder()
                        .setSinkTask(sinkTask)
                        .setBytes(READ_BYTES)
                        .setEpoch(sinkTask.getFirstVnode())
                        .setEpochOpen(sinkTask.getFirstVnode() == openSinkTaskVnode)))
        .thenAcceptAsync(
            response -> {
              grantedBytesBySinkTask.merge(
                  sinkTask.getFirstVnode(),
                  response.getAcquireReadBudget().getGrantedBytes(),
                  Long::sum);
              requestBudget(coordinator, sinkTask);
            },
            coordinator.getLoop());
  }
}
