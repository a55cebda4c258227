package io.epochlog.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommandBatch;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.MetadataStateMachine;
import io.epochlog.coordinator.term.CoordinatorOptions;
import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.SinkTaskMessages;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.AllocateBlobsRequest;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.IndexLocation;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.NewSink;
import io.epochlog.rpc.proto.NodeVersion;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.PollAssignmentsResponse;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SegmentReport;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.SourceSpec;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.VnodeCounts;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import io.netty.buffer.Unpooled;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;

/** A leader on a fake clock and a local log, with scripted heartbeats of workers and blob nodes. */
final class ScriptedCoordinator {
  static final String LOG_ID = new UUID(0, 1).toString();
  static final String SINK_ID = new UUID(0, 2).toString();

  private final FakeCluster cluster = new FakeCluster(1);
  private final FakeNode node = cluster.createNode("coordinator-0");
  private final EventLoop loop = node.createEndpoint("main").getLoop();
  private final ScriptedLog log = new ScriptedLog(new InMemoryLog(loop, this::applyCommand));
  private final Coordinator coordinator;
  private final SortedSet<String> liveWorkers = new TreeSet<>(List.of("worker-0", "worker-1"));
  private final Map<String, BlobHeartbeatRequest.Builder> liveBlobNodes = new TreeMap<>();
  private final Map<String, BlobHeartbeatResponse> blobReplies = new TreeMap<>();
  private final Map<String, PollAssignmentsResponse> assignments = new TreeMap<>();
  private final Map<String, NodeVersion> workerVersions = new TreeMap<>();
  private final Set<String> restartedWorkers = new TreeSet<>();
  private long pollNumber = 1;
  private int entriesToRefuseCount;
  private boolean delivering;
  private boolean isHostUnreachable;
  private String sinkTaskError = "";
  private SinkTaskState failedSinkTaskState = SinkTaskState.SINK_TASK_STARTING;

  /** Submits a job with 8 vnodes and 4 actors, and starts its writers. */
  ScriptedCoordinator(UnaryOperator<JobSpec.Builder> customizeJob) {
    this(customizeJob, sink -> sink);
  }

  ScriptedCoordinator(
      UnaryOperator<JobSpec.Builder> customizeJob, UnaryOperator<SinkSpec.Builder> customizeSink) {
    this(customizeJob, customizeSink, CoordinatorOptions.DEFAULTS.pollTimeouts());
  }

  ScriptedCoordinator(
      UnaryOperator<JobSpec.Builder> customizeJob,
      UnaryOperator<SinkSpec.Builder> customizeSink,
      PollTimeouts pollTimeouts) {
    this(
        customizeJob,
        customizeSink,
        pollTimeouts,
        CoordinatorOptions.DEFAULTS.metadataLimitBytes(),
        FeatureLevel.LATEST);
  }

  ScriptedCoordinator(UnaryOperator<JobSpec.Builder> customizeJob, long metadataLimitBytes) {
    this(
        customizeJob,
        sink -> sink,
        CoordinatorOptions.DEFAULTS.pollTimeouts(),
        metadataLimitBytes,
        FeatureLevel.LATEST);
  }

  ScriptedCoordinator(FeatureLevel level, UnaryOperator<SinkSpec.Builder> customizeSink) {
    this(
        job -> job,
        customizeSink,
        CoordinatorOptions.DEFAULTS.pollTimeouts(),
        CoordinatorOptions.DEFAULTS.metadataLimitBytes(),
        level);
  }

