package io.epochlog.core.row;

import com.google.common.math.LongMath;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.ColumnType.Kind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.UUID;

/**
 * Writes the row that {@link RowBatch#beginRow} started. Columns may be set in any order, and one
 * that is not set is null.
 *
 * <p>The row joins the batch only in {@code endRow}, so rolling back a half-written row takes no
 * call. A value that does not fit its column throws {@link InvalidValueException}.
 */
public final class RowBuilder {
  private static final int NO_ROW = -1;
  private static final long MICROS_PER_SECOND = 1_000_000;
  private static final int NANOS_PER_MICRO = 1_000;

  private final RowBatch batch;
  private final KeyHasher keyHasher;
  private final int[] keyIndexes;
  private final ColumnType[] types;
  private final ColumnState[] states;

  private long rowVersion;
  private int assignedCount;
  private int row = NO_ROW;
  private long variableWidthBytes;

  /** All that a setter needs of one column, so that it takes one array access. */
  private static final class ColumnState {
    final Kind kind;

    /** The bits of a long that the column's integers lack, or -1 if it holds no integers. */
    final int unusedBitCount;

    long[] firstVector = new long[0];

    /** The column is assigned while this equals {@code rowVersion}, so no row resets it. */
    long version;

    ColumnState(Kind kind) {
      this.kind = kind;
      unusedBitCount =
          switch (kind) {
            case INT8 -> Long.SIZE - Byte.SIZE;
            case INT16 -> Long.SIZE - Short.SIZE;
            case INT32, DATE -> Long.SIZE - Integer.SIZE;
            case INT64, TIMESTAMP -> 0;
            default -> -1;
          };
    }
  }

  RowBuilder(RowBatch batch) {
    this.batch = batch;
    keyHasher = new KeyHasher(batch.getSchema());
    keyIndexes = batch.getSchema().getKeyIndexes();
    types = batch.getSchema().columns().stream().map(c -> c.type()).toArray(ColumnType[]::new);
    states =
        Arrays.stream(types).map(type -> new ColumnState(type.kind())).toArray(ColumnState[]::new);
    refreshLongVectors();
  }

  /** Must be called after the batch has replaced its arrays. */
  void refreshLongVectors() {
    for (int column = 0; column < types.length; column++) {
      if (!types[column].isVariableWidth()) {
        states[column].firstVector = batch.getColumn(column).getLongVector(0);
      }
    }
  }

  void beginRow(int reservedRow) {
    row = reservedRow;
    variableWidthBytes = 0;
    rowVersion++;
    assignedCount = 0;
  }

  /** Sets a column to null. */
  public RowBuilder setNull(int column) {
    checkRowIsOpen();
    if (isAssigned(column)) {
      if (types[column].isVariableWidth()) {
        variableWidthBytes -= batch.getColumn(column).getLength(row);
      }
      states[column].version = 0;
      assignedCount--;
    }
    return this;
  }

  /** Sets a boolean column. */
  public RowBuilder setBoolean(int column, boolean value) {
    return setFirstVector(checkKind(column, Kind.BOOLEAN), value ? 1 : 0);
  }

  /** Sets an integer column, a date in days or a timestamp in microseconds since 1970 UTC. */
  public RowBuilder setLong(int column, long value) {
    ColumnState state = states[column];
    int shift = state.unusedBitCount;
    if (shift < 0 || (value << shift) >> shift != value) {
      throw createError(
          column, shift < 0 ? "cannot hold an integer value" : "the value is out of range");
    }
    return setFirstVector(state, value);
  }

  /** Sets a float32 column. */
  public RowBuilder setFloat(int column, float value) {
    return setFirstVector(
        checkKind(column, Kind.FLOAT32), Integer.toUnsignedLong(Float.floatToRawIntBits(value)));
  }

  /** Sets a float64 column. */
  public RowBuilder setDouble(int column, double value) {
    return setFirstVector(checkKind(column, Kind.FLOAT64), Double.doubleToRawLongBits(value));
  }

  /** Sets a decimal column. A value that would need rounding is rejected. */
  public RowBuilder setDecimal(int column, BigDecimal value) {
    checkKind(column, Kind.DECIMAL);
    ColumnType type = types[column];
    // Both checks precede setScale, whose cost grows with the exponent of a value like 1e999999999.
    if (value.signum() != 0
        && (long) value.precision() - value.scale() > type.precision() - type.scale()) {
      throw createError(column, "the value is out of range");
    }
    if (value.scale() > type.scale() && value.stripTrailingZeros().scale() > type.scale()) {
      throw createError(column, "the value has more than " + type.scale() + " fractional digits");
    }
    BigInteger unscaled = value.setScale(type.scale()).unscaledValue();
    if (type.getLongVectorCount() == 2) {
      setLongVector(column, 0, unscaled.shiftRight(Long.SIZE).longValue());
    }
    return setLongVector(column, type.getLongVectorCount() - 1, unscaled.longValue());
  }

  /** Sets a decimal column to {@code unscaled} units of the column's last fractional digit. */
  public RowBuilder setUnscaledDecimal(int column, long unscaled) {
    checkKind(column, Kind.DECIMAL);
    ColumnType type = types[column];
    long limit = LongMath.saturatedPow(10, type.precision());
    if (unscaled >= limit || unscaled <= -limit) {
      return setDecimal(column, BigDecimal.valueOf(unscaled, type.scale()));
    }
    if (type.getLongVectorCount() == 2) {
      setLongVector(column, 0, unscaled < 0 ? -1 : 0);
    }
    return setLongVector(column, type.getLongVectorCount() - 1, unscaled);
  }

