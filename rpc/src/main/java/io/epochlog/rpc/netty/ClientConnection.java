package io.epochlog.rpc.netty;

import com.google.common.base.Throwables;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.tls.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.handler.ssl.SslClosedEngineException;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * The calling end of a connection. It pings a silent peer and closes if that goes unanswered, so
 * that the next call replaces a half-open connection. It also closes once it has long been unused,
 * because blobs move on to other nodes.
 */
final class ClientConnection extends Connection {
  /** What Netty puts before a system error, such as "Connection refused". */
  private static final Pattern NATIVE_CALL_PREFIX =
      Pattern.compile("^\\w+\\(\\.\\.\\) failed[^:]*: ");

  private static final int HANDSHAKE_TICKS = 20;

  /** Longer than a long poll that returns once a second. */
  private static final int BUSY_PING_TICKS = 3;

  /** While calls are open, the server must hear from this side even if it sends all the time. */
  private static final int UNSENT_PING_TICKS = 10;

  /** Most connections of a large cluster are idle ones, to followers and to standby replicas. */
  private static final int IDLE_PING_TICKS = 60;

  private static final int PONG_TICKS = 6;

  /** Ten minutes by default. A writer uses each standby's connections well within that time. */
  private static final int MAX_UNUSED_TICKS = 1_200;

  private final String address;
  private final Consumer<ClientConnection> onClosed;
  private final Map<Long, OpenCall> openCalls = new LinkedHashMap<>();
  private @Nullable CompletableFuture<?> warmUp;
  private long lastCallId;
  private long lastReadNanos;
  private boolean transportReady;
  private boolean sentPayload;
  private boolean closedAsSilent;
  private boolean calledSinceRead;
  private int silentTicks;
  private int unsentTicks;
  private int unusedTicks;

  /** The ticks since an unanswered ping, or -1. */
  private int pingTicks = -1;

  private record OpenCall(
      Request.BodyCase requestType,
      OutboundMessage message,
      ScheduledTask timer,
      CompletableFuture<Reply> result) {}

  ClientConnection(EndpointContext context, String address, Consumer<ClientConnection> onClosed) {
    super(context);
    this.address = address;
    this.onClosed = onClosed;
    this.lastReadNanos = context.loop().getNanoTime();
  }

  /** Takes the payload's reference, unless it refuses the call with an {@link RpcException}. */
  CompletableFuture<Reply> startCall(Request request, ByteBuf payload, Duration timeout) {
    sentPayload |= payload.isReadable();
    long callId = ++lastCallId;
    OutboundMessage message =
        new OutboundMessage(MessageType.REQUEST, callId, request.toByteArray(), payload);
    if (message.getBodyBytes() > context.options().maxMessageBytes()) {
      throw new RpcException(
          ErrorCode.INVALID_ARGUMENT,
          WireHeader.describeOversize(message.getBodyBytes(), context.options().maxMessageBytes()));
    }
    if (!queueBudget.hasRoomFor(message.getBodyBytes())) {
      throw new RpcException(
          ErrorCode.OVERLOADED, "the send queue to " + address + " holds " + queueBudget);
    }
    if (!mayServe(request.getBodyCase())) {
      throw createWrongServerError(request.getBodyCase());
    }
    ScheduledTask timer = context.loop().schedule(timeout, () -> expireCall(callId, timeout));
    OpenCall call = new OpenCall(request.getBodyCase(), message, timer, new CompletableFuture<>());
    openCalls.put(callId, call);
    calledSinceRead = true;
    sendMessage(message);
    return call.result();
  }

  /** Returns the result of this connection's first {@code starter}. */
  CompletableFuture<?> startWarmUpOnce(Supplier<CompletableFuture<?>> starter) {
    if (warmUp == null) {
      warmUp = starter.get();
    }
    return warmUp;
  }

  void recordUse() {
    unusedTicks = 0;
  }

  boolean hasSentPayload() {
    return sentPayload;
  }

  long getSilenceNanos() {
    return context.loop().getNanoTime() - lastReadNanos;
  }

  @Override
  void handleTransportReady() {
    transportReady = true;
    if (context.tls() == null) {
      // A TLS server would otherwise wait for this side until the handshake times out.
      sendMessage(createHello());
    }
  }

  @Override
  void handleHello() {
    if (isPeerOutdated()) {
      throw createOutdatedPeerError("the server at " + address);
    }
    if (context.tls() != null) {
      // Sent earlier, it could turn the alert that rejects this certificate into a reset.
      sendMessage(createHello());
    }
    for (Map.Entry<Long, OpenCall> entry : List.copyOf(openCalls.entrySet())) {
      Request.BodyCase requestType = entry.getValue().requestType();
      if (!mayServe(requestType)) {
        failCall(entry.getKey(), createWrongServerError(requestType));
      }
    }
  }

