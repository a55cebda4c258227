package io.epochlog.client.query;

import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryExpression;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The reused buffer for the values of one expression, which are set in ascending order. */
final class Results {
  /** A buffer that large values have grown beyond this size is not kept. */
  private static final int MAX_RETAINED_DATA_BYTES = 256 << 10;

  /** PostgreSQL's limit is higher, but would let one row take seconds. */
  private static final int MAX_NUMERIC_DIGITS = 4000;

  private final ColumnType type;
  private final boolean isNumeric;
  private RowBatch batch;
  private ColumnVector vector;
  private int[] scales = {};
  private @Nullable BigDecimal[] wideNumbers = new @Nullable BigDecimal[0];

  /** {@code typeName} is that of a {@link QueryExpression}. */
  Results(String typeName) {
    isNumeric = typeName.equals(QueryPlans.NUMERIC_TYPE);
    type = isNumeric ? ColumnType.INT64 : ColumnType.parse(typeName);
    batch = new RowBatch(new Schema(List.of(new Column("result", type)), List.of()));
    vector = batch.getColumn(0);
  }

  /** Discards the values, and returns the view of the next {@code rowCount}. */
  Values reserveValues(int rowCount) {
    if (vector.getData().length > MAX_RETAINED_DATA_BYTES) {
      batch = new RowBatch(batch.getSchema());
      vector = batch.getColumn(0);
    }
    batch.clear();
    batch.reserveRows(rowCount);
    if (isNumeric && scales.length < rowCount) {
      scales = new int[rowCount];
      wideNumbers = new @Nullable BigDecimal[rowCount];
    }
    return new Values(vector, 0, isNumeric ? this : null);
  }

  int getScale(int index) {
    return scales[index];
  }

  @Nullable BigDecimal findWideNumber(int index) {
    return wideNumbers[index];
  }

  void setNull(int index) {
    vector.setNull(index);
  }

  /** Sets an integer, a boolean, a date or a timestamp, and checks the range of its type. */
  void setLong(int index, long value) {
    boolean isInRange =
        switch (type.kind()) {
          case INT16 -> value == (short) value;
          case INT32 -> value == (int) value;
          case DATE -> value >= TimeFunctions.MIN_DAY && value <= TimeFunctions.MAX_DAY;
          case TIMESTAMP -> value >= TimeFunctions.MIN_DAY * TimeBucket.MICROS_PER_DAY;
          default -> true;
        };
    if (!isInRange) {
      throw createRangeError();
    }
    vector.getLongVector(0)[index] = value;
  }

  /** Sets a float64, or a float32 that is exactly {@code value}. */
  void setDouble(int index, double value) {
    vector.getLongVector(0)[index] =
        type.kind() == ColumnType.Kind.FLOAT32
            ? Integer.toUnsignedLong(Float.floatToIntBits((float) value))
            : Double.doubleToLongBits(value);
  }

  void setWords(int index, long highBits, long lowBits) {
    vector.getLongVector(0)[index] = highBits;
    vector.getLongVector(vector.getLongVectorCount() - 1)[index] = lowBits;
  }

  /**
   * Sets a numeric. A decimal or an integer is rounded to its scale, with halves away from zero.
   */
  void setNumber(int index, long unscaled, int scale) {
    if (isNumeric && scale <= MAX_NUMERIC_DIGITS) {
      vector.getLongVector(0)[index] = unscaled;
      scales[index] = scale;
      wideNumbers[index] = null;
    } else if (isNumeric || !Numerics.canRescale(unscaled, scale, type.scale())) {
      setNumber(index, BigDecimal.valueOf(unscaled, scale));
    } else {
      setUnscaled(index, Numerics.rescale(unscaled, scale, type.scale(), RoundingMode.HALF_UP));
    }
  }

  /** See {@link #setNumber(int, long, int)}. */
  void setNumber(int index, BigDecimal value) {
    if (value.scale() > MAX_NUMERIC_DIGITS
        || (long) value.precision() - value.scale() > MAX_NUMERIC_DIGITS) {
      throw new ExpressionError("a number has more than " + MAX_NUMERIC_DIGITS + " digits");
    }
    BigDecimal scaled =
        value.setScale(isNumeric ? Math.max(0, value.scale()) : type.scale(), RoundingMode.HALF_UP);
    BigInteger unscaled = scaled.unscaledValue();
    boolean isCompact = unscaled.bitLength() < Long.SIZE;
    if (isNumeric) {
      setNumber(index, unscaled.longValue(), scaled.scale());
      wideNumbers[index] = isCompact ? null : scaled;
    } else if (isCompact) {
      setUnscaled(index, unscaled.longValue());
    } else if (scaled.precision() <= type.precision()) {
      setWords(index, unscaled.shiftRight(Long.SIZE).longValue(), unscaled.longValue());
    } else {
      throw createRangeError();
    }
  }

  /** Sets the length of a value, and returns the array that takes it at {@link #getStart}. */
  byte[] reserveBytes(int index, int length) {
    if (length > RowBatch.MAX_ROW_BYTES) {
      throw new ExpressionError("a value has more than " + RowBatch.MAX_ROW_BYTES + " bytes");
    }
    byte[] data = vector.reserveData(index, length);
    vector.getOffsets()[index + 1] = getStart(index) + length;
    return data;
  }

  int getStart(int index) {
    return vector.getOffsets()[index];
  }

  void setBytes(int index, byte[] source, int start, int end) {
    System.arraycopy(source, start, reserveBytes(index, end - start), getStart(index), end - start);
  }

  void setString(int index, String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    setBytes(index, bytes, 0, bytes.length);
  }

  /** Copies a value of this type, or converts between integers, decimals and numerics. */
  void copyValue(int index, Values source) {
    if (source.isNull(index)) {
      setNull(index);
    } else if (type.isVariableWidth()) {
      setBytes(index, source.getData(), source.getStart(index), source.getEnd(index));
    } else if (!type.isNumber() || type.isFloat()) {
      setWords(index, source.vector().getLong(source.firstIndex() + index), source.getLong(index));
    } else if (source.isCompact(index)) {
      setNumber(index, source.getLong(index), source.getScale(index));
    } else {
      setNumber(index, source.getNumber(index));
    }
  }

  ExpressionError createRangeError() {
    return new ExpressionError("a value is out of the range of " + type);
  }

  private void setUnscaled(int index, long unscaled) {
    if (type.kind() != ColumnType.Kind.DECIMAL) {
      setLong(index, unscaled);
    } else if (type.precision() > Numerics.MAX_LONG_DIGITS
        || unscaled / Numerics.getPowerOfTen(type.precision()) == 0) {
      setWords(index, unscaled >> (Long.SIZE - 1), unscaled);
    } else {
      throw createRangeError();
    }
  }
}
