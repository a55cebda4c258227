package io.epochlog.client.writer;

import io.epochlog.core.runtime.EventLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Endpoint;
import java.time.Duration;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when to stop waiting for the slow replicas of the oldest append. Lag is relative to the
 * other replicas, because a writer whose own link is saturated gains nothing from a switch.
 * Confined to the writer's loop.
 */
final class HedgeTimer {
  /**
   * The replicas for which {@code append} should wait no longer.
   *
   * @param silent whether they have sent nothing, not even a keepalive
   */
  record SlowReplicas(Append append, List<String> nodeIds, boolean silent) {}

  /** A timer that is this late means that this process was paused, and has replies to read. */
  private static final Duration PAUSE_THRESHOLD = Duration.ofMillis(20);

  /**
   * How many hedge delays a replica may lag while it keeps acknowledging earlier appends. It is
   * then saturated and not stalled, and resending would add load.
   */
  private static final int PROGRESSING_DELAY_FACTOR = 4;

  private final EventLoop loop;
  private final Endpoint endpoint;
  private final HedgeDelay delay;
  private final Deque<Append> inFlightAppends;
  private final Consumer<SlowReplicas> onExpired;
  private @Nullable ScheduledTask timer;
  private long dueNanos;

  /** When this process last resumed from a pause. The lag of an earlier append says nothing. */
  private long resumeNanos;

  /** Creates a timer. {@code inFlightAppends} is a live view, in the order of sending. */
  HedgeTimer(
      EventLoop loop,
      WriterContext context,
      Deque<Append> inFlightAppends,
      Consumer<SlowReplicas> onExpired) {
    this.loop = loop;
    this.delay = new HedgeDelay(context.uploadOptions);
    this.endpoint = context.endpoint;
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

  void recordSwitch(SlowReplicas cause) {
    delay.recordSwitch(loop.getNanoTime(), cause.silent());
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
    long remainingNanos = computeRemainingLagNanos(append);
    for (int index = 0; index < append.blob.replicas.size(); index++) {
      remainingNanos = Math.min(remainingNanos, computeRemainingSilenceNanos(append, index));
    }
    return remainingNanos;
  }

  /** A replica that has refused an append sends no keepalives while the resend is delayed. */
  private long computeRemainingSilenceNanos(Append append, int replicaIndex) {
    if (!append.isAwaiting(replicaIndex) || append.blob.resendScheduled[replicaIndex]) {
      return Long.MAX_VALUE;
    }
    long nowNanos = loop.getNanoTime();
    long silenceNanos =
        Math.min(
            nowNanos - append.replicaSentNanos[replicaIndex],
            endpoint.getSilenceNanos(append.blob.replicas.get(replicaIndex).getAddress()));
    long limitNanos = delay.getSilenceLimitNanos(nowNanos);
    // After a stall of all replicas, those that have not answered yet are about to.
    long lagNanos = nowNanos - append.lastAcknowledgementNanos;
    return Math.max(limitNanos - silenceNanos, limitNanos / 2 - lagNanos);
  }

  private long computeRemainingLagNanos(Append append) {
    long nowNanos = loop.getNanoTime();
    // An overloaded replica gets the full delay, which includes the wait before a resend.
    boolean checkpointWaiting =
        inFlightAppends.stream().anyMatch(other -> other.endsCut) && !append.wasWithheld();
    long delayNanos =
        delay.getDelayNanos(append.getLength(), nowNanos, checkpointWaiting)
            * append.missingReplicaCount;
    long lagNanos = nowNanos - append.lastAcknowledgementNanos;
    long stallNanos = Math.min(lagNanos, findLongestStallNanos(append, nowNanos));
    return Math.min(delayNanos - stallNanos, PROGRESSING_DELAY_FACTOR * delayNanos - lagNanos);
  }

  /** Returns the longest time for which an awaited replica has acknowledged nothing. */
  private static long findLongestStallNanos(Append append, long nowNanos) {
    TargetBlob blob = append.blob;
    long longestNanos = 0;
    for (int index = 0; index < blob.replicas.size(); index++) {
      if (append.isAwaiting(index)) {
        long stallNanos =
            blob.acknowledgedLengths[index] == 0
                ? Long.MAX_VALUE
                : nowNanos - blob.acknowledgementNanos[index];
        longestNanos = Math.max(longestNanos, stallNanos);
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
    timer = loop.schedule(Duration.ofNanos(delayNanos), () -> handleTimer(append));
  }

  private void handleTimer(Append append) {
    boolean paused = detectPause();
    // A keepalive moves the deadline without restarting the timer.
    long remainingNanos = computeRemainingNanos(append);
    if (remainingNanos > 0) {
      scheduleTimer(append, remainingNanos);
    } else if (paused && !append.deferred) {
      append.deferred = true;
      scheduleTimer(append, PAUSE_THRESHOLD.toNanos());
    } else {
      timer = null;
      onExpired.accept(findSlowReplicas(append));
    }
  }

  private SlowReplicas findSlowReplicas(Append append) {
    List<String> silentNodeIds =
        IntStream.range(0, append.blob.replicas.size())
            .filter(index -> computeRemainingSilenceNanos(append, index) <= 0)
            .mapToObj(append.blob.nodeIds::get)
            .toList();
    return silentNodeIds.isEmpty()
        ? new SlowReplicas(append, append.blob.findLaggingNodes(append.endOffset), false)
        : new SlowReplicas(append, silentNodeIds, true);
  }
}
