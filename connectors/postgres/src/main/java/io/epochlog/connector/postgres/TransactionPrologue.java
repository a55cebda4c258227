package io.epochlog.connector.postgres;

import static java.util.stream.Collectors.joining;

import io.epochlog.connector.sql.BoundStatement;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SqlSession;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The statements that precede a transaction's rows. They take one round trip and one reply, whereas
 * the driver's own BEGIN gets a reply of its own. Names are literals, because the server plans a
 * query with parameters anew.
 */
final class TransactionPrologue {
  /** Immediate constraints fail in the statement that holds the row, and not in the commit. */
  private static final String SAVEPOINT_SQL =
      "; SET CONSTRAINTS ALL IMMEDIATE; SAVEPOINT " + SqlSession.ROWS_SAVEPOINT;

  private final Connection connection;
  private final String tableSql;
  private final String plainTableSql;

  /** One for each kind of increment lock. They end with the connection. */
  private final Map<List<String>, PreparedStatement> statements = new HashMap<>();

  private boolean isPlainTable;

  TransactionPrologue(Connection connection, TableName table, List<ColumnMapping> columns) {
    this.connection = connection;
    // The table lock fixes the column types, which binary COPY does not check.
    tableSql = "; LOCK TABLE " + table + " IN ROW EXCLUSIVE MODE; " + buildDescribeSql(table);
    plainTableSql =
        """
        EXISTS (SELECT FROM pg_class WHERE oid = to_regclass(%1$s) AND relkind = 'r'
          AND NOT (relhastriggers OR relhasrules OR relrowsecurity OR relhassubclass))
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass(%1$s)
          AND (atthasdef OR attidentity <> '') AND attname NOT IN (%2$s))
        """
            .formatted(
                quoteLiteral(table.toString()),
                columns.stream()
                    .map(column -> quoteLiteral(column.target().name()))
                    .collect(joining(", ")));
  }

  /** Returns the query whose rows {@link #readColumn} converts. */
  static String buildDescribeSql(TableName table) {
    return """
        SELECT attname, format_type(atttypid, atttypmod) FROM pg_attribute
        WHERE attrelid = to_regclass(%s) AND attnum > 0 AND NOT attisdropped ORDER BY attnum
        """
        .formatted(quoteLiteral(table.toString()));
  }

  static TableColumn readColumn(ResultSet row) throws SQLException {
    return new TableColumn(row.getString(1), row.getString(2));
  }

  /**
   * Implements {@link SqlSession#prepareTransaction}.
   *
   * @param incrementLockCall the call of an advisory lock function in mode increment, or empty
   */
  SqlSession.TransactionStart executeStatements(
      BoundStatement progressUpdate, String incrementLockCall) throws SQLException {
    PreparedStatement statement = getStatement(progressUpdate.sql(), incrementLockCall);
    Statements.bindParameters(statement, progressUpdate.parameters().toArray());
    statement.execute();
    // The driver sees the open transaction, and sends no other BEGIN.
    connection.setAutoCommit(false);
    statement.getMoreResults();
    int progressRowCount = statement.getUpdateCount();
    // Skips the result of LOCK TABLE.
    statement.getMoreResults();
    statement.getMoreResults();
    List<TableColumn> columns =
        Statements.mapRows(statement.getResultSet(), TransactionPrologue::readColumn);
    isPlainTable =
        statement.getMoreResults()
            && Statements.mapRows(statement.getResultSet(), row -> row.getBoolean(1)).getFirst();
    return new SqlSession.TransactionStart(progressRowCount, columns);
  }

  private PreparedStatement getStatement(String progressSql, String incrementLockCall)
      throws SQLException {
    List<String> key = List.of(progressSql, incrementLockCall);
    PreparedStatement statement = statements.get(key);
    if (statement == null) {
      String incrementSql =
          incrementLockCall.isEmpty() ? "" : "; SELECT " + plainTableSql + ", " + incrementLockCall;
      statement =
          connection.prepareStatement(
              "BEGIN; " + progressSql + tableSql + incrementSql + SAVEPOINT_SQL);
      statements.put(key, statement);
    }
    return statement;
  }

  /**
   * Returns whether, in the open transaction of mode increment, an attempt to insert an existing
   * key has no side effect: no trigger, rule or policy sees it, and it evaluates no default.
   */
  boolean isPlainTable() {
    return isPlainTable;
  }

  /** This form has the same value with any setting of standard_conforming_strings. */
  private static String quoteLiteral(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
