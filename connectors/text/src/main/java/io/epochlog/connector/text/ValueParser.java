package io.epochlog.connector.text;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.util.Base64;
import java.util.HexFormat;
import java.util.UUID;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts the text of a value to its column's type. It never rounds an exact type. */
public final class ValueParser {
  /** The limit for a value that is not a string, bytes or json. */
  private static final int MAX_SCALAR_LENGTH = 1000;

  /** Longer text is converted through a string, so that no parser retains a large buffer. */
  private static final int MAX_BUFFERED_TEXT_LENGTH = 64 << 10;

  private static final String[] TRUE_WORDS = {"true", "t", "1", "yes", "y", "on"};
  private static final String[] FALSE_WORDS = {"false", "f", "0", "no", "n", "off"};

  /** Exports write hexadecimal digits in one case. */
  private static final Pattern HEX_PATTERN =
      Pattern.compile("0[xX]\\p{XDigit}*+|[0-9a-f]++|[0-9A-F]++");

  /** The value of each byte as a hexadecimal digit, or -1. */
  private static final byte[] HEX_VALUES = createHexValues();

  private final String[] names;
  private final ColumnType[] types;
  private final NumberParser numbers;
  private final TimeParser times;
  private final @Nullable Boolean hasHexBytes;
  private byte[] asciiBytes = new byte[1024];

  /** Creates a parser of a stream's values, whose numbers are written as in JSON. */
  public ValueParser(Schema schema, TimeOptions options) {
    this(schema, options, Conventions.NONE, NumberParser.JSON);
  }

  /** Creates a parser of an input whose dates follow {@code conventions}. */
  public ValueParser(
      Schema schema, TimeOptions options, Conventions conventions, NumberParser numbers) {
    this.names = schema.columns().stream().map(Column::name).toArray(String[]::new);
    this.types = schema.columns().stream().map(Column::type).toArray(ColumnType[]::new);
    this.numbers = numbers;
    this.hasHexBytes = conventions.hasHexBytes();
    this.times = new TimeParser(options, conventions);
  }

  /** Returns whether {@code character} is a space, a tab or a Unicode space. */
  public static boolean isSpace(char character) {
    return character == ' '
        || character == '\t'
        || (character > 0x7f && Character.isSpaceChar(character));
  }

  /** Returns the index of the first character that is not a space, or {@code end}. */
  public static int skipLeadingSpaces(char[] text, int start, int end) {
    int index = start;
    while (index < end && isSpace(text[index])) {
      index++;
    }
    return index;
  }

  /** Returns the index after the last character that is not a space, or {@code start}. */
  public static int skipTrailingSpaces(char[] text, int start, int end) {
    int index = end;
    while (index > start && isSpace(text[index - 1])) {
      index--;
    }
    return index;
  }

  /** Returns the value of up to 18 ASCII digits, or -1 if there is none or another character. */
  static long parseDigits(byte[] text, int start, int end) {
    long value = 0;
    for (int index = start; index < end; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = value * 10 + digit;
    }
    return start < end && end - start <= NumberParser.MAX_FAST_DIGIT_COUNT ? value : -1;
  }

  /** Sets {@code column} of {@code row}, or throws {@link InputException}. */
  public void parseValue(RowBuilder row, int column, char[] text, int offset, int length) {
    if (length > asciiBytes.length && length <= MAX_BUFFERED_TEXT_LENGTH) {
      asciiBytes = new byte[Math.max(length, 2 * asciiBytes.length)];
    }
    if (length <= asciiBytes.length) {
      int allBits = 0;
      for (int index = 0; index < length; index++) {
        allBits |= text[offset + index];
        asciiBytes[index] = (byte) text[offset + index];
      }
      if (allBits <= 0x7f) {
        parseValidText(row, column, asciiBytes, 0, length);
        return;
      }
    }
    byte[] utf8 = new String(text, offset, length).getBytes(StandardCharsets.UTF_8);
    parseValidText(row, column, utf8, 0, utf8.length);
  }

  /** Like the other overload, for the bytes {@code utf8[start, end)}, which it validates. */
  public void parseValue(RowBuilder row, int column, byte[] utf8, int start, int end) {
    if (!Utf8.isWellFormed(utf8, start, end - start)) {
      throw InputException.createMismatch("UTF-8 text");
    }
    parseValidText(row, column, utf8, start, end);
  }

  /** Sets a timestamp column to {@code count} of its {@code timestamp_unit} since 1970. */
  public void setNumericTimestamp(RowBuilder row, int column, long count) {
    row.setLong(column, times.convertCount(names[column], count));
  }

  static String decodeText(byte[] utf8, int start, int end) {
    return new String(utf8, start, end - start, StandardCharsets.UTF_8);
  }

  /** Sets {@code column} from valid UTF-8. */
  void parseValidText(RowBuilder row, int column, byte[] utf8, int start, int end) {
    switch (types[column].kind()) {
      case STRING -> row.setBytes(column, utf8, start, end - start);
      case BYTES -> row.setBytes(column, parseBytes(decodeText(utf8, start, end).strip()));
      case JSON -> {
        JsonText.validateValue(utf8, start, end);
        row.setBytes(column, utf8, start, end - start);
      }
      default -> {
        if (start < end
            && end - start <= MAX_SCALAR_LENGTH
            && utf8[start] > ' '
            && utf8[end - 1] > ' ') {
          parseScalar(row, column, utf8, start, end);
        } else {
          byte[] trimmed = trimScalar(utf8, start, end);
          parseScalar(row, column, trimmed, 0, trimmed.length);
        }
      }
    }
  }

