package io.epochlog.client.stream;

import io.epochlog.core.id.VnodeRange;
import java.util.ArrayList;
import java.util.List;

/**
 * The row counts of one epoch and the blocks that a stream must fetch. {@link EpochPlanner} fills
 * it.
 */
final class EpochPlan {
  private static final int BYTES_PER_OBJECT = 128;

  final long epoch;
  final VnodeRange vnodes;
  final List<PlannedBlock> blocks = new ArrayList<>();
  EpochCounts counts;
  long blockBytes;

  /** The heap that the plans of partial reads take. */
  long partialFrameBytes;

  /** The rows that the consumer does not hold. */
  long rowCount;

  EpochPlan(long epoch, VnodeRange vnodes) {
    this.epoch = epoch;
    this.vnodes = vnodes;
    counts = new EpochCounts(epoch, 0);
  }

  /**
   * Returns the widest slice from {@code firstVnode} within {@code maxRowCount}, or else one
   * vnode's rows.
   */
  EpochSlice createSlice(int firstVnode, long maxRowCount) {
    if (firstVnode == vnodes.start() && rowCount <= maxRowCount) {
      return new EpochSlice(this, vnodes, blocks, rowCount);
    }
    long sliceRowCount = 0;
    int end = firstVnode;
    for (; end < vnodes.end(); end++) {
      long vnodeRowCount = countRows(end);
      if (vnodeRowCount > 0 && sliceRowCount > 0 && sliceRowCount + vnodeRowCount > maxRowCount) {
        break;
      }
      sliceRowCount += vnodeRowCount;
    }
    VnodeRange range = new VnodeRange(firstVnode, end);
    return new EpochSlice(
        this,
        range,
        blocks.stream().filter(block -> block.hasPendingRows(range)).toList(),
        sliceRowCount);
  }

  long estimateMemoryBytes() {
    return (long) counts.entryCount * EpochCounts.BYTES_PER_ENTRY
        + (2L + blocks.size()) * BYTES_PER_OBJECT
        + partialFrameBytes;
  }

  private long countRows(int vnode) {
    int entry = counts.findEntry(vnode);
    return entry >= 0 && counts.pending[entry] ? counts.rowCounts[entry] : 0;
  }
}
