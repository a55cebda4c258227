package io.epochlog.core.block;

import io.epochlog.core.frame.CorruptDataException;

/** The encodings that a block may use. The ordinal is the stored tag, so only append constants. */
public enum Encoding {
  /** Values as they are: integers bit-packed above their minimum, bytes concatenated. */
  PLAIN,
  /** Integers bit-packed at a width that leaves out a few outliers, which follow separately. */
  PATCHED,
  /** Differences between consecutive integers, restarting at each vnode. */
  DELTA,
  /** One frequent integer, a bitmap, and the other integers. */
  SPARSE,
  /** Integers divided by a common power of ten or two. */
  SCALED,
  /** Distinct values and a bit-packed index for each row. */
  DICTIONARY,
  /** Floats with few decimal digits, as integers. */
  DECIMAL_FLOAT,
  /** Floats with the sign as the lowest bit, so that bit-packing narrows the exponent. */
  ROTATED_FLOAT,
  /** Byte sequences of one length, without the high bits that are constant at each position. */
  POSITIONAL,
  /** Concatenated bytes in one zstd frame. */
  ZSTD;

  private static final Encoding[] BY_TAG = values();

  static Encoding readTag(ByteReader input) {
    return BY_TAG[input.readCount("encoding tag", 0, BY_TAG.length - 1)];
  }

  void writeTag(ByteWriter output) {
    output.writeVarint(ordinal());
  }

  /** Returns this encoding's bit in a set of candidate encodings. */
  int getMask() {
    return 1 << ordinal();
  }

  boolean isIn(int candidates) {
    return (candidates & getMask()) != 0;
  }

  CorruptDataException createMisplacedError(String valueKind) {
    return new CorruptDataException("encoding " + this + " is not valid for " + valueKind);
  }
}
