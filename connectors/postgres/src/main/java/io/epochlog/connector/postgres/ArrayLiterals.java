package io.epochlog.connector.postgres;

import java.util.Optional;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.core.ObjectReadContext;

/** Converts JSON arrays to the text form of PostgreSQL's arrays. */
final class ArrayLiterals {
  private ArrayLiterals() {}

  /**
   * Returns the literal, or nothing if {@code json} is not an array.
   *
   * @param hasJsonElements whether each element keeps its JSON text. Otherwise a string loses its
   *     quotes, and a nested array is a further dimension.
   */
  static Optional<String> convertArray(String json, boolean hasJsonElements) {
    try (JsonParser parser =
        JsonKeys.FACTORY.createParser(ObjectReadContext.empty(), json.toCharArray())) {
      if (parser.nextToken() != JsonToken.START_ARRAY) {
        return Optional.empty();
      }
      StringBuilder literal = new StringBuilder("{");
      for (int depth = 1; depth > 0; ) {
        JsonToken token = parser.nextToken();
        if (token != JsonToken.END_ARRAY && literal.charAt(literal.length() - 1) != '{') {
          literal.append(',');
        }
        if (token == JsonToken.END_ARRAY) {
          literal.append('}');
          depth--;
        } else if (token == JsonToken.START_ARRAY && !hasJsonElements) {
          literal.append('{');
          depth++;
        } else if (token == JsonToken.VALUE_NULL) {
          literal.append("NULL");
        } else {
          boolean keepsJson =
              token.isStructStart() || (hasJsonElements && token == JsonToken.VALUE_STRING);
          String element = keepsJson ? readJsonText(parser, json) : parser.getString();
          literal
              .append('"')
              .append(element.replace("\\", "\\\\").replace("\"", "\\\""))
              .append('"');
        }
      }
      return parser.nextToken() == null ? Optional.of(literal.toString()) : Optional.empty();
    } catch (JacksonException e) {
      return Optional.empty();
    }
  }

  private static String readJsonText(JsonParser parser, String json) {
    int start = (int) parser.currentTokenLocation().getCharOffset();
    parser.skipChildren();
    parser.finishToken();
    return json.substring(start, (int) parser.currentLocation().getCharOffset());
  }
}
