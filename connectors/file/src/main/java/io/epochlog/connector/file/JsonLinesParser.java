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
  private final LineInputStream input;
  private final JsonParser parser;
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
    input = new LineInputStream(lines);
    parser = JsonText.createParser(input);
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
    if (isBlankFrom(lines.getLineStart())) {
      return Result.BLANK;
    }
    input.beginLine();
    try {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new InputException(
            "expected an object, but got %s; %s".formatted(describeValue(), FORMAT_ADVICE));
      }
      parseFields(row);
      if (!isBlankFrom(getParserIndex())) {
        throw new InputException("another value follows the object; " + FORMAT_ADVICE);
      }
      return Result.ROW;
    } catch (JacksonException e) {
      throw new InputException(JsonText.describeError(e) + "; " + FORMAT_ADVICE);
    }
  }

  private void parseFields(RowBuilder row) {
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
        parseValue(row, column);
      } catch (InputException e) {
        throw e.addField(schema.getColumn(column));
      } catch (JacksonException e) {
        throw new InputException(JsonText.describeError(e)).addField(schema.getColumn(column));
      }
    }
  }

  private void parseValue(RowBuilder row, int column) {
    JsonToken token = parser.nextToken();
    Kind kind = schema.getColumn(column).type().kind();
    if (token == JsonToken.VALUE_NULL) {
      return;
    }
    if (kind == Kind.JSON) {
      copyRawValue(row, column);
    } else if (acceptsToken(kind, token)) {
      values.parseValue(
          row,
          column,
          parser.getStringCharacters(),
          parser.getStringOffset(),
          parser.getStringLength());
    } else {
      throw new InputException("got " + describeValue() + ", which has another JSON type");
    }
  }

  private boolean acceptsToken(Kind kind, JsonToken token) {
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
  private void copyRawValue(RowBuilder row, int column) {
    int start = input.getBufferIndex(parser.currentTokenLocation().getByteOffset());
    while (!parser.isNaN() && parser.streamReadContext().getNestingDepth() > 1) {
      parser.nextToken();
    }
    if (parser.isNaN()) {
      throw InputException.createMismatch("standard JSON", parser.getString());
    }
    parser.finishToken();
    row.setBytes(column, lines.getBuffer(), start, getParserIndex() - start);
  }

  private int getParserIndex() {
    return input.getBufferIndex(parser.currentLocation().getByteOffset());
  }

  private boolean isBlankFrom(int start) {
    byte[] buffer = lines.getBuffer();
    for (int index = start; index < lines.getLineEnd(); index++) {
      if (buffer[index] != ' ' && buffer[index] != '\t') {
        return false;
      }
    }
    return true;
  }

  private String describeValue() {
    return switch (parser.currentToken()) {
      case START_OBJECT -> "an object";
      case START_ARRAY -> "an array";
      case VALUE_STRING -> "the string " + InputException.quoteText(parser.getString());
      default -> "the value " + parser.getString();
    };
  }
}
