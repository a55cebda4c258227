package io.epochlog.core.row;

import io.epochlog.core.schema.ColumnType;
import java.util.UUID;

/** The order of fixed-width values in SQL, as PostgreSQL defines it. */
public final class ValueOrder {
  private ValueOrder() {}

  /** Compares two floats. NaN equals NaN and is above all others, and the two zeros are equal. */
  public static int compareFloats(double first, double second) {
    // Adding positive zero turns negative zero into positive zero.
    return Double.compare(first + 0.0, second + 0.0);
  }

  /** Returns bits that equal floats have in common: those of positive zero, and of one NaN. */
  public static long normalizeFloat(ColumnVector values, int row) {
    return values.getDefinition().type().kind() == ColumnType.Kind.FLOAT32
        ? Integer.toUnsignedLong(Float.floatToIntBits(values.getFloat(row) + 0.0f))
        : Double.doubleToLongBits(values.getDouble(row) + 0.0);
  }

  /** Compares two values of {@code type} by their long vectors at {@code vectorIndex}. */
  public static int compareLongs(ColumnType type, int vectorIndex, long first, long second) {
    return switch (type.kind()) {
      case FLOAT32 ->
          compareFloats(Float.intBitsToFloat((int) first), Float.intBitsToFloat((int) second));
      case FLOAT64 ->
          compareFloats(Double.longBitsToDouble(first), Double.longBitsToDouble(second));
      case UUID -> Long.compareUnsigned(first, second);
      default ->
          vectorIndex == 0 ? Long.compare(first, second) : Long.compareUnsigned(first, second);
    };
  }
}
