package io.epochlog.worker.sink.backlog;

import io.epochlog.rpc.proto.TruncationPoints;

/** One vnode's element of {@link TruncationPoints}. */
record VnodePosition(long epoch, long nextSequence, long storedBytes) {
  static VnodePosition fromMessage(TruncationPoints points, int vnode) {
    int index = vnode - points.getVnodes().getStart();
    return new VnodePosition(
        points.getEpochs(index), points.getNextSequences(index), points.getStoredBytes(index));
  }

  VnodePosition selectLater(VnodePosition other) {
    return other.epoch > epoch ? other : this;
  }
}
