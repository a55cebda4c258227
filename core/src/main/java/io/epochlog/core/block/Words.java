package io.epochlog.core.block;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Unaligned little-endian 64-bit access to byte arrays. */
final class Words {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  static long readWord(byte[] data, int offset) {
    return (long) LONG_VIEW.get(data, offset);
  }

  static void writeWord(byte[] data, int offset, long word) {
    LONG_VIEW.set(data, offset, word);
  }

  /** Reads 1 to 8 bytes into the low bytes of a word. */
  static long readPartialWord(byte[] data, int offset, int byteCount) {
    if (offset <= data.length - Long.BYTES) {
      return readWord(data, offset) & (-1L >>> (Long.SIZE - Byte.SIZE * byteCount));
    }
    long word = 0;
    for (int index = byteCount - 1; index >= 0; index--) {
      word = (word << Byte.SIZE) | (data[offset + index] & 0xFF);
    }
    return word;
  }

  /** Copies bytes, and may overwrite up to 16 more bytes of the target after them. */
  static void copyWithOverrun(
      byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    if (length <= 16 && sourceOffset <= source.length - 16 && targetOffset <= target.length - 16) {
      writeWord(target, targetOffset, readWord(source, sourceOffset));
      writeWord(target, targetOffset + 8, readWord(source, sourceOffset + 8));
    } else {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
    }
  }

  /** Returns the number of bits that the unsigned {@code value} needs. */
  static int getBitWidth(long value) {
    return Long.SIZE - Long.numberOfLeadingZeros(value);
  }

  /** Returns 1 if {@code value} is not zero, otherwise 0, without a branch. */
  static int flagNonZero(long value) {
    return (int) ((value | -value) >>> 63);
  }
}
