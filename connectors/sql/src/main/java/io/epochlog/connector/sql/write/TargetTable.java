package io.epochlog.connector.sql.write;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.BoundStatement;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.KeyProbe;
import io.epochlog.connector.sql.dialect.RolledBackRows;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.dialect.StatementLimit;
import io.epochlog.core.row.RowBatch;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Writes buffers to the user's table. When the database refuses a bulk write because of a row, it
 * bisects the buffer under savepoints to find that row, and then reports it or dead-letters it.
 */
public final class TargetTable {
  /** One bulk write, which has no effect if it has a {@code rowError}. */
  @SuppressWarnings("ArrayRecordComponent") // It is never compared.
  private record Write(int[] rowIndexes, @Nullable SQLException rowError) {}

  /** Creates the writer for the table's matched columns. */
  public interface WriterFactory {
    RowWriter createWriter(List<ColumnMapping> columns) throws SQLException, SinkException;
  }

  /** A larger write is bisected before any part of it is copied. */
  private static final long MAX_COPIED_BYTES = 64 << 10;

  private final SqlSession session;
  private final Connection connection;
  private final TableName table;
  private final List<TableColumn> tableColumns;
  private final RowWriter writer;
  private final @Nullable KeyProbe keyProbe;
  private final RejectionPolicy policy;
  private final Optional<RolledBackRows> rolledBackRows;
  private final boolean acceptsRetractions;

  /** The columns that a delete does not use. A retraction of another mode is no delete. */
  private final BitSet unusedColumns = new BitSet();

  private final @Nullable DeadLetterTable deadLetters;
  private final StatementLimit statementLimit;
  private boolean hasWrittenSinceSavepoint;

  public TargetTable(
      SqlSession session,
      Connection connection,
      SqlSinkOptions options,
      SinkTables tables,
      WriterFactory writerFactory,
      @Nullable DeadLetterTable deadLetters,
      BitSet addedColumns)
      throws SQLException, SinkException {
    this.session = session;
    this.connection = connection;
    this.table = tables.target();
    this.deadLetters = deadLetters;
    tableColumns = session.describeTable(table);
    List<ColumnMapping> columns =
        new TableCatalog(session, connection, options).matchColumns(table, tableColumns);
    writer = writerFactory.createWriter(columns);
    keyProbe =
        options.mode() == WriteMode.UPSERT && options.hasFilter()
            ? session.createKeyProbe(options.listKeyColumns(columns))
            : null;
    policy = new RejectionPolicy(session, options, table, columns, addedColumns);
    statementLimit = session.getStatementLimit();
    rolledBackRows = session.findRolledBackRows();
    int operationIndex = options.schema().getColumnCount() + RowBuffer.OPERATION_INDEX;
    acceptsRetractions =
        options.mode() != WriteMode.APPEND || columns.getLast().bufferIndex() == operationIndex;
    for (int index = 0; index < options.schema().getColumnCount(); index++) {
      unusedColumns.set(
          index,
          options.mode() == WriteMode.UPSERT
              && !options.isKey(index)
              && index != options.keyOrder().versionIndex());
    }
  }

