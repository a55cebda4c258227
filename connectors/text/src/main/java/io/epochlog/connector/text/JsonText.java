package io.epochlog.connector.text;

import java.util.Arrays;

/** Operations on the UTF-8 of single JSON values. They throw {@link InputException}. */
public final class JsonText {
  /** The limit of nested objects and arrays, in every format. */
  public static final int MAX_NESTING_DEPTH = 500;

  private JsonText() {}

  /** Returns the index after the JSON value with which {@code json[start, end)} begins. */
  public static int findValueEnd(byte[] json, int start, int end) {
    return skipValue(json, start, end).getPosition();
  }

  /**
   * Returns the index of the value, if {@code json[start, end)} begins with {@code symbol} and a
   * field whose name, with its quotes, is {@code quotedName}; otherwise -1.
   */
  public static int matchField(byte[] json, int start, int end, char symbol, String quotedName) {
    JsonReader reader = new JsonReader();
    reader.beginText(json, start, end);
    boolean matches =
        reader.takeSymbol(symbol)
            && reader.peekToken() == '"'
            && reader.takeLiteral(quotedName)
            && reader.takeSymbol(':')
            && reader.peekToken() != JsonReader.END;
    return matches ? reader.getPosition() : -1;
  }

  /** Returns the UTF-8 of the valid JSON string {@code json[start, end)}, which has its quotes. */
  public static byte[] unquoteString(byte[] json, int start, int end) {
    JsonReader reader = new JsonReader();
    reader.beginText(json, start, end);
    byte[] utf8 = new byte[end - start - 2];
    int length = checkUnescaped(reader.unescapeString(start + 1, end - 1, utf8));
    return length == utf8.length ? utf8 : Arrays.copyOf(utf8, length);
  }

  /** Throws unless the bytes are exactly one JSON value. */
  static void validateValue(byte[] json, int start, int end) {
    if (skipValue(json, start, end).peekToken() != JsonReader.END) {
      throw InputException.createMismatch("one JSON value");
    }
  }

  /** Returns the result of {@link JsonReader#unescapeString}, unless it is a failure. */
  static int checkUnescaped(int length) {
    if (length < 0) {
      throw new InputException("the escape of an unpaired surrogate is not Unicode");
    }
    return length;
  }

  private static JsonReader skipValue(byte[] json, int start, int end) {
    JsonReader reader = new JsonReader();
    reader.beginText(json, start, end);
    try {
      if (!reader.skipValue(0)) {
        throw reader.createSyntaxError();
      }
      return reader;
    } catch (JsonReader.SyntaxException e) {
      throw e.toInputException("");
    }
  }
}
