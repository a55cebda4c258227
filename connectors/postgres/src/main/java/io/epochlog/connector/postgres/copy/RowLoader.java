package io.epochlog.connector.postgres.copy;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Inserts rows into one table, in their order. */
public interface RowLoader {
  /** Returns the number of rows that the server has inserted, which a trigger can reduce. */
  long copyRows(RowBuffer rows, int[] rowIndexes) throws SQLException;

  /** Creates a loader. {@code hasControlColumns} is true for a {@link StagingTable}. */
  static RowLoader createLoader(
      Connection connection,
      CopyChannel channel,
      TableName table,
      List<ColumnMapping> columns,
      Map<ColumnMapping, PostgresType> types,
      boolean hasControlColumns)
      throws SQLException, SinkException {
    return columns.stream()
            .anyMatch(column -> Objects.requireNonNull(types.get(column)).needsTextInput(column))
        ? new TextInputLoader(connection, channel, table, columns, types, hasControlColumns)
        : new CopyWriter(channel, table, columns, types, hasControlColumns);
  }
}
