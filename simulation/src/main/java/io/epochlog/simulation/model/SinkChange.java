package io.epochlog.simulation.model;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.RowBatch;

/** The parts of a combined change that the simulation checks. */
public record SinkChange(int vnode, long key, long amount, SavedRows.Position lastPosition) {
  static SinkChange readChange(ChangeBatch changes, int row) {
    RowBatch rows = changes.getRows();
    return new SinkChange(
        rows.getVnode(row),
        rows.getColumn(SourceRow.KEY_COLUMN).getLong(row),
        rows.getColumn(SourceRow.AMOUNT_COLUMN).getLong(row),
        new SavedRows.Position(changes.getEpoch(row), rows.getSequence(row)));
  }
}
