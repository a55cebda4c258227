package io.epochlog.core.runtime;

import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the size of a batch of work that is lost as a whole when it is interrupted, so that it
 * takes about a target duration. Not thread-safe.
 *
 * <p>A duration is taken to be a fixed overhead plus a cost for each unit, and two batches of
 * different sizes separate the two. A batch may work for a multiple of the overhead, since a
 * smaller one would not be faster.
 */
public final class BatchSizer {
  /** The size of a failed batch is divided by this for the next. */
  public static final int FAILURE_DIVISOR = 4;

  private static final int WORK_PER_OVERHEAD = 3;

  /** Bounds the error of an overhead that was estimated from two batches. */
  private static final double MAX_ESTIMATED_GROWTH = 32;

  /**
   * After a failure, this many batches at most double, so that they approach its cause by
   * bisection.
   */
  private static final int RECOVERY_BATCH_COUNT = 8;

  /** A timeout that has caused a failure is then reached again by about every seventh batch. */
  private static final double TARGET_RECOVERY_FACTOR = 1.1;

  private static final int MAX_TARGET_REDUCTION = 16;

  private record Settings(long limit, double targetNanos) {}

  private final long initialLimit;
  private final double maxTargetNanos;
  private long limit;
  private double targetNanos;
  private double overheadNanos;
  private long lastSize;
  private long lastNanos;
  private int recoveryBatchCount;
  private boolean hasFailed;

  /** Present after the first failure that follows a success. */
  private @Nullable Settings settingsBeforeFailure;

  /** Creates a sizer that goes below {@code initialLimit} only after a failure. */
  public BatchSizer(long initialLimit, Duration targetDuration) {
    this.initialLimit = initialLimit;
    maxTargetNanos = (double) targetDuration.toNanos();
    limit = initialLimit;
    targetNanos = maxTargetNanos;
  }

  /** Returns the size of the next batch. A caller whose smallest batch is larger may exceed it. */
  public long getLimit() {
    return limit;
  }

  /** Returns the duration of work below which the overhead dominates a batch. */
  public long getMinWorkNanos() {
    return Math.round(WORK_PER_OVERHEAD * overheadNanos);
  }

  /** Records a batch that has succeeded. */
  public void recordSuccess(long size, long nanos) {
    hasFailed = false;
    settingsBeforeFailure = null;
    boolean separatesOverhead = lastSize > 0 && (size >= 2 * lastSize || 2 * size <= lastSize);
    if (separatesOverhead) {
      double nanosPerUnit = (double) (nanos - lastNanos) / (size - lastSize);
      overheadNanos = Math.max(0, Math.min(nanos - nanosPerUnit * size, (double) lastNanos));
    }
    overheadNanos = Math.min(overheadNanos, (double) nanos);
    lastSize = size;
    lastNanos = nanos;
    targetNanos = Math.min(TARGET_RECOVERY_FACTOR * targetNanos, maxTargetNanos);
    double workNanos = Math.max(targetNanos, WORK_PER_OVERHEAD * overheadNanos);
    double maxGrowth =
        recoveryBatchCount > 0 ? 2 : Math.max(MAX_ESTIMATED_GROWTH, workNanos / Math.max(1, nanos));
    recoveryBatchCount = Math.max(0, recoveryBatchCount - 1);
    double growth = Math.min(workNanos / Math.max(1, nanos - overheadNanos), maxGrowth);
    long fittingSize = (long) Math.ceil(size * growth);
    if (growth >= 1) {
      limit = Math.max(limit, fittingSize);
    } else if (!separatesOverhead && (size > limit || limit <= initialLimit)) {
      // The smallest batches are too slow, and only a larger one shows whether that is overhead.
      limit = Math.max(limit, WORK_PER_OVERHEAD * size);
    } else {
      limit = Math.max(fittingSize, Math.min(limit, initialLimit));
    }
  }

  /**
   * Records a batch that has failed after {@code nanos}, possibly because of its size or its
   * duration.
   */
  public void recordFailure(long size, long nanos) {
    settingsBeforeFailure =
        hasFailed || recoveryBatchCount > 0 ? null : new Settings(limit, targetNanos);
    hasFailed = true;
    limit = Math.max(1, size / FAILURE_DIVISOR);
    targetNanos =
        Math.max(Math.min(targetNanos, nanos / 2.0), maxTargetNanos / MAX_TARGET_REDUCTION);
    recoveryBatchCount = RECOVERY_BATCH_COUNT;
  }

  /**
   * Records that the destination is down, which explains the last failure and reverts its effect. A
   * repeated failure stays, because the batch may have caused the outage.
   */
  public void recordOutage() {
    if (settingsBeforeFailure != null) {
      limit = settingsBeforeFailure.limit();
      targetNanos = settingsBeforeFailure.targetNanos();
      recoveryBatchCount = 0;
    }
  }
}
