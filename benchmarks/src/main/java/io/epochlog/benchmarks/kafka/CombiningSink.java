package io.epochlog.benchmarks.kafka;

import com.google.common.collect.Lists;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.RowBatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;

/** Combines feature rows by key, and commits the changes and the offsets in one transaction. */
final class CombiningSink implements ConsumerSink {
  /** SQLite has one writer, and its own waiting is neither prompt nor fair. */
  private static final Semaphore SQLITE_WRITE_PERMIT = new Semaphore(1, true);

  private static final int STATEMENT_KEY_COUNT = 20_000;

  /** The order of the primary key in both databases. */
  private static final Comparator<Change> INDEX_ORDER =
      (first, second) ->
          Long.compareUnsigned(
              first.token.getMostSignificantBits(), second.token.getMostSignificantBits());

  private final KeyedTables tables;
  private final Connection connection;
  private final Semaphore writePermit;
  private final Map<UUID, Change> changes = new HashMap<>();

  private static final class Change {
    final UUID token;
    long eventCount;
    long amountCents;
    long eventMicros;

    Change(UUID token) {
      this.token = token;
    }
  }

  CombiningSink(KeyedTables tables, Connection connection) throws SQLException {
    this.tables = tables;
    this.connection = connection;
    writePermit = tables.isSqlite() ? SQLITE_WRITE_PERMIT : new Semaphore(1);
    if (tables.isSqlite()) {
      Statements.executeSql(connection, "PRAGMA cache_size = -262144");
    }
    connection.setAutoCommit(false);
  }

  @Override
  public long readOffset(int partition) throws SQLException {
    List<Long> offsets =
        Statements.queryRows(
            connection,
            "SELECT next_offset FROM " + tables.offsetTable() + " WHERE partition_index = ?",
            row -> row.getLong(1),
            partition);
    connection.commit();
    return offsets.isEmpty() ? 0 : offsets.getFirst();
  }

  @Override
  public void addRows(RowBatch rows) {
    ColumnVector tokens = rows.getColumn(0);
    long[] eventCounts = rows.getColumn(1).getLongVector(0);
    long[] amounts = rows.getColumn(2).getLongVector(0);
    long[] eventTimes = rows.getColumn(3).getLongVector(0);
    boolean isIncrement = tables.mode() == WriteMode.INCREMENT;
    for (int row = 0; row < rows.getRowCount(); row++) {
      Change change =
          changes.computeIfAbsent(
              new UUID(tokens.getLongVector(0)[row], tokens.getLongVector(1)[row]), Change::new);
      change.eventCount = eventCounts[row] + (isIncrement ? change.eventCount : 0);
      change.amountCents = amounts[row] + (isIncrement ? change.amountCents : 0);
      change.eventMicros = eventTimes[row];
    }
  }

  @Override
  public void commitRows(Map<Integer, Long> nextOffsets) throws SQLException {
    List<Change> sortedChanges = changes.values().stream().sorted(INDEX_ORDER).toList();
    changes.clear();
    writePermit.acquireUninterruptibly();
    try {
      for (List<Change> batch : Lists.partition(sortedChanges, STATEMENT_KEY_COUNT)) {
        applyChanges(batch);
      }
      Statements.executeBatch(
          connection,
          "INSERT INTO "
              + tables.offsetTable()
              + " VALUES (?, ?) ON CONFLICT (partition_index)"
              + " DO UPDATE SET next_offset = excluded.next_offset",
          List.copyOf(nextOffsets.entrySet()),
          (statement, offset) ->
              Statements.bindParameters(statement, offset.getKey(), offset.getValue()));
      connection.commit();
    } finally {
      writePermit.release();
    }
  }

  @Override
  public void finishRun(Consumer<ClientEvent> events) throws SQLException {
    connection.close();
  }

  private void applyChanges(List<Change> batch) throws SQLException {
    if (tables.isSqlite()) {
      Statements.executeBatch(
          connection,
          tables.formatChangeSql(),
          batch,
          (statement, change) ->
              Statements.bindParameters(
                  statement,
                  change.token.toString(),
                  change.eventCount,
                  change.amountCents,
                  Instant.EPOCH.plus(change.eventMicros, ChronoUnit.MICROS).toString()));
    } else {
      Statements.executeUpdate(
          connection,
          tables.formatChangeSql(),
          connection.createArrayOf("uuid", batch.stream().map(change -> change.token).toArray()),
          batch.stream().mapToLong(change -> change.eventCount).toArray(),
          batch.stream().mapToLong(change -> change.amountCents).toArray(),
          batch.stream().mapToLong(change -> change.eventMicros).toArray());
    }
  }
}
