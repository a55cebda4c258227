package io.epochlog.connector.sql.write;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.RowCodec;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Schema;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Types;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;

/**
 * A temporary table of the rows that {@link UpdatePairer} cannot apply yet, so that their number is
 * not limited by memory. An open row is stored with its key. The table ends with the transaction.
 */
public final class HeldRowTable {
  private static final String TABLE = "epochlog_held_rows";
  private static final int FILTER_BITS = 18;

  private final Connection connection;
  private final Schema schema;

  /** Has a bit set for the hash of each open key, which saves the lookup of most other keys. */
  private final BitSet openKeyFilter = new BitSet();

  private long openRowCount;
  private boolean exists;

  public HeldRowTable(Connection connection, Schema schema) {
    this.connection = connection;
    this.schema = schema;
  }

  boolean hasOpenRows() {
    return openRowCount > 0;
  }

  boolean mayHaveOpenRow(ByteString key) {
    return openKeyFilter.get(getFilterIndex(key));
  }

  /** Stores the rows at {@code rowIndexes}, which include those of {@code openRowsByKey}. */
  void insertRows(
      int bufferNumber, RowBuffer rows, int[] rowIndexes, Map<ByteString, Integer> openRowsByKey)
      throws SQLException {
    if (rowIndexes.length == 0) {
      return;
    }
    createTableIfMissing();
    if (!hasOpenRows()) {
      openKeyFilter.clear();
    }
    Map<Integer, ByteString> keysByRow = new HashMap<>();
    openRowsByKey.forEach((key, row) -> keysByRow.put(row, key));
    openRowsByKey.keySet().forEach(key -> openKeyFilter.set(getFilterIndex(key)));
    openRowCount += openRowsByKey.size();
    Statements.executeBatch(
        connection,
        "INSERT INTO " + TABLE + " VALUES (?, ?, ?, ?)",
        Ints.asList(rowIndexes),
        (statement, row) -> {
          ByteString key = keysByRow.get(row);
          Statements.bindParameters(statement, bufferNumber, row, RowCodec.encodeRow(rows, row));
          statement.setObject(4, key == null ? null : computeDigest(key), Types.BINARY);
        });
  }

  /** Deletes the open rows of {@code keys}. */
  void deleteOpenRows(Collection<ByteString> keys) throws SQLException {
    openRowCount -= changeOpenRows("DELETE FROM " + TABLE, keys);
  }

  /** Turns the open rows of {@code keys} into deletes, and returns whether there was any. */
  boolean closeOpenRows(Collection<ByteString> keys) throws SQLException {
    long closedCount = changeOpenRows("UPDATE " + TABLE + " SET open_key = NULL", keys);
    openRowCount -= closedCount;
    return closedCount > 0;
  }

  /** Returns the lowest buffer number of an open row, of which there must be one. */
  int readFirstOpenBufferNumber() throws SQLException {
    String sql = "SELECT min(buffer_number) FROM " + TABLE + " WHERE open_key IS NOT NULL";
    return Statements.queryRows(connection, sql, row -> row.getInt(1)).getFirst();
  }

  /** Returns the rows of one buffer in their original order. */
  RowBuffer readRows(int bufferNumber) throws SQLException {
    RowBuffer rows = new RowBuffer(schema);
    if (exists) {
      RowBatch decoded = new RowBatch(schema);
      String sql = "SELECT data FROM " + TABLE + " WHERE buffer_number = ? ORDER BY row_index";
      Statements.visitRows(
          connection,
          sql,
          row -> {
            RowCodec.decodeRow(row.getBytes(1), decoded);
            rows.appendRows(decoded);
          },
          bufferNumber);
    }
    return rows;
  }

  void dropTable() throws SQLException {
    if (exists) {
      Statements.executeSql(connection, "DROP TABLE " + TABLE);
    }
    exists = false;
    openRowCount = 0;
  }

  private void createTableIfMissing() throws SQLException {
    if (!exists) {
      Statements.executeSql(
          connection,
          """
          CREATE TEMPORARY TABLE %s (buffer_number integer, row_index integer, data bytea,
            open_key bytea UNIQUE, PRIMARY KEY (buffer_number, row_index))
          """
              .formatted(TABLE));
    }
    exists = true;
  }

  private long changeOpenRows(String sql, Collection<ByteString> keys) throws SQLException {
    return Statements.executeBatch(
        connection,
        sql + " WHERE open_key = ?",
        keys,
        (statement, key) -> statement.setBytes(1, computeDigest(key)));
  }

  /** A digest fits an index entry, whatever the size of the key. */
  private static byte[] computeDigest(ByteString key) {
    return Hashing.sha256().hashBytes(key.asReadOnlyByteBuffer()).asBytes();
  }

  private static int getFilterIndex(ByteString key) {
    return (int) (KeyHasher.mixBits(key.hashCode()) >>> (Long.SIZE - FILTER_BITS));
  }
}
