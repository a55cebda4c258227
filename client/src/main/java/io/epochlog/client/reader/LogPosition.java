package io.epochlog.client.reader;

import com.google.common.primitives.Longs;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.TruncationPoints;

/** A mutable copy of a lane's truncation points, which advances by whole epochs. */
final class LogPosition {
  private final VnodeRange vnodes;
  private final long[] initialEpochs;
  private final long[] nextSequences;
  private final long[] storedBytes;
  private long throughEpoch;

  LogPosition(TruncationPoints points) {
    vnodes = VnodeRanges.fromMessage(points.getVnodes());
    initialEpochs = Longs.toArray(points.getEpochsList());
    nextSequences = Longs.toArray(points.getNextSequencesList());
    storedBytes = Longs.toArray(points.getStoredBytesList());
    throughEpoch = getLowestEpoch(vnodes);
  }

  VnodeRange getVnodes() {
    return vnodes;
  }

  /** Returns the last epoch that every vnode has passed. */
  long getThroughEpoch() {
    return throughEpoch;
  }

  long getEpoch(int vnode) {
    return Math.max(throughEpoch, initialEpochs[vnode - vnodes.start()]);
  }

  /** Returns the lowest epoch of the lane's vnodes in {@code range}, or the largest long. */
  long getLowestEpoch(VnodeRange range) {
    long lowestEpoch = Long.MAX_VALUE;
    int end = Math.min(range.end(), vnodes.end());
    for (int vnode = Math.max(range.start(), vnodes.start()); vnode < end; vnode++) {
      lowestEpoch = Math.min(lowestEpoch, getEpoch(vnode));
    }
    return lowestEpoch;
  }

  long getNextSequence(int vnode) {
    return nextSequences[vnode - vnodes.start()];
  }

  /** Counts the rows of {@code cut} that the truncation points did not already count. */
  void addCut(CutPlan cut) {
    for (int entry = 0; entry < cut.entryCount; entry++) {
      if (cut.epoch > getEpoch(cut.vnodes[entry])) {
        int index = cut.vnodes[entry] - vnodes.start();
        nextSequences[index] += cut.rowCounts[entry];
        storedBytes[index] += cut.storedBytes[entry];
      }
    }
  }

  /** Records that every cut of {@code epoch} and of earlier epochs has been added. */
  void finishEpoch(long epoch) {
    throughEpoch = epoch;
  }

  TruncationPoints toMessage() {
    TruncationPoints.Builder points =
        TruncationPoints.newBuilder().setVnodes(VnodeRanges.toMessage(vnodes));
    for (int index = 0; index < vnodes.getSize(); index++) {
      points
          .addEpochs(getEpoch(vnodes.start() + index))
          .addNextSequences(nextSequences[index])
          .addStoredBytes(storedBytes[index]);
    }
    return points.build();
  }
}
