package io.epochlog.worker.sink;

import io.epochlog.client.stream.ReaderOptions;
import java.time.Duration;

/**
 * Chooses timeouts that end a hung sink call soon and still let a slow sink finish. It outlives
 * connections. Confined to the reader loop.
 */
final class SinkTimeouts {
  private static final int SLOW_CALL_MARGIN = 4;
  private static final long MAX_TIMEOUT_NANOS = Duration.ofHours(1).toNanos();

  private final ReaderOptions options;
  private final int shardCount;
  private boolean firstClaim = true;
  private int expiredClaimCount;
  private long lastClaimNanos;
  private long callTimeoutNanos;
  private long abortTimeoutNanos;
  private long usualCallNanos;

  SinkTimeouts(ReaderOptions options, int shardCount) {
    this.shardCount = shardCount;
    this.options = options;
    this.abortTimeoutNanos = options.claimTimeout().toNanos();
    this.callTimeoutNanos = options.sinkCallTimeout().toNanos();
  }

  /**
   * Most claims of an outage get the short timeout, so that a sink that is back is noticed soon.
   * Every 8th gets twice as long, every 64th four times, and so on. A sink task's first claim also
   * loads the driver, so it gets the timeout of a write. It may also read every other shard, so it
   * gets at least the short timeout for each, as does every 8th claim.
   */
  long getClaimTimeoutNanos() {
    long allShardsNanos = shardCount * options.claimTimeout().toNanos();
    if (firstClaim) {
      return Math.max(callTimeoutNanos, allShardsNanos);
    }
    long nanos = Math.max(options.claimTimeout().toNanos(), SLOW_CALL_MARGIN * lastClaimNanos);
    int doublingCount = Integer.numberOfTrailingZeros(expiredClaimCount + 1) / 3;
    return doublingCount == 0 ? nanos : Math.max(nanos << doublingCount, allShardsNanos);
  }

  long getCallTimeoutNanos() {
    return callTimeoutNanos;
  }

  /**
   * Returns how long a call lasts before the status shows it, which a sink that is always slow does
   * not reach.
   */
  long getErrorDelayNanos() {
    return Math.max(options.errorDelay().toNanos(), SLOW_CALL_MARGIN * usualCallNanos);
  }

  /** Returns how long an aborted call may take to return, before it is abandoned. */
  long getAbortTimeoutNanos() {
    return abortTimeoutNanos;
  }

  /** A slow sink that ignores aborts finishes a later attempt, and a hung one leaks ever slower. */
  void recordAbandonedCall() {
    abortTimeoutNanos = Math.min(2 * abortTimeoutNanos, MAX_TIMEOUT_NANOS);
  }

  void recordClaimSuccess(long durationNanos) {
    firstClaim = false;
    expiredClaimCount = 0;
    // A claim that waited for the end of an outage says little about the next one.
    lastClaimNanos = Math.min(durationNanos, options.claimTimeout().toNanos());
  }

  void recordClaimTimeout() {
    firstClaim = false;
    expiredClaimCount++;
  }

  void recordCallTimeout() {
    callTimeoutNanos = Math.min(2 * callTimeoutNanos, MAX_TIMEOUT_NANOS);
  }

  /** Continues with the timeout that an earlier sink task has reached. */
  void raiseCallTimeout(long minTimeoutNanos) {
    callTimeoutNanos =
        Math.clamp(
            minTimeoutNanos, callTimeoutNanos, Math.max(callTimeoutNanos, MAX_TIMEOUT_NANOS));
  }

  /** Lets a raised timeout decay, to no less than a margin above the transaction's slowest call. */
  void recordCommit(long slowestCallNanos) {
    usualCallNanos = Math.max(slowestCallNanos, usualCallNanos / 2);
    abortTimeoutNanos = Math.max(options.claimTimeout().toNanos(), abortTimeoutNanos / 2);
    long floorNanos =
        Math.max(options.sinkCallTimeout().toNanos(), SLOW_CALL_MARGIN * slowestCallNanos);
    callTimeoutNanos = Math.min(Math.max(floorNanos, callTimeoutNanos / 2), MAX_TIMEOUT_NANOS);
  }
}
