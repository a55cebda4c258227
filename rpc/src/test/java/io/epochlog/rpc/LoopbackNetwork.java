package io.epochlog.rpc;

import static org.assertj.core.api.Assertions.catchThrowable;

import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.netty.TransportOptions;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** Endpoints on real loopback sockets, closed together. */
public final class LoopbackNetwork implements AutoCloseable {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);
  public static final ClusterConfig PLAINTEXT = new ClusterConfig("cluster-a", List.of(), null);
  public static final Response EMPTY =
      Response.newBuilder().setEmpty(Empty.getDefaultInstance()).build();
  public static final RequestHandler ECHO =
      (request, payload) -> CompletableFuture.completedFuture(new Reply(EMPTY, payload));

  private final List<NodeRuntime> runtimes = new ArrayList<>();

  public Endpoint createEndpoint(ClusterConfig cluster) {
    return createEndpoint(cluster, TransportOptions.DEFAULT);
  }

  public Endpoint createEndpoint(ClusterConfig cluster, TransportOptions options) {
    NodeRuntime runtime = new NettyRuntime(cluster, options);
    runtimes.add(runtime);
    return runtime.createEndpoint("test");
  }

  /** Serves {@code handler} on a free port, and returns the address. */
  public static String startServer(Endpoint endpoint, RequestHandler handler) throws IOException {
    String address = LocalPorts.findFreeAddress();
    endpoint.listen(address, handler);
    return address;
  }

  public static <T> CompletableFuture<T> runOnLoop(
      Endpoint endpoint, Supplier<CompletableFuture<T>> action) {
    return CompletableFuture.supplyAsync(action, endpoint.getLoop())
        .thenCompose(Function.identity());
  }

  public static CompletableFuture<Reply> sendRequest(
      Endpoint client, String address, Request request, ByteBuf payload) {
    return runOnLoop(client, () -> client.call(address, request, payload, TIMEOUT));
  }

  public static CompletableFuture<Reply> sendRequest(
      Endpoint client, String address, Request request) {
    return sendRequest(client, address, request, Unpooled.EMPTY_BUFFER);
  }

  public static RpcException awaitFailure(CompletableFuture<?> call) {
    Throwable failure = catchThrowable(call::join);
    if (failure == null) {
      throw new AssertionError("expected the call to fail");
    }
    return RpcException.convertFailure(failure);
  }

  @Override
  public void close() {
    runtimes.forEach(NodeRuntime::close);
  }
}
