package io.epochlog.connector.text;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Operations on eight bytes of text at a time. The first byte is a word's lowest. */
final class Words {
  static final long ONES = 0x0101010101010101L;
  static final long HIGH_BITS = ONES << 7;

  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  /** Returns the bytes from {@code index}, with zeros for those beyond the array. */
  static long loadWord(byte[] data, int index) {
    return index <= data.length - Long.BYTES
        ? (long) LONG_VIEW.get(data, index)
        : loadLastWord(data, index);
  }

  /** Is {@link #loadWord} for eight bytes within the array. */
  static long getWord(byte[] data, int index) {
    return (long) LONG_VIEW.get(data, index);
  }

  /** Returns a mask of the first {@code byteCount} bytes, which may be any number. */
  static long createMask(int byteCount) {
    return byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, byteCount))) - 1;
  }

  /** Returns the number of ASCII digits with which {@code word} begins. */
  static int countDigits(long word) {
    long values = word ^ ('0' * ONES);
    return Long.numberOfTrailingZeros(((values + 0x76 * ONES) | values) & HIGH_BITS) >>> 3;
  }

  /** Returns the value of the first {@code digitCount} digits, from 1 to 8. */
  static long parseDigits(long word, int digitCount) {
    long digits = (word & (0x0f * ONES)) << (Long.SIZE - Byte.SIZE * digitCount);
    long pairs = ((digits * (1 + (10 << 8))) >>> 8) & 0x00ff00ff00ff00ffL;
    long quads = ((pairs * (1 + (100 << 16))) >>> 16) & 0x0000ffff0000ffffL;
    return (quads * (1 + (10_000L << 32))) >>> 32;
  }

  /** Returns the number of bytes before a quote, a backslash, a control or a non-ASCII byte. */
  static int countPlainBytes(long word) {
    // A byte's high bit is set by a borrow only if it matches, or if a lower byte does.
    long borrows =
        ((word ^ ('"' * ONES)) - ONES) | ((word ^ ('\\' * ONES)) - ONES) | (word - ' ' * ONES);
    return Long.numberOfTrailingZeros((borrows | word) & HIGH_BITS) >>> 3;
  }

  /** Returns the index of the next byte that is special in a string, or one from {@code end} on. */
  static int skipPlainBytes(byte[] data, int start, int end) {
    int index = start;
    int plainCount;
    do {
      plainCount = countPlainBytes(loadWord(data, index));
      index += plainCount;
    } while (plainCount == Long.BYTES && index < end);
    return index;
  }

  /** Returns the value of eight hexadecimal digits, or -1 if one is another byte. */
  static long parseHexDigits(long word) {
    // Adding 0x80 - c to an ASCII byte sets its high bit if the byte is at least c.
    long lowerCase = word | (0x20 * ONES);
    long digits = (word + (0x80 - '0') * ONES) & ~(word + (0x7f - '9') * ONES);
    long letters = (lowerCase + (0x80 - 'a') * ONES) & ~(lowerCase + (0x7f - 'f') * ONES);
    if (((digits | letters) & ~word & HIGH_BITS) != HIGH_BITS) {
      return -1;
    }
    long values = (word & (0x0f * ONES)) + 9 * ((letters >>> 7) & ONES);
    long pairs = ((values << 4) | (values >>> 8)) & 0x00ff00ff00ff00ffL;
    long quads = ((pairs << 8) | (pairs >>> 16)) & 0x0000ffff0000ffffL;
    return ((quads << 16) | (quads >>> 32)) & 0xffffffffL;
  }

  private static long loadLastWord(byte[] data, int start) {
    long word = 0;
    for (int index = data.length - 1; index >= start; index--) {
      word = (word << Byte.SIZE) | (data[index] & 0xff);
    }
    return word;
  }
}
