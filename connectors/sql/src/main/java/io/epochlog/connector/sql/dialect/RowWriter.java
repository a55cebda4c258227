package io.epochlog.connector.sql.dialect;

import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import java.sql.SQLException;
import java.util.Optional;

/** Applies rows to the target table within the open transaction. */
public interface RowWriter {
  /** Applies the rows at the ascending {@code rowIndexes}. The caller rolls back a failed call. */
  void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException;

  /** Returns a writer that may accept the rows which this one has refused with {@code error}. */
  default Optional<RowWriter> findFallback(SQLException error) {
    return Optional.empty();
  }

  /**
   * Returns a fallback for a table whose insert trigger {@code updates} would skip. It applies no
   * row, and only finds out whether a single row that the upsert has refused with {@code error} is
   * a valid update.
   */
  static RowWriter createTrialWriter(RowWriter updates, SQLException error, String triggerRemedy) {
    return (rows, rowIndexes) -> {
      if (rowIndexes.length > 1) {
        throw error;
      }
      updates.writeRows(rows, rowIndexes);
      throw RejectedRowException.createForValidRow(
          "it passes the constraints only as an update, which would skip the table's BEFORE INSERT trigger; give the columns outside the schema defaults that pass them, or "
              + triggerRemedy);
    };
  }
}
