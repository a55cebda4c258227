package io.epochlog.worker.sink.backlog;

import io.epochlog.core.id.VnodeRange;

/**
 * Chooses the vnodes that a sink task reads. If their keys do not fit in memory, it reads the same
 * epochs in several passes, each over fewer vnodes.
 */
final class VnodePasses {
  /** Passes read the blocks and indexes that their vnodes share again. */
  private static final int MAX_PASS_COUNT = 16;

  private final VnodeRange sinkTaskVnodes;
  private VnodeRange vnodes;
  private int width;

  /** The epoch after which the other vnodes get their turn. */
  private long lastEpoch;

  private double peakMemoryFraction;

  VnodePasses(VnodeRange sinkTaskVnodes) {
    this.sinkTaskVnodes = sinkTaskVnodes;
    vnodes = sinkTaskVnodes;
    width = sinkTaskVnodes.getSize();
  }

  VnodeRange getVnodes() {
    return vnodes;
  }

  boolean canNarrow() {
    return vnodes.getSize() > Math.ceilDiv(sinkTaskVnodes.getSize(), MAX_PASS_COUNT);
  }

  /** Removes the last eighth of the vnodes from the pass, and returns them. */
  VnodeRange narrowPass(long lastReadableEpoch) {
    VnodeRange previous = vnodes;
    lastEpoch = vnodes.equals(sinkTaskVnodes) ? lastReadableEpoch : lastEpoch;
    width = vnodes.getSize() - Math.ceilDiv(vnodes.getSize(), 8);
    vnodes = new VnodeRange(vnodes.start(), vnodes.start() + width);
    peakMemoryFraction = 1;
    return new VnodeRange(vnodes.end(), previous.end());
  }

  /**
   * Starts the next pass if this one has ended at {@code scannedEpoch}, and returns whether it has.
   */
  boolean advancePass(long scannedEpoch, double memoryFraction, long lastReadableEpoch) {
    peakMemoryFraction = Math.max(peakMemoryFraction, memoryFraction);
    if (vnodes.equals(sinkTaskVnodes) || scannedEpoch < lastEpoch) {
      return false;
    }
    if (2 * peakMemoryFraction * width < vnodes.getSize()) {
      width = Math.min(2 * width, sinkTaskVnodes.getSize());
    }
    boolean wraps = vnodes.end() == sinkTaskVnodes.end() || width == sinkTaskVnodes.getSize();
    int start = wraps ? sinkTaskVnodes.start() : vnodes.end();
    vnodes = new VnodeRange(start, Math.min(start + width, sinkTaskVnodes.end()));
    lastEpoch = lastReadableEpoch;
    peakMemoryFraction = 0;
    return true;
  }
}