  private ScriptedCoordinator(
      UnaryOperator<JobSpec.Builder> customizeJob,
      UnaryOperator<SinkSpec.Builder> customizeSink,
      PollTimeouts pollTimeouts,
      long metadataLimitBytes,
      FeatureLevel level) {
    if (level != FeatureLevel.LATEST) {
      log.setFollowerVersion(NodeVersions.createVersion(level + ".0", FeatureLevel.OLDEST, level));
    }
    CoordinatorOptions defaults = CoordinatorOptions.DEFAULTS;
    CoordinatorOptions options =
        new CoordinatorOptions(
            defaults.tickInterval(),
            pollTimeouts,
            defaults.readerPollTimeout(),
            defaults.workerTimeout(),
            defaults.blobNodeTimeout(),
            defaults.sessionTimeout(),
            defaults.phaseTimeout(),
            defaults.rebalanceDelay(),
            defaults.repairDelay(),
            defaults.tailWindow(),
            metadataLimitBytes);
    coordinator =
        new Coordinator(new NodeId("coordinator-0"), loop, cluster.createRandom(), log, options);
    for (int i = 0; i < 4; i++) {
      addBlobNode("blob-" + i);
    }
    coordinator.startLeading();
    sendHeartbeats();
    runFor(Duration.ofMillis(500));
    JobSpec.Builder job =
        JobSpec.newBuilder()
            .setName("job")
            .setParallelism(4)
            .setVnodeCount(8)
            .setCheckpointIntervalMs(1000)
            .setBacklogCapBytes(1 << 30)
            .setSource(SourceSpec.getDefaultInstance());
    SubmitJobRequest.Builder submission =
        SubmitJobRequest.newBuilder()
            .setLogId(LOG_ID)
            .setJob(customizeJob.apply(job))
            .addAllSplitIds(List.of("a", "b", "c", "d"))
            .addSinks(
                NewSink.newBuilder()
                    .setSinkId(SINK_ID)
                    .setSpec(
                        customizeSink.apply(
                            SinkSpec.newBuilder()
                                .setName("sink")
                                .setShardCount(1)
                                .setMaxConnections(4))));
    if (level.canRunJobs()) {
      call(Request.newBuilder().setSubmitJob(submission));
    } else {
      // Only a leader of an earlier release accepts the request.
      log.appendCommand(
          CommandBatch.newBuilder()
              .setFormatVersion(MetadataStateMachine.COMMAND_FORMAT_VERSION)
              .addCommands(Command.newBuilder().setSubmitJob(submission))
              .build()
              .toByteArray());
    }
    runFor(Duration.ofMillis(200));
    if (level.canRunJobs() && getJob().getSpec().hasSource()) {
      reportStart();
    }
  }

  static WorkerIdentity getWorker(String nodeId) {
    return WorkerIdentity.newBuilder().setNodeId(nodeId).setIncarnation(1).build();
  }

  void runFor(Duration duration) {
    cluster.runFor(duration);
  }

  ScriptedLog getLog() {
    return log;
  }

