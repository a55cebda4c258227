package io.epochlog.core.row;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.time.LocalDate;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The values of one column of a {@link RowBatch}. {@link ColumnType.Kind} gives each type's
 * representation. A null is stored as zero long vectors or as zero bytes.
 *
 * <p>The typed getters check neither the column's type nor for null. The raw arrays may be longer
 * than the batch, and are replaced when the batch grows.
 */
public final class ColumnVector {
  private static final int MAX_DATA_BYTES = Integer.MAX_VALUE - 16;

  private final Column column;
  private final Runnable firstNullListener;
  private final boolean variableWidth;
  private final long[][] vectors;
  private int[] offsets = new int[1];
  private byte[] data = new byte[0];
  private int rowCapacity;

  // The flags are valid only while mayHaveNulls is set, so a column without nulls never writes
  // them.
  private boolean[] nullFlags = new boolean[0];
  private boolean mayHaveNulls;

  ColumnVector(Column column, Runnable firstNullListener) {
    this.column = column;
    this.firstNullListener = firstNullListener;
    this.variableWidth = column.type().isVariableWidth();
    this.vectors = new long[column.type().getLongVectorCount()][0];
  }

  /** Returns the column's name and type. */
  public Column getDefinition() {
    return column;
  }

  /** Returns whether the value of {@code row} is null. */
  public boolean isNull(int row) {
    return mayHaveNulls && nullFlags[row];
  }

  /** Returns false only if no row is null. */
  public boolean mayHaveNulls() {
    return mayHaveNulls;
  }

  /** Returns an integer, a date in days, a timestamp in microseconds or an unscaled decimal(18). */
  public long getLong(int row) {
    return vectors[0][row];
  }

  /** Returns a boolean value. */
  public boolean getBoolean(int row) {
    return vectors[0][row] != 0;
  }

  /** Returns a float32 value. */
  public float getFloat(int row) {
    return Float.intBitsToFloat((int) vectors[0][row]);
  }

  /** Returns a float64 value. */
  public double getDouble(int row) {
    return Double.longBitsToDouble(vectors[0][row]);
  }

  /** Returns a decimal value with the column's scale. */
  public BigDecimal getDecimal(int row) {
    int scale = column.type().scale();
    if (vectors.length == 1) {
      return BigDecimal.valueOf(vectors[0][row], scale);
    }
    byte[] unscaled =
        ByteBuffer.allocate(16).putLong(vectors[0][row]).putLong(vectors[1][row]).array();
    return new BigDecimal(new BigInteger(unscaled), scale);
  }

  /** Returns a uuid value. */
  public UUID getUuid(int row) {
    return new UUID(vectors[0][row], vectors[1][row]);
  }

  /** Returns a date value. */
  public LocalDate getDate(int row) {
    return LocalDate.ofEpochDay(vectors[0][row]);
  }

  /** Returns a timestamp value. */
  public Instant getTimestamp(int row) {
    return Instant.EPOCH.plus(vectors[0][row], ChronoUnit.MICROS);
  }

  /** Returns a string or json value. */
  public String getString(int row) {
    return new String(data, offsets[row], getLength(row), StandardCharsets.UTF_8);
  }

  /** Returns a copy of a variable-width value. */
  public byte[] getBytes(int row) {
    return Arrays.copyOfRange(data, offsets[row], offsets[row + 1]);
  }

  /** Returns the length in bytes of a variable-width value. */
  public int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  /**
   * Returns the value as a Boolean, Long (every integer type), Float, Double, BigDecimal, String
   * (string and json), byte[], UUID, LocalDate or Instant; or null.
   */
  public @Nullable Object getObject(int row) {
    if (isNull(row)) {
      return null;
    }
    return switch (column.type().kind()) {
      case BOOLEAN -> getBoolean(row);
      case INT8, INT16, INT32, INT64 -> getLong(row);
      case FLOAT32 -> getFloat(row);
      case FLOAT64 -> getDouble(row);
      case DECIMAL -> getDecimal(row);
      case STRING, JSON -> getString(row);
      case BYTES -> getBytes(row);
      case UUID -> getUuid(row);
      case DATE -> getDate(row);
      case TIMESTAMP -> getTimestamp(row);
    };
  }

  /** Returns the number of long vectors: 0 for variable width, otherwise 1 or 2. */
  public int getLongVectorCount() {
    return vectors.length;
  }

  /** Returns a raw long vector, indexed by row. */
  public long[] getLongVector(int vectorIndex) {
    return vectors[vectorIndex];
  }

