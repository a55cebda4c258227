package io.epochlog.connector.sql;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads what sinks have committed to a table, for the command line's checks. */
public final class CommittedSinks {
  /** Reads the shards of one sink, and creates nothing there. */
  public interface ShardReader {
    /** Opens a connection in auto-commit mode, unless the shard's database does not exist. */
    Optional<Connection> openConnection(int shardIndex) throws SQLException, SinkException;

    /** Returns no column if {@code table} is missing. */
    List<TableColumn> describeTable(Connection connection, TableName table) throws SQLException;

    /** Returns whether {@code error} says that the user may not read a table. */
    default boolean isPermissionError(SQLException error) {
      return false;
    }

    /** Implements {@link TargetHistory#tableIds} for an existing table. */
    List<String> listTableIds(Connection connection, TableName table) throws SQLException;

    /** Returns whether an existing table has a row, or may have one that the user does not see. */
    default boolean mayHaveRows(Connection connection, TableName table) throws SQLException {
      return hasRow(connection, "SELECT 1 FROM " + table);
    }

    /** Returns whether the user may not read all rows of an existing table. */
    default boolean hidesRows(Connection connection, TableName table) throws SQLException {
      return false;
    }
  }

  private static final String VNODE_COLUMN_NAME = "_vnode";
  private static final Duration SCAN_TIMEOUT = Duration.ofMinutes(30);

  private CommittedSinks() {}

  /** Fails at the first shard that this process cannot read, so that it waits only once. */
  public static TargetHistory readHistory(
      SqlSinkOptions options, List<ConnectorOptions> otherSinks, ShardReader reader)
      throws SinkException {
    Set<SinkId> ids = new HashSet<>();
    boolean hasLoggedRows = false;
    boolean mayHaveLoggedRows = false;
    Set<String> tableIds = new HashSet<>();
    for (int shardIndex = 0; shardIndex < options.shardCount(); shardIndex++) {
      try (Connection connection = reader.openConnection(shardIndex).orElse(null)) {
        if (connection == null) {
          continue;
        }
        for (TableName table : listProgressTables(options, otherSinks)) {
          if (!reader.describeTable(connection, table).isEmpty()) {
            String sql = "SELECT DISTINCT sink_id FROM " + table + " WHERE sequence_sum > 0";
            ids.addAll(
                Statements.queryRows(connection, sql, row -> SinkId.parse(row.getString(1))));
          }
        }
        TableName table = resolveTable(options, connection, reader);
        List<TableColumn> columns = reader.describeTable(connection, table);
        if (columns.isEmpty()) {
          continue;
        }
        tableIds.addAll(reader.listTableIds(connection, table));
        // A sink fills in the log position where the table has its columns. It needs no right to
        // read.
        boolean hasPositions = hasPositions(columns);
        hasLoggedRows = hasLoggedRows || (hasPositions && hasLoggedRows(table, connection, reader));
        mayHaveLoggedRows =
            mayHaveLoggedRows
                || ((!hasPositions || reader.hidesRows(connection, table))
                    && reader.mayHaveRows(connection, table));
      } catch (SQLException e) {
        throw new SinkException(SinkException.Kind.RETRYABLE, String.valueOf(e.getMessage()), e);
      }
    }
    return new TargetHistory(ids, hasLoggedRows, mayHaveLoggedRows, tableIds);
  }

  /** Implements {@link Sink#findMisplacedRow} for a table with the column {@code _vnode}. */
  public static Optional<String> findMisplacedRow(
      SqlSinkOptions options, int vnodeCount, ShardReader reader) throws SinkException {
    for (int shardIndex = 0; shardIndex < options.shardCount(); shardIndex++) {
      try (Connection connection = reader.openConnection(shardIndex).orElse(null)) {
        if (connection == null) {
          continue;
        }
        TableName table = resolveTable(options, connection, reader);
        if (!hasPositions(reader.describeTable(connection, table))) {
          continue;
        }
        VnodeRange range = new VnodeRange(0, vnodeCount).getPart(shardIndex, options.shardCount());
        String condition =
            "%1$s < %2$d OR %1$s >= %3$d".formatted(VNODE_COLUMN_NAME, range.start(), range.end());
        connection.setNetworkTimeout(Runnable::run, (int) SCAN_TIMEOUT.toMillis());
        if (hasRow(connection, "SELECT 1 FROM %s WHERE %s".formatted(table, condition))) {
          return Optional.of(
              "shard %d has rows of other shards in table %s: those with %s"
                  .formatted(shardIndex, table, condition));
        }
      } catch (SQLException e) {
        throw new SinkException(SinkException.Kind.RETRYABLE, String.valueOf(e.getMessage()), e);
      }
    }
    return Optional.empty();
  }

  private static TableName resolveTable(
      SqlSinkOptions options, Connection connection, ShardReader reader) throws SQLException {
    return reader.describeTable(connection, options.table()).isEmpty()
        ? options.table().toLowerCase()
        : options.table();
  }

  private static boolean hasPositions(List<TableColumn> columns) {
    return columns.stream().anyMatch(column -> column.name().equals(VNODE_COLUMN_NAME));
  }

  /** The progress of a table in another schema says nothing about this one. */
  private static List<TableName> listProgressTables(
      SqlSinkOptions options, List<ConnectorOptions> otherSinks) {
    Stream<@Nullable TableName> own =
        Stream.of(
            new TableName(options.table().schema(), ProgressStore.DEFAULT_TABLE_NAME),
            options.progressTable());
    Stream<@Nullable TableName> others =
        otherSinks.stream()
            .filter(other -> options.table().mayEqual(SqlSinkOptions.parseTable(other)))
            .map(SqlSinkOptions::parseProgressTable);
    return Stream.concat(own, others)
        .flatMap(table -> table == null ? Stream.empty() : Stream.of(table, table.toLowerCase()))
        .distinct()
        .toList();
  }

  static boolean hasRow(Connection connection, String query) throws SQLException {
    return !Statements.queryRows(connection, query + " LIMIT 1", row -> row.getInt(1)).isEmpty();
  }

  private static boolean hasLoggedRows(TableName table, Connection connection, ShardReader reader)
      throws SQLException {
    try {
      return hasRow(
          connection, "SELECT 1 FROM %s WHERE %s IS NOT NULL".formatted(table, VNODE_COLUMN_NAME));
    } catch (SQLException e) {
      if (reader.isPermissionError(e)) {
        return false;
      }
      throw e;
    }
  }
}
