package io.epochlog.connector.sql.write;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.core.row.RowBatch;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/**
 * Tells an invalid row, which may become a dead letter, from a valid one that the table refuses.
 */
final class RejectionPolicy {
  private static final String CROSS_KEY_ADVICE =
      "; the constraint relates different keys, which reach the table in any order, so the row may be valid"
          + " and is no dead letter. Drop the constraint, and add it again once the sink is paused or"
          + " finished; to reject such rows instead, check them in a trigger";

  private final SqlSession session;
  private final TableName table;
  private final SqlSinkOptions options;

  /** The columns that were added to the schema, and that take no null. */
  private final List<ColumnMapping> addedRequiredColumns;

  RejectionPolicy(
      SqlSession session,
      SqlSinkOptions options,
      TableName table,
      List<ColumnMapping> columns,
      BitSet addedColumns) {
    this.session = session;
    this.table = table;
    this.options = options;
    addedRequiredColumns =
        addedColumns.stream().mapToObj(columns::get).filter(options::refusesNull).toList();
  }

  /**
   * Returns the reason for the dead letter of {@code row}.
   *
   * @throws SinkException of kind {@code REJECTED} if the row must stop the sink
   */
  String explainDeadLetter(RowBuffer rows, int row, SQLException error, boolean hasDeadLetterTable)
      throws SQLException, SinkException {
    String reason = String.valueOf(session.translateError(error).getMessage());
    Optional<String> advice = findAdviceForValidRow(rows, row, error);
    if (advice.isPresent() || !hasDeadLetterTable) {
      throw createRejection(
          rows, row, reason + advice.orElse("; change the table, or set dead_letter_table"));
    }
    return reason;
  }

  SinkException createRejection(RowBuffer buffer, int row, String reason) {
    RowBatch rows = buffer.getRows();
    return new SinkException(
        SinkException.Kind.REJECTED,
        "table %s rejects the row of epoch %d, vnode %d, sequence %d: %s"
            .formatted(
                table, buffer.getEpoch(row), rows.getVnode(row), rows.getSequence(row), reason),
        null);
  }

  private Optional<String> findAdviceForValidRow(RowBuffer rows, int row, SQLException error)
      throws SQLException {
    if (error instanceof RejectedRowException rejection) {
      return rejection.isRowValid() ? Optional.of("") : Optional.empty();
    }
    List<SqlSession.ForeignKey> foreignKeys = session.listViolatedForeignKeys(error);
    if (!foreignKeys.isEmpty()) {
      return foreignKeys.stream()
              .anyMatch(key -> options.deadLetterForeignKeys().contains(key.name()))
          ? Optional.empty()
          : Optional.of(buildForeignKeyAdvice(foreignKeys.getFirst()));
    }
    return switch (session.classifyViolation(error)) {
      case CROSS_KEY -> Optional.of(CROSS_KEY_ADVICE);
      case MISSING_PARTITION ->
          Optional.of(
              "; the row may be valid and is no dead letter. Create its partition, or a DEFAULT partition");
      case ROW_SECURITY ->
          Optional.of("; give the role a policy that admits the row, or BYPASSRLS");
      case SEQUENCE ->
          Optional.of(
              "; the value comes from a sequence, so the row may be valid and is no dead letter. Widen the sequence and its column, or move it past the stored values with setval");
      case NOT_NULL ->
          addedRequiredColumns.stream()
              .filter(column -> rows.getColumn(column.bufferIndex()).isNull(row))
              .findFirst()
              .map(column -> "; " + column.describeAddedNotNull());
      case OTHER -> Optional.empty();
    };
  }

  private String buildForeignKeyAdvice(SqlSession.ForeignKey key) {
    if (key.isSelfReferencing()) {
      return CROSS_KEY_ADVICE;
    }
    return ("; the writer of the foreign key's other table may be behind, so the row may be valid and is no dead letter."
            + " The sink resumes once that table permits the row. If its sink has stopped at this constraint too, drop the constraint."
            + " To store such rows as dead letters, %sadd %s to dead_letter_foreign_keys")
        .formatted(
            options.deadLetterTable() == null ? "set dead_letter_table and " : "", key.name());
  }
}