  @Override
  boolean admitCall(WireHeader header) {
    return switch (header.type()) {
      case RESPONSE -> openCalls.containsKey(header.callId());
      case PONG -> false;
      default -> throw createUnexpectedMessageError(header);
    };
  }

  @Override
  void handleCall(WireHeader header, byte[] envelope, ByteBuf payload) throws IOException {
    Response response = Response.parseFrom(envelope);
    if (response.hasError()) {
      payload.release();
      failCall(header.callId(), new RpcException(response.getError()));
      return;
    }
    OpenCall call = openCalls.remove(header.callId());
    if (call != null) {
      call.timer().cancel();
    }
    if (call == null || !call.result().complete(new Reply(response, payload))) {
      payload.release();
    }
  }

  @Override
  public void abandonMessage(WireHeader header) {}

  @Override
  void recordRead() {
    lastReadNanos = context.loop().getNanoTime();
    silentTicks = 0;
    pingTicks = -1;
    calledSinceRead = false;
  }

  @Override
  void handleDequeued(OutboundMessage message) {
    unsentTicks = 0;
  }

  @Override
  void checkLiveness() {
    silentTicks++;
    unsentTicks++;
    if (++unusedTicks > MAX_UNUSED_TICKS && openCalls.isEmpty()) {
      close(new IOException("the connection is no longer used"));
    } else if (!isEstablished()) {
      if (silentTicks > HANDSHAKE_TICKS) {
        closeAsSilent();
      }
    } else if (pingTicks >= 0) {
      if (++pingTicks >= PONG_TICKS) {
        closeAsSilent();
      }
    } else if (unsentTicks >= (openCalls.isEmpty() ? IDLE_PING_TICKS : UNSENT_PING_TICKS)
        || (silentTicks >= BUSY_PING_TICKS && (calledSinceRead || !openCalls.isEmpty()))) {
      pingTicks = 0;
      sendMessage(new OutboundMessage(MessageType.PING, 0, NO_ENVELOPE));
    }
  }

  @Override
  void handleClosed(Throwable cause) {
    onClosed.accept(this);
    RpcException failure = convertCloseCause(cause);
    for (long callId : List.copyOf(openCalls.keySet())) {
      failCall(callId, failure);
    }
  }

  private RpcException convertCloseCause(Throwable cause) {
    Throwable rootCause = Throwables.getRootCause(cause);
    String reason =
        NATIVE_CALL_PREFIX
            .matcher(Objects.toString(rootCause.getMessage(), "the peer closed the connection"))
            .replaceFirst("");
    if (cause instanceof RpcException refusal) {
      return new RpcException(refusal.getCode(), address + ": " + reason);
    }
    if (!isEstablished() && isTlsRefusal(cause)) {
      return new RpcException(
          ErrorCode.PERMISSION_DENIED,
          "TLS with %s failed: %s; check that the 'tls' files belong to this cluster"
              .formatted(address, reason));
    }
    boolean mayRequireTls = transportReady && !isEstablished() && context.tls() == null;
    return new RpcException(
        ErrorCode.UNAVAILABLE,
        address + ": " + reason + (mayRequireTls ? "; the peer may require TLS" : ""));
  }

  /** Netty also wraps a socket error of the handshake, such as a reset, in an SSLException. */
  private static boolean isTlsRefusal(Throwable cause) {
    Throwable rootCause = Throwables.getRootCause(cause);
    if (rootCause instanceof IOException && !(rootCause instanceof SSLException)) {
      return false;
    }
    return Throwables.getCausalChain(cause).stream()
        .anyMatch(
            link -> link instanceof SSLException && !(link instanceof SslClosedEngineException));
  }

  boolean isClosedAsSilent() {
    return closedAsSilent;
  }

  private void closeAsSilent() {
    closedAsSilent = true;
    long silentMillis = context.options().tickInterval().toMillis() * silentTicks;
    close(new IOException("the peer sent nothing for " + silentMillis + " ms"));
  }

  private boolean mayServe(Request.BodyCase requestType) {
    Identity server = getPeer();
    return server == null || server.role().mayServe(requestType);
  }

  private RpcException createWrongServerError(Request.BodyCase requestType) {
    return new RpcException(
        ErrorCode.PERMISSION_DENIED,
        "the server at " + address + " is " + getPeer() + ", which may not serve " + requestType);
  }

  private void expireCall(long callId, Duration timeout) {
    failCall(
        callId,
        new RpcException(
            ErrorCode.TIMEOUT,
            "no reply from " + address + " within " + timeout.toMillis() + " ms"));
  }

  private void failCall(long callId, RpcException failure) {
    OpenCall call = openCalls.remove(callId);
    if (call != null) {
      call.timer().cancel();
      cancelMessage(call.message());
      call.result().completeExceptionally(failure);
    }
  }
}
