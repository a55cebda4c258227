package io.epochlog.client.writer;

import io.netty.buffer.ByteBuf;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A frame on its way to a blob. Its location is tentative until it is durable. */
abstract class Frame {
  final long segmentNumber;
  private @Nullable TargetBlob blob;
  private long offset;
  private int length;

  Frame(long segmentNumber) {
    this.segmentNumber = segmentNumber;
  }

  /** Locates this frame at the end of {@code target}, and returns one reference to its bytes. */
  final ByteBuf assignLocation(TargetBlob target) {
    ByteBuf bytes = retainBytes(target);
    blob = target;
    offset = target.sentLength;
    length = bytes.readableBytes();
    target.sentLength += length;
    return bytes;
  }

  /** Returns one reference to the bytes that this frame has at the end of {@code target}. */
  abstract ByteBuf retainBytes(TargetBlob target);

  /** Returns the bytes that this frame holds until {@link #releaseBytes}. */
  abstract int getHeldBytes();

  abstract void releaseBytes();

  final TargetBlob getBlob() {
    return Objects.requireNonNull(blob, "the frame has not been sent");
  }

  final long getOffset() {
    return offset;
  }

  final int getLength() {
    return length;
  }
}
