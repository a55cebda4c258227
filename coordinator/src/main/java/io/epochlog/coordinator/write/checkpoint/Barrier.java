package io.epochlog.coordinator.write.checkpoint;

import java.util.OptionalLong;

/** A barrier that has been issued, until its epoch is committed. Times are the loop's. */
public final class Barrier {
  private final long epoch;
  private final long dueNanos;
  private final long segmentEndNanos;
  private long lastReportNanos;
  private String lastNodeId = "";
  private int missingCount;
  private boolean waitsForAllGroups;
  private OptionalLong waitEndNanos = OptionalLong.empty();

  /**
   * Creates a barrier that no group has reported.
   *
   * @param dueNanos when the oldest scheduled barrier that this one covers was or will be due
   */
  Barrier(long epoch, long dueNanos, long segmentEndNanos) {
    this.epoch = epoch;
    this.dueNanos = dueNanos;
    this.segmentEndNanos = segmentEndNanos;
    lastReportNanos = segmentEndNanos;
  }

  public long getEpoch() {
    return epoch;
  }

  long getDueNanos() {
    return dueNanos;
  }

  /** Returns when the segments of this barrier have ended, or will end. */
  public long getSegmentEndNanos() {
    return segmentEndNanos;
  }

  /** Returns how many groups have not reported this barrier. */
  public int getMissingCount() {
    return missingCount;
  }

  public void setMissingCount(int groupCount) {
    missingCount = groupCount;
  }

  /** Records that one more group, on the worker {@code nodeId}, has reported. */
  public void recordReport(String nodeId, long nowNanos) {
    missingCount--;
    lastReportNanos = nowNanos;
    lastNodeId = nodeId;
  }

  long getLastReportNanos() {
    return lastReportNanos;
  }

  String getLastNodeId() {
    return lastNodeId;
  }

  /** Makes the epoch wait for every group, whatever the job's {@code max_barrier_wait}. */
  public void requireAllGroups() {
    waitsForAllGroups = true;
  }

  /** Ends the wait for late groups at {@code endNanos}, unless it has an end or may have none. */
  public void limitWait(long endNanos) {
    if (!waitsForAllGroups && waitEndNanos.isEmpty()) {
      waitEndNanos = OptionalLong.of(endNanos);
    }
  }

  /** Returns when the epoch stops waiting for late groups. */
  public OptionalLong findWaitEndNanos() {
    return waitEndNanos;
  }
}
