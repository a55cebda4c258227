package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.StageTask;
import io.epochlog.rpc.proto.StagedRows;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Four sink tasks of two vnodes run on two workers, and the second worker fails. */
class SinkTaskMoveTest {
  private ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);

  @Test
  void fencesOnlyTheSinkTasksThatMoveAlsoAfterARestart() throws IOException {
    coordinator.commitBlob(100);
    List<ReaderAssignment> kept = listSinkTasks("worker-0");
    ReaderAssignment moved = listSinkTasks("worker-1").getFirst();

    failSecondWorker();
    coordinator.restartFromSnapshot();
    coordinator.runFor(Duration.ofSeconds(5));

    // An assignment's id differs in each term of leadership.
    assertThat(listSinkTasks("worker-0"))
        .hasSize(4)
        .map(SinkTaskMoveTest::clearAssignmentId)
        .containsAll(kept.stream().map(SinkTaskMoveTest::clearAssignmentId).toList());
    assertThat(reportFirstEpoch("worker-1", moved).getFenced()).isTrue();
    reportFirstEpoch("worker-0", kept.getFirst());
    coordinator.runFor(Duration.ofSeconds(1));
    assertThat(reportFirstEpoch("worker-0", kept.getFirst()).getTruncatedEpochSum()).isEqualTo(2);
  }

  @Test
  void sendsAssignmentsOnlyToTheWorkersOfASinkTaskThatChanges() {
    coordinator.commitBlob(100);
    ReaderAssignment sinkTask = listSinkTasks("worker-1").getFirst();
    reportFirstEpoch("worker-1", sinkTask);
    coordinator.runFor(Duration.ofSeconds(1));
    long version = coordinator.getAssignments("worker-0").getVersion();

    for (int count = 0; count < 6; count++) {
      coordinator.sendRequest(
          Request.newBuilder()
              .setPollLog(
                  PollLogRequest.newBuilder()
                      .setSinkTask(ScriptedCoordinator.getSinkTaskId("worker-1", sinkTask))));
    }
    coordinator.runFor(Duration.ofMillis(300));

    assertThat(listSinkTasks("worker-1"))
        .anyMatch(next -> next.getStartPhase().getGeneration() == 2);
    assertThat(coordinator.getAssignments("worker-0").getVersion()).isEqualTo(version);
  }

  @Test
  void keepsStagedRowsAcrossTheMoveAndStagesTheNextRangeDuringTheCommit() {
    coordinator = new ScriptedCoordinator(job -> job, sink -> sink.setCoordinated(true));
    coordinator.commitBlob(100);
    String firstNodeId =
        listSinkTasks("worker-0").getFirst().getTruncation().getVnodes().getStart() == 0
            ? "worker-0"
            : "worker-1";
    ReaderAssignment firstSinkTask = listSinkTasks(firstNodeId).getFirst();
    pollTask(firstNodeId, firstSinkTask, pollTask(firstNodeId, firstSinkTask, 0).getTaskId());
    coordinator.commitBlob(100);
    stageRows("worker-0", pollTask("worker-0", listSinkTasks("worker-0").getFirst(), 0), "before");
    stageRows("worker-1", pollTask("worker-1", listSinkTasks("worker-1").getFirst(), 0), "before");
    CommitTask delayed = pollTask("worker-1", listSinkTasks("worker-1").getLast(), 0);

    failSecondWorker();
    assertThat(stageRows("worker-1", delayed, "stale")).isEqualTo("WRONG_GENERATION");
    List<ReaderAssignment> sinkTasks = listSinkTasks("worker-0");
    sinkTasks.forEach(
        sinkTask -> stageRows("worker-0", pollTask("worker-0", sinkTask, 0), "after"));

    assertThat(pollTask("worker-0", sinkTasks.getFirst(), 0).getCommit().getDescriptionsList())
        .map(ByteString::toStringUtf8)
        .containsExactlyInAnyOrder("before", "before", "after", "after");
    StageTask next = pollTask("worker-0", sinkTasks.getLast(), 0).getStage();
    assertThat(next.getStart().getEpochsList()).containsOnly(1L);
    assertThat(next.getPhase().getEpoch()).isEqualTo(2);
  }

  @Test
  void passesTheRaisedTimeoutOfAMovedSinkTaskToItsSuccessor() {
    coordinator = new ScriptedCoordinator(job -> job, sink -> sink.setCoordinated(true));
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder()
            .setSinkTask(
                ScriptedCoordinator.getSinkTaskId(
                    "worker-1", listSinkTasks("worker-1").getFirst()));
    report.getProgressBuilder().setCallTimeoutMs(60_000);
    coordinator.call(SinkTaskMessages.createReportRequest(report));

    failSecondWorker();

    assertThat(listSinkTasks("worker-0"))
        .anyMatch(sinkTask -> pollTask("worker-0", sinkTask, 0).getCallTimeoutMs() == 60_000);
  }

  @Test
  void waitsForTheOtherWorkersAfterARestartOfAll() {
    restartOnlyFirstWorker();
    assertThat(listSinkTasks("worker-0")).isEmpty();
    assertThat(coordinator.getAssignments("worker-0").getWritersList()).isEmpty();

    coordinator.restartWorker("worker-1");
    coordinator.runFor(Duration.ofMillis(400));

    for (String nodeId : List.of("worker-0", "worker-1")) {
      assertThat(listSinkTasks(nodeId)).hasSize(2);
      assertThat(coordinator.getAssignments(nodeId).getWritersList()).isNotEmpty();
    }
  }

  @Test
  void goesOnWithoutAWorkerThatDoesNotReturnWithTheOthers() {
    restartOnlyFirstWorker();

    coordinator.runFor(Duration.ofSeconds(1));

    assertThat(listSinkTasks("worker-0")).hasSize(4);
  }

  private void restartOnlyFirstWorker() {
    coordinator.commitBlob(100);
    coordinator.stopNode("worker-0");
    failSecondWorker();
    coordinator.restartWorker("worker-0");
    coordinator.runFor(Duration.ofSeconds(1));
  }

  private void failSecondWorker() {
    coordinator.stopNode("worker-1");
    coordinator.runFor(Duration.ofSeconds(2));
  }

  private static ReaderAssignment clearAssignmentId(ReaderAssignment assignment) {
    return assignment.toBuilder().clearAssignmentId().build();
  }

  private List<ReaderAssignment> listSinkTasks(String nodeId) {
    return coordinator.getAssignments(nodeId).getReadersList();
  }

  private boolean hasRows(int vnode) {
    return coordinator.getState().getJob("job").getSaved().getSequence(vnode) > 0;
  }

  private TruncationPoints.Builder createPoints(VnodeRangeMessage vnodes) {
    TruncationPoints.Builder points = TruncationPoints.newBuilder().setVnodes(vnodes);
    for (int vnode = vnodes.getStart(); vnode < vnodes.getEnd(); vnode++) {
      points
          .addEpochs(1)
          .addNextSequences(hasRows(vnode) ? 1 : 0)
          .addStoredBytes(hasRows(vnode) ? 100 : 0);
    }
    return points;
  }

  private ReportSinkTaskResponse reportFirstEpoch(String nodeId, ReaderAssignment sinkTask) {
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder()
            .setSinkTask(ScriptedCoordinator.getSinkTaskId(nodeId, sinkTask))
            .setTruncation(createPoints(sinkTask.getTruncation().getVnodes()));
    return coordinator
        .call(SinkTaskMessages.createReportRequest(report))
        .getReportSinkTasks()
        .getSinkTasks(0);
  }

  private CommitTask pollTask(String nodeId, ReaderAssignment sinkTask, long finishedTaskId) {
    PollCommitTaskRequest.Builder poll =
        PollCommitTaskRequest.newBuilder()
            .setSinkTask(ScriptedCoordinator.getSinkTaskId(nodeId, sinkTask))
            .setFinishedTaskId(finishedTaskId);
    return coordinator.call(Request.newBuilder().setPollCommitTask(poll)).getPollCommitTask();
  }

  private String stageRows(String nodeId, CommitTask task, String description) {
    StageTask stage = task.getStage();
    return coordinator.sendReport(
        ReportPhaseRequest.newBuilder()
            .setPhase(stage.getPhase())
            .setWorker(ScriptedCoordinator.getWorker(nodeId))
            .addAllActors(stage.getActorsList())
            .setStaged(
                StagedRows.newBuilder()
                    .setTaskId(task.getTaskId())
                    .setEnd(createPoints(stage.getStart().getVnodes()))
                    .setDescription(ByteString.copyFromUtf8(description))));
  }
}
