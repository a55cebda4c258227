package io.epochlog.benchmarks.peers;

import io.epochlog.cli.verify.InputRows;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.ColumnType.Kind;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.apache.fluss.row.BinaryString;
import org.apache.fluss.row.Decimal;
import org.apache.fluss.row.InternalArray;
import org.apache.fluss.row.InternalMap;
import org.apache.fluss.row.InternalRow;
import org.apache.fluss.row.TimestampLtz;
import org.apache.fluss.row.TimestampNtz;

/**
 * A view of one row of a generated batch, which allocates nothing for each row. Not thread-safe.
 */
final class FlussRow implements InternalRow {
  static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private final RowBatch batch;
  private final Kind[] kinds;
  private final byte[] uuidBytes = new byte[16];
  private final byte[] textBytes = new byte[8];
  private int rowIndex;

  FlussRow(InputRows input) {
    batch = new RowBatch(input.generator().getSchema());
    kinds =
        batch.getSchema().columns().stream()
            .map(column -> column.type().kind())
            .toArray(Kind[]::new);
  }

  /** Moves this view over the first {@code rowCount} rows of {@code split}. */
  void visitRows(InputRows input, int split, long rowCount, Runnable visitor) {
    input.generateBatches(
        batch,
        split,
        0,
        rowCount,
        rows -> {
          for (rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
            visitor.run();
          }
        });
  }

  @Override
  public byte[] getBinary(int field, int length) {
    ColumnVector column = batch.getColumn(field);
    if (kinds[field] == Kind.STRING) {
      System.arraycopy(column.getData(), column.getOffsets()[rowIndex], textBytes, 0, length);
      return textBytes;
    }
    LONGS.set(uuidBytes, 0, batch.getColumn(field).getLongVector(0)[rowIndex]);
    LONGS.set(uuidBytes, 8, column.getLongVector(1)[rowIndex]);
    return uuidBytes;
  }

  @Override
  public int getFieldCount() {
    return kinds.length;
  }

  @Override
  public boolean isNullAt(int field) {
    return false;
  }

  @Override
  public byte getByte(int field) {
    return (byte) getLong(field);
  }

  @Override
  public short getShort(int field) {
    return (short) getLong(field);
  }

  @Override
  public int getInt(int field) {
    return (int) getLong(field);
  }

  @Override
  public long getLong(int field) {
    return batch.getColumn(field).getLongVector(0)[rowIndex];
  }

  @Override
  public float getFloat(int field) {
    return Float.intBitsToFloat(getInt(field));
  }

  @Override
  public byte[] getBytes(int field) {
    return getBinary(field, kinds[field] == Kind.UUID ? 16 : 8);
  }

  @Override
  public boolean getBoolean(int field) {
    throw createTypeError(field);
  }

  @Override
  public double getDouble(int field) {
    throw createTypeError(field);
  }

  @Override
  public BinaryString getChar(int field, int length) {
    throw createTypeError(field);
  }

  @Override
  public BinaryString getString(int field) {
    throw createTypeError(field);
  }

  @Override
  public Decimal getDecimal(int field, int precision, int scale) {
    throw createTypeError(field);
  }

  @Override
  public TimestampNtz getTimestampNtz(int field, int precision) {
    throw createTypeError(field);
  }

  @Override
  public TimestampLtz getTimestampLtz(int field, int precision) {
    throw createTypeError(field);
  }

  @Override
  public InternalArray getArray(int field) {
    throw createTypeError(field);
  }

  @Override
  public InternalMap getMap(int field) {
    throw createTypeError(field);
  }

  @Override
  public InternalRow getRow(int field, int fieldCount) {
    throw createTypeError(field);
  }

  private UnsupportedOperationException createTypeError(int field) {
    return new UnsupportedOperationException(
        "field %d: the accessor does not match kind %s".formatted(field, kinds[field]));
  }
}