  /** Returns the raw offsets: a row's bytes are {@code data[offsets[row], offsets[row + 1])}. */
  public int[] getOffsets() {
    return offsets;
  }

  /** Returns the raw bytes of a variable-width column. */
  public byte[] getData() {
    return data;
  }

  /** Returns the raw bytes, grown to hold {@code byteCount} bytes from the start of {@code row}. */
  public byte[] reserveData(int row, int byteCount) {
    long requiredBytes = (long) offsets[row] + byteCount;
    if (requiredBytes > data.length) {
      if (requiredBytes > MAX_DATA_BYTES) {
        throw new IllegalStateException(
            "column \"%s\" needs %d bytes in one batch; the limit is %d"
                .formatted(column.name(), requiredBytes, MAX_DATA_BYTES));
      }
      long grownBytes = Math.min(data.length * 3L / 2, MAX_DATA_BYTES);
      data = Arrays.copyOf(data, (int) Math.max(requiredBytes, grownBytes));
    }
    return data;
  }

  /** Sets a reserved row of a variable-width column. Rows must be written in ascending order. */
  public void setBytes(int row, byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserveData(row, length), offsets[row], length);
    offsets[row + 1] = offsets[row] + length;
  }

  /** Makes a reserved row null. Variable-width rows must be written in ascending order. */
  public void setNull(int row) {
    enableNullFlags();
    nullFlags[row] = true;
    for (long[] vector : vectors) {
      vector[row] = 0;
    }
    if (variableWidth) {
      offsets[row + 1] = offsets[row];
    }
  }

  /**
   * Flags each reserved row whose element of {@code presentFlags} is even as null. The caller
   * stores zero long vectors or zero bytes in those rows.
   */
  public void setNullFlags(int firstRow, long[] presentFlags, int rowCount) {
    enableNullFlags();
    for (int index = 0; index < rowCount; index++) {
      nullFlags[firstRow + index] = (presentFlags[index] & 1) == 0;
    }
  }

  private void enableNullFlags() {
    if (!mayHaveNulls) {
      if (nullFlags.length < rowCapacity) {
        nullFlags = new boolean[rowCapacity];
      } else {
        Arrays.fill(nullFlags, false);
      }
      mayHaveNulls = true;
      firstNullListener.run();
    }
  }

  void clearNullFlags(int fromRow, int toRow) {
    if (mayHaveNulls) {
      Arrays.fill(nullFlags, fromRow, toRow, false);
    }
  }

  void clear() {
    mayHaveNulls = false;
  }

  void growRows(int newRowCapacity) {
    rowCapacity = newRowCapacity;
    for (int vectorIndex = 0; vectorIndex < vectors.length; vectorIndex++) {
      vectors[vectorIndex] = Arrays.copyOf(vectors[vectorIndex], rowCapacity);
    }
    if (variableWidth) {
      offsets = Arrays.copyOf(offsets, rowCapacity + 1);
    }
    if (mayHaveNulls) {
      nullFlags = Arrays.copyOf(nullFlags, rowCapacity);
    }
  }

  /** Copies rows to {@code targetRow}. The source may be this vector if rows move downwards. */
  public void copyRows(ColumnVector source, int sourceRow, int targetRow, int rowCount) {
    for (int vectorIndex = 0; vectorIndex < vectors.length; vectorIndex++) {
      System.arraycopy(
          source.vectors[vectorIndex], sourceRow, vectors[vectorIndex], targetRow, rowCount);
    }
    if (variableWidth) {
      int sourceOffset = source.offsets[sourceRow];
      int byteCount = source.offsets[sourceRow + rowCount] - sourceOffset;
      byte[] targetData = reserveData(targetRow, byteCount);
      System.arraycopy(source.data, sourceOffset, targetData, offsets[targetRow], byteCount);
      int shift = offsets[targetRow] - sourceOffset;
      for (int index = 1; index <= rowCount; index++) {
        offsets[targetRow + index] = source.offsets[sourceRow + index] + shift;
      }
    }
    if (source.mayHaveNulls) {
      for (int index = 0; index < rowCount; index++) {
        if (source.nullFlags[sourceRow + index]) {
          setNull(targetRow + index);
        } else if (mayHaveNulls) {
          nullFlags[targetRow + index] = false;
        }
      }
    }
  }

  long getAllocatedBytes() {
    return (long) Long.BYTES * vectors.length * rowCapacity
        + (long) Integer.BYTES * offsets.length
        + data.length
        + nullFlags.length;
  }
}
