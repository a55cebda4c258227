package io.epochlog.connector.file;

import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** Parses one JSON object per line. A value's JSON type must suit its column. */
final class JsonLinesParser implements RecordParser {
  private static final String FORMAT_ADVICE = "JSON Lines has one whole object on each line";

  private final LineReader lines;
  private final Schema schema;
  private final FieldNames fieldNames;
  private final ValueParser values;
  private final boolean[] seenColumns;

  /** The previous record's names and columns by position, since most records repeat them. */
  private final @Nullable String[] previousNames;

  private final int[] previousColumns;

  JsonLinesParser(LineReader lines, Schema schema, FileOptions options) {
    this.lines = lines;
    this.schema = schema;
    fieldNames = new FieldNames(schema);
    values = new ValueParser(schema, options, new NumberParser('.', false));
    seenColumns = new boolean[schema.getColumnCount()];
    previousNames = new String[schema.getColumnCount() + 1];
    previousColumns = new int[schema.getColumnCount() + 1];
  }

  @Override
  public Result parseRecord(RowBuilder row) throws IOException {
    if (!lines.readLine()) {
      return Result.END_OF_FILE;
    }
    lines.validateLine();
    int length = lines.getLineEnd() - lines.getLineStart();
    try (JsonParser parser =
        JsonText.createParser(lines.getBuffer(), lines.getLineStart(), length)) {
      JsonToken first = parser.nextToken();
      if (first == null) {
        return Result.BLANK;
      }
      if (first != JsonToken.START_OBJECT) {
        throw new InputException(
            "expected an object, but got %s; %s".formatted(describeValue(parser), FORMAT_ADVICE));
      }
      parseFields(parser, row);
      if (parser.nextToken() != null) {
        throw new InputException("another value follows the object; " + FORMAT_ADVICE);
      }
      return Result.ROW;
    } catch (JacksonException e) {
      throw new InputException(JsonText.describeError(e) + "; " + FORMAT_ADVICE);
    }
  }

  private void parseFields(JsonParser parser, RowBuilder row) {
    Arrays.fill(seenColumns, false);
    int position = 0;
    for (String name = parser.nextName(); name != null; name = parser.nextName()) {
      if (!name.equals(previousNames[position])) {
        previousColumns[position] = fieldNames.getColumn(name);
        previousNames[position] = name;
      }
      int column = previousColumns[position++];
      try {
        if (seenColumns[column]) {
          throw new InputException("the object has this field twice");
        }
        seenColumns[column] = true;
        parseValue(parser, row, column);
      } catch (InputException e) {
        throw e.addField(schema.getColumn(column));
      } catch (JacksonException e) {
        throw new InputException(JsonText.describeError(e)).addField(schema.getColumn(column));
      }
    }
  }

  private void parseValue(JsonParser parser, RowBuilder row, int column) {
    JsonToken token = parser.nextToken();
    Kind kind = schema.getColumn(column).type().kind();
    if (token == JsonToken.VALUE_NULL) {
      return;
    }
    if (kind == Kind.JSON) {
      copyRawValue(parser, row, column);
    } else if (acceptsToken(kind, token, parser)) {
      values.parseValue(
          row,
          column,
          parser.getStringCharacters(),
          parser.getStringOffset(),
          parser.getStringLength());
    } else {
      throw new InputException("got " + describeValue(parser) + ", which has another JSON type");
    }
  }

  private static boolean acceptsToken(Kind kind, JsonToken token, JsonParser parser) {
    boolean isString = token == JsonToken.VALUE_STRING;
    return switch (kind) {
      case BOOLEAN -> token.isBoolean();
      case INT8, INT16, INT32, INT64 -> token.isNumeric();
      case FLOAT32, FLOAT64 ->
          token.isNumeric() || (isString && NumberParser.isNonFinite(parser.getString()));
      case DECIMAL, TIMESTAMP -> token.isNumeric() || isString;
      case STRING, BYTES, UUID, DATE, JSON -> isString;
    };
  }

  /** Keeps the value's own text, so that no number is rounded. */
  private void copyRawValue(JsonParser parser, RowBuilder row, int column) {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren().finishToken();
    int end = (int) parser.currentLocation().getByteOffset();
    row.setBytes(column, lines.getBuffer(), lines.getLineStart() + start, end - start);
  }

  private static String describeValue(JsonParser parser) {
    return switch (parser.currentToken()) {
      case START_OBJECT -> "an object";
      case START_ARRAY -> "an array";
      case VALUE_STRING -> "the string " + InputException.quoteText(parser.getString());
      default -> "the value " + parser.getString();
    };
  }
}
