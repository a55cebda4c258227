package io.epochlog.coordinator;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.AnsweredReports;
import io.epochlog.rpc.AssignmentAssembler;
import io.epochlog.rpc.BarrierTimer;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskProgress;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Sends the requests of a worker, its writers and its sink tasks to a {@link LeaderWarmUp}. */
final class WarmUpWorker {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final WorkerIdentity identity;
  private final EventLoop loop;
  private final CoordinatorCaller leader;
  private final PollAssignmentsRequest.Builder heartbeat;
  private final AssignmentAssembler assembler = new AssignmentAssembler();
  private final Set<String> startedWriters = new HashSet<>();
  private final Set<SinkTaskId> startedSinkTasks = new HashSet<>();

  WarmUpWorker(String nodeId, EventLoop loop, CoordinatorCaller leader) {
    identity = WorkerIdentity.newBuilder().setNodeId(nodeId).build();
    this.loop = loop;
    this.leader = leader;
    heartbeat =
        PollAssignmentsRequest.newBuilder()
            .setNodeVersion(NodeVersions.CURRENT)
            .setWorker(identity);
  }

  /** Polls until the loop is closed, and starts each assignment. */
  void pollAssignments() {
    sendRequest(
        Request.newBuilder()
            .setPollAssignments(heartbeat.setReceived(assembler.describeReceived())),
        response -> {
          PollAssignmentsResponse page = response.getPollAssignments();
          heartbeat.setVersion(page.getVersion()).clearVariableNames();
          if (page.getNeedsVariableNames()) {
            heartbeat.getVariableNamesBuilder().addNames(identity.getNodeId());
          }
          if (page.hasIndex()) {
            startAssignments(assembler.addPage(page));
          }
          pollAssignments();
        });
  }

  private void startAssignments(PollAssignmentsResponse assignments) {
    for (WriterAssignment writer : assignments.getWritersList()) {
      PhaseId phase = writer.getStartPhase();
      if (startedWriters.add(phase.getLogId() + " " + phase.getGeneration())
          && !writer.getAdopted()) {
        new Writer(writer).start();
      }
    }
    for (ReaderAssignment reader : assignments.getReadersList()) {
      SinkTaskId sinkTask = SinkTaskMessages.createSinkTaskId(reader, identity);
      if (startedSinkTasks.add(sinkTask)) {
        pollLog(sinkTask, reader.getTruncation().getVnodes(), 0);
      }
    }
  }

  /** Reports {@code epoch} as committed, and polls for the next. */
  private void pollLog(SinkTaskId sinkTask, VnodeRangeMessage vnodes, long epoch) {
    List<Long> positions = Collections.nCopies(vnodes.getEnd() - vnodes.getStart(), epoch);
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder()
            .setSinkTask(sinkTask)
            .setState(SinkTaskState.SINK_TASK_RUNNING)
            .setSentAtNanos(loop.getNanoTime())
            .setProgress(SinkTaskProgress.getDefaultInstance());
    report
        .getTruncationBuilder()
        .setVnodes(vnodes)
        .addAllEpochs(positions)
        .addAllNextSequences(positions)
        .addAllStoredBytes(positions);
    sendRequest(SinkTaskMessages.createReportRequest(report), _ -> {});
    sendRequest(
        Request.newBuilder()
            .setPollLog(
                PollLogRequest.newBuilder()
                    .setSinkTask(sinkTask)
                    .setAfterEpoch(epoch)
                    .setShared(true)),
        response ->
            pollLog(sinkTask, vnodes, Math.max(epoch, response.getPollLog().getThroughEpoch())));
  }

