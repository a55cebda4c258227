package io.epochlog.connector.postgres.table;

import static java.util.stream.Collectors.joining;

import io.epochlog.connector.postgres.connection.PoolerCheck;
import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.sql.BoundStatement;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.SqlSession;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The statements that precede a transaction's rows. They take one round trip and one reply, whereas
 * the driver's own BEGIN gets a reply of its own. Names are literals, because the server plans a
 * query with parameters anew.
 */
public final class TransactionPrologue {
  /** Immediate constraints fail in the statement that holds the row, and not in the commit. */
  private static final String SAVEPOINT_SQL =
      "; SET CONSTRAINTS ALL IMMEDIATE; SAVEPOINT " + SqlSession.ROWS_SAVEPOINT;

  /** The session's own value would hide a reload that makes the server's default stricter. */
  private static final String SESSION_SQL =
      "SET LOCAL synchronous_commit TO DEFAULT; SELECT pg_backend_pid(), "
          + PostgresConnections.buildSynchronousCommitSql(/* isLocal= */ true);

  private final Connection connection;
  private final TableGuard guard;
  private final TableName table;
  private final boolean isKeyed;
  private final int backendPid;

  /**
   * Selects the target's unique indexes, whether a column outside the log has a default, {@link
   * #seemsEmpty()} and {@link #seemsLarge()}.
   */
  private final String keyedTableSql;

  private final String uniqueIndexIds;

  /** One for each kind of advisory lock. They end with the connection. */
  private final Map<List<String>, PreparedStatement> statements = new HashMap<>();

  private boolean hasDefaults;
  private boolean seemsEmpty;
  private boolean seemsLarge;

  /** Must precede the writer's reading of the unique index, so that any later change is noticed. */
  public TransactionPrologue(
      Connection connection,
      TableGuard guard,
      TableName table,
      List<ColumnMapping> columns,
      WriteMode mode,
      int backendPid)
      throws SQLException {
    this.backendPid = backendPid;
    isKeyed = mode != WriteMode.APPEND;
    this.connection = connection;
    this.guard = guard;
    this.table = table;
    keyedTableSql =
        """
        SELECT ARRAY(SELECT indexrelid FROM pg_index
            WHERE indrelid = %1$s AND indisunique AND indisvalid ORDER BY 1)::text,
          EXISTS (SELECT FROM pg_attribute WHERE attrelid = %1$s
            AND (atthasdef OR attidentity <> '') AND attname NOT IN (%2$s)),
          (SELECT reltuples >= 0 AND reltuples < relpages FROM pg_class WHERE oid = %1$s),
          (SELECT reltuples >= 10000 FROM pg_class WHERE oid = %1$s)
        """
            .formatted(
                "(SELECT " + buildRegclass(table) + ")",
                columns.stream()
                    .map(column -> quoteLiteral(column.target().name()))
                    .collect(joining(", ")));
    uniqueIndexIds =
        Statements.queryRows(connection, keyedTableSql, row -> row.getString(1)).getFirst();
  }

  public static List<TableColumn> describeTable(Connection connection, TableName table)
      throws SQLException {
    return Statements.queryRows(
        connection, buildDescribeSql(table), TransactionPrologue::readColumn);
  }

  private static String buildDescribeSql(TableName table) {
    return """
        SELECT attname, format_type(atttypid, atttypmod), attgenerated <> '', attnotnull, attidentity = 'a'
        FROM pg_attribute
        WHERE attrelid = %s AND attnum > 0 AND NOT attisdropped ORDER BY attnum
        """
        .formatted(buildRegclass(table));
  }

  /** Returns an expression for the OID of {@code table}, which is null if that does not exist. */
  public static String buildRegclass(TableName table) {
    return "to_regclass(" + quoteLiteral(table.toString()) + ")";
  }

  private static TableColumn readColumn(ResultSet row) throws SQLException {
    return new TableColumn(
        row.getString(1),
        row.getString(2),
        row.getBoolean(3),
        row.getBoolean(4),
        row.getBoolean(5));
  }

  /**
   * Implements {@link SqlSession#prepareTransaction}.
   *
   * @param lockCall see {@link TransactionLock#buildLockCalls}
   */
  public SqlSession.TransactionStart executeStatements(
      BoundStatement progressUpdate, String lockCall) throws SQLException {
    PreparedStatement statement = getStatement(progressUpdate.sql(), lockCall);
    Statements.bindParameters(statement, progressUpdate.parameters().toArray());
    statement.execute();
    // The driver sees the open transaction, and sends no other BEGIN.
    connection.setAutoCommit(false);
    // Skips the result of SET LOCAL.
    statement.getMoreResults();
    statement.getMoreResults();
    if (Statements.mapRows(statement.getResultSet(), row -> row.getInt(1)).getFirst()
        != backendPid) {
      throw PoolerCheck.createRefusal();
    }
    statement.getMoreResults();
    int progressRowCount = statement.getUpdateCount();
    // Skips the results of the two locking statements.
    statement.getMoreResults();
    statement.getMoreResults();
    statement.getMoreResults();
    List<TableColumn> columns =
        Statements.mapRows(statement.getResultSet(), TransactionPrologue::readColumn);
    statement.getMoreResults();
    guard.verifyTransaction(
        Statements.mapRows(statement.getResultSet(), row -> row.getBoolean(1)).getFirst());
    if (isKeyed && statement.getMoreResults()) {
      verifyKeyedTable(statement.getResultSet());
    }
    return new SqlSession.TransactionStart(progressRowCount, columns);
  }

  /**
   * Returns whether, in the open transaction of mode increment, an attempt to insert an existing
   * key has no side effect: no trigger, rule or policy sees it, and it evaluates no default.
   */
  public boolean isPlainTable() {
    return guard.isPlainTable() && !hasDefaults;
  }

  /**
   * Returns whether the planner takes the target's pages for empty, so that a join with it may take
   * quadratic time.
   */
  public boolean seemsEmpty() {
    return seemsEmpty;
  }

  /** Returns whether the planner prefers a few index lookups to a scan of the target. */
  public boolean seemsLarge() {
    return seemsLarge;
  }

  private void verifyKeyedTable(ResultSet row) throws SQLException {
    try (row) {
      if (!row.next() || !row.getString(1).equals(uniqueIndexIds)) {
        throw new SQLTransientException("the unique indexes of table " + table + " have changed");
      }
      hasDefaults = row.getBoolean(2);
      seemsEmpty = row.getBoolean(3);
      seemsLarge = row.getBoolean(4);
    }
  }

  private PreparedStatement getStatement(String progressSql, String lockCall) throws SQLException {
    List<String> key = List.of(progressSql, lockCall);
    PreparedStatement statement = statements.get(key);
    if (statement == null) {
      // The locks fix what the queries return. Binary COPY does not check the column types.
      statement =
          connection.prepareStatement(
              "BEGIN; %s; %s; %s; %s; %s%s%s"
                  .formatted(
                      SESSION_SQL,
                      progressSql,
                      guard.buildLockSql(),
                      buildDescribeSql(table),
                      guard.buildPlainTablesQuery(),
                      "; " + (isKeyed ? keyedTableSql + ", " : "SELECT ") + lockCall,
                      SAVEPOINT_SQL));
      statements.put(key, statement);
    }
    return statement;
  }

  /** This form has the same value with any setting of standard_conforming_strings. */
  public static String quoteLiteral(String text) {
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'";
  }
}
