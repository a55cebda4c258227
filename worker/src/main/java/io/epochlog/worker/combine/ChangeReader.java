package io.epochlog.worker.combine;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reads the changes of tables in batches, one table after the other and each in log order. */
public final class ChangeReader {
  private final Schema schema;
  private final Iterator<ChangeTable> tables;
  private @Nullable ChangeTable table;
  private int[] entries = {};
  private int entryIndex;
  private long remainingCount;

  /** Creates a reader of {@code tables}, which get no more rows. */
  public ChangeReader(TableDefinition definition, List<ChangeTable> tables) {
    this.schema = definition.schema;
    this.tables = tables.iterator();
    remainingCount = tables.stream().mapToLong(ChangeTable::getChangeCount).sum();
  }

  public long getRemainingCount() {
    return remainingCount;
  }

  /** Returns whether any change is unread. */
  public boolean hasChanges() {
    return remainingCount > 0;
  }

  /** Returns the next changes, until they reach either limit. There must be at least one. */
  public ChangeBatch readChanges(long maxChangeCount, long maxMemoryBytes) {
    ChangeBatch changes = new ChangeBatch(schema);
    RowBatch rows = changes.getRows();
    long fittingCount = maxMemoryBytes / rows.getFixedMemoryBytesPerRow();
    int count =
        Math.clamp(Longs.min(remainingCount, maxChangeCount, fittingCount), 1, Integer.MAX_VALUE);
    rows.reserveRows(count);
    do {
      while (entryIndex == entries.length) {
        table = tables.next();
        entries = table.sortEntries();
        entryIndex = 0;
      }
      requireNonNull(table).appendChange(entries[entryIndex++], changes);
    } while (rows.getRowCount() < count && rows.estimateMemoryBytes() < maxMemoryBytes);
    remainingCount -= rows.getRowCount();
    return changes;
  }
}
