package io.epochlog.connector.sqlite;

import static java.util.stream.Collectors.joining;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.RowWriter;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies rows in log order. */
final class SqliteRowWriter implements RowWriter {
  /** The values in one statement of mode append. More take longer to prepare and are no faster. */
  private static final int APPEND_PARAMETER_COUNT = 512;

  private final StatementCache statements;
  private final TableName table;
  private final List<ColumnMapping> columns;
  private final List<ColumnMapping> keyColumns;
  private final SqlSinkOptions options;
  private final SqliteValues[] converters;
  private final int groupRowCount;
  private final String groupSql;
  private final String insertSql;
  private final @Nullable String updateSql;
  private final @Nullable String deleteSql;

  /** A statement whose parameter N is the Nth column, and whose last one may be the row's sign. */
  private record RowStatement(PreparedStatement statement, int parameterCount) {}

  SqliteRowWriter(
      Connection connection, TableName table, List<ColumnMapping> columns, SqlSinkOptions options)
      throws SQLException {
    statements = new StatementCache(connection);
    this.table = table;
    this.columns = columns;
    this.options = options;
    keyColumns = columns.stream().filter(column -> options.isKey(column.source())).toList();
    converters =
        columns.stream()
            .map(column -> new SqliteValues(column, options.isSummed(column.source())))
            .toArray(SqliteValues[]::new);
    org.sqlite.Function.create(connection, ExactAddFunction.NAME, new ExactAddFunction());
    groupRowCount = Math.max(1, APPEND_PARAMETER_COUNT / converters.length);
    String tuple = "(" + String.join(", ", Collections.nCopies(converters.length, "?")) + ")";
    groupSql = buildInsertSql(String.join(", ", Collections.nCopies(groupRowCount, tuple)));
    insertSql = buildInsertSql();
    updateSql = options.mode() == WriteMode.INCREMENT ? buildUpdateSql() : null;
    deleteSql =
        options.mode() == WriteMode.UPSERT ? "DELETE FROM " + table + buildKeyFilter() : null;
    // Fails the claim if a keyed mode has no unique index.
    statements.getStatement(insertSql);
  }

  @Override
  public void writeRows(RowBuffer rows, int fromRow, int toRow) throws SQLException {
    try {
      boolean appends = options.mode() == WriteMode.APPEND;
      writeSingleRows(rows, appends ? appendGroups(rows, fromRow, toRow) : fromRow, toRow);
    } catch (SQLException e) {
      statements.closeStatements();
      throw e;
    }
    statements.clearParameters();
  }

  private void writeSingleRows(RowBuffer rows, int fromRow, int toRow) throws SQLException {
    RowStatement insertion = prepareStatement(insertSql);
    RowStatement update = updateSql == null ? null : prepareStatement(updateSql);
    RowStatement deletion = deleteSql == null ? null : prepareStatement(deleteSql);
    for (int row = fromRow; row < toRow; row++) {
      if (deletion != null && rows.isRetraction(row)) {
        executeRow(deletion, rows, row);
      } else if (update == null || executeRow(update, rows, row) == 0) {
        executeRow(insertion, rows, row);
      }
    }
  }

  /** Inserts whole groups of rows with one statement each, and returns the first remaining row. */
  private int appendGroups(RowBuffer rows, int fromRow, int toRow) throws SQLException {
    int row = fromRow;
    while (toRow - row >= groupRowCount) {
      PreparedStatement statement = statements.getStatement(groupSql);
      int parameterIndex = 1;
      for (int groupEnd = row + groupRowCount; row < groupEnd; row++) {
        for (SqliteValues converter : converters) {
          statement.setObject(parameterIndex++, converter.convertValue(rows, row));
        }
      }
      statement.executeUpdate();
    }
    return row;
  }

  private int executeRow(RowStatement prepared, RowBuffer rows, int row) throws SQLException {
    PreparedStatement statement = prepared.statement();
    for (int index = 0; index < prepared.parameterCount(); index++) {
      if (index < converters.length) {
        statement.setObject(index + 1, converters[index].convertValue(rows, row));
      } else {
        statement.setInt(index + 1, rows.isRetraction(row) ? -1 : 1);
      }
    }
    return statement.executeUpdate();
  }

  private RowStatement prepareStatement(String sql) throws SQLException {
    PreparedStatement statement = statements.getStatement(sql);
    return new RowStatement(statement, statement.getParameterMetaData().getParameterCount());
  }

  /** In both keyed modes, the conflict clause makes SQLite demand a unique index on the key. */
  private String buildInsertSql() {
    String values =
        columns.stream().map(column -> buildNewValue(column, "NULL")).collect(joining(", "));
    String sql = buildInsertSql("(" + values + ")");
    if (options.mode() == WriteMode.APPEND) {
      return sql;
    }
    List<ColumnMapping> valueColumns =
        columns.stream().filter(column -> !keyColumns.contains(column)).toList();
    String action =
        valueColumns.isEmpty()
            ? "NOTHING"
            : "UPDATE SET " + ColumnMapping.joinColumns(valueColumns, "%1$s = excluded.%1$s", ", ");
    return "%s ON CONFLICT (%s) DO %s".formatted(sql, ColumnMapping.joinNames(keyColumns), action);
  }

  private String buildInsertSql(String tuples) {
    return "INSERT INTO %s (%s) VALUES %s"
        .formatted(table, ColumnMapping.joinNames(columns), tuples);
  }

  /** An upsert would check the table's constraints against the delta and not only the sum. */
  private String buildUpdateSql() {
    String assignments =
        columns.stream()
            .filter(column -> !keyColumns.contains(column))
            .map(column -> column.getSqlName() + " = " + buildNewValue(column, column.getSqlName()))
            .collect(joining(", "));
    return "UPDATE " + table + " SET " + assignments + buildKeyFilter();
  }

  private String buildNewValue(ColumnMapping column, String storedValue) {
    int index = columns.indexOf(column);
    String value = "?" + (index + 1);
    String sign = "?" + (columns.size() + 1);
    if (options.mode() != WriteMode.INCREMENT
        || keyColumns.contains(column)
        || column.bufferIndex() >= options.schema().getColumnCount()) {
      return value;
    }
    if (!options.isSummed(column.source())) {
      return "coalesce(iif(%s > 0, %s, NULL), %s)".formatted(sign, value, storedValue);
    }
    String sum =
        switch (column.source().type().kind()) {
          case FLOAT32, FLOAT64 -> "coalesce(%s, 0) + %s * %s".formatted(storedValue, value, sign);
          default ->
              "%s(%s, %s, %s, %b)"
                  .formatted(
                      ExactAddFunction.NAME,
                      storedValue,
                      value,
                      sign,
                      converters[index].hasTextAffinity());
        };
    // A sum that SQLite keeps an integer is exact, and needs no call into Java.
    String integerCase =
        """
        WHEN typeof(%1$s) = 'integer' AND typeof(%2$s) = 'integer'
          AND typeof(%1$s + %2$s * %3$s) = 'integer' THEN %1$s + %2$s * %3$s
        """
            .formatted(storedValue, value, sign);
    return "CASE WHEN %s IS NULL THEN %s %s ELSE %s END"
        .formatted(value, storedValue, integerCase, sum);
  }

  private String buildKeyFilter() {
    return keyColumns.stream()
        .map(column -> column.getSqlName() + " = ?" + (columns.indexOf(column) + 1))
        .collect(joining(" AND ", " WHERE ", ""));
  }
}
