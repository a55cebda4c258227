package io.epochlog.blob;

import io.epochlog.blob.disk.BlobDisk;
import io.epochlog.blob.disk.BlobFiles.StoredBlob;
import io.epochlog.client.blob.BlobClient;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.TaskExecutor;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.proto.AppendBlobRequest;
import io.epochlog.rpc.proto.AppendBlobResponse;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobNodeCounters;
import io.epochlog.rpc.proto.CheckReplicaRequest;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.ReadBlobRequest;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The logic of a blob node. It runs until its {@link NodeRuntime} is closed. */
public final class BlobServer {
  private static final Response EMPTY_RESPONSE =
      Response.newBuilder().setEmpty(Empty.getDefaultInstance()).build();

  private final Endpoint endpoint;
  private final BlobContext context;
  private final BlobHeartbeatRequest identity;
  private final DiskMonitor monitor;
  private final AppendService appends;
  private final ProbeService probes;
  private final ReadScheduler scheduler;
  private final ReadService reads;
  private final RunCache runs;
  private final Verifier verifier;
  private final CheckpointWatermarkStore watermarks;
  private final HeartbeatSender heartbeats;
  private boolean stopping;

  private BlobServer(
      NodeRuntime runtime, NodeConfig config, BlobDisk disk, BlobServerOptions options)
      throws IOException {
    endpoint = runtime.createEndpoint("blob");
    context = new BlobContext(endpoint.getLoop(), disk, new Inventory(), options);
    identity =
        BlobHeartbeatRequest.newBuilder()
            .setNode(
                Replica.newBuilder()
                    .setNodeId(config.nodeId().value())
                    .setAddress(config.advertisedAddress()))
            .setFailureDomain(config.failureDomain())
            .setDiskId(disk.getDiskId())
            .setIncarnation(runtime.createRandom().nextLong())
            .build();
    TaskExecutor statusExecutor = runtime.createExecutor("blob-status", 1);
    monitor = new DiskMonitor(context, statusExecutor);
    appends =
        new AppendService(
            context,
            runtime.createExecutor("blob-append", options.appends().threadCount()),
            monitor);
    probes = new ProbeService(context, runtime.createExecutor("blob-probe", 1), monitor);
    scheduler = new ReadScheduler(context.loop(), options.reads(), monitor::measureDiskNanos);
    int readThreadCount =
        options.reads().tailConcurrency() + options.reads().backgroundConcurrency();
    reads =
        new ReadService(
            context,
            runtime.createExecutor("blob-read", readThreadCount),
            runtime.createAllocator(),
            scheduler);
    runs = new RunCache(context, runtime, monitor, scheduler);
    verifier = new Verifier(context, reads);
    watermarks = new CheckpointWatermarkStore(context, runtime.createExecutor("blob-mark", 1));
    heartbeats =
        new HeartbeatSender(
            context,
            new CoordinatorClient(endpoint, config.cluster(), runtime.createRandom()),
            statusExecutor,
            new ReplicaMaintainer(
                context, runtime, appends, reads, monitor, new BlobClient(endpoint)),
            watermarks,
            () -> describeStatus().setNodeVersion(runtime.describeNode()));
  }

  /** Loads the disk's inventory, binds the listen address and starts the heartbeats. */
  public static BlobServer start(
      NodeRuntime runtime, NodeConfig config, BlobDisk disk, BlobServerOptions options)
      throws IOException {
    List<StoredBlob> blobs = disk.loadBlobs();
    BlobServer server = new BlobServer(runtime, config, disk, options);
    for (StoredBlob blob : blobs) {
      server.context.inventory().putReplica(new LocalReplica(blob.id(), blob.sizeBytes(), false));
    }
    server.endpoint.listen(config.listenAddress(), server::handleRequest);
    server.context.loop().execute(() -> server.startBackgroundWork(blobs));
    return server;
  }

  /**
   * Refuses further requests, finishes the accepted appends and closes their files. Thread-safe.
   */
  public CompletableFuture<Void> stop() {
    return CompletableFuture.runAsync(() -> stopping = true, context.loop())
        .thenComposeAsync(ignored -> appends.closeFiles(), context.loop());
  }

  /** Describes this node. The error is empty if it has a leader and takes appends. Thread-safe. */
  public CompletableFuture<NodeStatus> describeNode() {
    return CompletableFuture.supplyAsync(
        () ->
            NodeStatus.newBuilder()
                .setUsedBytes(context.inventory().getUsedBytes())
                .setFreeBytes(monitor.getFreeBytes())
                .setCounters(getCounters())
                .setError(
                    monitor.describeError().isEmpty()
                        ? heartbeats.getProblem()
                        : monitor.describeError())
                .build(),
        context.loop());
  }

