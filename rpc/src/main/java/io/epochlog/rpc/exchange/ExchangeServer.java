package io.epochlog.rpc.exchange;

import com.google.common.collect.Lists;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ExchangeAnswer;
import io.epochlog.rpc.proto.ExchangeCall;
import io.epochlog.rpc.proto.ExchangeRequest;
import io.epochlog.rpc.proto.ExchangeResponse;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's end of the exchange. It passes each call to the handler as if it had come singly,
 * and returns the answers in the oldest exchange that it holds. The batches of a {@link
 * RelayForwarder} are a session too, whose calls are other nodes' requests. Confined to its loop.
 */
public final class ExchangeServer implements RequestHandler {
  /** What the exchange needs of a coordinator, apart from the answers to calls. */
  public interface Host {
    /** Returns whether every coordinator serves exchanges, and always will. */
    boolean acceptsExchanges();

    /** Throws the error {@code NOT_LEADER} unless this coordinator leads. */
    void requireLeadership();

    /** Counts a heartbeat of the worker {@code workerId}, if this coordinator leads. */
    void recordExchange(String workerId);

    /** Answers the held heartbeat of a worker now, if it is soon due. */
    void releaseHeartbeatEarly(String workerId);

    /** Returns how long a call may wait for a report, and a report's answer for the commit. */
    Duration getMaxCallDelay();

    /** Names the follower that should relay for the node with {@code nodeHash}, if one should. */
    Response.Builder addRelay(int nodeHash, Response.Builder response);
  }

  private static final Logger LOG = LoggerFactory.getLogger(ExchangeServer.class);

  /** Far more than the time between a live worker's heartbeats. */
  private static final Duration SESSION_TIMEOUT = Duration.ofSeconds(30);

  /** Two more reports, which force a reply, fit into this time at an interval of 100 ms. */
  private static final long MIN_PLANNED_MICROS = 150_000;

  /** Further batches usually force a relay's reply within this time. */
  private static final Duration MAX_RELAY_ANSWER_DELAY = Duration.ofMillis(50);

  /** A relay with workers sends batches far more often. */
  private static final Duration RELAY_CHECK_INTERVAL = Duration.ofMillis(100);

  /**
   * The checks for which a silent relay excuses its workers, who leave it after 400 ms and the
   * leader's delay.
   */
  private static final int MIN_EXCUSED_CHECK_COUNT = 4;

  private record Answer(long callId, Response response, long createdNanos) {}

  private final EventLoop loop;
  private final Host host;
  private final RequestHandler handler;
  private final Map<Long, Session> sessionsByClientId = new LinkedHashMap<>();
  private final Queue<Session> dueSessions = new ArrayDeque<>();
  private boolean isSweepScheduled;

  /** Creates a server that passes calls, and requests that are no exchange, to {@code handler}. */
  public ExchangeServer(EventLoop loop, Host host, RequestHandler handler) {
    this.loop = loop;
    this.host = host;
    this.handler = handler;
  }

  @Override
  public CompletableFuture<Reply> handleRequest(Request request, ByteBuf payload) {
    if (request.hasRelay()) {
      payload.release();
      return handleExchange(request.getRelay(), /* isRelay= */ true, null);
    }
    return routeRequest(request, payload, null);
  }

  private CompletableFuture<Reply> routeRequest(
      Request request, ByteBuf payload, @Nullable Session relay) {
    if (request.hasExchange()) {
      payload.release();
      return handleExchange(request.getExchange(), /* isRelay= */ false, relay);
    }
    if (relay != null && request.hasProbeLeader()) {
      return CompletableFuture.completedFuture(
          new Reply(Response.newBuilder().setEmpty(Empty.getDefaultInstance()).build()));
    }
    CompletableFuture<Reply> reply = handler.handleRequest(request, payload);
    return switch (request.getBodyCase()) {
      case POLL_ASSIGNMENTS -> reply.thenApply(this::offerExchanges);
      case BLOB_HEARTBEAT ->
          reply.thenApply(
              answer -> offerRelay(answer, request.getBlobHeartbeat().getNode().getNodeId()));
      default -> reply;
    };
  }

