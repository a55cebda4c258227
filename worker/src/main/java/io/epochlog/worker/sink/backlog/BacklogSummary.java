package io.epochlog.worker.sink.backlog;

import java.util.List;

/**
 * Totals of the {@link VnodeBacklog}s of a sink task. Each event of a sink task needs them, so one
 * pass computes all; see journal/decisions/cost-of-short-epochs.md.
 */
record BacklogSummary(
    long allocatedBytes,
    long openChangeCount,
    long maxOpenChangeCount,
    long maxAgeNanos,
    long maxScannedEpoch,
    boolean hasSections,
    boolean hasGaps) {
  static BacklogSummary summarizeBacklogs(List<VnodeBacklog> backlogs, long nowNanos) {
    long allocatedBytes = 0;
    long openChangeCount = 0;
    long maxOpenChangeCount = 0;
    long maxAgeNanos = 0;
    long maxScannedEpoch = 0;
    boolean hasSections = false;
    boolean hasGaps = false;
    for (int index = 0; index < backlogs.size(); index++) {
      VnodeBacklog backlog = backlogs.get(index);
      long changeCount = backlog.getOpenSize().changeCount();
      allocatedBytes += backlog.getAllocatedBytes();
      openChangeCount += changeCount;
      maxOpenChangeCount = Math.max(maxOpenChangeCount, changeCount);
      maxAgeNanos = Math.max(maxAgeNanos, backlog.getAgeNanos(nowNanos));
      maxScannedEpoch = Math.max(maxScannedEpoch, backlog.getScanned().epoch());
      hasSections |= backlog.hasSections();
      hasGaps |= backlog.hasGap();
    }
    return new BacklogSummary(
        allocatedBytes,
        openChangeCount,
        maxOpenChangeCount,
        maxAgeNanos,
        maxScannedEpoch,
        hasSections,
        hasGaps);
  }
}
