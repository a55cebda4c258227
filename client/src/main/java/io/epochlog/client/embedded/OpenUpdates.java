package io.epochlog.client.embedded;

import com.google.common.primitives.Longs;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Tracks the {@code UPDATE_BEFORE} rows of one writer that are the last row of their key. They
 * outlast a cut, because its checkpoint may be refused or dropped. For one thread at a time.
 */
final class OpenUpdates {
  /** The counts of earlier cuts are merged. */
  private static final int MAX_CUT_COUNT = 64;

  /** Earlier keys are forgotten by {@link #trimKeys}, and stay open in the counts. */
  private static final int MAX_KEY_COUNT = 1 << 18;

  private static final class Counts {
    long segmentNumber;
    long openCount;
    long surplusCount;

    /** Set once these counts are part of the first of {@link #endedSegments}. */
    boolean isMerged;
  }

  private final Deque<Counts> endedSegments = new ArrayDeque<>();

  /** In order of arrival. */
  private final Map<Long, Counts> cutsByOpenKeyHash = new LinkedHashMap<>();

  private Counts current = new Counts();
  private long unexplainedCount;

  void addRows(RowBatch rows) {
    KeyHasher hasher = new KeyHasher(rows.getSchema());
    for (int row = 0; row < rows.getRowCount(); row++) {
      Operation operation = rows.getOperation(row);
      if (operation == Operation.UPDATE_BEFORE || !cutsByOpenKeyHash.isEmpty()) {
        long keyHash = hasher.computeHash(rows, row);
        Counts opening = cutsByOpenKeyHash.remove(keyHash);
        if (opening != null) {
          (opening.isMerged ? endedSegments.getFirst() : opening).openCount--;
        }
        if (operation == Operation.UPDATE_BEFORE) {
          cutsByOpenKeyHash.put(keyHash, current);
          current.openCount++;
          current.surplusCount--;
          unexplainedCount++;
        }
      }
      if (operation == Operation.UPDATE_AFTER) {
        current.surplusCount++;
        unexplainedCount--;
      }
      unexplainedCount = Longs.constrainToRange(unexplainedCount, 0, current.openCount);
    }
  }

  /** Returns whether the current cut has an {@code UPDATE_BEFORE} that is its key's last row. */
  boolean hasOpenRow() {
    return current.openCount > 0;
  }

  /** Returns whether no later {@code UPDATE_AFTER} explains one of those as a key change. */
  boolean hasUnexplainedRow() {
    return unexplainedCount > 0;
  }

  void trimKeys() {
    Iterator<Long> keyHashes = cutsByOpenKeyHash.keySet().iterator();
    while (cutsByOpenKeyHash.size() > MAX_KEY_COUNT) {
      keyHashes.next();
      keyHashes.remove();
    }
  }

  void clear() {
    endedSegments.clear();
    cutsByOpenKeyHash.clear();
    current = new Counts();
    unexplainedCount = 0;
  }

  UnpairedRowCounts endSegment(long segmentNumber) {
    if (current.openCount != 0 || current.surplusCount != 0) {
      current.segmentNumber = segmentNumber;
      endedSegments.add(current);
      current = new Counts();
    }
    if (endedSegments.size() > MAX_CUT_COUNT) {
      Counts oldest = endedSegments.remove();
      oldest.isMerged = true;
      endedSegments.getFirst().openCount += oldest.openCount;
      endedSegments.getFirst().surplusCount += oldest.surplusCount;
    }
    unexplainedCount = 0;
    trimKeys();
    return new UnpairedRowCounts(
        endedSegments.stream()
            .map(
                cut ->
                    new UnpairedRowCounts.Cut(cut.segmentNumber, cut.openCount, cut.surplusCount))
            .toList());
  }
}
