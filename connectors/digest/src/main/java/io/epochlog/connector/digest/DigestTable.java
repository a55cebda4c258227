package io.epochlog.connector.digest;

import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The table of digests: one row per vnode, to which each commit adds. A digest is stored as the
 * sums of its two 32-bit halves, because SQL integers do not wrap around. The columns' names carry
 * the version of the hash function.
 */
public final class DigestTable {
  /** The name of the table unless the option {@code table} gives another. */
  public static final String DEFAULT_NAME = "epochlog_digests";

  static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("vnode", ColumnType.INT32),
              new Column("row_count", ColumnType.INT64),
              new Column("digest_v1_high", ColumnType.INT64),
              new Column("digest_v1_low", ColumnType.INT64)),
          List.of("vnode"));

  private DigestTable() {}

  /** Returns the committed digests by vnode. {@code table} is SQL text, quoted where necessary. */
  public static SortedMap<Integer, VnodeDigest> readDigests(Connection connection, String table)
      throws SQLException {
    SortedMap<Integer, VnodeDigest> digests = new TreeMap<>();
    try (Statement statement = connection.createStatement();
        ResultSet row =
            statement.executeQuery(
                "SELECT vnode, row_count, digest_v1_high, digest_v1_low FROM " + table)) {
      while (row.next()) {
        long digest = (row.getLong(3) << Integer.SIZE) + row.getLong(4);
        digests.put(row.getInt(1), new VnodeDigest(row.getLong(2), digest));
      }
    }
    return digests;
  }

  static void appendIncrement(RowBatch output, int vnode, VnodeDigest increment) {
    output
        .beginRow()
        .setLong(0, vnode)
        .setLong(1, increment.rowCount())
        .setLong(2, increment.digest() >>> Integer.SIZE)
        .setLong(3, increment.digest() & 0xFFFF_FFFFL)
        .endRow(Operation.INSERT, vnode);
  }
}
