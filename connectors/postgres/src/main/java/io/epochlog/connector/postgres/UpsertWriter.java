package io.epochlog.connector.postgres;

import static io.epochlog.connector.postgres.StagingTable.IS_RETRACTION;
import static io.epochlog.connector.postgres.StagingTable.ROW_INDEX;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.RowWriter;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;

/**
 * Stages rows, deletes each retracted key, and upserts each key's last row. A key that is inserted
 * again is deleted too, so that the table's other columns end up the same wherever the batch
 * boundaries fall.
 */
final class UpsertWriter implements RowWriter {
  private final Connection connection;
  private final KeyedTarget target;
  private final SqlSinkOptions options;
  private final TableGuard guard;
  private final StagingTable staging;
  private final String deleteSql;
  private final String insertSql;

  UpsertWriter(KeyedTarget target, SqlSinkOptions options, TableGuard guard)
      throws SQLException, SinkException {
    this.connection = target.connection();
    this.target = target;
    this.options = options;
    this.guard = guard;
    rejectTextVersion();
    staging = target.createStagingTable("epochlog_staging", target.columns());
    deleteSql =
        "DELETE FROM %s target USING %s epochlog_change WHERE %s"
            .formatted(target.name(), staging.getName(), buildDeleteCondition());
    insertSql = buildInsertSql();
    // On the empty staging table, this fails the claim if a privilege is missing.
    Statements.executeSql(connection, deleteSql + ";" + insertSql);
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    staging.stageRows(rows, rowIndexes);
    boolean deletes = Arrays.stream(rowIndexes).anyMatch(rows::isRetraction);
    if (guard.maySkipRows() && options.verifiesWrites()) {
      if (deletes) {
        deleteAndVerify();
      }
      insertAndVerify();
      Statements.executeSql(connection, staging.takeClearSql());
    } else {
      Statements.executeSql(
          connection, (deletes ? deleteSql + ";" : "") + insertSql + ";" + staging.takeClearSql());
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
    Statements.executeSql(connection, deleteSql);
    if (hasRows(
        "SELECT FROM %s target, %s epochlog_change WHERE %s"
            .formatted(target.name(), staging.getName(), buildDeleteCondition()))) {
      throw RejectedRowException.createUnapplied(
          "its key remains after the DELETE, because of row security, a rule or a trigger");
    }
  }

  /** A trigger may change the values of a row, and may skip an update that changes nothing. */
  private void insertAndVerify() throws SQLException {
    int writtenCount = Statements.executeUpdate(connection, insertSql);
    List<ColumnMapping> logValues =
        target.listValueColumns().stream()
            .filter(column -> column.bufferIndex() < options.schema().getColumnCount())
            .toList();
    String sql =
        """
        SELECT FROM (%s) epochlog_change, LATERAL (
          SELECT count(*) AS row_count, bool_and(ROW(%s)::text = ROW(%s)::text OR NOT (%s)) AS is_current
          FROM %s target WHERE %s) stored
        HAVING bool_or(stored.row_count <> 1) OR (count(*) > %d AND NOT bool_and(stored.is_current))
        """
            .formatted(
                buildLastRowsQuery(),
                ColumnMapping.joinColumns(logValues, "target.%s", ", "),
                ColumnMapping.joinColumns(logValues, "epochlog_change.%s", ", "),
                buildVersionCondition("epochlog_change"),
                target.name(),
                target.key().buildMatch(),
                writtenCount);
    if (hasRows(sql)) {
      throw RejectedRowException.createUnapplied(
          "a trigger has skipped it or changed its key, or a child table has its key too");
    }
  }

  private boolean hasRows(String query) throws SQLException {
    String sql = "SELECT count(*) > 0 FROM (" + query + ") found";
    return Statements.queryRows(connection, sql, row -> row.getBoolean(1)).getFirst();
  }

  private String buildDeleteCondition() {
    return "epochlog_change.%s AND %s AND %s"
        .formatted(
            IS_RETRACTION, target.key().buildMatch(), buildVersionCondition("epochlog_change"));
  }

  private String buildInsertSql() {
    List<ColumnMapping> valueColumns = target.listValueColumns();
    String action =
        valueColumns.isEmpty()
            ? "NOTHING"
            : "UPDATE SET %s WHERE %s"
                .formatted(
                    ColumnMapping.joinColumns(valueColumns, "%1$s = excluded.%1$s", ", "),
                    buildVersionCondition("excluded"));
    return "INSERT INTO %s AS target (%s) %s ON CONFLICT (%s) DO %s"
        .formatted(
            target.name(),
            ColumnMapping.joinNames(target.columns()),
            buildLastRowsQuery(),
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

  /** Protects a newer row that the key table does not know, such as one of an initial load. */
  private String buildVersionCondition(String source) {
    return options.keyOrder().hasVersion()
        ? "(target.%1$s > %2$s.%1$s) IS NOT TRUE".formatted(getVersionColumn().getSqlName(), source)
        : "true";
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
