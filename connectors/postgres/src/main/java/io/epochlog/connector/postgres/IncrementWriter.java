package io.epochlog.connector.postgres;

import static io.epochlog.connector.postgres.StagingTable.IS_RETRACTION;
import static io.epochlog.connector.postgres.StagingTable.ROW_INDEX;
import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.RowWriter;
import io.epochlog.connector.sql.SqlSession;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Stages rows, reduces them to one delta per key, and adds those to the target. Combined changes
 * need no reduction, unless a key is in several vnodes or the table treats different keys as equal.
 */
final class IncrementWriter implements RowWriter {
  private static final String OUT_OF_RANGE_STATE = "22003";

  /**
   * Every row passes, but the planner expects 0.5% of them from a range without statistics. It then
   * looks the keys up in the index, where it would otherwise scan the whole table in every
   * statement.
   */
  private static final String ALL_ROWS_FILTER = ROW_INDEX + " BETWEEN 0 AND " + Integer.MAX_VALUE;

  /** It holds only if each key is in the target at most once, which child tables do not ensure. */
  private static final String HAS_NEW_KEYS_SQL =
      "(SELECT count(*) FROM epochlog_change) > (SELECT count(*) FROM epochlog_updated)";

  private final Connection connection;
  private final KeyedTarget target;
  private final SqlSinkOptions options;
  private final List<ColumnMapping> columns;
  private final List<ColumnMapping> keyColumns;
  private final List<ColumnMapping> sumColumns;
  private final StagingTable staging;
  private final PartitionPruner pruner;
  private final TableGuard guard;
  private final TransactionPrologue prologue;
  private final Merge generalMerge;
  private @Nullable Merge directMerge;
  private @Nullable Merge unreducedMerge;

  /** The SQL for a staging table without retractions, and for one with them. */
  private record Merge(String insertionsSql, String changesSql) {
    Merge(Function<Boolean, String> buildSql) {
      this(buildSql.apply(false), buildSql.apply(true));
    }
  }

  /** Creates the staging table. */
  IncrementWriter(
      KeyedTarget target, SqlSinkOptions options, TableGuard guard, TransactionPrologue prologue)
      throws SQLException, SinkException {
    this.guard = guard;
    this.connection = target.connection();
    this.target = target;
    this.options = options;
    this.prologue = prologue;
    columns = target.columns();
    keyColumns = target.keyColumns();
    sumColumns = columns.stream().filter(column -> options.isSummed(column.bufferIndex())).toList();
    for (ColumnMapping column : sumColumns) {
      verifySumType(column, target.getType(column));
    }
    staging = target.createStagingTable("epochlog_staging", columns);
    generalMerge =
        new Merge(hasRetractions -> buildIncrementSql(buildDeltaQuery(hasRetractions), "true"));
    directMerge =
        new Merge(hasRetractions -> buildDirectIncrementSql(buildDeltaQuery(hasRetractions)));
    String changesQuery =
        "SELECT %s FROM %s WHERE %s ORDER BY %s"
            .formatted(
                ColumnMapping.joinNames(columns),
                staging.getName(),
                ALL_ROWS_FILTER,
                ColumnMapping.joinNames(keyColumns));
    unreducedMerge = new Merge(_ -> buildIncrementSql(changesQuery, HAS_NEW_KEYS_SQL));
    if (options.needsKeyTable(target.listInexactKeyColumns())) {
      // The rollback of a faster merge would undo the key table's changes too.
      directMerge = null;
      unreducedMerge = null;
    }
    pruner = new PartitionPruner(target, guard, staging);
    pruner.verifyPrivileges(generalMerge.changesSql());
  }

