package io.epochlog.client.stream;

import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.proto.PollLogResponse;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Polls the log and plans its epochs. One poll or one window of index reads is in flight at a time.
 * Confined to the reader loop.
 */
final class LogScanner {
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
  }

  /** Returns why no epoch follows those that are queued, if the scan has failed. */
  @Nullable SinkTaskFailure getFailure() {
    return failure;
  }

  /** Continues the scan, unless it is in progress or has ended. */
  void resumeScan() {
    long plannedEpoch = planner.getPosition().getThroughEpoch();
    if (busy || closed || failure != null || plannedEpoch >= planner.getLastEpoch()) {

      return;
    }
    busy = true;
    CompletableFuture<Void> step =
        finder != null && finder.getThroughEpoch() > plannedEpoch
            ? planNextWindow(finder)
            : pollLog(plannedEpoch);
    // Asynchronous, because a step that needs no read completes inside this call.
    step.whenComplete(
        (result, stepFailure) -> context.loop().execute(() -> finishStep(stepFailure)));
  }

  void close() {
    closed = true;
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
    return log.pollLog(afterEpoch)
        .handle((response, pollFailure) -> pollFailure == null && acceptResponse(response))
        .thenCompose(accepted -> accepted ? CompletableFuture.completedFuture(null) : delayPoll());
  }

  /** A deposed leader may report an old head, so a low one is an error only if it persists. */
  private boolean acceptResponse(PollLogResponse response) {
    if (response.getHeadEpoch() >= planner.getHighestSinkEpoch()) {
      backoff.resetDelay();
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
