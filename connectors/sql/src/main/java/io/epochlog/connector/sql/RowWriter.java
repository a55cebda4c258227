package io.epochlog.connector.sql;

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
}
