package io.epochlog.connector.sql;

import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.RowBatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Writes buffers to the user's table. When the database refuses a bulk write because of a row, it
 * bisects the buffer under savepoints to find that row, and then reports it or dead-letters it.
 */
final class TargetTable {
  private final SqlSession session;
  private final Connection connection;
  private final TableName table;
  private final List<TableColumn> tableColumns;
  private final RowWriter writer;
  private final boolean acceptsRetractions;
  private final @Nullable DeadLetterTable deadLetters;
  private boolean hasWrittenSinceSavepoint;

  TargetTable(
      SqlSession session,
      Connection connection,
      SqlSinkOptions options,
      TableName table,
      @Nullable DeadLetterTable deadLetters)
      throws SQLException, SinkException {
    this.session = session;
    this.connection = connection;
    this.table = table;
    this.deadLetters = deadLetters;
    tableColumns = session.describeTable(table);
    List<ColumnMapping> columns =
        new TableCatalog(session, connection, options).matchColumns(table, tableColumns);
    writer = session.createRowWriter(table, columns);
    int operationIndex = options.schema().getColumnCount() + RowBuffer.OPERATION_INDEX;
    acceptsRetractions =
        options.mode() != WriteMode.APPEND || columns.getLast().bufferIndex() == operationIndex;
  }

  /**
   * Opens a transaction, in which the columns are those that the writer was built for.
   *
   * @return the number of rows that {@code progressUpdate} changed
   */
  int beginTransaction(BoundStatement progressUpdate) throws SQLException, SinkException {
    SqlSession.TransactionStart start = session.prepareTransaction(table, progressUpdate);
    hasWrittenSinceSavepoint = false;
    if (!start.columns().equals(tableColumns)) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE, "the columns of table " + table + " have changed", null);
    }
    return start.progressRowCount();
  }

  void writeRows(RowBuffer rows) throws SQLException, SinkException {
    int rowCount = rows.getRows().getRowCount();
    for (int row = 0; !acceptsRetractions && row < rowCount; row++) {
      if (rows.isRetraction(row)) {
        throw createRejection(
            rows,
            row,
            "mode append cannot apply a delete or an update; use mode upsert, or add a text column"
                + " _op to the table to record each operation");
      }
    }
    if (rowCount > 0) {
      writeRange(rows, 0, rowCount);
    }
  }

  private void writeRange(RowBuffer rows, int fromRow, int toRow)
      throws SQLException, SinkException {
    Optional<String> reason = tryWriteRange(rows, fromRow, toRow);
    if (reason.isEmpty()) {
      return;
    }
    if (toRow - fromRow > 1) {
      int middleRow = (fromRow + toRow) >>> 1;
      writeRange(rows, fromRow, middleRow);
      writeRange(rows, middleRow, toRow);
    } else if (deadLetters != null) {
      deadLetters.insertRow(rows, fromRow, reason.get());
      hasWrittenSinceSavepoint = true;
    } else {
      throw createRejection(
          rows, fromRow, reason.get() + "; change the table, or set dead_letter_table");
    }
  }

  /** Writes all rows, or none and returns the reason for which one of them was refused. */
  private Optional<String> tryWriteRange(RowBuffer rows, int fromRow, int toRow)
      throws SQLException {
    if (hasWrittenSinceSavepoint) {
      Statements.executeSql(connection, "RELEASE " + SqlSession.ROWS_SAVEPOINT);
      Statements.executeSql(connection, "SAVEPOINT " + SqlSession.ROWS_SAVEPOINT);
      hasWrittenSinceSavepoint = false;
    }
    try {
      writer.writeRows(rows, fromRow, toRow);
      hasWrittenSinceSavepoint = true;
      return Optional.empty();
    } catch (SQLException e) {
      if (!session.isRowError(e)) {
        throw e;
      }
      try {
        Statements.executeSql(connection, "ROLLBACK TO " + SqlSession.ROWS_SAVEPOINT);
      } catch (SQLException rollbackError) {
        e.addSuppressed(rollbackError);
        throw e;
      }
      return Optional.of(String.valueOf(session.translateError(e).getMessage()));
    }
  }

  private SinkException createRejection(RowBuffer buffer, int row, String reason) {
    RowBatch rows = buffer.getRows();
    return new SinkException(
        SinkException.Kind.REJECTED,
        "table %s rejects the row of epoch %d, vnode %d, sequence %d: %s"
            .formatted(
                table, buffer.getEpoch(row), rows.getVnode(row), rows.getSequence(row), reason),
        null);
  }
}
