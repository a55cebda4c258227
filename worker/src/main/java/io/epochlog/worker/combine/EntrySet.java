package io.epochlog.worker.combine;

import java.util.Arrays;

/** A set of entries. Unlike a BitSet, it adds one without a branch. */
final class EntrySet {
  private static final long[] NO_WORDS = {};

  private long[] words = NO_WORDS;

  void growCapacity(int entryCapacity) {
    words = Arrays.copyOf(words, Math.ceilDiv(entryCapacity, Long.SIZE));
  }

  boolean hasEntry(int entry) {
    return (words[entry >> 6] & (1L << entry)) != 0;
  }

  void setEntry(int entry, boolean isPresent) {
    words[entry >> 6] = (words[entry >> 6] & ~(1L << entry)) | ((isPresent ? 1L : 0L) << entry);
  }

  void addEntries(int[] entries, int fromRow, int toRow) {
    for (int row = fromRow; row < toRow; row++) {
      words[entries[row] >> 6] |= 1L << entries[row];
    }
  }

  long getAllocatedBytes() {
    return (long) Long.BYTES * words.length;
  }
}
