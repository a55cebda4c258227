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
    RowBatch rows = changes.getRows();
    keyedRows.encodeKeys(rows);
    keys.numberKeys(keyedRows, 0, rows.getRowCount());
    for (int row = 0; row < rows.getRowCount(); row++) {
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
    columns.addAggregates(changes, keyedRows.entries, 0, rows.getRowCount());
  }

  ChangeBatch createChanges() {
    ChangeBatch changes = new ChangeBatch(definition.schema);
    changes.getRows().reserveRows(getGroupCount());
    for (int group = 0; group < getGroupCount(); group++) {
      positions.copyPosition(group, (int) vnodes.getValue(group), changes, group);
      keys.copyKey(group, definition, changes.getRows(), group);
    }
    columns.copyValues(
        IntStream.range(0, getGroupCount()).toArray(), 0, getGroupCount(), changes, 0);
    changes.getRows().commitRows(getGroupCount());
    return changes;
  }
}
