package io.epochlog.client.admin;

import io.epochlog.client.blob.BlobClient;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.text.Suggestions;
import io.epochlog.rpc.BlockingCalls;
import io.epochlog.rpc.CommandSender;
import io.epochlog.rpc.CommandSender.RetentionWait;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.VariableOption;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.ChangeJobRequest;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.DrainNodeRequest;
import io.epochlog.rpc.proto.DropJobRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.GetHistoryRequest;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import io.epochlog.rpc.proto.GetStatusRequest;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.LocateRowsRequest;
import io.epochlog.rpc.proto.PollLogResponse;
import io.epochlog.rpc.proto.RaiseFeatureLevelRequest;
import io.epochlog.rpc.proto.RemoveNodeRequest;
import io.epochlog.rpc.proto.RemoveSinkRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.proto.UpdateSinkRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * A blocking client for administration. Thread-safe.
 *
 * <p>Each call follows the coordinator leader and retries until the client's timeout. It throws
 * {@link RpcException} if the leader refuses it, or with {@link ErrorCode#TIMEOUT} if no leader
 * answers; after a timeout the request may or may not have been applied, and can be repeated. A
 * command takes effect at most once, and never after a later one; see {@link CommandSender}.
 */
public final class AdminClient implements AutoCloseable {
  /** Long enough for a leader election. */
  public static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(10);

  /** Covers the longest guaranteed retention of 60 s, and the steps in which it is measured. */
  private static final RetentionWait DEFAULT_RETENTION_WAIT =
      new RetentionWait(Duration.ofMinutes(3), reason -> {});

  private final NodeRuntime runtime;
  private final Endpoint endpoint;
  private final CoordinatorClient coordinator;
  private final CommandSender commands;
  private final BlobClient blobs;
  private final Duration timeout;

  private AdminClient(NodeRuntime runtime, ClusterConfig cluster, Duration timeout) {
    this.runtime = runtime;
    this.endpoint = runtime.createEndpoint("admin");
    this.coordinator = new CoordinatorClient(endpoint, cluster, runtime.createRandom());
    this.commands = new CommandSender(endpoint.getLoop(), coordinator, runtime.createRandom());
    this.blobs = new BlobClient(endpoint);
    this.timeout = timeout;
  }

  /** Creates a client with {@link #DEFAULT_TIMEOUT}. The first call opens the connections. */
  public static AdminClient create(ClusterConfig cluster) {
    return create(cluster, DEFAULT_TIMEOUT);
  }

  /** Creates a client whose calls each last at most {@code timeout}. */
  public static AdminClient create(ClusterConfig cluster, Duration timeout) {
    return new AdminClient(new NettyRuntime(cluster), cluster, timeout);
  }

  /** Returns the status of all nodes and jobs. */
  public GetStatusResponse getStatus() {
    return requestStatus(GetStatusRequest.getDefaultInstance());
  }

  /**
   * Returns the status of all nodes and one job, or throws with {@link ErrorCode#NOT_FOUND}.
   *
   * @param hasTiming adds the last minute's durations by stage, and each shard's lag
   */
  public GetStatusResponse getStatus(String jobName, boolean hasTiming) {
    GetStatusResponse status =
        requestStatus(
            GetStatusRequest.newBuilder().setDetailedJobName(jobName).setTiming(hasTiming).build());
    return status.toBuilder().clearJobs().addJobs(selectJob(status, jobName)).build();
  }

  /** Returns the cluster's feature level. */
  public FeatureLevel getFeatureLevel() {
    return FeatureLevel.fromNumber(
        sendRequest(
                Request.newBuilder()
                    .setGetJobCatalog(GetJobCatalogRequest.newBuilder().setNamesOnly(true)))
            .getGetJobCatalog()
            .getFeatureLevel());
  }

  /**
   * Raises the feature level to that of this release, after which no node can be downgraded. It
   * throws with {@link ErrorCode#FAILED_PRECONDITION} unless every node is up and supports that
   * level.
   */
  public void finalizeUpgrade() {
    GetStatusResponse status = getStatus();
    if (status.getFeatureLevel() == 0) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "feature level %s requires that every node supports it, but the leader %s runs release 0.3.0; upgrade every node"
              .formatted(FeatureLevel.LATEST, status.getLeader()));
    }
    sendCommand(
        Request.newBuilder()
            .setRaiseFeatureLevel(
                RaiseFeatureLevelRequest.newBuilder()
                    .setFeatureLevel(FeatureLevel.LATEST.getNumber())));
  }

  /** Returns the status of one job, or throws with {@link ErrorCode#NOT_FOUND}. */
  public JobStatus getJobStatus(String jobName) {
    return selectJob(getStatus(), jobName);
  }

  /** Like {@link #getJobStatus}, with the per-vnode sequences and truncation points filled in. */
  public JobStatus getDetailedJobStatus(String jobName) {
    return selectJob(
        requestStatus(GetStatusRequest.newBuilder().setDetailedJobName(jobName).build()), jobName);
  }

  /**
   * Throws with {@link ErrorCode#NOT_FOUND} unless both statuses are of one job. A dropped job's
   * name can be used again, and its log id cannot.
   */
  public static void checkSameJob(JobStatus earlier, JobStatus current) {
    if (!current.getLogId().equals(earlier.getLogId())) {
      throw new RpcException(
          ErrorCode.NOT_FOUND,
          "job %s was dropped during this command, and another job has its name"
              .formatted(earlier.getName()));
    }
  }

  /** Throws unless {@code job} still exists, and so has received all requests for its name. */
  void checkJobExists(JobStatus job) {
    checkSameJob(job, getJobStatus(job.getName()));
  }

  /** Returns the retained checkpoints whose epoch is above {@code afterEpoch}, oldest first. */
  public List<CheckpointRecord> getHistory(String jobName, long afterEpoch) {
    List<CheckpointRecord> checkpoints = new ArrayList<>();
    GetHistoryRequest.Builder request =
        GetHistoryRequest.newBuilder().setJobName(jobName).setAfterEpoch(afterEpoch);
    while (true) {
      List<CheckpointRecord> page =
          sendRequest(Request.newBuilder().setGetHistory(request))
              .getGetHistory()
              .getCheckpointsList();
      if (page.isEmpty()) {
        return checkpoints;
      }
      checkpoints.addAll(page);
      request.setAfterEpoch(page.get(page.size() - 1).getEpoch());
    }
  }

  /**
   * Creates a job without the safety rules of {@code JobAdmin}, so it may replay rows into a table.
   * It is for tests and benchmarks.
   */
  public void submitUncheckedJob(SubmitJobRequest request) {
    sendCommand(Request.newBuilder().setSubmitJob(request));
  }

  /** Changes the settings of a job that are present in {@code request}. */
  public void updateJob(UpdateJobRequest request) {
    sendCommand(Request.newBuilder().setUpdateJob(request));
  }

  /** Returns the present and the dropped jobs, without their source options and splits. */
  public GetJobCatalogResponse getJobCatalog() {
    return requestCatalog("");
  }

  /** Returns a present or dropped job in detail, if the catalog has it. */
  public Optional<JobRecord> findJobRecord(String logId) {
    return requestCatalog(logId).getJobsList().stream().findFirst();
  }

  /**
   * Applies a change that the caller has checked against {@link #getJobCatalog}. It throws with
   * {@link ErrorCode#FENCED} if the catalog has changed since.
   */
  public void changeJob(ChangeJobRequest request) {
    changeJob(request, DEFAULT_RETENTION_WAIT);
  }

  /** Like {@link #changeJob(ChangeJobRequest)}. A change that ends a sink follows {@code wait}. */
  public void changeJob(ChangeJobRequest request, RetentionWait wait) {
    sendCommand(Request.newBuilder().setChangeJob(request), wait);
  }

  /**
   * Deletes a job and its log. Unless rows are to be discarded, it fails if any are undelivered,
   * and waits until each target has held its rows for the job's retention. It fails instead of
   * waiting if that retention exceeds 60 s.
   */
  public void dropJob(String jobName, boolean discardUndelivered) {
    dropJob(
        DropJobRequest.newBuilder()
            .setJobName(jobName)
            .setDiscardUndelivered(discardUndelivered)
            .build(),
        DEFAULT_RETENTION_WAIT);
  }

  /** Like {@link #dropJob(String, boolean)}, with all options. */
  public void dropJob(DropJobRequest request, RetentionWait wait) {
    sendCommand(Request.newBuilder().setDropJob(request), wait);
  }

  /** Changes the settings of a sink that are present in {@code request}. */
  public void updateSink(UpdateSinkRequest request) {
    if (request.hasSpec()) {
      changeJob(ChangeJobRequest.newBuilder().setUpdateSink(request).build());
    } else {
      sendCommand(Request.newBuilder().setUpdateSink(request));
    }
  }

  /** Lets a sink continue from the progress in its target. */
  public void rewindSink(RewindSinkRequest request) {
    sendCommand(Request.newBuilder().setRewindSink(request));
  }

  /**
   * Removes a sink. It fails or waits like {@link #dropJob(String, boolean)}, for the rows that
   * were saved before this call.
   */
  public void removeSink(String jobName, String sinkName, boolean discardUndelivered) {
    removeSink(
        RemoveSinkRequest.newBuilder()
            .setJobName(jobName)
            .setSinkName(sinkName)
            .setDiscardUndelivered(discardUndelivered)
            .build(),
        DEFAULT_RETENTION_WAIT);
  }

  /** Like {@link #removeSink(String, String, boolean)}, with all options. */
  public void removeSink(RemoveSinkRequest request, RetentionWait wait) {
    RemoveSinkRequest.Builder removal = request.toBuilder();
    getStatus().getJobsList().stream()
        .filter(job -> job.getName().equals(request.getJobName()))
        .forEach(job -> removal.setThroughEpoch(job.getCommittedEpoch()));
    changeJob(ChangeJobRequest.newBuilder().setRemoveSink(removal).build(), wait);
  }

  /** Starts to move a node's actors or replicas elsewhere, or returns the node to service. */
  public void setNodeDraining(String nodeId, boolean draining) {
    sendCommand(
        Request.newBuilder()
            .setDrainNode(DrainNodeRequest.newBuilder().setNodeId(nodeId).setDraining(draining)));
  }

  /** Forgets a node that is down and that no blob needs. */
  public void removeNode(String nodeId) {
    sendCommand(
        Request.newBuilder().setRemoveNode(RemoveNodeRequest.newBuilder().setNodeId(nodeId)));
  }

  /**
   * Passes each page of the blobs with rows of {@code vnodes} after an epoch, while the visitor
   * returns true. A blob can be in several pages.
   */
  void visitBlobPages(
      JobStatus job,
      VnodeRange vnodes,
      long afterEpoch,
      long throughEpoch,
      BlobPageVisitor visitor) {
    for (long epoch = afterEpoch; epoch < throughEpoch; ) {
      PollLogResponse page =
          sendRequest(
                  Request.newBuilder()
                      .setLocateRows(
                          LocateRowsRequest.newBuilder()
                              .setReadsIndexPages(true)
                              .setJobName(job.getName())
                              .setVnodes(VnodeRanges.toMessage(vnodes))
                              .setAfterEpoch(epoch)))
              .getLocateRows();
      checkJobExists(job);
      long lastEpoch = Math.min(page.getThroughEpoch(), throughEpoch);
      if (lastEpoch <= epoch || !visitor.visitPage(page.getBlobsList(), epoch, lastEpoch)) {
        return;
      }
      epoch = lastEpoch;
    }
  }

  /** Receives the blobs of the epochs above {@code afterEpoch}, through {@code throughEpoch}. */
  interface BlobPageVisitor {
    boolean visitPage(List<BlobLocation> blobs, long afterEpoch, long throughEpoch);
  }

  /** Returns the blobs with committed or staged rows of {@code job}, by blob id. */
  public Map<Long, BlobLocation> listBlobs(JobStatus job) {
    TreeMap<Long, BlobLocation> blobsById = new TreeMap<>();
    LocateRowsRequest.Builder request =
        LocateRowsRequest.newBuilder().setJobName(job.getName()).setAfterBlobId(0);
    while (true) {
      List<BlobLocation> page =
          sendRequest(Request.newBuilder().setLocateRows(request)).getLocateRows().getBlobsList();
      if (page.isEmpty()) {
        checkJobExists(job);
        return blobsById;
      }
      page.forEach(blob -> blobsById.put(blob.getBlobId(), blob));
      request.setAfterBlobId(blobsById.lastKey());
    }
  }

  /** Starts a call to a blob node on the loop. */
  <T> CompletableFuture<T> callBlobNode(Function<BlobClient, CompletableFuture<T>> call) {
    return CompletableFuture.supplyAsync(() -> call.apply(blobs), endpoint.getLoop())
        .thenCompose(Function.identity());
  }

  @Override
  public void close() {
    runtime.close();
  }

  private static JobStatus selectJob(GetStatusResponse status, String jobName) {
    List<String> jobNames = status.getJobsList().stream().map(JobStatus::getName).toList();
    if (!jobNames.contains(jobName)) {
      throw new RpcException(
          ErrorCode.NOT_FOUND,
          jobNames.isEmpty()
              ? "unknown job \"" + jobName + "\"; the cluster has no jobs"
              : Suggestions.describeUnknown("job", jobName, jobNames));
    }
    return status.getJobs(jobNames.indexOf(jobName));
  }

  private GetJobCatalogResponse requestCatalog(String logId) {
    return sendRequest(
            Request.newBuilder()
                .setGetJobCatalog(GetJobCatalogRequest.newBuilder().setLogId(logId)))
        .getGetJobCatalog();
  }

  private GetStatusResponse requestStatus(GetStatusRequest request) {
    return sendRequest(Request.newBuilder().setGetStatus(request)).getGetStatus();
  }

  private void sendCommand(Request.Builder request) {
    sendCommand(request, RetentionWait.NONE);
  }

  private void sendCommand(Request.Builder request, RetentionWait wait) {
    VariableOption.listOptions(request).stream()
        .map(VariableOption::variableName)
        .filter(runtime.getVariableNames()::contains)
        .forEach(request::addSenderVariableNames);
    BlockingCalls.waitForResponse(
        CompletableFuture.supplyAsync(
                () -> commands.sendCommand(request.build(), timeout, wait), endpoint.getLoop())
            .thenCompose(Function.identity()),
        timeout.plus(wait.timeout()));
  }

  private Response sendRequest(Request.Builder request) {
    return BlockingCalls.callCoordinator(endpoint.getLoop(), coordinator, request.build(), timeout);
  }
}
