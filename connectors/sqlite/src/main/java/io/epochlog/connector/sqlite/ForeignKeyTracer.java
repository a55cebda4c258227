package io.epochlog.connector.sqlite;

import static java.util.stream.Collectors.joining;

import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.connector.sql.dialect.SqlSession;
import java.sql.Connection;
import java.sql.SQLDataException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.sqlite.SQLiteException;

/**
 * Names the foreign keys that a single row violates, which SQLite's error omits. It repeats the
 * write with deferred checks, while temporary triggers record the key values that it touches, also
 * through cascades and other triggers. The caller's rollback removes all of that.
 */
record ForeignKeyTracer(Connection connection, RowWriter writer) implements RowWriter {
  /** A row violates at least one foreign key. */
  static final class ViolationException extends SQLDataException {
    private static final long serialVersionUID = 1L;

    private final transient List<SqlSession.ForeignKey> foreignKeys;

    ViolationException(List<SqlSession.ForeignKey> foreignKeys) {
      super(
          "violates FOREIGN KEY constraint "
              + foreignKeys.stream().map(SqlSession.ForeignKey::name).collect(joining(", ")));
      this.foreignKeys = foreignKeys;
    }

    List<SqlSession.ForeignKey> getForeignKeys() {
      return foreignKeys;
    }
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    try {
      writer.writeRows(rows, rowIndexes);
    } catch (SQLiteException error) {
      // RESTRICT has the result code of a trigger's error.
      if (rowIndexes.length > 1
          || !String.valueOf(error.getMessage()).contains("FOREIGN KEY constraint failed")) {
        throw error;
      }
      List<SqlSession.ForeignKey> violated = traceWrite(rows, rowIndexes);
      throw violated.isEmpty()
          ? RejectedRowException.createForValidRow(
              "it violates a FOREIGN KEY that the sink cannot identify, so it is no dead letter; change the related rows, or the constraint")
          : new ViolationException(violated);
    }
  }

  @Override
  public Optional<RowWriter> findFallback(SQLException error) {
    return writer.findFallback(error).map(fallback -> new ForeignKeyTracer(connection, fallback));
  }

  private List<SqlSession.ForeignKey> traceWrite(RowBuffer rows, int[] rowIndexes)
      throws SQLException {
    Statements.executeSql(connection, "ROLLBACK TO " + SqlSession.ROWS_SAVEPOINT);
    List<SqliteForeignKey> keys = SqliteForeignKey.readForeignKeys(connection);
    for (SqliteForeignKey key : keys) {
      key.startTrace(connection);
    }
    Statements.executeSql(connection, "PRAGMA defer_foreign_keys = ON");
    try {
      writer.writeRows(rows, rowIndexes);
    } finally {
      Statements.executeSql(connection, "PRAGMA defer_foreign_keys = OFF");
    }
    List<SqlSession.ForeignKey> violated = new ArrayList<>();
    for (SqliteForeignKey key : keys) {
      if (key.hasTracedViolation(connection)) {
        violated.add(
            new SqlSession.ForeignKey(key.getName(), key.childTable().equals(key.parentTable())));
      }
    }
    return violated;
  }
}
