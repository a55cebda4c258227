package io.epochlog.client.blob;

import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.SegmentRun;

/** Maps the segments of a blob to the epochs that committed them. */
public final class SegmentRuns {
  /** The epoch of a segment that no checkpoint has committed. It is below every epoch. */
  public static final long UNCOMMITTED = -1;

  private SegmentRuns() {}

  /** Returns the epoch in which {@code segmentNumber} was committed, or {@link #UNCOMMITTED}. */
  public static long findEpoch(BlobLocation blob, long segmentNumber) {
    for (SegmentRun run : blob.getSegmentRunsList()) {
      if (segmentNumber >= run.getFirstSegment() && segmentNumber <= run.getLastSegment()) {
        return run.getFirstEpoch() + (segmentNumber - run.getFirstSegment());
      }
    }
    return UNCOMMITTED;
  }
}
