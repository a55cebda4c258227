package io.epochlog.worker.shuffle;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ConfigException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FetchChunksRequest;
import io.epochlog.rpc.proto.FetchChunksResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends each request to the RPC port of the producer's worker. */
public final class DirectTransport implements ShuffleTransport {
  private static final Logger LOG = LoggerFactory.getLogger(DirectTransport.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  private final Endpoint endpoint;
  private final String address;
  private final Map<
          SinkTaskId, Function<FetchChunksRequest, CompletableFuture<FetchChunksResponse>>>
      handlers = new HashMap<>();

  /** Starts to listen. Must not be called on the loop of {@code endpoint}. */
  public DirectTransport(Endpoint endpoint, String listenAddress, String advertisedAddress) {
    this.endpoint = endpoint;
    address = advertisedAddress;
    try {
      endpoint.listen(
          listenAddress,
          (request, payload) -> {
            payload.release();
            return handleRequest(request.getFetchChunks())
                .thenApply(
                    response -> new Reply(Response.newBuilder().setFetchChunks(response).build()));
          });
    } catch (ConfigException failure) {
      LOG.warn("Sinks with shard_by: group_key cannot run here: {}", failure.getMessage());
    }
  }

  @Override
  public String getAddress() {
    return address;
  }

  @Override
  public CompletableFuture<FetchChunksResponse> fetchChunks(
      String target, FetchChunksRequest request) {
    if (handlers.containsKey(request.getProducer())) {
      return CompletableFuture.supplyAsync(() -> handleRequest(request), endpoint.getLoop())
          .thenCompose(Function.identity());
    }
    return endpoint
        .call(target, Request.newBuilder().setFetchChunks(request).build(), CALL_TIMEOUT)
        .thenApply(
            reply -> {
              reply.payload().release();
              return reply.response().getFetchChunks();
            });
  }

  @Override
  public void addProducer(
      SinkTaskId producer,
      Function<FetchChunksRequest, CompletableFuture<FetchChunksResponse>> handler) {
    handlers.put(producer, handler);
  }

  @Override
  public void removeProducer(SinkTaskId producer) {
    handlers.remove(producer);
  }

  private CompletableFuture<FetchChunksResponse> handleRequest(FetchChunksRequest request) {
    Function<FetchChunksRequest, CompletableFuture<FetchChunksResponse>> handler =
        handlers.get(request.getProducer());
    return handler == null
        ? CompletableFuture.failedFuture(
            new RpcException(ErrorCode.NOT_FOUND, "the worker does not run that sink task"))
        : handler.apply(request);
  }
}
