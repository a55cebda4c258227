package io.epochlog.connector.postgres.copy;

import com.google.common.io.BaseEncoding;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RejectedRowException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Converts the JSON arrays of {@code column} to the text form of an array of {@code element}. */
public record ArrayLiterals(ColumnMapping column, PostgresType element) {
  private static final int MAX_DIMENSION_COUNT = 6;
  private static final Set<String> JSON_FUNCTIONS = Set.of("json_recv", "jsonb_recv");
  private static final Set<String> TIME_FUNCTIONS =
      Set.of(
          "date_recv",
          "time_recv",
          "timetz_recv",
          "timestamp_recv",
          "timestamptz_recv",
          "interval_recv");

  /** Returns whether {@code json} stands for SQL null. */
  public static boolean isJsonNull(String json) {
    return json.strip().equals("null");
  }

  /**
   * An element of type json or jsonb keeps its JSON text. Otherwise a nested array is a dimension.
   */
  String convertArray(String json) throws RejectedRowException {
    try (JsonParser parser =
        JsonKeys.FACTORY.createParser(ObjectReadContext.empty(), json.toCharArray())) {
      if (parser.nextToken() == JsonToken.START_ARRAY) {
        StringBuilder literal = new StringBuilder();
        appendArray(parser, json, literal, 1);
        if (parser.nextToken() == null) {
          return literal.toString();
        }
      }
    } catch (JacksonException _) {
      // Its message may quote the value.
    }
    throw column.createConversionError("JSON that is not an array");
  }

  /**
   * Returns the lengths of the array's dimensions, which servers before version 17 do not check.
   */
  private List<Integer> appendArray(
      JsonParser parser, String json, StringBuilder literal, int depth)
      throws RejectedRowException {
    if (depth > MAX_DIMENSION_COUNT) {
      throw column.createConversionError(
          "an array of more than " + MAX_DIMENSION_COUNT + " dimensions");
    }
    List<Integer> innerLengths = List.of();
    int length = 0;
    literal.append('{');
    for (; parser.nextToken() != JsonToken.END_ARRAY; length++) {
      if (length > 0) {
        literal.append(element.delimiter());
      }
      List<Integer> lengths = List.of();
      if (parser.currentToken() == JsonToken.START_ARRAY && !hasJsonElements()) {
        lengths = appendArray(parser, json, literal, depth + 1);
      } else if (parser.currentToken() == JsonToken.VALUE_NULL) {
        literal.append("NULL");
      } else {
        String text = readElement(parser, json).replace("\\", "\\\\").replace("\"", "\\\"");
        literal.append('"').append(text).append('"');
      }
      if (length > 0 && !lengths.equals(innerLengths)) {
        throw column.createConversionError("nested arrays of different lengths or depths");
      }
      innerLengths = lengths;
    }
    literal.append('}');
    return Stream.concat(Stream.of(length), innerLengths.stream()).toList();
  }

  private String readElement(JsonParser parser, String json) throws RejectedRowException {
    JsonToken token = parser.currentToken();
    if (token.isStructStart() || (hasJsonElements() && token == JsonToken.VALUE_STRING)) {
      String text = readJsonText(parser, json);
      byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
      if (element.isJsonb() && !JsonKeys.hasUniqueKeys(bytes, 0, bytes.length)) {
        throw column.createConversionError(
            "an object with duplicate keys, which only the type json keeps");
      }
      return text;
    }
    if (token.isNumeric() && TIME_FUNCTIONS.contains(element.receiveFunction())) {
      throw column.createConversionError("a number as a date or time, whose unit is unknown");
    }
    String text = parser.getString();
    if (text.codePoints()
        .anyMatch(codePoint -> Character.getType(codePoint) == Character.SURROGATE)) {
      throw column.createConversionError("text with half of a surrogate pair");
    }
    return element.receiveFunction().equals("bytearecv") && !text.startsWith("\\x")
        ? convertBase64(text, token)
        : text;
  }

  /** Sources write the bytes within a JSON value as Base64. */
  private String convertBase64(String text, JsonToken token) throws RejectedRowException {
    if (token != JsonToken.VALUE_STRING || !BaseEncoding.base64().canDecode(text)) {
      throw column.createConversionError(
          "an element that is neither Base64 nor \\x and hexadecimal digits");
    }
    return "\\x" + HexFormat.of().formatHex(BaseEncoding.base64().decode(text));
  }

  private boolean hasJsonElements() {
    return JSON_FUNCTIONS.contains(element.receiveFunction());
  }

  private static String readJsonText(JsonParser parser, String json) {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren();
    parser.finishToken();
    return json.substring(start, (int) parser.currentLocation().getCharOffset());
  }
}
