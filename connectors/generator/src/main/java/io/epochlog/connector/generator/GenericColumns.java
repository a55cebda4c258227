package io.epochlog.connector.generator;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.util.UUID;
import java.util.function.LongUnaryOperator;

/** Values for the columns of a job file's own schema, chosen by type. None is null. */
final class GenericColumns {
  private static final long MICROS_PER_DAY = 86_400_000_000L;
  private static final int DAYS_PER_CENTURY = 36_525;
  private static final int KEY_DIGITS = 7;
  private static final int VALUE_BOUND = 1_000_000;

  private GenericColumns() {}

  static void addColumn(RowLayout layout, Column column, boolean isKey) {
    ColumnType type = column.type();
    ColumnFiller filler = isKey ? createKeyFiller(type) : createValueFiller(type);
    int meanBytes =
        switch (type.kind()) {
          case JSON -> isKey ? KEY_DIGITS : 210;
          case STRING, BYTES -> 16;
          default -> type.getFixedWidthBytes();
        };
    layout.addColumn(column.name(), type, meanBytes, filler);
  }

  /** Returns whether the key is wide enough for each key number, and so stays in one vnode. */
  static boolean hasUniqueKeys(Schema schema, boolean hasSmallKeys) {
    return schema.columns().stream()
        .filter(column -> schema.key().contains(column.name()))
        .map(Column::type)
        .anyMatch(
            type ->
                type.equals(ColumnType.UUID)
                    || (hasSmallKeys && getValueBound(type) >= KeySpace.KEY_COUNT));
  }

  /** Returns a bound below which the type holds every non-negative integer. */
  private static long getValueBound(ColumnType type) {
    return switch (type.kind()) {
      case BOOLEAN -> 2;
      case INT8 -> 100;
      case INT16 -> 10_000;
      case DATE -> DAYS_PER_CENTURY;
      case DECIMAL -> (long) StrictMath.pow(10, Math.min(type.precision(), KEY_DIGITS));
      default -> KeySpace.KEY_COUNT;
    };
  }

  private static ColumnFiller createKeyFiller(ColumnType type) {
    long bound = getValueBound(type);
    return switch (type.kind()) {
      case UUID -> NumberFillers::fillKeyTokens;
      case STRING, BYTES ->
          (span, column) -> TextFillers.fillNumbers(span, column, "key-", span.scratch().keys());
      case JSON ->
          (span, column) -> TextFillers.fillNumbers(span, column, "", span.scratch().keys());
      case FLOAT32 ->
          mapValues(NumberFillers::fillKeyNumbers, key -> Float.floatToRawIntBits((float) key));
      case FLOAT64 ->
          mapValues(NumberFillers::fillKeyNumbers, key -> Double.doubleToRawLongBits((double) key));
      default -> mapValues(NumberFillers::fillKeyNumbers, key -> key % bound);
    };
  }

  private static ColumnFiller createValueFiller(ColumnType type) {
    return switch (type.kind()) {
      case UUID -> NumberFillers::fillEventIds;
      case STRING -> TextFillers::fillLabels;
      case BYTES -> TextFillers.createRandomBytes(16);
      case JSON -> TextFillers::fillJsonDocuments;
      case FLOAT32 -> NumberFillers::fillNormalFloats;
      case FLOAT64 ->
          mapValues(
              NumberFillers::fillAmounts,
              cents -> Double.doubleToRawLongBits((double) cents / 100));
      case TIMESTAMP -> NumberFillers::fillEventTimes;
      case DATE -> mapValues(NumberFillers::fillEventTimes, micros -> micros / MICROS_PER_DAY);
      default ->
          mapValues(
              NumberFillers.createUniform(Math.min(getValueBound(type), VALUE_BOUND)),
              LongUnaryOperator.identity());
    };
  }

  /**
   * Maps the non-negative integers of {@code source} into the last long vector, under a zero high
   * long vector.
   */
  private static ColumnFiller mapValues(ColumnFiller source, LongUnaryOperator mapping) {
    return (span, column) -> {
      source.fillColumn(span, column);
      ColumnVector vector = span.batch().getColumn(column);
      long[] firstVector = vector.getLongVector(0);
      long[] lastVector = vector.getLongVector(vector.getLongVectorCount() - 1);
      for (int row = span.firstRow(); row < span.firstRow() + span.rowCount(); row++) {
        long value = mapping.applyAsLong(firstVector[row]);
        firstVector[row] = 0;
        lastVector[row] = value;
      }
    };
  }
}
