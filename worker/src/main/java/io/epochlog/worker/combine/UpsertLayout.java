package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.util.BitSet;
import java.util.OptionalInt;

/**
 * Keeps for each key a list of the rows that still affect the result of a {@link
 * CombiningRule.Upsert}, from the newest backwards. It normally holds at most an UPDATE_BEFORE that
 * awaits the key's next row, an upsert and a delete.
 *
 * <p>An <i>unordered</i> entry has an effect that depends on what the sink has stored, so it and
 * the entries before it stay.
 */
final class UpsertLayout implements EntryLayout {
  private static final int NONE = -1;

  private final EntryPositions positions;
  private final int versionIndex;

  // Most keys have only the entry of their own number. These arrays then hold zeros.
  private final PackedLongs headMinusKey;
  private final PackedLongs keyMinusEntry;

  /** Also links the free entries. */
  private final PackedLongs previousPlusOne;

  // Versions as 128-bit integers whose halves are both compared with their sign.
  private final PackedLongs highVersions;
  private final PackedLongs lowVersions;
  private final BitSet unorderedEntries = new BitSet();
  private long lastUnversionedSequence = -1;
  private int keyCount;
  private int firstFreeEntry = NONE;
  private int freeEntryCount;

  UpsertLayout(EntryPositions positions, OptionalInt versionIndex) {
    this.positions = positions;
    this.versionIndex = versionIndex.orElse(NONE);
    headMinusKey = positions.addArray(PackedLongs.createZeroed());
    keyMinusEntry = positions.addArray(PackedLongs.createZeroed());
    previousPlusOne = positions.addArray(PackedLongs.createZeroed());
    highVersions = positions.addArray(PackedLongs.createUninitialized());
    lowVersions = positions.addArray(PackedLongs.createUninitialized());
  }

  @Override
  public void assignEntries(RowBatch rows, int[] entries, int fromRow, int toRow) {
    for (int row = fromRow; row < toRow; row++) {
      entries[row] = addRow(entries[row], rows, row, rows.getEpoch().value());
    }
  }

  @Override
  public void assignChanges(ChangeBatch changes, int[] entries, int fromRow, int toRow) {
    // Any other key may have had a row without a version meanwhile.
    lastUnversionedSequence = Long.MAX_VALUE;
    for (int row = fromRow; row < toRow; row++) {
      entries[row] = addRow(entries[row], changes.getRows(), row, changes.getEpoch(row));
    }
  }

  @Override
  public int getKey(int entry) {
    return entry + (int) keyMinusEntry.getValue(entry);
  }

  @Override
  public int getFreeEntryCount() {
    return freeEntryCount;
  }

  /** Returns the row's entry, or NONE if a higher version supersedes the row. */
  private int addRow(int key, RowBatch rows, int row, long epoch) {
    Operation operation = rows.getOperation(row);
    int head = NONE;
    if (key < keyCount) {
      head = key + (int) headMinusKey.getValue(key);
      positions.recordRepeat(head, rows.getSequence(row));
      head = closeUpdate(head, operation);
    } else {
      keyCount++;
    }
    boolean opensUpdate = operation == Operation.UPDATE_BEFORE;
    boolean replacesHead = versionIndex == NONE && head != NONE && !isDelete(head);
    int entry = replacesHead ? head : allocateEntry(key, head);
    positions.setPosition(entry, operation.getCode(), epoch, rows.getSequence(row));
    if (versionIndex != NONE) {
      setVersion(entry, rows.getColumn(versionIndex), row);
    }
    head = opensUpdate ? entry : removeSupersededEntries(entry);
    headMinusKey.setValue(key, head - key);
    return head == entry ? entry : NONE;
  }

  /**
   * Drops {@code head} or makes it a delete if it is an UPDATE_BEFORE, and returns the new head.
   */
  private int closeUpdate(int head, Operation nextOperation) {
    if (positions.getOperationCode(head) != Operation.UPDATE_BEFORE.getCode()) {
      return head;
    }
    if (nextOperation == Operation.UPDATE_AFTER) {
      return freeEntry(head);
    }
    positions.setOperation(head, Operation.DELETE);
    return removeSupersededEntries(head);
  }

  /** Returns the new head of the list that starts at {@code head}. */
  private int removeSupersededEntries(int head) {
    int previous = getPrevious(head);
    if (!isOrdered(head) || !isOrdered(previous)) {
      return head;
    }
    if (hasLowerVersion(head, previous)) {
      if (positions.getSequence(previous) > lastUnversionedSequence) {
        return freeEntry(head);
      }
      // A delete without a version lets versions restart, and the table may treat its key as equal.
      unorderedEntries.set(head);
      return head;
    }
    while (isOrdered(previous) && (isDelete(head) || !isDelete(previous))) {
      previous = freeEntry(previous);
    }
    previousPlusOne.setValue(head, previous + 1L);
    return head;
  }

  private void setVersion(int entry, ColumnVector versions, int row) {
    boolean isOrdered = !versions.isNull(row);
    long highBits = versions.getLong(row);
    if (versions.getDefinition().type().isFloat()) {
      // Adding positive zero turns negative zero into positive zero.
      double version = FloatValues.getDouble(versions, row) + 0.0;
      isOrdered &= Double.isFinite(version);
      highBits = Double.doubleToRawLongBits(version) ^ (version < 0 ? Long.MAX_VALUE : 0);
    }
    unorderedEntries.set(entry, !isOrdered);
    if (!isOrdered) {
      lastUnversionedSequence = Math.max(lastUnversionedSequence, positions.getSequence(entry));
      return;
    }
    highVersions.setValue(entry, highBits);
    if (versions.getLongVectorCount() > 1) {
      lowVersions.setValue(entry, versions.getLongVector(1)[row] ^ Long.MIN_VALUE);
    }
  }

  private boolean hasLowerVersion(int entry, int other) {
    int order = Long.compare(highVersions.getValue(entry), highVersions.getValue(other));
    return order < 0 || (order == 0 && lowVersions.getValue(entry) < lowVersions.getValue(other));
  }

  private boolean isOrdered(int entry) {
    return entry != NONE && !unorderedEntries.get(entry);
  }

  private boolean isDelete(int entry) {
    return Operation.isRetraction(positions.getOperationCode(entry));
  }

  private int getPrevious(int entry) {
    return (int) previousPlusOne.getValue(entry) - 1;
  }

  private int allocateEntry(int key, int previous) {
    int entry = firstFreeEntry;
    if (entry == NONE) {
      entry = positions.getEntryCount();
      positions.addEntry();
    } else {
      firstFreeEntry = getPrevious(entry);
      freeEntryCount--;
    }
    keyMinusEntry.setValue(entry, key - entry);
    previousPlusOne.setValue(entry, previous + 1L);
    return entry;
  }

  /** Returns the entry that preceded {@code entry} in its list. */
  private int freeEntry(int entry) {
    int previous = getPrevious(entry);
    keyMinusEntry.setValue(entry, NONE - entry);
    previousPlusOne.setValue(entry, firstFreeEntry + 1L);
    firstFreeEntry = entry;
    freeEntryCount++;
    return previous;
  }
}
