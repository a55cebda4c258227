package io.epochlog.worker.combine;

import com.google.common.base.Preconditions;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows of one vnode, combined by key and stored in columns. Not thread-safe, but any
 * number of {@link ChangeReader}s may use it once no more rows are added.
 */
public final class ChangeTable {
  private static final int MAX_CHANGE_COUNT = KeyIndex.NUMBER_MASK;

  private static final int OBJECT_BYTES = 400;
  private static final int COLUMN_OBJECT_BYTES = 100;

  private final int vnode;
  private final long firstEpoch;
  private final long firstSequence;
  private final TableDefinition definition;
  private final KeyIndex keys;
  private final EntryPositions positions;
  private final EntryLayout layout;

  /** Null for the key columns. */
  private final @Nullable CombinedColumn[] columns;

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
    columns = new @Nullable CombinedColumn[definition.schema.getColumnCount()];
    for (int index = 0; index < columns.length; index++) {
      columns[index] = definition.createColumn(index);
    }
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
            && canCombineFloats(rows, fromRow, toRow);
    if (!exact) {
      return;
    }
    int previousCapacity = positions.getCapacity();
    keys.numberKeys(keyedRows, fromRow, toRow);
    layout.assignEntries(rows, keyedRows.entries, fromRow, toRow);
    for (int index = 0; index < columns.length; index++) {
      CombinedColumn column = columns[index];
      if (column == null) {
        continue;
      }
      if (positions.getCapacity() > previousCapacity) {
        column.growCapacity(positions.getCapacity());
      }
      column.addValues(
          rows.getColumn(index), rows.getOperationCodes(), keyedRows.entries, fromRow, toRow);
    }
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
    long byteCount = OBJECT_BYTES + keys.getAllocatedBytes() + positions.getAllocatedBytes();
    for (CombinedColumn column : columns) {
      byteCount += column == null ? 0 : COLUMN_OBJECT_BYTES + column.getAllocatedBytes();
    }
    return byteCount;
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
    rows.getOperationCodes()[row] = positions.getOperationCode(entry);
    rows.getVnodes()[row] = vnode;
    rows.getSequences()[row] = positions.getSequence(entry);
    output.setEpoch(row, positions.getEpoch(entry));
    keys.copyKey(layout.getKey(entry), definition, rows, row);
    for (int index = 0; index < columns.length; index++) {
      CombinedColumn column = columns[index];
      if (column != null) {
        column.copyValue(entry, output, index, row);
      }
    }
    rows.commitRows(1);
  }

  private boolean canCombineFloats(RowBatch rows, int fromRow, int toRow) {
    for (int index = 0; index < columns.length; index++) {
      ColumnVector values = rows.getColumn(index);
      if (columns[index] instanceof ValueColumn || !values.getDefinition().type().isFloat()) {
        continue;
      }
      for (int row = fromRow; row < toRow; row++) {
        if (!(columns[index] == null
            ? FloatValues.isCanonicalKey(values, row)
            : FloatValues.isSummable(values, row))) {
          return false;
        }
      }
    }
    return true;
  }
}
