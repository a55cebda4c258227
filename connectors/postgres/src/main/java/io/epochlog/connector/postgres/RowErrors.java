package io.epochlog.connector.postgres;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SqlSession.Violation;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Tells the errors that one row has caused from those of the table or the server. */
final class RowErrors {
  /**
   * Keys that collide, bad data, constraint and check-option violations, oversized values, trigger
   * exceptions.
   */
  private static final Pattern ROW_ERROR_STATES =
      Pattern.compile("(09|20|21|22|23|27|38|44|P0)...|54000");

  /**
   * Faults of the connection, the transaction, locks, resources or the server, which a trigger may
   * raise again.
   */
  private static final Pattern OPERATIONAL_STATES =
      Pattern.compile("(08|25|40|53|57|58|XX)...|55P03");

  /** The server's routine of PL/pgSQL's RAISE, whose state the trigger's author chooses. */
  private static final String RAISE_ROUTINE = "exec_stmt_raise";

  private static final String POLICY_ROUTINE = "ExecWithCheckOptions";

  private static final String SELF_REFERENCE_SQL =
      """
      SELECT FROM pg_constraint
      WHERE conname = ? AND conrelid = to_regclass(quote_ident(?) || '.' || quote_ident(?))
        AND coalesce(pg_partition_root(conrelid), conrelid) = coalesce(pg_partition_root(confrelid), confrelid)
      """;

  /**
   * Selects the unwritten columns, unless a named constraint omits them. Column 0 is the whole row.
   */
  private static final String OTHER_COLUMNS_SQL =
      """
      SELECT FROM pg_attribute
      WHERE attrelid = to_regclass(?) AND attnum > 0 AND NOT attisdropped AND attname <> ALL (?)
        AND NOT EXISTS (SELECT FROM pg_constraint
          WHERE conrelid = attrelid AND conname = ? AND NOT conkey && ARRAY[0, attnum]::int2[])
      """;

  private RowErrors() {}

  static boolean isRowError(SQLException error) {
    String state = String.valueOf(error.getSQLState());
    return ROW_ERROR_STATES.matcher(state).matches()
        || hasRoutine(error, POLICY_ROUTINE)
        || (hasRoutine(error, RAISE_ROUTINE) && !OPERATIONAL_STATES.matcher(state).matches());
  }

  /** Returns whether the statement itself has refused a value, and no trigger or conflict. */
  static boolean isValueError(SQLException error) {
    return String.valueOf(error.getSQLState()).matches("22...|23502|23514")
        && isFromStatement(error);
  }

  /**
   * Returns whether the value error {@code error} may involve a column that the sink does not
   * write. Runs after the statement has been rolled back.
   */
  static boolean mayConcernDefaults(KeyedTarget target, SQLException error) throws SQLException {
    ServerErrorMessage message = findMessage(error).orElseThrow();
    String[] writtenNames = ColumnMapping.listTargetNames(target.columns()).toArray(String[]::new);
    if (message.getColumn() != null) {
      return !List.of(writtenNames).contains(message.getColumn());
    }
    return !Statements.queryRows(
            target.connection(),
            OTHER_COLUMNS_SQL,
            _ -> true,
            message.getTable() == null
                ? target.name().toString()
                : new TableName(message.getSchema(), message.getTable()).toString(),
            writtenNames,
            String.valueOf(message.getConstraint()))
        .isEmpty();
  }

  /** In mode append no row gives up a unique value, so a duplicate is one in any order. */
  static Violation classifyViolation(Connection connection, WriteMode mode, SQLException error)
      throws SQLException {
    if (hasRoutine(error, POLICY_ROUTINE) && "42501".equals(error.getSQLState())) {
      return Violation.ROW_SECURITY;
    }
    if (findMessage(error).isEmpty()) {
      return Violation.OTHER;
    }
    return switch (String.valueOf(error.getSQLState())) {
      case "23502" -> Violation.NOT_NULL;
      case "23505", "23P01" ->
          mode == WriteMode.APPEND || !isFromStatement(error)
              ? Violation.OTHER
              : Violation.CROSS_KEY;
      case "23503" ->
          isSelfReference(connection, findMessage(error).orElseThrow())
              ? Violation.CROSS_KEY
              : Violation.OTHER;

      default -> Violation.OTHER;
    };
  }

  private static boolean isSelfReference(Connection connection, ServerErrorMessage message)
      throws SQLException {
    return !Statements.queryRows(
            connection,
            SELF_REFERENCE_SQL,
            _ -> true,
            String.valueOf(message.getConstraint()),
            String.valueOf(message.getSchema()),
            String.valueOf(message.getTable()))
        .isEmpty();
  }

  private static boolean isFromStatement(SQLException error) {
    return findMessage(error).filter(ServerErrors::isFromStatement).isPresent();
  }

  private static boolean hasRoutine(SQLException error, String routine) {
    return findMessage(error)
        .map(ServerErrorMessage::getRoutine)
        .filter(routine::equals)
        .isPresent();
  }

  private static Optional<ServerErrorMessage> findMessage(SQLException error) {
    return error instanceof PSQLException failure
        ? Optional.ofNullable(failure.getServerErrorMessage())
        : Optional.empty();
  }
}
