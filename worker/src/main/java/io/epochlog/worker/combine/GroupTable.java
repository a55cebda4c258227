package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.RowBatch;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.IntUnaryOperator;

/**
 * Partial aggregates of any vnodes, combined by group. Each group belongs to a hash bucket. Not
 * thread-safe, but any number of threads may copy changes once no more are added.
 */
public final class GroupTable {
  private final GroupMerger merger;
  private int[] bucketsByGroup = new int[0];
  private int groupCount;

  /** Creates an empty table. */
  public GroupTable(TableDefinition definition) {
    merger = new GroupMerger(definition);
  }

  public int getGroupCount() {
    return groupCount;
  }

  public long getAllocatedBytes() {
    return merger.getAllocatedBytes() + (long) Integer.BYTES * bucketsByGroup.length;
  }

  /** Returns the bucket of {@code group}. Groups count from 0. */
  public int getBucket(int group) {
    return bucketsByGroup[group];
  }

  /**
   * Adds a query's output for log rows, but of those that cannot be combined exactly, only the
   * bucket to {@code incompleteBuckets}.
   */
  public void addRows(RowBatch rows, IntUnaryOperator bucketByRow, BitSet incompleteBuckets) {
    int rowCount = rows.getRowCount();
    merger.encodeKeys(rows);
    boolean isExact = merger.canCombineRows(rows, 0, rowCount);
    for (int fromRow = 0, toRow; fromRow < rowCount; fromRow = toRow + 1) {
      toRow = isExact ? rowCount : fromRow;
      while (toRow < rowCount && merger.canCombineRows(rows, toRow, toRow + 1)) {
        toRow++;
      }
      if (toRow < rowCount) {
        incompleteBuckets.set(bucketByRow.applyAsInt(toRow));
      }
      if (fromRow < toRow) {
        merger.addRows(rows, fromRow, toRow);
        recordBuckets(fromRow, toRow, bucketByRow);
      }
    }
  }

  /** Adds the changes at the set indexes of {@code selectedRows}. */
  public void addChanges(ChangeBatch changes, BitSet selectedRows, IntUnaryOperator bucketByRow) {
    merger.encodeKeys(changes.getRows());
    for (int fromRow = selectedRows.nextSetBit(0), toRow;
        fromRow >= 0;
        fromRow = selectedRows.nextSetBit(toRow)) {
      toRow = selectedRows.nextClearBit(fromRow);
      merger.addChanges(changes, fromRow, toRow);
      recordBuckets(fromRow, toRow, bucketByRow);
    }
  }

  /** Appends the changes of {@code groups[from, to)}. */
  public void appendChanges(int[] groups, int from, int to, ChangeBatch output) {
    merger.appendChanges(groups, from, to, output);
  }

  private void recordBuckets(int fromRow, int toRow, IntUnaryOperator bucketByRow) {
    if (merger.getGroupCount() > bucketsByGroup.length) {
      bucketsByGroup =
          Arrays.copyOf(bucketsByGroup, KeyIndex.computeCapacity(merger.getGroupCount()));
    }
    for (int row = fromRow; row < toRow; row++) {
      if (merger.getGroup(row) == groupCount) {
        bucketsByGroup[groupCount++] = bucketByRow.applyAsInt(row);
      }
    }
  }
}
