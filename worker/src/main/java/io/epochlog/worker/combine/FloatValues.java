package io.epochlog.worker.combine;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.ShortestDecimals;
import io.epochlog.core.row.ValueOrder;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;

/** Reads the values of float32 and float64 columns, and of text that is summed. */
final class FloatValues {
  private FloatValues() {}

  static double getDouble(ColumnVector values, int row) {
    return isFloat32(values) ? values.getFloat(row) : values.getDouble(row);
  }

  /** Requires a finite value. */
  static BigDecimal getShortestDecimal(ColumnVector values, int row) {
    return isFloat32(values)
        ? ShortestDecimals.convertFloat(values.getFloat(row))
        : ShortestDecimals.convertDouble(values.getDouble(row));
  }

  /**
   * Returns whether every sink adds the same number for the value. The shortest decimal form of a
   * large float is another integer than the float, and a table's column type decides which counts.
   */
  static boolean isSummable(ColumnVector values, int row) {
    if (values.getLongVectorCount() == 0) {
      return ShortestDecimals.isFiniteText(values, row);
    }
    double value = getDouble(values, row);
    return Math.abs(value) <= (isFloat32(values) ? 0x1p24 : 0x1p53)
        || (Double.isFinite(value)
            && getShortestDecimal(values, row).compareTo(new BigDecimal(value)) == 0);
  }

  /** Returns false for negative zero and for an unusual NaN, which equal keys with other bits. */
  static boolean isCanonicalKey(ColumnVector values, int row) {
    return values.getLong(row) == ValueOrder.normalizeFloat(values, row);
  }

  private static boolean isFloat32(ColumnVector values) {
    return values.getDefinition().type().kind() == ColumnType.Kind.FLOAT32;
  }
}
