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

  /** Returns the last quarter of the reserve, which the minimum limits normally leave free. */
  long getMarginBytes() {
    return getReserveBytes() / 4;
  }

  /**
   * Returns what the minimum limits may take of the reserve. Resent appends may have taken nearly
   * all of it, so the margin is at most half of the free space.
   */
  long getFreeLastResortBytes() {
    return Math.max(freeBytes / 2, freeBytes - getMarginBytes());
  }

  long getSharedBytes() {
    return totalBytes - getReserveBytes() - getMinimumLimitBytes();
  }

  long getFreeSharedBytes() {
    return Math.max(0, getFreeBytesAboveReserve() - getMinimumLimitBytes());
  }
}
