package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.util.Arrays;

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
    // The sums of a change are net, whatever the operation of its last row.
    Arrays.fill(rows.getOperationCodes(), Operation.INSERT.getCode());
    columns.growCapacity(positions.getCapacity());
    columns.addValues(rows, keyedRows.entries, 0, rows.getRowCount());
    columns.addWideSums(changes, keyedRows.entries);
  }

  ChangeBatch createChanges() {
    ChangeBatch changes = new ChangeBatch(definition.schema);
    changes.getRows().reserveRows(getGroupCount());
    for (int group = 0; group < getGroupCount(); group++) {
      positions.copyPosition(group, (int) vnodes.getValue(group), changes, group);
      keys.copyKey(group, definition, changes.getRows(), group);
      columns.copyValues(group, changes, group);
    }
    changes.getRows().commitRows(getGroupCount());
    return changes;
  }
}
