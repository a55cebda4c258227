package io.epochlog.client.stream;

import io.epochlog.client.memory.MemoryBudget;
import java.time.Duration;

/**
 * Limits and timeouts of the read side.
 *
 * @param memory the budget of all sink tasks of the process
 * @param batchBytes the decoded size at which rows are passed to the sink
 * @param firstTransactionRows the row limit of a sink task's first transaction, from which it
 *     measures the sink
 * @param maxTransactionBytes the stored size at which a transaction ends with its current epoch
 * @param maxTransactionDuration the age at which a transaction ends with its current epoch; it is
 *     extended for a sink whose commits are slow
 * @param idleTransactionTimeout how long a transaction waits inside an epoch for reads that make no
 *     progress, before it is rolled back
 * @param claimTimeout the usual timeout of a claim
 * @param sinkCallTimeout the initial timeout of a write or a commit; it doubles when it expires
 * @param errorDelay how long a sink call or a failing read lasts before the status shows it
 * @param maxRetryDelay the ceiling of the delay between retries
 * @param stoppedRetryDelay the ceiling of the delay between attempts of a stopped sink task
 * @param reportInterval the time between reports to the coordinator, unless the sink commits
 */
public record ReaderOptions(
    MemoryBudget.ReadPart memory,
    long batchBytes,
    long firstTransactionRows,
    long maxTransactionBytes,
    Duration maxTransactionDuration,
    Duration idleTransactionTimeout,
    Duration claimTimeout,
    Duration sinkCallTimeout,
    Duration errorDelay,
    Duration maxRetryDelay,
    Duration stoppedRetryDelay,
    Duration reportInterval) {
  public static final ReaderOptions DEFAULT =
      new ReaderOptions(
          MemoryBudget.DEFAULT.read(),
          128L << 10,
          64,
          256L << 20,
          Duration.ofSeconds(1),
          Duration.ofSeconds(5),
          Duration.ofSeconds(3),
          Duration.ofSeconds(15),
          Duration.ofSeconds(2),
          Duration.ofSeconds(1),
          Duration.ofSeconds(10),
          Duration.ofMillis(500));

  /** Returns a copy with another memory budget. */
  public ReaderOptions withMemory(MemoryBudget.ReadPart newMemory) {
    return withSizes(newMemory, batchBytes, firstTransactionRows, maxTransactionBytes);
  }

  /** Returns a copy with other size limits. */
  public ReaderOptions withSizes(
      MemoryBudget.ReadPart newMemory,
      long newBatchBytes,
      long newFirstTransactionRows,
      long newMaxTransactionBytes) {
    return new ReaderOptions(
        newMemory,
        newBatchBytes,
        newFirstTransactionRows,
        newMaxTransactionBytes,
        maxTransactionDuration,
        idleTransactionTimeout,
        claimTimeout,
        sinkCallTimeout,
        errorDelay,
        maxRetryDelay,
        stoppedRetryDelay,
        reportInterval);
  }
}
