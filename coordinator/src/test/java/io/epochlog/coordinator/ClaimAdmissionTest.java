package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A new sink has four sink tasks, which report that they are starting. */
class ClaimAdmissionTest {
  private ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);

  @Test
  void startsOnlyAsManySinkTasksAsTheQuotaAllows() {
    assertThat(listDeferrals()).containsExactly(false, true, true, true);

    sendReport(0, createRunningReport().setQuotaId("server").setConnectionQuota(2));

    assertThat(listDeferrals()).containsExactly(false, false, true, true);
    coordinator.runFor(Duration.ofSeconds(7));
    assertThat(listDeferrals()).as("after the new plan").containsExactly(false, false);
  }

  @Test
  void startsTheFirstTaskOfEachShardBeforeItsOthers() {
    coordinator =
        new ScriptedCoordinator(job -> job, sink -> sink.setShardCount(2).setMaxConnections(2));
    assertThat(listDeferrals()).containsExactly(false, true, true, true);

    sendReport(0, createRunningReport());
    assertThat(listDeferrals()).containsExactly(false, false, false, true);

    sendReport(2, createRunningReport());
    assertThat(listDeferrals()).containsOnly(false);
  }

  @Test
  void startsTheOthersIfTheFirstClaimFails() {
    sendReport(
        0,
        ReportSinkTaskRequest.newBuilder()
            .setState(SinkTaskState.SINK_TASK_RETRYING)
            .setConnectionFailed(true));

    assertThat(listDeferrals()).containsOnly(false);
  }

  @Test
  void startsTheOthersIfTheFirstClaimHangs() {
    coordinator.runFor(Duration.ofSeconds(3));

    assertThat(listDeferrals()).containsOnly(false);
  }

  @Test
  void defersNoSinkTaskThatRanUnderAnEarlierLeader() {
    coordinator.restartLeadership();
    coordinator.runFor(Duration.ofMillis(300));

    assertThat(sendReport(3, createRunningReport())).isFalse();
  }

  private static ReportSinkTaskRequest.Builder createRunningReport() {
    return ReportSinkTaskRequest.newBuilder().setState(SinkTaskState.SINK_TASK_RUNNING);
  }

  private List<Boolean> listDeferrals() {
    return Stream.iterate(0, index -> index + 1)
        .limit(listSinkTasks().size())
        .map(index -> sendReport(index, ReportSinkTaskRequest.newBuilder()))
        .toList();
  }

  /** Returns whether the claim of the sink task at {@code index} is deferred. */
  private boolean sendReport(int index, ReportSinkTaskRequest.Builder report) {
    return coordinator
        .call(SinkTaskMessages.createReportRequest(report.setSinkTask(listSinkTasks().get(index))))
        .getReportSinkTasks()
        .getSinkTasks(0)
        .getClaimDeferred();
  }

  private List<SinkTaskId> listSinkTasks() {
    return Stream.of("worker-0", "worker-1")
        .flatMap(
            nodeId ->
                coordinator.getAssignments(nodeId).getReadersList().stream()
                    .map(assignment -> ScriptedCoordinator.getSinkTaskId(nodeId, assignment)))
        .sorted(Comparator.comparingInt(SinkTaskId::getFirstVnode))
        .toList();
  }
}
