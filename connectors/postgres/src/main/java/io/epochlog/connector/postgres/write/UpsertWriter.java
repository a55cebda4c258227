package io.epochlog.connector.postgres.write;

import static io.epochlog.connector.postgres.copy.StagingTable.IS_RETRACTION;
import static io.epochlog.connector.postgres.copy.StagingTable.ROW_INDEX;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.copy.StagingTable;
import io.epochlog.connector.postgres.table.Relation;
import io.epochlog.connector.postgres.table.TableGuard;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.RowWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Stages rows, deletes each retracted key, and upserts each key's last row. A key that is inserted
 * again is deleted too, so that the table's other columns end up the same wherever the batch
 * boundaries fall.
 */
public final class UpsertWriter implements KeyedWriter {
  /**
   * Finds the insert triggers that an update may not run in the same way. The bits of tgtype are 1
   * for each row, 2 for BEFORE, 4 for INSERT and 16 for UPDATE.
   */
  private static final String INSERT_ONLY_TRIGGERS_SQL =
      """
      SELECT FROM pg_trigger JOIN pg_proc ON pg_proc.oid = tgfoid
      WHERE tgrelid IN (SELECT id FROM tree) AND tgenabled <> 'D' AND tgtype & 3 = 3
      GROUP BY tgrelid, tgfoid, tgargs
      HAVING bool_or(tgtype & 4 = 4) AND NOT bool_or(tgtype & 16 = 16 AND tgattr::text = '' AND tgqual IS NULL
        AND prolang = (SELECT oid FROM pg_language WHERE lanname = 'plpgsql') AND prosrc !~* '[[:<:]](tg_op|old)[[:>:]]')
      """;

  /** An array element costs the server more than a copied field, so wider rows are staged. */
  private static final int MAX_ARRAY_COLUMN_COUNT = 16;

  private final Connection connection;
  private final KeyedTarget target;
  private final SqlSinkOptions options;
  private final TableGuard guard;
  private final StagingTable staging;
  private final PartitionPruner pruner;
  private final ArrayWriter arrayWriter;
  private final @Nullable PostgresPositionColumns positions;

  public UpsertWriter(
      KeyedTarget target, SqlSinkOptions options, TableGuard guard, TransactionPrologue prologue)
      throws SQLException, SinkException {
    this.connection = target.connection();
    this.target = target;
    this.options = options;
    this.guard = guard;
    rejectTextVersion();
    staging = target.createStagingTable("epochlog_staging", target.columns());
    positions =
        PositionColumns.Names.findNames(target.columns(), options)
            .map(names -> new PostgresPositionColumns(target, guard, staging, names))
            .orElse(null);
    arrayWriter =
        new ArrayWriter(
            target,
            options.schema(),
            guard,
            prologue,
            buildAssignments(),
            ColumnMapping.joinNames(target.columns()),
            MAX_ARRAY_COLUMN_COUNT);
    pruner = new PartitionPruner(target, guard, staging);
    pruner.verifyPrivileges(buildDeleteSql());
    pruner.verifyPrivileges(buildInsertSql(buildLastRowsQuery()));
  }

  @Override
  public Optional<PositionColumns> findPositionColumns() {
    return Optional.ofNullable(positions);
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    String upsertSql = buildInsertSql(buildLastRowsQuery());
    int[] upserts = Arrays.stream(rowIndexes).filter(row -> !rows.isRetraction(row)).toArray();
    if (upserts.length < rowIndexes.length) {
      if (!arrayWriter.mayWriteRows(rows, upserts)
          || KeySorter.sortDistinctKeys(rows, rowIndexes, target.keyColumns()).isEmpty()) {
        writeRows(rows, rowIndexes, upsertSql);
        return;
      }
      writeRows(rows, Arrays.stream(rowIndexes).filter(rows::isRetraction).toArray(), upsertSql);
    }
    if (!arrayWriter.tryWriteRows(rows, upserts, buildOrderCondition("epochlog_change"))) {
      writeRows(rows, upserts, upsertSql);
    }
  }

