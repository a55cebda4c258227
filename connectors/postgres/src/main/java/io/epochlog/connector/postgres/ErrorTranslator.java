package io.epochlog.connector.postgres;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.connection.PoolerCheck;
import io.epochlog.connector.postgres.connection.PostgresOptions;
import io.epochlog.connector.postgres.socket.SocketGuard;
import io.epochlog.connector.postgres.table.ServerErrors;
import io.epochlog.connector.postgres.write.RowErrors;
import io.epochlog.connector.sql.RejectedRowException;
import java.net.SocketTimeoutException;
import java.sql.SQLException;
import java.util.Set;
import java.util.regex.Pattern;

/** Classifies and describes the errors of one session, and records the hazards that they show. */
final class ErrorTranslator {
  private static final String DEADLOCK_STATE = "40P01";

  /** A prepared statement is missing or exists already, as in another client's session. */
  private static final Set<String> STATEMENT_NAME_STATES = Set.of("26000", "42P05");

  /** Missing objects and privileges, and unsupported features. */
  private static final Pattern TABLE_ERROR_STATES = Pattern.compile("(42|3F|0A|54)...|55000");

  private final PostgresOptions options;
  private final ObservedHazards hazards;
  private final SocketGuard socketGuard;
  private boolean timeoutHidesDeadlocks;
  private boolean mayQuoteRows;

  ErrorTranslator(PostgresOptions options, ObservedHazards hazards, SocketGuard socketGuard) {
    this.options = options;
    this.hazards = hazards;
    this.socketGuard = socketGuard;
  }

  /** Sets whether lock_timeout ends a deadlock before the server looks for one. */
  void setTimeoutHidesDeadlocks(boolean timeoutHidesDeadlocks) {
    this.timeoutHidesDeadlocks = timeoutHidesDeadlocks;
  }

  /** Sets whether the server has been sent rows in this transaction, which its errors may quote. */
  void setMayQuoteRows(boolean mayQuoteRows) {
    this.mayQuoteRows = mayQuoteRows;
  }

  boolean isNetworkTimeout(SQLException error) {
    return socketGuard
        .getCloseReason()
        .map(socketGuard.describeTimeout()::equals)
        .orElseGet(() -> Throwables.getRootCause(error) instanceof SocketTimeoutException);
  }

  SinkException translateError(SQLException error, boolean isPooled, boolean isConnected) {
    String state = String.valueOf(error.getSQLState());
    if (state.equals(DEADLOCK_STATE)
        || (state.equals(ServerErrors.LOCK_TIMEOUT_STATE)
            && mayQuoteRows
            && timeoutHidesDeadlocks)) {
      hazards.transactionLock().recordDeadlock();
    } else if (state.equals(ServerErrors.LOCK_TIMEOUT_STATE) && mayQuoteRows) {
      hazards.transactionLock().recordRowLockTimeout();
    }
    if (mayQuoteRows && isNetworkTimeout(error)) {
      hazards.hasTimedOut().set(true);
    }
    if (socketGuard.hadUnreadInput()) {
      hazards.hasReceivedMessages().set(true);
    }
    boolean permanent = RowErrors.isRowError(error) || TABLE_ERROR_STATES.matcher(state).matches();
    return new SinkException(
        permanent ? SinkException.Kind.REJECTED : SinkException.Kind.RETRYABLE,
        socketGuard.getCloseReason().orElseGet(() -> describeError(error, isPooled, isConnected)),
        mayQuoteRows ? null : error);
  }

  private String describeError(SQLException error, boolean isPooled, boolean isConnected) {
    if (error instanceof RejectedRowException) {
      return String.valueOf(error.getMessage());
    }
    if (isPooled && STATEMENT_NAME_STATES.contains(String.valueOf(error.getSQLState()))) {
      return PoolerCheck.REFUSAL;
    }
    if (ServerErrors.LOCK_TIMEOUT_STATE.equals(error.getSQLState())) {
      return "another session held a lock on the sink's tables for longer than lock_timeout ("
          + options.lockTimeout().toMillis()
          + " ms); pg_locks shows which";
    }
    boolean hasTimedOut =
        Throwables.getCausalChain(error).stream()
            .anyMatch(SocketTimeoutException.class::isInstance);
    return hasTimedOut && isConnected
        ? socketGuard.describeTimeout()
        : ServerErrors.describeError(error, mayQuoteRows);
  }
}
