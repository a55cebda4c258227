package io.epochlog.connector.sql.window;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The SQL of windows, expiry and reads of groups that differs between databases. */
public interface WindowDialect {
  /** Returns an expression for the database's clock, in whole seconds since the Unix epoch. */
  String getClockSql();

  /**
   * Returns the literal with which the values of {@code column} compare as times do.
   *
   * @throws SinkException of kind {@code REJECTED} if its type has no such order
   */
  String formatTime(ColumnMapping column, Instant time) throws SinkException;

  /**
   * Binds a parameter that is compared with {@code column} to its value in row 0 of {@code key}.
   */
  void bindKey(PreparedStatement statement, int parameter, ColumnMapping column, RowBuffer key)
      throws SQLException;

  /** Returns a column's value as text, with a timestamp in ISO 8601 and bytes in Base64. */
  default @Nullable String readText(ResultSet row, int columnNumber) throws SQLException {
    return row.getObject(columnNumber) instanceof byte[] bytes
        ? Base64.getEncoder().encodeToString(bytes)
        : row.getString(columnNumber);
  }

  /** Returns the statement that adds {@link WindowLayout#HISTORY} to {@code table}. */
  String buildAddHistorySql(TableName table);

  /**
   * Returns a statement that creates {@code index} on a quoted {@code column}, if it is missing.
   */
  String buildCreateIndexSql(TableName index, TableName table, String column);

  /** Returns a statement that deletes up to {@code limit} rows. It waits for no locked row. */
  String buildDeleteSql(TableName table, String condition, int limit);

  /** Prepares the open transaction for a sweep, whose loss in a crash is harmless. */
  default void configureSweep(Connection connection) throws SQLException {}

  /** Returns the expressions whose values identify a locked row. */
  List<String> listRowIdExpressions(List<ColumnMapping> keyColumns);

  /** Returns the condition that selects a row, given those values as parameters. */
  String buildRowMatch(List<ColumnMapping> keyColumns);

  /** Returns the end of a query that locks its rows, and skips those that are locked. */
  String getLockClause();

  /** Creates the function or view with which applications read windows, unless it is current. */
  void createReader(Connection connection, ExpiringTable table, WindowLayout layout)
      throws SQLException;
}
