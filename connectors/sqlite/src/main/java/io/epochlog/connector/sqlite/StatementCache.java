package io.epochlog.connector.sqlite;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;

/** Keeps a connection's few recurring statements prepared, which the driver does not. */
final class StatementCache {
  private final Connection connection;
  private final Map<String, PreparedStatement> statements = new HashMap<>();

  StatementCache(Connection connection) {
    this.connection = connection;
  }

  /** Returns a statement that the caller does not close. */
  PreparedStatement getStatement(String sql) throws SQLException {
    PreparedStatement statement = statements.get(sql);
    if (statement == null) {
      statement = connection.prepareStatement(sql);
      statements.put(sql, statement);
    }
    return statement;
  }

  /** Frees the bound values, which may be large. */
  void clearParameters() throws SQLException {
    for (PreparedStatement statement : statements.values()) {
      statement.clearParameters();
    }
  }

  /** Must follow a failure, because the driver finalizes the statement that has failed. */
  void closeStatements() throws SQLException {
    for (PreparedStatement statement : statements.values()) {
      statement.close();
    }
    statements.clear();
  }
}
