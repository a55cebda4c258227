package io.epochlog.client.embedded;

import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.util.HashSet;
import java.util.Set;

/** Tracks the keys whose last row is an {@code UPDATE_BEFORE}. For one thread at a time. */
public final class OpenUpdates {
  private final Set<Long> keyHashes = new HashSet<>();
  private boolean hasUntrackedKey;

  /** Adds a row. A key beyond {@code maxKeyCount} counts as open until {@link #clear}. */
  public void addRow(Operation operation, long keyHash, long maxKeyCount) {
    if (operation != Operation.UPDATE_BEFORE) {
      keyHashes.remove(keyHash);
    } else if (keyHashes.size() < maxKeyCount) {
      keyHashes.add(keyHash);
    } else {
      hasUntrackedKey = true;
    }
  }

  /** Is {@link #addRow} for each of {@code rows}. */
  public void addRows(RowBatch rows, long maxKeyCount) {
    KeyHasher hasher = new KeyHasher(rows.getSchema());
    for (int row = 0; row < rows.getRowCount(); row++) {
      Operation operation = rows.getOperation(row);
      if (operation == Operation.UPDATE_BEFORE || !isEmpty()) {
        addRow(operation, hasher.computeHash(rows, row), maxKeyCount);
      }
    }
  }

  /** Returns whether every {@code UPDATE_BEFORE} is known to have a later row of its key. */
  public boolean isEmpty() {
    return keyHashes.isEmpty() && !hasUntrackedKey;
  }

  /** Removes all keys. */
  public void clear() {
    keyHashes.clear();
    hasUntrackedKey = false;
  }
}
