package io.epochlog.connector.text;

import com.google.common.annotations.VisibleForTesting;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.util.IdentityHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Parses records that each hold one JSON object. A value's JSON type must suit its column. Not
 * thread-safe.
 */
public final class JsonObjectParser {
  /** Twice the limit of a row's values, which leaves room for base64, escapes and field names. */
  public static final int MAX_TEXT_BYTES = 2 * RowBatch.MAX_ROW_BYTES;

  private final JsonReader reader = new JsonReader();
  private final String formatAdvice;
  private final Schema schema;
  private final FieldTarget root;
  private final JsonValueParser values;
  private final @Nullable RawValueDecoder[] decoders;
  private final IdentityHashMap<FieldTarget.Container, JsonFieldTable> tables =
      new IdentityHashMap<>();
  private final Kind[] kinds;
  private final TimeParser times;
  private final long[] bits = new long[1];
  private boolean usesFastPath = true;

  /** Reads a column's values in place of the usual rules. */
  public interface RawValueDecoder {
    /**
     * Sets {@code column} from the valid JSON in {@code json[start, end)}, which is not null.
     *
     * @return false if the usual rules apply to this value
     */
    boolean decodeValue(RowBuilder row, int column, byte[] json, int start, int end);
  }

  /** Creates a parser that adds {@code formatAdvice} to the error for a malformed record. */
  public JsonObjectParser(
      Schema schema,
      FieldTarget root,
      TimeOptions options,
      Conventions conventions,
      String formatAdvice) {
    this.schema = schema;
    this.root = root;
    values = new JsonValueParser(reader, schema, options, conventions);
    decoders = new RawValueDecoder[schema.getColumnCount()];
    this.formatAdvice = formatAdvice;
    kinds = schema.columns().stream().map(column -> column.type().kind()).toArray(Kind[]::new);
    times = new TimeParser(options, conventions);
  }

  @VisibleForTesting
  void disableFastPath() {
    usesFastPath = false;
  }

  /** Sets the decoder of {@code column}, or with null restores the usual rules. */
  public void setDecoder(int column, @Nullable RawValueDecoder decoder) {
    decoders[column] = decoder;
  }

  /**
   * Parses {@code buffer[start, end)} into {@code row}, which the caller ends.
   *
   * @return false if the text is blank
   * @throws InputException if the text is malformed or does not fit the schema
   */
  public boolean parseObject(RowBuilder row, byte[] buffer, int start, int end) {

    reader.beginText(buffer, start, end);
    try {
      int token = reader.peekToken();
      if (token == JsonReader.END) {
        return false;
      }
      if (root instanceof FieldTarget.Container container && container.getElements().isEmpty()) {
        if (token != '{') {
          throw new InputException(
              "expected an object, but got %s; %s".formatted(values.describeValue(), formatAdvice));
        }
        parseFields(row, container, 1);
      } else {
        parseTarget(row, root, 0);
      }
      if (reader.peekToken() != JsonReader.END) {
        throw new InputException("another value follows the object; " + formatAdvice);
      }
      return true;
    } catch (JsonReader.SyntaxException e) {
      throw e.toInputException(formatAdvice);
    } finally {
      reader.releaseText();
    }
  }

  private void parseTarget(RowBuilder row, FieldTarget target, int depth) {
    switch (target) {
      case FieldTarget.Ignored _ -> reader.skipValue(depth);
      case FieldTarget.Presence(Runnable listener) -> {
        listener.run();
        reader.skipValue(depth);
      }
      case FieldTarget.Container container -> parseContainer(row, container, depth + 1);
      case FieldTarget.Leaf(int column) -> parseColumn(row, column, depth);
      case FieldTarget.Multiple(List<FieldTarget> targets) -> {
        int start = reader.getPosition();
        for (FieldTarget part : targets) {
          reader.setPosition(start);
          parseTarget(row, part, depth);
        }
      }
    }
  }

  private void parseContainer(RowBuilder row, FieldTarget.Container container, int depth) {
    int token = reader.peekToken();
    if (token == 'n') {
      reader.readLiteral("null");
    } else if (token != (container.getElements().isEmpty() ? '{' : '[')) {
      throw container.createTypeError(values.describeValue());
    } else if (token == '{') {
      parseFields(row, container, depth);
    } else {
      reader.readSymbol('[');
      if (reader.peekToken() != ']') {
        int index = 0;
        do {
          parseTarget(row, container.getElement(index++), depth);
        } while (reader.takeSymbol(','));
      }
      reader.readSymbol(']');
    }
  }

