package io.epochlog.rpc.exchange;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExchangeAnswer;
import io.epochlog.rpc.proto.ExchangeCall;
import io.epochlog.rpc.proto.ExchangeRequest;
import io.epochlog.rpc.proto.ExchangeResponse;
import io.epochlog.rpc.proto.Request;
import io.netty.buffer.ByteBuf;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * A follower's end of a relay. It forwards the periodic requests of many nodes to the leader in
 * batches, as the calls of one exchange session. It repeats nothing and searches for no leader:
 * after any failure, the nodes send their requests directly. Confined to the endpoint's loop.
 */
public final class RelayForwarder implements RequestHandler {
  /** The least time between two batches. Each costs the leader's machine a round trip. */
  private static final long BATCH_INTERVAL_NANOS = Duration.ofMillis(8).toNanos();

  /** No checkpoint waits for a blob node's heartbeat, so it waits this long for a batch. */
  private static final long HEARTBEAT_DELAY_NANOS = Duration.ofMillis(30).toNanos();

  private static final Duration LOSS_TIMEOUT = Duration.ofSeconds(1);

  /** Every node has left the relay long before. */
  private static final Duration BATCH_TIMEOUT = Duration.ofSeconds(5);

  private final Endpoint endpoint;
  private final EventLoop loop;
  private final ClusterConfig cluster;
  private final long clientId;
  private final RequestHandler handler;
  private @Nullable Session session;
  private long lastSessionNumber;

  /** Creates a forwarder that passes the requests for its own coordinator to {@code handler}. */
  public RelayForwarder(
      Endpoint endpoint, ClusterConfig cluster, long clientId, RequestHandler handler) {
    this.endpoint = endpoint;
    this.cluster = cluster;
    this.clientId = clientId;
    this.handler = handler;
    loop = endpoint.getLoop();
  }

  @Override
  public CompletableFuture<Reply> handleRequest(Request request, ByteBuf payload) {
    String leaderId = request.getRelayTargetId();
    if (leaderId.isEmpty()) {
      return handler.handleRequest(request, payload);
    }
    payload.release();
    if (!ExchangeRules.isRelayed(request)) {
      throw new RpcException(
          ErrorCode.PERMISSION_DENIED,
          "a relay may not carry this " + request.getBodyCase() + " request");
    }
    if (session == null || !session.leader.id().value().equals(leaderId)) {
      CoordinatorAddress leader =
          cluster.coordinators().stream()
              .filter(coordinator -> coordinator.id().value().equals(leaderId))
              .findFirst()
              .orElseThrow(
                  () ->
                      new RpcException(
                          ErrorCode.INVALID_ARGUMENT, leaderId + " is not a coordinator"));
      if (session != null) {
        session.close();
      }
      session = new Session(leader, ++lastSessionNumber);
    }
    return session.addCall(request);
  }

  private final class Session {
    private final CoordinatorAddress leader;
    private final long number;
    private final Map<Long, CompletableFuture<Reply>> openCallsById = new LinkedHashMap<>();
    private final Queue<ExchangeCall> unsentCalls = new ArrayDeque<>();
    private @Nullable ScheduledTask timer;
    private long lastCallId;
    private long nextSequence;
    private int openBatchCount;
    private boolean hasUrgentCall;
    private long nextBatchNanos = loop.getNanoTime();

    Session(CoordinatorAddress leader, long number) {
      this.leader = leader;
      this.number = number;
    }

    CompletableFuture<Reply> addCall(Request request) {
      CompletableFuture<Reply> result = new CompletableFuture<>();
      openCallsById.put(++lastCallId, result);
      unsentCalls.add(ExchangeCall.newBuilder().setCallId(lastCallId).setRequest(request).build());
      if (!hasUrgentCall && !request.hasBlobHeartbeat()) {
        hasUrgentCall = true;
        cancelTimer();
      }
      scheduleBatch();
      return result;
    }

    /** The leader needs an open batch for its answers. */
    private void scheduleBatch() {
      if (timer == null
          && openBatchCount < ExchangeRules.MAX_OPEN_COUNT
          && (!unsentCalls.isEmpty() || (openBatchCount == 0 && !openCallsById.isEmpty()))) {
        long delayNanos =
            hasUrgentCall ? nextBatchNanos - loop.getNanoTime() : HEARTBEAT_DELAY_NANOS;
        timer =
            loop.schedule(
                Duration.ofNanos(openBatchCount == 0 ? 0 : Math.max(0, delayNanos)),
                this::sendBatch);
      }
    }

    private void sendBatch() {
      timer = null;
      nextBatchNanos = loop.getNanoTime() + BATCH_INTERVAL_NANOS;
      ExchangeRequest.Builder batch =
          ExchangeRequest.newBuilder()
              .setClientId(clientId)
              .setSessionNumber(number)
              .setSequence(nextSequence++);
      long byteCount = 0;
      while (!unsentCalls.isEmpty() && byteCount < ExchangeRules.MAX_MESSAGE_BYTES) {
        byteCount += unsentCalls.element().getSerializedSize();
        batch.addCalls(unsentCalls.remove());
      }
      hasUrgentCall = !unsentCalls.isEmpty();
      openBatchCount++;
      endpoint
          .callUntilLost(
              leader.rpcAddress(),
              Request.newBuilder().setRelay(batch).build(),
              LOSS_TIMEOUT,
              BATCH_TIMEOUT)
          .whenComplete(
              (reply, failure) -> {
                if (failure == null) {
                  reply.payload().release();
                  handleReply(reply.response().getExchange());
                } else {
                  close();
                }
              });
      scheduleBatch();
    }

    private void handleReply(ExchangeResponse reply) {
      if (--openBatchCount == 0) {
        cancelTimer();
      }
      if (reply.getSessionLost()) {
        close();
      }
      for (ExchangeAnswer answer : reply.getAnswersList()) {
        CompletableFuture<Reply> call = openCallsById.remove(answer.getCallId());
        if (call != null && answer.getResponse().hasError()) {
          call.completeExceptionally(new RpcException(answer.getResponse().getError()));
        } else if (call != null) {
          call.complete(new Reply(answer.getResponse()));
        }
      }
      scheduleBatch();
    }

    private void cancelTimer() {
      if (timer != null) {
        timer.cancel();
        timer = null;
      }
    }

    void close() {
      if (equals(session)) {
        session = null;
      }
      cancelTimer();
      unsentCalls.clear();
      List<CompletableFuture<Reply>> calls = List.copyOf(openCallsById.values());
      openCallsById.clear();
      RpcException failure =
          new RpcException(ErrorCode.UNAVAILABLE, "the relay to " + leader.id() + " has ended");
      calls.forEach(call -> call.completeExceptionally(failure));
    }
  }
}