  /**
   * Opens a transaction, in which the columns are those that the writer was built for.
   *
   * @return the number of rows that {@code progressUpdate} changed
   */
  public int beginTransaction(BoundStatement progressUpdate) throws SQLException, SinkException {
    SqlSession.TransactionStart start = session.prepareTransaction(table, progressUpdate);
    hasWrittenSinceSavepoint = false;
    if (!start.columns().equals(tableColumns)) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE, "the columns of table " + table + " have changed", null);
    }
    return start.progressRowCount();
  }

  public void writeRows(RowBuffer rows) throws SQLException, SinkException {
    int rowCount = rows.getRows().getRowCount();
    for (int row = 0; !acceptsRetractions && row < rowCount; row++) {
      if (rows.isRetraction(row)) {
        throw policy.createRejection(
            rows,
            row,
            "mode append cannot apply a delete or an update; use mode upsert, or add a text column"
                + " _op to the table to record each operation");
      }
    }
    writeRows(rows, IntStream.range(0, rowCount).toArray());
  }

  /** Writes the rows at the ascending {@code rowIndexes}. */
  void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException, SinkException {
    for (int start = 0; start < rowIndexes.length; ) {
      Write write = writePrefix(rows, rowIndexes, start);
      if (write.rowError() != null) {
        isolateRejectedRows(rows, write.rowIndexes(), write.rowError());
      }
      start += write.rowIndexes().length;
    }
  }

  /** Stores a row of the log, for which the sink's query has failed, as a dead letter. */
  public void writeDeadLetter(RowBatch input, int row, String reason)
      throws SQLException, SinkException {
    RowBatch copy = new RowBatch(input.getSchema());
    copy.appendRows(input, row, row + 1);
    copy.setEpoch(input.getEpoch());
    RowBuffer letter = new RowBuffer(input.getSchema());
    letter.appendRows(copy);
    requireNonNull(deadLetters).insertRow(letter, 0, reason, /* detail= */ "");
    retainChanges();
  }

  /** Writes combined changes, and returns false as soon as the table refuses one. */
  public boolean writeChanges(RowBuffer changes) throws SQLException, SinkException {
    if (rolledBackRows.isPresent()) {
      return false;
    }
    int[] rowIndexes = IntStream.range(0, changes.getRows().getRowCount()).toArray();
    for (int start = 0; start < rowIndexes.length; ) {
      Write write = writePrefix(changes, rowIndexes, start);
      if (write.rowError() != null) {
        return false;
      }
      start += write.rowIndexes().length;
    }
    return true;
  }

  /** Attempts as many rows from {@code start} as the database takes within its timeout. */
  private Write writePrefix(RowBuffer rows, int[] rowIndexes, int start)
      throws SQLException, SinkException {
    if (rolledBackRows.isPresent()) {
      return writeSingleRow(rows, rowIndexes[start], rolledBackRows.get());
    }
    while (true) {
      int rowCount = Math.min(rowIndexes.length - start, statementLimit.getMaxRowCount());
      int[] prefix = Arrays.copyOfRange(rowIndexes, start, start + rowCount);
      SQLException error = tryWriteRows(rows, prefix).orElse(null);
      if (error == null || !session.isStatementTimeout(error)) {
        return new Write(prefix, error);
      }
    }
  }

  /** Writes to a table whose refusal of a row may end the transaction. */
  private Write writeSingleRow(RowBuffer rows, int row, RolledBackRows known)
      throws SQLException, SinkException {
    int[] rowIndexes = {row};
    Optional<SQLException> knownError = known.findError(rows, row);
    try {
      return new Write(
          rowIndexes,
          knownError.isPresent() ? knownError.get() : tryWriteRows(rows, rowIndexes).orElse(null));
    } catch (SQLException error) {
      if (!session.isRowError(error)) {
        throw error;
      }
      String reason = policy.explainDeadLetter(rows, row, error, deadLetters != null);
      known.addRow(rows, row, error);
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          "table %s has rolled back the transaction, which is repeated with a dead letter: %s"
              .formatted(table, reason),
          null);
    }
  }

  private void isolateRejectedRows(RowBuffer rows, int[] rowIndexes, SQLException error)
      throws SQLException, SinkException {
    if (rowIndexes.length > 1) {
      int middle = rowIndexes.length / 2;
      writeRows(rows, Arrays.copyOfRange(rowIndexes, 0, middle));
      writeRows(rows, Arrays.copyOfRange(rowIndexes, middle, rowIndexes.length));
      return;
    }
    String reason = policy.explainDeadLetter(rows, rowIndexes[0], error, deadLetters != null);
    String detail = String.valueOf(Throwables.getRootCause(error).getMessage());
    requireNonNull(deadLetters).insertRow(rows, rowIndexes[0], reason, detail);
    retainChanges();
  }

  /** Keeps a later rejection from rolling back what the transaction has changed so far. */
  void retainChanges() {
    hasWrittenSinceSavepoint = true;
  }

  /** Writes all rows, or none and returns the refusal of a row or the statement's timeout. */
  Optional<SQLException> tryWriteRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    Optional<SQLException> error = tryWithFallback(rows, rowIndexes);
    if (keyProbe != null && error.filter(session::isRowError).isPresent()) {
      // A filter makes a delete of each excluded row, which has no effect if its key cannot exist.
      BitSet skippedRows =
          keyProbe.findUnstorableKeys(
              rows, Arrays.stream(rowIndexes).filter(rows::isRetraction).toArray());
      if (!skippedRows.isEmpty()) {
        return tryWriteRows(
            rows, Arrays.stream(rowIndexes).filter(row -> !skippedRows.get(row)).toArray());
      }
    }
    return error.filter(session::isRowError).isPresent() && canOmitValues(rows, rowIndexes)
        ? tryWithFallback(
            rows.copyRows(rowIndexes, rows::isRetraction, unusedColumns),
            IntStream.range(0, rowIndexes.length).toArray())
        : error;
  }

  /** The writers convert a delete's other values too, although only its key and version count. */
  private boolean canOmitValues(RowBuffer rows, int[] rowIndexes) {
    return !rows.isCombined()
        && (rowIndexes.length == 1
            || Arrays.stream(rowIndexes).mapToLong(rows::getValueBytes).sum() <= MAX_COPIED_BYTES)
        && Arrays.stream(rowIndexes)
            .filter(rows::isRetraction)
            .anyMatch(
                row ->
                    unusedColumns.stream().anyMatch(index -> !rows.getColumn(index).isNull(row)));
  }

  private Optional<SQLException> tryWithFallback(RowBuffer rows, int[] rowIndexes)
      throws SQLException {
    Optional<SQLException> error = tryWriteRows(writer, rows, rowIndexes);
    Optional<RowWriter> fallback = error.flatMap(writer::findFallback);
    return fallback.isPresent() ? tryWriteRows(fallback.get(), rows, rowIndexes) : error;
  }

  private Optional<SQLException> tryWriteRows(RowWriter rowWriter, RowBuffer rows, int[] rowIndexes)
      throws SQLException {
    if (rowIndexes.length == 0) {
      return Optional.empty();
    }
    if (hasWrittenSinceSavepoint) {
      Statements.executeSql(connection, "RELEASE " + SqlSession.ROWS_SAVEPOINT);
      Statements.executeSql(connection, "SAVEPOINT " + SqlSession.ROWS_SAVEPOINT);
      hasWrittenSinceSavepoint = false;
    }
    long startNanos = System.nanoTime();
    try {
      rowWriter.writeRows(rows, rowIndexes);
      statementLimit.recordSuccess(rowIndexes.length, System.nanoTime() - startNanos);
      retainChanges();
      return Optional.empty();
    } catch (SQLException e) {
      if (session.isStatementTimeout(e) && rowIndexes.length > 1) {
        statementLimit.recordTimeout(rowIndexes.length, System.nanoTime() - startNanos);
      } else if (session.isNetworkTimeout(e)) {
        statementLimit.recordTimeout(rowIndexes.length, System.nanoTime() - startNanos);
        throw e;
      } else if (!session.isRowError(e)) {
        throw e;
      }
      try {
        Statements.executeSql(connection, "ROLLBACK TO " + SqlSession.ROWS_SAVEPOINT);
      } catch (SQLException rollbackError) {
        e.addSuppressed(rollbackError);
        throw e;
      }
      return Optional.of(e);
    }
  }
}
