package io.epochlog.worker.sink.backlog;

import io.epochlog.client.stream.HistoricalReads;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.worker.run.RunException;
import io.epochlog.worker.run.RunReader;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/**
 * Alternates the steps of one merge, which run off the reader loop, with the reads that they need.
 * Confined to that loop.
 */
final class MergeSteps {
  /** An open transaction holds locks. It exceeds the time for which a read is retried. */
  private static final Duration BUDGET_TIMEOUT = Duration.ofSeconds(10);

  private final GuardedLoop loop;
  private final Executor executor;
  private final HistoricalReads admission;
  private final RunReader reader;
  private final Consumer<RunException> onFailure;
  private CompletableFuture<?> computation = CompletableFuture.completedFuture(true);
  private ScheduledTask timer = () -> {};
  private boolean isCancelled;

  /** Creates steps that pass their first failure to {@code onFailure}, and then end. */
  MergeSteps(
      GuardedLoop loop,
      Executor executor,
      HistoricalReads admission,
      RunReader reader,
      Consumer<RunException> onFailure) {
    this.loop = loop;
    this.executor = executor;
    this.admission = admission;
    this.reader = reader;
    this.onFailure = onFailure;
  }

  /** Runs {@code step}, fetches the chunks that it has lacked, and then runs {@code onEnd}. */
  void runStep(Runnable step, Runnable onEnd) {
    admission.admitComputation(
        () -> {
          if (!isCancelled) {
            computation =
                CompletableFuture.runAsync(step, executor).whenCompleteAsync((_, _) -> {}, loop);
            handleOutcome(computation, _ -> fetchChunks(onEnd));
          }
        });
  }

  /** Passes the result of {@code future} on, unless the steps have ended by then. */
  <T> void handleOutcome(CompletableFuture<T> future, Consumer<T> onSuccess) {
    loop.handleOutcome(
        future,
        result -> {
          if (!isCancelled) {
            onSuccess.accept(result);
          }
        },
        failure -> {
          switch (SinkTaskFailure.unwrapFailure(failure)) {
            case RunException expected -> failSteps(expected);
            // The key cannot be loaded, which the next read of the log reports.
            case SinkTaskFailure noKey -> failSteps(new RunException(noKey.toString()));
            default -> future.join();
          }
        });
  }

  /** Ends the steps, and returns a future that completes once none is running. */
  CompletableFuture<?> cancelSteps() {
    isCancelled = true;
    timer.cancel();
    admission.cancelReads();
    return computation.handle((_, _) -> true);
  }

  private void fetchChunks(Runnable onEnd) {
    timer = loop.schedule(BUDGET_TIMEOUT, this::checkBudget);
    handleOutcome(
        reader.fetchChunks(),
        _ -> {
          timer.cancel();
          onEnd.run();
        });
  }

  private void checkBudget() {
    if (loop.getNanoTime() - admission.getLastGrantNanos() < BUDGET_TIMEOUT.toNanos()) {
      timer = loop.schedule(BUDGET_TIMEOUT, this::checkBudget);
    } else {
      failSteps(new RunException("a read of a run got no budget in " + BUDGET_TIMEOUT));
    }
  }

  private void failSteps(RunException failure) {
    if (!isCancelled) {
      CompletableFuture<?> _ = cancelSteps();
      onFailure.accept(failure);
    }
  }
}
