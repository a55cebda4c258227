package io.epochlog.worker.combine;

import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.core.row.RowBatch;

/** Decides which entry of a {@link ChangeTable} takes each row. */
sealed interface EntryLayout permits EntryLayout.OnePerKey, UpsertLayout {
  /** Replaces the key numbers in {@code entries} with entries, and records the rows' positions. */
  void assignEntries(RowBatch rows, int[] entries, int fromRow, int toRow);

  /** Like {@link #assignEntries}, for changes whose keys need not be in log order. */
  void assignChanges(ChangeBatch changes, int[] entries, int fromRow, int toRow);

  /** Returns the number of the key of {@code entry}, or -1 if the entry is free. */
  int getKey(int entry);

  int getFreeEntryCount();

  /** Gives each key the entry of its own number. */
  record OnePerKey(EntryPositions positions) implements EntryLayout {
    @Override
    public void assignEntries(RowBatch rows, int[] entries, int fromRow, int toRow) {
      positions.recordRows(rows, entries, fromRow, toRow);
    }

    @Override
    public void assignChanges(ChangeBatch changes, int[] entries, int fromRow, int toRow) {
      positions.recordChanges(changes, entries, fromRow, toRow);
    }

    @Override
    public int getKey(int entry) {
      return entry;
    }

    @Override
    public int getFreeEntryCount() {
      return 0;
    }
  }
}
