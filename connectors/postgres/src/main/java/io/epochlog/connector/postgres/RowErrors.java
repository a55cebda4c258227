package io.epochlog.connector.postgres;

import io.epochlog.connector.sql.SqlSession.Violation;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.WriteMode;
import java.sql.Connection;
import java.sql.SQLException;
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
