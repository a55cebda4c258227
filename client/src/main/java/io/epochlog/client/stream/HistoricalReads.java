package io.epochlog.client.stream;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Subjects a sink task's work outside an {@link EpochStream} to the limits of a catch-up. Confined
 * to the reader loop.
 */
public final class HistoricalReads {
  private final SinkTaskClient log;
  private final ReadAdmission admission;

  /** Creates the limits of reads for which an open transaction may be waiting. */
  public HistoricalReads(SinkTaskClient log) {
    this.log = log;
    admission = new ReadAdmission(log, epoch -> true);
  }

  /** Returns the coordinator's limit on one read. */
  public long getMaxReadBytes() {
    return log.getMaxReadBytes(Long.MIN_VALUE);
  }

  /** Returns when the last grant of budget arrived, or when this object was created. */
  public long getLastGrantNanos() {
    return admission.getLastGrantNanos();
  }

  /** Calls {@code sender} once the job's budget and the worker's link allow it. */
  public <T> CompletableFuture<T> admitRead(
      long byteCount, long epoch, Supplier<CompletableFuture<T>> sender) {
    CompletableFuture<CompletableFuture<T>> sent = new CompletableFuture<>();
    admission.admitHistoricalRead(
        new ReadAdmission.Read(
            priority -> byteCount,
            epoch,
            priority -> {
              CompletableFuture<T> result = sender.get();
              sent.complete(result);
              return result;
            }));
    return sent.thenCompose(Function.identity());
  }

  /** Runs {@code task} now, or once the worker's writers have encoded their segment. */
  public void admitComputation(Runnable task) {
    if (log.getContext().throttle().admitDecoding(() -> admitComputation(task)) > 0) {
      task.run();
    }
  }

  /** Sends no further read. The futures of the waiting ones never complete. */
  public void cancelReads() {
    admission.close();
  }
}
