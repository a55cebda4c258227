package io.epochlog.client.stream;

import io.epochlog.client.blob.FrameRange;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.block.PartialFrame;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.rpc.proto.SegmentIndex;
import io.epochlog.rpc.proto.VnodeCounts;
import java.nio.ByteBuffer;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Turns cut indexes into epoch plans. It checks that each vnode's sequences have no gap and agree
 * with the sink's progress, and leaves out the blocks that the sink already holds.
 */
final class EpochPlanner {
  private final LogId logId;
  private final LogPosition position;
  private final VnodeRange vnodes;
  private final List<VnodeProgress> sinkProgress;
  private final long highestSinkEpoch;
  private final StreamRange range;
  private final ColumnSelection columns;
  private long blockCount;

  /** The epoch whose segments are being added, which may take several windows. */
  private @Nullable EpochPlan openPlan;

  // The sums over its segments, indexed by vnode - vnodes.start(). An epoch may have any number of
  // cuts.
  private final BitSet openVnodes = new BitSet();
  private final long[] openRowCounts;
  private final long[] openStoredBytes;

  /** Throws {@link SinkTaskFailure} if the consumer is behind the start of {@code range}. */
  EpochPlanner(LogId logId, StreamRange range, ColumnSelection columns) {
    this.columns = columns;
    this.range = range;
    this.logId = logId;
    this.position = new LogPosition(range.start());
    this.vnodes = position.getVnodes();
    this.openRowCounts = new long[vnodes.getSize()];
    this.openStoredBytes = new long[vnodes.getSize()];
    this.sinkProgress = range.held();
    this.highestSinkEpoch =
        sinkProgress.stream().mapToLong(progress -> progress.epoch().value()).max().orElse(0);
    range.checkHeldRows();
    checkSinkNotAhead();
  }

  /** Returns the position after the last planned epoch. */
  LogPosition getPosition() {
    return position;
  }

  long getLastEpoch() {
    return range.lastEpoch();
  }

  long getHighestSinkEpoch() {
    return highestSinkEpoch;
  }

  /**
   * Passes each valid epoch that is complete to {@code output}, and throws {@link SinkTaskFailure}
   * at an invalid one.
   */
  void planWindow(
      SegmentFinder.Window window, LongFunction<StoredBlob> blobs, Consumer<EpochPlan> output) {
    for (SegmentFinder.EpochSegment segment : window.segments()) {
      if (openPlan != null && openPlan.epoch != segment.epoch) {
        output.accept(finishPlan(openPlan));
      }
      if (openPlan == null) {
        openPlan = new EpochPlan(segment.epoch, vnodes);
      }
      planSegment(openPlan, segment.getIndex(), blobs);
    }
    if (openPlan != null && openPlan.epoch <= window.throughEpoch()) {
      output.accept(finishPlan(openPlan));
    }
    // The open counts are those of a later epoch, whose plan also passes the empty ones before it.
    if (openPlan == null && position.getThroughEpoch() < window.throughEpoch()) {
      output.accept(finishPlan(new EpochPlan(window.throughEpoch(), vnodes)));
    }
  }

  private void planSegment(EpochPlan plan, SegmentIndex index, LongFunction<StoredBlob> blobs) {
    VnodeCounts counts = index.getCounts();
    BitSet pendingVnodes = new BitSet();
    int endEntry = findFirstEntry(counts, vnodes.end());
    for (int entry = findFirstEntry(counts, vnodes.start()); entry < endEntry; entry++) {
      int vnode = counts.getVnodes(entry);
      int vnodeIndex = vnode - vnodes.start();
      if (index.getAbsoluteSequences() && plan.epoch > position.getEpoch(vnode)) {
        checkNoGap(plan.epoch, vnode, counts.getFirstSequences(entry));
      }
      openVnodes.set(vnodeIndex);
      openRowCounts[vnodeIndex] += counts.getRowCounts(entry);
      openStoredBytes[vnodeIndex] += counts.getStoredBytes(entry);
      pendingVnodes.set(vnode, isPending(plan.epoch, vnode));
    }
    BlockTag tag =
        new BlockTag(logId, new Generation(index.getGeneration()), index.getSegmentNumber());
    int earlierBlockCount = plan.blocks.size();
    for (int block = 0; block < index.getBlockBlobIdsCount(); block++) {
      VnodeRange blockVnodes =
          new VnodeRange(index.getBlockVnodeStarts(block), index.getBlockVnodeEnds(block));
      if (blockVnodes.contains(pendingVnodes.nextSetBit(blockVnodes.start()))) {
        FrameRange frame = planRead(plan, index, block);
        StoredBlob blob = blobs.apply(index.getBlockBlobIds(block));
        plan.blocks.add(new PlannedBlock(blockCount++, plan, tag, blockVnodes, blob, frame));
        plan.blockBytes += frame.length();
      }
    }
    if (plan.blocks.size() == earlierBlockCount && !pendingVnodes.isEmpty()) {
      throw SinkTaskFailure.createStopped(
          "the index of epoch %d counts rows of vnodes %s and lists no block for them"
              .formatted(plan.epoch, vnodes));
    }
  }

