package io.epochlog.cli.admin;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Base64;
import java.util.List;
import java.util.Objects;
import java.util.UUID;

/** Selects the rows of one key. A key's vnode depends on its split, so it can be in any vnode. */
final class KeyFilter {
  private final int[] keyIndexes;
  private final Object[] keyValues;

  /** Takes one text for each key column, as {@link RowJson} prints it. */
  KeyFilter(Schema schema, List<String> texts) {
    keyIndexes = schema.getKeyIndexes();
    checkArgument(keyIndexes.length > 0, "the job has no key");
    checkArgument(
        texts.size() == keyIndexes.length,
        "expected the option once for each of the %s key columns, in key order, but got %s values",
        keyIndexes.length,
        texts.size());
    keyValues = new Object[keyIndexes.length];
    for (int index = 0; index < keyIndexes.length; index++) {
      keyValues[index] = parseValue(schema.getColumn(keyIndexes[index]), texts.get(index));
    }
  }

  boolean matchesRow(RowBatch rows, int row) {
    for (int index = 0; index < keyIndexes.length; index++) {
      if (!Objects.deepEquals(keyValues[index], rows.getColumn(keyIndexes[index]).getObject(row))) {
        return false;
      }
    }
    return true;
  }

  /** Returns the value as {@link ColumnVector#getObject} does. */
  static Object parseValue(Column column, String text) {
    try {
      return switch (column.type().kind()) {
        case BOOLEAN -> {
          checkArgument(text.equalsIgnoreCase("true") || text.equalsIgnoreCase("false"));
          yield Boolean.valueOf(text);
        }
        case INT8, INT16, INT32, INT64 -> Long.valueOf(text);
        case FLOAT32 -> Float.valueOf(text);
        case FLOAT64 -> Double.valueOf(text);
        case DECIMAL ->
            new BigDecimal(text).setScale(column.type().scale(), RoundingMode.UNNECESSARY);
        case STRING, JSON -> text;
        case BYTES -> Base64.getDecoder().decode(text);
        case UUID -> UUID.fromString(text);
        case DATE -> LocalDate.parse(text);
        case TIMESTAMP -> Instant.parse(text);
      };
    } catch (IllegalArgumentException | ArithmeticException | DateTimeException _) {
      throw new IllegalArgumentException(
          "\"%s\" is not a value of key column %s (%s); write it as 'log rows' prints it"
              .formatted(text, column.name(), column.type()));
    }
  }
}
