package io.epochlog.simulation.invariant;

import io.epochlog.core.row.RowBatch;
import io.epochlog.simulation.model.SavedRows;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;

/** A sink never receives a row of an uncommitted epoch, and each row arrives as it was written. */
public final class SinksSeeOnlySavedRows extends Invariant {
  /** Creates the invariant. */
  public SinksSeeOnlySavedRows(World world) {
    super(world);
  }

  @Override
  public void observeSinkWrite(SimulatedSink sink, RowBatch rows) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      long rowId = rows.getColumn(0).getLong(row);
      SavedRows.Position saved = sink.getJob().getSavedRows().findPosition(rowId);
      SavedRows.Position actual =
          new SavedRows.Position(rows.getEpoch().value(), rows.getSequence(row));
      require(
          actual.equals(saved),
          "%s got row %d at %s; it is saved at %s",
          sink.getName(),
          rowId,
          actual,
          saved == null ? "no position" : saved);
      require(
          saved == null
              || sink.getJob()
                  .getSource()
                  .getProducedRows()
                  .get((int) rowId)
                  .matchesRow(rows, row, sink.getQuery()),
          "%s got row %d with other contents",
          sink.getName(),
          rowId);
    }
  }
}
