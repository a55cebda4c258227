package io.epochlog.rpc.exchange;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.CoordinatorClient;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExchangeAnswer;
import io.epochlog.rpc.proto.ExchangeCall;
import io.epochlog.rpc.proto.ExchangeRequest;
import io.epochlog.rpc.proto.ExchangeResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * A worker's end of the exchange. It collects the calls of all the worker's loops, sends them when
 * {@link CallDelayPolicy} says so, and keeps one exchange open so that the leader can always
 * answer. Until a heartbeat's answer shows that the coordinators accept exchanges, every call goes
 * singly. Confined to its loop, apart from {@link #createCaller}.
 */
public final class ExchangeClient {
  /** How long there may be no leader before the open calls fail. */
  private static final Duration LEADER_TIMEOUT = Duration.ofSeconds(5);

  /** Lets the calls that a reply causes travel in the exchange that replaces it. */
  private static final long REPLACEMENT_DELAY_NANOS = Duration.ofMillis(1).toNanos();

  private static final long NEVER = Long.MAX_VALUE;

  private final GuardedLoop loop;
  private final CoordinatorClient coordinator;
  private final long clientId;
  private final long startNanos;
  private final CallDelayPolicy delays = new CallDelayPolicy();
  private final Map<Long, Call> openCallsById = new LinkedHashMap<>();
  private final Queue<Long> unsentCallIds = new ArrayDeque<>();
  private final Set<Exchange> openExchanges = new HashSet<>();
  private volatile boolean enabled;
  private long lastCallId;
  private long sessionNumber = 1;
  private long nextSequence;

  /** When the next exchange is due, and when {@link #sendTimer} runs. */
  private long sendNanos = NEVER;

  private ScheduledTask sendTimer = () -> {};

  /** Creates a client that sends with {@code coordinator}, which runs on {@code loop}. */
  public ExchangeClient(GuardedLoop loop, CoordinatorClient coordinator, long clientId) {
    this.loop = loop;
    this.coordinator = coordinator;
    this.clientId = clientId;
    startNanos = loop.getNanoTime();
  }

  /**
   * Returns a caller that is confined to {@code callerLoop}. A call in an exchange has no timeout
   * of its own, because the leader answers each one.
   *
   * @param singleCaller sends the calls that travel in no exchange, on {@code callerLoop}
   */
  public CoordinatorCaller createCaller(EventLoop callerLoop, CoordinatorCaller singleCaller) {
    return new CoordinatorCaller() {
      @Override
      public CompletableFuture<Response> call(Request request, Duration timeout) {
        return routeCall(request, callerLoop, () -> singleCaller.call(request, timeout));
      }

      @Override
      public CompletableFuture<Response> poll(Request request, Duration timeout) {
        return routeCall(request, callerLoop, () -> singleCaller.poll(request, timeout));
      }
    };
  }

  private CompletableFuture<Response> routeCall(
      Request request, EventLoop callerLoop, Supplier<CompletableFuture<Response>> singleCall) {
    Call call = new Call(request, callerLoop, singleCall);
    if (enabled && ExchangeRules.isExchanged(request)) {
      loop.execute(() -> addCall(call));
    } else {
      call.sendSingly();
    }
    return call.result;
  }

  private long getElapsedNanos() {
    return loop.getNanoTime() - startNanos;
  }

  private void addCall(Call call) {
    openCallsById.put(++lastCallId, call);
    unsentCallIds.add(lastCallId);
    scheduleExchange(delays.recordCall(call.request, getElapsedNanos()));
    keepExchangeOpen();
  }

  /** The leader needs an exchange for its answers, and its silence shows only in an open one. */
  private void keepExchangeOpen() {
    if (!openCallsById.isEmpty()
        && openExchanges.stream().noneMatch(Exchange::isInCurrentSession)) {
      scheduleExchange(getElapsedNanos() + REPLACEMENT_DELAY_NANOS);
    }
  }

  private void scheduleExchange(long deadlineNanos) {
    if (deadlineNanos < sendNanos) {
      sendNanos = deadlineNanos;
      sendTimer.cancel();
      long delayNanos = deadlineNanos - getElapsedNanos();
      if (delayNanos > 0) {
        sendTimer = loop.schedule(Duration.ofNanos(delayNanos), this::sendDueExchange);
      } else {
        loop.execute(this::sendDueExchange);
      }
    }
  }

  private void sendDueExchange() {
    if (sendNanos <= getElapsedNanos() && openExchanges.size() < ExchangeRules.MAX_OPEN_COUNT) {
      Exchange exchange = new Exchange();
      openExchanges.add(exchange);
      loop.handleOutcome(
          coordinator.poll(exchange::createAttempt, LEADER_TIMEOUT),
          response -> handleReply(exchange, response.getExchange()),
          failure -> handleFailure(exchange, RpcException.convertFailure(failure)));
    }
  }

  /** Takes the unsent calls. */
  private Request createRequest() {
    ExchangeRequest.Builder request =
        ExchangeRequest.newBuilder()
            .setClientId(clientId)
            .setSessionNumber(sessionNumber)
            .setSequence(nextSequence++);
    long byteCount = 0;
    while (!unsentCallIds.isEmpty() && byteCount < ExchangeRules.MAX_MESSAGE_BYTES) {
      long callId = unsentCallIds.remove();
      Call call = openCallsById.get(callId);
      if (call != null) {
        request.addCalls(ExchangeCall.newBuilder().setCallId(callId).setRequest(call.request));
        byteCount += call.request.getSerializedSize();
      }
    }
    delays.recordExchange(getElapsedNanos());
    sendNanos = NEVER;
    sendTimer.cancel();
    if (!unsentCallIds.isEmpty()) {
      scheduleExchange(getElapsedNanos());
    }
    return Request.newBuilder().setExchange(request).build();
  }

  private void startSession() {
    sessionNumber++;
    nextSequence = 0;
    unsentCallIds.clear();
    unsentCallIds.addAll(openCallsById.keySet());
  }

  /** An answer counts even if its session has ended, because every call is idempotent. */
  private void handleReply(Exchange exchange, ExchangeResponse reply) {
    openExchanges.remove(exchange);
    delays.setMaxDelayMillis(reply.getMaxCallDelayMs());
    for (ExchangeAnswer answer : reply.getAnswersList()) {
      Call call = openCallsById.remove(answer.getCallId());
      if (call != null) {
        delays.recordAnswer(call.request, answer.getResponse(), getElapsedNanos());
        call.callerLoop.execute(() -> call.handleAnswer(answer.getResponse()));
      }
    }
    if (reply.getSessionLost() && exchange.isInCurrentSession()) {
      startSession();
    }
    keepExchangeOpen();
    sendDueExchange();
  }

  /** An error other than a timeout comes from a coordinator that serves no exchange. */
  private void handleFailure(Exchange exchange, RpcException failure) {
    openExchanges.remove(exchange);
    boolean isRefused = failure.getCode() != ErrorCode.TIMEOUT;
    if (isRefused) {
      enabled = false;
    }
    List<Call> calls = List.copyOf(openCallsById.values());
    openCallsById.clear();
    delays.clearBarriers();
    startSession();
    sendNanos = NEVER;
    for (Call call : calls) {
      call.callerLoop.execute(
          isRefused ? call::sendSingly : () -> call.result.completeExceptionally(failure));
    }
  }

  /** One open exchange. */
  private final class Exchange {
    /** The session of the last attempt, or 0. */
    private long attemptSessionNumber;

    boolean isInCurrentSession() {
      return attemptSessionNumber == sessionNumber;
    }

    /** A second attempt shows that the first, its reply or its leader is lost. */
    Request createAttempt() {
      if (isInCurrentSession()) {
        startSession();
      }
      attemptSessionNumber = sessionNumber;
      return createRequest();
    }
  }

  /** One call. Its methods run on {@link #callerLoop}. */
  private final class Call {
    final Request request;
    final EventLoop callerLoop;
    final CompletableFuture<Response> result = new CompletableFuture<>();
    private final Supplier<CompletableFuture<Response>> singleCall;

    Call(Request request, EventLoop callerLoop, Supplier<CompletableFuture<Response>> singleCall) {
      this.request = request;
      this.callerLoop = callerLoop;
      this.singleCall = singleCall;
    }

    /** A single call repeats what the leader could not answer yet, within the caller's timeout. */
    void handleAnswer(Response response) {
      if (!response.hasError()) {
        result.complete(response);
        return;
      }
      switch (response.getError().getCode()) {
        case NOT_LEADER, UNAVAILABLE, OVERLOADED -> sendSingly();
        default -> result.completeExceptionally(new RpcException(response.getError()));
      }
    }

    void sendSingly() {
      singleCall
          .get()
          .whenComplete(
              (response, failure) -> {
                if (failure != null) {
                  result.completeExceptionally(failure);
                  return;
                }
                if (response.getAcceptsExchanges()) {
                  enabled = true;
                }
                result.complete(response);
              });
    }
  }
}
