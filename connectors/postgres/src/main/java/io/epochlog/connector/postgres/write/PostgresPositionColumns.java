package io.epochlog.connector.postgres.write;

import static io.epochlog.connector.postgres.copy.StagingTable.IS_RETRACTION;
import static io.epochlog.connector.postgres.copy.StagingTable.ROW_INDEX;
import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.KeyOrderRule.EpochRange;
import io.epochlog.client.connector.KeyPosition;
import io.epochlog.connector.postgres.copy.StagingTable;
import io.epochlog.connector.postgres.table.ServerErrors;
import io.epochlog.connector.postgres.table.TableGuard;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.RowWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Adds the comparison of positions to the statements of an {@link UpsertWriter}. */
final class PostgresPositionColumns implements PositionColumns {
  /** SQL has no RAISE, so a statement fails by casting this text, which the error quotes. */
  private static final String CONFLICT_MARKER = "epochlog: the key has a row of vnode ";

  private static final int MAX_SCAN_TIMEOUT_MILLIS = 5000;

  private final Connection connection;
  private final KeyedTarget target;
  private final TableGuard guard;
  private final StagingTable staging;
  private final Names names;

  /** Null outside {@link #tryWriteRows}. */
  private @Nullable EpochRange checkedEpochs;

  private boolean insertsPlaceholders;

  PostgresPositionColumns(KeyedTarget target, TableGuard guard, StagingTable staging, Names names) {
    connection = target.connection();
    this.target = target;
    this.guard = guard;
    this.staging = staging;
    this.names = names;
  }

  /**
   * Returns a condition that is true, or fails the statement.
   *
   * @param source the alias of the new row
   * @param keyMatch is repeated here, because the server evaluates conditions in any order
   */
  String buildCheck(String source, String keyMatch) {
    return checkedEpochs == null
        ? "true"
        : """
        CASE WHEN target.%1$s <> %3$s.%1$s AND target.%2$s BETWEEN %4$s AND %5$s AND %6$s
          THEN ('%7$s' || target.%1$s)::boolean ELSE true END
        """
            .formatted(
                names.vnode(),
                names.epoch(),
                source,
                checkedEpochs.first(),
                checkedEpochs.last(),
                keyMatch,
                CONFLICT_MARKER);
  }

  /**
   * Returns the SQL that precedes the staged deletes. It inserts each absent key, so that the
   * unique index makes a concurrent insert of that key wait for this transaction, or the reverse.
   */
  String buildLockSql() {
    return insertsPlaceholders
        ? "INSERT INTO %1$s (%2$s) SELECT %2$s FROM %3$s WHERE %4$s ON CONFLICT (%2$s) DO NOTHING;"
            .formatted(
                target.name(),
                ColumnMapping.joinNames(target.keyColumns()),
                staging.getName(),
                IS_RETRACTION)
        : "";
  }

  @Override
  public OptionalLong readMaxEpoch() throws SQLException {
    int timeoutMillis = Math.clamp(connection.getNetworkTimeout() / 2, 1, MAX_SCAN_TIMEOUT_MILLIS);
    connection.setAutoCommit(false);
    OptionalLong maxEpoch = OptionalLong.empty();
    try {
      Statements.executeSql(connection, "SET LOCAL statement_timeout = " + timeoutMillis);
      String sql = "SELECT max(%s) FROM %s".formatted(names.epoch(), target.name());
      maxEpoch =
          OptionalLong.of(Statements.queryRows(connection, sql, row -> row.getLong(1)).getFirst());
    } catch (SQLException e) {
      if (!ServerErrors.CANCELED_STATE.equals(e.getSQLState())
          && !ServerErrors.LOCK_TIMEOUT_STATE.equals(e.getSQLState())) {
        throw e;
      }
    }
    connection.rollback();
    connection.setAutoCommit(true);
    return maxEpoch;
  }

  @Override
  public boolean storesEveryPosition() {
    return !guard.maySkipRows();
  }

  /**
   * Checks that nothing refuses or observes a row that has only a key, and that its own transaction
   * deletes. The creation of a replication slot waits for open transactions.
   */
  @Override
  public boolean canLockAbsentKeys() throws SQLException {
    // Names are literals, because the server plans a query with parameters anew.
    String sql =
        """
      SELECT NOT (EXISTS (SELECT FROM pg_constraint WHERE conrelid = id AND contype IN ('c', 'x'))
        OR EXISTS (SELECT FROM pg_attribute JOIN pg_type ON pg_type.oid = atttypid
          WHERE attrelid = id AND attnum > 0 AND attname NOT IN (%s)
            AND (attnotnull OR atthasdef OR typtype = 'd'))
        OR (SELECT count(*) > 1 FROM pg_index WHERE indrelid = id
          AND (indisunique OR indexprs IS NOT NULL OR indpred IS NOT NULL))
        OR EXISTS (SELECT FROM pg_replication_slots WHERE database = current_database()))
      FROM %s id
      """
            .formatted(
                ColumnMapping.listTargetNames(target.keyColumns()).stream()
                    .map(TransactionPrologue::quoteLiteral)
                    .collect(joining(", ")),
                TransactionPrologue.buildRegclass(target.name()));
    return guard.isPlainTable()
        && Statements.queryRows(connection, sql, row -> row.getBoolean(1)).getFirst();
  }

  @Override
  public boolean tryWriteRows(
      RowWriter writer,
      RowBuffer rows,
      int[] rowIndexes,
      EpochRange epochs,
      boolean locksAbsentKeys)
      throws SQLException {
    checkedEpochs = epochs;
    insertsPlaceholders = locksAbsentKeys;
    try {
      writer.writeRows(rows, rowIndexes);
      return true;
    } catch (SQLException e) {
      if (String.valueOf(e.getMessage()).contains(CONFLICT_MARKER)) {
        return false;
      }
      throw e;
    } finally {
      checkedEpochs = null;
      insertsPlaceholders = false;
    }
  }

  @Override
  public Map<Integer, KeyPosition> readPositions(RowBuffer rows, int[] rowIndexes)
      throws SQLException {
    staging.stageRows(rows, rowIndexes);
    Map<Integer, KeyPosition> positions = new HashMap<>();
    Statements.visitRows(
        connection,
        """
        SELECT %1$s, stored.* FROM %2$s epochlog_change, LATERAL (
          SELECT target.%3$s, target.%4$s FROM %5$s target WHERE %6$s AND target.%3$s IS NOT NULL LIMIT 1) stored
        """
            .formatted(
                ROW_INDEX,
                staging.getName(),
                names.vnode(),
                names.epoch(),
                target.name(),
                target.key().buildMatch()),
        row -> positions.put(row.getInt(1), new KeyPosition(row.getInt(2), row.getLong(3))));
    Statements.executeSql(connection, staging.takeClearSql());
    return positions;
  }
}
