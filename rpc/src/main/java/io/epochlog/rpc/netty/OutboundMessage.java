package io.epochlog.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;

/**
 * A message on its way out. It owns one reference to its payload, whose indexes it leaves alone.
 */
final class OutboundMessage {
  /** The most that a small message waits for, beyond what the socket already holds. */
  static final int FRAGMENT_BYTES = 512 * 1024;

  /** Payloads up to this size are copied behind the header, so that they share its TLS record. */
  private static final int MAX_COPIED_BYTES = 1024;

  private final MessageType type;
  private final long callId;
  private final byte[] envelope;
  private final ByteBuf payload;
  private final int payloadStart;
  private final int payloadBytes;
  private int writtenBytes;

  OutboundMessage(MessageType type, long callId, byte[] envelope, ByteBuf payload) {
    this.type = type;
    this.callId = callId;
    this.envelope = envelope;
    this.payload = payload;
    this.payloadStart = payload.readerIndex();
    this.payloadBytes = payload.readableBytes();
  }

  OutboundMessage(MessageType type, long callId, byte[] envelope) {
    this(type, callId, envelope, Unpooled.EMPTY_BUFFER);
  }

  long getBodyBytes() {
    return (long) envelope.length + payloadBytes;
  }

  /** Returns whether this message may overtake earlier ones. Requests keep their order. */
  boolean isUrgent() {
    return type != MessageType.REQUEST && getBodyBytes() <= ByteBudget.SMALL_MESSAGE_BYTES;
  }

  boolean isStarted() {
    return writtenBytes > 0;
  }

  boolean isWritten() {
    return writtenBytes == getBodyBytes();
  }

  /** Writes the next frame without flushing it, and returns its size. */
  int writeFrame(Channel channel) {
    int fragmentBytes = (int) Math.min(FRAGMENT_BYTES, getBodyBytes() - writtenBytes);
    int envelopeOffset = Math.min(writtenBytes, envelope.length);
    int envelopePart = Math.min(fragmentBytes, envelope.length - envelopeOffset);
    int payloadIndex = payloadStart + writtenBytes - envelopeOffset;
    int payloadPart = fragmentBytes - envelopePart;
    int copiedPart = payloadPart <= MAX_COPIED_BYTES ? payloadPart : 0;

    ByteBuf head = channel.alloc().directBuffer(WireHeader.BYTES + envelopePart + copiedPart);
    MessageType frameType = isStarted() ? MessageType.CONTINUATION : type;
    new WireHeader(frameType, callId, envelope.length, payloadBytes, fragmentBytes).writeTo(head);
    head.writeBytes(envelope, envelopeOffset, envelopePart);
    if (copiedPart > 0) {
      head.writeBytes(payload, payloadIndex, copiedPart);
    }
    ByteBuf rest =
        payloadPart > copiedPart ? payload.retainedSlice(payloadIndex, payloadPart) : null;
    writtenBytes += fragmentBytes;
    channel.write(head, channel.voidPromise());
    if (rest != null) {
      channel.write(rest, channel.voidPromise());
    }
    return WireHeader.BYTES + fragmentBytes;
  }

  void releasePayload() {
    payload.release();
  }
}
