package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.read.LogLocator;
import io.epochlog.coordinator.read.ReaderController;
import io.epochlog.coordinator.read.RunCatalog;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.SplitTable;
import io.epochlog.coordinator.state.external.ExternalLog;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.StageTimes;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.write.WriteProtocol;
import io.epochlog.coordinator.write.WriterController;
import io.epochlog.coordinator.write.external.ExternalController;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import io.epochlog.rpc.proto.AcquireReadBudgetResponse;
import io.epochlog.rpc.proto.AddSplitsRequest;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.AllocateBlobsResponse;
import io.epochlog.rpc.proto.DescribeLogRequest;
import io.epochlog.rpc.proto.DescribeLogResponse;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetHistoryRequest;
import io.epochlog.rpc.proto.GetHistoryResponse;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.LocateRowsRequest;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportPhaseResponse;
import io.epochlog.rpc.proto.ReportSinkTasksRequest;
import io.epochlog.rpc.proto.ReportSinkTasksResponse;
import io.epochlog.rpc.proto.ReportSplitsRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SyncRunsRequest;
import io.epochlog.rpc.proto.SyncRunsResponse;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Serves requests for one term of leadership. */
public final class Leader {
  /** Below the timeout of a client's first attempt. */
  private static final Duration FIRST_HEARTBEAT_TIMEOUT = Duration.ofMillis(700);

  private final NodeId self;
  private final Term term;
  private final ClusterController cluster;
  private final NodeStatusReporter nodeStatuses;
  private final CommandQueue adminCommands;
  private final VariableNameGuard variableNames;
  private final RunCatalog runs;
  private final RelayChooser relays;

  /** Creates a leader that does nothing until {@link #start}. */
  public Leader(NodeId self, Term term, int processorCount) {
    this.self = self;
    this.term = term;
    cluster = new ClusterController(term);
    nodeStatuses =
        new NodeStatusReporter(
            term, cluster.getWorkers(), cluster.getBlobs().getNodes(), cluster.getFeatureLevels());
    runs = new RunCatalog(term, cluster.getBlobs().getNodes());
    relays = new RelayChooser(self, term, cluster.getWorkers(), processorCount);
    adminCommands = new CommandQueue(term);
    variableNames = new VariableNameGuard(term, cluster.getWorkers());
  }

  /** Starts the ticks. */
  public void start() {
    term.recordEvent(self + " is the leader");
    runTick();
  }

  /** Ends the term and fails the requests that are waiting. */
  public void stop() {
    term.stop();
    cluster.stop();
  }

  /** Completes once a change of leader would delay no checkpoint, or after about a second. */
  public CompletableFuture<Void> prepareHandover() {
    return cluster.prepareHandover();
  }

  /** Counts a message of a worker as its heartbeat. */
  public void recordExchange(String workerId) {
    term.getHealth().recordHeartbeat(workerId);
  }

  /** Answers the held heartbeat of a worker, if half of its timeout has passed. */
  public void releaseHeartbeatEarly(String workerId) {
    cluster.releaseHeartbeatEarly(workerId);
  }

  /** Names the follower that should relay for the node with {@code nodeHash}, if one should. */
  public Response.Builder addRelay(int nodeHash, Response.Builder response) {
    return relays.addRelay(nodeHash, response);
  }

  /** Returns how long a worker's heartbeat is held. */
  public Duration getHeartbeatTimeout() {
    return cluster.getHeartbeatTimeout();
  }

  /** Answers a request, or throws or fails with an {@link RpcException}. */
  public CompletableFuture<Response.Builder> handleRequest(Request request) {
    if (request.hasCommandIdentity()
        && term.getState().getLedger().checkApplied(request.getCommandIdentity())) {
      return completedFuture(createEmptyResponse());
    }
    return new MetadataLossGate(cluster.getBlobs()).passRequest(request, this::dispatchRequest);
  }

