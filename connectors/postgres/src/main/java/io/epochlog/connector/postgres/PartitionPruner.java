package io.epochlog.connector.postgres;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.Statements;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Keeps a join of the staging table with a partitioned target from waiting for a partition that has
 * none of the staged keys. The server locks every partition unless constants exclude it at planning
 * time. Such constants make worse plans, so they are added only while another session locks a
 * partition.
 */
record PartitionPruner(KeyedTarget target, TableGuard guard, StagingTable staging) {
  static final String READ_LOCK = "ACCESS SHARE";
  static final String WRITE_LOCK = "ROW EXCLUSIVE";

  /** LOCK TABLE is also refused to a role that has privileges only on columns. */
  private static final Set<String> REFUSED_LOCK_STATES =
      Set.of(PostgresSession.LOCK_TIMEOUT_STATE, "42501");

  private static final String PARTITION_COLUMNS_SQL =
      """
      SELECT attname FROM tree JOIN pg_partitioned_table ON partrelid = id
      JOIN pg_attribute ON attrelid = id AND attnum = ANY (partattrs::int2[])
      """;

  /** Executes SQL in the open transaction. */
  interface SqlExecutor<T> {
    T executeSql(String sql) throws SQLException;
  }

  /**
   * Throws if the role lacks a privilege for {@code sql}. It fires no trigger, and locks no
   * partition.
   */
  void verifyPrivileges(String sql) throws SQLException {
    String scannedTable = " " + target.name() + " target";
    Statements.executeSql(
        target.connection(), "EXPLAIN " + sql.replace(scannedTable, " ONLY" + scannedTable));
  }

  /**
   * Executes {@code sql}, which joins on {@link UniqueKey#buildMatch} and takes locks of {@code
   * lockMode}.
   */
  <T> T executeJoin(String sql, String lockMode, SqlExecutor<T> executor) throws SQLException {
    String match = target.key().buildMatch();
    if (!guard.hasTargetKind(Relation.PARTITIONED_TABLE)
        || !sql.contains(match)
        || tryLockPartitions(lockMode)) {
      return executor.executeSql(sql);
    }
    String prunedSql = sql.replace(match, match + buildPartitionFilter());
    // For values that its statistics lack, the planner would scan the staged rows once for each
    // stored row.
    Statements.executeSql(target.connection(), "SET LOCAL enable_nestloop = off");
    T result = executor.executeSql(prunedSql);
    Statements.executeSql(target.connection(), "SET LOCAL enable_nestloop TO DEFAULT");
    return result;
  }

  private boolean tryLockPartitions(String lockMode) throws SQLException {
    try {
      Statements.executeSql(
          target.connection(),
          "SAVEPOINT epochlog_lock; LOCK TABLE %s IN %s MODE NOWAIT; RELEASE epochlog_lock"
              .formatted(target.name(), lockMode));
      return true;
    } catch (SQLException failure) {
      if (!REFUSED_LOCK_STATES.contains(String.valueOf(failure.getSQLState()))) {
        throw failure;
      }
      Statements.executeSql(
          target.connection(), "ROLLBACK TO epochlog_lock; RELEASE epochlog_lock");
      return false;
    }
  }

  /**
   * Returns conditions that every staged key meets. A unique index has all partitioning columns.
   */
  private String buildPartitionFilter() throws SQLException {
    List<String> columnNames =
        Statements.queryRows(
            target.connection(),
            Relation.buildTreeSql(List.of(target.name())) + PARTITION_COLUMNS_SQL,
            row -> row.getString(1));
    StringBuilder filter = new StringBuilder();
    for (int index = 0; index < target.keyColumns().size(); index++) {
      ColumnMapping column = target.keyColumns().get(index);
      UniqueKey.Part part = target.key().parts().get(index);
      if (columnNames.contains(part.name())) {
        readStagedValues(column)
            .ifPresent(
                values ->
                    filter.append(
                        " AND target.%s %s ANY (%s%s)"
                            .formatted(
                                column.getSqlName(),
                                part.operator(),
                                values,
                                part.collateClause())));
      }
    }
    return filter.toString();
  }

  /** Returns an array literal, unless it would be inexact, as under a low extra_float_digits. */
  private Optional<String> readStagedValues(ColumnMapping column) throws SQLException {
    String type = target.getType(column).unmodifiedName() + "[]";
    String sql =
        "SELECT list::text FROM (SELECT array_agg(DISTINCT %s) AS list FROM %s) staged WHERE list::text::%s = list"
            .formatted(column.getSqlName(), staging.getName(), type);
    return Statements.queryRows(
            target.connection(),
            sql,
            row -> TransactionPrologue.quoteLiteral(row.getString(1)) + "::" + type)
        .stream()
        .findFirst();
  }
}