  /**
   * ON CONFLICT checks the row that it would insert, with defaults in the other columns, before it
   * finds the key.
   */
  @Override
  public Optional<RowWriter> findFallback(SQLException error) {
    if (!RowErrors.isValueError(error)) {
      return Optional.empty();
    }
    RowWriter updates = (rows, rowIndexes) -> writeRows(rows, rowIndexes, buildUpdateFirstSql());
    RowWriter trial =
        RowWriter.createTrialWriter(
            updates,
            error,
            "let that trigger fire on UPDATE too, without a column list, WHEN, TG_OP or OLD");
    return Optional.of(
        (rows, rowIndexes) -> {
          if (!hasInsertOnlyTrigger()) {
            updates.writeRows(rows, rowIndexes);
          } else if (RowErrors.mayConcernDefaults(target, error)) {
            trial.writeRows(rows, rowIndexes);
          } else {
            // The trial would pass if the trigger itself has made the invalid value.
            throw error;
          }
        });
  }

  private boolean hasInsertOnlyTrigger() throws SQLException {
    return !guard.isPlainTable()
        && hasRows(Relation.buildTreeSql(List.of(target.name())) + INSERT_ONLY_TRIGGERS_SQL);
  }

  private void writeRows(RowBuffer rows, int[] rowIndexes, String upsertSql) throws SQLException {
    staging.stageRows(rows, rowIndexes);
    boolean deletes = Arrays.stream(rowIndexes).anyMatch(rows::isRetraction);
    if (guard.maySkipRows() && options.verifiesWrites()) {
      if (deletes) {
        deleteAndVerify();
      }
      insertAndVerify(upsertSql);
      Statements.executeSql(connection, staging.takeClearSql());
    } else {
      executeWrite(
          (deletes ? buildDeleteSql() + ";" : "") + upsertSql + ";" + staging.takeClearSql());
    }
  }

  private void deleteAndVerify() throws SQLException {
    String absentSql =
        "SELECT FROM %s epochlog_change WHERE %s AND NOT EXISTS (SELECT FROM %s target WHERE %s)"
            .formatted(staging.getName(), IS_RETRACTION, target.name(), target.key().buildMatch());
    if (guard.mayHideRows() && hasRows(absentSql)) {
      throw RejectedRowException.createUnapplied(
          "it deletes a key that the role does not see, which row security may be hiding; give the"
              + " role a policy USING (true), or BYPASSRLS");
    }
    executeWrite(buildDeleteSql());
    if (hasRows(
        "SELECT FROM %s target, %s epochlog_change WHERE %s"
            .formatted(target.name(), staging.getName(), buildDeleteCondition()))) {
      throw RejectedRowException.createUnapplied(
          "its key remains after the DELETE, because of row security, a rule or a trigger");
    }
  }

  /** A trigger may change the values of a row, and may skip an update that changes nothing. */
  private void insertAndVerify(String upsertSql) throws SQLException {
    int writtenCount = executeWrite(upsertSql);
    List<ColumnMapping> logValues =
        target.listValueColumns().stream()
            .filter(column -> column.bufferIndex() < options.schema().getColumnCount())
            .toList();
    String sql =
        """
        SELECT bool_or(stored.row_count > 1) FROM (%s) epochlog_change, LATERAL (
          SELECT count(*) AS row_count, bool_and(ROW(%s)::text = ROW(%s)::text OR NOT (%s)) AS is_current
          FROM %s target WHERE %s) stored
        HAVING bool_or(stored.row_count <> 1) OR (count(*) > %d AND NOT bool_and(stored.is_current))
        """
            .formatted(
                buildLastRowsQuery(),
                ColumnMapping.joinColumns(logValues, "target.%s", ", "),
                ColumnMapping.joinColumns(logValues, "epochlog_change.%s", ", "),
                buildOrderCondition("epochlog_change"),
                target.name(),
                target.key().buildMatch(),
                writtenCount);
    List<Boolean> repeatsKey = queryBooleans(sql);
    if (!repeatsKey.isEmpty()) {
      throw repeatsKey.getFirst()
          ? KeyedTarget.createRepeatedKeyError()
          : RejectedRowException.createUnapplied("a trigger has skipped it or changed its key");
    }
  }

  private boolean hasRows(String query) throws SQLException {
    String sql = "SELECT count(*) > 0 FROM (" + query + ") found";
    return queryBooleans(sql).getFirst();
  }

  private List<Boolean> queryBooleans(String query) throws SQLException {
    return pruner.executeJoin(
        query,
        PartitionPruner.READ_LOCK,
        sql -> Statements.queryRows(connection, sql, row -> row.getBoolean(1)));
  }

