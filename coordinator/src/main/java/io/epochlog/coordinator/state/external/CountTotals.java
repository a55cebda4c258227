package io.epochlog.coordinator.state.external;

import io.epochlog.rpc.proto.VnodeCounts;
import java.util.Arrays;

/** The sums of the rows and stored bytes of several segments, for each vnode. */
final class CountTotals {
  private final int firstVnode;

  // Indexed by vnode - firstVnode.
  private long[] rowCounts = new long[0];
  private long[] storedBytes = new long[0];

  CountTotals(int firstVnode) {
    this.firstVnode = firstVnode;
  }

  /** Adds {@code counts}, whose vnodes ascend, or subtracts them if {@code sign} is -1. */
  void addCounts(VnodeCounts counts, long sign) {
    int entryCount = counts.getVnodesCount();
    int size = entryCount == 0 ? 0 : counts.getVnodes(entryCount - 1) - firstVnode + 1;
    if (size > rowCounts.length) {
      rowCounts = Arrays.copyOf(rowCounts, size);
      storedBytes = Arrays.copyOf(storedBytes, size);
    }
    for (int entry = 0; entry < entryCount; entry++) {
      int index = counts.getVnodes(entry) - firstVnode;
      rowCounts[index] += sign * counts.getRowCounts(entry);
      storedBytes[index] += sign * counts.getStoredBytes(entry);
    }
  }

  /** Returns the vnodes that have rows, without first sequences. */
  VnodeCounts toMessage() {
    VnodeCounts.Builder counts = VnodeCounts.newBuilder();
    for (int index = 0; index < rowCounts.length; index++) {
      if (rowCounts[index] > 0) {
        counts
            .addVnodes(firstVnode + index)
            .addRowCounts(rowCounts[index])
            .addStoredBytes(storedBytes[index]);
      }
    }
    return counts.build();
  }

  long getHeapBytes() {
    return 2L * Long.BYTES * rowCounts.length;
  }
}
