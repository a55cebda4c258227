package io.epochlog.connector.text;

import io.epochlog.core.row.ColumnVector;

/** Parses and compares the text of UUIDs, eight digits at a time. */
public final class UuidText {
  static final int LENGTH = 36;
  private static final int DIGIT_COUNT = 32;

  private UuidText() {}

  /** Returns whether the text has the length of a UUID, with all four hyphens or none. */
  static boolean hasUuidLayout(byte[] text, int start, int length) {
    return length == DIGIT_COUNT || hasHyphens(text, start, length);
  }

  /**
   * Returns the 32 bits at {@code index}, from 0 for the most significant to 3, or -1 if a digit is
   * invalid. Requires {@link #hasUuidLayout}.
   */
  static long parseQuarter(byte[] text, int start, int length, int index) {
    return Words.parseHexDigits(getDigits(text, start, length == LENGTH ? 1 : 0, index));
  }

  /** Stores the UUID at {@code row} of a uuid column, and returns whether the text is one. */
  public static boolean trySetUuid(
      ColumnVector column, int row, byte[] text, int start, int length) {
    if (!hasUuidLayout(text, start, length)) {
      return false;
    }
    long first = parseQuarter(text, start, length, 0);
    long second = parseQuarter(text, start, length, 1);
    long third = parseQuarter(text, start, length, 2);
    long fourth = parseQuarter(text, start, length, 3);
    column.getLongVector(0)[row] = (first << 32) | second;
    column.getLongVector(1)[row] = (third << 32) | fourth;
    return (first | second | third | fourth) >= 0;
  }

  /** Returns whether the text is what {@link java.util.UUID#toString} gives for those bits. */
  public static boolean isCanonical(
      long highBits, long lowBits, byte[] text, int start, int length) {
    return hasHyphens(text, start, length)
        && getDigits(text, start, 1, 0) == formatDigits(highBits >>> 32)
        && getDigits(text, start, 1, 1) == formatDigits(highBits)
        && getDigits(text, start, 1, 2) == formatDigits(lowBits >>> 32)
        && getDigits(text, start, 1, 3) == formatDigits(lowBits);
  }

  private static boolean hasHyphens(byte[] text, int start, int length) {
    return length == LENGTH
        && text[start + 8] == '-'
        && text[start + 13] == '-'
        && text[start + 18] == '-'
        && text[start + 23] == '-';
  }

  /** Returns the eight digits of a quarter. {@code gap} is the width of a hyphen, 0 or 1. */
  private static long getDigits(byte[] text, int start, int gap, int index) {
    int position = start + 8 * index + gap * (index + (index >> 1));
    return index == 0 || index == 3
        ? Words.getWord(text, position)
        : joinGroups(text, position, gap);
  }

  /** Returns four bytes from {@code start}, and the four that follow {@code gap} further bytes. */
  private static long joinGroups(byte[] text, int start, int gap) {
    return (Words.getWord(text, start) & 0xffffffffL)
        | (Words.getWord(text, start + 4 + gap) << 32);
  }

  /** Returns the low 32 bits as a word of eight lower-case hexadecimal digits. */
  private static long formatDigits(long bits) {
    long quads = ((bits & 0xffff0000L) << 16) | (bits & 0xffffL);
    long pairs = (quads | (quads << 8)) & 0x00ff00ff00ff00ffL;
    long values = (pairs | (pairs << 4)) & (0x0f * Words.ONES);
    long letters = ((values + 6 * Words.ONES) >>> 4) & Words.ONES;
    return Long.reverseBytes(values + '0' * Words.ONES + ('a' - '0' - 10) * letters);
  }
}
