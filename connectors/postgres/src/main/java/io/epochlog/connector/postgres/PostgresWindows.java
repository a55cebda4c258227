package io.epochlog.connector.postgres;

import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.copy.PostgresType;
import io.epochlog.connector.postgres.table.TransactionPrologue;
import io.epochlog.connector.postgres.write.StatisticSql;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.window.BucketColumn;
import io.epochlog.connector.sql.window.ExpiringTable;
import io.epochlog.connector.sql.window.WindowDialect;
import io.epochlog.connector.sql.window.WindowLayout;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Types;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Windows and expiry in PostgreSQL. */
final class PostgresWindows implements WindowDialect {
  @Override
  public String getClockSql() {
    return "floor(extract(epoch FROM statement_timestamp()))::bigint";
  }

  @Override
  public String formatTime(ColumnMapping column, Instant time) throws SinkException {
    if (!column.target().typeName().matches("timestamp.*|date")) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "column %s has type %s; expire needs timestamptz, timestamp or date"
              .formatted(column.getSqlName(), column.target().typeName()),
          null);
    }
    return "'" + time + "'";
  }

  @Override
  public void bindKey(
      PreparedStatement statement, int parameter, ColumnMapping column, RowBuffer key)
      throws SQLException {
    Object value = key.getColumn(column.bufferIndex()).getObject(0);
    if (value instanceof byte[] bytes) {
      statement.setBytes(parameter, bytes);
    } else {
      statement.setObject(parameter, String.valueOf(value), Types.OTHER);
    }
  }

  @Override
  public @Nullable String readText(ResultSet row, int columnNumber) throws SQLException {
    return row.getObject(columnNumber) instanceof java.sql.Timestamp
        ? row.getObject(columnNumber, OffsetDateTime.class).toInstant().toString()
        : WindowDialect.super.readText(row, columnNumber);
  }

  /** A long history moves to TOAST uncompressed, and an append then leaves it in place. */
  @Override
  public String buildAddHistorySql(TableName table) {
    return "ALTER TABLE %s ADD COLUMN IF NOT EXISTS %2$s text, ALTER %2$s SET STORAGE EXTERNAL, ALTER %3$s SET STORAGE MAIN"
        .formatted(table, WindowLayout.HISTORY, WindowLayout.BUCKETS);
  }

  @Override
  public String buildCreateIndexSql(TableName index, TableName table, String column) {
    return "CREATE INDEX IF NOT EXISTS %s ON %s (%s)"
        .formatted(TableName.quoteIdentifier(index.name()), table, column);
  }

  /** Each partition has its own ctids. */
  @Override
  public String buildDeleteSql(TableName table, String condition, int limit) {
    return """
        WITH due AS MATERIALIZED (SELECT tableoid, ctid FROM %1$s WHERE %2$s LIMIT %3$d FOR UPDATE SKIP LOCKED)
        DELETE FROM %1$s WHERE ctid = ANY (ARRAY(SELECT ctid FROM due)) AND ((tableoid, ctid) IN (SELECT * FROM due)) IS TRUE
        """
        .formatted(table, condition, limit);
  }

  /** A plan that was stored for a small table would go on scanning it. */
  @Override
  public void configureSweep(Connection connection) throws SQLException {
    Statements.executeSql(
        connection,
        "SET LOCAL synchronous_commit TO off; SET LOCAL enable_seqscan TO off; SET LOCAL enable_bitmapscan TO off; SET LOCAL jit TO off");
  }

  @Override
  public List<String> listRowIdExpressions(List<ColumnMapping> keyColumns) {
    return List.of("tableoid::bigint", "ctid::text");
  }

  @Override
  public String buildRowMatch(List<ColumnMapping> keyColumns) {
    return "tableoid = ?::oid AND ctid = ?::tid";
  }

  @Override
  public String getLockClause() {
    return "FOR UPDATE SKIP LOCKED";
  }

  @Override
  public void createReader(Connection connection, ExpiringTable table, WindowLayout layout)
      throws SQLException {
    String parameters =
        table.keyColumns().stream()
            .map(column -> column.target().typeName())
            .collect(joining(", "));
    String signature = "%s(%s, timestamptz)".formatted(table.getReaderName(), parameters);
    String results =
        layout.listSelectedColumns().stream()
            .map(column -> table.formatResultName(column) + " " + getResultType(column))
            .collect(joining(", "));
    // The comment makes the bodies of functions with different results differ.
    String body = "-- " + results.replaceAll("\\R", " ") + "\n" + buildBody(table, layout);
    if (hasFunction(connection, signature, body)) {
      return;
    }
    try {
      // The statements are one implicit transaction.
      Statements.executeSql(
          connection,
          """
          DROP FUNCTION IF EXISTS %s;
          CREATE FUNCTION %s(%s, timestamptz DEFAULT statement_timestamp())
          RETURNS TABLE (window_size text, window_start timestamptz, window_end timestamptz, %s)
          LANGUAGE plpgsql STABLE SET plan_cache_mode TO force_generic_plan SET enable_seqscan TO off SET jit TO off AS %s
          """
              .formatted(
                  signature,
                  table.getReaderName(),
                  parameters,
                  results,
                  TransactionPrologue.quoteLiteral(body)));
    } catch (SQLException e) {
      // Another sink task may have created it meanwhile.
      if (connection.isClosed() || !hasFunction(connection, signature, body)) {
        throw e;
      }
    }
  }

  private static boolean hasFunction(Connection connection, String signature, String body)
      throws SQLException {
    String sql = "SELECT FROM pg_proc WHERE oid = to_regprocedure(?) AND prosrc = ?";
    return !Statements.queryRows(connection, sql, _ -> true, signature, body).isEmpty();
  }

  private static String buildBody(ExpiringTable table, WindowLayout layout) {
    List<ColumnMapping> keys = table.keyColumns();
    return """
        #variable_conflict use_column
        BEGIN RETURN QUERY
        WITH bounds AS (
          SELECT name, size, (floor(t / resolution) * resolution + resolution)::bigint AS end_time,
            (greatest(floor((t - size) / resolution), floor((horizon + horizon_offset)::numeric / resolution))
              * resolution)::bigint AS start_time
          FROM (VALUES %s) sizes (name, size, resolution, horizon_offset), %s,
            (SELECT extract(epoch FROM $%d)::numeric AS t) clock),
        buckets AS MATERIALIZED (
          SELECT (elements.e ->> 0)::bigint AS e0, %s FROM %s stored, jsonb_array_elements(('[' || replace(replace(
            substr(concat(stored._history, stored._buckets), 2), E'\\\\\\\\', E'\\\\u005c'), E'\\\\u0000', E'\\\\ufffd') || ']')::jsonb) AS elements (e)
          WHERE %s),
        totals AS (
          SELECT name, size, start_time, end_time, %s
          FROM bounds LEFT JOIN buckets ON e0 >= start_time AND e0 < end_time GROUP BY 1, 2, 3, 4)
        SELECT name, to_timestamp(least(start_time, end_time)), to_timestamp(end_time), %s
        FROM totals ORDER BY totals.size;
        END"""
        .formatted(
            ExpiringTable.formatWindows(layout),
            table.getHorizonTable(),
            keys.size() + 1,
            joinColumns(layout.stateColumns(), PostgresWindows::buildElement),
            table.name(),
            IntStream.range(0, keys.size())
                .mapToObj(
                    index ->
                        "(stored.%1$s = $%2$d OR (stored.%1$s IS NULL AND $%2$d IS NULL))"
                            .formatted(keys.get(index).getSqlName(), index + 1))
                .collect(joining(" AND ")),
            joinColumns(
                layout.stateColumns(), column -> buildTotal(column) + " AS e" + column.index()),
            joinColumns(
                layout.listSelectedColumns(),
                column -> "(%s)::%s".formatted(buildResult(column), getResultType(column))));
  }

  private static String joinColumns(
      List<BucketColumn> columns, Function<BucketColumn, String> buildSql) {
    return columns.stream().map(buildSql).collect(joining(", "));
  }

  private static String buildElement(BucketColumn column) {
    return "(elements.e ->> %1$d)%2$s AS e%1$d"
        .formatted(column.index(), column.isNumeric() ? "::numeric" : " COLLATE pg_catalog.\"C\"");
  }

  private static String buildTotal(BucketColumn column) {
    String value = "e" + column.index();
    return switch (column.function()) {
      case COUNT -> "coalesce(sum(%s), 0)".formatted(value);
      case SUM, MIN, MAX -> "%s(%s)".formatted(column.function(), value);
      default ->
          "(array_agg(%s ORDER BY e%d DESC NULLS LAST))[1]".formatted(value, column.operandIndex());
    };
  }

  private static String buildResult(BucketColumn column) {
    String value = "e" + column.index();
    if (column.statistic().isPresent()) {
      return StatisticSql.buildValue(column.statistic().get(), index -> "e" + index);
    }
    if (column.function() == MergeFunction.SUM) {
      return "CASE WHEN e%d <> 0 THEN %s END".formatted(column.operandIndex(), value);
    }
    return switch (column.column().type().kind()) {
      case BOOLEAN -> value + " <> 0";
      case DATE -> "DATE '1970-01-01' + " + value + "::integer";
      case TIMESTAMP -> "TIMESTAMPTZ 'epoch' + (" + value + " || ' microseconds')::interval";
      case BYTES -> "decode(" + value + ", 'base64')";
      default -> value;
    };
  }

  private static String getResultType(BucketColumn column) {
    boolean isExact =
        column.function() == MergeFunction.SUM
            || column.statistic().filter(statistic -> !statistic.isFloat()).isPresent();
    return isExact ? "numeric" : PostgresType.getName(column.column().type());
  }
}
