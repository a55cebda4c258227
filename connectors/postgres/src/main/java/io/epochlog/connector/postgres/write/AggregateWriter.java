package io.epochlog.connector.postgres.write;

import static io.epochlog.connector.postgres.copy.StagingTable.ROW_INDEX;
import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.postgres.copy.StagingTable;
import io.epochlog.connector.postgres.table.TableGuard;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.SqlSession;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stages the rows that {@link ArrayWriter} does not write, reduces them to one partial aggregate
 * per key, and merges those into the target. Combined changes need no reduction, unless a key is in
 * several vnodes or the table treats different keys as equal.
 */
public final class AggregateWriter implements KeyedWriter {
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

  /** An array element costs the server more than a copied field, so wider rows are staged. */
  private static final int MAX_ARRAY_COLUMN_COUNT = 64;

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
  private final MergeExpressions expressions;
  private final @Nullable PostgresPositionColumns positions;
  private final ArrayWriter arrayWriter;
  private final Merge generalMerge;
  private @Nullable Merge directMerge;
  private @Nullable Merge unreducedMerge;

  /** A statement that merges the staged rows. */
  private interface Merge {
    String buildSql(boolean hasRetractions);
  }

  /** Creates the staging table. */
  public AggregateWriter(
      KeyedTarget target,
      SqlSinkOptions options,
      TableGuard guard,
      TransactionPrologue prologue,
      boolean writesOtherTable)
      throws SQLException, SinkException {
    this.guard = guard;
    this.connection = target.connection();
    this.target = target;
    this.options = options;
    this.prologue = prologue;
    columns = target.columns();
    keyColumns = target.keyColumns();
    sumColumns = columns.stream().filter(column -> options.isSummed(column.bufferIndex())).toList();
    for (ColumnMapping column : columns) {
      MergeExpressions.verifyType(column, target.getType(column), options);
    }
    expressions = new MergeExpressions(target, options, PostgresConnections.storesUtf8(connection));
    arrayWriter =
        new ArrayWriter(
            target,
            options.schema(),
            guard,
            prologue,
            expressions.buildAssignments("epochlog_change"),
            expressions.buildInitialValues(),
            MAX_ARRAY_COLUMN_COUNT);
    staging = target.createStagingTable("epochlog_staging", columns);
    positions =
        PositionColumns.Names.findNames(columns, options)
            .filter(_ -> target.listNullableKeyColumns(options).isEmpty())
            .map(names -> new PostgresPositionColumns(target, guard, staging, names))
            .orElse(null);
    generalMerge = hasRetractions -> buildMergeSql(buildDeltaQuery(hasRetractions), "true");
    directMerge = hasRetractions -> buildDirectMergeSql(buildDeltaQuery(hasRetractions));
    String changesQuery =
        "SELECT %s FROM %s WHERE %s ORDER BY %s"
            .formatted(
                ColumnMapping.joinNames(columns),
                staging.getName(),
                ALL_ROWS_FILTER,
                ColumnMapping.joinNames(keyColumns));
    unreducedMerge =
        target.listNullableKeyColumns(options).isEmpty()
            ? _ -> buildMergeSql(changesQuery, HAS_NEW_KEYS_SQL)
            : null;
    if (writesOtherTable) {
      // The rollback of a faster merge would undo the changes of the key or position table too.
      directMerge = null;
      unreducedMerge = null;
    }
    pruner = new PartitionPruner(target, guard, staging);
    pruner.verifyPrivileges(generalMerge.buildSql(/* hasRetractions= */ true));
  }

  @Override
  public Optional<PositionColumns> findPositionColumns() {
    return Optional.ofNullable(positions);
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    int[] stagedRows = Arrays.stream(rowIndexes).filter(row -> hasNullKey(rows, row)).toArray();
    if (Arrays.stream(rowIndexes).anyMatch(rows::isRetraction)
        || !arrayWriter.tryWriteRows(
            rows,
            Arrays.stream(rowIndexes).filter(row -> !hasNullKey(rows, row)).toArray(),
            buildPositionCheck("epochlog_change", target.key().buildMatch()))) {
      stagedRows = rowIndexes;
    }
    if (stagedRows.length == rowIndexes.length) {
      writeStagedRows(rows, rowIndexes);
    } else if (stagedRows.length > 0) {
      // The rollback of a faster merge would undo the other rows too.
      mergeRows(generalMerge, rows, stagedRows);
    }
  }

  private boolean hasNullKey(RowBuffer rows, int row) {
    for (ColumnMapping column : keyColumns) {
      if (rows.getColumn(column.bufferIndex()).isNull(row)) {
        return true;
      }
    }
    return false;
  }

