package io.epochlog.coordinator.health;

import java.util.List;

/**
 * Notices when the writers of a log no longer keep up with an input that they once kept up with. An
 * input that they never drained, such as a large file, has no rate to keep.
 */
final class IngestCapacity {
  /** How the writers of a log compare with its input. */
  enum State {
    SUFFICIENT,
    /** They have long been saturated, but clearly above their usual rate. */
    CATCHING_UP,
    /** They are saturated, at about their usual rate or below it. */
    FALLING_BEHIND
  }

  private static final double SMOOTHING_SECONDS = 5;
  private static final double PEAK_HALF_LIFE_SECONDS = 60;
  private static final double MIN_RELATIVE_RATE = 0.9;
  private static final double MIN_CATCH_UP_RATE = 1.1;
  private static final double MAX_FALLING_BEHIND_SECONDS = 3;

  /** Exceeds the time that a cluster with little headroom needs for the backlog of a recovery. */
  private static final double MAX_SATURATED_SECONDS = 30;

  private double usualBytesPerSecond;

  /** The recent maximum of the usual rate, which one stalled checkpoint can halve. */
  private double peakBytesPerSecond;

  private double recentBytesPerSecond;
  private double saturatedSeconds;
  private double fallingBehindSeconds;

  /** Adds a checkpoint that covers {@code seconds}. */
  State addCheckpoint(List<WriterSample> samples, double seconds) {
    double bytesPerSecond =
        (double) samples.stream().mapToLong(WriterSample::storedBytes).sum() / seconds;
    double smoothingFactor = Math.min(1, seconds / SMOOTHING_SECONDS);
    recentBytesPerSecond += (bytesPerSecond - recentBytesPerSecond) * smoothingFactor;
    if (2 * samples.stream().filter(WriterSample::saturated).count() <= samples.size()) {
      usualBytesPerSecond += (bytesPerSecond - usualBytesPerSecond) * smoothingFactor;
      double decay = StrictMath.pow(0.5, seconds / PEAK_HALF_LIFE_SECONDS);
      peakBytesPerSecond = Math.max(usualBytesPerSecond, decay * peakBytesPerSecond);
      saturatedSeconds = 0;
      fallingBehindSeconds = 0;
      return State.SUFFICIENT;
    }
    saturatedSeconds += seconds;
    fallingBehindSeconds =
        bytesPerSecond < MIN_RELATIVE_RATE * usualBytesPerSecond
            ? fallingBehindSeconds + seconds
            : 0;
    if (usualBytesPerSecond == 0
        || (fallingBehindSeconds < MAX_FALLING_BEHIND_SECONDS
            && saturatedSeconds < MAX_SATURATED_SECONDS)) {
      return State.SUFFICIENT;
    }
    return recentBytesPerSecond < MIN_CATCH_UP_RATE * peakBytesPerSecond
        ? State.FALLING_BEHIND
        : State.CATCHING_UP;
  }
}
