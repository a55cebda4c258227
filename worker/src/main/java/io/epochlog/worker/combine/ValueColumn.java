package io.epochlog.worker.combine;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.ValueOrder;
import io.epochlog.core.schema.ColumnType;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** The value of one of each entry's rows. */
final class ValueColumn implements CombinedColumn {
  /** Which row that is. All but the first choice skip nulls and retractions. */
  enum Choice {
    LAST_ROW,
    LAST_VALUE,
    LEAST,
    GREATEST
  }

  /** The header of an array, and its mean padding. */
  private static final int ARRAY_OVERHEAD_BYTES = 20;

  private final ColumnType type;
  private final Choice choice;
  private final PackedLongs[] vectors;
  private final EntrySet nonNullEntries = new EntrySet();
  private byte[] @Nullable [] variableValues = new byte[0][];
  private long variableBytes;

  ValueColumn(ColumnType type, Choice choice) {
    this.type = type;
    this.choice = choice;
    vectors = new PackedLongs[type.getLongVectorCount()];
    Arrays.setAll(vectors, _ -> PackedLongs.createUninitialized());
  }

  @Override
  public void growCapacity(int entryCapacity) {
    nonNullEntries.growCapacity(entryCapacity);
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
    if (choice == Choice.LAST_VALUE
        && vectors.length > 0
        && CombinedColumn.addsEveryValue(values, operationCodes, fromRow, toRow)) {
      nonNullEntries.addEntries(entries, fromRow, toRow);
      for (int index = 0; index < vectors.length; index++) {
        vectors[index].setValues(entries, values.getLongVector(index), fromRow, toRow);
      }
      return;
    }
    for (int row = fromRow; row < toRow; row++) {
      int entry = entries[row];
      boolean isNull = values.isNull(row);
      if (entry < 0
          || (choice != Choice.LAST_ROW
              && (isNull
                  || Operation.isRetraction(operationCodes[row])
                  || !replacesValue(entry, values, row)))) {
        continue;
      }
      nonNullEntries.setEntry(entry, !isNull);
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
    if (!nonNullEntries.hasEntry(entry)) {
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
        nonNullEntries.getAllocatedBytes()
            + (long) Integer.BYTES * variableValues.length
            + variableBytes;
    for (PackedLongs vectorIndex : vectors) {
      byteCount += vectorIndex.getAllocatedBytes();
    }
    return byteCount;
  }

  /** Returns whether the value at {@code row} is not null, and equals that of {@code entry}. */
  boolean holdsValue(int entry, ColumnVector values, int row) {
    return !values.isNull(row)
        && nonNullEntries.hasEntry(entry)
        && compareValue(entry, values, row) == 0;
  }

  private boolean replacesValue(int entry, ColumnVector values, int row) {
    if (choice == Choice.LAST_VALUE || !nonNullEntries.hasEntry(entry)) {
      return true;
    }
    int order = compareValue(entry, values, row);
    return choice == Choice.LEAST ? order < 0 : order > 0;
  }

  private int compareValue(int entry, ColumnVector values, int row) {
    int order = 0;
    if (vectors.length == 0) {
      byte[] stored = requireNonNull(variableValues[entry]);
      int[] offsets = values.getOffsets();
      order =
          Arrays.compareUnsigned(
              values.getData(), offsets[row], offsets[row + 1], stored, 0, stored.length);
    }
    for (int index = 0; order == 0 && index < vectors.length; index++) {
      order =
          ValueOrder.compareLongs(
              type, index, values.getLongVector(index)[row], vectors[index].getValue(entry));
    }
    return order;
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
