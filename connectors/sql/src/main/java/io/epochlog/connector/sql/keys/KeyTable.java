package io.epochlog.connector.sql.keys;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.dialect.RowWriter;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Stores a history for each key, in a table that compares keys as the target table does. All calls
 * belong to the transaction that writes the rows.
 */
public interface KeyTable {
  /**
   * The row of one key.
   *
   * @param rowId identifies the row from {@link #lockKeys} until its history is written
   * @param history empty for a new key
   */
  record Entry(String rowId, ByteString history) {
    /** Converts a result row that has the two components in order. */
    public static Entry readEntry(ResultSet row) throws SQLException {
      return new Entry(row.getString(1), ByteString.copyFrom(row.getBytes(2)));
    }
  }

  /**
   * Returns a writer that orders each key's rows before it passes them to {@code writer}.
   *
   * @param columns those of this table
   * @param rules null unless the connection checks key order
   * @param mergesKeys see {@code SqlSession.mergesKeys}
   */
  default RowWriter createOrderingWriter(
      RowWriter writer,
      SqlSinkOptions options,
      SinkClaim claim,
      List<TableColumn> columns,
      @Nullable Supplier<KeyOrderRule> rules,
      boolean mergesKeys) {
    KeyTable table = AdoptedKeyTable.wrapTable(this, columns, options.keyOrder());
    return options.mode() == WriteMode.UPSERT
        ? new NewestRowWriter(
            writer, table, options, rules, mergesKeys, new VersionColumns(claim, options))
        : new LatestValueWriter(writer, table, options, this::isStoredAsNull);
  }

  /** Histories take far more memory than rows, so a large write reads them in these parts. */
  static List<int[]> splitRows(int[] rowIndexes) {
    int maxPartCount = 32;
    int minPartRowCount = 1024;
    return Lists.transform(
        Lists.partition(
            Ints.asList(rowIndexes), Math.max(minPartRowCount, rowIndexes.length / maxPartCount)),
        Ints::toArray);
  }

  /** Returns the names of the key columns, which do not depend on those in the target table. */
  static List<String> listKeyColumnNames(int columnCount) {
    return IntStream.rangeClosed(1, columnCount).mapToObj(number -> "key_" + number).toList();
  }

  /** Returns the error for a key table whose columns are not {@code expectedDefinitions}. */
  static SinkException createMismatchError(TableName table, String expectedDefinitions) {
    return new SinkException(
        SinkException.Kind.REJECTED,
        ("the target table now compares keys in another way than the sink's key table %s; change"
                + " the latter's columns to (%s), and keep its rows")
            .formatted(table, expectedDefinitions),
        null);
  }

  /** Returns whether the target stores null for the value of {@code row} in a column of the log. */
  default boolean isStoredAsNull(RowBuffer rows, int columnIndex, int row) {
    return rows.getColumn(columnIndex).isNull(row);
  }

  /** Inserts the missing keys of the rows at {@code rowIndexes}, and locks all of their keys. */
  void lockKeys(RowBuffer rows, int[] rowIndexes) throws SQLException;

  /** Returns an entry for each of {@code rowIndexes}, a contiguous part of the last locked ones. */
  List<Entry> readEntries(RowBuffer rows, int[] rowIndexes) throws SQLException;

  /** Replaces the histories of entries that the last {@link #readEntries} has returned. */
  void writeHistories(Map<String, byte[]> historiesByRowId) throws SQLException;
}
