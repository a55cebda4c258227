package io.epochlog.client.writer;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import java.time.Duration;
import java.util.Deque;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to stop waiting for the slow replicas of the oldest append. Lag is relative to the
 * other replicas, because a writer whose own link is saturated gains nothing from a switch.
 * Confined to the writer's loop.
 */
final class HedgeTimer {
  /** A timer that is this late means that this process was paused, and has replies to read. */
  private static final Duration PAUSE_THRESHOLD = Duration.ofMillis(20);

  /**
   * How many hedge delays a replica may lag while it keeps acknowledging earlier appends. It is
   * then saturated and not stalled, and resending would add load.
   */
  private static final int PROGRESSING_DELAY_FACTOR = 4;

  private final EventLoop loop;
  private final HedgeDelay delay;
  private final Deque<Append> inFlightAppends;
  private final Consumer<Append> onExpired;
  private @Nullable ScheduledTask timer;
  private long dueNanos;

  /** When this process last resumed from a pause. The lag of an earlier append says nothing. */
  private long resumeNanos;

  /** Creates a timer. {@code inFlightAppends} is a live view, in the order of sending. */
  HedgeTimer(
      EventLoop loop,
      UploadOptions options,
      Deque<Append> inFlightAppends,
      Consumer<Append> onExpired) {
    this.loop = loop;
    this.delay = new HedgeDelay(options);
    this.inFlightAppends = inFlightAppends;
    this.onExpired = onExpired;
    this.resumeNanos = loop.getNanoTime();
  }

  /** Records the lag of the last replica of {@code append}, and returns whether it was late. */
  boolean recordLastAcknowledgement(Append append) {
    long nowNanos = loop.getNanoTime();
    long lagNanos = nowNanos - append.lastAcknowledgementNanos;
    boolean late = lagNanos > delay.getRotationLagNanos(append.getLength(), nowNanos);
    delay.recordAppend(nowNanos - append.sentNanos, lagNanos);
    return !detectPause() && late && append.sentNanos - resumeNanos >= 0;
  }

  void recordSwitch() {
    delay.recordSwitch(loop.getNanoTime());
  }

  /** Sets the timer for the oldest append, if some replica has acknowledged it. */
  void restartTimer() {
    if (timer != null) {
      timer.cancel();
      timer = null;
    }
    Append oldest = inFlightAppends.peek();
    if (oldest != null && oldest.missingReplicaCount < oldest.blob.replicas.size()) {
      scheduleTimer(oldest, Math.max(0, computeRemainingNanos(oldest)));
    }
  }

  private long computeRemainingNanos(Append append) {
    long nowNanos = loop.getNanoTime();
    // An overloaded replica gets the full delay, which includes the wait before a resend.
    boolean checkpointWaiting =
        inFlightAppends.stream().anyMatch(other -> other.endsCut) && !append.wasWithheld();
    long delayNanos =
        delay.getDelayNanos(append.getLength(), nowNanos, checkpointWaiting)
            * append.missingReplicaCount;
    long lagNanos = nowNanos - append.lastAcknowledgementNanos;
    long silenceNanos = Math.min(lagNanos, findLongestSilenceNanos(append, nowNanos));
    return Math.min(delayNanos - silenceNanos, PROGRESSING_DELAY_FACTOR * delayNanos - lagNanos);
  }

  /** Returns the longest time for which an awaited replica has acknowledged nothing. */
  private static long findLongestSilenceNanos(Append append, long nowNanos) {
    TargetBlob blob = append.blob;
    long longestNanos = 0;
    for (int index = 0; index < blob.replicas.size(); index++) {
      if (append.isAwaiting(index)) {
        long silenceNanos =
            blob.acknowledgedLengths[index] == 0
                ? Long.MAX_VALUE
                : nowNanos - blob.acknowledgementNanos[index];
        longestNanos = Math.max(longestNanos, silenceNanos);
      }
    }
    return longestNanos;
  }

  private boolean detectPause() {
    long nowNanos = loop.getNanoTime();
    boolean paused = timer != null && nowNanos - dueNanos > PAUSE_THRESHOLD.toNanos();
    if (paused) {
      resumeNanos = nowNanos;
    }
    return paused;
  }

  private void scheduleTimer(Append append, long delayNanos) {
    dueNanos = loop.getNanoTime() + delayNanos;
    timer =
        loop.schedule(
            Duration.ofNanos(delayNanos),
            () -> {
              if (detectPause() && !append.deferred) {
                append.deferred = true;
                scheduleTimer(append, PAUSE_THRESHOLD.toNanos());
              } else {
                timer = null;
                onExpired.accept(append);
              }
            });
  }
}
