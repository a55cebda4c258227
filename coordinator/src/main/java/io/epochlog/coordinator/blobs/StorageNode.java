package io.epochlog.coordinator.blobs;

/**
 * The space of one blob node. From the top, it has the reserve, the space for each job's minimum
 * limit, and the space that jobs and repairs share.
 */
record StorageNode(String nodeId, String failureDomain, long freeBytes, long totalBytes) {
  private static final long MAX_RESERVE_BYTES = 1L << 30;
  private static final int TOTAL_PER_RESERVE = 10;

  /** Returns the space that is granted to nobody. It absorbs writes beyond the credit. */
  long getReserveBytes() {
    return Math.min(MAX_RESERVE_BYTES, totalBytes / TOTAL_PER_RESERVE);
  }

  /** Returns the space that keeps healthy jobs running once backlogs have taken all the rest. */
  long getMinimumLimitBytes() {
    return getReserveBytes() / 2;
  }

  long getFreeBytesAboveReserve() {
    return Math.max(0, freeBytes - getReserveBytes());
  }

  /**
   * Returns the free space above a quarter of the reserve. The minimum limits take at most half of
   * it, but resent appends may have taken the upper part.
   */
  long getFreeLastResortBytes() {
    return Math.max(0, freeBytes - getReserveBytes() / 4);
  }

  long getSharedBytes() {
    return totalBytes - getReserveBytes() - getMinimumLimitBytes();
  }

  long getFreeSharedBytes() {
    return Math.max(0, getFreeBytesAboveReserve() - getMinimumLimitBytes());
  }
}
