package io.epochlog.connector.text;

import com.google.common.base.Utf8;
import java.util.List;

/**
 * A cursor over the tokens of RFC 8259 JSON in a byte array. It validates all that it passes,
 * including the UTF-8, and allocates nothing; see journal/decisions/json-parser.md. Not
 * thread-safe.
 */
final class JsonReader {
  /** The result of {@link #peekToken} after the last token. */
  static final int END = -1;

  private static final int MAX_NUMBER_LENGTH = 1000;
  private static final byte[] NO_DATA = new byte[0];
  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";

  /** The tokens that Python and other encoders write for numbers that JSON lacks. */
  private static final List<String> NON_FINITE_TOKENS =
      List.of("NaN", "Infinity", "-Infinity", "+Infinity", "-INF", "+INF");

  private byte[] data = NO_DATA;
  private int start;
  private int position;
  private int end;

  /** The latest number is this integer times ten to {@link #exponent}, if it has few digits. */
  private long significand;

  private int digitCount;
  private int exponent;

  /** Malformed JSON, as opposed to a value that does not fit. */
  static final class SyntaxException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    SyntaxException(String message) {
      super(message, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
    }

    InputException toInputException(String advice) {
      return new InputException(getMessage() + (advice.isEmpty() ? "" : "; " + advice));
    }
  }

  void beginText(byte[] text, int textStart, int textEnd) {
    data = text;
    start = textStart;
    position = textStart;
    end = textEnd;
  }

  /** Drops the reference to the text, which may be large. */
  void releaseText() {
    data = NO_DATA;
  }

  byte[] getData() {
    return data;
  }

  int getPosition() {
    return position;
  }

  int getEnd() {
    return end;
  }

  void setPosition(int newPosition) {
    position = newPosition;
  }

  /** Moves past whitespace, and returns the next byte without a sign, or {@link #END}. */
  int peekToken() {
    if (position < end) {
      int next = data[position];
      if (next > ' ') {
        return next;
      }
    }
    return skipWhitespace();
  }

  /** Moves past the next token if it is {@code symbol}. */
  boolean takeSymbol(char symbol) {
    if (peekToken() != symbol) {
      return false;
    }
    position++;
    return true;
  }

  void readSymbol(char symbol) {
    if (peekToken() != symbol) {
      throw createSyntaxError();
    }
    position++;
  }

  /** Moves past {@code literal}, which must be at the position. */
  void readLiteral(String literal) {
    if (!takeLiteral(literal)) {
      throw createSyntaxError();
    }
  }

  /** Moves past NaN or an infinity, if that is at the position. */
  boolean takeNonFinite() {
    return NON_FINITE_TOKENS.stream().anyMatch(this::takeLiteral);
  }

  /** Moves past the string whose quote is at the position, and returns whether it has escapes. */
  boolean readString() {
    int index = Words.skipPlainBytes(data, position + 1, end);
    if (index < end && data[index] == '"') {
      position = index + 1;
      return false;
    }
    return readRestOfString(index);
  }

  /**
   * Moves past the number at the position.
   *
   * @return false, without moving, if no digit begins it
   */
  boolean takeNumber() {
    int numberStart = position;
    int digitStart = position < end && data[position] == '-' ? position + 1 : position;
    position = digitStart;
    significand = 0;
    exponent = 0;
    digitCount = readDigits();
    if (digitCount == 0) {
      position = numberStart;
      return false;
    }
    if (digitCount > 1 && data[digitStart] == '0') {
      throw createSyntaxError();
    }
    if (position < end && data[position] != ',') {
      readFractionAndExponent();
    }
    if (position - numberStart > MAX_NUMBER_LENGTH) {
      throw createError("a number exceeds the limit of " + MAX_NUMBER_LENGTH + " characters");
    }
    significand = digitStart > numberStart ? -significand : significand;
    return true;
  }

  /** Returns whether the significand and the exponent give the latest number exactly. */
  boolean isShortNumber() {
    return digitCount <= NumberParser.MAX_FAST_DIGIT_COUNT;
  }

  long getSignificand() {
    return significand;
  }

  int getExponent() {
    return exponent;
  }

  /**
   * Moves past the next value, which lies within {@code depth} objects and arrays.
   *
   * @return whether it is standard JSON, without NaN or an infinity
   */
  boolean skipValue(int depth) {
    int token = peekToken();
    switch (token) {
      case '"' -> readString();
      case 't' -> readLiteral("true");
      case 'f' -> readLiteral("false");
      case 'n' -> readLiteral("null");
      case '{', '[' -> {
        return skipMembers(token == '{', depth + 1);
      }
      default -> {
        boolean isFinite = takeNumber();
        if (!isFinite && !takeNonFinite()) {
          throw createSyntaxError();
        }
        return isFinite;
      }
    }
    return true;
  }

