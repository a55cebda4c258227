package io.epochlog.core.frame;

/** What a frame's payload is. */
public enum FrameType {
  /** Encoded rows. */
  BLOCK(1),
  /** The index that ends a segment. */
  SEGMENT_INDEX(2),
  /** Filler without meaning, for alignment. */
  PADDING(3);

  private final byte code;

  FrameType(int code) {
    this.code = (byte) code;
  }

  byte getCode() {
    return code;
  }
}
