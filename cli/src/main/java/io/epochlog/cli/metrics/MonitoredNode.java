package io.epochlog.cli.metrics;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.tls.Role;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The queries that a node answers on its event loop.
 *
 * @param statusQuery describes this node; the status has an error while the node is not ready
 * @param coordinatorQuery present on a coordinator
 */
public record MonitoredNode(
    NodeId id,
    Role role,
    Supplier<CompletableFuture<NodeStatus>> statusQuery,
    Optional<Function<Request, CompletableFuture<Response>>> coordinatorQuery) {
  static final Duration QUERY_TIMEOUT = Duration.ofSeconds(2);

  /** Returns nothing if the event loop does not answer in time. */
  Optional<NodeStatus> findStatus() {
    return waitForResult(statusQuery.get());
  }

  /** Returns nothing unless this node is the leader and answers in time. */
  Optional<Response> findLeaderResponse(Request.Builder request) {
    return coordinatorQuery.flatMap(query -> waitForResult(query.apply(request.build())));
  }

  private static <T> Optional<T> waitForResult(CompletableFuture<T> result) {
    try {
      return Optional.ofNullable(Uninterruptibles.getUninterruptibly(result, QUERY_TIMEOUT));
    } catch (ExecutionException | TimeoutException _) {
      return Optional.empty();
    }
  }
}
