package io.epochlog.cli.bench;

import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.connector.sql.ProgressStore;
import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Polls the sink's own progress table, so that no figure depends on what the cluster says of it.
 */
final class SinkObserver implements AutoCloseable {
  /** The resolution of freshness and of the catch-up time. */
  private static final long POLL_INTERVAL_MILLIS = 5;

  private final List<Connection> connections = new ArrayList<>();
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();
  private final String progressTable;
  private final InputRows input;
  private final PostgresMeter databaseMeter = new PostgresMeter();
  private final CommitTracker commits;
  private final long[] rowCounts;
  private final long[] shardRowCounts;
  private final Future<?> polling;

  /** Starts to poll. The table must exist in every shard. */
  SinkObserver(
      SinkDatabase database,
      String progressTable,
      InputRows input,
      CommitTracker commits,
      int vnodeCount)
      throws SQLException {
    this.progressTable = progressTable;
    this.input = input;
    this.commits = commits;
    this.rowCounts = new long[vnodeCount];
    this.shardRowCounts = new long[database.urls().size()];
    for (String url : database.urls()) {
      connections.add(database.openConnection(url));
      if (!database.isSqlite()) {
        databaseMeter.addServer(connections.getLast());
      }
    }
    polling =
        executor.scheduleWithFixedDelay(
            this::pollShards, 0, POLL_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the CPU time of the sink's local PostgreSQL servers, without that of this polling. */
  OptionalDouble readDatabaseCpuSeconds() {
    return databaseMeter.readCpuSeconds();
  }

  /** Throws if polling has failed. */
  void checkPolling() {
    if (polling.isDone()) {
      Throwable failure = polling.exceptionNow();
      throw new CommandException(
          "cannot read the sink's progress: " + failure.getMessage(), failure);
    }
  }

  @Override
  public void close() throws SQLException {
    executor.close();
    for (Connection connection : connections) {
      connection.close();
    }
  }

  private void pollShards() {
    try {
      for (int shard = 0; shard < connections.size(); shard++) {
        Connection connection = connections.get(shard);
        String sumQuery = "SELECT sum(sequence_sum) FROM " + progressTable;
        long rowCount =
            Statements.queryRows(connection, sumQuery, row -> row.getLong(1)).getFirst();
        if (rowCount != shardRowCounts[shard]) {
          shardRowCounts[shard] = rowCount;
          ProgressStore.readAllProgress(connection, progressTable)
              .forEach(progress -> rowCounts[progress.vnode()] = progress.nextSequence());
        }
      }
    } catch (SQLException e) {
      throw new CommandException(String.valueOf(e.getMessage()), e);
    }
    commits.recordCommits(System.currentTimeMillis(), input.sumBySplit(rowCounts));
  }
}
