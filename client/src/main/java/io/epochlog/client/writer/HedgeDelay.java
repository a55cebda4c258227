package io.epochlog.client.writer;

import java.time.Duration;

/**
 * How long a replica may lag behind the others before the writer switches blobs. The delay follows
 * the observed lag as TCP's retransmission timeout follows the round trip, and doubles with each
 * recent switch, because resending adds load to a cluster that is merely saturated.
 */
final class HedgeDelay {
  /**
   * A large append gets the time that it needs at 32 MB/s, a replica's share of a 1 Gbit/s link.
   */
  private static final long NANOS_PER_BYTE = 31;

  private static final long SWITCH_DECAY_NANOS = Duration.ofSeconds(2).toNanos();

  /** More recent switches than this raise the delay above its usual maximum. */
  private static final int TOLERATED_SWITCH_COUNT = 4;

  private static final int MAX_SWITCH_COUNT = 8;
  private static final int CHECKPOINT_DELAY_DIVISOR = 4;

  private final long minNanos;
  private final long maxNanos;
  private long meanLatencyNanos;
  private long meanLagNanos;
  private long lagDeviationNanos;
  private int switchCount;
  private long lastSwitchNanos;

  HedgeDelay(UploadOptions options) {
    minNanos = options.minHedgeDelay().toNanos();
    maxNanos = options.maxHedgeDelay().toNanos();
    // All writers of a new generation upload their backlog at once, and replicas lag for a while.
    lagDeviationNanos = minNanos / 2;
  }

  /** Records an append's total latency, and the time between its last two acknowledgements. */
  void recordAppend(long latencyNanos, long lagNanos) {
    meanLatencyNanos += (Math.min(latencyNanos, 2 * maxNanos) - meanLatencyNanos) / 8;
    long sampleNanos = Math.min(lagNanos, maxNanos);
    lagDeviationNanos += (Math.abs(sampleNanos - meanLagNanos) - lagDeviationNanos) / 4;
    meanLagNanos += (sampleNanos - meanLagNanos) / 8;
  }

  void recordSwitch(long nowNanos) {
    switchCount = Math.min(MAX_SWITCH_COUNT, countRecentSwitches(nowNanos) + 1);
    lastSwitchNanos = nowNanos;
  }

  /** Returns the delay, whose minimum is lower if {@code checkpointWaiting}. */
  long getDelayNanos(long appendBytes, long nowNanos, boolean checkpointWaiting) {
    int recentCount = countRecentSwitches(nowNanos);
    long floorNanos = checkpointWaiting ? minNanos / CHECKPOINT_DELAY_DIVISOR : minNanos;
    long baseNanos = Math.max(floorNanos, meanLagNanos + 4 * lagDeviationNanos);
    long limitNanos = maxNanos << Math.max(0, recentCount - TOLERATED_SWITCH_COUNT);
    // Resending takes about as long as an append, so an earlier switch would rarely finish sooner.
    long resendNanos = meanLatencyNanos * 2;
    return Math.max(resendNanos, Math.min(baseNanos << recentCount, limitNanos))
        + appendBytes * NANOS_PER_BYTE;
  }

  /** Returns the lag beyond which a replica should get no more appends. */
  long getRotationLagNanos(long appendBytes, long nowNanos) {
    return Math.min(
        getDelayNanos(appendBytes, nowNanos, false), maxNanos + appendBytes * NANOS_PER_BYTE);
  }

  private int countRecentSwitches(long nowNanos) {
    return switchCount == 0
        ? 0
        : (int) Math.max(0, switchCount - (nowNanos - lastSwitchNanos) / SWITCH_DECAY_NANOS);
  }
}
