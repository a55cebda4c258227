package io.epochlog.simulation.model;

import io.epochlog.client.connector.ProgressUpdate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows that completed checkpoints cover, which every sink must receive. They are derived from
 * the checkpoints' source offsets alone, and from nothing that a writer has stored.
 */
public final class SavedRows {
  /** Where a row belongs in the log. */
  public record Position(long epoch, long sequence) {}

  private final List<List<SourceRow>> rowsByVnode;
  private final Map<Integer, Position> positionsByRowId = new HashMap<>();

  SavedRows(int vnodeCount) {
    rowsByVnode = Stream.<List<SourceRow>>generate(ArrayList::new).limit(vnodeCount).toList();
  }

  /** Appends {@code row} to its vnode. */
  public void addRow(SourceRow row, long epoch) {
    List<SourceRow> rows = rowsByVnode.get(row.vnode());
    positionsByRowId.put(row.id(), new Position(epoch, rows.size()));
    rows.add(row);
  }

  /** Removes the rows of {@code vnode} from {@code sequence} on, whose checkpoints are lost. */
  public void removeRows(int vnode, long sequence) {
    List<SourceRow> rows = rowsByVnode.get(vnode);
    while (rows.size() > sequence) {
      positionsByRowId.remove(rows.removeLast().id());
    }
  }

  /** Returns the position of a row, or null if it is not saved. */
  public @Nullable Position findPosition(long rowId) {
    return positionsByRowId.get((int) rowId);
  }

  /** Returns the saved rows that {@code update} declares to be committed. */
  public List<SourceRow> listRows(ProgressUpdate update) {
    return rowsByVnode.get(update.progress().vnode()).stream()
        .limit(update.progress().nextSequence())
        .skip(update.expectedSequence())
        .toList();
  }

  public int getRowCount() {
    return positionsByRowId.size();
  }

  /** Returns the number of rows that {@code vnode} has in {@code epoch} and earlier epochs. */
  public long countRowsThrough(int vnode, long epoch) {
    List<SourceRow> rows = rowsByVnode.get(vnode);
    int rowCount = rows.size();
    while (rowCount > 0 && getPosition(rows.get(rowCount - 1)).epoch() > epoch) {
      rowCount--;
    }
    return rowCount;
  }

  /** Returns the position of a row that is saved. */
  public Position getPosition(SourceRow row) {
    return Objects.requireNonNull(findPosition(row.id()));
  }
}
