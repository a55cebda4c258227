package io.epochlog.connector.sql.dialect;

import io.epochlog.connector.sql.RowBuffer;
import java.sql.SQLException;
import java.util.BitSet;

/** Tests whether the key columns of the target table can hold the keys of some rows. */
public interface KeyProbe {
  /**
   * Returns those of {@code rowIndexes} whose key no row of the table can have. It may roll back to
   * {@link SqlSession#ROWS_SAVEPOINT}.
   */
  BitSet findUnstorableKeys(RowBuffer rows, int[] rowIndexes) throws SQLException;
}
