package io.epochlog.connector.sqlite;

import static java.util.stream.Collectors.joining;

import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A foreign key of the database, for {@link ForeignKeyTracer}.
 *
 * @param traceTable the temporary table of the key values that a write has touched
 */
record SqliteForeignKey(
    String traceTable,
    String childTable,
    List<String> childColumns,
    String parentTable,
    List<String> parentColumns) {
  /** A foreign key without parent columns references the primary key. */
  private static final String COLUMNS_SQL =
      """
      SELECT 'epochlog_trace_' || child.rowid || '_' || part.id, child.name, part."from", parent.name, info.name
      FROM sqlite_schema child, pragma_foreign_key_list(child.name) part, sqlite_schema parent, pragma_table_xinfo(part."table") info
      WHERE child.type = 'table' AND parent.type = 'table' AND parent.name = part."table" COLLATE NOCASE
        AND coalesce(info.name = part."to" COLLATE NOCASE, info.pk = part.seq + 1)
      ORDER BY child.name, part.id, part.seq
      """;

  static List<SqliteForeignKey> readForeignKeys(Connection connection) throws SQLException {
    Map<String, SqliteForeignKey> keys = new LinkedHashMap<>();
    Statements.visitRows(
        connection,
        COLUMNS_SQL,
        row -> {
          SqliteForeignKey empty =
              new SqliteForeignKey(
                  row.getString(1),
                  row.getString(2),
                  new ArrayList<>(),
                  row.getString(4),
                  new ArrayList<>());
          SqliteForeignKey key = keys.computeIfAbsent(empty.traceTable, _ -> empty);
          key.childColumns.add(row.getString(3));
          key.parentColumns.add(row.getString(5));
        });
    return List.copyOf(keys.values());
  }

  /** SQLite's catalog omits declared names, so this is the name that PostgreSQL would generate. */
  String getName() {
    return childTable + "_" + String.join("_", childColumns) + "_fkey";
  }

  /** Records the values that child rows gain and parent rows lose. */
  void startTrace(Connection connection) throws SQLException {
    Statements.executeSql(
        connection,
        "CREATE TEMP TABLE %s (%s)".formatted(traceTable, joinColumns("", childColumns)));
    createTrigger(connection, "INSERT", childTable, "NEW", childColumns);
    createTrigger(connection, "UPDATE", childTable, "NEW", childColumns);
    createTrigger(connection, "UPDATE", parentTable, "OLD", parentColumns);
    createTrigger(connection, "DELETE", parentTable, "OLD", parentColumns);
  }

  /** Returns whether a recorded value has a child row and no parent row. */
  boolean hasTracedViolation(Connection connection) throws SQLException {
    String sql =
        """
        SELECT 1 FROM %1$s trace WHERE CASE WHEN NOT EXISTS (SELECT 1 FROM %3$s parent WHERE (%4$s) = (%2$s))
          THEN EXISTS (SELECT 1 FROM %5$s child WHERE (%6$s) = (%2$s)) END LIMIT 1
        """
            .formatted(
                traceTable,
                joinColumns("trace.", childColumns),
                TableName.quoteIdentifier(parentTable),
                joinColumns("parent.", parentColumns),
                TableName.quoteIdentifier(childTable),
                joinColumns("child.", childColumns));
    return !Statements.queryRows(connection, sql, _ -> true).isEmpty();
  }

  /** The trigger skips a value with a null, and one that an update leaves unchanged. */
  private void createTrigger(
      Connection connection, String event, String table, String rowAlias, List<String> columns)
      throws SQLException {
    String changeCondition =
        event.equals("UPDATE")
            ? "(%s) IS NOT (%s)"
                .formatted(joinColumns("OLD.", columns), joinColumns("NEW.", columns))
            : "1";
    Statements.executeSql(
        connection,
        "CREATE TEMP TRIGGER %1$s_%2$s_%3$s AFTER %2$s ON main.%4$s WHEN (%5$s) = (%5$s) AND %6$s BEGIN INSERT INTO %1$s VALUES (%5$s); END"
            .formatted(
                traceTable,
                event,
                rowAlias,
                TableName.quoteIdentifier(table),
                joinColumns(rowAlias + ".", columns),
                changeCondition));
  }

  private static String joinColumns(String prefix, List<String> columns) {
    return columns.stream()
        .map(column -> prefix + TableName.quoteIdentifier(column))
        .collect(joining(", "));
  }
}
