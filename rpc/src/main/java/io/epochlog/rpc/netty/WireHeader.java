package io.epochlog.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * The start of every frame on a connection, big-endian: magic (2 bytes), protocol version (1), type
 * (1), call id (8), and the three lengths (4 each). A message's body is its envelope followed by
 * its payload, and a frame holds the next {@code fragmentBytes} of it.
 */
record WireHeader(
    MessageType type, long callId, int envelopeBytes, int payloadBytes, int fragmentBytes) {
  static final int BYTES = 24;
  static final int PROTOCOL_VERSION = 1;
  private static final int MAGIC = 0xE10C;
  private static final MessageType[] TYPES = MessageType.values();

  /** Consumes a header, and checks it before anything is allocated for its message. */
  static WireHeader readFrom(ByteBuf input, int maxMessageBytes) {
    int magic = input.readUnsignedShort();
    if (magic != MAGIC) {
      throw new CorruptedFrameException(
          "not the epochlog protocol: expected magic 0x%04x, got 0x%04x".formatted(MAGIC, magic));
    }
    int version = input.readUnsignedByte();
    if (version != PROTOCOL_VERSION) {
      throw new CorruptedFrameException(
          "the peer uses protocol version " + version + ", expected " + PROTOCOL_VERSION);
    }
    int type = input.readUnsignedByte();
    if (type >= TYPES.length) {
      throw new CorruptedFrameException("unknown message type " + type);
    }
    WireHeader header =
        new WireHeader(
            TYPES[type], input.readLong(), input.readInt(), input.readInt(), input.readInt());
    if ((header.envelopeBytes | header.payloadBytes | header.fragmentBytes) < 0
        || header.fragmentBytes > header.getBodyBytes()) {
      throw new CorruptedFrameException("inconsistent lengths in " + header);
    }
    if (header.getBodyBytes() > maxMessageBytes) {
      throw new CorruptedFrameException(describeOversize(header.getBodyBytes(), maxMessageBytes));
    }
    return header;
  }

  static String describeOversize(long bodyBytes, int maxMessageBytes) {
    return "a message of " + bodyBytes + " bytes exceeds the limit of " + maxMessageBytes;
  }

  long getBodyBytes() {
    return (long) envelopeBytes + payloadBytes;
  }

  void writeTo(ByteBuf output) {
    output.writeShort(MAGIC).writeByte(PROTOCOL_VERSION).writeByte(type.ordinal());
    output.writeLong(callId).writeInt(envelopeBytes).writeInt(payloadBytes).writeInt(fragmentBytes);
  }
}