  private CompletableFuture<Response.Builder> dispatchRequest(Request request) {
    cluster.getFeatureLevels().checkRequest(request);
    variableNames.checkRequest(request);
    new MetadataQuota(term).checkRequest(request);
    Response.Builder response = Response.newBuilder();
    return switch (request.getBodyCase()) {
      case BLOB_HEARTBEAT ->
          completedFuture(
              response.setBlobHeartbeat(cluster.recordBlobHeartbeat(request.getBlobHeartbeat())));
      case REPORT_BLOB_NODES ->
          completedFuture(
              response.setReportBlobNodes(
                  cluster.getBlobs().recordReport(request.getReportBlobNodes())));
      case POLL_ASSIGNMENTS ->
          cluster
              .pollAssignments(request.getPollAssignments())
              .thenApply(response::setPollAssignments);
      case PING_LEADER -> completedFuture(createEmptyResponse());
      case POLL_WRITER -> pollWriter(request.getPollWriter()).thenApply(response::setPollWriter);
      case DESCRIBE_LOG,
          OPEN_WRITER,
          STAGE_CUT,
          CLOSE_WRITER,
          PREPARE_CHECKPOINT,
          COMMIT_SEGMENTS,
          VERIFY_RESTORE ->
          handleExternalRequest(request);
      case ALLOCATE_BLOBS ->
          allocateBlobs(request.getAllocateBlobs()).thenApply(response::setAllocateBlobs);
      case REPORT_PHASE ->
          reportPhase(request.getReportPhase()).thenApply(response::setReportPhase);
      case ADD_SPLITS -> addSplits(request.getAddSplits());
      case REPORT_SPLITS -> reportSplits(request.getReportSplits());
      case POLL_LOG -> pollLog(request.getPollLog()).thenApply(response::setPollLog);
      case ACQUIRE_READ_BUDGET ->
          acquireReadBudget(request.getAcquireReadBudget())
              .thenApply(response::setAcquireReadBudget);
      case REPORT_SINK_TASKS ->
          reportSinkTasks(request.getReportSinkTasks()).thenApply(response::setReportSinkTasks);
      case SYNC_RUNS -> completedFuture(response.setSyncRuns(syncRuns(request.getSyncRuns())));
      case DESCRIBE_CONSUMER, OPEN_READER, REPORT_READER ->
          new ConsumerRequests(term, this::getReaders).handleRequest(request);
      case POLL_COMMIT_TASK ->
          getReaders(request.getPollCommitTask().getSinkTask())
              .pollCommitTask(request.getPollCommitTask())
              .thenApply(response::setPollCommitTask);
      case SUBMIT_JOB,
          UPDATE_JOB,
          UPDATE_SINK,
          ADD_SINK,
          REWIND_SINK,
          REMOVE_SINK,
          DROP_JOB,
          CHANGE_JOB,
          RAISE_FEATURE_LEVEL,
          DRAIN_NODE,
          REMOVE_NODE ->
          handleCommand(request);
      default -> handleQuery(request);
    };
  }

  private CompletableFuture<Response.Builder> handleQuery(Request request) {
    Response.Builder response = Response.newBuilder();
    return switch (request.getBodyCase()) {
      case PROBE_LEADER -> term.readLinearizably(Leader::createEmptyResponse);
      case GET_STATUS ->
          waitForFirstHeartbeats()
              .thenCompose(
                  _ ->
                      term.readLinearizably(
                          () -> response.setGetStatus(getStatus(request.getGetStatus()))));
      case GET_JOB_CATALOG ->
          term.readLinearizably(
              () -> response.setGetJobCatalog(describeJobs(request.getGetJobCatalog())));
      case GET_HISTORY ->
          term.readLinearizably(() -> response.setGetHistory(getHistory(request.getGetHistory())));
      case LOCATE_ROWS ->
          term.readLinearizably(() -> response.setLocateRows(locateRows(request.getLocateRows())));
      default ->
          throw createError(
              ErrorCode.INVALID_ARGUMENT,
              "a coordinator does not serve %s requests",
              request.getBodyCase());
    };
  }

