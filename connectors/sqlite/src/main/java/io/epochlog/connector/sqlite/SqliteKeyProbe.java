package io.epochlog.connector.sqlite;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RejectedRowException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.dialect.KeyProbe;
import java.sql.SQLException;
import java.util.BitSet;
import java.util.List;

/** Finds the keys that a column's type affinity would alter. SQLite compares all others. */
final class SqliteKeyProbe implements KeyProbe {
  private final List<SqliteValues> converters;

  SqliteKeyProbe(List<ColumnMapping> keyColumns) {
    converters =
        keyColumns.stream().map(column -> new SqliteValues(column, /* isSummed= */ false)).toList();
  }

  @Override
  public BitSet findUnstorableKeys(RowBuffer rows, int[] rowIndexes) throws SQLException {
    BitSet unstorableRows = new BitSet();
    for (int row : rowIndexes) {
      try {
        for (SqliteValues converter : converters) {
          converter.convertValue(rows, row);
        }
      } catch (RejectedRowException _) {
        unstorableRows.set(row);
      }
    }
    return unstorableRows;
  }
}
