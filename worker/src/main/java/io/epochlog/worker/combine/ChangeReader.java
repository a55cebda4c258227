package io.epochlog.worker.combine;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.RowBatch;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads the changes of tables in batches, one table after the other and each in log order. Groups
 * that span vnodes are merged within a batch.
 */
public final class ChangeReader {
  private static final int MAX_MERGE_INPUT_COUNT = 1024;

  private final TableDefinition definition;
  private final Iterator<ChangeTable> tables;
  private final boolean isByHash;
  private @Nullable ChangeTable table;
  private int[] entries = {};
  private int entryIndex;
  private long remainingCount;
  private long returnedCount;

  /** Creates a reader of {@code tables}, which get no more rows. */
  public ChangeReader(TableDefinition definition, List<ChangeTable> tables) {
    this(definition, tables, /* isByHash= */ false);
  }

  private ChangeReader(TableDefinition definition, List<ChangeTable> tables, boolean isByHash) {
    this.definition = definition;
    this.isByHash = isByHash;
    this.tables = tables.iterator();
    remainingCount = tables.stream().mapToLong(ChangeTable::getChangeCount).sum();
  }

  /** Creates a reader of an exact table in the order that a {@link ChangeMerger} needs. */
  public static ChangeReader readByHash(TableDefinition definition, ChangeTable table) {
    return new ChangeReader(definition, List.of(table), /* isByHash= */ true);
  }

  /** Returns the changes that {@link #readChanges} has returned. */
  public long getReturnedCount() {
    return returnedCount;
  }

  /** Returns whether any change is unread. */
  public boolean hasChanges() {
    return remainingCount > 0;
  }

  /** Returns the next changes, until they reach either limit. There must be at least one. */
  public ChangeBatch readChanges(long maxChangeCount, long maxMemoryBytes) {
    ChangeBatch changes =
        definition.spansVnodes() && !isByHash
            ? mergeChanges(maxChangeCount, maxMemoryBytes)
            : copyChanges(maxChangeCount, maxMemoryBytes);
    returnedCount += changes.getRows().getRowCount();
    return changes;
  }

  /** The merger and its output share the memory. */
  private ChangeBatch mergeChanges(long maxChangeCount, long maxMemoryBytes) {
    GroupMerger merger = new GroupMerger(definition);
    long maxGroupCount =
        Math.min(
            maxChangeCount,
            maxMemoryBytes / 2 / new RowBatch(definition.schema).getFixedMemoryBytesPerRow());
    do {
      merger.addChanges(
          copyChanges(
              Math.min(MAX_MERGE_INPUT_COUNT, maxGroupCount - merger.getGroupCount()),
              maxMemoryBytes / 8));
    } while (hasChanges()
        && merger.getGroupCount() < maxGroupCount
        && merger.getAllocatedBytes() < maxMemoryBytes / 2);
    return merger.createChanges();
  }

  private ChangeBatch copyChanges(long maxChangeCount, long maxMemoryBytes) {
    ChangeBatch changes = new ChangeBatch(definition.schema);
    RowBatch rows = changes.getRows();
    long fittingCount = maxMemoryBytes / rows.getFixedMemoryBytesPerRow();
    int count =
        Math.clamp(Longs.min(remainingCount, maxChangeCount, fittingCount), 1, Integer.MAX_VALUE);
    rows.reserveRows(count);
    do {
      while (entryIndex == entries.length) {
        table = tables.next();
        entries = isByHash ? table.sortEntriesByHash() : table.sortEntries();
        entryIndex = 0;
      }
      // A row of variable width may exceed the memory by itself.
      int stepCount =
          definition.hasVariableWidthColumn
              ? 1
              : Math.min(count - rows.getRowCount(), entries.length - entryIndex);
      requireNonNull(table).appendChanges(entries, entryIndex, entryIndex + stepCount, changes);
      entryIndex += stepCount;
    } while (rows.getRowCount() < count && rows.estimateMemoryBytes() < maxMemoryBytes);
    remainingCount -= rows.getRowCount();
    return changes;
  }
}
