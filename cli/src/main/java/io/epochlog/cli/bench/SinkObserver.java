package io.epochlog.cli.bench;

import io.epochlog.cli.verify.InputRows;
import io.epochlog.jobs.common.CommandException;
import java.sql.SQLException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Polls the progress in a sink's own store, so that no figure depends on what the cluster says of
 * it.
 */
public final class SinkObserver implements AutoCloseable {
  /** The resolution of freshness and of the catch-up time. */
  private static final long POLL_INTERVAL_MILLIS = 5;

  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final ProgressReader reader;
  private final Future<?> polling;

  /** The connections to a sink's shards. */
  public interface ProgressReader extends AutoCloseable {
    /** Stores the committed row count of each vnode whose progress may have changed. */
    void updateRowCounts(long[] rowCounts) throws SQLException;

    @Override
    void close() throws SQLException;
  }

  /** Starts to poll {@code reader}, and takes ownership of it. */
  public SinkObserver(
      ProgressReader reader, InputRows input, CommitTracker commits, int vnodeCount) {
    this.reader = reader;
    long[] rowCounts = new long[vnodeCount];
    Runnable poll =
        () -> {
          try {
            reader.updateRowCounts(rowCounts);
          } catch (SQLException e) {
            throw new CommandException(String.valueOf(e.getMessage()), e);
          }
          commits.recordCommits(System.currentTimeMillis(), input.sumBySplit(rowCounts));
        };
    polling = executor.scheduleWithFixedDelay(poll, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Throws if polling has failed. */
  public void checkPolling() {
    if (polling.isDone()) {
      Throwable failure = polling.exceptionNow();
      throw new CommandException(
          "cannot read the sink's progress: " + failure.getMessage(), failure);
    }
  }

  @Override
  public void close() throws SQLException {
    executor.close();
    reader.close();
  }
}
