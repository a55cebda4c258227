package io.epochlog.benchmarks.headroom;

import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.exchange.ExchangeClient;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A connection to the coordinator with its own thread, as each side of a real node has. */
final class PollingClient {
  private static final Logger LOG = LoggerFactory.getLogger(PollingClient.class);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  private final Endpoint endpoint;
  private final GuardedLoop loop;
  private final CoordinatorCaller heartbeatCaller;
  private final CoordinatorCaller followerCaller;

  PollingClient(NodeRuntime runtime, ClusterConfig cluster, String name) {
    endpoint = runtime.createEndpoint(name);
    loop =
        new GuardedLoop(endpoint.getLoop(), failure -> LOG.error("{} has failed", name, failure));
    CoordinatorClient heartbeatClient =
        new CoordinatorClient(endpoint, cluster, runtime.createRandom());
    CoordinatorClient followerClient =
        new CoordinatorClient(
            endpoint, cluster, runtime.createRandom(), CoordinatorClient.Options.FOLLOWER);
    heartbeatClient.addFollower(followerClient);
    ExchangeClient exchange =
        new ExchangeClient(loop, heartbeatClient, runtime.createRandom().nextLong());
    heartbeatCaller = exchange.createCaller(loop, heartbeatClient);
    followerCaller = exchange.createCaller(loop, followerClient);
  }

  CoordinatorCaller getHeartbeatCaller() {
    return heartbeatCaller;
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  GuardedLoop getLoop() {
    return loop;
  }

  CompletableFuture<Response> call(Request.Builder request) {
    Request message = request.build();
    return (message.hasBlobHeartbeat() ? heartbeatCaller : followerCaller)
        .poll(message, CALL_TIMEOUT);
  }

  /** Repeats a request until it is answered, or the caller is fenced. */
  void sendRequest(Supplier<Request.Builder> request, Consumer<Response> onResponse) {
    call(request.get())
        .whenComplete(
            (response, failure) -> {
              if (failure == null) {
                onResponse.accept(response);
              } else if (RpcException.convertFailure(failure).getCode() != ErrorCode.FENCED) {
                loop.schedule(RETRY_DELAY, () -> sendRequest(request, onResponse));
              }
            });
  }

  /** Sends a long poll again after each answer, until the caller is fenced. */
  void repeatPoll(Supplier<Request.Builder> request, Consumer<Response> onResponse) {
    sendRequest(
        request,
        response -> {
          onResponse.accept(response);
          repeatPoll(request, onResponse);
        });
  }
}
