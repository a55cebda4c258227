package io.epochlog.client.query;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;
import org.jspecify.annotations.Nullable;

/**
 * The values of consecutive rows, of which the first is at {@code firstIndex} of the vector. The
 * methods take an index from 0, and apart from {@link #isNull} a value that is not null.
 *
 * @param numerics for the type numeric, the buffer with the scales of the vector's unscaled values
 */
record Values(ColumnVector vector, int firstIndex, @Nullable Results numerics) {
  /** A float64 holds each power of ten that a long does, and every integer below this. */
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  boolean isNull(int index) {
    return vector.isNull(firstIndex + index);
  }

  /** Returns an integer, a boolean, a date, a timestamp, or the unscaled compact number. */
  long getLong(int index) {
    return vector.getLongVector(vector.getLongVectorCount() - 1)[firstIndex + index];
  }

  /** Returns whether an exact number is {@link #getLong} with the scale {@link #getScale}. */
  boolean isCompact(int index) {
    if (numerics != null) {
      return numerics.findWideNumber(index) == null;
    }
    return vector.getLongVectorCount() == 1
        || vector.getLong(firstIndex + index) == getLong(index) >> (Long.SIZE - 1);
  }

  int getScale(int index) {
    return numerics == null ? getType().scale() : numerics.getScale(index);
  }

  /** Returns an integer, a decimal or a numeric. */
  BigDecimal getNumber(int index) {
    if (isCompact(index)) {
      return BigDecimal.valueOf(getLong(index), getScale(index));
    }
    BigDecimal wide = numerics == null ? null : numerics.findWideNumber(index);
    return wide == null ? vector.getDecimal(firstIndex + index) : wide;
  }

  /** Returns the float64 that is nearest to a number of any type. */
  double getDouble(int index) {
    if (getType().isFloat()) {
      return getType().kind() == ColumnType.Kind.FLOAT32
          ? vector.getFloat(firstIndex + index)
          : vector.getDouble(firstIndex + index);
    }
    long unscaled = getLong(index);
    int scale = getScale(index);
    if (isCompact(index)
        && (scale == 0
            || (scale <= Numerics.MAX_LONG_DIGITS
                && unscaled > -MAX_EXACT_DOUBLE
                && unscaled < MAX_EXACT_DOUBLE))) {
      return (double) unscaled / Numerics.getPowerOfTen(scale);
    }
    BigDecimal number = getNumber(index);
    return FloatFunctions.checkRange(number.doubleValue(), false, number.signum() == 0);
  }

  byte[] getData() {
    return vector.getData();
  }

  /** Returns where a value of variable width starts in {@link #getData}. */
  int getStart(int index) {
    return vector.getOffsets()[firstIndex + index];
  }

  int getEnd(int index) {
    return getStart(index + 1);
  }

  String getString(int index) {
    return vector.getString(firstIndex + index);
  }

  /** Returns int64 for the type numeric. */
  ColumnType getType() {
    return vector.getDefinition().type();
  }
}
