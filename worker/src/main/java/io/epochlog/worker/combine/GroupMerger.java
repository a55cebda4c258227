package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.RowBatch;
import java.util.stream.IntStream;

/**
 * Merges the changes of several vnodes by group, so that a group that spans vnodes costs the sink
 * one write. A merged change has the position of a change of its latest epoch.
 */
final class GroupMerger {
  private final TableDefinition definition;
  private final KeyedRows keyedRows;
  private final KeyIndex keys;
  private final CombinedColumns columns;
  private final EntryPositions positions = new EntryPositions(0);
  private final PackedLongs vnodes = positions.addArray(PackedLongs.createUninitialized());

  GroupMerger(TableDefinition definition) {
    this.definition = definition;
    keyedRows = new KeyedRows(definition);
    keys = new KeyIndex(definition);
    columns = new CombinedColumns(definition);
  }

  int getGroupCount() {
    return keys.getKeyCount();
  }

  long getAllocatedBytes() {
    return keys.getAllocatedBytes() + columns.getAllocatedBytes() + positions.getAllocatedBytes();
  }

  void addChanges(ChangeBatch changes) {
    encodeKeys(changes.getRows());
    addChanges(changes, 0, changes.getRows().getRowCount());
  }

  /** Precedes the additions of the parts of {@code rows}. */
  void encodeKeys(RowBatch rows) {
    keyedRows.encodeKeys(rows);
  }

  /** Returns the group of an added row. Groups count from 0, in the order of their first rows. */
  int getGroup(int row) {
    return keyedRows.entries[row];
  }

  boolean canCombineRows(RowBatch rows, int fromRow, int toRow) {
    return columns.canCombineFloats(rows, fromRow, toRow);
  }

  /** Adds the partial aggregates of log rows, whose epoch is the latest. */
  void addRows(RowBatch rows, int fromRow, int toRow) {
    keys.numberKeys(keyedRows, fromRow, toRow);
    positions.recordRows(rows, keyedRows.entries, fromRow, toRow);
    for (int row = fromRow; row < toRow; row++) {
      vnodes.setValue(keyedRows.entries[row], rows.getVnode(row));
    }
    columns.growCapacity(positions.getCapacity());
    columns.addValues(rows, keyedRows.entries, fromRow, toRow);
  }

  void addChanges(ChangeBatch changes, int fromRow, int toRow) {
    RowBatch rows = changes.getRows();
    keys.numberKeys(keyedRows, fromRow, toRow);
    for (int row = fromRow; row < toRow; row++) {
      int group = keyedRows.entries[row];
      boolean isNew = group == positions.getEntryCount();
      if (isNew) {
        positions.addEntry();
      }
      if (isNew || changes.getEpoch(row) >= positions.getEpoch(group)) {
        positions.setPosition(
            group, rows.getOperationCodes()[row], changes.getEpoch(row), rows.getSequence(row));
        vnodes.setValue(group, rows.getVnode(row));
      }
    }
    columns.growCapacity(positions.getCapacity());
    columns.addAggregates(changes, keyedRows.entries, fromRow, toRow);
  }

  ChangeBatch createChanges() {
    ChangeBatch changes = new ChangeBatch(definition.schema);
    appendChanges(IntStream.range(0, getGroupCount()).toArray(), 0, getGroupCount(), changes);
    return changes;
  }

  /** Appends the changes of {@code groups[from, to)}. */
  void appendChanges(int[] groups, int from, int to, ChangeBatch output) {
    RowBatch rows = output.getRows();
    int rowShift = rows.reserveRows(to - from) - from;
    for (int index = from; index < to; index++) {
      int group = groups[index];
      positions.copyPosition(group, (int) vnodes.getValue(group), output, rowShift + index);
      keys.copyKey(group, definition, rows, rowShift + index);
    }
    columns.copyValues(groups, from, to, output, rowShift + from);
    rows.commitRows(to - from);
  }
}
