package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.ColumnType;
import java.math.BigDecimal;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Exact sums. Each is a 64-bit part, plus a decimal for what that cannot hold. */
final class SumColumn implements CombinedColumn {
  /** A BigDecimal with a BigInteger of up to 57 digits. */
  private static final int WIDE_PART_BYTES = 120;

  private final ColumnType type;
  private final boolean isFloat;
  private final PackedLongs unscaledParts = PackedLongs.createZeroed();
  private final EntrySet nonNullEntries = new EntrySet();
  private @Nullable BigDecimal[] wideParts = new @Nullable BigDecimal[0];
  private int widePartCount;
  private int capacity;

  SumColumn(ColumnType type) {
    this.type = type;
    isFloat = type.isFloat();
  }

  @Override
  public void growCapacity(int entryCapacity) {
    nonNullEntries.growCapacity(entryCapacity);
    capacity = entryCapacity;
    unscaledParts.growCapacity(entryCapacity);
  }

  @Override
  public void addValues(
      ColumnVector values, byte[] operationCodes, int[] entries, int fromRow, int toRow) {
    if (type.isVariableWidth()) {
      addTexts(values, operationCodes, entries, fromRow, toRow);
      return;
    }
    long[] highBits = values.getLongVector(0);
    long[] lowBits = values.getLongVector(values.getLongVectorCount() - 1);
    boolean hasOneLongVector = values.getLongVectorCount() == 1;
    if (!isFloat
        && hasOneLongVector
        && CombinedColumn.addsEveryValue(values, operationCodes, fromRow, toRow)) {
      nonNullEntries.addEntries(entries, fromRow, toRow);
      int row = unscaledParts.addValues(entries, lowBits, fromRow, toRow);
      while (row < toRow) {
        addUnscaled(entries[row], lowBits[row]);
        row = unscaledParts.addValues(entries, lowBits, row + 1, toRow);
      }
      return;
    }
    for (int row = fromRow; row < toRow; row++) {
      if (values.isNull(row)) {
        continue;
      }
      int entry = entries[row];
      nonNullEntries.setEntry(entry, true);
      boolean subtracts = Operation.isRetraction(operationCodes[row]);
      long value = lowBits[row];
      if (!isFloat
          && value != Long.MIN_VALUE
          && (hasOneLongVector || highBits[row] == value >> (Long.SIZE - 1))) {
        addUnscaled(entry, subtracts ? -value : value);
      } else {
        BigDecimal decimal =
            isFloat ? FloatValues.getShortestDecimal(values, row) : values.getDecimal(row);
        addWide(entry, subtracts ? decimal.negate() : decimal);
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
    long unscaled = unscaledParts.getValue(entry);
    BigDecimal widePart = entry < wideParts.length ? wideParts[entry] : null;
    if (widePart != null) {
      output.setWideSum(columnIndex, row, widePart.add(BigDecimal.valueOf(unscaled, type.scale())));
      unscaled = 0;
    }
    if (type.isVariableWidth()) {
      column.getOffsets()[row + 1] = column.getOffsets()[row];
      return;
    }
    column.getLongVector(0)[row] = unscaled >> (Long.SIZE - 1);
    column.getLongVector(column.getLongVectorCount() - 1)[row] = unscaled;
  }

  @Override
  public long getAllocatedBytes() {
    return unscaledParts.getAllocatedBytes()
        + nonNullEntries.getAllocatedBytes()
        + (long) Integer.BYTES * wideParts.length
        + (long) WIDE_PART_BYTES * widePartCount;
  }

  /** A change has an empty text in the place of its wide sum. */
  private void addTexts(
      ColumnVector values, byte[] operationCodes, int[] entries, int fromRow, int toRow) {
    for (int row = fromRow; row < toRow; row++) {
      if (!values.isNull(row)) {
        nonNullEntries.setEntry(entries[row], true);
      }
      if (values.getLength(row) > 0) {
        BigDecimal value = new BigDecimal(values.getString(row));
        addWide(entries[row], Operation.isRetraction(operationCodes[row]) ? value.negate() : value);
      }
    }
  }

  private void addUnscaled(int entry, long value) {
    long previous = unscaledParts.getValue(entry);
    long sum = previous + value;
    boolean overflows = ((previous ^ sum) & (value ^ sum)) < 0;
    if (overflows) {
      addWide(entry, BigDecimal.valueOf(previous, type.scale()));
    }
    unscaledParts.setValue(entry, overflows ? value : sum);
  }

  void addWide(int entry, BigDecimal value) {
    if (entry >= wideParts.length) {
      wideParts = Arrays.copyOf(wideParts, capacity);
    }
    BigDecimal previous = wideParts[entry];
    widePartCount += previous == null ? 1 : 0;
    wideParts[entry] = previous == null ? value : previous.add(value);
  }
}
