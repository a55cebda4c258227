package io.epochlog.rpc.netty;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.tls.Identity;
import io.netty.buffer.ByteBuf;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.IOException;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What both ends of a connection do: the handshake, reading messages, and writing them only as fast
 * as the socket takes them. Confined to the endpoint's loop.
 */
abstract class Connection extends ChannelInboundHandlerAdapter implements MessageDecoder.Listener {
  static final byte[] NO_ENVELOPE = new byte[0];

  /**
   * A hello carries this as its call id, which releases before 0.3.0 left 0. Later differences
   * between releases are governed by the feature level.
   */
  static final long NODE_PROTOCOL_VERSION = 1;

  private static final int MAX_HELLO_BYTES = 1024;
  private static final int READS_PER_POLL = 4;
  private static final int MAX_TLS_READ_BYTES = 256 * 1024;

  /** How much one connection writes before the loop serves the others. */
  private static final int WRITE_QUANTUM_BYTES = 2 * OutboundMessage.FRAGMENT_BYTES;

  final EndpointContext context;
  final ByteBudget queueBudget;
  private final MessageDecoder decoder;
  private final Queue<OutboundMessage> urgentQueue = new ArrayDeque<>();
  private final Queue<OutboundMessage> orderedQueue = new ArrayDeque<>();
  private @Nullable Channel channel;
  private @Nullable ReceiveThreshold receiveThreshold;
  private @Nullable Identity peer;
  private long peerProtocolVersion;
  private boolean established;
  private boolean writeScheduled;
  private boolean closed;

  @SuppressWarnings("this-escape") // The decoder calls nothing before it is given bytes.
  Connection(EndpointContext context) {
    this.context = context;
    this.queueBudget = new ByteBudget(context.options().maxConnectionQueueBytes());
    this.decoder = new MessageDecoder(context.allocator(), this);
  }

  /** Called when the socket, and TLS if it is used, are ready. */
  abstract void handleTransportReady();

  /** Called when the peer's hello has been accepted. */
  abstract void handleHello();

  /** Returns whether to receive a message that follows the hello. */
  abstract boolean admitCall(WireHeader header);

  /** Takes a message that follows the hello. */
  abstract void handleCall(WireHeader header, byte[] envelope, ByteBuf payload) throws IOException;

  /** Called when bytes arrive. */
  abstract void recordRead();

  /** Called when a message has left the queue, written or not. */
  abstract void handleDequeued(OutboundMessage message);

  /** Called once, when the connection closes. */
  abstract void handleClosed(Throwable cause);

  /** Called once in each tick interval. Counting ticks makes this process's own pauses harmless. */
  abstract void checkLiveness();

  final void attachChannel(Channel newChannel, @Nullable SslHandler tls) {
    channel = newChannel;
    receiveThreshold = new ReceiveThreshold(newChannel);
    if (tls == null) {
      newChannel
          .config()
          .setRecvByteBufAllocator(
              new DirectReadAllocator(decoder).maxMessagesPerRead(READS_PER_POLL));
    } else {
      newChannel
          .config()
          .setRecvByteBufAllocator(
              new AdaptiveRecvByteBufAllocator(512, 4096, MAX_TLS_READ_BYTES)
                  .maxMessagesPerRead(READS_PER_POLL));
      if (tls instanceof BulkTlsHandler bulkTls) {
        bulkTls.setReadTargets(decoder::createReadTarget);
      }
      newChannel.pipeline().addLast(tls);
    }
    newChannel.pipeline().addLast(this);
  }

  /** Returns the peer's certificate subject, or null on a plaintext connection. */
  final @Nullable Identity getPeer() {
    return peer;
  }

  final boolean isEstablished() {
    return established;
  }

  final boolean isClosed() {
    return closed;
  }

  /** Returns whether the peer, whose hello has been accepted, runs a release before 0.3.0. */
  final boolean isPeerOutdated() {
    return peerProtocolVersion < NODE_PROTOCOL_VERSION;
  }

  static RpcException createOutdatedPeerError(String peerName) {
    return new RpcException(
        ErrorCode.PERMISSION_DENIED,
        peerName
            + " runs a release of epochlog before 0.3.0, which this release does not support; upgrade it (docs/upgrading.md)");
  }

  final OutboundMessage createHello() {
    return new OutboundMessage(
        MessageType.HELLO, NODE_PROTOCOL_VERSION, context.clusterId().getBytes(UTF_8));
  }

  /** Queues a message. The messages of one loop iteration share a system call. */
  final void sendMessage(OutboundMessage message) {
    queueBudget.addMessage(message.getBodyBytes());
    if (closed) {
      finishMessage(message);
      return;
    }
    (message.isUrgent() ? urgentQueue : orderedQueue).add(message);
    scheduleWrite();
  }

  /** Drops a queued request of which nothing is written. */
  final void cancelMessage(OutboundMessage message) {
    if (!message.isStarted() && orderedQueue.remove(message)) {
      finishMessage(message);
    }
  }

