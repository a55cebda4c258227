package io.epochlog.coordinator.health;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Detects a worker that delays about every second checkpoint, whose score in {@link SlownessScores}
 * decays almost as fast as it grows. It must be the only late worker of the window, so that pauses
 * which all machines have are no evidence.
 */
final class RecentDelays {
  private static final double WINDOW_SECONDS = 10;

  /** Four checkpoints of one second, with a tolerance for jitter. */
  private static final double MAX_LATE_SECONDS = 3.5;

  private record Delay(String nodeId, double endSeconds, double checkpointSeconds) {}

  private final Deque<Delay> delays = new ArrayDeque<>();
  private double elapsedSeconds;

  /** Advances the window by a checkpoint that stands for {@code seconds}. */
  void advanceWindow(double seconds) {
    elapsedSeconds += seconds;
    while (!delays.isEmpty() && elapsedSeconds - delays.element().endSeconds() >= WINDOW_SECONDS) {
      delays.remove();
    }
  }

  void addDelay(String nodeId, double checkpointSeconds) {
    delays.add(new Delay(nodeId, elapsedSeconds, checkpointSeconds));
  }

  /** Returns whether {@code nodeId} alone has reached the limit, and empties the window if so. */
  boolean takeEvidence(String nodeId) {
    if (delays.stream().anyMatch(delay -> !delay.nodeId().equals(nodeId))
        || delays.stream().mapToDouble(Delay::checkpointSeconds).sum() < MAX_LATE_SECONDS) {
      return false;
    }
    delays.clear();
    return true;
  }
}
