package io.epochlog.client.writer;

import io.epochlog.rpc.Endpoint;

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

  /** Five keepalives, which exceeds the pauses of a blob node's garbage collector. */
  private static final long MIN_SILENCE_NANOS = 5 * Endpoint.KEEPALIVE_INTERVAL.toNanos();

  /** More recent switches than this raise the delay above its usual maximum. */
  private static final int TOLERATED_SWITCH_COUNT = 4;

  private static final int CHECKPOINT_DELAY_DIVISOR = 4;

  private final long minNanos;
  private final long maxNanos;
  private final SwitchCounter allSwitches = new SwitchCounter();
  private final SwitchCounter silenceSwitches = new SwitchCounter();
  private long meanLatencyNanos;
  private long meanLagNanos;
  private long lagDeviationNanos;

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

  void recordSwitch(long nowNanos, boolean causedBySilence) {
    allSwitches.recordSwitch(nowNanos);
    if (causedBySilence) {
      silenceSwitches.recordSwitch(nowNanos);
    }
  }

  /** Returns the delay, whose minimum is lower if {@code checkpointWaiting}. */
  long getDelayNanos(long appendBytes, long nowNanos, boolean checkpointWaiting) {
    long floorNanos = checkpointWaiting ? minNanos / CHECKPOINT_DELAY_DIVISOR : minNanos;
    long baseNanos = Math.max(floorNanos, estimateMaxLagNanos());
    // Resending takes about as long as an append, so an earlier switch would rarely finish sooner.
    long resendNanos = meanLatencyNanos * 2;
    return Math.max(resendNanos, applyBackoff(baseNanos, allSwitches, nowNanos))
        + appendBytes * NANOS_PER_BYTE;
  }

  /** Returns the lag beyond which a replica should get no more appends. */
  long getRotationLagNanos(long appendBytes, long nowNanos) {
    return Math.min(
        getDelayNanos(appendBytes, nowNanos, false), maxNanos + appendBytes * NANOS_PER_BYTE);
  }

  /**
   * Returns how long a replica may send nothing, not even a keepalive. Waiting for such a replica
   * is no alternative to resending, so the latency of appends has no influence. The lag estimate
   * allows for a replica that is farther away than the others, or that often waits for a processor.
   */
  long getSilenceLimitNanos(long nowNanos) {
    long expectedNanos = estimateMaxLagNanos() + Endpoint.KEEPALIVE_INTERVAL.toNanos();
    return applyBackoff(Math.max(MIN_SILENCE_NANOS, expectedNanos), silenceSwitches, nowNanos);
  }

  private long estimateMaxLagNanos() {
    return meanLagNanos + 4 * lagDeviationNanos;
  }

  private long applyBackoff(long baseNanos, SwitchCounter switches, long nowNanos) {
    int recentCount = switches.countRecentSwitches(nowNanos);
    return Math.min(
        baseNanos << recentCount, maxNanos << Math.max(0, recentCount - TOLERATED_SWITCH_COUNT));
  }
}
