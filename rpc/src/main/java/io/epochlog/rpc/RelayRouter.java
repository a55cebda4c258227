package io.epochlog.rpc;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExchangeRequest;
import io.epochlog.rpc.proto.ProbeLeaderRequest;
import io.epochlog.rpc.proto.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Sends a node's periodic requests through the follower that the leader names, once a probe has
 * come back that way. At the first failure or silence, the open ones fail with {@code TIMEOUT}, so
 * that their caller repeats them directly. Confined to the endpoint's loop. See
 * journal/decisions/follower-relays.md.
 */
final class RelayRouter {
  /** Above the longest hold of a worker's heartbeat, and below the delay of a search. */
  private static final Duration EXCHANGE_TIMEOUT = Duration.ofMillis(400);

  /** For a request that the leader does not hold. */
  private static final Duration PROMPT_TIMEOUT = Duration.ofMillis(200);

  private static final Duration MAX_PROBE_DELAY = Duration.ofSeconds(4);

  /** A leader that all nodes call directly may be saturated, and needs the relays most. */
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(4);

  private static final long MAX_ALLOWANCE_NANOS = Duration.ofSeconds(3).toNanos();

  /** A relay that fails after this time is probed again as soon as after its first failure. */
  private static final Duration STABLE_DURATION = Duration.ofSeconds(10);

  private record Route(CoordinatorAddress relay, CoordinatorAddress leader) {}

  private static final class RelayedCall {
    final CompletableFuture<Reply> result = new CompletableFuture<>();
    final ExchangeRequest exchange;
    final long deadlineNanos;