  /** Returns the row count that the first of {@code statements} reports or selects. */
  private int executeWrite(String statements) throws SQLException {
    return pruner.executeJoin(
        statements,
        PartitionPruner.WRITE_LOCK,
        sql -> {
          try (Statement statement = connection.createStatement()) {
            statement.setEscapeProcessing(false);
            return statement.execute(sql)
                ? Statements.mapRows(statement.getResultSet(), row -> row.getInt(1)).getFirst()
                : statement.getUpdateCount();
          }
        });
  }

  private String buildDeleteSql() {
    return "%sDELETE FROM %s target USING %s epochlog_change WHERE %s"
        .formatted(
            positions == null ? "" : positions.buildLockSql(),
            target.name(),
            staging.getName(),
            buildDeleteCondition());
  }

  private String buildDeleteCondition() {
    return "epochlog_change.%s AND %s AND %s"
        .formatted(
            IS_RETRACTION, target.key().buildMatch(), buildOrderCondition("epochlog_change"));
  }

  /** Updates the existing keys, inserts only the others, and selects the number of written rows. */
  private String buildUpdateFirstSql() {
    String match = target.key().buildMatch();
    String updateSql =
        target.listValueColumns().isEmpty()
            ? "SELECT WHERE false"
            : "UPDATE %s target SET %s FROM epochlog_change WHERE %s AND %s RETURNING 1"
                .formatted(
                    target.name(),
                    buildAssignments(),
                    match,
                    buildOrderCondition("epochlog_change"));
    String newRowsQuery =
        "SELECT * FROM epochlog_change WHERE NOT EXISTS (SELECT FROM %s target WHERE %s)"
            .formatted(target.name(), match);
    return """
        WITH epochlog_change AS (%s), epochlog_updated AS (%s), epochlog_inserted AS (%s RETURNING 1)
        SELECT (SELECT count(*) FROM epochlog_updated) + (SELECT count(*) FROM epochlog_inserted)
        """
        .formatted(buildLastRowsQuery(), updateSql, buildInsertSql(newRowsQuery));
  }

  private String buildAssignments() {
    return ColumnMapping.joinColumns(
        target.listValueColumns(), "%1$s = epochlog_change.%1$s", ", ");
  }

  private String buildInsertSql(String rowsQuery) {
    List<ColumnMapping> valueColumns = target.listValueColumns();
    String action =
        valueColumns.isEmpty()
            ? "NOTHING"
            : "UPDATE SET %s WHERE %s"
                .formatted(
                    ColumnMapping.joinColumns(valueColumns, "%1$s = excluded.%1$s", ", "),
                    buildOrderCondition("excluded"));
    return "INSERT INTO %s AS target (%s) %s ON CONFLICT (%s) DO %s"
        .formatted(
            target.name(),
            ColumnMapping.joinNames(target.columns()),
            rowsQuery,
            ColumnMapping.joinNames(target.keyColumns()),
            action);
  }

  private String buildLastRowsQuery() {
    return """
        SELECT %1$s FROM (SELECT DISTINCT ON (%2$s) * FROM %3$s
          ORDER BY %2$s, %4$s DESC) change WHERE NOT %5$s
        """
        .formatted(
            ColumnMapping.joinNames(target.columns()),
            ColumnMapping.joinNames(target.keyColumns()),
            staging.getName(),
            ROW_INDEX,
            IS_RETRACTION);
  }

  /** Returns the condition under which the row {@code source} replaces or deletes a stored one. */
  private String buildOrderCondition(String source) {
    if (options.keyOrder().hasVersion()) {
      // Protects a newer row that the key table does not know, such as one of an initial load.
      return "(target.%1$s > %2$s.%1$s) IS NOT TRUE"
          .formatted(getVersionColumn().getSqlName(), source);
    }
    String keyMatch = source.equals("excluded") ? "true" : target.key().buildMatch();
    return positions == null ? "true" : positions.buildCheck(source, keyMatch);
  }

  private void rejectTextVersion() throws SinkException {
    if (options.keyOrder().hasVersion() && target.getType(getVersionColumn()).isText()) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "version_column %s has type %s, which does not order by value; change the column's type"
              .formatted(getVersionColumn().getSqlName(), getVersionColumn().target().typeName()),
          null);
    }
  }

  private ColumnMapping getVersionColumn() {
    return target.columns().get(options.keyOrder().versionIndex());
  }
}