  /**
   * Writes the UTF-8 of a string that {@link #readString} has passed to {@code output}, which needs
   * as many bytes as its content {@code data[contentStart, contentEnd)}.
   *
   * @return the number of bytes written, or -1 if an escape is an unpaired surrogate
   */
  int unescapeString(int contentStart, int contentEnd, byte[] output) {
    int length = 0;
    int index = contentStart;
    while (index < contentEnd) {
      byte value = data[index++];
      if (value != '\\') {
        output[length++] = value;
      } else if (data[index] != 'u') {
        output[length++] = (byte) ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(data[index++]));
      } else {
        int codePoint = parseCodeUnit(index + 1);
        index += 5;
        if (Character.isSurrogate((char) codePoint)) {
          boolean hasEscape = index < contentEnd && data[index] == '\\' && data[index + 1] == 'u';
          char low = hasEscape ? (char) parseCodeUnit(index + 2) : 0;
          if (!Character.isSurrogatePair((char) codePoint, low)) {
            return -1;
          }
          codePoint = Character.toCodePoint((char) codePoint, low);
          index += 6;
        }
        length = encodeCodePoint(codePoint, output, length);
      }
    }
    return length;
  }

  SyntaxException createSyntaxError() {
    return createError(position >= end ? "unexpected end of input" : "syntax error");
  }

  private SyntaxException createError(String reason) {
    return new SyntaxException(
        "invalid JSON: %s near byte %d".formatted(reason, Math.min(position, end) - start + 1));
  }

  private int skipWhitespace() {
    for (; position < end; position++) {
      int next = data[position] & 0xff;
      if (next != ' ' && next != '\t' && next != '\n' && next != '\r') {
        return next;
      }
    }
    return END;
  }

  boolean takeLiteral(String literal) {
    for (int index = 0; index < literal.length(); index++) {
      if (position + index == end || data[position + index] != literal.charAt(index)) {
        return false;
      }
    }
    position += literal.length();
    return true;
  }

  private boolean skipMembers(boolean isObject, int depth) {
    if (depth > JsonText.MAX_NESTING_DEPTH) {
      throw createError(
          "it exceeds the limit of " + JsonText.MAX_NESTING_DEPTH + " nesting levels");
    }
    position++;
    char closingSymbol = isObject ? '}' : ']';
    boolean isStandard = true;
    if (peekToken() != closingSymbol) {
      do {
        if (isObject) {
          skipName();
        }
        isStandard &= skipValue(depth);
      } while (takeSymbol(','));
    }
    readSymbol(closingSymbol);
    return isStandard;
  }

  private void skipName() {
    if (peekToken() != '"') {
      throw createSyntaxError();
    }
    int contentStart = position + 1;
    if (readString()
        && unescapeString(contentStart, position - 1, new byte[position - contentStart]) < 0) {
      throw createError("a name has an unpaired surrogate");
    }
    readSymbol(':');
  }

  private boolean readRestOfString(int specialIndex) {
    boolean hasEscapes = false;
    for (position = specialIndex;
        position < end;
        position = Words.skipPlainBytes(data, position, end)) {
      byte special = data[position];
      if (special == '"') {
        position++;
        return hasEscapes;
      } else if (special == '\\') {
        hasEscapes = true;
        readEscape();
      } else if (special < 0) {
        readNonAsciiBytes();
      } else {
        break;
      }
    }
    throw createSyntaxError();
  }

  private void readEscape() {
    position++;
    if (position + 4 < end && data[position] == 'u' && parseCodeUnit(position + 1) >= 0) {
      position += 5;
    } else if (position < end && ESCAPE_LETTERS.indexOf(data[position]) >= 0) {
      position++;
    } else {
      throw createSyntaxError();
    }
  }

  private void readNonAsciiBytes() {
    int runEnd = position;
    while (runEnd < end && data[runEnd] < 0) {
      runEnd++;
    }
    if (!Utf8.isWellFormed(data, position, runEnd - position)) {
      throw createError("the text is not UTF-8");
    }
    position = runEnd;
  }

  private int parseCodeUnit(int index) {
    return (int) ValueParser.parseHexDigits(data, index, 4);
  }

  private static int encodeCodePoint(int codePoint, byte[] output, int outputStart) {
    int index = outputStart;
    if (codePoint < 0x80) {
      output[index++] = (byte) codePoint;
      return index;
    }
    int continuationCount = codePoint < 0x800 ? 1 : codePoint < 0x10000 ? 2 : 3;
    output[index++] =
        (byte) ((0xff80 >> continuationCount) | (codePoint >> (6 * continuationCount)));
    for (int shift = 6 * (continuationCount - 1); shift >= 0; shift -= 6) {
      output[index++] = (byte) (0x80 | ((codePoint >> shift) & 0x3f));
    }
    return index;
  }

  /** Appends the digits at the position to the significand, and returns their count. */
  private int readDigits() {
    int digitStart = position;
    int count;
    do {
      long word = Words.loadWord(data, position);
      count = Math.min(Words.countDigits(word), end - position);
      if (count > 0) {
        significand =
            significand * NumberParser.getPowerOfTen(count) + Words.parseDigits(word, count);
        position += count;
      }
    } while (count == Long.BYTES);
    return position - digitStart;
  }

  private void readFractionAndExponent() {
    if (data[position] == '.') {
      position++;
      int fractionLength = readRequiredDigits();
      digitCount += fractionLength;
      exponent = -fractionLength;
    }
    if (position < end && (data[position] | 0x20) == 'e') {
      position++;
      boolean negative = takeLiteral("-");
      if (!negative) {
        takeLiteral("+");
      }
      long digits = significand;
      significand = 0;
      if (readRequiredDigits() > 4) {
        digitCount = Integer.MAX_VALUE;
      }
      exponent += (int) (negative ? -significand : significand);
      significand = digits;
    }
  }

  private int readRequiredDigits() {
    int count = readDigits();
    if (count == 0) {
      throw createSyntaxError();
    }
    return count;
  }
}
