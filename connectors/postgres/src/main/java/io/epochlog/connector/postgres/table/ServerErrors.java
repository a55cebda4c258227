package io.epochlog.connector.postgres.table;

import static java.util.Map.entry;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.sql.BatchUpdateException;
import java.sql.SQLException;
import java.util.Map;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/**
 * Describes an error of a statement that has seen rows. Its message, detail, hint and context can
 * all quote them, so only the SQLSTATE and the names of catalog objects are used.
 */
public final class ServerErrors {
  public static final String LOCK_TIMEOUT_STATE = "55P03";
  public static final String CANCELED_STATE = "57014";

  static final String DEFERRABLE_KEY_CONDITION =
      "ON CONFLICT cannot use a deferrable constraint on the key; create it again as NOT DEFERRABLE";

  /** Faults of the connection, the transaction, privileges, resources or the server. */
  private static final Pattern OPERATIONAL_STATES = Pattern.compile("(08|25|53|57|58)...|42501");

  /** By SQLSTATE or its class, from the appendix "PostgreSQL Error Codes". */
  private static final Map<String, String> CONDITIONS =
      Map.ofEntries(
          entry("0A", "feature not supported"),
          entry("21", "cardinality violation"),
          entry("22", "invalid value"),
          entry("22001", "value too long"),
          entry("22003", "numeric value out of range"),
          entry("22007", "invalid date or time format"),
          entry("22008", "date or time out of range"),
          entry("22012", "division by zero"),
          entry("22021", "NUL character, or invalid bytes for the database's encoding"),
          entry("22P02", "invalid input syntax for the type"),
          entry("22P05", "character that the type or the database's encoding lacks"),
          entry("23", "integrity constraint violation"),
          entry("23502", "null value violates not-null constraint"),
          entry("23503", "violates foreign key constraint"),
          entry("23505", "duplicate key value violates unique constraint"),
          entry("23514", "violates check constraint, or fits no partition"),
          entry("23P01", "violates exclusion constraint"),
          entry("40", "transaction rollback"),
          entry("40P01", "deadlock detected"),
          entry("42", "invalid statement"),
          entry("42501", "permission denied, or row security policy violated"),
          entry("42703", "undefined column"),
          entry("42883", "undefined function"),
          entry("42P01", "undefined table"),
          entry("44", "violates the view's check option"),
          entry("53", "insufficient disk space or memory"),
          entry("54", "value too large or too deeply nested for a row or an index"),
          entry("57", "the server ended the statement or the session"),
          entry("57014", "statement canceled, or statement_timeout exceeded"),
          entry("P0", "a trigger or function has raised an exception"));

  private ServerErrors() {}

  public static String describeWithoutValues(PSQLException failure) {
    ServerErrorMessage error = requireNonNull(failure.getServerErrorMessage());
    String state = String.valueOf(error.getSQLState());
    ErrorContext context = ErrorContext.getContext(failure);
    // RAISE chooses its own state and fields, and dynamic SQL can name objects after values.
    boolean isFromStatement = context.isFromStatement();
    if (isFromStatement && OPERATIONAL_STATES.matcher(state).matches()) {
      return String.valueOf(error.getMessage());
    }
    StringJoiner details = new StringJoiner(", ", " (", ")");
    addName(details, "column", context.copyColumn());
    if (isFromStatement) {
      addName(details, "column", error.getColumn());
      addName(details, "constraint", error.getConstraint());
      addName(details, "domain", error.getDatatype());
    }
    context.describeFunction().ifPresent(details::add);
    details.add("SQLSTATE " + state + "; the server's log has the message");
    if (state.equals("55000") && "ExecCheckIndexConstraints".equals(error.getRoutine())) {
      return DEFERRABLE_KEY_CONDITION + details;
    }
    return CONDITIONS.getOrDefault(
            state, CONDITIONS.getOrDefault(state.substring(0, 2), "server error"))
        + details;
  }

  private static void addName(StringJoiner details, String kind, @Nullable String name) {
    if (name != null) {
      details.add(kind + " \"" + name + "\"");
    }
  }

  /** Returns the server's message, unless it {@code mayQuoteRows}, or else the driver's. */
  public static String describeError(SQLException error, boolean mayQuoteRows) {
    for (Throwable cause : Throwables.getCausalChain(error)) {
      if (cause instanceof PSQLException failure && failure.getServerErrorMessage() != null) {
        return mayQuoteRows
            ? describeWithoutValues(failure)
            : String.valueOf(failure.getServerErrorMessage().getMessage());
      }
    }
    Throwable rootCause = Throwables.getRootCause(error);
    // The message of a failed batch can list its parameters.
    String message = error instanceof BatchUpdateException ? "a batch failed" : error.getMessage();
    return message + (error.getCause() == null ? "" : " (" + rootCause + ")");
  }
}
