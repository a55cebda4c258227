package io.epochlog.coordinator.state.sink;

import com.google.common.primitives.Longs;
import io.epochlog.coordinator.state.StateMachineOnly;
import io.epochlog.coordinator.state.VnodeCounters;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.TruncationPoints;

/** A position in the log for each vnode: an epoch, with the rows and bytes up to its end. */
public final class VnodePositions {
  private final long[] epochs;
  private final VnodeCounters counters;

  /** Copies {@code points}, which cover all vnodes. */
  @StateMachineOnly
  public VnodePositions(TruncationPoints points) {
    epochs = Longs.toArray(points.getEpochsList());
    counters = new VnodeCounters(points.getNextSequencesList(), points.getStoredBytesList());
  }

  VnodeRange getAllVnodes() {
    return new VnodeRange(0, epochs.length);
  }

  VnodeCounters getCounters() {
    return counters;
  }

  @StateMachineOnly
  public long getEpoch(int vnode) {
    return epochs[vnode];
  }

  long getSequence(int vnode) {
    return counters.getSequence(vnode);
  }

  Epoch getLowestEpoch(VnodeRange range) {
    long lowest = range.start() < range.end() ? Long.MAX_VALUE : 0;
    for (int vnode = range.start(); vnode < range.end(); vnode++) {
      lowest = Math.min(lowest, epochs[vnode]);
    }
    return new Epoch(lowest);
  }

  Epoch getHighestEpoch() {
    return new Epoch(Longs.max(epochs));
  }

  TruncationPoints copyPoints(VnodeRange range) {
    return TruncationPoints.newBuilder()
        .setVnodes(VnodeRanges.toMessage(range))
        .addAllEpochs(Longs.asList(epochs).subList(range.start(), range.end()))
        .addAllNextSequences(counters.getSequences(range))
        .addAllStoredBytes(counters.getStoredByteCounts(range))
        .build();
  }

  @StateMachineOnly
  public void setPosition(int vnode, long epoch, long sequence, long storedBytes) {
    epochs[vnode] = epoch;
    counters.setPosition(vnode, sequence, storedBytes);
  }

  void copyPosition(int vnode, VnodePositions source) {
    setPosition(
        vnode,
        source.epochs[vnode],
        source.getSequence(vnode),
        source.counters.getStoredBytes(vnode));
  }
}
