package io.epochlog.connector.sqlite;

import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.Statistic;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.window.BucketColumn;
import io.epochlog.connector.sql.window.ExpiringTable;
import io.epochlog.connector.sql.window.WindowDialect;
import io.epochlog.connector.sql.window.WindowLayout;
import io.epochlog.core.schema.ColumnType;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Windows and expiry in SQLite. The view avoids recent syntax, because a library that cannot parse
 * it could not open the file.
 */
final class SqliteWindows implements WindowDialect {
  private static final String BUCKETS_SQL =
      " FROM json_each('[' || substr(coalesce(_stored._history, '') || _stored._buckets, 2) || ']') _bucket"
          + " WHERE json_extract(_bucket.value, '$[0]') BETWEEN _start AND _end - 1";

  @Override
  public String getClockSql() {
    return "CAST(strftime('%s', 'now') AS INTEGER)";
  }

  /** The text of a year after 9999 starts with a plus sign, and that of any other with no less. */
  @Override
  public String formatTime(ColumnMapping column, Instant time) {
    return "'%s' AND %s NOT LIKE '+%%'"
        .formatted(
            column.source().type().equals(ColumnType.DATE)
                ? LocalDate.ofInstant(time, ZoneOffset.UTC)
                : new TimestampFormatter()
                    .formatTimestamp(TimeUnit.SECONDS.toMicros(time.getEpochSecond())),
            column.getSqlName());
  }

  @Override
  public void bindKey(
      PreparedStatement statement, int parameter, ColumnMapping column, RowBuffer key)
      throws SQLException {
    statement.setObject(
        parameter, new SqliteValues(column, /* isSummed= */ false).convertValue(key, 0));
  }

  /** SQLite's own text of a REAL may have too few digits. */
  @Override
  public @Nullable String readText(ResultSet row, int columnNumber) throws SQLException {
    return row.getObject(columnNumber) instanceof Double number
        ? number.toString()
        : WindowDialect.super.readText(row, columnNumber);
  }

  @Override
  public String buildAddHistorySql(TableName table) {
    return "ALTER TABLE %s ADD COLUMN %s TEXT".formatted(table, WindowLayout.HISTORY);
  }

  @Override
  public String buildCreateIndexSql(TableName index, TableName table, String column) {
    return "CREATE INDEX IF NOT EXISTS %s ON %s (%s)".formatted(index, quoteName(table), column);
  }

  @Override
  public String buildDeleteSql(TableName table, String condition, int limit) {
    return "DELETE FROM %s WHERE %s LIMIT %d".formatted(table, condition, limit);
  }

  @Override
  public List<String> listRowIdExpressions(List<ColumnMapping> keyColumns) {
    return keyColumns.stream().map(ColumnMapping::getSqlName).toList();
  }

  @Override
  public String buildRowMatch(List<ColumnMapping> keyColumns) {
    return ColumnMapping.joinColumns(keyColumns, "%s IS ?", " AND ");
  }

  @Override
  public String getLockClause() {
    return "";
  }

  @Override
  public void createReader(Connection connection, ExpiringTable table, WindowLayout layout)
      throws SQLException {
    String name = quoteName(table.getReaderName());
    String sql =
        """
        CREATE VIEW %1$s AS
        WITH _sizes (name, size, resolution, horizon_offset) AS (VALUES %2$s),
        _bounds AS (
          SELECT name AS _name, t / resolution * resolution + resolution AS _end,
            max(t - size, horizon + horizon_offset) / resolution * resolution AS _start
          FROM _sizes, %3$s, (SELECT %4$s AS t))
        SELECT %5$s, _name AS window_size,
          strftime('%%Y-%%m-%%dT%%H:%%M:%%SZ', min(_start, _end), 'unixepoch') AS window_start,
          strftime('%%Y-%%m-%%dT%%H:%%M:%%SZ', _end, 'unixepoch') AS window_end, %6$s
        FROM %7$s _stored CROSS JOIN _bounds"""
            .formatted(
                name,
                ExpiringTable.formatWindows(layout),
                quoteName(table.getHorizonTable()),
                getClockSql(),
                ColumnMapping.joinColumns(table.keyColumns(), "_stored.%s", ", "),
                layout.listSelectedColumns().stream()
                    .map(column -> buildResult(column) + " AS " + table.formatResultName(column))
                    .collect(joining(", ")),
                quoteName(table.name()));
    if (Statements.queryRows(
            connection, "SELECT 1 FROM sqlite_schema WHERE sql = ?", _ -> true, sql)
        .isEmpty()) {
      Statements.executeSql(connection, "DROP VIEW IF EXISTS " + name);
      Statements.executeSql(connection, sql);
    }
  }

