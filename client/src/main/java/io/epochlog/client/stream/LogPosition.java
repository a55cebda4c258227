package io.epochlog.client.stream;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Longs;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.HashMap;
import java.util.Map;

/**
 * A mutable copy of a sink task's truncation points, in which each vnode advances by whole epochs.
 */
final class LogPosition {
  private final VnodeRange vnodes;

  /** An entry counts only while it is above {@link #throughEpoch}. */
  private final long[] epochs;

  private final long[] nextSequences;
  private final long[] storedBytes;
  private long throughEpoch;

  /** By vnode, the points that {@link #toMessage} returns for a vnode with excluded rows. */
  private final Map<Integer, FinalPoint> finalPoints = new HashMap<>();

  private record FinalPoint(long epoch, long nextSequence, long storedBytes) {}

  LogPosition(TruncationPoints points) {
    vnodes = VnodeRanges.fromMessage(points.getVnodes());
    epochs = Longs.toArray(points.getEpochsList());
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
    return Math.max(throughEpoch, epochs[vnode - vnodes.start()]);
  }

  /** Returns the lowest epoch of the sink task's vnodes in {@code range}, or the largest long. */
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

  /** Keeps the vnodes of {@code range} before their first excluded rows. Precedes the counting. */
  void stopExcludedVnodes(EpochCounts counts, VnodeRange range) {
    for (int entry = counts.excluded.nextSetBit(0);
        entry >= 0;
        entry = counts.excluded.nextSetBit(entry + 1)) {
      int vnode = counts.vnodes[entry];
      if (range.contains(vnode)) {
        finalPoints.putIfAbsent(
            vnode,
            new FinalPoint(
                counts.epoch - 1, getNextSequence(vnode), storedBytes[vnode - vnodes.start()]));
      }
    }
  }

  /** Counts the rows of an epoch in {@code range} that are not counted yet. */
  void addCounts(EpochCounts counts, VnodeRange range) {
    for (int entry = 0; entry < counts.entryCount; entry++) {
      if (range.contains(counts.vnodes[entry]) && counts.epoch > getEpoch(counts.vnodes[entry])) {
        int index = counts.vnodes[entry] - vnodes.start();
        nextSequences[index] += counts.rowCounts[entry];
        storedBytes[index] += counts.storedBytes[entry];
      }
    }
  }

  /**
   * Records that every segment up to {@code epoch} has been added for {@code range}, and for all
   * lower vnodes.
   */
  void finishEpoch(long epoch, VnodeRange range) {
    checkState(epoch > throughEpoch, "epoch %s follows epoch %s", epoch, throughEpoch);
    if (range.end() == vnodes.end()) {
      throughEpoch = epoch;
      return;
    }
    for (int vnode = range.start(); vnode < range.end(); vnode++) {
      epochs[vnode - vnodes.start()] = Math.max(epoch, getEpoch(vnode));
    }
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
    finalPoints.forEach(
        (vnode, point) ->
            points
                .setEpochs(vnode - vnodes.start(), point.epoch())
                .setNextSequences(vnode - vnodes.start(), point.nextSequence())
                .setStoredBytes(vnode - vnodes.start(), point.storedBytes()));
    return points.build();
  }
}
