package io.epochlog.connector.sql;

import java.sql.SQLException;

/** Applies rows to the target table within the open transaction. */
public interface RowWriter {
  /** Applies rows {@code [fromRow, toRow)} in order. The caller rolls back a failed call. */
  void writeRows(RowBuffer rows, int fromRow, int toRow) throws SQLException;
}