  private Reply offerRelay(Reply reply, String nodeId) {
    return new Reply(
        host.addRelay(nodeId.hashCode(), reply.response().toBuilder()).build(), reply.payload());
  }

  private Reply offerExchanges(Reply reply) {
    return new Reply(
        reply.response().toBuilder().setAcceptsExchanges(host.acceptsExchanges()).build(),
        reply.payload());
  }

  private CompletableFuture<Reply> handleExchange(
      ExchangeRequest exchange, boolean isRelay, @Nullable Session relay) {
    host.requireLeadership();
    for (ExchangeCall call : exchange.getCallsList()) {
      if (!(isRelay
          ? ExchangeRules.isRelayed(call.getRequest())
          : ExchangeRules.isExchanged(call.getRequest()))) {
        throw new RpcException(
            ErrorCode.PERMISSION_DENIED,
            "an exchange may not carry this " + call.getRequest().getBodyCase() + " request");
      }
    }
    Session session = sessionsByClientId.get(exchange.getClientId());
    if (exchange.getSequence() == 0
        && (session == null || exchange.getSessionNumber() > session.number)) {
      if (session != null) {
        session.close(null);
      }
      session = new Session(exchange.getClientId(), exchange.getSessionNumber(), isRelay);
      sessionsByClientId.put(exchange.getClientId(), session);
      scheduleSweep();
    }
    return session != null
            && exchange.getSessionNumber() == session.number
            && exchange.getSequence() == session.nextSequence
        ? session.addExchange(exchange.getCallsList(), relay)
        : CompletableFuture.completedFuture(createLostSessionReply());
  }

  private static Reply createLostSessionReply() {
    return new Reply(
        Response.newBuilder()
            .setExchange(ExchangeResponse.newBuilder().setSessionLost(true))
            .build());
  }

