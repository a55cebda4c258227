package io.epochlog.client.stream;

import io.epochlog.client.blob.FrameRange;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.id.VnodeRange;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A block frame with rows that the consumer does not hold yet. */
final class PlannedBlock {
  /** The position among the blocks of its stream, in delivery order. */
  final long index;

  final EpochPlan plan;
  final BlockTag tag;
  final VnodeRange vnodes;
  final StoredBlob blob;
  final FrameRange range;

  /** Whether {@link BlockPrefetcher} holds memory for the frame. */
  boolean requested;

  /** A view of the fetched frame; null before it arrives and after it is released. */
  @Nullable ByteBuffer frame;

  PlannedBlock(
      long index,
      EpochPlan plan,
      BlockTag tag,
      VnodeRange vnodes,
      StoredBlob blob,
      FrameRange range) {
    this.index = index;
    this.plan = plan;
    this.tag = tag;
    this.vnodes = vnodes;
    this.blob = blob;
    this.range = range;
  }

  /** Returns whether the block extends beyond the vnodes of its stream. */
  boolean hasOtherVnodes() {
    return vnodes.start() < plan.vnodes.start() || vnodes.end() > plan.vnodes.end();
  }

  /** May be true although only other segments of the epoch have such rows. */
  boolean hasPendingRows(VnodeRange slice) {
    return vnodes.overlaps(slice)
        && plan.counts.hasPendingRows(
            new VnodeRange(
                Math.max(vnodes.start(), slice.start()), Math.min(vnodes.end(), slice.end())));
  }

  @Override
  public String toString() {
    return "blob " + blob.getId() + ", offset " + range.offset() + ", epoch " + plan.epoch;
  }
}
