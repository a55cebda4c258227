package io.epochlog.worker.sink.backlog;

import io.epochlog.core.id.VnodeRange;
import java.util.Optional;

/**
 * Chooses the vnodes that a sink task reads. It reads the same epochs in several passes, each over
 * fewer vnodes, if their keys do not fit in memory. It also reads a long backlog in
 * <i>pipelined</i> passes, so that the sink writes the keys of one pass while the next is read.
 */
final class VnodePasses {
  /** Passes read the blocks and indexes that their vnodes share again. */
  private static final int MAX_PASS_COUNT = 16;

  /** Pipelined passes span this many blocks, so that they read at most half as many bytes again. */
  private static final int MIN_BLOCKS_PER_PASS = 2;

  private final VnodeRange sinkTaskVnodes;
  private VnodeRange vnodes;
  private int width;

  /** The epoch after which the other vnodes get their turn. */
  private long lastEpoch;

  private double peakMemoryFraction;
  private boolean pipelined;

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

  boolean isPipelined() {
    return pipelined;
  }

  /**
   * Returns whether pipelined passes have rows to read once this one has reached {@code
   * scannedEpoch}.
   */
  boolean hasPipelinedRows(long scannedEpoch) {
    return pipelined && (scannedEpoch < lastEpoch || vnodes.end() < sinkTaskVnodes.end());
  }

  /**
   * Starts pipelined passes, unless a pass is under way or blocks of {@code vnodesPerBlock} are too
   * wide. Returns the vnodes of the later passes.
   */
  Optional<VnodeRange> startPipeline(int vnodesPerBlock, long lastReadableEpoch) {
    int passCount =
        Math.min(MAX_PASS_COUNT, sinkTaskVnodes.getSize() / (MIN_BLOCKS_PER_PASS * vnodesPerBlock));
    if (passCount < 2 || !vnodes.equals(sinkTaskVnodes)) {
      return Optional.empty();
    }
    pipelined = true;
    return Optional.of(limitWidth(Math.ceilDiv(vnodes.getSize(), passCount), lastReadableEpoch));
  }

  /** Removes the last eighth of the vnodes from the pass, and returns them. */
  VnodeRange narrowPass(long lastReadableEpoch) {
    peakMemoryFraction = 1;
    pipelined = false;
    return limitWidth(vnodes.getSize() - Math.ceilDiv(vnodes.getSize(), 8), lastReadableEpoch);
  }

  private VnodeRange limitWidth(int newWidth, long lastReadableEpoch) {
    VnodeRange previous = vnodes;
    lastEpoch = vnodes.equals(sinkTaskVnodes) ? lastReadableEpoch : lastEpoch;
    width = newWidth;
    vnodes = new VnodeRange(vnodes.start(), vnodes.start() + width);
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
    if (pipelined) {
      pipelined = hasPipelinedRows(scannedEpoch);
      width = pipelined ? width : sinkTaskVnodes.getSize();
    } else if (2 * peakMemoryFraction * width < vnodes.getSize()) {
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
