package io.epochlog.worker.combine;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.ColumnType;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/** The value of each entry's last row. */
final class LatestValueColumn implements CombinedColumn {
  /** The header of an array, and its mean padding. */
  private static final int ARRAY_OVERHEAD_BYTES = 20;

  private final boolean skipsNullsAndRetractions;
  private final PackedLongs[] vectors;
  private final BitSet nonNullEntries = new BitSet();
  private byte[] @Nullable [] variableValues = new byte[0][];
  private long variableBytes;

  LatestValueColumn(ColumnType type, boolean skipsNullsAndRetractions) {
    this.skipsNullsAndRetractions = skipsNullsAndRetractions;
    vectors = new PackedLongs[type.getLongVectorCount()];
    Arrays.setAll(vectors, _ -> PackedLongs.createUninitialized());
  }

  @Override
  public void growCapacity(int entryCapacity) {
    for (PackedLongs vector : vectors) {
      vector.growCapacity(entryCapacity);
    }
    if (vectors.length == 0) {
      variableValues = Arrays.copyOf(variableValues, entryCapacity);
    }
  }

  @Override
  public void addValues(
      ColumnVector values, byte[] operationCodes, int[] entries, int fromRow, int toRow) {
    for (int row = fromRow; row < toRow; row++) {
      int entry = entries[row];
      boolean isNull = values.isNull(row);
      if (entry < 0
          || (skipsNullsAndRetractions
              && (isNull || ChangeTable.isRetraction(operationCodes[row])))) {
        continue;
      }
      nonNullEntries.set(entry, !isNull);
      if (vectors.length == 0) {
        setVariableValue(entry, values, row);
      } else if (!isNull) {
        vectors[0].setValue(entry, values.getLong(row));
        if (vectors.length > 1) {
          vectors[1].setValue(entry, values.getLongVector(1)[row]);
        }
      }
    }
  }

  @Override
  public void copyValue(int entry, ChangeBatch output, int columnIndex, int row) {
    ColumnVector column = output.getRows().getColumn(columnIndex);
    if (!nonNullEntries.get(entry)) {
      column.setNull(row);
      return;
    }
    for (int vectorIndex = 0; vectorIndex < vectors.length; vectorIndex++) {
      column.getLongVector(vectorIndex)[row] = vectors[vectorIndex].getValue(entry);
    }
    if (vectors.length == 0) {
      byte[] value = requireNonNull(variableValues[entry]);
      int offset = column.getOffsets()[row];
      System.arraycopy(value, 0, column.reserveData(row, value.length), offset, value.length);
      column.getOffsets()[row + 1] = offset + value.length;
    }
  }

  @Override
  public long getAllocatedBytes() {
    long byteCount =
        nonNullEntries.size() / Byte.SIZE
            + (long) Integer.BYTES * variableValues.length
            + variableBytes;
    for (PackedLongs vectorIndex : vectors) {
      byteCount += vectorIndex.getAllocatedBytes();
    }
    return byteCount;
  }

  private void setVariableValue(int entry, ColumnVector values, int row) {
    int length = values.getLength(row);
    byte[] value = variableValues[entry];
    if (value == null || value.length != length) {
      variableBytes += value == null ? ARRAY_OVERHEAD_BYTES + length : length - value.length;
      value = new byte[length];
      variableValues[entry] = value;
    }
    System.arraycopy(values.getData(), values.getOffsets()[row], value, 0, length);
  }
}
