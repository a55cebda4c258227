package io.epochlog.client.blob;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochlog.core.id.BlobId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.AppendBlobRequest;
import io.epochlog.rpc.proto.CheckReplicaRequest;
import io.epochlog.rpc.proto.CheckReplicaResponse;
import io.epochlog.rpc.proto.ReadBlobRequest;
import io.epochlog.rpc.proto.ReadPriority;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RunRequest;
import io.epochlog.rpc.proto.VerifyBlobRequest;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Talks to blob nodes. Confined to its endpoint's loop. Share one client among the readers of a
 * loop, because it remembers which nodes are slow. Futures fail with {@link RpcException}, which
 * {@link RpcException#convertFailure} unwraps.
 */
public final class BlobClient {
  /** The most bytes that one read may request. It exceeds the largest frame. */
  public static final int MAX_READ_BYTES = 33 << 20;

  /** The most extents that one read may request. It exceeds those of any partial frame. */
  public static final int MAX_EXTENT_COUNT = 65_536;

  private final Endpoint endpoint;
  private final BlobClientOptions options;
  private final Map<String, NodeMonitor> monitorsByAddress = new HashMap<>();
  private final ListMultimap<String, NodeMonitor> monitorsByDomain = ArrayListMultimap.create();
  private final HedgePolicy hedgePolicy = new HedgePolicy();
  private int readCount;

  /** Creates a client with the default timeouts. */
  public BlobClient(Endpoint endpoint) {
    this(endpoint, BlobClientOptions.DEFAULTS);
  }

  /** Creates a client. */
  public BlobClient(Endpoint endpoint, BlobClientOptions options) {
    this.endpoint = endpoint;
    this.options = options;
  }

  /**
   * Appends to one replica, and completes when it is durable up to the end of {@code frames}.
   * Appends may be pipelined and repeated. {@code FAILED_PRECONDITION} means a gap before {@code
   * offset}, or a replica that accepts no more appends.
   *
   * @param writerToken differs between writers, and is the same in all appends of one blob
   * @param frames whole frames; this call takes one reference
   * @return the duration of the node's last write and fsync
   */
  public CompletableFuture<Duration> appendFrames(
      Replica replica,
      BlobId blobId,
      long writerToken,
      long offset,
      ByteBuf frames,
      Duration timeout) {
    Request request =
        Request.newBuilder()
            .setAppendBlob(
                AppendBlobRequest.newBuilder()
                    .setBlobId(blobId.value())
                    .setOffset(offset)
                    .setWriterToken(writerToken)
                    .setNodeId(replica.getNodeId()))
            .build();
    return endpoint
        .call(replica.getAddress(), request, frames, timeout)
        .thenApply(
            reply -> {
              reply.payload().release();
              return Duration.ofNanos(reply.response().getAppendBlob().getDiskMicros() * 1_000);
            });
  }

  /**
   * Reads ranges from any replica, and verifies every frame. Adjacent ranges cost one disk read.
   * Each replica is tried once; the caller decides whether and when to retry.
   *
   * @param ranges each at most {@link #MAX_READ_BYTES}; a larger total takes several requests
   * @return the ranges in order, in a buffer that the caller releases. A failure names each
   *     replica's cause. Its code is {@code OVERLOADED}, {@code UNAVAILABLE} or {@code TIMEOUT} if
   *     any replica's was, and {@code NOT_FOUND} only if no replica has the blob.
   */
  public CompletableFuture<ByteBuf> readFrames(
      BlobId blobId, List<Replica> replicas, List<FrameRange> ranges, ReadPriority priority) {
    if (ranges.size() > 1
        && (ranges.stream().mapToLong(FrameRange::length).sum() > MAX_READ_BYTES
            || ranges.stream().mapToInt(FrameRange::getExtentCount).sum() > MAX_EXTENT_COUNT)) {
      return readHalves(blobId, replicas, ranges, priority);
    }
    ReplicaRead read = new ReplicaRead(this, blobId, replicas, List.copyOf(ranges), priority);
    return read.start(Long.hashCode(blobId.value() + readCount++))
        .exceptionallyCompose(
            failure ->
                read.hasFoundCorruption() && ranges.size() > 1
                    ? readHalves(blobId, replicas, ranges, priority)
                    : CompletableFuture.failedFuture(failure));
  }

  /** Reads bytes from one replica, without verification or alignment to frames. */
  public CompletableFuture<ByteBuf> readBytes(
      Replica replica, BlobId blobId, long offset, int length, ReadPriority priority) {
    Request request = createReadRequest(blobId, List.of(new FrameRange(offset, length)), priority);
    return endpoint
        .call(replica.getAddress(), request, options.readTimeout())
        .thenApply(Reply::payload);
  }

  /** Sends a request for a run, and takes one reference to {@code payload}. */
  public CompletableFuture<Reply> accessRun(
      Replica replica, RunRequest request, ByteBuf payload, Duration timeout) {
    return endpoint.call(
        replica.getAddress(), Request.newBuilder().setAccessRun(request).build(), payload, timeout);
  }

  /** Asks a node to verify its replica. A lost request is harmless: the node's scrub follows. */
  public void requestVerification(Replica replica, BlobId blobId) {
    Request request =
        Request.newBuilder()
            .setVerifyBlob(VerifyBlobRequest.newBuilder().setBlobId(blobId.value()))
            .build();
    endpoint
        .call(replica.getAddress(), request, options.readTimeout())
        .thenAccept(reply -> reply.payload().release());
  }

  /** Has a node verify its replica, and completes with the result. */
  public CompletableFuture<CheckReplicaResponse> checkReplica(
      Replica replica, BlobId blobId, long length, Duration timeout) {
    Request request =
        Request.newBuilder()
            .setCheckReplica(
                CheckReplicaRequest.newBuilder()
                    .setBlobId(blobId.value())
                    .setLength(length)
                    .setNodeId(replica.getNodeId()))
            .build();
    return endpoint
        .call(replica.getAddress(), request, timeout)
        .thenApply(
            reply -> {
              reply.payload().release();
              return reply.response().getCheckReplica();
            });
  }

  /** Orders replicas by the expected latency of a read, with those that may be lost last. */
  Comparator<Replica> getReadOrder() {
    return Comparator.<Replica, Boolean>comparing(replica -> getMonitor(replica).isUnresponsive())
        .thenComparing(replica -> replica.getDegraded() || hasDomainFailed(replica))
        .thenComparingLong(replica -> getMonitor(replica).estimateCost());
  }

  /** A location may predate the loss of a zone, and no read should wait for each of its nodes. */
  private boolean hasDomainFailed(Replica replica) {
    List<NodeMonitor> monitors = monitorsByDomain.get(replica.getFailureDomain());
    return monitors.stream().filter(NodeMonitor::hasRecentlyStalled).count() > 1;
  }

  HedgePolicy getHedgePolicy() {
    return hedgePolicy;
  }

  EventLoop getLoop() {
    return endpoint.getLoop();
  }

  NodeMonitor getMonitor(Replica replica) {
    return monitorsByAddress.computeIfAbsent(
        replica.getAddress(),
        address -> {
          NodeMonitor monitor = new NodeMonitor(endpoint, address, options);
          monitorsByDomain.put(replica.getFailureDomain(), monitor);
          return monitor;
        });
  }

  static Request createReadRequest(BlobId blobId, List<FrameRange> ranges, ReadPriority priority) {
    ReadBlobRequest.Builder read =
        ReadBlobRequest.newBuilder().setBlobId(blobId.value()).setPriority(priority);
    ranges.forEach(range -> range.addExtents(read));
    return Request.newBuilder().setReadBlob(read).build();
  }

  /**
   * Divides a read that is too large, or whose replicas are damaged in different ranges and so
   * still hold every range between them.
   */
  private CompletableFuture<ByteBuf> readHalves(
      BlobId blobId, List<Replica> replicas, List<FrameRange> ranges, ReadPriority priority) {
    int middle = ranges.size() / 2;
    return readFrames(blobId, replicas, ranges.subList(0, middle), priority)
        .thenCompose(
            first ->
                readFrames(blobId, replicas, ranges.subList(middle, ranges.size()), priority)
                    .whenComplete(
                        (second, failure) -> {
                          if (failure != null) {
                            first.release();
                          }
                        })
                    .thenApply(second -> Unpooled.wrappedBuffer(first, second)));
  }
}
