package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.OffsetList;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSplitsRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.WriterPosition;
import java.time.Duration;
import java.util.Collections;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Answers of a leader that is deposed, or whose state has changed while it held the request. */
class StaleAnswerTest {
  private final ScriptedCoordinator coordinator = new ScriptedCoordinator(job -> job);
  private final SinkTaskId sinkTask =
      ScriptedCoordinator.getSinkTaskId(
          "worker-0", coordinator.getAssignments("worker-0").getReaders(0));

  @Test
  void deposedLeaderReplacesNoAssignmentsOfAnotherTerm() {
    PollAssignmentsRequest.Builder poll =
        PollAssignmentsRequest.newBuilder()
            .setNodeVersion(NodeVersions.CURRENT)
            .setWorker(ScriptedCoordinator.getWorker("worker-0"))
            .setVersion(Long.MAX_VALUE);
    Request.Builder request = Request.newBuilder().setPollAssignments(poll);
    assertThat(coordinator.call(request).getPollAssignments().getWritersList()).hasSize(1);

    assertRedirected(request);
  }

  @Test
  void deposedLeaderRejectsNoReport() {
    ReportPhaseRequest.Builder report = coordinator.awaitBarrier("worker-0");
    report.getPhaseBuilder().setGeneration(2);

    assertRedirected(Request.newBuilder().setReportPhase(report));
  }

  @Test
  void deposedLeaderFencesNoWriterOfAnUnknownLog() {
    PollWriterRequest.Builder poll = PollWriterRequest.newBuilder();
    poll.getWriterBuilder().setLogId(new UUID(7, 7).toString());
    Request.Builder request = Request.newBuilder().setPollWriter(poll);
    assertFailure(coordinator.sendRequest(request), ErrorCode.FENCED);

    assertRedirected(request);
  }

  @Test
  void deposedLeaderResumesNoSinkTask() {
    assertRedirected(
        SinkTaskMessages.createReportRequest(
            ReportSinkTaskRequest.newBuilder()
                .setSinkTask(sinkTask)
                .setState(SinkTaskState.SINK_TASK_PAUSED)));
  }

  /**
   * The sink task got its verdict from another copy of the report, and has committed rows since.
   */
  @Test
  void claimWhoseReviewIsLateContradictsNoLaterTruncation() {
    // ScriptedCoordinator.commitBlob adds a row to the first vnode of worker-0's writer.
    int vnode = coordinator.getAssignments("worker-0").getWriters(0).getVnodes().getStart();
    SinkTaskId owner =
        Stream.of("worker-0", "worker-1")
            .flatMap(
                nodeId ->
                    coordinator.getAssignments(nodeId).getReadersList().stream()
                        .map(reader -> ScriptedCoordinator.getSinkTaskId(nodeId, reader)))
            .filter(id -> id.getFirstVnode() == vnode)
            .findFirst()
            .orElseThrow();
    ReportSinkTaskRequest.Builder report = ReportSinkTaskRequest.newBuilder().setSinkTask(owner);
    report.getClaimBuilder().addAllNextSequences(Collections.nCopies(2, 0L));
    CompletableFuture<Void> confirmation = coordinator.getLog().delayNextConfirmation();
    CompletableFuture<Response> late =
        coordinator.sendRequest(SinkTaskMessages.createReportRequest(report));
    coordinator.call(SinkTaskMessages.createReportRequest(report));
    coordinator.startDelivery();
    coordinator.commitBlob(100);
    coordinator.runFor(Duration.ofMillis(500));
    assertThat(coordinator.getJob().getSinks(0).getCommittedRows()).isEqualTo(1);

    confirmation.complete(null);
    coordinator.runFor(Duration.ofMillis(10));

    SinkState sink = coordinator.getState().getJob("job").findSink(ScriptedCoordinator.SINK_ID);
    assertThat(sink.getClaims().hasContradiction(new VnodeRange(0, 8))).isFalse();
    assertFailure(late, ErrorCode.FAILED_PRECONDITION);
  }

