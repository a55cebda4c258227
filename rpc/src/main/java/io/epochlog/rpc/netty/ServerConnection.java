package io.epochlog.rpc.netty;

import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.Reply;
import io.epochlog.rpc.RequestHandler;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.tls.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The serving end of a connection: admits, authorizes and answers requests. */
final class ServerConnection extends Connection {
  private static final Logger LOG = LoggerFactory.getLogger(ServerConnection.class);

  /** Three times an idle client's ping interval. */
  private static final int IDLE_TICKS = 180;

  /**
   * Three times a calling client's ping interval. A frozen peer holds memory no longer than this.
   */
  private static final int BUSY_TICKS = 30;

  private final Channel channel;
  private final RequestHandler handler;
  private final Consumer<ServerConnection> onClosed;
  private int idleTicks;

  /** The open requests and the unsent replies. */
  private int heldMessageCount;

  /** The requests with a payload that are being received or handled. */
  private int payloadRequestCount;

  private boolean keepaliveScheduled;

  ServerConnection(
      EndpointContext context,
      Channel channel,
      RequestHandler handler,
      Consumer<ServerConnection> onClosed) {
    super(context);
    this.channel = channel;
    this.handler = handler;
    this.onClosed = onClosed;
  }

  @Override
  void handleTransportReady() {
    queueReply(createHello());
  }

  @Override
  void handleHello() {}

  @Override
  boolean admitCall(WireHeader header) {
    if (header.type() == MessageType.PING) {
      sendPong();
      return false;
    }
    if (header.type() != MessageType.REQUEST) {
      throw createUnexpectedMessageError(header);
    }
    ByteBudget budget = context.requestBudget();
    if (!budget.hasRoomFor(header.getBodyBytes())) {
      sendError(header, ErrorCode.OVERLOADED, "the server's open requests hold " + budget);
      return false;
    }
    budget.addMessage(header.getBodyBytes());
    heldMessageCount++;
    if (header.payloadBytes() > 0) {
      payloadRequestCount++;
      scheduleKeepalive();
    }
    return true;
  }

  private void releaseRequest(WireHeader header) {
    context.requestBudget().removeMessage(header.getBodyBytes());
    heldMessageCount--;
    if (header.payloadBytes() > 0) {
      payloadRequestCount--;
    }
  }

  /**
   * The server sends keepalives unasked, because a ping would wait behind the client's payloads.
   */
  private void scheduleKeepalive() {
    if (!keepaliveScheduled) {
      keepaliveScheduled = true;
      context.loop().schedule(Endpoint.KEEPALIVE_INTERVAL, this::sendKeepalive);
    }
  }

  private void sendKeepalive() {
    keepaliveScheduled = false;
    if (payloadRequestCount > 0 && !isClosed()) {
      sendPong();
      scheduleKeepalive();
    }
  }

  private void sendPong() {
    queueReply(new OutboundMessage(MessageType.PONG, 0, NO_ENVELOPE));
  }

  @Override
  public void abandonMessage(WireHeader header) {
    if (header.type() == MessageType.REQUEST) {
      releaseRequest(header);
    }
  }

  @Override
  void handleCall(WireHeader header, byte[] envelope, ByteBuf payload) throws IOException {
    Request request;
    try {
      request = Request.parseFrom(envelope);
    } catch (IOException e) {
      abandonMessage(header);
      throw e;
    }
    CompletableFuture<Reply> result;
    try {
      authorizeRequest(request, payload);
      result =
          request.hasWarmUp() ? discardPayload(payload) : handler.handleRequest(request, payload);
    } catch (RuntimeException | OutOfMemoryError e) {
      result = CompletableFuture.failedFuture(e);
    }
    result.whenComplete(
        (reply, failure) -> {
          if (context.nettyLoop().inEventLoop()) {
            finishRequest(header, reply, failure);
          } else {
            context.loop().execute(() -> finishRequest(header, reply, failure));
          }
        });
  }

  private static CompletableFuture<Reply> discardPayload(ByteBuf payload) {
    payload.release();
    return CompletableFuture.completedFuture(new Reply(Response.getDefaultInstance()));
  }

  private void authorizeRequest(Request request, ByteBuf payload) {
    Identity client = getPeer();
    if (request.getBodyCase() == Request.BodyCase.BODY_NOT_SET) {
      payload.release();
      throw new RpcException(
          ErrorCode.INVALID_ARGUMENT, "unknown request type; the server may be an older version");
    }
    if (isPeerOutdated()) {
      payload.release();
      throw createOutdatedPeerError("the sender of " + request.getBodyCase());
    }
    if (client != null && !client.role().maySend(request.getBodyCase())) {
      payload.release();
      throw new RpcException(
          ErrorCode.PERMISSION_DENIED, client + " may not send " + request.getBodyCase());
    }
  }

  private void finishRequest(WireHeader request, Reply reply, @Nullable Throwable failure) {
    releaseRequest(request);
    if (failure != null) {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
      if (!(cause instanceof RpcException)) {
        LOG.error("A request from {} failed", channel.remoteAddress(), failure);
      }
      sendError(request, RpcException.convertFailure(failure));
      return;
    }
    OutboundMessage message =
        new OutboundMessage(
            MessageType.RESPONSE,
            request.callId(),
            reply.response().toByteArray(),
            reply.payload());
    long bodyBytes = message.getBodyBytes();
    if (bodyBytes > getMaxMessageBytes()) {
      message.releasePayload();
      sendError(
          request,
          ErrorCode.INTERNAL,
          WireHeader.describeOversize(bodyBytes, getMaxMessageBytes()));
    } else if (!message.isUrgent() && !context.replyBudget().hasRoomFor(bodyBytes)) {
      message.releasePayload();
      sendError(
          request,
          ErrorCode.OVERLOADED,
          "the server's unsent replies hold " + context.replyBudget());
    } else {
      queueReply(message);
    }
  }

  private void sendError(WireHeader request, ErrorCode code, String message) {
    sendError(request, new RpcException(code, message));
  }

  private void sendError(WireHeader request, RpcException failure) {
    byte[] envelope = Response.newBuilder().setError(failure.getError()).build().toByteArray();
    queueReply(new OutboundMessage(MessageType.RESPONSE, request.callId(), envelope));
  }

  private void queueReply(OutboundMessage message) {
    context.replyBudget().addMessage(message.getBodyBytes());
    heldMessageCount++;
    sendMessage(message);
    if (queueBudget.isExceeded()) {
      channel.config().setAutoRead(false);
    }
  }

  @Override
  void handleDequeued(OutboundMessage message) {
    context.replyBudget().removeMessage(message.getBodyBytes());
    heldMessageCount--;
    if (!channel.config().isAutoRead() && !isClosed()) {
      // Pings are not being read, so this is the only sign of life.
      idleTicks = 0;
      channel.config().setAutoRead(!queueBudget.isExceeded());
    }
  }

  @Override
  void recordRead() {
    idleTicks = 0;
  }

  @Override
  void checkLiveness() {
    if (++idleTicks > (heldMessageCount > 0 || !isEstablished() ? BUSY_TICKS : IDLE_TICKS)) {
      close(new IOException("the peer is silent"));
    }
  }

  @Override
  void handleClosed(Throwable cause) {
    onClosed.accept(this);
    if (cause instanceof IOException && !(cause instanceof SSLException)) {
      LOG.debug("The connection from {} ended: {}", channel.remoteAddress(), cause.toString());
    } else {
      LOG.warn("Closed the connection from {}: {}", channel.remoteAddress(), cause.toString());
    }
  }
}
