package io.epochlog.coordinator.read;

import io.epochlog.rpc.proto.AcquireReadBudgetRequest;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Withholds budget from reads that would overlap a checkpoint, so that disks, links and event loops
 * are idle when it starts. Reads are withheld for at most half of the time, so a stalled checkpoint
 * or frequent barriers cannot stop a catch-up. See journal/catch-up-protection.md.
 */
final class BarrierPause {
  /** The longest continuous pause. */
  static final Duration MAX_DURATION = Duration.ofMillis(400);

  private static final long MAX_READ_LATENCY_MILLIS = 250;

  private long allowanceNanos = MAX_DURATION.toNanos();
  private long updatedAtNanos;
  private long nanosUntilPause;
  private boolean withholding;

  BarrierPause(long nowNanos) {
    updatedAtNanos = nowNanos;
  }

  /** Sets the time by which reads must have ended. It is not positive during a checkpoint. */
  void updateDeadline(long nowNanos, long newNanosUntilPause) {
    long elapsedNanos = nowNanos - updatedAtNanos;
    allowanceNanos =
        Math.clamp(
            allowanceNanos + (withholding ? -elapsedNanos : elapsedNanos),
            -MAX_DURATION.toNanos(),
            MAX_DURATION.toNanos());
    updatedAtNanos = nowNanos;
    nanosUntilPause = newNanosUntilPause;
    withholding = false;
  }

  /** Returns whether a read may start now. A refusal counts as a pause until the next update. */
  boolean admitRead(AcquireReadBudgetRequest request) {
    long latencyMillis = Math.clamp(request.getExpectedLatencyMs(), 0, MAX_READ_LATENCY_MILLIS);
    boolean admitted =
        allowanceNanos <= 0 || TimeUnit.MILLISECONDS.toNanos(latencyMillis) < nanosUntilPause;
    withholding |= !admitted;
    return admitted;
  }
}