  @Test
  void deposedLeaderGivesNoOffsets() {
    assertRedirected(
        Request.newBuilder()
            .setReportSplits(
                ReportSplitsRequest.newBuilder().setLogId(ScriptedCoordinator.LOG_ID)));
  }

  @Test
  void delayedPollOfADeadProcessDoesNotDisplaceTheLiveOne() {
    PollAssignmentsRequest.Builder poll =
        PollAssignmentsRequest.newBuilder()
            .setNodeVersion(NodeVersions.CURRENT)
            .setWorker(ScriptedCoordinator.getWorker("worker-0").toBuilder().setIncarnation(7));

    assertFailure(
        coordinator.sendRequest(Request.newBuilder().setPollAssignments(poll)),
        ErrorCode.FAILED_PRECONDITION);
    coordinator.runFor(Duration.ofMillis(500));
    assertThat(coordinator.getJob().getRollbackCount()).isZero();
  }

  @Test
  void heldPollOfARemovedSinkLearnsOfNoLaterEpoch() {
    ReportPhaseRequest.Builder lastReport = coordinator.awaitBarrier("worker-1");
    coordinator.sendReport(coordinator.awaitBarrier("worker-0"));
    CompletableFuture<Response> poll =
        coordinator.sendRequest(
            Request.newBuilder().setPollLog(PollLogRequest.newBuilder().setSinkTask(sinkTask)));
    Request.Builder addition = Request.newBuilder();
    addition
        .getAddSinkBuilder()
        .setJobName("job")
        .getSinkBuilder()
        .setSinkId(new UUID(0, 3).toString())
        .getSpecBuilder()
        .setName("successor")
        .setShardCount(1)
        .setMaxConnections(1);
    coordinator.call(addition);
    Request.Builder removal = Request.newBuilder();
    removal
        .getRemoveSinkBuilder()
        .setJobName("job")
        .setSinkName("sink")
        .setDiscardUndelivered(true);
    coordinator.call(removal);

    coordinator.sendReport(lastReport);

    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(1);
    assertFailure(poll, ErrorCode.FENCED);
  }

  @Test
  void rollsBackASegmentThatDoesNotStartAtTheCommittedOffsets() {
    ReportPhaseRequest.Builder first = coordinator.awaitBarrier("worker-0");
    int splitIndex =
        coordinator.getAssignments("worker-0").getWriters(0).getSplits(0).getSplitIndex();
    first
        .setStartPosition(WriterPosition.getDefaultInstance())
        .getSegmentBuilder()
        .setOffsets(
            OffsetList.newBuilder()
                .addSplitIndexes(splitIndex)
                .addLengths(1)
                .setData(ByteString.copyFromUtf8("7")));
    coordinator.sendReport(first);
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));

    assertRollbackOfSecondInstance();
  }

  @Test
  void rollsBackASegmentThatDoesNotFollowTheCommittedRows() {
    coordinator.commitBlob(100);

    assertRollbackOfSecondInstance();
  }

  /** A second instance of the writer starts at the position of the generation's assignment. */
  private void assertRollbackOfSecondInstance() {
    coordinator.sendReport(coordinator.awaitBarrier("worker-1"));
    coordinator.sendReport(
        coordinator.awaitBarrier("worker-0").setStartPosition(WriterPosition.getDefaultInstance()));

    assertThat(coordinator.getJob().getCommittedEpoch()).isEqualTo(1);
    assertThat(coordinator.getJob().getRollbackCount()).isEqualTo(1);
  }

  private void assertRedirected(Request.Builder request) {
    coordinator.getLog().deposeLeader();
    assertFailure(coordinator.sendRequest(request), ErrorCode.NOT_LEADER);
  }

  private void assertFailure(CompletableFuture<Response> response, ErrorCode expectedCode) {
    coordinator.runFor(Duration.ofMillis(10));
    assertThat(response).isCompletedExceptionally();
    assertThat(RpcException.convertFailure(response.exceptionNow()).getCode())
        .isEqualTo(expectedCode);
  }
}
