package io.epochlog.benchmarks.headroom;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A connection to the coordinator with its own thread, as each side of a real node has. */
final class PollingClient {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final LongAdder REQUEST_COUNT = new LongAdder();

  private final EventLoop loop;
  private final CoordinatorClient coordinator;

  /** For the requests of writers and lanes. */
  private final CoordinatorClient pollCoordinator;

  PollingClient(NodeRuntime runtime, ClusterConfig cluster, String name) {
    Endpoint endpoint = runtime.createEndpoint(name);
    loop = endpoint.getLoop();
    coordinator = new CoordinatorClient(endpoint, cluster, runtime.createRandom());
    pollCoordinator =
        new CoordinatorClient(
            endpoint, cluster, runtime.createRandom(), CoordinatorClient.Options.FOLLOWER);
    coordinator.addFollower(pollCoordinator);
  }

  /** Returns the number of calls that all clients have made. */
  static long getRequestCount() {
    return REQUEST_COUNT.sum();
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Repeats a request until it is answered, or the caller is fenced. */
  void sendRequest(Supplier<Request.Builder> request, Consumer<Response> onResponse) {
    REQUEST_COUNT.increment();
    Request message = request.get().build();
    (message.hasPollAssignments() || message.hasBlobHeartbeat() ? coordinator : pollCoordinator)
        .call(message, CALL_TIMEOUT)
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