  static void verifySumType(ColumnMapping column, PostgresType type) throws SinkException {
    if (type.isFloatingPoint() || type.isText() || type.receiveFunction().equals("boolrecv")) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "column %s has type %s, which cannot hold exact sums; use numeric"
              .formatted(column.getSqlName(), column.target().typeName()),
          null);
    }
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    // A faster merge that fails where a slower one succeeds is likely to fail again.
    boolean skipsReduction = rows.isCombined() && !guard.hasChildTables() && !prologue.seemsEmpty();
    if (skipsReduction && tryMergeRows(unreducedMerge, rows, rowIndexes)) {
      return;
    }
    if (!prologue.isPlainTable() || !tryMergeRows(directMerge, rows, rowIndexes)) {
      if (!mergeRows(generalMerge, rows, rowIndexes) && options.verifiesWrites()) {
        throw RejectedRowException.createUnapplied("a trigger has skipped it by returning null");
      }
      directMerge = null;
    }
    unreducedMerge = skipsReduction ? null : unreducedMerge;
  }

  /** Returns false, with no effect, if {@code merge} does not apply or the table refuses it. */
  private boolean tryMergeRows(@Nullable Merge merge, RowBuffer rows, int[] rowIndexes)
      throws SQLException {
    if (merge == null) {
      return false;
    }
    try {
      if (mergeRows(merge, rows, rowIndexes)) {
        return true;
      }
    } catch (SQLException e) {
      if (!RowErrors.isRowError(e)) {
        throw e;
      }
    }
    Statements.executeSql(connection, "ROLLBACK TO " + SqlSession.ROWS_SAVEPOINT);
    return false;
  }

  /** Returns whether every delta was applied. */
  private boolean mergeRows(Merge merge, RowBuffer rows, int[] rowIndexes) throws SQLException {
    staging.stageRows(rows, rowIndexes);
    boolean hasRetractions = Arrays.stream(rowIndexes).anyMatch(rows::isRetraction);
    String sql = hasRetractions ? merge.changesSql() : merge.insertionsSql();
    return pruner.executeJoin(sql, PartitionPruner.WRITE_LOCK, this::executeMerge);
  }

  private boolean executeMerge(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return !statement.execute(sql + ";" + staging.takeClearSql())
          || Statements.mapRows(statement.getResultSet(), IncrementWriter::readIsApplied)
              .getFirst();
    } catch (SQLException e) {
      if (OUT_OF_RANGE_STATE.equals(e.getSQLState())) {
        // The server names no column.
        throw new RejectedRowException(
            "the sum of a column among %s, or a value computed from the row, is out of range"
                .formatted(ColumnMapping.joinNames(sumColumns)),
            e);
      }
      throw e;
    }
  }

  private static boolean readIsApplied(ResultSet result) throws SQLException {
    if (result.getBoolean(2)) {
      throw KeyedTarget.createRepeatedKeyError();
    }
    return !result.getBoolean(1);
  }

  /**
   * Inserts each key's delta, and adds it on a conflict. That also checks the table's constraints
   * against the delta, so it can fail where {@link #buildIncrementSql} succeeds. If it succeeds on
   * a plain table, the result is the same.
   */
  private String buildDirectIncrementSql(String deltaQuery) {
    return "INSERT INTO %1$s AS target (%2$s) %3$s ORDER BY %4$s ON CONFLICT (%4$s) DO UPDATE SET %5$s"
        .formatted(
            target.name(),
            ColumnMapping.joinNames(columns),
            deltaQuery,
            ColumnMapping.joinNames(keyColumns),
            buildAssignments("excluded"));
  }

  /**
   * Updates the existing keys first, because an insert would check the table's constraints against
   * the delta. The conflict clause covers a key that another reader inserts meanwhile. The join is
   * FULL because that rules out a nested loop, which takes quadratic time. The results are whether
   * a trigger has skipped a key or {@code deltaQuery} has repeated one, and whether child tables
   * repeat one.
   */
  private String buildIncrementSql(String deltaQuery, String insertCondition) {
    String keyNames = ColumnMapping.joinNames(keyColumns);
    return """
        WITH epochlog_change AS (%2$s),
        epochlog_updated AS (UPDATE %1$s target SET %4$s FROM epochlog_change WHERE %5$s RETURNING %6$s),
        epochlog_inserted AS (INSERT INTO %1$s AS target (%7$s) SELECT %11$s
          FROM epochlog_change FULL JOIN epochlog_updated target ON %5$s
          WHERE (%6$s) IS NULL AND %10$s ORDER BY %9$s
          ON CONFLICT (%3$s) DO UPDATE SET %8$s RETURNING 1)
        SELECT (SELECT count(*) FROM epochlog_change)
          > (SELECT count(*) FROM epochlog_updated) + (SELECT count(*) FROM epochlog_inserted),
          CASE WHEN (SELECT relhassubclass AND relkind = 'r' FROM pg_class WHERE oid = %12$s)
            THEN EXISTS (SELECT FROM epochlog_updated GROUP BY %13$s HAVING count(*) > 1) END
        """
        .formatted(
            target.name(),
            deltaQuery,
            keyNames,
            buildAssignments("epochlog_change"),
            target.key().buildMatch(),
            ColumnMapping.joinColumns(keyColumns, "target.%s", ", "),
            ColumnMapping.joinNames(columns),
            buildAssignments("excluded"),
            ColumnMapping.joinColumns(keyColumns, "epochlog_change.%s", ", "),
            insertCondition,
            columns.stream()
                .map(
                    column ->
                        (options.startsAtZero(column)
                                ? "coalesce(epochlog_change.%s, 0)"
                                : "epochlog_change.%s")
                            .formatted(column.getSqlName()))
                .collect(joining(", ")),
            TransactionPrologue.buildRegclass(target.name()),
            keyColumns.stream()
                .map(
                    column ->
                        column.getSqlName() + target.key().getCollateClause(column.target().name()))
                .collect(joining(", ")));
  }

  private String buildDeltaQuery(boolean hasRetractions) {
    return "SELECT %s FROM %s GROUP BY %s"
        .formatted(
            columns.stream()
                .map(column -> buildAggregate(column, hasRetractions))
                .collect(joining(", ")),
            staging.getName(),
            ColumnMapping.joinNames(keyColumns));
  }

  private String buildAggregate(ColumnMapping column, boolean hasRetractions) {
    String name = column.getSqlName();
    String aggregate;
    if (keyColumns.contains(column)) {
      aggregate = name;
    } else if (options.isSummed(column.bufferIndex())) {
      aggregate =
          hasRetractions
              ? "sum(CASE WHEN %2$s THEN -%1$s::numeric ELSE %1$s END)"
                  .formatted(name, IS_RETRACTION)
              : "sum(" + name + ")";
    } else {
      String filter = name + " IS NOT NULL";
      if (hasRetractions && !isMetadata(column)) {
        filter += " AND NOT " + IS_RETRACTION;
      }
      aggregate =
          "(array_agg(%s ORDER BY %s DESC) FILTER (WHERE %s))[1]"
              .formatted(name, ROW_INDEX, filter);
    }
    return aggregate + " AS " + column.getSqlName();
  }

  private String buildAssignments(String source) {
    return target.listValueColumns().stream()
        .map(
            column ->
                (options.isSummed(column.bufferIndex())
                        ? "%1$s = coalesce(target.%1$s + %2$s.%1$s, %2$s.%1$s, target.%1$s)"
                        : "%1$s = coalesce(%2$s.%1$s, target.%1$s)")
                    .formatted(column.getSqlName(), source))
        .collect(joining(", "));
  }

  private boolean isMetadata(ColumnMapping column) {
    return column.bufferIndex() >= options.schema().getColumnCount();
  }
}