  /** A view may not name its schema, because an application can attach the file under any name. */
  private static String quoteName(TableName table) {
    return TableName.quoteIdentifier(table.name());
  }

  private static String buildResult(BucketColumn column) {
    if (column.statistic().isPresent()) {
      return "(SELECT " + buildStatistic(column.statistic().get()) + BUCKETS_SQL + ")";
    }
    String element = buildElement(column.index());
    String order = column.isNumeric() ? buildNumber(column.index()) : element;
    return switch (column.function()) {
      case COUNT -> "(SELECT coalesce(sum(%s), 0)%s)".formatted(element, BUCKETS_SQL);
      case SUM -> "(SELECT " + buildSum(column) + BUCKETS_SQL + ")";
      case MIN -> buildFirstValue(column, order);
      case MAX -> buildFirstValue(column, order + " DESC");
      default -> buildFirstValue(column, buildElement(column.operandIndex()) + " DESC");
    };
  }

  private static String buildSum(BucketColumn column) {
    String number = buildNumber(column.index());
    ColumnType type = column.column().type();
    String sum =
        switch (type.kind()) {
          // The function sum fails at an overflow.
          case INT8, INT16, INT32, INT64 ->
              "CASE WHEN total(abs(%1$s * 1.0)) < 9e18 THEN sum(%1$s / 65536) * 65536 + sum(%1$s %% 65536) ELSE total(%1$s) END"
                  .formatted("CAST(" + buildElement(column.index()) + " AS NUMERIC)");
          case DECIMAL -> "round(total(%s), %d)".formatted(number, type.scale());
          default -> "total(" + number + ")";
        };
    return "CASE WHEN sum(%s) <> 0 THEN %s END"
        .formatted(buildElement(column.operandIndex()), guardNaN(column.index(), sum));
  }

  private static String buildStatistic(Statistic statistic) {
    String count = "total(" + buildElement(statistic.countIndex()) + ")";
    String sum = "total(" + buildNumber(statistic.sumIndex()) + ")";
    String value = sum + " / " + count;
    if (statistic.kind() != Statistic.Kind.AVG) {
      value =
          "max(0.0, %1$s * total(%2$s) - %3$s * %3$s) / (%1$s * (%1$s - %4$d))"
              .formatted(
                  count,
                  buildNumber(statistic.squareSumIndex()),
                  sum,
                  statistic.kind().getMinCount() - 1);
    }
    return "CASE WHEN %s >= %d THEN %s END"
        .formatted(
            count,
            statistic.kind().getMinCount(),
            guardNaN(
                statistic.sumIndex(),
                statistic.kind().isDeviation() ? "sqrt(" + value + ")" : value));
  }

  /** SQLite's arithmetic gives null where that of a float gives NaN, as for infinities. */
  private static String guardNaN(int index, String value) {
    return "CASE WHEN max(%1$s = 'NaN') THEN 'NaN' WHEN count(%1$s) THEN coalesce(%2$s, 'NaN') END"
        .formatted(buildElement(index), value);
  }

  private static String buildFirstValue(BucketColumn column, String order) {
    String element = buildElement(column.index());
    String value =
        switch (column.column().type().kind()) {
          case DATE -> "date(%s * 86400, 'unixepoch')".formatted(element);
          case TIMESTAMP ->
              "strftime('%%Y-%%m-%%dT%%H:%%M:%%S', (%1$s - %2$s) / 1000000, 'unixepoch') || printf('.%%06dZ', %2$s)"
                  .formatted(element, "((%s %% 1000000 + 1000000) %% 1000000)".formatted(element));
          case DECIMAL -> "CAST(%s AS TEXT)".formatted(element);
          default -> column.isNumeric() ? buildNumber(column.index()) : element;
        };
    return "(SELECT %s%s AND %s IS NOT NULL ORDER BY %s LIMIT 1)"
        .formatted(value, BUCKETS_SQL, element, order);
  }

  /** NaN stays text, which is above every number. */
  private static String buildNumber(int index) {
    return "CASE %1$s WHEN 'NaN' THEN 'NaN' WHEN 'Infinity' THEN 9e999 WHEN '-Infinity' THEN -9e999 ELSE CAST(%1$s AS NUMERIC) END"
        .formatted(buildElement(index));
  }

  private static String buildElement(int index) {
    return "json_extract(_bucket.value, '$[%d]')".formatted(index);
  }
}
