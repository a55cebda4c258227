package io.epochlog.connector.text;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.InvalidValueException;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType.Kind;
import io.epochlog.core.schema.Schema;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Converts single values of a {@link PayloadRun} with {@link JsonValueParser}, through a batch of
 * one column. Not thread-safe.
 */
final class JsonValueCopier {
  private static final int MAX_RETAINED_BYTES = 4096;

  private final JsonReader reader;
  private final TimeOptions options;
  private final Conventions conventions;

  /** By the column's type, or by the column if its name may select an option. */
  private final Map<Object, Converter> converters = new HashMap<>();

  private record Converter(JsonValueParser parser, RowBatch rows) {}

  JsonValueCopier(JsonReader reader, TimeOptions options, Conventions conventions) {
    this.reader = reader;
    this.options = options;
    this.conventions = conventions;
  }

  /** Writes the next value at {@code index} to a reserved row, and returns whether it is valid. */
  boolean tryCopyValue(PayloadRun run, int index, ColumnVector output, int row) {
    Converter converter = getConverter(output.getDefinition());
    RowBatch rows = converter.rows();
    rows.clear();
    reader.beginText(run.getData(), run.getPositions()[index], run.getEnds()[index]);
    try {
      RowBuilder builder = rows.beginRow();
      converter.parser().parseValue(builder, 0, JsonRunParser.FIELD_DEPTH);
      builder.endRow(Operation.INSERT, 0);
    } catch (InputException | InvalidValueException | JsonReader.SyntaxException _) {
      return false;
    }
    run.getPositions()[index] = reader.getPosition();
    ColumnVector value = rows.getColumn(0);
    if (value.isNull(0)) {
      output.setNull(row);
    } else if (value.getLongVectorCount() == 0) {
      output.setBytes(row, value.getData(), 0, value.getLength(0));
    }
    for (int vectorIndex = 0; vectorIndex < value.getLongVectorCount(); vectorIndex++) {
      output.getLongVector(vectorIndex)[row] = value.getLongVector(vectorIndex)[0];
    }
    return true;
  }

  /** Frees the batches that large values have grown. */
  void releaseLargeValues() {
    converters
        .values()
        .removeIf(converter -> converter.rows().getAllocatedBytes() > MAX_RETAINED_BYTES);
  }

  private Converter getConverter(Column column) {
    Kind kind = column.type().kind();
    Object key = kind == Kind.TIMESTAMP || kind == Kind.DATE ? column : column.type();
    Converter converter = converters.get(key);
    if (converter == null) {
      Schema schema = new Schema(List.of(column), List.of());
      converter =
          new Converter(
              new JsonValueParser(reader, schema, options, conventions), new RowBatch(schema));
      converters.put(key, converter);
    }
    return converter;
  }
}
