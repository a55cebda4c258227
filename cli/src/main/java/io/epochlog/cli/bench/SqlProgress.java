package io.epochlog.cli.bench;

import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.progress.ProgressStore;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalDouble;

/** Reads a SQL sink's progress table, which must exist in every shard. */
final class SqlProgress implements SinkObserver.ProgressReader {
  private final List<Connection> connections = new ArrayList<>();
  private final PostgresMeter databaseMeter = new PostgresMeter();
  private final String progressTable;
  private final long[] shardRowCounts;

  SqlProgress(SinkDatabase database, String progressTable) throws SQLException {
    this.progressTable = progressTable;
    this.shardRowCounts = new long[database.urls().size()];
    for (String url : database.urls()) {
      connections.add(database.openConnection(url));
      if (!database.isSqlite()) {
        databaseMeter.addServer(connections.getLast());
      }
    }
  }

  /** Returns the CPU time of the sink's local PostgreSQL servers, without that of this reader. */
  OptionalDouble readDatabaseCpuSeconds() {
    return databaseMeter.readCpuSeconds();
  }

  @Override
  public void updateRowCounts(long[] rowCounts) throws SQLException {
    for (int shard = 0; shard < connections.size(); shard++) {
      Connection connection = connections.get(shard);
      String sumQuery = "SELECT sum(sequence_sum) FROM " + progressTable;
      long rowCount = Statements.queryRows(connection, sumQuery, row -> row.getLong(1)).getFirst();
      if (rowCount != shardRowCounts[shard]) {
        shardRowCounts[shard] = rowCount;
        ProgressStore.readAllProgress(connection, progressTable)
            .forEach(progress -> rowCounts[progress.vnode()] = progress.nextSequence());
      }
    }
  }

  @Override
  public void close() throws SQLException {
    for (Connection connection : connections) {
      connection.close();
    }
  }
}
