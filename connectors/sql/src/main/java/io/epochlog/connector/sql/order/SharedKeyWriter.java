package io.epochlog.connector.sql.order;

import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.connector.sql.keys.KeyTable;
import java.sql.SQLException;
import java.util.Optional;

/**
 * Records the keys of a sink that does not check key order, for another log's sink that does. A
 * worker of release 0.4.0, which knows no {@link PositionHandover}, would otherwise take the {@code
 * _vnode} and {@code _epoch} of these rows for its own.
 */
public record SharedKeyWriter(RowWriter upserts, PositionTable table, KeyDigests digests)
    implements RowWriter {
  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    // The upserts come first, because they may roll back to the caller's savepoint.
    upserts.writeRows(rows, rowIndexes);
    for (int[] part : KeyTable.splitRows(rowIndexes)) {
      table.lockEntries(digests.listDigests(rows.getRows(), part));
    }
  }

  @Override
  public Optional<RowWriter> findFallback(SQLException error) {
    return upserts
        .findFallback(error)
        .map(fallback -> new SharedKeyWriter(fallback, table, digests));
  }
}
