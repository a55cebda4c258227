package io.epochlog.core.block;

import io.epochlog.core.row.ColumnVector;

/**
 * Turns byte sequences of one length into integer long vectors, one for each 8 bytes. A long vector
 * keeps only the low bits of each byte that vary, such as 4 for digits, with the first byte most
 * significant, so that common prefixes and counters suit the long vector encodings.
 */
final class PositionalPacking {
  static final int MAX_LENGTH = 64;

  /** Longer values that would keep a larger share of their bits compress better with zstd. */
  private static final double MAX_RETAINED_SHARE = 0.6;

  private static final long BYTE_ONES = 0x0101010101010101L;
  private static final long SHORT_ONES = 0x0001000100010001L;
  private static final long INT_ONES = 0x0000000100000001L;

  private PositionalPacking() {}

  /**
   * Writes values of {@code length} bytes and returns true, or writes nothing and returns false.
   */
  static boolean tryEncode(
      ColumnVector column,
      RowSelection selection,
      int length,
      int candidates,
      LongVectorPool pool,
      LongVectorEncoder vectorEncoder,
      ByteWriter output) {
    long[][] vectors = new long[(length + 7) / 8][];
    int[] keptBits = new int[vectors.length];
    int retainedBits = 0;
    for (int word = 0; word < vectors.length; word++) {
      vectors[word] = pool.acquireLongVector(selection.count());
      long varyingBits = gatherWords(column, selection, word * 8, length, vectors[word]);
      long byteUnion = varyingBits | (varyingBits >>> 32);
      byteUnion |= byteUnion >>> 16;
      keptBits[word] = Words.getBitWidth((byteUnion | (byteUnion >>> 8)) & 0xFF);
      retainedBits += Words.getBitWidth(compressBytes(varyingBits, keptBits[word]));
      if (length > Long.BYTES && retainedBits > MAX_RETAINED_SHARE * Byte.SIZE * length) {
        return false;
      }
    }
    Encoding.POSITIONAL.writeTag(output);
    for (int word = 0; word < vectors.length; word++) {
      long[] vector = vectors[word];
      int bits = keptBits[word];
      output.writeVarint(bits);
      output.writeVarint(vector[0] & ~(BYTE_ONES * ((1L << bits) - 1)));
      for (int index = 0; index < selection.count(); index++) {
        vector[index] = compressBytes(vector[index], bits);
      }
      vectorEncoder.encodeLongVector(vector, selection.count(), selection.runLengths(), candidates);
    }
    return true;
  }

  /** Reads {@code count} values into {@code target}, which has 8 spare bytes after them. */
  static void decodeValues(
      ByteReader input,
      LongVectorDecoder vectorDecoder,
      LongVectorPool pool,
      int length,
      int count,
      int[] runLengths,
      byte[] target,
      int offset) {
    long[][] vectors = new long[(length + 7) / 8][];
    for (int word = 0; word < vectors.length; word++) {
      int bits = input.readCount("bits per byte", 0, Byte.SIZE);
      long constantBits = input.readVarint();
      long[] vector = pool.acquireLongVector(count);
      vectorDecoder.decodeLongVector(vector, 0, count, runLengths);
      for (int index = 0; index < count; index++) {
        vector[index] = expandBytes(vector[index], bits) | constantBits;
      }
      vectors[word] = vector;
    }
    // The last word goes first: if partial, it overruns into bytes that are written afterwards.
    for (int word = vectors.length - 1; word >= 0; word--) {
      long[] vector = vectors[word];
      int shift = Long.SIZE - Byte.SIZE * Math.min(Long.BYTES, length - word * 8);
      for (int index = 0; index < count; index++) {
        int position = offset + index * length + word * 8;
        Words.writeWord(target, position, Long.reverseBytes(vector[index] << shift));
      }
    }
  }

  /**
   * Gathers up to 8 bytes of each value as a big-endian integer, and returns the bits that vary.
   */
  private static long gatherWords(
      ColumnVector column, RowSelection selection, int byteIndex, int length, long[] vector) {
    byte[] data = column.getData();
    int[] offsets = column.getOffsets();
    int[] rows = selection.rows();
    int byteCount = Math.min(Long.BYTES, length - byteIndex);
    long bitUnion = 0;
    long bitIntersection = -1;
    for (int index = 0; index < selection.count(); index++) {
      long word = Words.readPartialWord(data, offsets[rows[index]] + byteIndex, byteCount);
      vector[index] = Long.reverseBytes(word) >>> (Long.SIZE - Byte.SIZE * byteCount);
      bitUnion |= vector[index];
      bitIntersection &= vector[index];
    }
    return bitUnion ^ bitIntersection;
  }

  /** Concatenates the low {@code bits} bits of each byte. Long.compress needs Java 19. */
  private static long compressBytes(long word, int bits) {
    long mask = SHORT_ONES * ((1L << bits) - 1);
    long pairs = (word & mask) | (((word >>> 8) & mask) << bits);
    long quads =
        (pairs & 0x0000FFFF0000FFFFL) | (((pairs >>> 16) & 0x0000FFFF0000FFFFL) << (2 * bits));
    return (quads & 0xFFFFFFFFL) | ((quads >>> 32) << (4 * bits));
  }

  private static long expandBytes(long packed, int bits) {
    long quads = (packed & ((1L << (4 * bits)) - 1)) | ((packed >>> (4 * bits)) << 32);
    long pairMask = INT_ONES * ((1L << (2 * bits)) - 1);
    long pairs = (quads & pairMask) | (((quads >>> (2 * bits)) & pairMask) << 16);
    long mask = SHORT_ONES * ((1L << bits) - 1);
    return (pairs & mask) | (((pairs >>> bits) & mask) << 8);
  }
}
