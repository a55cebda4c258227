package io.epochlog.coordinator.consensus;

import java.util.Optional;

/**
 * Finds the conditions under which a leader must step down and Ratis keeps it in office. It counts
 * checks instead of time, so a pause of this process alone triggers nothing.
 */
final class LeaderMonitor {
  static final int MAX_SILENT_CHECKS = 4;
  static final int MAX_STALLED_CHECKS = 10;

  /**
   * One check's view of the leader.
   *
   * @param respondingCount the followers that have responded within an election timeout
   * @param flushIndex the last entry on the leader's own disk
   */
  record Observation(
      int respondingCount, boolean appenderFailed, long lastIndex, long flushIndex) {}

  private final int majorityCount;
  private int silentCheckCount;
  private int stalledCheckCount;
  private long previousFlushIndex;

  LeaderMonitor(int majorityCount) {
    this.majorityCount = majorityCount;
  }

  Optional<String> findStepDownReason(Observation observation) {
    // Ratis checks for a majority only while it has no events, and each append is an event.
    boolean silent = observation.respondingCount() + 1 < majorityCount;
    silentCheckCount = silent ? silentCheckCount + 1 : 0;
    // Ratis commits nothing beyond the leader's own fsync, and its heartbeats continue meanwhile.
    long flushIndex = observation.flushIndex();
    boolean stalled = flushIndex < observation.lastIndex() && flushIndex == previousFlushIndex;
    stalledCheckCount = stalled ? stalledCheckCount + 1 : 0;
    previousFlushIndex = flushIndex;

    if (silentCheckCount >= MAX_SILENT_CHECKS) {
      return Optional.of("no majority responds");
    }
    if (stalledCheckCount >= MAX_STALLED_CHECKS && majorityCount > 1) {
      return Optional.of("the disk has not completed the write of entry " + (flushIndex + 1));
    }
    return observation.appenderFailed()
        ? Optional.of("replication to a follower has failed")
        : Optional.empty();
  }
}
