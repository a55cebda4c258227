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

  private final Endpoint endpoint;
  private final EventLoop loop;
  private final CoordinatorClient heartbeatClient;
  private final CoordinatorClient writerClient;
  private final CoordinatorClient sinkTaskClient;

  PollingClient(NodeRuntime runtime, ClusterConfig cluster, String name) {
    endpoint = runtime.createEndpoint(name);
    loop = endpoint.getLoop();
    heartbeatClient = new CoordinatorClient(endpoint, cluster, runtime.createRandom());
    writerClient =
        new CoordinatorClient(
            endpoint, cluster, runtime.createRandom(), CoordinatorClient.Options.FOLLOWER);
    heartbeatClient.addFollower(writerClient);
    sinkTaskClient =
        heartbeatClient.createBackgroundClient(endpoint, cluster, runtime.createRandom());
  }

  /** Returns the number of calls that all clients have made. */
  static long getRequestCount() {
    return REQUEST_COUNT.sum();
  }

  Endpoint getEndpoint() {
    return endpoint;
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Repeats a request until it is answered, or the caller is fenced. */
  void sendRequest(Supplier<Request.Builder> request, Consumer<Response> onResponse) {
    REQUEST_COUNT.increment();
    Request message = request.get().build();
    chooseClient(message)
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

  /** Follows a real worker, whose three clients retry and probe at different rates. */
  private CoordinatorClient chooseClient(Request request) {
    return switch (request.getBodyCase()) {
      case POLL_ASSIGNMENTS, BLOB_HEARTBEAT -> heartbeatClient;
      case POLL_LOG, REPORT_SINK_TASKS -> sinkTaskClient;
      default -> writerClient;
    };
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
