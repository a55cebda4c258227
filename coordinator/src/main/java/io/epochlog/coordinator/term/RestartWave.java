package io.epochlog.coordinator.term;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The worker processes that have started in quick succession. After a restart of most workers, the
 * first to return would otherwise get all the work. See
 * journal/decisions/restart-of-all-workers.md.
 */
final class RestartWave {
  private static final Duration MAX_ARRIVAL_GAP = Duration.ofMillis(1500);

  private static final Duration MAX_DURATION = Duration.ofSeconds(5);

  private final LongSupplier activeNanos;
  private final Set<String> nodeIds = new HashSet<>();
  private long startActiveNanos;
  private long lastArrivalActiveNanos;
  private int lastAbsentCount;

  /** From just before the wave on. */
  private int maxAbsentCount;

  RestartWave(LongSupplier activeNanos) {
    this.activeNanos = activeNanos;
  }

  void recordNewProcess(String nodeId) {
    if (nodeIds.isEmpty() || hasElapsed(lastArrivalActiveNanos, MAX_ARRIVAL_GAP)) {
      nodeIds.clear();
      maxAbsentCount = lastAbsentCount;
      startActiveNanos = activeNanos.getAsLong();
    }
    nodeIds.add(nodeId);
    lastArrivalActiveNanos = activeNanos.getAsLong();
  }

  void recordAbsentWorkers(int absentCount) {
    lastAbsentCount = absentCount;
    maxAbsentCount = Math.max(maxAbsentCount, absentCount);
  }

  /**
   * Returns whether further processes are expected soon. A rolling restart has one absent worker at
   * a time, and the others must take its work at once.
   */
  boolean isOpen() {
    return !nodeIds.isEmpty()
        && maxAbsentCount > 1
        && !hasElapsed(lastArrivalActiveNanos, MAX_ARRIVAL_GAP)
        && !hasElapsed(startActiveNanos, MAX_DURATION);
  }

  /** Returns whether the process of {@code nodeId} has started in the latest wave. */
  boolean containsNode(String nodeId) {
    return nodeIds.contains(nodeId);
  }

  private boolean hasElapsed(long startNanos, Duration duration) {
    return activeNanos.getAsLong() - startNanos > duration.toNanos();
  }
}
