package io.epochlog.coordinator.blobs;

import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import java.time.Duration;

/**
 * Chooses the age at which writers close their blobs. Young blobs free disk space soon after
 * delivery, so only jobs that accumulate blobs get older ones, and only as old as the coordinators'
 * heap requires. See journal/decisions/long-outage-metadata.md.
 */
final class BlobAgePolicy {
  /** The outage whose blobs should fit. */
  private static final Duration TARGET_OUTAGE = Duration.ofHours(24);

  /** The age that a writer uses by itself. */
  private static final Duration MIN_AGE = Duration.ofSeconds(30);

  /** Below {@link #MAX_SEGMENTS_PER_BLOB} at the default checkpoint interval. */
  private static final Duration MAX_AGE = Duration.ofSeconds(250);

  /** A writer closes a blob after this many checkpoints, whatever its age. */
  private static final int MAX_SEGMENTS_PER_BLOB = 256;

  /** A writer rotates after the first checkpoint beyond this part of the age. */
  private static final double ROTATION_FRACTION = 0.95;

  /** Twice what the default retention keeps. */
  private static final int MAX_STEADY_BLOBS_PER_WRITER = 8;

  private final ClusterState state;
  private final long maxBlobCount;
  private final Duration accumulatingAge;
  private final Duration fullOutageAge;

  BlobAgePolicy(ClusterState state, long maxBlobCount) {
    this.state = state;
    this.maxBlobCount = maxBlobCount;
    long writerCount = 0;
    long accumulatingCount = 0;
    for (LogState log : state.getLogs()) {
      writerCount += log.countWriters();
      accumulatingCount += isAccumulating(log) ? log.countWriters() : 0;
    }
    accumulatingAge = computeAge(accumulatingCount);
    fullOutageAge = computeAge(writerCount);
  }

  Duration getMaxAge(LogState log) {
    return isAccumulating(log) ? accumulatingAge : MIN_AGE;
  }

  /** Returns the blobs that {@code log} closes by age each second while every sink is down. */
  double estimateBlobsPerSecond(LogState log) {
    double ageMillis =
        Math.min(
            ROTATION_FRACTION * fullOutageAge.toMillis(),
            (double) MAX_SEGMENTS_PER_BLOB * log.getSpec().getCheckpointIntervalMs());
    return log.countWriters() * 1e3 / Math.max(1, ageMillis);
  }

  private boolean isAccumulating(LogState log) {
    return state.getBlobs().getLogBlobs(log).getClosedBlobCount()
        > MAX_STEADY_BLOBS_PER_WRITER * log.countWriters();
  }

  private Duration computeAge(long writerCount) {
    return Duration.ofSeconds(
        Math.clamp(
            TARGET_OUTAGE.toSeconds() * writerCount / Math.max(1, maxBlobCount),
            MIN_AGE.toSeconds(),
            MAX_AGE.toSeconds()));
  }
}