  /** The position is a local variable, which the reader gets only for unusual text. */
  private void parseFields(RowBuilder row, FieldTarget.Container container, int depth) {
    reader.readSymbol('{');
    if (reader.takeSymbol('}')) {
      return;
    }
    JsonFieldTable table = tables.computeIfAbsent(container, JsonFieldTable::new);
    JsonFieldTable.Field field = table.beginObject();
    byte[] data = reader.getData();
    int end = reader.getEnd();
    int fastEnd = usesFastPath ? Math.min(end - 1, data.length - JsonFastPath.MARGIN_BYTES) : 0;
    int position = reader.getPosition();
    for (int fieldIndex = 0; ; fieldIndex++) {
      JsonFieldTable.Field known = null;
      if (position < fastEnd) {
        position = skipSpace(data, position);
        known = table.findKnownField(data, position, end - 1, field);
      }
      if (known != null && data[position + known.length] == ':') {
        field = known;
        position += known.length + 1;
      } else {
        reader.setPosition(position);
        field = table.readName(reader, field);
        position = reader.getPosition();
      }
      if (!table.markPresent(field)) {
        throw createDuplicateError(container, field);
      }

      int column = field.column;
      int next =
          column >= 0 && position < fastEnd && decoders[column] == null
              ? parseUsualValue(row, column, data, skipSpace(data, position), end)
              : JsonFastPath.NO_MATCH;
      if (next == JsonFastPath.NO_MATCH) {
        reader.setPosition(position);
        parseFieldValue(row, container, field, fieldIndex, depth);
        next = reader.getPosition();
      }

      if (next < end && data[next] == ',') {
        position = next + 1;
      } else {
        reader.setPosition(next);
        if (!reader.takeSymbol(',')) {
          reader.readSymbol('}');
          return;
        }
        position = reader.getPosition();
      }
    }
  }

  private static int skipSpace(byte[] data, int index) {
    return data[index] == ' ' ? index + 1 : index;
  }

  private int parseUsualValue(RowBuilder row, int column, byte[] data, int start, int end) {
    if (data[start] == 'n') {
      return JsonFastPath.parseNull(data, start, end);
    }
    Kind kind = kinds[column];
    int next =
        switch (kind) {
          case INT8, INT16, INT32, INT64 -> JsonFastPath.parseInteger(data, start, end, bits, 0);
          case FLOAT32, FLOAT64 ->
              JsonFastPath.parseFloating(data, start, end, kind == Kind.FLOAT32, bits, 0);
          case STRING -> JsonFastPath.findStringEnd(data, start, end);
          case UUID -> JsonFastPath.findUuidEnd(data, start, end);
          case TIMESTAMP -> JsonFastPath.parseTimestamp(data, start, end, times, bits, 0);
          case BOOLEAN -> JsonFastPath.parseBoolean(data, start, end, bits, 0);
          default -> JsonFastPath.NO_MATCH;
        };
    if (next == JsonFastPath.NO_MATCH) {
      return next;
    }
    switch (kind) {
      case FLOAT32 -> row.setFloat(column, Float.intBitsToFloat((int) bits[0]));
      case FLOAT64 -> row.setDouble(column, Double.longBitsToDouble(bits[0]));
      case STRING -> row.setBytes(column, data, start + 1, next - start - 2);
      case BOOLEAN -> row.setBoolean(column, bits[0] != 0);
      case UUID -> {
        return ValueParser.trySetUuid(row, column, data, start + 1, next - 1)
            ? next
            : JsonFastPath.NO_MATCH;
      }
      default -> row.setLong(column, bits[0]);
    }
    return next;
  }

  private void parseFieldValue(
      RowBuilder row,
      FieldTarget.Container container,
      JsonFieldTable.Field field,
      int fieldIndex,
      int depth) {
    if (field.column >= 0) {
      parseColumn(row, field.column, depth);
    } else if (field.target != null) {
      parseTarget(row, field.target, depth);
    } else {
      throw container.createUnknownFieldError(field.getName(), fieldIndex, /* isDeclared= */ false);
    }
  }

  private static InputException createDuplicateError(
      FieldTarget.Container container, JsonFieldTable.Field field) {
    return container.addPath(
        new InputException(
            "the object has the field \"%s\" twice; if the spellings differ, list one in ignore_fields"
                .formatted(field.getName())));
  }

  private void parseColumn(RowBuilder row, int column, int depth) {
    try {
      RawValueDecoder decoder = decoders[column];
      if (decoder == null || !applyDecoder(decoder, row, column, depth)) {
        values.parseValue(row, column, depth);
      }
    } catch (InputException e) {
      throw e.addField(schema.getColumn(column));
    } catch (JsonReader.SyntaxException e) {
      throw e.toInputException("").addField(schema.getColumn(column));
    }
  }

  private boolean applyDecoder(RawValueDecoder decoder, RowBuilder row, int column, int depth) {
    if (reader.peekToken() == 'n') {
      return false;
    }
    int start = reader.getPosition();
    reader.skipValue(depth);
    if (decoder.decodeValue(row, column, reader.getData(), start, reader.getPosition())) {
      return true;
    }
    reader.setPosition(start);
    return false;
  }
}