    RelayedCall(ExchangeRequest exchange, long deadlineNanos) {
      this.exchange = exchange;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final Endpoint endpoint;
  private final EventLoop loop;
  private final List<CoordinatorAddress> coordinators;
  private final Duration lossTimeout;
  private final Backoff probeBackoff;
  private final Set<RelayedCall> relayedCalls = new LinkedHashSet<>();

  /** Those that no reply shows to have reached the leader, oldest first. */
  private final Queue<RelayedCall> unconfirmedCalls = new ArrayDeque<>();

  private @Nullable Route route;
  private long routeStartNanos;
  private boolean mayProbe = true;
  private long lastReplyNanos;
  private long leaderDelayNanos;
  private long probeDurationNanos;
  private boolean isCheckScheduled;

  RelayRouter(
      Endpoint endpoint,
      List<CoordinatorAddress> coordinators,
      Duration lossTimeout,
      RandomGenerator random) {
    this.endpoint = endpoint;
    this.coordinators = coordinators;
    this.lossTimeout = lossTimeout;
    loop = endpoint.getLoop();
    probeBackoff = new Backoff(Duration.ofSeconds(1), MAX_PROBE_DELAY, random);
  }

  /** Like {@link Endpoint#callUntilLost}, for a request to {@code leader}. */
  CompletableFuture<Reply> call(CoordinatorAddress leader, Request request, Duration timeout) {
    if (!request.hasExchange() && !request.hasBlobHeartbeat()) {
      return endpoint.callUntilLost(leader.rpcAddress(), request, lossTimeout, timeout);
    }
    Route current = route;
    // An inventory is large, and would delay the other nodes' calls.
    CompletableFuture<Reply> result =
        current != null
                && current.leader().equals(leader)
                && !request.getBlobHeartbeat().getFullInventory()
            ? relayCall(current, request, timeout)
            : endpoint.callUntilLost(leader.rpcAddress(), request, lossTimeout, timeout);
    return result.whenComplete(
        (reply, failure) -> {
          if (failure == null) {
            recordReply(request.getExchange(), reply.response().getExchange().getReceivedCount());
            leaderDelayNanos = Duration.ofMillis(reply.response().getLeaderDelayMs()).toNanos();
            followAdvice(leader, reply.response().getRelayId());
          }
        });
  }

  private CompletableFuture<Reply> relayCall(Route current, Request request, Duration timeout) {
    Duration replyTimeout = request.hasExchange() ? EXCHANGE_TIMEOUT : PROMPT_TIMEOUT;
    RelayedCall call =
        new RelayedCall(request.getExchange(), loop.getNanoTime() + replyTimeout.toNanos());
    relayedCalls.add(call);
    unconfirmedCalls.add(call);
    scheduleCheck();
    sendToRelay(current, request, timeout)
        .whenComplete(
            (reply, failure) -> {
              if (failure == null && relayedCalls.remove(call)) {
                call.result.complete(reply);
              } else if (failure == null) {
                reply.payload().release();
              } else if (relayedCalls.contains(call)) {
                leaveRelay();
              }
            });
    return call.result;
  }

  private void recordReply(ExchangeRequest answered, long receivedCount) {
    lastReplyNanos = loop.getNanoTime();
    unconfirmedCalls.removeIf(
        call ->
            !relayedCalls.contains(call)
                || (call.exchange.getSessionNumber() == answered.getSessionNumber()
                    && call.exchange.getSequence() < receivedCount));
  }

  /** The leader holds confirmed calls, among them a heartbeat, or the node sends one soon. */
  private long getDeadlineNanos() {
    return computeAllowanceNanos()
        + (unconfirmedCalls.isEmpty()
            ? lastReplyNanos + EXCHANGE_TIMEOUT.toNanos()
            : unconfirmedCalls.element().deadlineNanos);
  }

  /**
   * The leader's own delay is no fault of the relay, and lasts until the other nodes use theirs.
   */
  private long computeAllowanceNanos() {
    boolean isNewRoute = loop.getNanoTime() - routeStartNanos < STABLE_DURATION.toNanos();
    return Math.min(
        MAX_ALLOWANCE_NANOS, Math.max(leaderDelayNanos, isNewRoute ? 2 * probeDurationNanos : 0));
  }

  private CompletableFuture<Reply> sendToRelay(Route via, Request request, Duration timeout) {
    return endpoint.callUntilLost(
        via.relay().rpcAddress(),
        request.toBuilder().setRelayTargetId(via.leader().id().value()).build(),
        lossTimeout,
        timeout);
  }

  private void scheduleCheck() {
    if (!isCheckScheduled && !relayedCalls.isEmpty()) {
      isCheckScheduled = true;
      loop.schedule(
          Duration.ofNanos(Math.max(0, getDeadlineNanos() - loop.getNanoTime())),
          // After a pause of this process, the reply may already be in its socket.
          () -> loop.executeAfterInput(this::checkSilence));
    }
  }

  private void checkSilence() {
    isCheckScheduled = false;
    if (!relayedCalls.isEmpty() && loop.getNanoTime() - getDeadlineNanos() >= 0) {
      leaveRelay();
    }
    scheduleCheck();
  }

  private void followAdvice(CoordinatorAddress leader, String relayId) {
    if (route != null
        && !(route.leader().equals(leader) && route.relay().id().value().equals(relayId))) {
      leaveRelay();
    }
    if (route == null && mayProbe) {
      coordinators.stream()
          .filter(coordinator -> coordinator.id().value().equals(relayId))
          .findFirst()
          .ifPresent(relay -> probeRoute(new Route(relay, leader)));
    }
  }

  private void probeRoute(Route candidate) {
    mayProbe = false;
    long startNanos = loop.getNanoTime();
    Request probe =
        Request.newBuilder().setProbeLeader(ProbeLeaderRequest.getDefaultInstance()).build();
    sendToRelay(candidate, probe, PROBE_TIMEOUT)
        .whenComplete(
            (reply, failure) -> {
              if (failure == null) {
                reply.payload().release();
                route = candidate;
                routeStartNanos = loop.getNanoTime();
                probeDurationNanos = routeStartNanos - startNanos;
              } else {
                delayProbe();
              }
            });
  }

  private void leaveRelay() {
    route = null;
    if (loop.getNanoTime() - routeStartNanos > STABLE_DURATION.toNanos()) {
      probeBackoff.resetDelay();
    }
    delayProbe();
    List<RelayedCall> calls = List.copyOf(relayedCalls);
    relayedCalls.clear();
    unconfirmedCalls.clear();
    RpcException failure = new RpcException(ErrorCode.TIMEOUT, "the relay has not answered");
    calls.forEach(call -> call.result.completeExceptionally(failure));
  }

  private void delayProbe() {
    probeBackoff.scheduleRetry(loop, () -> mayProbe = true);
  }
}