  private CompletableFuture<Response.Builder> handleCommand(Request request) {
    new ConsumerRequests(term, this::getReaders).checkCommand(request);
    new QueryCheck(term.getState()).checkRequest(request);
    new PartitionIncreaseCheck(term.getState()).checkUpdate(request.getChangeJob().getUpdateJob());
    new BarrierWaitCheck(term.getState()).checkRequest(request);
    new FileScanCheck(term.getState()).checkChange(request.getChangeJob());
    Command.Builder command = Command.newBuilder().setIdentity(request.getCommandIdentity());
    return switch (request.getBodyCase()) {
      case SUBMIT_JOB -> runCommand(command.setSubmitJob(request.getSubmitJob()));
      case UPDATE_JOB -> runCommand(command.setUpdateJob(request.getUpdateJob()));
      case UPDATE_SINK -> runCommand(command.setUpdateSink(request.getUpdateSink()));
      case ADD_SINK -> runCommand(command.setAddSink(request.getAddSink()));
      case REWIND_SINK -> runCommand(command.setRewindSink(limitFlags(request.getRewindSink())));
      case REMOVE_SINK -> runCommand(command.setRemoveSink(request.getRemoveSink()));
      case DROP_JOB -> runCommand(command.setDropJob(request.getDropJob()));
      case CHANGE_JOB -> runCommand(command.setChangeJob(request.getChangeJob()));
      case RAISE_FEATURE_LEVEL ->
          raiseFeatureLevel(
              command.setRaiseFeatureLevel(request.getRaiseFeatureLevel().getFeatureLevel()));
      case DRAIN_NODE -> drainNode(command.setDrainNode(request.getDrainNode()));
      default -> removeNode(command.setRemoveNode(request.getRemoveNode()));
    };
  }

  /** An unknown job or sink is left to the state machine, whose refusal is final. */
  private RewindSinkRequest.Builder limitFlags(RewindSinkRequest request) {
    RewindSinkRequest.Builder limited = request.toBuilder().clearUnflaggedShardIndexes();
    for (LogState log : term.getState().getLogs()) {
      for (SinkState sink : log.getSinks()) {
        if (log.getSpec().getName().equals(request.getJobName())
            && sink.getSpec().getName().equals(request.getSinkName())) {
          limited.addAllUnflaggedShardIndexes(
              cluster.getJob(log).getSinkEntry(sink).readers().listUnjudgedShards());
        }
      }
    }
    return limited;
  }

  /** The next tick needs both its interval and a complete pass over the input. */
  private void scheduleTick() {
    AtomicInteger remainingCount = new AtomicInteger(2);
    Runnable countDown =
        () -> {
          if (remainingCount.decrementAndGet() == 0) {
            runTick();
          }
        };
    term.getLoop().schedule(term.getOptions().tickInterval(), countDown);
    term.getLoop().executeAfterInput(countDown);
  }

  private void runTick() {
    if (!term.isStopped()) {
      scheduleTick();
      term.advanceClock();
      relays.recordTick();
      cluster.handleTick();
    }
  }

  private WriteProtocol getWriters(WriterId writer) {
    return cluster.getJob(writer.getLogId()).getWriters();
  }

  private ReaderController getReaders(SinkTaskId sinkTask) {
    return cluster.getJob(sinkTask.getLogId()).getReaders(sinkTask);
  }

  private CompletableFuture<AllocateBlobsResponse> allocateBlobs(AllocateBlobsRequest request) {
    WriterId writer = request.getWriter();
    return cluster.getBlobs().allocateBlobs(request, getWriters(writer).getVnodes(writer));
  }

  private CompletableFuture<PollWriterResponse> pollWriter(PollWriterRequest poll) {
    return getWriters(poll.getWriter()).pollWriter(poll);
  }

  private CompletableFuture<Response.Builder> handleExternalRequest(Request request) {
    Response.Builder response = Response.newBuilder();
    return switch (request.getBodyCase()) {
      case DESCRIBE_LOG ->
          term.readLinearizably(
              () -> response.setDescribeLog(describeLog(request.getDescribeLog())));
      case VERIFY_RESTORE ->
          term.readLinearizably(
              () -> {
                new ExternalLog(
                        cluster.getJob(request.getVerifyRestore().getLogId()).getLog(),
                        term.getState())
                    .verifyRestore(request.getVerifyRestore());
                return createEmptyResponse();
              });
      case OPEN_WRITER ->
          getExternalWriters(request.getOpenWriter().getLogId())
              .openWriter(request.getOpenWriter())
              .thenApply(response::setOpenWriter);
      case STAGE_CUT ->
          getExternalWriters(request.getStageCut().getPhase().getLogId())
              .stageCut(cluster.getBlobs().addOrphansToSegment(request.getStageCut()))
              .thenApply(response::setEmpty);
      case PREPARE_CHECKPOINT ->
          getExternalWriters(request.getPrepareCheckpoint().getLogId())
              .prepareCheckpoint(request.getPrepareCheckpoint())
              .thenApply(response::setEmpty);
      case CLOSE_WRITER ->
          getExternalWriters(request.getCloseWriter().getLogId())
              .closeWriter(request.getCloseWriter())
              .thenApply(response::setEmpty);
      default ->
          getExternalWriters(request.getCommitSegments().getLogId())
              .commitSegments(request.getCommitSegments())
              .thenApply(response::setEmpty);
    };
  }

