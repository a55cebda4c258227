package io.epochlog.connector.postgres.write;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.ColumnType.Kind;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;

/** Sorts rows without a null key as a unique index with collation C does. */
record KeySorter(List<ColumnVector> keys) {
  /** Returns the sorted {@code rowIndexes}, which must not be empty, unless a key repeats. */
  static Optional<int[]> sortDistinctKeys(
      RowBuffer rows, int[] rowIndexes, List<ColumnMapping> keyColumns) {
    return new KeySorter(
            keyColumns.stream().map(column -> rows.getColumn(column.bufferIndex())).toList())
        .sortRows(rowIndexes);
  }

  /** Sorts longs that hold a key's prefix and its index, and compares whole keys only in ties. */
  private Optional<int[]> sortRows(int[] rowIndexes) {
    long[] entries = computePrefixes(keys.getFirst(), rowIndexes);
    LongSummaryStatistics range = Arrays.stream(entries).summaryStatistics();
    int indexBits = Integer.SIZE - Integer.numberOfLeadingZeros(entries.length);
    int droppedBits =
        Math.max(0, indexBits + 1 - Long.numberOfLeadingZeros(range.getMax() - range.getMin()));
    Arrays.setAll(
        entries,
        index -> (((entries[index] - range.getMin()) >>> droppedBits) << indexBits) | index);
    Arrays.sort(entries);
    int[] sorted = new int[entries.length];
    Arrays.setAll(sorted, index -> rowIndexes[(int) (entries[index] & ((1L << indexBits) - 1))]);
    for (int start = 0; start < sorted.length; ) {
      int end = start + 1;
      while (end < sorted.length
          && (entries[end] >>> indexBits) == (entries[start] >>> indexBits)) {
        end++;
      }
      if (end - start > 1 && !sortTie(sorted, start, end)) {
        return Optional.empty();
      }
      start = end;
    }
    return Optional.of(sorted);
  }

  /** Returns whether the keys in the range are distinct. */
  private boolean sortTie(int[] rowIndexes, int start, int end) {
    List<Integer> sorted =
        Arrays.stream(rowIndexes, start, end).boxed().sorted(this::compareKeys).toList();
    for (int index = start; index < end; index++) {
      rowIndexes[index] = sorted.get(index - start);
      if (index > start && compareKeys(rowIndexes[index - 1], rowIndexes[index]) == 0) {
        return false;
      }
    }
    return true;
  }

  private int compareKeys(int leftRow, int rightRow) {
    int order = 0;
    for (int index = 0; order == 0 && index < keys.size(); index++) {
      ColumnVector key = keys.get(index);
      if (key.getDefinition().type().isVariableWidth()) {
        int[] offsets = key.getOffsets();
        order =
            Arrays.compareUnsigned(
                key.getData(),
                offsets[leftRow],
                offsets[leftRow + 1],
                key.getData(),
                offsets[rightRow],
                offsets[rightRow + 1]);
        continue;
      }
      for (int vector = 0; order == 0 && vector < key.getLongVectorCount(); vector++) {
        long[] values = key.getLongVector(vector);
        order =
            Long.compare(values[leftRow] ^ getSignMask(key), values[rightRow] ^ getSignMask(key));
      }
    }
    return order;
  }

  /** Returns signed numbers in the order of the values. Those of text skip its common prefix. */
  private static long[] computePrefixes(ColumnVector key, int[] rowIndexes) {
    long[] prefixes = new long[rowIndexes.length];
    if (!key.getDefinition().type().isVariableWidth()) {
      long[] values = key.getLongVector(0);
      long signMask = getSignMask(key);
      Arrays.setAll(prefixes, index -> values[rowIndexes[index]] ^ signMask);
      return prefixes;
    }
    byte[] data = key.getData();
    int[] offsets = key.getOffsets();
    int firstOffset = offsets[rowIndexes[0]];
    int commonBytes = key.getLength(rowIndexes[0]);
    for (int row : rowIndexes) {
      int mismatch =
          Arrays.mismatch(
              data, firstOffset, firstOffset + commonBytes, data, offsets[row], offsets[row + 1]);
      commonBytes = mismatch < 0 ? commonBytes : mismatch;
    }
    for (int index = 0; index < rowIndexes.length; index++) {
      int row = rowIndexes[index];
      int startOffset = offsets[row] + commonBytes;
      long prefix = 0;
      for (int offset = startOffset; offset < startOffset + Long.BYTES; offset++) {
        prefix = (prefix << Byte.SIZE) | (offset < offsets[row + 1] ? data[offset] & 0xFF : 0);
      }
      prefixes[index] = prefix ^ Long.MIN_VALUE;
    }
    return prefixes;
  }

  private static long getSignMask(ColumnVector key) {
    return key.getDefinition().type().kind() == Kind.UUID ? Long.MIN_VALUE : 0;
  }
}
