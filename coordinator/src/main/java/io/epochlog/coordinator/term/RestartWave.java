package io.epochlog.coordinator.term;

import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/**
 * The worker processes that have started in quick succession. After a restart of most workers, the
 * first to return would otherwise get all the work. See
 * journal/decisions/restart-of-all-workers.md.
 */
final class RestartWave {
  /** It is shorter than a warm-up, so each step of a rolling restart is a wave of its own. */
  private static final Duration MAX_ARRIVAL_GAP = Duration.ofMillis(1500);

  private static final Duration MAX_DURATION = Duration.ofSeconds(5);

  private final Term term;
  private final Set<String> nodeIds = new HashSet<>();
  private long startActiveNanos;
  private long lastArrivalActiveNanos;

  RestartWave(Term term) {
    this.term = term;
  }

  void recordNewProcess(String nodeId) {
    if (nodeIds.isEmpty() || term.hasElapsed(lastArrivalActiveNanos, MAX_ARRIVAL_GAP)) {
      nodeIds.clear();
      startActiveNanos = term.getActiveNanos();
    }
    nodeIds.add(nodeId);
    lastArrivalActiveNanos = term.getActiveNanos();
  }

  /** Returns whether further processes are expected soon. */
  boolean isOpen() {
    return !nodeIds.isEmpty()
        && !term.hasElapsed(lastArrivalActiveNanos, MAX_ARRIVAL_GAP)
        && !term.hasElapsed(startActiveNanos, MAX_DURATION);
  }

  /** Returns whether the process of {@code nodeId} has started in the latest wave. */
  boolean containsNode(String nodeId) {
    return nodeIds.contains(nodeId);
  }
}
