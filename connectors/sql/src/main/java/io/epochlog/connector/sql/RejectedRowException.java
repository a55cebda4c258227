package io.epochlog.connector.sql;

import java.sql.SQLDataException;
import org.jspecify.annotations.Nullable;

/** One of the rows of a write cannot be applied. The message holds no row value; the cause may. */
public final class RejectedRowException extends SQLDataException {
  private static final long serialVersionUID = 1L;
  private static final String DATA_EXCEPTION_STATE = "22000";

  private final boolean isRowValid;

  /** Creates a rejection by the sink itself. */
  public RejectedRowException(String reason) {
    this(reason, null);
  }

  /** Creates a rejection whose {@code cause} only a dead letter shows. */
  public RejectedRowException(String reason, @Nullable Throwable cause) {
    this(reason, cause, /* isRowValid= */ false);
  }

  private RejectedRowException(String reason, @Nullable Throwable cause, boolean isRowValid) {
    super(reason, DATA_EXCEPTION_STATE, cause);
    this.isRowValid = isRowValid;
  }

  /**
   * Creates a rejection that stops the sink even with a dead-letter table. {@code reason} has the
   * remedy.
   */
  public static RejectedRowException createForValidRow(String reason) {
    return new RejectedRowException(reason, null, /* isRowValid= */ true);
  }

  /** Creates the rejection of a row that the database has accepted, but not visibly applied. */
  public static RejectedRowException createUnapplied(String reason) {
    return new RejectedRowException(reason + " (if that is intended, set verify_writes: false)");
  }

  public boolean isRowValid() {
    return isRowValid;
  }
}
