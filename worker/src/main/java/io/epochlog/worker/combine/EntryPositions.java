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
    if (++entryCount > capacity) {
      capacity = KeyIndex.computeCapacity(entryCount);
      arrays.forEach(array -> array.growCapacity(capacity));
    }
  }

  /**
   * Records that the row at {@code sequence} has the key whose previous row is in {@code entry}.
   */
  void recordRepeat(int entry, long sequence) {
    long previous = sequences.getValue(entry);
    distantRepeatCount += sequence - previous > previous - firstSequence ? 1 : 0;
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