  void setWallClockOffset(Duration offset) {
    node.setWallClockOffset(offset);
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Replaces the state with its own snapshot, as a restart does. */
  void restartFromSnapshot() throws IOException {
    ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
    coordinator.stopLeading();
    coordinator.captureSnapshot().writeTo(snapshot);
    coordinator.restoreSnapshot(new ByteArrayInputStream(snapshot.toByteArray()));
    coordinator.startLeading();
  }

  ClusterState getState() {
    return coordinator.getState();
  }

  void restartLeadership() {
    coordinator.stopLeading();
    coordinator.startLeading();
  }

  /** Fails the next log entry without appending it, as Ratis does during a handover. */
  void refuseNextEntry() {
    entriesToRefuseCount++;
  }

  void failSinkTasks(String error) {
    sinkTaskError = error;
  }

  /** Makes the connector of each sink task stop at its claim, until {@link #startDelivery}. */
  void stopSinkTasks(String error) {
    delivering = false;
    sinkTaskError = error;
    failedSinkTaskState = SinkTaskState.SINK_TASK_STOPPED;
  }

  /** From now on, the sink tasks commit each saved epoch and confirm that the sink holds it. */
  void startDelivery() {
    delivering = true;
  }

  /** Sets whether the sink tasks report that another host of their store does not answer. */
  void setHostUnreachable(boolean isUnreachable) {
    isHostUnreachable = isUnreachable;
  }

  void stopDelivery() {
    delivering = false;
  }

  Coordinator getCoordinator() {
    return coordinator;
  }

  /** Starts the heartbeats of an empty blob node in a failure domain of its own. */
  BlobHeartbeatRequest.Builder addBlobNode(String nodeId) {
    liveBlobNodes.put(
        nodeId,
        BlobHeartbeatRequest.newBuilder()
            .setNodeVersion(NodeVersions.CURRENT)
            .setNode(Replica.newBuilder().setNodeId(nodeId))
            .setFailureDomain(nodeId)
            .setFreeBytes(1L << 40)
            .setFullInventory(true));
    return getHeartbeat(nodeId);
  }

  void setWorkerVersion(String nodeId, NodeVersion version) {
    workerVersions.put(nodeId, version);
  }

  void stopNode(String nodeId) {
    liveWorkers.remove(nodeId);
    liveBlobNodes.remove(nodeId);
  }

  /** Starts a second incarnation of the worker {@code nodeId}. */
  void restartWorker(String nodeId) {
    restartedWorkers.add(nodeId);
    liveWorkers.add(nodeId);
  }

  /** Stops the heartbeats of {@code nodeIds} while {@code action} runs. */
  void runWithoutHeartbeats(List<String> nodeIds, Runnable action) {
    Set<String> workerIds = Set.copyOf(liveWorkers);
    Map<String, BlobHeartbeatRequest.Builder> blobNodes = Map.copyOf(liveBlobNodes);
    nodeIds.forEach(this::stopNode);
    action.run();
    liveWorkers.addAll(workerIds);
    liveBlobNodes.putAll(blobNodes);
  }

  BlobHeartbeatRequest.Builder getHeartbeat(String nodeId) {
    return liveBlobNodes.get(nodeId);
  }

  BlobHeartbeatResponse getBlobReply(String nodeId) {
    return blobReplies.get(nodeId);
  }

  PollAssignmentsResponse getAssignments(String nodeId) {
    return assignments.get(nodeId);
  }

  WriterId getWriterId(String nodeId) {
    return getWriterId(nodeId, getNewestWriter(nodeId));
  }

  private static WriterId getWriterId(String nodeId, WriterAssignment writer) {
    return WriterId.newBuilder()
        .setLogId(LOG_ID)
        .setWorker(getWorker(nodeId))
        .setGeneration(writer.getStartPhase().getGeneration())
        .build();
  }

  /** The methods that name only a worker act for this one of its groups. */
  private WriterAssignment getNewestWriter(String nodeId) {
    return Collections.max(
        getAssignments(nodeId).getWritersList(),
        Comparator.comparingLong(writer -> writer.getStartPhase().getGeneration()));
  }

  void reportStart() {
    for (String nodeId : liveWorkers) {
      for (WriterAssignment writer : getAssignments(nodeId).getWritersList()) {
        sendReport(
            ReportPhaseRequest.newBuilder()
                .setPhase(writer.getStartPhase())
                .setWorker(getWorker(nodeId))
                .addAllActors(writer.getActorsList()));
      }
    }
  }

  PollWriterResponse pollWriter(String nodeId) {
    return pollWriter(getWriterId(nodeId));
  }

  PollWriterResponse pollWriter(WriterId writer) {
    PollWriterRequest.Builder poll =
        PollWriterRequest.newBuilder()
            .setWriter(writer)
            .setPollNumber(++pollNumber)
            .setUnfinishedSplitCount(1)
            .setBarrierEpoch(getJob().getCommittedEpoch());
    return call(Request.newBuilder().setPollWriter(poll)).getPollWriter();
  }

  /** Waits for the next barrier, and returns a worker's report of an empty segment for it. */
  ReportPhaseRequest.Builder awaitBarrier(String nodeId) {
    return awaitBarrier(nodeId, getNewestWriter(nodeId));
  }

  ReportPhaseRequest.Builder awaitBarrier(String nodeId, WriterAssignment writer) {
    WriterId writerId = getWriterId(nodeId, writer);
    long epoch = pollOldestBarrier(writerId);
    for (int attempt = 0; attempt < 20 && epoch <= getJob().getCommittedEpoch(); attempt++) {
      epoch = pollOldestBarrier(writerId);
    }
    return ReportPhaseRequest.newBuilder()
        .setPhase(writer.getStartPhase().toBuilder().setKind(PhaseKind.CHECKPOINT).setEpoch(epoch))
        .setWorker(getWorker(nodeId))
        .addAllActors(writer.getActorsList())
        .setSegment(SegmentReport.newBuilder().setSegmentNumber(epoch));
  }

  private long pollOldestBarrier(WriterId writerId) {
    PollWriterResponse response = pollWriter(writerId);
    return response.getBarrierEpoch() - response.getEarlierBarrierDelaysUsCount();
  }

  String sendReport(ReportPhaseRequest.Builder report) {
    String rejection =
        call(Request.newBuilder().setReportPhase(report)).getReportPhase().getRejectionReason();
    runFor(Duration.ofMillis(5));
    return rejection;
  }

  /** Commits one row of {@code bytes} from worker-0 in a new blob, and closes the blob. */
  BlobPlacement commitBlob(int bytes) {
    return commitBlob(bytes, /* closed= */ true);
  }

  BlobPlacement commitBlob(int bytes, boolean closed) {
    BlobPlacement blob = allocateBlob();
    blob.getReplicasList()
        .forEach(
            replica ->
                getHeartbeat(replica.getNodeId())
                    .addReplicasBuilder()
                    .setBlobId(blob.getBlobId())
                    .setLength(bytes));
    ReportPhaseRequest.Builder report = awaitBarrier("worker-0");
    int vnode = report.getActors(0).getVnodes().getStart();
    report
        .getSegmentBuilder()
        .setCounts(
            VnodeCounts.newBuilder()
                .addVnodes(vnode)
                .addFirstSequences(getJob().getSavedRows())
                .addRowCounts(1)
                .addStoredBytes(bytes))
        .addExtents(
            BlobExtent.newBuilder()
                .setBlobId(blob.getBlobId())
                .setLength(bytes)
                .setIndex(IndexLocation.newBuilder().setLength(1)))
        .addAllClosedBlobIds(closed ? List.of(blob.getBlobId()) : List.of());
    sendReport(report);
    sendReport(awaitBarrier("worker-1"));
    return blob;
  }

  BlobPlacement allocateBlob() {
    AllocateBlobsRequest.Builder request =
        AllocateBlobsRequest.newBuilder()
            .setWriter(getWriterId("worker-0"))
            .addConstraints(BlobConstraint.getDefaultInstance());
    return call(Request.newBuilder().setAllocateBlobs(request)).getAllocateBlobs().getBlobs(0);
  }

  GetStatusResponse getStatus() {
    return call(Request.newBuilder().setGetStatus(GetStatusRequest.getDefaultInstance()))
        .getGetStatus();
  }

  JobStatus getJob() {
    return getStatus().getJobs(0);
  }

  Response call(Request.Builder request) {
    CompletableFuture<Response> response = sendRequest(request);
    assertThat(cluster.runUntil(response::isDone, Duration.ofSeconds(2))).isTrue();
    return response.join();
  }

  CompletableFuture<Response> sendRequest(Request.Builder request) {
    return coordinator
        .handleRequest(request.build(), Unpooled.EMPTY_BUFFER)
        .thenApply(Reply::response);
  }

  private byte[] applyCommand(byte[] command) {
    if (entriesToRefuseCount > 0) {
      entriesToRefuseCount--;
      throw new RpcException(ErrorCode.UNAVAILABLE, "the leader is stepping down");
    }
    return coordinator.applyCommand(command);
  }

  private void sendHeartbeats() {
    loop.schedule(Duration.ofMillis(100), this::sendHeartbeats);
    for (String nodeId : liveWorkers) {
      boolean isRestarted = restartedWorkers.contains(nodeId);
      sendRequest(
              Request.newBuilder()
                  .setPollAssignments(
                      PollAssignmentsRequest.newBuilder()
                          .setNodeVersion(workerVersions.getOrDefault(nodeId, NodeVersions.CURRENT))
                          .setNewProcess(isRestarted)
                          .setWorker(
                              getWorker(nodeId).toBuilder().setIncarnation(isRestarted ? 2 : 1))))
          .thenAccept(response -> assignments.put(nodeId, response.getPollAssignments()));
      getAssignments(nodeId)
          .getReadersList()
          .forEach(
              sinkTask ->
                  sendRequest(
                      SinkTaskMessages.createReportRequest(
                          createSinkTaskReport(nodeId, sinkTask))));
    }
    liveBlobNodes.keySet().forEach(this::sendHeartbeat);
  }

  void sendHeartbeat(String nodeId) {
    BlobHeartbeatRequest.Builder heartbeat = getHeartbeat(nodeId);
    sendRequest(
            Request.newBuilder()
                .setBlobHeartbeat(heartbeat.setHeartbeatNumber(heartbeat.getHeartbeatNumber() + 1)))
        .thenAccept(response -> blobReplies.put(nodeId, response.getBlobHeartbeat()));
  }

  private ReportSinkTaskRequest.Builder createSinkTaskReport(
      String nodeId, ReaderAssignment sinkTask) {
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder().setSinkTask(getSinkTaskId(nodeId, sinkTask));
    if (!delivering) {
      if (!sinkTaskError.isEmpty()) {
        report.setState(failedSinkTaskState).setError(sinkTaskError).setConnectionFailed(true);
      }
      return report;
    }
    LogState log = getState().findLog(LOG_ID);
    VnodeRange vnodes =
        new VnodeRange(
            sinkTask.getActors(0).getVnodes().getStart(),
            sinkTask.getActorsList().getLast().getVnodes().getEnd());
    report
        .getTruncationBuilder()
        .setVnodes(VnodeRanges.toMessage(vnodes))
        .addAllEpochs(Collections.nCopies(vnodes.getSize(), log.getCommittedEpoch().value()))
        .addAllNextSequences(log.getSaved().getSequences(vnodes))
        .addAllStoredBytes(log.getSaved().getStoredByteCounts(vnodes));
    return report
        .setState(SinkTaskState.SINK_TASK_RUNNING)
        .setHostUnreachable(isHostUnreachable)
        .setConfirmedTimeMs(log.findSink(SINK_ID).getRetention().getTimeMillis());
  }

  static SinkTaskId getSinkTaskId(String nodeId, ReaderAssignment sinkTask) {
    return SinkTaskMessages.createSinkTaskId(sinkTask, getWorker(nodeId));
  }
}
