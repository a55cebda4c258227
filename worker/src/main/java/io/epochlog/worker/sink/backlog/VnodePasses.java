package io.epochlog.worker.sink.backlog;

import io.epochlog.core.id.VnodeRange;

/**
 * Chooses the vnodes that a sink task reads. If their keys fit neither in memory nor in runs, it
 * reads the same epochs in several passes, each over fewer vnodes.
 */
final class VnodePasses {
  /** Passes read the blocks and indexes that their vnodes share again. */
  private static final int MAX_PASS_COUNT = 16;

  private final VnodeRange allVnodes;
  private VnodeRange vnodes;
  private int width;

  /** The epoch after which the other vnodes get their turn. */
  private long lastEpoch;

  private double peakMemoryFraction;

  VnodePasses(VnodeRange allVnodes) {
    this.allVnodes = allVnodes;
    vnodes = allVnodes;
    width = allVnodes.getSize();
  }

  VnodeRange getVnodes() {
    return vnodes;
  }

  boolean isNarrowed() {
    return !vnodes.equals(allVnodes);
  }

  boolean canNarrow() {
    return vnodes.getSize() > Math.ceilDiv(allVnodes.getSize(), MAX_PASS_COUNT);
  }

  /** Removes the last eighth of the vnodes from the pass, and returns them. */
  VnodeRange narrowPass(long lastReadableEpoch) {
    VnodeRange previous = vnodes;
    peakMemoryFraction = 1;
    lastEpoch = isNarrowed() ? lastEpoch : lastReadableEpoch;
    width = vnodes.getSize() - Math.ceilDiv(vnodes.getSize(), 8);
    vnodes = new VnodeRange(vnodes.start(), vnodes.start() + width);
    return new VnodeRange(vnodes.end(), previous.end());
  }

  /**
   * Starts the next pass if this one has ended at {@code scannedEpoch}, and returns whether it has.
   */
  boolean advancePass(long scannedEpoch, double memoryFraction, long lastReadableEpoch) {
    peakMemoryFraction = Math.max(peakMemoryFraction, memoryFraction);
    if (!isNarrowed() || scannedEpoch < Math.min(lastEpoch, lastReadableEpoch)) {
      return false;
    }
    if (2 * peakMemoryFraction * width < vnodes.getSize()) {
      width = Math.min(2 * width, allVnodes.getSize());
    }
    boolean wraps = vnodes.end() == allVnodes.end() || width == allVnodes.getSize();
    int start = wraps ? allVnodes.start() : vnodes.end();
    vnodes = new VnodeRange(start, Math.min(start + width, allVnodes.end()));
    lastEpoch = lastReadableEpoch;
    peakMemoryFraction = 0;
    return true;
  }

  void endPasses() {
    vnodes = allVnodes;
  }
}
