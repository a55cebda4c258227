package io.epochlog.system.query;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.row.Operation;
import io.epochlog.testing.PostgresServer;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Types;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** A copy of the log in temporary tables, on which PostgreSQL computes each query's result. */
final class QueryOracle implements AutoCloseable {
  /** The rows that are no retractions. {@code is_live} is false once a row has been retracted. */
  static final String ADDED_ROWS = "added_rows";

  /** The last row of each key, unless that is a retraction. */
  static final String LATEST_ROWS = "latest_rows";

  static final String NULL = "<null>";
  static final String ERROR = "<error>";

  private static final String EVALUATION_SQL =
      """
      CREATE FUNCTION pg_temp.evaluate(query text, row_count int) RETURNS SETOF text LANGUAGE plpgsql AS $$
      BEGIN
        EXECUTE 'PREPARE evaluation (int) AS ' || query;
        FOR row_index IN 0 .. row_count - 1 LOOP
          BEGIN
            RETURN QUERY EXECUTE 'EXECUTE evaluation (' || row_index || ')';
          EXCEPTION WHEN data_exception THEN
            RETURN NEXT '%s';
          END;
        END LOOP;
        DEALLOCATE evaluation;
      END $$
      """
          .formatted(ERROR);

  /** For each row the text of its value, with a date in days and a timestamp in microseconds. */
  record ExpressionResult(String typeName, List<String> values) {}

  /** A row of the log. */
  record LogRow(Operation operation, boolean isLive, List<@Nullable String> values) {}

  private final Connection connection;

  QueryOracle(PostgresServer postgres, List<LogRow> rows) throws SQLException {
    connection = postgres.openConnection();
    executeSql(
        """
        SET TIME ZONE 'UTC';
        CREATE TEMP TABLE log_rows (position int, is_added boolean, is_live boolean, %s);
        CREATE TEMP VIEW added_rows AS SELECT * FROM log_rows WHERE is_added;
        CREATE TEMP VIEW latest_rows AS SELECT * FROM added_rows
          WHERE position IN (SELECT max(position) FROM log_rows GROUP BY card)
        """
            .formatted(
                EventColumn.ALL.stream()
                    .map(column -> column.name() + " " + column.sqlType())
                    .collect(Collectors.joining(", "))));
    List<List<@Nullable Object>> tableRows = new ArrayList<>();
    for (LogRow row : rows) {
      List<@Nullable Object> values =
          new ArrayList<>(
              List.of(
                  tableRows.size(), !Operation.isRetraction(row.operation.getCode()), row.isLive));
      values.addAll(row.values);
      tableRows.add(values);
    }
    insertRows("log_rows", tableRows);
    executeSql(EVALUATION_SQL);
  }

  /** Evaluates {@code sql} for each row by itself, so that one row's error leaves the others. */
  ExpressionResult evaluateExpression(String sql) throws SQLException {
    String typeName =
        queryTexts("SELECT pg_typeof((SELECT %s FROM log_rows LIMIT 0))::text".formatted(sql))
            .getFirst();
    String text =
        typeName.startsWith("timestamp")
            ? "(extract(epoch FROM %s) * 1000000)::numeric(30)"
            : typeName.equals("date") ? "%s - DATE '1970-01-01'" : "%s";
    String query =
        "SELECT coalesce((%s)::text, '%s') FROM log_rows WHERE position = $1"
            .formatted(text.formatted("(" + sql + ")"), NULL);
    return new ExpressionResult(
        typeName,
        queryTexts(
            "SELECT pg_temp.evaluate($query$%s$query$, (SELECT count(*)::int FROM log_rows))"
                .formatted(query)));
  }

  /** Returns the session that has the tables. */
  Connection getConnection() {
    return connection;
  }

  /** Returns the names of the query's columns, joined for a SELECT. */
  String joinColumnNames(RandomQueries.Query query) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      ResultSetMetaData columns =
          statement.executeQuery(query.oracleSql() + " LIMIT 0").getMetaData();
      List<String> names = new ArrayList<>();
      for (int index = 1; index <= columns.getColumnCount(); index++) {
        names.add(columns.getColumnName(index));
      }
      names.removeAll(List.of("position", "is_added", "is_live"));
      return String.join(", ", names);
    }
  }

  /** Asserts that {@code rows} are the query's result, and returns their count. */
  long assertRows(RandomQueries.Query query, List<List<@Nullable Object>> rows)
      throws SQLException {
    executeSql(
        "DROP TABLE IF EXISTS actual; CREATE TEMP TABLE actual AS SELECT %s FROM (%s) expected WITH NO DATA"
            .formatted(joinColumnNames(query), query.oracleSql()));
    insertRows("actual", rows);
    return assertTable(query, "actual");
  }

  /** Asserts that {@code table} holds the query's result, and returns its row count. */
  long assertTable(RandomQueries.Query query, String table) throws SQLException {
    String sql =
        """
        WITH expected AS (SELECT %1$s FROM (%2$s) result), stored AS (SELECT %1$s FROM %3$s)
        SELECT (SELECT min(extra::text) FROM (TABLE stored EXCEPT ALL TABLE expected) extra),
          (SELECT min(missing::text) FROM (TABLE expected EXCEPT ALL TABLE stored) missing),
          (SELECT count(*) FROM expected)
        """
            .formatted(joinColumnNames(query), query.oracleSql(), table);
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      result.next();
      assertThat(Arrays.asList(result.getString(1), result.getString(2)))
          .as("an extra and a missing row in %s of %s", table, query.sql())
          .containsOnlyNulls();
      return result.getLong(3);
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private void insertRows(String table, List<List<@Nullable Object>> rows) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    String parameters = String.join(", ", Collections.nCopies(rows.getFirst().size(), "?"));
    try (PreparedStatement insert =
        connection.prepareStatement("INSERT INTO " + table + " VALUES (" + parameters + ")")) {
      for (List<@Nullable Object> row : rows) {
        for (int index = 0; index < row.size(); index++) {
          Object value = row.get(index);
          String text =
              value instanceof byte[] bytes
                  ? "\\x" + HexFormat.of().formatHex(bytes)
                  : Objects.toString(value, null);
          insert.setObject(index + 1, text, Types.OTHER);
        }
        insert.addBatch();
      }
      insert.executeBatch();
    }
  }

  private List<String> queryTexts(String sql) throws SQLException {
    List<String> texts = new ArrayList<>();
    try (Statement statement = connection.createStatement();
        ResultSet result = statement.executeQuery(sql)) {
      while (result.next()) {
        texts.add(result.getString(1));
      }
    } catch (SQLException e) {
      throw new SQLException(sql, e);
    }
    return texts;
  }

  private void executeSql(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }
}
