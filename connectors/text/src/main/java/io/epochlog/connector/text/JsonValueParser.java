package io.epochlog.connector.text;

import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;

/** Converts the JSON value at a reader's position to a column whose type it must suit. */
final class JsonValueParser {
  /** Longer strings are unescaped into an array of their own, so that no parser retains it. */
  private static final int UNESCAPED_BUFFER_BYTES = 1024;

  private final JsonReader reader;
  private final ValueParser values;
  private final Kind[] kinds;
  private final byte[] unescaped = new byte[UNESCAPED_BUFFER_BYTES];

  JsonValueParser(JsonReader reader, Schema schema, TimeOptions options, Conventions conventions) {
    this.reader = reader;
    values = new ValueParser(schema, options, conventions, NumberParser.JSON);
    kinds = schema.columns().stream().map(column -> column.type().kind()).toArray(Kind[]::new);
  }

  /** Sets {@code column} from the next value, which lies within {@code depth} containers. */
  void parseValue(RowBuilder row, int column, int depth) {
    int token = reader.peekToken();
    int start = reader.getPosition();
    Kind kind = kinds[column];
    if (token == 'n') {
      reader.readLiteral("null");
    } else if (kind == Kind.JSON) {
      copyValue(row, column, depth);
    } else if (token == '"') {
      parseString(row, column, kind);
    } else if (reader.takeNumber()) {
      setNumber(row, column, kind, start);
    } else {
      parseLiteral(row, column, kind);
    }
  }

  /**
   * Returns the type of the value at the position, such as "a string", or throws if it has none.
   */
  String describeValue() {
    int token = reader.peekToken();
    if (token == '{' || token == '[') {
      return token == '{' ? "an object" : "an array";
    }
    reader.skipValue(0);
    return switch (token) {
      case '"' -> "a string";
      case 't', 'f' -> "a boolean";
      case 'n' -> "null";
      default -> "a number";
    };
  }

  private void setNumber(RowBuilder row, int column, Kind kind, int start) {
    switch (kind) {
      case INT8, INT16, INT32, INT64 -> {
        if (reader.isShortNumber() && reader.getExponent() == 0) {
          row.setLong(column, reader.getSignificand());
          return;
        }
      }
      case FLOAT32, FLOAT64 -> {
        if (setFloating(row, column, kind == Kind.FLOAT32, start)) {
          return;
        }
      }
      case TIMESTAMP -> {
        if (reader.isShortNumber() && reader.getExponent() == 0) {
          values.setNumericTimestamp(row, column, reader.getSignificand());
          return;
        }
      }
      case DECIMAL -> {}
      default -> throw createTypeError("a number");
    }
    values.parseValidText(row, column, reader.getData(), start, reader.getPosition());
  }

  /** Returns false for a number that may overflow or underflow. */
  private boolean setFloating(RowBuilder row, int column, boolean isFloat32, int start) {
    double value =
        reader.isShortNumber()
            ? NumberParser.roundDecimal(reader.getSignificand(), reader.getExponent(), isFloat32)
            : Double.NaN;
    if (Double.isNaN(value)) {
      value =
          NumberParser.parsePlainFloating(reader.getData(), start, reader.getPosition(), isFloat32);
      if (Double.isNaN(value)) {
        return false;
      }
    } else if (value == 0 && reader.getData()[start] == '-') {
      value = -0.0;
    }
    if (isFloat32) {
      row.setFloat(column, (float) value);
    } else {
      row.setDouble(column, value);
    }
    return true;
  }

  private void parseString(RowBuilder row, int column, Kind kind) {
    byte[] text = reader.getData();
    int start = reader.getPosition() + 1;
    boolean hasEscapes = reader.readString();
    int end = reader.getPosition() - 1;
    if (hasEscapes) {
      text = end - start <= unescaped.length ? unescaped : new byte[end - start];
      end = JsonText.checkUnescaped(reader.unescapeString(start, end, text));
      start = 0;
    }
    if (!acceptsString(kind, text, start, end)) {
      throw createTypeError("a string");
    }
    values.parseValidText(row, column, text, start, end);
  }

  private static boolean acceptsString(Kind kind, byte[] text, int start, int end) {
    return switch (kind) {
      case BOOLEAN, INT8, INT16, INT32, INT64 -> false;
      case FLOAT32, FLOAT64 -> NumberParser.isNonFinite(ValueParser.decodeText(text, start, end));
      default -> true;
    };
  }

  private void parseLiteral(RowBuilder row, int column, Kind kind) {
    int token = reader.peekToken();
    int start = reader.getPosition();
    if (kind == Kind.BOOLEAN && (token == 't' || token == 'f')) {
      reader.readLiteral(token == 't' ? "true" : "false");
      row.setBoolean(column, token == 't');
    } else if ((kind == Kind.FLOAT32 || kind == Kind.FLOAT64 || kind == Kind.DECIMAL)
        && reader.takeNonFinite()) {
      values.parseValidText(row, column, reader.getData(), start, reader.getPosition());
    } else {
      throw createTypeError(describeValue());
    }
  }

  /** Keeps the value's own text, so that no number is rounded. */
  private void copyValue(RowBuilder row, int column, int depth) {
    int start = reader.getPosition();
    if (!reader.skipValue(depth)) {
      throw InputException.createMismatch("standard JSON");
    }
    row.setBytes(column, reader.getData(), start, reader.getPosition() - start);
  }

  private static InputException createTypeError(String actual) {
    return new InputException("got " + actual + ", which has another JSON type");
  }
}
