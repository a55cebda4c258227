package io.epochlog.worker.shuffle;

import io.epochlog.rpc.proto.ShuffleCursor;
import io.epochlog.rpc.proto.TruncationPoints;
import java.util.Collections;
import java.util.List;

/** Reads and derives {@link ShuffleCursor}s. */
final class ShuffleCursors {
  private static final int OBJECT_BYTES = 1000;

  private ShuffleCursors() {}

  /** Returns the last epoch that every vnode of {@code points} has passed. */
  static long getEpoch(TruncationPoints points) {
    return Collections.min(points.getEpochsList());
  }

  static List<Long> getNextSequences(ShuffleCursor cursor) {
    return cursor.getNextSequencesCount() > 0
        ? cursor.getNextSequencesList()
        : cursor.getPoints().getNextSequencesList();
  }

  /** Returns {@code points} with no vnode before {@code epoch}. */
  static TruncationPoints.Builder raiseEpochs(TruncationPoints points, long epoch) {
    TruncationPoints.Builder raised = points.toBuilder();
    for (int index = 0; index < points.getEpochsCount(); index++) {
      raised.setEpochs(index, Math.max(epoch, points.getEpochs(index)));
    }
    return raised;
  }

  static long estimateMemoryBytes(ShuffleCursor cursor) {
    return OBJECT_BYTES + 4L * Long.BYTES * cursor.getPoints().getEpochsCount();
  }
}