  /** Returns the bytes of a block that have the selected columns. */
  private FrameRange planRead(EpochPlan plan, SegmentIndex index, int block) {
    long offset = index.getBlockOffsets(block);
    int length = index.getBlockLengths(block);
    int checksum = index.getBlockChecksums(block);
    Optional<PartialFrame> partialFrame = Optional.empty();
    if (block < index.getBlockLayoutsCount()) {
      ByteBuffer layout = index.getBlockLayouts(block).asReadOnlyByteBuffer();
      try {
        partialFrame = PartialFrame.selectSections(layout, length, checksum, columns);
      } catch (CorruptDataException failure) {
        throw SinkTaskFailure.createStopped(
            "the index of epoch %d has an invalid layout for block %d: %s"
                .formatted(plan.epoch, block, failure.getMessage()));
      }
    }
    if (partialFrame.isEmpty()) {
      return new FrameRange(offset, length, checksum);
    }
    plan.partialFrameBytes += partialFrame.get().estimateMemoryBytes();
    return new FrameRange(offset, partialFrame.get());
  }

  /** Moves the open counts into {@code plan}, and advances the position past its epoch. */
  private EpochPlan finishPlan(EpochPlan plan) {
    EpochCounts counts = new EpochCounts(plan.epoch, openVnodes.cardinality());
    int vnodeIndex = -1;
    for (int entry = 0; entry < counts.entryCount; entry++) {
      vnodeIndex = openVnodes.nextSetBit(vnodeIndex + 1);
      int vnode = vnodes.start() + vnodeIndex;
      counts.vnodes[entry] = vnode;
      counts.rowCounts[entry] = openRowCounts[vnodeIndex];
      counts.storedBytes[entry] = openStoredBytes[vnodeIndex];
      openRowCounts[vnodeIndex] = 0;
      openStoredBytes[vnodeIndex] = 0;
      if (plan.epoch > position.getEpoch(vnode)) {
        counts.firstSequences[entry] = position.getNextSequence(vnode);
        if (!range.countOnly()) {
          checkSinkProgress(counts, entry);
        }
        counts.pending[entry] = isPending(plan.epoch, vnode);
        if (hasReachedEnd(vnode) && isLacking(plan.epoch, vnode)) {
          counts.excluded.set(entry);
        }
        plan.rowCount += counts.pending[entry] ? counts.rowCounts[entry] : 0;
      }
    }
    openVnodes.clear();
    openPlan = null;
    plan.counts = counts;
    boolean wasSinkVerified = position.getThroughEpoch() >= highestSinkEpoch;
    position.addCounts(counts, vnodes);
    position.finishEpoch(plan.epoch, vnodes);
    if (!wasSinkVerified) {
      checkSinkNotAhead();
    }
    return plan;
  }

  private static int findFirstEntry(VnodeCounts counts, int vnode) {
    int index = Collections.binarySearch(counts.getVnodesList(), vnode);
    return index < 0 ? -index - 1 : index;
  }

  private void checkNoGap(long epoch, int vnode, long firstSequence) {
    long expectedSequence = position.getNextSequence(vnode) + openRowCounts[vnode - vnodes.start()];
    if (firstSequence != expectedSequence) {
      throw SinkTaskFailure.createStopped(
          "the log has a gap: vnode %d starts epoch %d at sequence %d; expected %d"
              .formatted(vnode, epoch, firstSequence, expectedSequence));
    }
  }

  private boolean isPending(long epoch, int vnode) {
    return isLacking(epoch, vnode) && !hasReachedEnd(vnode);
  }

  private boolean hasReachedEnd(int vnode) {
    return !range.endSequences().isEmpty()
        && position.getNextSequence(vnode) >= range.endSequences().get(vnode - vnodes.start());
  }

  /** A sink commits whole epochs, so it holds all rows of a vnode's epoch or none. */
  private boolean isLacking(long epoch, int vnode) {
    return !range.countOnly()
        && epoch > position.getEpoch(vnode)
        && epoch > sinkProgress.get(vnode - vnodes.start()).epoch().value();
  }

  private void checkSinkProgress(EpochCounts counts, int entry) {
    VnodeProgress progress = sinkProgress.get(counts.vnodes[entry] - vnodes.start());
    if (counts.epoch > progress.epoch().value()) {
      if (counts.firstSequences[entry] < progress.nextSequence()) {
        throw createAheadFailure(progress, counts.firstSequences[entry]);
      }
    } else if (counts.getEndSequence(entry) > progress.nextSequence()) {
      throw SinkTaskFailure.createStopped(
          ("the sink's progress does not match the log: vnode %d is at epoch %d and sequence %d,"
                  + " but epoch %d ends at sequence %d; restore the sink's progress")
              .formatted(
                  progress.vnode(),
                  progress.epoch().value(),
                  progress.nextSequence(),
                  counts.epoch,
                  counts.getEndSequence(entry)));
    }
  }

  private void checkSinkNotAhead() {
    for (VnodeProgress progress : sinkProgress) {
      long epoch = position.getEpoch(progress.vnode());
      long sequence = position.getNextSequence(progress.vnode());
      if (epoch >= progress.epoch().value() && sequence < progress.nextSequence()) {
        throw createAheadFailure(progress, sequence);
      }
    }
  }

  private static SinkTaskFailure createAheadFailure(VnodeProgress progress, long logSequence) {
    return SinkTaskFailure.createStopped(
        ("the sink is ahead of the log: vnode %d is at sequence %d after epoch %d, but the log is"
                + " at sequence %d; restore the sink's rows and progress from one backup")
            .formatted(
                progress.vnode(), progress.nextSequence(), progress.epoch().value(), logSequence));
  }
}
