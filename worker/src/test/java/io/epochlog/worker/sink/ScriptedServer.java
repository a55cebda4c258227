package io.epochlog.worker.sink;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.AcquireReadBudgetResponse;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ObservedCheckpoint;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.ReadBlobRequest;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.TruncationPoints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Serves a {@link ScriptedLog} as the coordinator and as its only blob node. */
final class ScriptedServer {
  static final String ADDRESS = "server:1";

  final ScriptedRuns runs = new ScriptedRuns();
  final Set<Long> missingBlobIds = new HashSet<>();
  final Set<Long> unlistedBlobIds = new HashSet<>();
  final ReportSinkTaskResponse.Builder sinkTaskResponse =
      ReportSinkTaskResponse.newBuilder().setMaxHistoricalReadBytes(4 << 20);
  String replicaAddress = ADDRESS;
  long orderBarrierEpoch = Long.MAX_VALUE;
  long minSequenceSum;
  List<Long> endSequences = List.of();

  /** If present, the next claim is told to skip to these points. */
  Optional<TruncationPoints> acceptedGapEnd = Optional.empty();

  long firstTailEpoch;
  long firstCurrentEpoch;
  long remainingBudgetBytes = Long.MAX_VALUE;
  long maxGrantBytes = Long.MAX_VALUE;
  long maxEpochsPerPoll = Integer.MAX_VALUE;
  boolean fencing;
  boolean reportsLengths;
  boolean recordingClaims = true;

  /** Answers the polls for commit tasks and the reports of their phases. */
  Function<Request, CommitTask> commitCoordinator = _ -> CommitTask.getDefaultInstance();

  long termId = 1;

  /** The log lacks the checkpoints of this term. */
  long discardedTermId;

  ReportSinkTaskRequest lastReport = ReportSinkTaskRequest.getDefaultInstance();
  TruncationPoints truncation = TruncationPoints.getDefaultInstance();
  final Multiset<Request.BodyCase> requestCounts = HashMultiset.create();
  int phaseReportCount;
  int readCount;
  long readBytes;
  long historicalBytes;
  long grantedBytes;

  private final Set<SinkTaskId> claimedSinkTasks = new HashSet<>();
  private final Map<String, TruncationPoints> startPoints = new HashMap<>();
  private final ScriptedLog log;
  private final EventLoop loop;

  ScriptedServer(Endpoint endpoint, ScriptedLog log) {
    this.log = log;
    this.loop = endpoint.getLoop();
    endpoint.listen(ADDRESS, this::handleRequest);
  }

  void addSinkTask(ReaderAssignment sinkTask) {
    startPoints.put(
        sinkTask.getStartPhase().getSinkId() + sinkTask.getTruncation().getVnodes().getStart(),
        sinkTask.getTruncation());
  }

  private CompletableFuture<Reply> handleRequest(Request request, ByteBuf requestPayload) {
    if (request.hasAccessRun()) {
      return CompletableFuture.completedFuture(
          runs.accessRun(request.getAccessRun(), requestPayload));
    }
    if (fencing && !request.hasReadBlob()) {
      throw new RpcException(ErrorCode.FENCED, "unknown sink task");
    }
    requestCounts.add(request.getBodyCase());
    Response.Builder response = Response.newBuilder();
    ByteBuf payload = Unpooled.EMPTY_BUFFER;
    switch (request.getBodyCase()) {
      case POLL_LOG -> {
        return pollLog(request.getPollLog().getAfterEpoch());
      }
      case POLL_COMMIT_TASK -> response.setPollCommitTask(commitCoordinator.apply(request));
      case REPORT_PHASE -> {
        phaseReportCount++;
        CommitTask _ = commitCoordinator.apply(request);
      }
      case REPORT_SINK_TASKS ->
          request
              .getReportSinkTasks()
              .getSinkTasksList()
              .forEach(
                  report ->
                      response.getReportSinkTasksBuilder().addSinkTasks(recordReport(report)));
      case ACQUIRE_READ_BUDGET ->
          response.setAcquireReadBudget(grantBudget(request.getAcquireReadBudget().getBytes()));
      case SYNC_RUNS -> response.setSyncRuns(runs.syncRuns(request.getSyncRuns(), getHead()));
      case READ_BLOB -> payload = readBlob(request.getReadBlob());
      default -> {}
    }
    return CompletableFuture.completedFuture(new Reply(response.build(), payload));
  }

