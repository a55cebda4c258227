package io.epochlog.worker.sink.backlog;

import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.rpc.proto.VnodePoint;

/** One vnode's element of {@link TruncationPoints}. */
record VnodePosition(long epoch, long nextSequence, long storedBytes) {
  static VnodePosition fromMessage(TruncationPoints points, int vnode) {
    int index = vnode - points.getVnodes().getStart();
    return new VnodePosition(
        points.getEpochs(index), points.getNextSequences(index), points.getStoredBytes(index));
  }

  static VnodePosition fromMessage(VnodePoint point) {
    return new VnodePosition(point.getEpoch(), point.getNextSequence(), point.getStoredBytes());
  }

  VnodePoint toMessage() {
    return VnodePoint.newBuilder()
        .setEpoch(epoch)
        .setNextSequence(nextSequence)
        .setStoredBytes(storedBytes)
        .build();
  }

  VnodePosition selectLater(VnodePosition other) {
    return other.epoch > epoch ? other : this;
  }
}