  /**
   * Each reply is a task of its own, so the transport has written the earlier ones when the age of
   * an answer is measured.
   */
  private void sendNextReply() {
    dueSessions.element().sendReply();
    dueSessions.remove();
    if (!dueSessions.isEmpty()) {
      loop.execute(this::sendNextReply);
    }
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !sessionsByClientId.isEmpty()) {
      isSweepScheduled = true;
      loop.schedule(SESSION_TIMEOUT, this::closeIdleSessions);
    }
  }

  private void closeIdleSessions() {
    for (Session session : List.copyOf(sessionsByClientId.values())) {
      if (session.nextSequence == session.sweptSequence) {
        session.close(null);
      }
      session.sweptSequence = session.nextSequence;
    }
    isSweepScheduled = false;
    scheduleSweep();
  }

  /** A writer counts the delays of its barriers from the arrival of the answer. */
  private static Response subtractAge(Response response, long ageNanos) {
    if (!response.hasPollWriter()) {
      return response;
    }
    PollWriterResponse poll = response.getPollWriter();
    Iterable<Long> earlierDelaysMicros =
        Lists.transform(
            poll.getEarlierBarrierDelaysUsList(), micros -> Math.max(0, micros - ageNanos / 1_000));
    return response.toBuilder()
        .setPollWriter(
            poll.toBuilder()
                .setClockUs(poll.getClockUs() + ageNanos / 1_000)
                .clearEarlierBarrierDelaysUs()
                .addAllEarlierBarrierDelaysUs(earlierDelaysMicros)
                .setBarrierDelayUs(Math.max(0, poll.getBarrierDelayUs() - ageNanos / 1_000))
                .setNextBarrierInMs(Math.max(0, poll.getNextBarrierInMs() - ageNanos / 1_000_000)))
        .build();
  }

  /** Returns whether the caller of {@code poll} has a distant barrier even without this answer. */
  private static boolean hasPlannedBarriers(PollWriterRequest poll, PollWriterResponse response) {
    long index =
        poll.getBarrierEpoch()
            - (response.getBarrierEpoch() - response.getEarlierBarrierDelaysUsCount());
    return !poll.getBackpressured()
        && index >= 0
        && index < response.getEarlierBarrierDelaysUsCount()
        && response.getEarlierBarrierDelaysUs((int) index) >= MIN_PLANNED_MICROS;
  }

  /** The exchanges of one worker or relay since it last had to repeat its calls. */
  private final class Session {
    private final long clientId;
    private final long number;
    private final boolean isRelay;
    private final Queue<CompletableFuture<Reply>> heldExchanges = new ArrayDeque<>();
    private final Queue<Answer> answers = new ArrayDeque<>();

    /** Empty unless the leader has accepted the last heartbeat. */
    private String workerId = "";

    /** The relay of the worker's last exchange. */
    private @Nullable Session relay;

    private boolean isRelayCheckScheduled;
    private long sentDelayMillis;
    private Duration maxDelay = Duration.ZERO;
    private long nextSequence;
    private long sweptSequence;
    private @Nullable ScheduledTask answerTimer;
    private boolean isReplyDue;
    private boolean isQueued;
    private boolean closed;

    Session(long clientId, long number, boolean isRelay) {
      this.isRelay = isRelay;
      this.clientId = clientId;
      this.number = number;
    }

    /** Checkpoint reports go first, so that no other call delays a commit. */
    CompletableFuture<Reply> addExchange(List<ExchangeCall> calls, @Nullable Session via) {
      nextSequence++;
      relay = via;
      maxDelay = isRelay ? MAX_RELAY_ANSWER_DELAY : host.getMaxCallDelay();
      if (isRelay && !isRelayCheckScheduled) {
        isRelayCheckScheduled = true;
        scheduleRelayCheck(0);
      }
      if (!workerId.isEmpty()) {
        host.recordExchange(workerId);
      }
      CompletableFuture<Reply> exchange = new CompletableFuture<>();
      heldExchanges.add(exchange);
      boolean hasCheckpointReport = false;
      for (ExchangeCall call : calls) {
        if (ExchangeRules.isCheckpointReport(call.getRequest())) {
          hasCheckpointReport = true;
          startCall(call, /* mayDelayAnswer= */ true);
        }
      }
      for (ExchangeCall call : calls) {
        if (!ExchangeRules.isCheckpointReport(call.getRequest())) {
          startCall(
              call,
              call.getRequest().hasBlobHeartbeat()
                  || (hasCheckpointReport && call.getRequest().hasReportSinkTasks()));
        }
      }
      if (isReplyDue || heldExchanges.size() > ExchangeRules.MAX_HELD_COUNT) {
        queueReply();
      }
      return exchange;
    }

    /** The silence of a relay is not that of its workers. */
    private void scheduleRelayCheck(int silentCheckCount) {
      long sequence = nextSequence;
      loop.schedule(
          RELAY_CHECK_INTERVAL,
          () -> {
            if (nextSequence > sequence) {
              scheduleRelayCheck(0);
            } else if (silentCheckCount
                < MIN_EXCUSED_CHECK_COUNT + sentDelayMillis / RELAY_CHECK_INTERVAL.toMillis()) {
              sessionsByClientId.values().stream()
                  .filter(session -> equals(session.relay) && !session.workerId.isEmpty())
                  .forEach(session -> host.recordExchange(session.workerId));
              scheduleRelayCheck(silentCheckCount + 1);
            } else {
              isRelayCheckScheduled = false;
            }
          });
    }

    private void startCall(ExchangeCall call, boolean mayDelayAnswer) {
      Request request = call.getRequest();
      CompletableFuture<Reply> answer;
      try {
        answer =
            isRelay
                ? routeRequest(request, Unpooled.EMPTY_BUFFER, this)
                : handler.handleRequest(request, Unpooled.EMPTY_BUFFER);
      } catch (RuntimeException failure) {
        answer = CompletableFuture.failedFuture(failure);
      }
      // Such a poll has waited for a report while a commit planned one more barrier.
      boolean isWriterPollAnswered = request.hasPollWriter() && answer.isDone() && nextSequence > 1;
      answer.whenComplete(
          (reply, failure) -> {
            if (request.hasPollAssignments()) {
              workerId =
                  failure == null ? request.getPollAssignments().getWorker().getNodeId() : "";
            }
            if (failure == null) {
              addAnswer(
                  call.getCallId(),
                  reply.response(),
                  mayDelayAnswer
                      || (isWriterPollAnswered
                          && hasPlannedBarriers(
                              request.getPollWriter(), reply.response().getPollWriter())));
            } else {
              addFailure(call, failure);
            }
          });
    }

    /** Only a heartbeat's error shows that the worker must search for the leader. */
    private void addFailure(ExchangeCall call, Throwable failure) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (!(cause instanceof RpcException)) {
        LOG.error("A {} request failed", call.getRequest().getBodyCase(), failure);
      }
      RpcException error = RpcException.convertFailure(failure);
      if (error.getCode() == ErrorCode.NOT_LEADER && call.getRequest().hasPollAssignments()) {
        close(error);
      } else {
        Response response = Response.newBuilder().setError(error.getError()).build();
        addAnswer(call.getCallId(), response, /* mayDelay= */ false);
      }
    }

    private void addAnswer(long callId, Response response, boolean mayDelay) {
      if (closed) {
        return;
      }
      answers.add(new Answer(callId, response, loop.getNanoTime()));
      if (!mayDelay) {
        queueReply();
      } else if (answerTimer == null) {
        answerTimer = loop.schedule(maxDelay, this::queueReply);
      }
    }

    private void queueReply() {
      isReplyDue = true;
      if (!isQueued && !heldExchanges.isEmpty()) {
        isQueued = true;
        if (dueSessions.isEmpty()) {
          loop.execute(ExchangeServer.this::sendNextReply);
        }
        dueSessions.add(this);
      }
    }

    void sendReply() {
      try {
        host.requireLeadership();
      } catch (RpcException deposed) {
        close(deposed);
      }
      if (!closed) {
        host.releaseHeartbeatEarly(workerId);
      }
      if (closed) {
        return;
      }
      Reply reply = new Reply(takeAnswers());
      sentDelayMillis = reply.response().getLeaderDelayMs();
      if (answerTimer != null) {
        answerTimer.cancel();
        answerTimer = null;
      }
      isQueued = false;
      isReplyDue = false;
      heldExchanges.remove().complete(reply);
      if (!answers.isEmpty() || heldExchanges.size() > ExchangeRules.MAX_HELD_COUNT) {
        queueReply();
      }
    }

    private Response takeAnswers() {
      Response.Builder response = host.addRelay(Long.hashCode(clientId), Response.newBuilder());
      ExchangeResponse.Builder exchange =
          ExchangeResponse.newBuilder()
              .setReceivedCount(nextSequence)
              .setMaxCallDelayMs((int) maxDelay.toMillis());
      long byteCount = 0;
      while (!answers.isEmpty() && byteCount < ExchangeRules.MAX_MESSAGE_BYTES) {
        Answer answer = answers.remove();
        Response body = subtractAge(answer.response(), loop.getNanoTime() - answer.createdNanos());
        exchange.addAnswers(
            ExchangeAnswer.newBuilder().setCallId(answer.callId()).setResponse(body));
        byteCount += body.getSerializedSize();
        if (body.getSurveyNumber() != 0) {
          response.setSurveyNumber(body.getSurveyNumber());
        }
      }
      return response.setExchange(exchange).build();
    }

    /** Ends the held exchanges with {@code failure}, or else as those of a lost session. */
    void close(@Nullable RpcException failure) {
      closed = true;
      sessionsByClientId.remove(clientId, this);
      while (!heldExchanges.isEmpty()) {
        if (failure == null) {
          heldExchanges.remove().complete(createLostSessionReply());
        } else {
          heldExchanges.remove().completeExceptionally(failure);
        }
      }
    }
  }
}
