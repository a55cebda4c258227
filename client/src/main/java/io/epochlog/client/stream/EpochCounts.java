package io.epochlog.client.stream;

import io.epochlog.core.id.VnodeRange;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What the segments of one epoch hold for a sink task together, as parallel arrays with an entry
 * for each vnode that has rows, in ascending vnode order. {@link EpochPlanner} fills it, and
 * nothing changes it afterwards.
 */
final class EpochCounts {
  static final int BYTES_PER_ENTRY = Integer.BYTES + 3 * Long.BYTES + 1;

  final long epoch;
  final int entryCount;
  final int[] vnodes;
  final long[] firstSequences;
  final long[] rowCounts;
  final long[] storedBytes;

  /** False for an entry whose rows the sink already holds, or that is excluded. */
  final boolean[] pending;

  /** The entries that the sink lacks, and that follow {@link StreamRange#endSequences}. */
  final BitSet excluded = new BitSet(0);

  EpochCounts(long epoch, int entryCount) {
    this.epoch = epoch;
    this.entryCount = entryCount;
    vnodes = new int[entryCount];
    firstSequences = new long[entryCount];
    rowCounts = new long[entryCount];
    storedBytes = new long[entryCount];
    pending = new boolean[entryCount];
  }

  /** Returns the entry of {@code vnode}, or a negative value if it has no rows. */
  int findEntry(int vnode) {
    return Arrays.binarySearch(vnodes, vnode);
  }

  long getEndSequence(int entry) {
    return firstSequences[entry] + rowCounts[entry];
  }

  boolean hasPendingRows(VnodeRange range) {
    int position = findEntry(range.start());
    int firstEntry = position < 0 ? -position - 1 : position;
    for (int entry = firstEntry; entry < entryCount && vnodes[entry] < range.end(); entry++) {
      if (pending[entry]) {
        return true;
      }
    }
    return false;
  }
}