  private CompletableFuture<Response.Builder> reportSplits(ReportSplitsRequest report) {
    return completedFuture(
        Response.newBuilder()
            .setReportSplits(cluster.getJob(report.getLogId()).getSplits().handleReport(report)));
  }

  private ExternalController getExternalWriters(String logId) {
    return cluster.getJob(logId).getExternalWriters();
  }

  private CompletableFuture<ReportPhaseResponse> reportPhase(ReportPhaseRequest report) {
    return cluster
        .findJob(report.getPhase().getLogId())
        .map(job -> job.recordReport(cluster.getBlobs().addOrphansToSegment(report)))
        .orElseGet(
            () ->
                completedFuture(
                    ReportPhaseResponse.newBuilder()
                        .setRejectionReason(RejectionReason.WRONG_LOG_OR_SINK.name())
                        .build()));
  }

  private CompletableFuture<Response.Builder> addSplits(AddSplitsRequest request) {
    WriterId writer = request.getWriter();
    JobController job = cluster.getJob(writer.getLogId());
    require(
        job.getWriters() instanceof WriterController,
        ErrorCode.FENCED,
        "log %s has no source",
        writer.getLogId());
    job.getWriters().getVnodes(writer);
    SplitTable splits = job.getLog().getSplits();
    List<String> newIds =
        request.getSplitIdsList().stream().filter(id -> !splits.containsSplit(id)).toList();
    return newIds.isEmpty()
        ? completedFuture(createEmptyResponse())
        : runCommand(
            Command.newBuilder()
                .setAddSplits(request.toBuilder().clearSplitIds().addAllSplitIds(newIds)));
  }

  private CompletableFuture<ReportSinkTasksResponse> reportSinkTasks(
      ReportSinkTasksRequest request) {
    require(
        request.getSinkTasksCount() > 0, ErrorCode.INVALID_ARGUMENT, "the report has no sink task");
    return getReaders(request.getSinkTasks(0).getSinkTask()).reportSinkTasks(request);
  }

  private CompletableFuture<PollLogResponse> pollLog(PollLogRequest poll) {
    return cluster
        .getJob(poll.getSinkTask().getLogId())
        .getLocator()
        .pollLog(poll, getReaders(poll.getSinkTask()));
  }

  private SyncRunsResponse syncRuns(SyncRunsRequest request) {
    JobController job = cluster.getJob(request.getSinkTask().getLogId());
    return runs.syncRuns(request, job.getReaders(request.getSinkTask()), job.getLocator());
  }

  private CompletableFuture<AcquireReadBudgetResponse> acquireReadBudget(
      AcquireReadBudgetRequest request) {
    getReaders(request.getSinkTask()).getSinkTaskRange(request.getSinkTask());
    return cluster
        .getJob(request.getSinkTask().getLogId())
        .getReadBudget()
        .acquireBudget(request)
        .thenApply(bytes -> AcquireReadBudgetResponse.newBuilder().setGrantedBytes(bytes).build());
  }

  private CompletableFuture<Response.Builder> raiseFeatureLevel(Command.Builder command) {
    return waitForFirstHeartbeats()
        .thenCompose(
            _ -> {
              cluster
                  .getFeatureLevels()
                  .checkRaise(
                      command.getRaiseFeatureLevel(),
                      listNodesThatBlockARaise(),
                      nodeStatuses::isUp);
              return runCommand(command);
            })
        .thenApply(
            response -> {
              term.recordEvent("the feature level is " + term.getState().getFeatureLevel());
              return response;
            });
  }

  /**
   * The acceptance of lost checkpoints needs the raise, and a blob node that is down cannot be
   * drained before that. A node of an earlier release is refused when it returns.
   */
  private List<NodeStatus> listNodesThatBlockARaise() {
    return nodeStatuses.describeNodes().stream()
        .filter(
            node ->
                !cluster.getBlobs().hasMetadataLoss()
                    || !node.getRole().equals("blob")
                    || nodeStatuses.isUp(node))
        .toList();
  }

  private GetJobCatalogResponse describeJobs(GetJobCatalogRequest request) {
    require(
        !term.getState().getMetadataId().isEmpty(),
        ErrorCode.UNAVAILABLE,
        "the new cluster has no feature level yet");
    return term.getState().describeJobs(request);
  }

