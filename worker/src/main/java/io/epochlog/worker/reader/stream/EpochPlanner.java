package io.epochlog.worker.reader.stream;

import io.epochlog.client.blob.FrameRange;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.block.BlockTag;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.CutIndex;
import io.epochlog.rpc.proto.VnodeCounts;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongFunction;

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
  private long blockCount;

  /** Throws {@link LaneFailure} if the consumer is behind the start of {@code range}. */
  EpochPlanner(LogId logId, StreamRange range) {
    this.range = range;
    this.logId = logId;
    this.position = new LogPosition(range.start());
    this.vnodes = position.getVnodes();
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
   * Passes each valid epoch to {@code output}, and throws {@link LaneFailure} at an invalid one.
   */
  void planWindow(
      CutFinder.Window window, LongFunction<StoredBlob> blobs, Consumer<EpochPlan> output) {
    List<CutFinder.Cut> cuts = window.cuts();
    int cutIndex = 0;
    while (position.getThroughEpoch() < window.throughEpoch()) {
      EpochPlan plan =
          new EpochPlan(
              cutIndex < cuts.size() ? cuts.get(cutIndex).epoch : window.throughEpoch(), vnodes);
      for (; cutIndex < cuts.size() && cuts.get(cutIndex).epoch == plan.epoch; cutIndex++) {
        planCut(plan, cuts.get(cutIndex).getIndex(), blobs);
      }
      boolean wasSinkVerified = position.getThroughEpoch() >= highestSinkEpoch;
      position.finishEpoch(plan.epoch, vnodes);
      if (!wasSinkVerified) {
        checkSinkNotAhead();
      }
      output.accept(plan);
    }
  }

  private void planCut(EpochPlan plan, CutIndex index, LongFunction<StoredBlob> blobs) {
    VnodeCounts counts = index.getCounts();
    int firstEntry = findFirstEntry(counts, vnodes.start());
    BlockTag tag = new BlockTag(logId, new Generation(index.getGeneration()), index.getCutNumber());
    CutPlan cut = new CutPlan(plan.epoch, tag, findFirstEntry(counts, vnodes.end()) - firstEntry);
    for (int entry = 0; entry < cut.entryCount; entry++) {
      int vnode = counts.getVnodes(firstEntry + entry);
      cut.vnodes[entry] = vnode;
      cut.rowCounts[entry] = counts.getRowCounts(firstEntry + entry);
      cut.storedBytes[entry] = counts.getStoredBytes(firstEntry + entry);
      if (cut.epoch > position.getEpoch(vnode)) {
        cut.firstSequences[entry] = position.getNextSequence(vnode);
        if (index.getAbsoluteSequences()) {
          checkNoGap(cut, entry, counts.getFirstSequences(firstEntry + entry));
        }
        cut.pending[entry] = !range.countOnly() && isPending(cut, entry);
        plan.rowCount += cut.pending[entry] ? cut.rowCounts[entry] : 0;
      }
    }
    position.addCut(cut, vnodes);
    plan.cuts.add(cut);
    int earlierBlockCount = plan.blocks.size();
    for (int block = 0; block < index.getBlockBlobIdsCount(); block++) {
      VnodeRange blockVnodes =
          new VnodeRange(index.getBlockVnodeStarts(block), index.getBlockVnodeEnds(block));
      if (cut.hasPendingRows(blockVnodes)) {
        FrameRange frame =
            new FrameRange(
                index.getBlockOffsets(block),
                index.getBlockLengths(block),
                index.getBlockChecksums(block));
        StoredBlob blob = blobs.apply(index.getBlockBlobIds(block));
        plan.blocks.add(new PlannedBlock(blockCount++, cut, blockVnodes, blob, frame));
        plan.blockBytes += frame.length();
      }
    }
    if (plan.blocks.size() == earlierBlockCount && cut.hasPendingRows(vnodes)) {
      throw LaneFailure.createStopped(
          "the index of epoch %d counts rows of vnodes %s and lists no block for them"
              .formatted(plan.epoch, vnodes));
    }
  }

  private static int findFirstEntry(VnodeCounts counts, int vnode) {
    int index = Collections.binarySearch(counts.getVnodesList(), vnode);
    return index < 0 ? -index - 1 : index;
  }

  private static void checkNoGap(CutPlan cut, int entry, long firstSequence) {
    if (firstSequence != cut.firstSequences[entry]) {
      throw LaneFailure.createStopped(
          "the log has a gap: vnode %d starts epoch %d at sequence %d; expected %d"
              .formatted(cut.vnodes[entry], cut.epoch, firstSequence, cut.firstSequences[entry]));
    }
  }

  /** A sink commits whole epochs, so it holds all of an entry's rows or none. */
  private boolean isPending(CutPlan cut, int entry) {
    VnodeProgress progress = sinkProgress.get(cut.vnodes[entry] - vnodes.start());
    if (cut.epoch > progress.epoch().value()) {
      if (cut.firstSequences[entry] < progress.nextSequence()) {
        throw createAheadFailure(progress, cut.firstSequences[entry]);
      }
      return true;
    }
    if (cut.getEndSequence(entry) > progress.nextSequence()) {
      throw LaneFailure.createStopped(
          ("the sink's progress does not match the log: vnode %d is at epoch %d and sequence %d,"
                  + " but epoch %d ends at sequence %d; restore the sink's progress")
              .formatted(
                  progress.vnode(),
                  progress.epoch().value(),
                  progress.nextSequence(),
                  cut.epoch,
                  cut.getEndSequence(entry)));
    }
    return false;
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

  private static LaneFailure createAheadFailure(VnodeProgress progress, long logSequence) {
    return LaneFailure.createStopped(
        ("the sink is ahead of the log: vnode %d is at sequence %d after epoch %d, but the log is"
                + " at sequence %d; restore the sink's rows and progress from one backup")
            .formatted(
                progress.vnode(), progress.nextSequence(), progress.epoch().value(), logSequence));
  }
}
