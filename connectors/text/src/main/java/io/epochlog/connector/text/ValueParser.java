package io.epochlog.connector.text;

import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.Base64;
import java.util.HexFormat;
import java.util.Locale;
import java.util.UUID;

/** Converts the text of a value to its column's type. It never rounds an exact type. */
public final class ValueParser {
  /** The limit for a value that is not a string, bytes or json. */
  private static final int MAX_SCALAR_LENGTH = 1000;

  private static final int MAX_FAST_INTEGER_DIGITS = 18;
  private static final int UUID_DIGIT_COUNT = 32;
  private static final int UUID_LENGTH = 36;

  private final ColumnType[] types;
  private final NumberParser numbers;
  private final TimeParser times;
  private final byte[] asciiBytes = new byte[1024];

  /** Creates a parser of the columns of {@code schema}. */
  public ValueParser(Schema schema, TimeOptions options, NumberParser numbers) {
    this.types = schema.columns().stream().map(Column::type).toArray(ColumnType[]::new);
    this.numbers = numbers;
    this.times = new TimeParser(options);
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
  static long parseDigits(char[] text, int start, int end) {
    long value = 0;
    for (int index = start; index < end; index++) {
      int digit = text[index] - '0';
      if (digit < 0 || digit > 9) {
        return -1;
      }
      value = value * 10 + digit;
    }
    return start < end && end - start <= MAX_FAST_INTEGER_DIGITS ? value : -1;
  }

  /** Sets {@code column} of {@code row}, or throws {@link InputException}. */
  public void parseValue(RowBuilder row, int column, char[] text, int offset, int length) {
    switch (types[column].kind()) {
      case STRING -> setText(row, column, text, offset, length);
      case BYTES -> row.setBytes(column, parseBytes(new String(text, offset, length).strip()));
      case JSON -> {
        JsonText.validateValue(text, offset, length);
        setText(row, column, text, offset, length);
      }
      default -> {
        int start = skipLeadingSpaces(text, offset, offset + length);
        int end = skipTrailingSpaces(text, start, offset + length);
        if (start == end || length > MAX_SCALAR_LENGTH) {
          throw InputException.createMismatch(
              "1 to " + MAX_SCALAR_LENGTH + " characters", new String(text, offset, length));
        }
        parseScalar(row, column, text, start, end);
      }
    }
  }

  private void parseScalar(RowBuilder row, int column, char[] text, int start, int end) {
    switch (types[column].kind()) {
      case BOOLEAN -> row.setBoolean(column, parseBoolean(new String(text, start, end - start)));
      case FLOAT32 -> row.setFloat(column, (float) numbers.parseFloating(text, start, end, true));
      case FLOAT64 -> row.setDouble(column, numbers.parseFloating(text, start, end, false));
      case DECIMAL -> row.setDecimal(column, numbers.parseDecimal(text, start, end));
      case UUID -> row.setUuid(column, parseUuid(text, start, end));
      case DATE -> row.setLong(column, times.parseEpochDay(text, start, end));
      case TIMESTAMP -> row.setLong(column, times.parseEpochMicros(text, start, end));
      default -> row.setLong(column, numbers.parseInteger(text, start, end));
    }
  }

  private void setText(RowBuilder row, int column, char[] text, int offset, int length) {
    if (length <= asciiBytes.length) {
      int allBits = 0;
      for (int index = 0; index < length; index++) {
        allBits |= text[offset + index];
        asciiBytes[index] = (byte) text[offset + index];
      }
      if (allBits <= 0x7f) {
        row.setBytes(column, asciiBytes, 0, length);
        return;
      }
    }
    row.setString(column, new String(text, offset, length));
  }

  private static boolean parseBoolean(String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "true", "t", "yes", "y", "on", "1" -> true;
      case "false", "f", "no", "n", "off", "0" -> false;
      default -> throw InputException.createMismatch("true or false", text);
    };
  }

  private static byte[] parseBytes(String text) {
    try {
      return text.startsWith("\\x")
          ? HexFormat.of().parseHex(text, 2, text.length())
          : Base64.getDecoder().decode(text.replace('-', '+').replace('_', '/'));
    } catch (IllegalArgumentException e) {
      throw InputException.createMismatch("base64, or \\x and hexadecimal digits", text);
    }
  }

  /** Accepts 32 hexadecimal digits, with or without the four hyphens and surrounding braces. */
  private static UUID parseUuid(char[] text, int start, int end) {
    int braceCount = text[start] == '{' && text[end - 1] == '}' ? 1 : 0;
    int length = end - start - 2 * braceCount;
    boolean isValid = length == UUID_LENGTH || length == UUID_DIGIT_COUNT;
    long high = 0;
    long low = 0;
    for (int index = 0; isValid && index < length; index++) {
      char character = text[start + braceCount + index];
      if (length == UUID_LENGTH && (index == 8 || index == 13 || index == 18 || index == 23)) {
        isValid = character == '-';
      } else if (HexFormat.isHexDigit(character)) {
        high = (high << 4) | (low >>> 60);
        low = (low << 4) | HexFormat.fromHexDigit(character);
      } else {
        isValid = false;
      }
    }
    if (!isValid) {
      throw InputException.createMismatch("a UUID", new String(text, start, end - start));
    }
    return new UUID(high, low);
  }
}