  /** Sets a uuid column. */
  public RowBuilder setUuid(int column, UUID value) {
    return setUuid(column, value.getMostSignificantBits(), value.getLeastSignificantBits());
  }

  /** Sets a uuid column from its most and least significant 64 bits. */
  public RowBuilder setUuid(int column, long highBits, long lowBits) {
    checkKind(column, Kind.UUID);
    setLongVector(column, 0, highBits);
    return setLongVector(column, 1, lowBits);
  }

  /** Sets a date column. */
  public RowBuilder setDate(int column, LocalDate value) {
    checkKind(column, Kind.DATE);
    return setLong(column, value.toEpochDay());
  }

  /** Sets a timestamp column. A value with a fraction of a microsecond is rejected. */
  public RowBuilder setTimestamp(int column, Instant value) {
    checkKind(column, Kind.TIMESTAMP);
    if (value.getNano() % NANOS_PER_MICRO != 0) {
      throw createError(column, "the value is more precise than a microsecond");
    }
    if (Math.abs(value.getEpochSecond()) >= Long.MAX_VALUE / MICROS_PER_SECOND) {
      throw createError(column, "the value is out of range");
    }
    long micros = value.getEpochSecond() * MICROS_PER_SECOND + value.getNano() / NANOS_PER_MICRO;
    return setLongVector(column, 0, micros);
  }

  /** Sets a string or json column. The caller validates JSON syntax. */
  public RowBuilder setString(int column, String value) {
    if (types[column].kind() != Kind.JSON) {
      checkKind(column, Kind.STRING);
    }
    // String.getBytes would replace an unpaired surrogate with a question mark.
    for (int index = 0; index < value.length(); index++) {
      if (Character.isSurrogate(value.charAt(index))) {
        if (!Character.isSupplementaryCodePoint(value.codePointAt(index))) {
          throw createError(column, "unpaired surrogate at index " + index + " is not Unicode");
        }
        index++;
      }
    }
    return setBytes(column, value.getBytes(StandardCharsets.UTF_8));
  }

  /** Sets a bytes column, or a string or json column from valid UTF-8. */
  public RowBuilder setBytes(int column, byte[] value) {
    return setBytes(column, value, 0, value.length);
  }

  /** Sets a bytes column, or a string or json column from valid UTF-8. */
  public RowBuilder setBytes(int column, byte[] source, int offset, int length) {
    if (!types[column].isVariableWidth()) {
      checkKind(column, Kind.BYTES);
    }
    setNull(column);
    if (variableWidthBytes + length > RowBatch.MAX_ROW_BYTES) {
      throw createError(
          column,
          "a value of %d bytes takes the row past the limit of %d bytes"
              .formatted(length, RowBatch.MAX_ROW_BYTES));
    }
    batch.getColumn(column).setBytes(row, source, offset, length);
    variableWidthBytes += length;
    return markAssigned(states[column]);
  }

  /** Adds the row to the batch, in the vnode of {@code vnodes} that its key hashes to. */
  public void endRow(Operation operation, VnodeRange vnodes) {
    completeColumns();
    commitRow(operation, keyHasher.computeVnode(batch, row, vnodes));
  }

  /** Adds the row to the batch, in a vnode that the caller has chosen. */
  public void endRow(Operation operation, int vnode) {
    completeColumns();
    commitRow(operation, vnode);
  }

  private void completeColumns() {
    checkRowIsOpen();
    if (assignedCount < types.length) {
      setUnassignedColumnsToNull();
    }
  }

  private void setUnassignedColumnsToNull() {
    for (int column : keyIndexes) {
      if (!isAssigned(column)) {
        throw createError(column, "a key column must not be null or missing");
      }
    }
    for (int column = 0; column < types.length; column++) {
      if (!isAssigned(column)) {
        batch.getColumn(column).setNull(row);
      }
    }
  }

  private void commitRow(Operation operation, int vnode) {
    batch.getOperationCodes()[row] = operation.getCode();
    batch.getVnodes()[row] = vnode;
    batch.getSequences()[row] = 0;
    batch.commitRows(1);
    row = NO_ROW;
  }

  private RowBuilder setLongVector(int column, int vectorIndex, long value) {
    checkRowIsOpen();
    batch.getColumn(column).getLongVector(vectorIndex)[row] = value;
    return markAssigned(states[column]);
  }

  private boolean isAssigned(int column) {
    return states[column].version == rowVersion;
  }

  private RowBuilder setFirstVector(ColumnState state, long value) {
    checkRowIsOpen();
    state.firstVector[row] = value;
    return markAssigned(state);
  }

  private RowBuilder markAssigned(ColumnState state) {
    if (state.version != rowVersion) {
      state.version = rowVersion;
      assignedCount++;
    }
    return this;
  }

  private void checkRowIsOpen() {
    if (row != batch.getRowCount()) {
      throw new IllegalStateException("no row is open: call RowBatch.beginRow first");
    }
  }

  private ColumnState checkKind(int column, Kind kind) {
    ColumnState state = states[column];
    if (state.kind != kind) {
      throw createError(column, "cannot hold a " + kind + " value");
    }
    return state;
  }

  private InvalidValueException createError(int column, String reason) {
    return new InvalidValueException(batch.getSchema().getColumn(column), reason);
  }
}
