package io.epochlog.worker.combine;

import com.google.common.base.Preconditions;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.RowBatch;
import java.util.Arrays;

/**
 * Consecutive rows of one vnode, combined by key and stored in columns. Not thread-safe, but any
 * number of {@link ChangeReader}s may use it once no more rows are added.
 */
public final class ChangeTable {
  private static final int MAX_CHANGE_COUNT = KeyIndex.NUMBER_MASK;

  private static final int OBJECT_BYTES = 400;

  private final int vnode;
  private final long firstEpoch;
  private final long firstSequence;
  private final TableDefinition definition;
  private final KeyIndex keys;
  private final EntryPositions positions;
  private final EntryLayout layout;

  private final CombinedColumns columns;

  private long endSequence;
  private TableSize size = TableSize.ZERO;
  private boolean exact = true;

  /** Creates an empty table whose first row will be {@code firstRow} of {@code rows}. */
  public ChangeTable(TableDefinition definition, RowBatch rows, int firstRow) {
    this.definition = definition;
    vnode = rows.getVnode(firstRow);
    firstEpoch = rows.getEpoch().value();
    firstSequence = rows.getSequence(firstRow);
    endSequence = firstSequence;
    keys = new KeyIndex(definition);
    positions = new EntryPositions(firstSequence);
    layout = definition.createLayout(positions);
    columns = new CombinedColumns(definition);
  }

  /** Makes the table stand for {@code rowCount} further log rows, which continue the vnode. */
  void extendSequences(long sequence, int rowCount) {
    Preconditions.checkState(
        sequence == endSequence,
        "combined rows end at sequence %s and continue at %s",
        endSequence,
        sequence);
    endSequence += rowCount;
  }

  /** Adds rows {@code [fromRow, toRow)}, whose keys are in {@code keyedRows}. */
  void addRows(RowBatch rows, KeyedRows keyedRows, int fromRow, int toRow) {
    exact =
        exact
            && getChangeCount() + toRow - fromRow < MAX_CHANGE_COUNT
            && columns.canCombineFloats(rows, fromRow, toRow);
    if (!exact) {
      return;
    }

    keys.numberKeys(keyedRows, fromRow, toRow);
    layout.assignEntries(rows, keyedRows.entries, fromRow, toRow);
    columns.growCapacity(positions.getCapacity());
    columns.addValues(rows, keyedRows.entries, fromRow, toRow);
    size = new TableSize(getChangeCount(), sumAllocatedBytes(), positions.getDistantRepeatCount());
  }

  /** Returns false if a row could not be combined, so that the original rows must be delivered. */
  public boolean isExact() {
    return exact;
  }

  public long getFirstEpoch() {
    return firstEpoch;
  }

  public long getFirstSequence() {
    return firstSequence;
  }

  /** Returns the sequence after the last row. */
  public long getEndSequence() {
    return endSequence;
  }

  public TableSize getSize() {
    return size;
  }

  int getChangeCount() {
    return positions.getEntryCount() - layout.getFreeEntryCount();
  }

  private long sumAllocatedBytes() {
    return OBJECT_BYTES
        + keys.getAllocatedBytes()
        + positions.getAllocatedBytes()
        + columns.getAllocatedBytes();
  }

  /** Returns the entries of the changes, in log order. */
  int[] sortEntries() {
    Preconditions.checkState(exact, "rows of vnode %s could not be combined", vnode);
    long[] sortKeys = new long[getChangeCount()];
    int count = 0;
    for (int entry = 0; entry < positions.getEntryCount(); entry++) {
      if (layout.getKey(entry) >= 0) {
        sortKeys[count++] =
            ((positions.getSequence(entry) - firstSequence) << KeyIndex.NUMBER_BITS) | entry;
      }
    }
    Arrays.sort(sortKeys);
    int[] entries = new int[count];
    Arrays.setAll(entries, index -> (int) sortKeys[index] & KeyIndex.NUMBER_MASK);
    return entries;
  }

  void appendChange(int entry, ChangeBatch output) {
    RowBatch rows = output.getRows();
    int row = rows.reserveRows(1);
    positions.copyPosition(entry, vnode, output, row);
    keys.copyKey(layout.getKey(entry), definition, rows, row);
    columns.copyValues(entry, output, row);
    rows.commitRows(1);
  }
}
