package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.topic.TombstoneHorizon;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/**
 * The wall clock as it would be without its jumps since this object's creation. Kafka's network
 * client needs that, or its backoffs last as long as a backward jump. Thread-safe.
 */
public final class MonotonicClock implements Time {
  private final LongSupplier wallClock;
  private final long startMillis;
  private final long startNanos = System.nanoTime();

  /** How far the clock of Kafka's controller is ahead of {@link #milliseconds}; 0 if unknown. */
  private volatile long clusterSkewMillis;

  private volatile boolean hasClusterTime;

  public MonotonicClock() {
    this(System::currentTimeMillis);
  }

  public MonotonicClock(LongSupplier wallClock) {
    this.wallClock = wallClock;
    startMillis = wallClock.getAsLong();
  }

  /** Adds a third clock to the bounds, in case the wall clock was wrong from the start. */
  public void setClusterMillis(long clusterMillis) {
    clusterSkewMillis = clusterMillis - milliseconds();
    hasClusterTime = true;
  }

  /**
   * Returns whether the bounds include the controller's time, so that they compare across
   * processes.
   */
  public boolean hasClusterTime() {
    return hasClusterTime;
  }

  /** Returns a horizon that starts now. */
  public TombstoneHorizon startHorizon(long retentionMillis) {
    boolean isTrusted = hasClusterTime;
    long nowMillis = getEarliestMillis();
    return new TombstoneHorizon(
        isTrusted ? nowMillis : TombstoneHorizon.UNKNOWN_TIME, retentionMillis, nowMillis);
  }

  /** Returns a time that is not after the true one, whether a jump was an error or a correction. */
  public long getEarliestMillis() {
    return Math.min(milliseconds() + Math.min(0, clusterSkewMillis), wallClock.getAsLong());
  }

  /** Like {@link #getEarliestMillis}, but not before the true time. */
  public long getLatestMillis() {
    return Math.max(milliseconds() + Math.max(0, clusterSkewMillis), wallClock.getAsLong());
  }

  @Override
  public long milliseconds() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long millis) {
    Time.SYSTEM.sleep(millis);
  }

  @Override
  public void waitObject(Object monitor, Supplier<Boolean> condition, long deadlineMillis)
      throws InterruptedException {
    Time.SYSTEM.waitObject(
        monitor, condition, deadlineMillis - milliseconds() + Time.SYSTEM.milliseconds());
  }
}
