package io.epochlog.coordinator.read;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.Epoch;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.time.Duration;
import java.util.function.IntSupplier;

/**
 * The rate of historical reads that all jobs without a {@code historical_read_limit} share. One
 * term grows with the blob nodes, so that a backlog drains without ingest too, and one with the
 * ingest of each sink that asks, so that a backlog drains faster than it has grown.
 */
public final class DefaultReadBudget {
  private static final long BYTES_PER_NODE_SECOND = 64L << 20;
  private static final int INGEST_FACTOR = 2;
  private static final long MIN_INGEST_WINDOW_MILLIS = 10_000;
  private static final Duration UPDATE_INTERVAL = Duration.ofSeconds(1);

  private final Term term;
  private final IntSupplier blobNodeCount;
  private final ReadBudgetPool pool;
  private long lastUpdateActiveNanos = -UPDATE_INTERVAL.toNanos() - 1;
  private long sinkInputBytesPerSecond;
  private int activeSinkTaskCount;

  /** Creates the budget of one term. {@code blobNodeCount} counts the nodes that are up. */
  public DefaultReadBudget(Term term, IntSupplier blobNodeCount) {
    this.term = term;
    this.blobNodeCount = blobNodeCount;
    pool = new ReadBudgetPool(term, this::getBytesPerSecond);
  }

  /** Returns the rate, which is always positive. */
  public long getBytesPerSecond() {
    return BYTES_PER_NODE_SECOND * Math.max(BlobTable.REPLICA_COUNT, blobNodeCount.getAsInt())
        + INGEST_FACTOR * sinkInputBytesPerSecond;
  }

  /** Follows the jobs' ingest, and answers waiting sink tasks. Called on each tick. */
  public void advanceState() {
    if (term.hasElapsed(lastUpdateActiveNanos, UPDATE_INTERVAL)) {
      lastUpdateActiveNanos = term.getActiveNanos();
      sinkInputBytesPerSecond = 0;
      activeSinkTaskCount = 0;
      term.getState().getLogs().stream()
          .filter(log -> !log.getSpec().hasHistoricalReadLimit())
          .forEach(this::addLog);
    }
    pool.advanceState();
  }

  /** Answers every waiting sink task with no bytes. */
  public void stop() {
    pool.stop();
  }

  ReadBudgetPool getPool() {
    return pool;
  }

  /** Returns the number of sink tasks of the jobs that have recently asked for budget. */
  int getActiveSinkTaskCount() {
    return activeSinkTaskCount;
  }

  private void addLog(LogState log) {
    long activeSinkCount =
        log.getSinks().stream().filter(sink -> pool.isSinkActive(sink.getId().toString())).count();
    if (activeSinkCount > 0) {
      sinkInputBytesPerSecond += activeSinkCount * computeIngestRate(log);
      activeSinkTaskCount += LogLocator.countSinkTasks(log);
    }
  }

  /** Uses whole checkpoints, so that the rate does not fall to 0 between infrequent ones. */
  private static long computeIngestRate(LogState log) {
    long byteCount = 0;
    long spanMillis = 0;
    CheckpointRecord later = null;
    for (CheckpointRecord checkpoint : log.getHistory().getRecordsAfter(new Epoch(0)).reversed()) {
      if (later != null) {
        byteCount += later.getStoredBytes();
        spanMillis += Math.max(0, later.getDueAtMs() - checkpoint.getDueAtMs());
      }
      if (spanMillis >= MIN_INGEST_WINDOW_MILLIS) {
        break;
      }
      later = checkpoint;
    }
    return byteCount * 1000 / Math.max(spanMillis, MIN_INGEST_WINDOW_MILLIS);
  }
}
