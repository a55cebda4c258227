package io.epochlog.coordinator.health;

import java.util.List;

/**
 * Notices when the writers of a log no longer keep up with an input that they once kept up with. An
 * input that they never drained, such as a large file, has no rate to keep.
 */
final class IngestCapacity {
  private static final double SMOOTHING_SECONDS = 5;
  private static final double MIN_RELATIVE_RATE = 0.9;
  private static final double MAX_FALLING_BEHIND_SECONDS = 3;

  /** Exceeds the time that a cluster with little headroom needs for the backlog of a recovery. */
  private static final double MAX_SATURATED_SECONDS = 30;

  private double usualBytesPerSecond;

  private double saturatedSeconds;
  private double fallingBehindSeconds;

  /** Adds a checkpoint that covers {@code seconds}, and returns whether capacity is short. */
  boolean addCheckpoint(List<WriterSample> samples, double seconds) {
    double bytesPerSecond =
        (double) samples.stream().mapToLong(WriterSample::storedBytes).sum() / seconds;
    double smoothingFactor = Math.min(1, seconds / SMOOTHING_SECONDS);
    if (2 * samples.stream().filter(WriterSample::saturated).count() <= samples.size()) {
      usualBytesPerSecond += (bytesPerSecond - usualBytesPerSecond) * smoothingFactor;
      saturatedSeconds = 0;
      fallingBehindSeconds = 0;
      return false;
    }
    saturatedSeconds += seconds;
    fallingBehindSeconds =
        bytesPerSecond < MIN_RELATIVE_RATE * usualBytesPerSecond
            ? fallingBehindSeconds + seconds
            : 0;
    return usualBytesPerSecond > 0
        && (fallingBehindSeconds >= MAX_FALLING_BEHIND_SECONDS
            || saturatedSeconds >= MAX_SATURATED_SECONDS);
  }
}
