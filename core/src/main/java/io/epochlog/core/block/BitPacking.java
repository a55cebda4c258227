package io.epochlog.core.block;

import java.util.Arrays;

/**
 * Packed integers: a width, a base, and each value's offset from the base, least significant bit
 * first. Narrow values move several to a word, which does not affect the layout.
 */
final class BitPacking {
  /** A wider value could span nine bytes, so wider values are stored in 64 bits. */
  private static final int MAX_PACKED_WIDTH = 56;

  private static final int MAX_OCTET_WIDTH = 7;
  private static final int MAX_PAIR_WIDTH = 28;

  private BitPacking() {}

  /** Returns the stored width of offsets up to the unsigned {@code range}. */
  static int getPackedWidth(long range) {
    int width = Words.getBitWidth(range);
    return width > MAX_PACKED_WIDTH ? Long.SIZE : width;
  }

  /** Writes values at the narrowest width that holds them. */
  static void writePacked(long[] values, int count, ByteWriter output) {
    LongVectorBounds bounds = LongVectorBounds.findBounds(values, count);
    writePacked(values, count, bounds.minimum(), bounds.getPackedWidth(), output);
  }

  /** Writes values whose offsets from {@code base} fit a {@link #getPackedWidth} width. */
  static void writePacked(long[] values, int count, long base, int width, ByteWriter output) {
    output.writeVarint(width);
    if (width != Long.SIZE) {
      output.writeSignedVarint(base);
    }
    int byteCount = (count * width + 7) >>> 3;
    byte[] data = output.reserveBytes(byteCount);
    int offset = output.getPosition();
    output.setPosition(offset + byteCount);
    if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        Words.writeWord(data, offset + index * Long.BYTES, values[index]);
      }
    } else if (width > MAX_PAIR_WIDTH) {
      packSingles(values, 0, count, base, width, data, offset);
    } else if (width > 0) {
      int groupCount = count >>> 3;
      if (width <= MAX_OCTET_WIDTH) {
        packOctets(values, groupCount, base, width, data, offset);
      } else {
        packPairs(values, groupCount * 4, base, width, data, offset);
      }
      packSingles(values, groupCount * 8, count, base, width, data, offset + groupCount * width);
    }
  }

  /** Reads {@code count} values into {@code target} from index {@code start}. */
  static void readPacked(ByteReader input, long[] target, int start, int count) {
    int width = input.readCount("bit width", 0, Long.SIZE);
    byte[] data = input.getData();
    if (width == Long.SIZE) {
      int offset = input.consumeBytes(count * Long.BYTES);
      for (int index = 0; index < count; index++) {
        target[start + index] = Words.readWord(data, offset + index * Long.BYTES);
      }
      return;
    }
    ByteReader.checkRange("bit width", width, 0, MAX_PACKED_WIDTH);
    long base = input.readSignedVarint();
    int offset = input.consumeBytes((count * width + 7) >>> 3);
    if (width == 0) {
      Arrays.fill(target, start, start + count, base);
      return;
    }
    int groupCount = width > MAX_PAIR_WIDTH ? 0 : count >>> 3;
    int tailStart = start + groupCount * 8;
    if (width <= MAX_OCTET_WIDTH) {
      unpackOctets(data, offset, base, width, target, start, tailStart);
    } else {
      unpackPairs(data, offset, base, width, target, start, tailStart);
    }
    unpackSingles(data, offset + groupCount * width, base, width, target, tailStart, start + count);
  }

  private static void packOctets(
      long[] values, int groupCount, long base, int width, byte[] data, int offset) {
    // Sums wrap, so subtracting the combined bases once equals subtracting the base from each
    // value.
    long bases = 0;
    for (int index = 0; index < 8; index++) {
      bases = (bases << width) + base;
    }
    for (int group = 0; group < groupCount; group++) {
      int index = group * 8;
      long word = (values[index + 7] << width) + values[index + 6];
      word = (word << width) + values[index + 5];
      word = (word << width) + values[index + 4];
      word = (word << width) + values[index + 3];
      word = (word << width) + values[index + 2];
      word = (word << width) + values[index + 1];
      word = (word << width) + values[index];
      Words.writeWord(data, offset + group * width, word - bases);
    }
  }

  private static void packPairs(
      long[] values, int pairCount, long base, int width, byte[] data, int offset) {
    long bases = (base << width) + base;
    int position = offset;
    long pending = 0;
    int pendingBits = 0;
    for (int index = 0; index < 2 * pairCount; index += 2) {
      pending |= ((values[index + 1] << width) + values[index] - bases) << pendingBits;
      Words.writeWord(data, position, pending);
      pendingBits += 2 * width;
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }

  private static void packSingles(
      long[] values, int from, int to, long base, int width, byte[] data, int offset) {
    int position = offset;
    long pending = 0;
    int pendingBits = 0;
    for (int index = from; index < to; index++) {
      pending |= (values[index] - base) << pendingBits;
      Words.writeWord(data, position, pending);
      pendingBits += width;
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
  }

  private static void unpackOctets(
      byte[] data, int offset, long base, int width, long[] target, int from, int to) {
    long mask = (1L << width) - 1;
    int position = offset;
    for (int index = from; index < to; index += 8) {
      long word = Words.readWord(data, position);
      position += width;
      for (int member = 0; member < 8; member++) {
        target[index + member] = (word & mask) + base;
        word >>>= width;
      }
    }
  }

  private static void unpackPairs(
      byte[] data, int offset, long base, int width, long[] target, int from, int to) {
    long mask = (1L << width) - 1;
    int bitPosition = offset * Byte.SIZE;
    for (int index = from; index < to; index += 2) {
      long word = Words.readWord(data, bitPosition >>> 3) >>> (bitPosition & 7);
      bitPosition += 2 * width;
      target[index] = (word & mask) + base;
      target[index + 1] = ((word >>> width) & mask) + base;
    }
  }

  private static void unpackSingles(
      byte[] data, int offset, long base, int width, long[] target, int from, int to) {
    long mask = (1L << width) - 1;
    int bitPosition = offset * Byte.SIZE;
    for (int index = from; index < to; index++) {
      target[index] =
          ((Words.readWord(data, bitPosition >>> 3) >>> (bitPosition & 7)) & mask) + base;
      bitPosition += width;
    }
  }
}
