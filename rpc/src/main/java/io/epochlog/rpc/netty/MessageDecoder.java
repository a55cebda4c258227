package io.epochlog.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Turns a connection's bytes into messages. Each body is allocated once, at its final size. Whole
 * messages may come between the fragments of the one unfinished message.
 */
final class MessageDecoder {
  /** Receives the messages. It may close the decoder from any of these methods. */
  interface Listener {
    /** Returns the limit for the next message. */
    int getMaxMessageBytes();

    /** Returns whether to receive a message. If not, its body is skipped without being stored. */
    boolean admitMessage(WireHeader header);

    /** Takes an admitted message, and the reference to its payload. */
    void handleMessage(WireHeader header, byte[] envelope, ByteBuf payload);

    /** Learns that an admitted message will never be complete. */
    void abandonMessage(WireHeader header);
  }

  /** Below this size, copying costs less than a read of its own. */
  private static final int MIN_DIRECT_READ_BYTES = 16 * 1024;

  private final ByteBufAllocator allocator;
  private final Listener listener;
  private final ByteBuf headerBytes = Unpooled.wrappedBuffer(new byte[WireHeader.BYTES]).clear();

  /** The message that the current frame belongs to, or null between frames. */
  private @Nullable PartialMessage current;

  /** The message that awaits a continuation frame. */
  private @Nullable PartialMessage suspended;

  private int missingFragmentBytes;
  private @Nullable ByteBuf readTarget;
  private boolean closed;

  MessageDecoder(ByteBufAllocator allocator, Listener listener) {
    this.allocator = allocator;
    this.listener = listener;
  }

  /**
   * Returns a view of the body region that the next bytes belong in, if it is large. Once the view
   * is filled and passed to {@link #decodeBytes}, those bytes are not copied. The caller releases
   * it.
   */
  @Nullable ByteBuf createReadTarget() {
    ByteBuf body = current == null ? null : current.body;
    readTarget =
        body == null || missingFragmentBytes < MIN_DIRECT_READ_BYTES
            ? null
            : body.retainedSlice(body.writerIndex(), missingFragmentBytes).clear();
    return readTarget;
  }

  /** Returns how many bytes the current frame lacks, or 0 between frames. */
  int getMissingFragmentBytes() {
    return missingFragmentBytes;
  }

  /** Consumes {@code input} without releasing it. Throws if it violates the protocol. */
  @SuppressWarnings("ReferenceEquality") // ByteBuf.equals compares contents.
  void decodeBytes(ByteBuf input) {
    boolean alreadyInBody = input == readTarget;
    readTarget = null;
    while (input.isReadable() && !closed) {
      if (current == null) {
        readHeader(input);
      }
      if (current != null) {
        readFragment(current, input, alreadyInBody);
      }
    }
  }

  /** Releases the unfinished messages, and ignores later input. */
  void close() {
    closed = true;
    discardMessage(current);
    discardMessage(suspended);
    current = null;
    suspended = null;
  }

  private void readHeader(ByteBuf input) {
    headerBytes.writeBytes(input, Math.min(input.readableBytes(), headerBytes.writableBytes()));
    if (headerBytes.isWritable()) {
      return;
    }
    WireHeader header = WireHeader.readFrom(headerBytes, listener.getMaxMessageBytes());
    headerBytes.clear();
    missingFragmentBytes = header.fragmentBytes();
    if (header.type() == MessageType.CONTINUATION) {
      resumeMessage(header);
    } else {
      beginMessage(header);
    }
  }

  private void resumeMessage(WireHeader header) {
    if (suspended == null
        || suspended.header.callId() != header.callId()
        || suspended.missingBytes < header.fragmentBytes()) {
      throw new CorruptedFrameException(header + " continues no unfinished message");
    }
    current = suspended;
    suspended = null;
  }

  private void beginMessage(WireHeader header) {
    if (suspended != null && header.fragmentBytes() < header.getBodyBytes()) {
      throw new CorruptedFrameException(header + " starts a second unfinished message");
    }
    PartialMessage message = new PartialMessage(header, listener.admitMessage(header));
    if (closed) {
      discardMessage(message);
      return;
    }
    current = message;
    if (message.admitted) {
      message.body = allocator.directBuffer(message.missingBytes, message.missingBytes);
    }
  }

  private void readFragment(PartialMessage message, ByteBuf input, boolean alreadyInBody) {
    int byteCount = Math.min(input.readableBytes(), missingFragmentBytes);
    ByteBuf body = message.body;
    if (body == null) {
      input.skipBytes(byteCount);
    } else if (alreadyInBody) {
      input.skipBytes(byteCount);
      body.writerIndex(body.writerIndex() + byteCount);
    } else {
      body.writeBytes(input, byteCount);
    }
    missingFragmentBytes -= byteCount;
    message.missingBytes -= byteCount;
    if (missingFragmentBytes > 0) {
      return;
    }
    current = null;
    if (message.missingBytes > 0) {
      suspended = message;
    } else if (body != null) {
      deliverMessage(message.header, body);
    }
  }

  private void deliverMessage(WireHeader header, ByteBuf body) {
    byte[] envelope = new byte[header.envelopeBytes()];
    body.readBytes(envelope);
    if (body.isReadable()) {
      listener.handleMessage(header, envelope, body.slice());
    } else {
      body.release();
      listener.handleMessage(header, envelope, Unpooled.EMPTY_BUFFER);
    }
  }

  private void discardMessage(@Nullable PartialMessage message) {
    if (message != null && message.admitted) {
      if (message.body != null) {
        message.body.release();
      }
      listener.abandonMessage(message.header);
    }
  }

  private static final class PartialMessage {
    final WireHeader header;
    final boolean admitted;
    int missingBytes;
    @Nullable ByteBuf body;

    PartialMessage(WireHeader header, boolean admitted) {
      this.header = header;
      this.admitted = admitted;
      this.missingBytes = (int) header.getBodyBytes();
    }
  }
}