  private static byte[] trimScalar(byte[] utf8, int start, int end) {
    String trimmed =
        end - start > MAX_SCALAR_LENGTH
            ? ""
            : CharMatcher.forPredicate(ValueParser::isSpace).trimFrom(decodeText(utf8, start, end));
    if (trimmed.isEmpty()) {
      throw InputException.createMismatch("1 to " + MAX_SCALAR_LENGTH + " characters");
    }
    return trimmed.getBytes(StandardCharsets.UTF_8);
  }

  private void parseScalar(RowBuilder row, int column, byte[] text, int start, int end) {
    switch (types[column].kind()) {
      case BOOLEAN -> row.setBoolean(column, parseBoolean(text, start, end));
      case FLOAT32 -> row.setFloat(column, (float) numbers.parseFloating(text, start, end, true));
      case FLOAT64 -> row.setDouble(column, numbers.parseFloating(text, start, end, false));
      case DECIMAL -> setDecimal(row, column, text, start, end);
      case UUID -> setUuid(row, column, text, start, end);
      case DATE -> row.setLong(column, times.parseEpochDay(text, start, end));
      case TIMESTAMP ->
          row.setLong(column, times.parseEpochMicros(names[column], text, start, end));
      default -> row.setLong(column, numbers.parseInteger(text, start, end));
    }
  }

  private static boolean parseBoolean(byte[] text, int start, int end) {
    for (int index = 0; index < TRUE_WORDS.length; index++) {
      if (matchesWord(text, start, end, TRUE_WORDS[index])) {
        return true;
      }
      if (matchesWord(text, start, end, FALSE_WORDS[index])) {
        return false;
      }
    }
    throw InputException.createMismatch("true or false");
  }

  private static boolean matchesWord(byte[] text, int start, int end, String lowercaseWord) {
    boolean matches = end - start == lowercaseWord.length();
    for (int index = start; matches && index < end; index++) {
      matches = Ascii.toLowerCase((char) text[index]) == lowercaseWord.charAt(index - start);
    }
    return matches;
  }

  private byte[] parseBytes(String text) {
    if (hasHexBytes == null && text.length() % 2 == 0 && HEX_PATTERN.matcher(text).matches()) {
      throw new InputException(
          "the value is both hexadecimal and base64; set hex_bytes to true for hexadecimal, or to false for base64");
    }
    boolean isHex = Boolean.TRUE.equals(hasHexBytes);
    try {
      if (text.startsWith("\\x") || (isHex && text.regionMatches(true, 0, "0x", 0, 2))) {
        return HexFormat.of().parseHex(text, 2, text.length());
      }
      return isHex
          ? HexFormat.of().parseHex(text)
          : Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
    } catch (IllegalArgumentException e) {
      throw InputException.createMismatch(
          isHex ? "pairs of hexadecimal digits" : "base64, or \\x and hexadecimal digits");
    }
  }

  private void setDecimal(RowBuilder row, int column, byte[] text, int start, int end) {
    long unscaled = numbers.parseUnscaled(text, start, end, types[column].scale());
    if (unscaled == NumberParser.NOT_PLAIN) {
      row.setDecimal(column, numbers.parseDecimal(text, start, end));
    } else {
      row.setUnscaledDecimal(column, unscaled);
    }
  }

  /** Accepts 32 hexadecimal digits, with or without the four hyphens and surrounding braces. */
  private static void setUuid(RowBuilder row, int column, byte[] text, int start, int end) {
    int braceCount = text[start] == '{' && text[end - 1] == '}' ? 1 : 0;
    if (!trySetUuid(row, column, text, start + braceCount, end - braceCount)) {
      throw InputException.createMismatch("a UUID");
    }
  }

  /** Sets a uuid column if the text is 32 hexadecimal digits, with or without the four hyphens. */
  public static boolean trySetUuid(RowBuilder row, int column, byte[] text, int start, int end) {
    if (!UuidText.hasUuidLayout(text, start, end - start)) {
      return false;
    }
    long first = UuidText.parseQuarter(text, start, end - start, 0);
    long second = UuidText.parseQuarter(text, start, end - start, 1);
    long third = UuidText.parseQuarter(text, start, end - start, 2);
    long fourth = UuidText.parseQuarter(text, start, end - start, 3);
    if ((first | second | third | fourth) < 0) {
      return false;
    }
    row.setUuid(column, (first << 32) | second, (third << 32) | fourth);
    return true;
  }

  /** Returns the value of up to 15 hexadecimal digits, or below 0 if one is another character. */
  static long parseHexDigits(byte[] text, int start, int digitCount) {
    long value = 0;
    for (int index = start; index < start + digitCount; index++) {
      value = (value << 4) | HEX_VALUES[text[index] & 0xff];
    }
    return value;
  }

  private static byte[] createHexValues() {
    byte[] values = new byte[256];
    for (int character = 0; character < values.length; character++) {
      values[character] = (byte) Character.digit(character, 16);
    }
    return values;
  }
}
