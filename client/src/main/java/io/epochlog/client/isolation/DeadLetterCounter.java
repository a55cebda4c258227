package io.epochlog.client.isolation;

import io.epochlog.client.connector.DeadLetterListener;
import io.epochlog.rpc.proto.DeadLetterCount;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** The dead letters of one sink task or source monitor, for its reports. Thread-safe. */
public final class DeadLetterCounter implements DeadLetterListener {
  private final LongSupplier nanoClock;
  private final DeadLetterCount.Builder total = DeadLetterCount.newBuilder();
  private long lastLetterNanos;

  /** Creates a counter whose id will be the value of {@code nanoClock} at its first letter. */
  public DeadLetterCounter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  @Override
  public synchronized void recordLetters(long letterCount, String lastReason) {
    lastLetterNanos = nanoClock.getAsLong();
    if (total.getCount() == 0) {
      total.setCounterId(lastLetterNanos);
    }
    total
        .setCount(total.getCount() + letterCount)
        .setLastReason(ConnectorFailures.truncateMessage(lastReason));
  }

  /** Returns the count since this counter's creation, unless it is 0. */
  public synchronized Optional<DeadLetterCount> findCount() {
    long ageMs = TimeUnit.NANOSECONDS.toMillis(nanoClock.getAsLong() - lastLetterNanos);
    return total.getCount() == 0 ? Optional.empty() : Optional.of(total.setAgeMs(ageMs).build());
  }
}
