package io.epochlog.worker.source;

import java.time.Duration;
import java.util.Comparator;

/** An actor's scheduling state, guarded by the lock of its {@link ActorScheduler}. */
final class ScheduledActor {
  /** When the actor's source is polled next. */
  enum PollState {
    /** Not before the source has been created. */
    STARTING,
    READY,
    /** Ready once its running segment or flush has ended. */
    DEFERRED,
    POLLING,
    SLEEPING,
    /** Sleeping after an exception, which an approaching barrier does not shorten. */
    BACKING_OFF,
    ENDED
  }

  /** The bytes between two moments at which the source was drained. */
  record RateSample(long byteCount, long elapsedNanos) {}

  static final Comparator<ScheduledActor> WAKE_ORDER =
      Comparator.<ScheduledActor>comparingLong(scheduled -> scheduled.wakeNanos)
          .thenComparingInt(scheduled -> scheduled.actor.getWriter().getId().value());

  /** A poll aims at this part of a buffer, so that ordinary variation does not overflow it. */
  private static final double TARGET_FILL = 0.8;

  /**
   * Limits the sleeps that input cuts short after an empty poll. A steady source is then left to
   * the timer, which collects its rows into few polls; see journal/decisions/kafka-source.md.
   */
  private static final int MAX_EARLY_WAKE_COUNT = 16;

  /** A poll of this duration has done work, such as a scan, and is no busy loop. */
  private static final long MIN_WORKING_POLL_NANOS = Duration.ofMillis(100).toNanos();

  final SourceActor actor;
  PollState pollState = PollState.STARTING;
  long wakeNanos;
  long pollStartNanos;
  int abandonedPollCount;

  /** Whether a turn is using the actor. A detached poll is not. */
  boolean running;

  boolean segmentEndDue;
  boolean flushDue;

  /** Whether a prefetch waits for a poll that leaves no input. */
  boolean drainDue;

  /** Whether the actor is in the queue of those with a segment or a flush due. */
  boolean urgent;

  /** Whether the reader has announced input since the last poll began. */
  boolean inputAnnounced;

  /** Whether the actor has had rows to poll ever since the last barrier. */
  boolean saturated;

  /** Whether {@link PollWatchdog} has detached the running poll. */
  boolean pollDetached;

  boolean hadErrors;

  private int earlyWakeCount;
  private boolean wokenEarly;
  private long lastSleepNanos;
  private long intervalNanos;
  private long bytesSinceSleep;

  ScheduledActor(SourceActor actor) {
    this.actor = actor;
  }

  /** Returns whether the source is expected to have rows now. */
  boolean hasInput() {
    return pollState == PollState.READY
        || pollState == PollState.DEFERRED
        || (pollState == PollState.POLLING && !pollDetached);
  }

  /** An empty poll that an announcement has caused renews no early wake, so false ones end. */
  void recordPolledBytes(long byteCount, long nowNanos) {
    bytesSinceSleep += byteCount;
    if (byteCount == 0 && !inputAnnounced && !wokenEarly) {
      earlyWakeCount = 0;
    } else if (byteCount == 0 && nowNanos - pollStartNanos >= MIN_WORKING_POLL_NANOS) {
      renewEarlyWake();
    }
    wokenEarly = false;
  }

  /** Lets the next announcement end the actor's sleep. */
  void renewEarlyWake() {
    earlyWakeCount = Math.max(0, earlyWakeCount - 1);
  }

  /** Returns whether announced input ends the actor's sleep, and counts it if so. */
  boolean tryEarlyWake() {
    if (pollState != PollState.SLEEPING
        || !inputAnnounced
        || earlyWakeCount == MAX_EARLY_WAKE_COUNT) {
      return false;
    }
    earlyWakeCount++;
    wokenEarly = true;
    return true;
  }

  /** Ends a sample. Called when the source is drained. */
  RateSample takeRateSample(long nowNanos) {
    RateSample sample = new RateSample(bytesSinceSleep, nowNanos - lastSleepNanos);
    lastSleepNanos = nowNanos;
    bytesSinceSleep = 0;
    return sample;
  }

  /**
   * Returns the time in which a drained source is expected to fill most of a buffer. Such a poll is
   * encoded at once, while its rows are in the cache, and leaves no buffer behind.
   */
  long computeSleepNanos(RateSample sample, SourceOptions options) {
    double fillNanos =
        TARGET_FILL
            * (double) actor.getWriter().getFlushBytes()
            * (double) sample.elapsedNanos()
            / (double) Math.max(1, sample.byteCount());
    intervalNanos =
        Math.clamp(
            (long) Math.min(fillNanos, 2.0 * (double) intervalNanos),
            options.minPollInterval().toNanos(),
            options.maxPollInterval().toNanos());
    return intervalNanos;
  }
}
