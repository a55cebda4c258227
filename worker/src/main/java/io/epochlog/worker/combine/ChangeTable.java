package io.epochlog.worker.combine;

import com.google.common.base.Preconditions;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.RowBatch;
import java.util.Arrays;
import java.util.stream.IntStream;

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
    this(definition, rows.getVnode(firstRow), rows.getEpoch().value(), rows.getSequence(firstRow));
  }

  ChangeTable(TableDefinition definition, int vnode, long firstEpoch, long firstSequence) {
    this.definition = definition;
    this.vnode = vnode;
    this.firstEpoch = firstEpoch;
    this.firstSequence = firstSequence;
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

  /** Adds changes {@code [fromRow, toRow)}, which follow the table's changes of the same keys. */
  void addChanges(ChangeBatch changes, KeyedRows keyedRows, int fromRow, int toRow) {
    if (fromRow == toRow) {
      return;
    }
    Preconditions.checkState(
        getChangeCount() + toRow - fromRow < MAX_CHANGE_COUNT, "vnode %s has too many keys", vnode);
    keys.numberKeys(keyedRows, fromRow, toRow);
    layout.assignChanges(changes, keyedRows.entries, fromRow, toRow);
    columns.growCapacity(positions.getCapacity());
    if (definition.isUpsert()) {
      columns.addValues(changes.getRows(), keyedRows.entries, fromRow, toRow);
    } else {
      columns.addAggregates(changes, keyedRows.entries, fromRow, toRow);
    }
    size = new TableSize(getChangeCount(), sumAllocatedBytes(), 0);
  }

  /**
   * Adds the changes of {@code other} whose sequences are in {@code [fromSequence, toSequence)}.
   * The two tables have no key in common.
   */
  public void addChanges(ChangeTable other, long fromSequence, long toSequence) {
    ChangeBatch changes = new ChangeBatch(definition.schema);
    int[] entries = other.listEntries();
    int count = 0;
    for (int entry : entries) {
      long sequence = other.positions.getSequence(entry);
      entries[count] = entry;
      count += sequence >= fromSequence && sequence < toSequence ? 1 : 0;
    }
    other.appendChanges(entries, 0, count, changes);
    KeyedRows keyedRows = new KeyedRows(definition);
    keyedRows.encodeKeys(changes.getRows());
    addChanges(changes, keyedRows, 0, changes.getRows().getRowCount());
  }

  /** Returns the sequences of the changes, in ascending order. */
  public long[] sortSequences() {
    return Arrays.stream(sortEntries()).mapToLong(positions::getSequence).toArray();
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
    long[] sortedKeys = BucketSort.sortValues(sortKeys);
    int[] entries = new int[count];
    Arrays.setAll(entries, index -> (int) sortedKeys[index] & KeyIndex.NUMBER_MASK);
    return entries;
  }

  /** Returns the entries of the changes by their keys' hashes, and those of a key in log order. */
  int[] sortEntriesByHash() {
    int[] entries = listEntries();
    long[] sortKeys = new long[entries.length];
    for (int index = 0; index < entries.length; index++) {
      long hash = KeyedRows.getSortHash(keys.computeHash(layout.getKey(entries[index])));
      sortKeys[index] = (hash << KeyIndex.NUMBER_BITS) | index;
    }
    long[] sortedKeys = BucketSort.sortValues(sortKeys);
    int[] sorted = new int[entries.length];
    Arrays.setAll(sorted, index -> entries[(int) sortedKeys[index] & KeyIndex.NUMBER_MASK]);
    return sorted;
  }

  /** Returns the entries of the changes, with those of a key in log order. */
  private int[] listEntries() {
    return definition.isUpsert() ? sortEntries() : IntStream.range(0, getChangeCount()).toArray();
  }

  /** Appends the changes of {@code entries[from, to)}, with one loop for each array. */
  void appendChanges(int[] entries, int from, int to, ChangeBatch output) {
    RowBatch rows = output.getRows();
    int rowShift = rows.reserveRows(to - from) - from;
    for (int index = from; index < to; index++) {
      positions.copyPosition(entries[index], vnode, output, rowShift + index);
    }
    for (int index = from; index < to; index++) {
      keys.copyKey(layout.getKey(entries[index]), definition, rows, rowShift + index);
    }
    columns.copyValues(entries, from, to, output, rowShift + from);
    rows.commitRows(to - from);
  }
}
