package io.epochlog.client.stream;

import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.proto.PollLogResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Polls the log and plans its epochs. One poll or one window of index reads is in flight at a time.
 * Confined to the reader loop.
 */
final class LogScanner {
  /** Keeps the deferred epochs within the 2 s in which their reads never wait. */
  private static final long MAX_DEFERRAL_NANOS = Duration.ofMillis(750).toNanos();

  /** At a longer interval, a deferred poll would cover too few epochs. */
  private static final Duration MAX_DEFERRED_INTERVAL = Duration.ofMillis(250);

  private final ReaderContext context;
  private final SinkTaskClient log;
  private final FrameFetcher fetcher;
  private final EpochPlanner planner;
  private final Consumer<EpochPlan> output;
  private final Runnable onChange;
  private final long startNanos;
  private final Backoff backoff;
  private @Nullable SegmentFinder finder;
  private @Nullable SinkTaskFailure failure;
  private boolean busy;
  private boolean closed;
  private long responseNanos;
  private long deferralEndNanos;

  /** Present from the deferral of a poll until it is sent. */
  private @Nullable ScheduledTask deferralTimer;

  LogScanner(
      SinkTaskClient log,
      FrameFetcher fetcher,
      EpochPlanner planner,
      Consumer<EpochPlan> output,
      Runnable onChange) {
    this.context = log.getContext();
    this.log = log;
    this.fetcher = fetcher;
    this.planner = planner;
    this.output = output;
    this.onChange = onChange;
    this.backoff = context.createBackoff();
    this.startNanos = context.loop().getNanoTime();
    deferralEndNanos = startNanos;
  }

  /** Returns why no epoch follows those that are queued, if the scan has failed. */
  @Nullable SinkTaskFailure getFailure() {
    return failure;
  }

  /** See {@link EpochStream#deferPolls}. */
  void deferPolls(long delayNanos) {
    deferralEndNanos = context.loop().getNanoTime() + Math.min(delayNanos, MAX_DEFERRAL_NANOS);
  }

  /** Continues the scan, unless it is in progress or has ended. */
  void resumeScan() {
    long plannedEpoch = planner.getPosition().getThroughEpoch();
    if (busy || closed || failure != null || plannedEpoch >= planner.getLastEpoch()) {

      return;
    }
    SegmentFinder unfinished =
        finder != null && finder.getThroughEpoch() > plannedEpoch ? finder : null;
    if (unfinished == null && tryDeferPoll(plannedEpoch)) {
      return;
    }
    busy = true;
    CompletableFuture<Void> step =
        unfinished != null ? planNextWindow(unfinished) : pollLog(plannedEpoch);
    // Asynchronous, because a step that needs no read completes inside this call.
    step.whenComplete(
        (result, stepFailure) -> context.loop().execute(() -> finishStep(stepFailure)));
  }

  void close() {
    closed = true;
    cancelDeferralTimer();
  }

  private boolean tryDeferPoll(long plannedEpoch) {
    long nowNanos = context.loop().getNanoTime();
    long delayNanos =
        Math.min(deferralEndNanos - nowNanos, responseNanos + MAX_DEFERRAL_NANOS - nowNanos);
    if (finder == null
        || delayNanos <= 0
        || !log.isHead(plannedEpoch)
        || log.getCheckpointInterval().compareTo(MAX_DEFERRED_INTERVAL) > 0) {
      return false;
    }
    cancelDeferralTimer();
    deferralTimer = context.loop().schedule(Duration.ofNanos(delayNanos), onChange);
    return true;
  }

  private void cancelDeferralTimer() {
    if (deferralTimer != null) {
      deferralTimer.cancel();
      deferralTimer = null;
    }
  }

  private void finishStep(@Nullable Throwable stepFailure) {
    busy = false;
    if (stepFailure != null) {
      failure = SinkTaskFailure.convertFailure(stepFailure);
    }
    onChange.run();
  }

  private CompletableFuture<Void> planNextWindow(SegmentFinder currentFinder) {
    // A plan takes about four times the bytes of its index.
    long targetIndexBytes =
        Math.min(
            context.memory().getPlanLimitBytes() / 8,
            log.getMaxReadBytes(planner.getPosition().getThroughEpoch() + 1));
    return currentFinder
        .readNextWindow(targetIndexBytes)
        .thenAccept(window -> planner.planWindow(window, currentFinder::getBlob, output));
  }

  private CompletableFuture<Void> pollLog(long afterEpoch) {
    boolean isDeferred = deferralTimer != null;
    cancelDeferralTimer();
    return log.pollLog(afterEpoch, isDeferred)
        .handle((response, pollFailure) -> pollFailure == null && acceptResponse(response))
        .thenCompose(accepted -> accepted ? CompletableFuture.completedFuture(null) : delayPoll());
  }

  /** A deposed leader may report an old head, so a low one is an error only if it persists. */
  private boolean acceptResponse(PollLogResponse response) {
    if (response.getHeadEpoch() >= planner.getHighestSinkEpoch()) {
      backoff.resetDelay();
      responseNanos = context.loop().getNanoTime();
      PollLogResponse bounded =
          response.toBuilder()
              .setThroughEpoch(Math.min(response.getThroughEpoch(), planner.getLastEpoch()))
              .build();
      finder =
          new SegmentFinder(
              fetcher,
              context.parsedIndexes(),
              log.getLogId().toString(),
              bounded,
              planner.getPosition());
      return true;
    }
    long elapsedNanos = context.loop().getNanoTime() - startNanos;
    if (finder == null && elapsedNanos >= context.options().errorDelay().toNanos()) {
      throw SinkTaskFailure.createStopped(
          ("the sink is ahead of the log: it holds epoch %d, but the last committed epoch is %d;"
                  + " restore the sink's rows and progress from one backup")
              .formatted(planner.getHighestSinkEpoch(), response.getHeadEpoch()));
    }
    return false;
  }

  private CompletableFuture<Void> delayPoll() {
    CompletableFuture<Void> delay = new CompletableFuture<>();
    backoff.scheduleRetry(context.loop(), () -> delay.complete(null));
    return delay;
  }
}