  /** Repeats {@code request} until it is answered or its sender is fenced. */
  private void sendRequest(Request.Builder request, Consumer<Response> onResponse) {
    leader
        .poll(request.build(), LeaderWarmUp.CALL_TIMEOUT)
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                onResponse.accept(response);
              } else if (RpcException.convertFailure(failure).getCode() != ErrorCode.FENCED) {
                loop.schedule(RETRY_DELAY, () -> sendRequest(request, onResponse));
              }
            });
  }

  /** Keeps its first assignment, because that of an adopted writer has no splits. */
  private final class Writer {
    private final WriterAssignment assignment;
    private final WriterId writerId;
    private final BarrierTimer barriers;
    private final AnsweredReports answeredReports = new AnsweredReports();
    private long pollNumber;
    private long blobId;
    private long segmentCount;

    Writer(WriterAssignment assignment) {
      this.assignment = assignment;
      barriers =
          new BarrierTimer(loop, assignment.getStartPhase().getEpoch(), this::reportSegments);
      writerId =
          WriterId.newBuilder()
              .setLogId(assignment.getStartPhase().getLogId())
              .setGeneration(assignment.getStartPhase().getGeneration())
              .setWorker(identity)
              .build();
    }

    void start() {
      AllocateBlobsRequest.Builder allocation =
          AllocateBlobsRequest.newBuilder()
              .setWriter(writerId)
              .addAllConstraints(Collections.nCopies(3, BlobConstraint.getDefaultInstance()));
      sendRequest(
          Request.newBuilder().setAllocateBlobs(allocation),
          response -> {
            if (response.getAllocateBlobs().getBlobsCount() == 0) {
              loop.schedule(RETRY_DELAY, this::start);
              return;
            }
            blobId = response.getAllocateBlobs().getBlobs(0).getBlobId();
            sendReport(
                ReportPhaseRequest.newBuilder()
                    .setPhase(assignment.getStartPhase())
                    .setWorker(identity)
                    .addAllActors(assignment.getActorsList())
                    .build());
            sendPoll(0);
          });
    }

    private void sendPoll(long heldCreditBytes) {
      PollWriterRequest.Builder poll =
          PollWriterRequest.newBuilder()
              .setWriter(writerId)
              .setPollNumber(++pollNumber)
              .setBarrierEpoch(barriers.getAnnouncedEpoch())
              .setHeldCreditBytes(heldCreditBytes)
              .setUnfinishedSplitCount(1);
      sendRequest(
          Request.newBuilder().setPollWriter(poll),
          response -> {
            barriers.applyResponse(response.getPollWriter());
            answeredReports.takeMissingReports(response.getPollWriter()).forEach(this::sendReport);
            sendPoll(response.getPollWriter().getCreditLimitBytes());
          });
    }

    private void sendReport(ReportPhaseRequest report) {
      sendRequest(
          Request.newBuilder().setReportPhase(report), _ -> answeredReports.addReport(report));
    }

    private void reportSegments(long lastEpoch) {
      for (long epoch = assignment.getStartPhase().getEpoch() + segmentCount;
          epoch <= lastEpoch;
          epoch++) {
        reportSegment(epoch);
      }
    }

    /** Reports one row of one byte in each vnode. */
    private void reportSegment(long epoch) {
      SegmentReport.Builder segment = SegmentReport.newBuilder().setSegmentNumber(epoch);
      for (SplitState split : assignment.getSplitsList()) {
        segment
            .getCountsBuilder()
            .addVnodes(split.getVnodes().getStart())
            .addFirstSequences(segmentCount)
            .addRowCounts(1)
            .addStoredBytes(1);
        segment.getOffsetsBuilder().addSplitIndexes(split.getSplitIndex()).addLengths(0);
      }
      segment
          .addExtentsBuilder()
          .setBlobId(blobId)
          .setLength(++segmentCount)
          .getIndexBuilder()
          .setSegmentNumber(epoch);
      sendReport(
          ReportPhaseRequest.newBuilder()
              .setPhase(
                  assignment.getStartPhase().toBuilder()
                      .setKind(PhaseKind.CHECKPOINT)
                      .setEpoch(epoch))
              .addAllActors(assignment.getActorsList())
              .setWorker(identity)
              .setSegment(segment)
              .build());
    }
  }
}