  private void startBackgroundWork(List<StoredBlob> blobs) {
    blobs.stream()
        .filter(StoredBlob::mayHavePadding)
        .forEach(blob -> verifier.requestVerification(blob.id()));
    verifier.scheduleScrub();
    monitor.schedulePoll();
    runs.scheduleEviction();
    heartbeats.sendHeartbeat();
  }

  private CompletableFuture<Reply> handleRequest(Request request, ByteBuf payload) {
    try {
      if (stopping) {
        throw new RpcException(ErrorCode.UNAVAILABLE, "the blob node is stopping");
      }
      return switch (request.getBodyCase()) {
        case APPEND_BLOB -> handleAppend(request.getAppendBlob(), payload);
        case PROBE_BLOB_NODE -> probes.writePayload(payload).thenApply(_ -> createProbeReply());
        case READ_BLOB -> handleRead(request.getReadBlob());
        case ACCESS_RUN -> runs.handleRequest(request.getAccessRun(), payload);
        case VERIFY_BLOB -> {
          verifier.requestVerification(new BlobId(request.getVerifyBlob().getBlobId()));
          yield CompletableFuture.completedFuture(new Reply(EMPTY_RESPONSE));
        }
        case CHECK_REPLICA -> handleCheck(request.getCheckReplica());
        case GET_BLOB_COUNTERS ->
            CompletableFuture.completedFuture(
                new Reply(Response.newBuilder().setBlobCounters(getCounters()).build()));
        default ->
            throw new RpcException(
                ErrorCode.INVALID_ARGUMENT, "a blob node does not serve " + request.getBodyCase());
      };
    } finally {
      payload.release();
    }
  }

  private CompletableFuture<Reply> handleAppend(AppendBlobRequest request, ByteBuf frames) {
    checkReceiver(request.getNodeId());
    return appends
        .appendFrames(
            new BlobId(request.getBlobId()), request.getWriterToken(), request.getOffset(), frames)
        .thenApply(
            ignored ->
                new Reply(
                    Response.newBuilder()
                        .setAppendBlob(
                            AppendBlobResponse.newBuilder()
                                .setDiskMicros(appends.getLastWriteNanos() / 1_000))
                        .build()));
  }

  /** With a reused or duplicated address, one disk would otherwise count as two replicas. */
  private void checkReceiver(String expectedNodeId) {
    Replica self = identity.getNode();
    if (!expectedNodeId.equals(self.getNodeId())) {
      throw new RpcException(
          ErrorCode.UNAVAILABLE,
          "a request for %s reached %s at %s; give each blob node its own address"
              .formatted(expectedNodeId, self.getNodeId(), self.getAddress()));
    }
  }

  private Reply createProbeReply() {
    BlobHeartbeatRequest.Builder status = describeStatus();
    status.addReplicasBuilder().setBlobId(context.inventory().getLastId().value());
    return new Reply(Response.newBuilder().setProbeBlobNode(status).build());
  }

  private CompletableFuture<Reply> handleRead(ReadBlobRequest request) {
    return reads
        .serveRead(request)
        .whenComplete(
            (bytes, failure) -> {
              ErrorCode code =
                  failure == null ? null : RpcException.convertFailure(failure).getCode();
              if (code == ErrorCode.DATA_CORRUPT || code == ErrorCode.NOT_FOUND) {
                verifier.requestVerification(new BlobId(request.getBlobId()));
              }
            })
        .thenApply(bytes -> new Reply(EMPTY_RESPONSE, bytes));
  }

  private CompletableFuture<Reply> handleCheck(CheckReplicaRequest request) {
    checkReceiver(request.getNodeId());
    return verifier
        .checkReplica(new BlobId(request.getBlobId()), request.getLength())
        .thenApply(result -> new Reply(Response.newBuilder().setCheckReplica(result).build()));
  }

  private BlobNodeCounters getCounters() {
    return runs.addCounters(reads.getCounters())
        .setAppendedBytes(appends.getAppendedBytes())
        .build();
  }

  private BlobHeartbeatRequest.Builder describeStatus() {
    return identity.toBuilder()
        .setCheckpointWatermark(watermarks.getWatermark())
        .setHighestBlobId(Math.max(0, context.inventory().getLastId().value()))
        .setFreeBytes(monitor.getFreeBytes())
        .setUsedBytes(context.inventory().getUsedBytes())
        .setDiskMicros(monitor.measureDiskNanos() / 1_000)
        .setDiskFull(monitor.isFull())
        .setDiskError(monitor.describeError())
        .setCounters(getCounters());
  }
}
