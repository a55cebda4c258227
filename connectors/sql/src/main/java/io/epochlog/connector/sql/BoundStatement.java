package io.epochlog.connector.sql;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** SQL text with the values of its placeholders. */
public record BoundStatement(String sql, List<Object> parameters) {
  /** Executes the statement, and returns the number of rows that it changed. */
  public int executeUpdate(Connection connection) throws SQLException {
    return Statements.executeUpdate(connection, sql, parameters.toArray());
  }
}
