package io.epochlog.worker.shuffle;

import com.google.protobuf.InvalidProtocolBufferException;
import io.epochlog.client.stream.ReaderContext;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FetchChunksRequest;
import io.epochlog.rpc.proto.FetchChunksResponse;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.RunLeases;
import io.epochlog.rpc.proto.RunLocation;
import io.epochlog.rpc.proto.RunRange;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SyncRunsRequest;
import io.epochlog.worker.run.RunClient;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the changes through runs on one blob node, and only requests and locations between
 * workers. It is off by default, and exists for the comparison in
 * journal/decisions/sharding-by-group.md.
 */
public final class RunTransport implements ShuffleTransport {
  private static final Duration TARGET_PERIOD = Duration.ofSeconds(5);

  /** The blob node of one period, and its runs, which are deleted together a period later. */
  private record Target(CompletableFuture<Replica> node, RunLeases.Builder runs) {}

  private final ShuffleTransport control;
  private final ReaderContext context;
  private final RunClient runs;
  private @Nullable Target target;

  /** Sends the requests through {@code control}. */
  public RunTransport(ShuffleTransport control, ReaderContext context) {
    this.control = control;
    this.context = context;
    runs = new RunClient(context);
  }

  @Override
  public String getAddress() {
    return control.getAddress();
  }

  @Override
  public CompletableFuture<FetchChunksResponse> fetchChunks(
      String address, FetchChunksRequest request) {
    return control
        .fetchChunks(address, request)
        .thenCompose(
            response ->
                response.hasRun()
                    ? runs.readBytes(response.getRun(), response.getRunRange())
                        .thenApply(RunTransport::parseResponse)
                    : CompletableFuture.completedFuture(response));
  }

  @Override
  public void addProducer(
      SinkTaskId producer,
      Function<FetchChunksRequest, CompletableFuture<FetchChunksResponse>> handler) {
    control.addProducer(
        producer,
        request ->
            handler.apply(request).thenCompose(response -> storeResponse(producer, response)));
  }

  @Override
  public void removeProducer(SinkTaskId producer) {
    control.removeProducer(producer);
  }

  private CompletableFuture<FetchChunksResponse> storeResponse(
      SinkTaskId producer, FetchChunksResponse response) {
    if (response.getChunksList().stream().allMatch(chunk -> chunk.getBlocksCount() == 0)) {
      return CompletableFuture.completedFuture(response);
    }
    Target current = getTarget(producer);
    long runId = context.random().nextLong(1, Long.MAX_VALUE);
    current.runs().addDeletedRunIds(runId);
    byte[] bytes = response.toByteArray();
    return current
        .node()
        .thenCompose(
            node ->
                runs.appendBytes(node, runId, 0, Unpooled.wrappedBuffer(bytes))
                    .thenApply(
                        _ ->
                            FetchChunksResponse.newBuilder()
                                .setRun(RunLocation.newBuilder().setRunId(runId).addReplicas(node))
                                .setRunRange(RunRange.newBuilder().setLength(bytes.length))
                                .build()));
  }

  private Target getTarget(SinkTaskId producer) {
    if (target != null) {
      return target;
    }
    Target next =
        new Target(
            context
                .sendRequest(
                    Request.newBuilder()
                        .setSyncRuns(SyncRunsRequest.newBuilder().setSinkTask(producer)))
                .thenApply(response -> response.getSyncRuns().getTargets(0)),
            RunLeases.newBuilder());
    target = next;
    context.loop().schedule(TARGET_PERIOD, () -> target = null);
    context
        .loop()
        .schedule(
            TARGET_PERIOD.multipliedBy(2),
            () -> next.node().thenCompose(node -> runs.updateLeases(node, next.runs())));
    return next;
  }

  private static FetchChunksResponse parseResponse(byte[] bytes) {
    try {
      return FetchChunksResponse.parseFrom(bytes);
    } catch (InvalidProtocolBufferException damage) {
      throw new RpcException(ErrorCode.DATA_CORRUPT, "a run is malformed: " + damage.getMessage());
    }
  }
}
