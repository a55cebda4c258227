package io.epochlog.connector.postgres.write;

import io.epochlog.connector.postgres.copy.StagingTable;
import io.epochlog.connector.postgres.table.Relation;
import io.epochlog.connector.postgres.table.ServerErrors;
import io.epochlog.connector.postgres.table.TableGuard;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.postgres.table.UniqueKey;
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

  /** Follows a join on {@link UniqueKey#buildNullMatch}, and marks where its constants go. */
  static final String NULL_MATCH_MARKER = " /* null groups */";

  /** LOCK TABLE is also refused to a role that has privileges only on columns. */
  private static final Set<String> REFUSED_LOCK_STATES =
      Set.of(ServerErrors.LOCK_TIMEOUT_STATE, "42501");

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
    String prunedSql = sql.replace(match, match + buildPartitionFilter(/* matchesNulls= */ false));
    if (sql.contains(NULL_MATCH_MARKER)) {
      prunedSql =
          prunedSql.replace(NULL_MATCH_MARKER, buildPartitionFilter(/* matchesNulls= */ true));
    }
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
  private String buildPartitionFilter(boolean matchesNulls) throws SQLException {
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
        String nullMatch =
            matchesNulls && hasStagedNull(column)
                ? " OR target.%s IS NULL".formatted(column.getSqlName())
                : "";
        buildValueMatch(column, part)
            .ifPresent(match -> filter.append(" AND (" + match + nullMatch + ")"));
      }
    }
    return filter.toString();
  }

  private boolean hasStagedNull(ColumnMapping column) throws SQLException {
    return Statements.hasRow(
        target.connection(),
        "SELECT FROM %s WHERE %s IS NULL".formatted(staging.getName(), column.getSqlName()));
  }

  /**
   * Returns a comparison with the staged values that are not null, unless their literal would be
   * inexact, as under a low extra_float_digits. Without any, it selects the partition of null,
   * since the server prunes nothing for a constant condition.
   */
  private Optional<String> buildValueMatch(ColumnMapping column, UniqueKey.Part part)
      throws SQLException {
    String type = target.getType(column).unmodifiedName() + "[]";
    String sql =
        """
        SELECT list::text FROM (SELECT array_agg(DISTINCT %1$s) AS list FROM %2$s WHERE num_nulls(%1$s) = 0) staged
        WHERE list::text::%3$s IS NOT DISTINCT FROM list
        """
            .formatted(column.getSqlName(), staging.getName(), type);
    return Statements.queryRows(
            target.connection(),
            sql,
            row ->
                row.getString(1) == null
                    ? "target.%s IS NULL".formatted(column.getSqlName())
                    : "target.%s %s ANY (%s::%s%s)"
                        .formatted(
                            column.getSqlName(),
                            part.operator(),
                            TransactionPrologue.quoteLiteral(row.getString(1)),
                            type,
                            part.collateClause()))
        .stream()
        .findFirst();
  }
}
