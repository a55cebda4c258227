package io.epochlog.connector.postgres.table;

import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.time.Duration;
import java.util.List;

/**
 * Runs ALTER TABLE without blocking other users for long, whose queries queue behind its lock
 * request. It waits briefly, and tries again with twice the timeout only after the transactions
 * that blocked it have ended. It outlives a sink task's connections.
 */
public final class ColumnAdder {
  private static final long INITIAL_TIMEOUT_MILLIS = 100;

  /**
   * An autovacuum worker has no role, and ends only after a wait of deadlock_timeout. If the age of
   * its table has forced it, no wait ends it. Its query would show that only to privileged roles.
   */
  private static final String HOLDERS_SQL =
      """
      SELECT virtualtransaction, pid, pid IN (SELECT pid FROM pg_stat_activity WHERE usesysid IS NULL),
        bool_or(relkind = 'r' AND (age(relfrozenxid) >= %s OR mxid_age(relminmxid) >= %s))
      FROM pg_locks JOIN pg_class ON pg_class.oid = relation
      WHERE granted AND relation IN (SELECT id FROM tree)
        AND database = (SELECT oid FROM pg_database WHERE datname = current_database())
      GROUP BY 1, 2
      """
          .formatted(
              buildMaxAgeSql("autovacuum_freeze_max_age"),
              buildMaxAgeSql("autovacuum_multixact_freeze_max_age"));

  private record LockHolder(
      String transactionId, int pid, boolean isAutovacuum, boolean preventsWraparound) {}

  private volatile List<LockHolder> blockers = List.of();
  private volatile long timeoutMillis = INITIAL_TIMEOUT_MILLIS;

  /** Executes {@code alterSql} in auto-commit mode. */
  public void alterTable(
      Connection connection, TableName table, String alterSql, Duration maxTimeout)
      throws SQLException {
    List<LockHolder> holders = readHolders(connection, table);
    if (holders.stream().anyMatch(LockHolder::preventsWraparound)) {
      throw new SQLTransientException(
          "ALTER TABLE %s ADD COLUMN waits for a vacuum that prevents wraparound (pid %s); pg_stat_progress_vacuum shows its progress"
              .formatted(
                  table,
                  holders.stream()
                      .filter(LockHolder::preventsWraparound)
                      .map(LockHolder::pid)
                      .toList()));
    }
    List<LockHolder> remaining = holders.stream().filter(blockers::contains).toList();
    if (!remaining.stream().allMatch(LockHolder::isAutovacuum)) {
      throw createBlockedError(table, remaining);
    }
    long maxMillis = maxTimeout.toMillis();
    long shortMillis = Math.min(timeoutMillis, maxMillis);
    long waitMillis = remaining.isEmpty() ? shortMillis : maxMillis;
    try {
      // The two statements are one implicit transaction.
      Statements.executeSql(
          connection,
          "SELECT set_config('lock_timeout', '%d', true); %s".formatted(waitMillis, alterSql));
    } catch (SQLException e) {
      if (!ServerErrors.LOCK_TIMEOUT_STATE.equals(e.getSQLState())) {
        throw e;
      }
      timeoutMillis = 2 * shortMillis;
      blockers = readHolders(connection, table);
      throw createBlockedError(table, blockers);
    }
  }

  private static List<LockHolder> readHolders(Connection connection, TableName table)
      throws SQLException {
    return Statements.queryRows(
        connection,
        Relation.buildTreeSql(List.of(table)) + HOLDERS_SQL,
        row ->
            new LockHolder(
                row.getString(1),
                row.getInt(2),
                row.getBoolean(3),
                row.getBoolean(3) && row.getBoolean(4)));
  }

  /** A table's option can only lower the server's {@code setting}. */
  private static String buildMaxAgeSql(String setting) {
    return "least(current_setting('%1$s')::integer, (SELECT option_value::integer FROM pg_options_to_table(reloptions) WHERE option_name = '%1$s'))"
        .formatted(setting);
  }

  private static SQLException createBlockedError(TableName table, List<LockHolder> holders) {
    return new SQLTransientException(
        "ALTER TABLE %s ADD COLUMN waits for the transactions that use the table to end (pid %s)"
            .formatted(table, holders.stream().map(LockHolder::pid).toList()));
  }
}
