package io.epochlog.coordinator.blobs;

import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.core.feature.FeatureLevel;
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

  private static final Duration MAX_AGE = Duration.ofSeconds(250);

  /** A writer closes a blob after this many checkpoints, unless it may use index pages. */
  private static final int MAX_SEGMENTS_PER_BLOB = 256;

  /** A writer rotates after the first checkpoint beyond this part of the age. */
  private static final double ROTATION_FRACTION = 0.95;

  /** Twice what the default retention keeps. */
  private static final int MAX_STEADY_BLOBS_PER_WRITER = 8;

  private final ClusterState state;
  private final long maxBlobCount;
  private final long accumulatingCount;
  private final long writerCount;

  BlobAgePolicy(ClusterState state, long maxBlobCount) {
    this.state = state;
    this.maxBlobCount = maxBlobCount;
    writerCount = state.getLogs().stream().mapToLong(LogState::countWriters).sum();
    accumulatingCount =
        state.getLogs().stream()
            .filter(this::isAccumulating)
            .mapToLong(LogState::countWriters)
            .sum();
  }

  Duration getMaxAge(LogState log) {
    return isAccumulating(log) ? computeAge(log, accumulatingCount) : MIN_AGE;
  }

  /** Returns the blobs that {@code log} closes by age each second while every sink is down. */
  double estimateBlobsPerSecond(LogState log) {
    Duration age = computeAge(log, writerCount);
    double ageMillis = ROTATION_FRACTION * age.toMillis();
    if (age.equals(MIN_AGE) || !state.getFeatureLevel().isAtLeast(FeatureLevel.V0_6)) {
      ageMillis = Math.min(ageMillis, (double) getPageMillis(log));
    }
    return log.countWriters() * 1e3 / Math.max(1, ageMillis);
  }

  private static long getPageMillis(LogState log) {
    return MAX_SEGMENTS_PER_BLOB * log.getSpec().getCheckpointIntervalMs();
  }

  private boolean isAccumulating(LogState log) {
    return state.getBlobs().getLogBlobs(log).getClosedBlobCount()
        > MAX_STEADY_BLOBS_PER_WRITER * log.countWriters();
  }

  /** Any age above {@link #MIN_AGE} lets a writer exceed {@link #MAX_SEGMENTS_PER_BLOB}. */
  private Duration computeAge(LogState log, long closingWriterCount) {
    long seconds = TARGET_OUTAGE.toSeconds() * closingWriterCount / Math.max(1, maxBlobCount);
    boolean needsPages = log.getSpec().hasSource() && seconds * 1_000 > getPageMillis(log);
    return Duration.ofSeconds(
        Math.clamp(seconds, MIN_AGE.toSeconds() + (needsPages ? 1 : 0), MAX_AGE.toSeconds()));
  }
}
