package io.epochlog.connector.text;

/**
 * Converts the usual spellings of JSON values in one pass; see
 * journal/decisions/parser-fast-paths.md.
 *
 * <p>Each method reads the value at {@code start}, stores it as {@link JsonValueParser} would in a
 * long vector, and returns the index after the value, which is below {@code end}. For any other
 * text it returns {@link #NO_MATCH}. The array must have {@link #MARGIN_BYTES} from {@code start}.
 */
final class JsonFastPath {
  static final int NO_MATCH = -1;
  static final int MARGIN_BYTES = 40;

  private static final int NULL_WORD = 0x6c6c756e;
  private static final int TRUE_WORD = 0x65757274;
  private static final long FALSE_WORD = 0x65736c6166L;

  private JsonFastPath() {}

  static int parseNull(byte[] data, int start, int end) {
    return (int) Words.getWord(data, start) == NULL_WORD && start + 4 < end ? start + 4 : NO_MATCH;
  }

  static int parseBoolean(byte[] data, int start, int end, long[] output, int index) {
    long word = Words.getWord(data, start);
    boolean isTrue = (int) word == TRUE_WORD;
    int next = start + (isTrue ? 4 : 5);
    if (next >= end || !(isTrue || (word & 0xff_ffff_ffffL) == FALSE_WORD)) {
      return NO_MATCH;
    }
    output[index] = isTrue ? 1 : 0;
    return next;
  }

  /** Takes up to 15 digits. The caller checks the range of its column. */
  static int parseInteger(byte[] data, int start, int end, long[] output, int index) {
    int digit = data[start] - '0';
    if (data[start + 1] != ',' || (char) digit > 9 || start + 1 >= end) {
      return parseAnyInteger(data, start, end, output, index);
    }
    output[index] = digit;
    return start + 1;
  }

  private static int parseAnyInteger(byte[] data, int start, int end, long[] output, int index) {
    int signMask = getSignMask(data[start]);
    long word = Words.getWord(data, start - signMask);
    int digitCount = Words.countDigits(word);
    if (!isValidIntegerPart(word, digitCount)) {
      return NO_MATCH;
    }
    long magnitude = Words.parseDigits(word, digitCount);
    int next = start - signMask + digitCount;
    if (digitCount == Long.BYTES) {
      word = Words.getWord(data, next);
      digitCount = Words.countDigits(word);
      magnitude = appendDigits(magnitude, word, digitCount);
      next += digitCount;
    }
    if (next >= end || !isNumberEnd(data[next])) {
      return NO_MATCH;
    }
    output[index] = (magnitude ^ signMask) - signMask;
    return next;
  }

  /** Takes up to 8 digits before the point, and no exponent. */
  static int parseFloating(
      byte[] data, int start, int end, boolean isFloat32, long[] output, int index) {
    int signMask = getSignMask(data[start]);
    long word = Words.getWord(data, start - signMask);
    int wholeCount = Words.countDigits(word);
    if (!isValidIntegerPart(word, wholeCount)) {
      return NO_MATCH;
    }
    long significand = Words.parseDigits(word, wholeCount);
    int next = start - signMask + wholeCount;
    int fractionCount = 0;
    if (data[next] == '.') {
      long firstWord = Words.getWord(data, next + 1);
      long secondWord = Words.getWord(data, next + 1 + Long.BYTES);
      int firstCount = Words.countDigits(firstWord);
      // A branch on the length would be mispredicted for float32 values.
      int secondCount = Words.countDigits(secondWord) & -(firstCount >>> 3);
      significand =
          appendDigits(appendDigits(significand, firstWord, firstCount), secondWord, secondCount);
      fractionCount = firstCount + secondCount;
      if (fractionCount == 0 || wholeCount + fractionCount > NumberParser.MAX_FAST_DIGIT_COUNT) {
        return NO_MATCH;
      }
      next += 1 + fractionCount;
    }
    double magnitude = NumberParser.roundDecimal(significand, -fractionCount, isFloat32);
    if (next >= end || !isNumberEnd(data[next]) || Double.isNaN(magnitude)) {
      return NO_MATCH;
    }
    double value = magnitude * (signMask | 1);
    output[index] =
        isFloat32
            ? Integer.toUnsignedLong(Float.floatToRawIntBits((float) value))
            : Double.doubleToRawLongBits(value);
    return next;
  }

  /** Takes a string that has the length of a UUID with hyphens, and stores nothing. */
  static int findUuidEnd(byte[] data, int start, int end) {
    int next = start + UuidText.LENGTH + 2;
    return next < end && data[start] == '"' && data[next - 1] == '"' ? next : NO_MATCH;
  }

  static int parseTimestamp(
      byte[] data, int start, int end, TimeParser times, long[] output, int index) {
    int next = findStringEnd(data, start, end);
    long micros =
        next == NO_MATCH ? TimeParser.NOT_ISO : times.parseIsoTimestamp(data, start + 1, next - 1);
    if (micros == TimeParser.NOT_ISO) {
      return NO_MATCH;
    }
    output[index] = micros;
    return next;
  }

  /** Takes an ASCII string without escapes. */
  static int findStringEnd(byte[] data, int start, int end) {
    if (data[start] != '"') {
      return NO_MATCH;
    }
    int index = Words.skipPlainBytes(data, start + 1, end);
    return index + 1 < end && data[index] == '"' ? index + 1 : NO_MATCH;
  }

  /** Returns -1 for a minus sign and otherwise 0, without a branch. */
  private static int getSignMask(byte first) {
    return (((first & 0xff) ^ '-') - 1) >> 31;
  }

  /** Requires a digit, and no digit after a leading zero. Neither test branches on valid input. */
  private static boolean isValidIntegerPart(long word, int digitCount) {
    return (((((int) word & 0x0f) - 1) & (1 - digitCount)) | (digitCount - 1)) >= 0;
  }

  private static long appendDigits(long value, long word, int digitCount) {
    return value * NumberParser.getPowerOfTen(digitCount)
        + (Words.parseDigits(word, digitCount) & (-digitCount >> 31));
  }

  private static boolean isNumberEnd(byte next) {
    return next <= ',' || next == '}';
  }
}