  private void writeStagedRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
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
    String sql = merge.buildSql(hasRetractions);
    return pruner.executeJoin(sql, PartitionPruner.WRITE_LOCK, this::executeMerge);
  }

  private boolean executeMerge(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      return !statement.execute(sql + ";" + staging.takeClearSql())
          || Statements.mapRows(statement.getResultSet(), AggregateWriter::readIsApplied)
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
   * against the delta, so it can fail where {@link #buildMergeSql} succeeds. If it succeeds on a
   * plain table, the result is the same.
   */
  private String buildDirectMergeSql(String deltaQuery) {
    return "INSERT INTO %s AS target (%s) SELECT %s FROM (%s) epochlog_change ORDER BY %s %s"
        .formatted(
            target.name(),
            ColumnMapping.joinNames(columns),
            expressions.buildInitialValues(),
            deltaQuery,
            ColumnMapping.joinColumns(keyColumns, "epochlog_change.%s", ", "),
            buildConflictClause());
  }

  /**
   * Updates the existing keys first, because an insert would check the table's constraints against
   * the delta. The conflict clause covers a key that another reader inserts meanwhile. The join is
   * FULL because that rules out a nested loop, which takes quadratic time. The results are whether
   * a trigger has skipped a key or {@code deltaQuery} has repeated one, and whether child tables
   * repeat one.
   */
  private String buildMergeSql(String deltaQuery, String insertCondition) {
    String match = target.key().buildMatch();
    List<String> nullableNames =
        ColumnMapping.listTargetNames(target.listNullableKeyColumns(options));
    String updateSql =
        "UPDATE %s target SET %s FROM epochlog_change WHERE "
            .formatted(target.name(), expressions.buildAssignments("epochlog_change"));
    String nullUpdateSql = "SELECT WHERE false";
    String newKeyCondition = insertCondition;
    if (!nullableNames.isEmpty()) {
      String nullMatch = target.key().buildNullMatch(nullableNames);
      nullUpdateSql =
          updateSql + nullMatch + PartitionPruner.NULL_MATCH_MARKER + " RETURNING " + ROW_INDEX;
      newKeyCondition =
          "epochlog_change.%1$s NOT IN (SELECT %1$s FROM epochlog_null_updated)"
              .formatted(ROW_INDEX);
    }
    return """
        WITH epochlog_change AS (%2$s),
        epochlog_updated AS (%4$s RETURNING %6$s),
        epochlog_null_updated AS (%3$s),
        epochlog_inserted AS (INSERT INTO %1$s AS target (%7$s) SELECT %11$s
          FROM epochlog_change FULL JOIN epochlog_updated target ON %5$s
          WHERE num_nonnulls(%6$s) = 0 AND %10$s ORDER BY %9$s %8$s RETURNING 1)
        SELECT (SELECT count(*) FROM epochlog_change) > (SELECT count(*) FROM epochlog_updated)
            + (SELECT count(*) FROM epochlog_null_updated) + (SELECT count(*) FROM epochlog_inserted),
          CASE WHEN (SELECT relhassubclass AND relkind = 'r' FROM pg_class WHERE oid = %12$s)
            THEN EXISTS (SELECT FROM epochlog_updated GROUP BY %13$s HAVING count(*) > 1) END
        """
        .formatted(
            target.name(),
            deltaQuery,
            nullUpdateSql,
            updateSql + match + " AND " + buildPositionCheck("epochlog_change", match),
            match,
            ColumnMapping.joinColumns(keyColumns, "target.%s", ", "),
            ColumnMapping.joinNames(columns),
            buildConflictClause(),
            ColumnMapping.joinColumns(keyColumns, "epochlog_change.%s", ", "),
            newKeyCondition,
            expressions.buildInitialValues(),
            TransactionPrologue.buildRegclass(target.name()),
            keyColumns.stream()
                .map(
                    column ->
                        column.getSqlName() + target.key().getCollateClause(column.target().name()))
                .collect(joining(", ")));
  }

  private String buildDeltaQuery(boolean hasRetractions) {
    return "SELECT %1$s, max(%2$s) AS %2$s FROM %3$s GROUP BY %4$s"
        .formatted(
            expressions.buildReductions(hasRetractions),
            ROW_INDEX,
            staging.getName(),
            ColumnMapping.joinNames(keyColumns));
  }

  private String buildConflictClause() {
    return "ON CONFLICT (%s) DO UPDATE SET %s WHERE %s"
        .formatted(
            ColumnMapping.joinNames(keyColumns),
            expressions.buildAssignments("excluded"),
            buildPositionCheck("excluded", "true"));
  }

  private String buildPositionCheck(String source, String keyMatch) {
    return positions == null ? "true" : positions.buildCheck(source, keyMatch);
  }
}