  private ReportSinkTaskResponse recordReport(ReportSinkTaskRequest report) {
    lastReport = report;
    if (report.getObservedCheckpointsList().stream()
        .anyMatch(checkpoint -> checkpoint.getTermId() == discardedTermId)) {
      return ReportSinkTaskResponse.newBuilder().setFenced(true).setCheckpointMissing(true).build();
    }
    sinkTaskResponse.clearClaimVerdict();
    if (report.hasClaim() && recordingClaims) {
      claimedSinkTasks.add(report.getSinkTask());
      sinkTaskResponse.setClaimVerdict(reviewClaim(report));
    }
    if (report.hasTruncation()) {
      truncation = report.getTruncation();
      sinkTaskResponse.setTruncatedEpochSum(
          truncation.getEpochsList().stream().mapToLong(Long::longValue).sum());
    }
    return sinkTaskResponse
        .setClaimRecorded(claimedSinkTasks.contains(report.getSinkTask()))
        .build();
  }

  /**
   * Repeats what the sink task has reported. ClaimReviewTest covers the coordinator's own rules.
   */
  private ClaimVerdict.Builder reviewClaim(ReportSinkTaskRequest report) {
    TruncationPoints start =
        startPoints.get(report.getSinkTask().getSinkId() + report.getSinkTask().getFirstVnode());
    ClaimReport claim = report.getClaim();
    if (acceptedGapEnd.isPresent()) {
      TruncationPoints end = acceptedGapEnd.get();
      acceptedGapEnd = Optional.empty();
      return ClaimVerdict.newBuilder().setSkipTo(end);
    }
    if (claim.getProgressMissing()) {
      return ClaimVerdict.newBuilder().setStopReason("progress is missing");
    }
    if (claim.getNextSequencesCount() > 0
        && claim.getNextSequences(0) < start.getNextSequences(0)) {
      return ClaimVerdict.newBuilder()
          .setStopReason(
              "behind the truncation point: sequence %d is below %d"
                  .formatted(claim.getNextSequences(0), start.getNextSequences(0)));
    }
    return ClaimVerdict.newBuilder().setAccepted(start).addAllEndSequences(endSequences);
  }

  private AcquireReadBudgetResponse grantBudget(long requestedBytes) {
    long byteCount = Math.min(requestedBytes, Math.min(maxGrantBytes, remainingBudgetBytes));
    remainingBudgetBytes -= byteCount;
    grantedBytes += byteCount;
    return AcquireReadBudgetResponse.newBuilder().setGrantedBytes(byteCount).build();
  }

  private CompletableFuture<Reply> pollLog(long afterEpoch) {
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    loop.schedule(
        Duration.ofMillis(Math.min(log.headEpoch, orderBarrierEpoch) > afterEpoch ? 0 : 50),
        () ->
            reply.complete(
                new Reply(Response.newBuilder().setPollLog(listBlobs(afterEpoch)).build())));
    return reply;
  }

  private PollLogResponse listBlobs(long afterEpoch) {
    long lastReadableEpoch = Math.min(log.headEpoch, orderBarrierEpoch);
    PollLogResponse.Builder response =
        PollLogResponse.newBuilder()
            .setHeadEpoch(log.headEpoch)
            .setHeadCheckpoint(getHead())
            .setLastReadableEpoch(lastReadableEpoch)
            .setThroughEpoch(Math.min(lastReadableEpoch, afterEpoch + maxEpochsPerPoll))
            .setMinSequenceSum(minSequenceSum)
            .setFirstTailEpoch(firstTailEpoch)
            .setFirstCurrentEpoch(firstCurrentEpoch);
    startPoints
        .values()
        .forEach(
            sinkTask -> response.putGenerationsByFirstVnode(sinkTask.getVnodes().getStart(), 1));
    Replica replica = Replica.newBuilder().setNodeId("blob-1").setAddress(replicaAddress).build();
    for (ScriptedLog.Blob blob : log.blobs) {
      if (blob.lastEpoch > afterEpoch && !unlistedBlobIds.contains(blob.location.getBlobId())) {
        response.addBlobs(
            blob.location
                .clone()
                .setCommittedLength(reportsLengths ? blob.bytes.size() : 0)
                .addReplicas(replica));
      }
    }
    return response.build();
  }

  private ObservedCheckpoint getHead() {
    return ObservedCheckpoint.newBuilder().setEpoch(log.headEpoch).setTermId(termId).build();
  }

  private ByteBuf readBlob(ReadBlobRequest request) {
    if (request.getOffsetsCount() == 0) {
      return Unpooled.EMPTY_BUFFER;
    }
    if (missingBlobIds.contains(request.getBlobId())) {
      throw new RpcException(ErrorCode.NOT_FOUND, "no replica");
    }
    byte[] bytes = log.blobs.get((int) request.getBlobId() - 1).bytes.toByteArray();
    ByteBuf payload = Unpooled.buffer();
    for (int range = 0; range < request.getOffsetsCount(); range++) {
      payload.writeBytes(bytes, (int) request.getOffsets(range), request.getLengths(range));
    }
    readCount++;
    readBytes += payload.readableBytes();
    historicalBytes +=
        request.getPriority() == ReadPriority.HISTORICAL ? payload.readableBytes() : 0;
    return payload;
  }
}
