package io.epochlog.coordinator.read;

import com.google.common.collect.Comparators;
import com.google.common.collect.EvictingQueue;
import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.LogId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;

/**
 * The cluster-wide rate of historical reads. It rises while readers wait for budget and nothing is
 * harmed, and falls when a checkpoint or a tail read is slow. Until the first decrease of a
 * catch-up it doubles, as in TCP's slow start.
 */
final class AdaptiveReadRate {
  private static final double INITIAL_BYTES_PER_NODE = 64 << 20;
  private static final double MIN_BYTES_PER_SECOND = 4 << 20;
  private static final double SLOW_START_FACTOR = 2;
  private static final double INCREASE_FACTOR = 1.15;
  private static final double DECREASE_FACTOR = 0.75;
  private static final Duration ADJUSTMENT_INTERVAL = Duration.ofMillis(200);

  /** After a decrease, the next checkpoint is observed before the rate rises again. */
  private static final Duration HOLD_DURATION = Duration.ofMillis(1200);

  private static final Duration MAX_TAIL_READ_WAIT = Duration.ofMillis(200);

  /** Slower reads wait in queues, so a higher rate would add only latency. */
  private static final double MAX_UNSATURATED_READ_MILLIS = 150;

  private static final int READ_LATENCY_SAMPLE_COUNT = 32;
  private static final Duration MIN_HARMFUL_DELAY = Duration.ofMillis(50);

  /**
   * A checkpoint below four times the harmful latency lowers the rate to this part of the initial
   * one at most. Such a delay may have another cause, and would otherwise prolong a catch-up
   * without end.
   */
  private static final double MIN_SCALE_FOR_SMALL_DELAY = 0.5;

  private static final Duration ASSUMED_HEALTHY_LATENCY = Duration.ofMillis(50);
  private static final int HEALTHY_SAMPLE_COUNT = 31;

  private final Term term;
  private final BlobNodeRegistry blobNodes;
  private final Map<LogId, Queue<Duration>> healthyLatencies = new HashMap<>();

  /** A multiple of the initial rate, so that the rate follows the number of nodes. */
  private double scale = 1;

  private double floorBytesPerSecond = MIN_BYTES_PER_SECOND;
  private long lastAdjustmentActiveNanos;
  private long holdEndActiveNanos;
  private long readingEndActiveNanos;
  private Duration healthyLatency = ASSUMED_HEALTHY_LATENCY;
  private double meanReadMillis;
  private boolean throttled;
  private boolean slowStart = true;

  AdaptiveReadRate(Term term, BlobNodeRegistry blobNodes) {
    this.term = term;
    this.blobNodes = blobNodes;
  }

  double getBytesPerSecond() {
    return Math.max(floorBytesPerSecond, scale * getInitialRate());
  }

  /** Returns the median latency without historical reads, of the log that checkpointed last. */
  Duration getHealthyLatency() {
    return healthyLatency;
  }

  void recordGrant(long expectedLatencyMillis) {
    meanReadMillis += ((double) expectedLatencyMillis - meanReadMillis) / READ_LATENCY_SAMPLE_COUNT;
    readingEndActiveNanos = term.getActiveNanos() + HOLD_DURATION.toNanos();
  }

  /** Notes that a reader waits for this rate, and not for a configured ceiling. */
  void recordThrottling() {
    throttled = true;
  }

  /** Compares a checkpoint with the median of those that ran without historical reads. */
  void recordCheckpoint(LogId logId, Duration latency) {
    Queue<Duration> healthy =
        healthyLatencies.computeIfAbsent(logId, _ -> EvictingQueue.create(HEALTHY_SAMPLE_COUNT));
    if (!isReading()) {
      healthy.add(latency);
      slowStart = true;
    }
    healthyLatency =
        healthy.stream()
            .sorted()
            .skip(healthy.size() / 2)
            .findFirst()
            .orElse(ASSUMED_HEALTHY_LATENCY);
    Duration limit = healthyLatency.plus(Comparators.max(healthyLatency, MIN_HARMFUL_DELAY));
    if (isReading() && latency.compareTo(limit) > 0) {
      decreaseRate(latency.compareTo(limit.multipliedBy(4)) > 0 ? 0 : MIN_SCALE_FOR_SMALL_DELAY);
    }
  }

  /** Adjusts the rate. It stays at or above {@code floorBytesPerSecond}, so that catch-up ends. */
  void adjustRate(double floorBytesPerSecond) {
    this.floorBytesPerSecond = Math.max(MIN_BYTES_PER_SECOND, floorBytesPerSecond);
    if (!term.hasElapsed(lastAdjustmentActiveNanos, ADJUSTMENT_INTERVAL)
        || term.getActiveNanos() < holdEndActiveNanos) {
      return;
    }
    lastAdjustmentActiveNanos = term.getActiveNanos();
    healthyLatencies.keySet().removeIf(logId -> term.getState().findLog(logId.toString()) == null);
    if (isReading() && blobNodes.getMaxTailReadWait().compareTo(MAX_TAIL_READ_WAIT) > 0) {
      decreaseRate(0);
    } else if (throttled && meanReadMillis < MAX_UNSATURATED_READ_MILLIS) {
      scale =
          getBytesPerSecond()
              * (slowStart ? SLOW_START_FACTOR : INCREASE_FACTOR)
              / getInitialRate();
    }
    throttled = false;
  }

  private void decreaseRate(double minScale) {
    slowStart = false;
    scale =
        Math.max(
            getBytesPerSecond() * DECREASE_FACTOR / getInitialRate(), Math.min(scale, minScale));
    holdEndActiveNanos = term.getActiveNanos() + HOLD_DURATION.toNanos();
  }

  private boolean isReading() {
    return term.getActiveNanos() < readingEndActiveNanos;
  }

  private double getInitialRate() {
    return INITIAL_BYTES_PER_NODE * Math.max(1, blobNodes.getUpNodeCount());
  }
}
