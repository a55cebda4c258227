package io.epochlog.connector.postgres.write;

import io.epochlog.connector.postgres.copy.RowLoader;
import io.epochlog.connector.postgres.table.Relation;
import io.epochlog.connector.postgres.table.TableGuard;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.RowWriter;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Copies rows to the target table, and checks that no trigger has skipped one. */
public final class AppendWriter implements RowWriter {
  private final Connection connection;
  private final RowLoader copyWriter;
  private final TableGuard guard;
  private final String childRowCountSql;

  public AppendWriter(
      Connection connection, TableName table, RowLoader copyWriter, TableGuard guard) {
    this.connection = connection;
    this.copyWriter = copyWriter;
    this.guard = guard;
    childRowCountSql =
        Relation.buildTreeSql(List.of(table))
            + "SELECT sum(pg_stat_get_xact_tuples_inserted(id)) FROM tree WHERE NOT is_root";
  }

  /** A trigger that routes a row to a child table returns null too, so those rows are counted. */
  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    long earlierChildRowCount = readChildRowCount();
    long insertedCount = copyWriter.copyRows(rows, rowIndexes);
    if (insertedCount + readChildRowCount() - earlierChildRowCount < rowIndexes.length) {
      throw RejectedRowException.createUnapplied("a trigger has skipped it by returning null");
    }
  }

  private long readChildRowCount() throws SQLException {
    return guard.hasChildTables()
        ? Statements.queryRows(connection, childRowCountSql, row -> row.getLong(1)).getFirst()
        : 0;
  }
}