  final void close(Throwable cause) {
    if (closed) {
      return;
    }
    closed = true;
    decoder.close();
    for (OutboundMessage message = pollAny(); message != null; message = pollAny()) {
      finishMessage(message);
    }
    if (channel != null) {
      channel.close();
    }
    handleClosed(cause);
  }

  @Override
  public final int getMaxMessageBytes() {
    return established ? context.options().maxMessageBytes() : MAX_HELLO_BYTES;
  }

  @Override
  public final boolean admitMessage(WireHeader header) {
    boolean hello = header.type() == MessageType.HELLO;
    if (established == hello) {
      throw createUnexpectedMessageError(header);
    }
    return hello || admitCall(header);
  }

  @Override
  public final void handleMessage(WireHeader header, byte[] envelope, ByteBuf payload) {
    if (header.type() != MessageType.HELLO) {
      try {
        handleCall(header, envelope, payload);
      } catch (IOException e) {
        payload.release();
        throw new CorruptedFrameException("invalid envelope in " + header, e);
      }
      return;
    }
    payload.release();
    String clusterId = new String(envelope, UTF_8);
    if (!clusterId.equals(context.clusterId())) {
      throw new RpcException(
          ErrorCode.PERMISSION_DENIED,
          "the peer belongs to cluster " + clusterId + ", expected " + context.clusterId());
    }
    peerProtocolVersion = header.callId();
    established = true;
    handleHello();
    scheduleWrite();
  }

  static CorruptedFrameException createUnexpectedMessageError(WireHeader header) {
    return new CorruptedFrameException("unexpected " + header.type() + " message");
  }

  @Override
  public final void channelActive(ChannelHandlerContext handlerContext) {
    if (handlerContext.pipeline().get(SslHandler.class) == null) {
      handleTransportReady();
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext handlerContext, Object event)
      throws IOException, CertificateException {
    if (event instanceof SslHandshakeCompletionEvent handshake) {
      if (!handshake.isSuccess()) {
        close(handshake.cause());
        return;
      }
      SslHandler tls = handlerContext.pipeline().get(SslHandler.class);
      peer =
          Identity.readCertificate(
              (X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
      handleTransportReady();
    }
  }

  @Override
  public final void channelRead(ChannelHandlerContext handlerContext, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      if (peer == null && context.tls() != null) {
        throw new CorruptedFrameException("data arrived before the peer was authenticated");
      }
      recordRead();
      decoder.decodeBytes(input);
    } finally {
      input.release();
    }
  }

  @Override
  public final void channelReadComplete(ChannelHandlerContext handlerContext) {
    expectBytes(decoder.getMissingFragmentBytes());
  }

  /** Called once in each tick interval. */
  final void handleTick() {
    // Bytes that arrive slowly must be read, because they show that the peer is alive.
    expectBytes(0);
    checkLiveness();
  }

  private void expectBytes(int missingBytes) {
    if (receiveThreshold != null && !closed) {
      receiveThreshold.expectBytes(missingBytes);
    }
  }

  @Override
  public final void channelWritabilityChanged(ChannelHandlerContext handlerContext) {
    if (handlerContext.channel().isWritable()) {
      scheduleWriteAfterPoll();
    }
  }

  @Override
  public final void channelInactive(ChannelHandlerContext handlerContext) {
    close(new IOException("the peer closed the connection"));
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext handlerContext, Throwable cause) {
    close(cause);
  }

  private void scheduleWrite() {
    if (!writeScheduled) {
      writeScheduled = true;
      context.nettyLoop().execute(this::writeQueuedMessages);
    }
  }

  /** Unlike a plain task, a scheduled one lets the loop poll its sockets first. */
  private void scheduleWriteAfterPoll() {
    if (!writeScheduled && !closed && peekWritable() != null) {
      writeScheduled = true;
      context.nettyLoop().schedule(this::writeQueuedMessages, 0, TimeUnit.NANOSECONDS);
    }
  }

  private void writeQueuedMessages() {
    writeScheduled = false;
    Channel output = channel;
    if (output == null || peekWritable() == null) {
      // A flush before the socket has connected would lose the first TLS record.
      return;
    }
    try {
      int writtenBytes = 0;
      OutboundMessage message;
      while (writtenBytes < WRITE_QUANTUM_BYTES
          && output.isWritable()
          && (message = peekWritable()) != null) {
        writtenBytes += message.writeFrame(output);
        if (message.isWritten() && !closed) {
          finishMessage((message.isUrgent() ? urgentQueue : orderedQueue).remove());
        }
      }
      output.flush();
    } catch (RuntimeException | OutOfMemoryError e) {
      // A frame may be half written, so the connection cannot go on.
      close(e);
    }
    if (output.isWritable()) {
      scheduleWriteAfterPoll();
    }
  }

  private @Nullable OutboundMessage peekWritable() {
    return urgentQueue.isEmpty() && established ? orderedQueue.peek() : urgentQueue.peek();
  }

  private @Nullable OutboundMessage pollAny() {
    return urgentQueue.isEmpty() ? orderedQueue.poll() : urgentQueue.poll();
  }

  private void finishMessage(OutboundMessage message) {
    queueBudget.removeMessage(message.getBodyBytes());
    message.releasePayload();
    handleDequeued(message);
  }
}
