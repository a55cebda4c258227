package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * Allocates the entries of a table, and holds the operation and log position of their last rows.
 */
final class EntryPositions {
  private final long firstSequence;
  private final List<PackedLongs> arrays = new ArrayList<>(3);
  private final PackedLongs operationCodes = addArray(PackedLongs.createUninitialized());
  private final PackedLongs epochs = addArray(PackedLongs.createUninitialized());
  private final PackedLongs sequences = addArray(PackedLongs.createUninitialized());
  private int entryCount;
  private int capacity;
  private long distantRepeatCount;

  EntryPositions(long firstSequence) {
    this.firstSequence = firstSequence;
  }

  /** Makes {@code array} grow with the entries, of which there must be none yet, and returns it. */
  PackedLongs addArray(PackedLongs array) {
    arrays.add(array);
    return array;
  }

  int getEntryCount() {
    return entryCount;
  }

  int getCapacity() {
    return capacity;
  }

  void addEntry() {
    setEntryCount(entryCount + 1);
  }

  /**
   * Makes each row the last of its element of {@code entries}, where new entries are consecutive.
   */
  void recordRows(RowBatch rows, int[] entries, int fromRow, int toRow) {
    int nextEntry = entryCount;
    int lastEntry = entryCount - 1;
    int codeDifference = 0;
    byte[] codes = rows.getOperationCodes();
    for (int row = fromRow; row < toRow; row++) {
      lastEntry = Math.max(lastEntry, entries[row]);
      codeDifference |= codes[row] ^ codes[fromRow];
    }
    setEntryCount(lastEntry + 1);
    recordSequences(rows.getSequences(), entries, fromRow, toRow, nextEntry);
    epochs.fillValues(entries, fromRow, toRow, rows.getEpoch().value());
    if (codeDifference == 0 && fromRow < toRow) {
      operationCodes.fillValues(entries, fromRow, toRow, codes[fromRow]);
    }
    for (int row = fromRow; codeDifference != 0 && row < toRow; row++) {
      operationCodes.setValue(entries[row], codes[row]);
    }
  }

  /** Like {@link #recordRows}, without counting repeats. */
  void recordChanges(ChangeBatch changes, int[] entries, int fromRow, int toRow) {
    int lastEntry = entryCount - 1;
    for (int row = fromRow; row < toRow; row++) {
      lastEntry = Math.max(lastEntry, entries[row]);
    }
    setEntryCount(lastEntry + 1);
    RowBatch rows = changes.getRows();
    for (int row = fromRow; row < toRow; row++) {
      setPosition(
          entries[row],
          rows.getOperationCodes()[row],
          changes.getEpoch(row),
          rows.getSequence(row));
    }
  }

  /** Has no branch on a loaded value, so that the cache misses of many rows overlap. */
  private void recordSequences(
      long[] rowSequences, int[] entries, int fromRow, int toRow, int firstNewEntry) {
    int nextEntry = firstNewEntry;
    long repeatCount = 0;
    for (int row = fromRow; row < toRow; row++) {
      int repeatBit = (entries[row] - nextEntry) >>> (Integer.SIZE - 1);
      nextEntry += 1 - repeatBit;
      repeatCount +=
          repeatBit
              & countDistantRepeat(
                  sequences.replaceValue(entries[row], rowSequences[row]), rowSequences[row]);
    }
    distantRepeatCount += repeatCount;
  }

  /**
   * Returns 1 if {@code previous} is in the older half of the rows before {@code sequence}, or 0.
   */
  private long countDistantRepeat(long previous, long sequence) {
    return (previous - firstSequence - (sequence - previous)) >>> (Long.SIZE - 1);
  }

  private void setEntryCount(int count) {
    entryCount = count;
    if (entryCount > capacity) {
      // Most tables of a sink that keeps up get no further rows.
      capacity = capacity == 0 ? entryCount : KeyIndex.computeCapacity(entryCount);
      arrays.forEach(array -> array.growCapacity(capacity));
    }
  }

  /**
   * Records that the row at {@code sequence} has the key whose previous row is in {@code entry}.
   */
  void recordRepeat(int entry, long sequence) {
    distantRepeatCount += countDistantRepeat(sequences.getValue(entry), sequence);
  }

  long getDistantRepeatCount() {
    return distantRepeatCount;
  }

  void setPosition(int entry, byte operationCode, long epoch, long sequence) {
    operationCodes.setValue(entry, operationCode);
    epochs.setValue(entry, epoch);
    sequences.setValue(entry, sequence);
  }

  /** Writes the position of an entry to a reserved row. */
  void copyPosition(int entry, int vnode, ChangeBatch output, int row) {
    RowBatch rows = output.getRows();
    rows.getOperationCodes()[row] = getOperationCode(entry);
    rows.getVnodes()[row] = vnode;
    rows.getSequences()[row] = getSequence(entry);
    output.setEpoch(row, getEpoch(entry));
  }

  void setOperation(int entry, Operation operation) {
    operationCodes.setValue(entry, operation.getCode());
  }

  byte getOperationCode(int entry) {
    return (byte) operationCodes.getValue(entry);
  }

  long getEpoch(int entry) {
    return epochs.getValue(entry);
  }

  long getSequence(int entry) {
    return sequences.getValue(entry);
  }

  long getAllocatedBytes() {
    long byteCount = 0;
    for (PackedLongs array : arrays) {
      byteCount += array.getAllocatedBytes();
    }
    return byteCount;
  }
}
