package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Combines the changes of consecutive parts of one vnode, each in the order of {@link
 * ChangeReader#readByHash}. It proceeds by ranges of the keys' hashes, so a table that is taken
 * from it is final for its keys, and the keys need not fit in memory. Not thread-safe.
 *
 * <p>A sink ends up as if it had committed the parts one after the other.
 */
public final class ChangeMerger {
  private static final long END_HASH = 1L << Integer.SIZE;

  /** One part. {@code poller} returns null while its next changes are unavailable. */
  public record Input(BooleanSupplier hasChanges, Supplier<@Nullable ChangeBatch> poller) {}

  private final TableDefinition definition;
  private final int vnode;
  private final long firstSequence;
  private final List<Cursor> cursors;
  private ChangeTable table;

  /** The changes below this hash are merged. */
  private long nextHash;

  /** Creates a merger of {@code inputs}, which are in log order from {@code firstSequence}. */
  public ChangeMerger(
      TableDefinition definition, int vnode, long firstSequence, List<Input> inputs) {
    this.definition = definition;
    this.vnode = vnode;
    this.firstSequence = firstSequence;
    cursors = inputs.stream().map(Cursor::new).toList();
    table = createTable();
  }

  /** Returns the part of all hashes whose changes are merged, from 0 to 1. */
  public double getMergedFraction() {
    return (double) nextHash / END_HASH;
  }

  /** Returns whether every change is merged. */
  public boolean isFinished() {
    return nextHash == END_HASH;
  }

  /**
   * Merges the next range of hashes, unless an input is unavailable, and returns whether it did.
   */
  public boolean mergeChanges() {
    boolean isAvailable = true;
    long endHash = END_HASH;
    for (Cursor cursor : cursors) {
      isAvailable &= cursor.loadChanges();
      endHash = Math.min(endHash, cursor.getCompleteEndHash());
    }
    if (isAvailable) {
      nextHash = endHash;
      cursors.forEach(Cursor::addChanges);
    }
    return isAvailable;
  }

  /** Returns the size of what {@link #takeTable} would return. */
  public TableSize getTableSize() {
    return table.getSize();
  }

  /** Returns the changes that were merged since the last call. */
  public ChangeTable takeTable() {
    ChangeTable taken = table;
    table = createTable();
    return taken;
  }

  /** Returns an empty table for changes of this vnode. */
  public ChangeTable createTable() {
    return new ChangeTable(definition, vnode, /* firstEpoch= */ 0, firstSequence);
  }

  private record Batch(ChangeBatch changes, KeyedRows keys) {
    long getHash(int row) {
      return KeyedRows.getSortHash(keys.hashes[row]);
    }
  }

  private final class Cursor {
    private final Input input;
    private final Deque<Batch> batches = new ArrayDeque<>();
    private int nextRow;
    private long lastHash = -1;

    Cursor(Input input) {
      this.input = input;
    }

    /** Loads changes beyond {@link #nextHash}, and returns false if they are unavailable. */
    boolean loadChanges() {
      while (lastHash <= nextHash && input.hasChanges().getAsBoolean()) {
        ChangeBatch changes = input.poller().get();
        if (changes == null) {
          return false;
        }
        RowBatch rows = changes.getRows();
        Batch batch = new Batch(changes, new KeyedRows(definition));
        batch.keys().encodeKeys(rows);
        if (definition.isUpsert()) {
          closeUpdates(rows);
        }
        batches.add(batch);
        lastHash = batch.getHash(rows.getRowCount() - 1);
      }
      return true;
    }

    /** Returns the hash below which every change is loaded. */
    long getCompleteEndHash() {
      return input.hasChanges().getAsBoolean() ? lastHash : END_HASH;
    }

    void addChanges() {
      for (Batch batch = batches.peek(); batch != null; batch = batches.peek()) {
        RowBatch rows = batch.changes().getRows();
        int fromRow = nextRow;
        while (nextRow < rows.getRowCount() && batch.getHash(nextRow) < nextHash) {
          nextRow++;
        }
        table.addChanges(batch.changes(), batch.keys(), fromRow, nextRow);
        if (nextRow < rows.getRowCount()) {
          return;
        }
        batches.remove();
        nextRow = 0;
      }
    }

    /** The next part may start with an UPDATE_AFTER that has superseded other rows of the key. */
    private static void closeUpdates(RowBatch rows) {
      byte[] codes = rows.getOperationCodes();
      for (int row = 0; row < rows.getRowCount(); row++) {
        if (codes[row] == Operation.UPDATE_BEFORE.getCode()) {
          codes[row] = Operation.DELETE.getCode();
        }
      }
    }
  }
}