  private DescribeLogResponse.Builder describeLog(DescribeLogRequest request) {
    ClusterState state = term.getState();
    return new ExternalLog(state.getJob(request.getJobName()), state)
        .describeLog(request.getRunId()).toBuilder()
            .setFeatureLevel(state.getFeatureLevel().getNumber());
  }

  private CompletableFuture<Response.Builder> drainNode(Command.Builder command) {
    nodeStatuses.getStorageOrWorkerNode(command.getDrainNode().getNodeId());
    return runCommand(command);
  }

  private CompletableFuture<Response.Builder> removeNode(Command.Builder command) {
    String nodeId =
        nodeStatuses.getStorageOrWorkerNode(command.getRemoveNode().getNodeId()).getId();
    require(
        !cluster.getWorkers().isUp(nodeId) && !cluster.getBlobs().getNodes().isUp(nodeId),
        ErrorCode.FAILED_PRECONDITION,
        "%s is up and would join again; drain it and stop it first",
        nodeId);
    return runCommand(command)
        .thenApply(
            response -> {
              cluster.getWorkers().removeWorker(nodeId);
              term.getHealth().removeNode(nodeId);
              return response;
            });
  }

  private CompletableFuture<Response.Builder> runCommand(Command.Builder command) {
    return adminCommands
        .submitCommand(command)
        .thenApply(
            _ -> {
              cluster.advanceState();
              return createEmptyResponse();
            });
  }

  private static Response.Builder createEmptyResponse() {
    return Response.newBuilder().setEmpty(Empty.getDefaultInstance());
  }

  /** A new leader would otherwise list the live nodes that have not found it yet as down. */
  private CompletableFuture<Void> waitForFirstHeartbeats() {
    if (!term.getState().getMetadataId().isEmpty()
        && !cluster.getBlobs().isFirstSweepPending()
        && (term.hasElapsed(0, FIRST_HEARTBEAT_TIMEOUT)
            || term.getState().getWorkers().keySet().stream()
                .allMatch(cluster.getWorkers()::isUp))) {
      return completedFuture(null);
    }
    if (term.isStopped()) {
      return CompletableFuture.failedFuture(Term.createNotLeaderError());
    }
    CompletableFuture<Void> tick = new CompletableFuture<>();
    term.getLoop().schedule(term.getOptions().tickInterval(), () -> tick.complete(null));
    return tick.thenCompose(_ -> waitForFirstHeartbeats());
  }

  private GetStatusResponse getStatus(GetStatusRequest request) {
    GetStatusResponse.Builder status =
        GetStatusResponse.newBuilder()
            .setLeader(self.value())
            .setFeatureLevel(term.getState().getFeatureLevel().getNumber())
            .setHistoricalReadBudget(cluster.sumReadLimits())
            .addAllNodes(nodeStatuses.describeNodes())
            .addAllEvents(term.getEvents());
    cluster.getBlobs().describeBlobs(status);
    cluster.getBlobs().getDisks().describeMetadata(cluster::getJob, status);
    term.getState().getLogs().stream()
        .sorted(Comparator.comparing(log -> log.getSpec().getName()))
        .forEach(
            log ->
                status.addJobs(
                    new JobStatusReporter(term, cluster.getJob(log))
                        .describeJob(cluster.getWorkers(), cluster.getBlobs(), request)));
    if (request.getTiming()) {
      status.addAllStages(term.getStageTimes().describeStages(List.of(StageTimes.Owner.LEADER)));
    }
    return status.build();
  }

  private GetHistoryResponse getHistory(GetHistoryRequest request) {
    LogState log = term.getState().getJob(request.getJobName());
    WriteProtocol writers = cluster.getJob(log).getWriters();
    return GetHistoryResponse.newBuilder()
        .addAllCheckpoints(
            log.getHistory().getRecordsAfter(new Epoch(request.getAfterEpoch())).stream()
                .map(writers::addCompletion)
                .toList())
        .build();
  }

  private PollLogResponse locateRows(LocateRowsRequest request) {
    LogLocator locator = cluster.getJob(term.getState().getJob(request.getJobName())).getLocator();
    return request.hasAfterBlobId()
        ? locator.listBlobs(request.getAfterBlobId())
        : locator.locateBlobs(
            VnodeRanges.fromMessage(request.getVnodes()),
            new Epoch(request.getAfterEpoch()),
            request.getReadsIndexPages());
  }
}
