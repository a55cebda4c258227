package io.epochlog.client.blob;

import io.epochlog.rpc.proto.BlobLocation;
import io.epochlog.rpc.proto.CutRun;

/** Maps the cuts of a blob to the epochs that committed them. */
public final class CutRuns {
  /** The epoch of a cut that no checkpoint has committed. It is below every epoch. */
  public static final long UNCOMMITTED = -1;

  private CutRuns() {}

  /** Returns the epoch in which {@code cutNumber} was committed, or {@link #UNCOMMITTED}. */
  public static long findEpoch(BlobLocation blob, long cutNumber) {
    for (CutRun run : blob.getCutRunsList()) {
      if (cutNumber >= run.getFirstCut() && cutNumber <= run.getLastCut()) {
        return run.getFirstEpoch() + (cutNumber - run.getFirstCut());
      }
    }
    return UNCOMMITTED;
  }
}
