package io.epochlog.worker.source;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Lets a writer run without any effect on the cluster. It answers the calls to the coordinator
 * itself, and sends appends as padding, which blob nodes discard. Confined to the writers' loop.
 */
final class WarmUpEndpoint implements Endpoint {
  private static final Duration BARRIER_INTERVAL = Duration.ofMillis(60);

  private final Endpoint delegate;
  private final GuardedLoop loop;
  private final List<Replica> blobNodes;
  private long reportedEpoch;
  private long lastBlobId;

  /** Creates an endpoint whose tasks and replies end when {@code loop} is closed. */
  WarmUpEndpoint(Endpoint delegate, GuardedLoop loop, List<Replica> blobNodes) {
    this.delegate = delegate;
    this.loop = loop;
    this.blobNodes = blobNodes;
  }

  @Override
  public EventLoop getLoop() {
    return loop;
  }

  @Override
  public ByteBufAllocator getAllocator() {
    return delegate.getAllocator();
  }

  @Override
  public CompletableFuture<Reply> call(
      String address, Request request, ByteBuf payload, Duration timeout) {
    if (payload.isReadable()) {
      return delegate.call(
          address,
          Request.newBuilder().setWarmUp(Empty.getDefaultInstance()).build(),
          payload,
          timeout);
    }
    payload.release();
    CompletableFuture<Reply> reply = new CompletableFuture<>();
    loop.schedule(
        request.hasPollWriter() ? BARRIER_INTERVAL : Duration.ZERO,
        () -> reply.complete(new Reply(createResponse(request))));
    return reply;
  }

  private Response createResponse(Request request) {
    Response.Builder response = Response.newBuilder();
    reportedEpoch =
        Math.max(reportedEpoch, request.getReportPhase().getSegment().getSegmentNumber());
    if (request.hasPollWriter()) {
      response
          .getPollWriterBuilder()
          .setBarrierEpoch(reportedEpoch + 1)
          .setNextBarrierInMs(BARRIER_INTERVAL.toMillis())
          .setCreditLimitBytes(WriterWarmUp.MAX_BYTES)
          .setRowsPerSecond(Integer.MAX_VALUE);
    }
    for (int index = 0; index < request.getAllocateBlobs().getConstraintsCount(); index++) {
      if (request.getAllocateBlobs().getConstraints(index).getAvoidedNodeIdsCount() == 0) {
        response
            .getAllocateBlobsBuilder()
            .addBlobsBuilder()
            .setBlobId(++lastBlobId)
            .addAllReplicas(blobNodes);
      }
    }
    return response.build();
  }

  @Override
  public void connect(String address) {
    delegate.connect(address);
  }

  @Override
  public long getSilenceNanos(String address) {
    return 0;
  }

  @Override
  public void listen(String address, RequestHandler handler) {
    throw new UnsupportedOperationException("a writer serves no requests");
  }

  @Override
  public void close() {
    loop.close();
  }
}
