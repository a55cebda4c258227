package io.epochlog.connector.sql.keys;

import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.epochlog.connector.sql.KeyOrderOptions;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableColumn;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.registry.TargetLocation;
import io.epochlog.core.id.SinkId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A key table that a job has taken over from another. The epochs and vnodes in that job's histories
 * are those of another log, so only the versions of its deleted keys count.
 *
 * <p>The name of an empty column holds a tag of the present job, which precedes each history that
 * this job writes. Taking a table over therefore rewrites no row.
 */
public final class AdoptedKeyTable implements KeyTable {
  private static final String COLUMN_PREFIX = "adopted_by_";

  /** No history has this format version. */
  private static final byte TAG_MARKER = Byte.MAX_VALUE;

  private final KeyTable table;
  private final KeyOrderOptions options;
  private final ByteString header;

  private AdoptedKeyTable(KeyTable table, KeyOrderOptions options, String columnName) {
    this.table = table;
    this.options = options;
    byte[] tag = HexFormat.of().parseHex(columnName.substring(COLUMN_PREFIX.length()));
    header = ByteString.copyFrom(Bytes.concat(new byte[] {TAG_MARKER}, tag));
  }

  /** Returns {@code table} itself unless its {@code columns} show that it was taken over. */
  static KeyTable wrapTable(KeyTable table, List<TableColumn> columns, KeyOrderOptions options) {
    return findTagColumn(columns)
        .<KeyTable>map(name -> new AdoptedKeyTable(table, options, name))
        .orElse(table);
  }

  /** Makes all histories in {@code table} those of another job than that of {@code sinkId}. */
  public static void markTable(TargetLocation location, TableName table, SinkId sinkId)
      throws SQLException {
    String name =
        COLUMN_PREFIX
            + HexFormat.of().formatHex(Longs.toByteArray(sinkId.value().getLeastSignificantBits()));
    Optional<String> previousName = findTagColumn(location, table);
    if (previousName.isEmpty()) {
      Statements.executeSql(
          location.connection(), "ALTER TABLE %s ADD COLUMN %s integer".formatted(table, name));
    } else if (!previousName.get().equals(name)) {
      Statements.executeSql(
          location.connection(),
          "ALTER TABLE %s RENAME COLUMN %s TO %s".formatted(table, previousName.get(), name));
    }
  }

  /** Returns whether the newest change of some key in {@code table} has {@code kind}. */
  public static boolean hasNewestChange(Connection connection, TableName table, KeyChange.Kind kind)
      throws SQLException {
    int position = KeyHistory.KIND_OFFSET + 1;
    String sql =
        "SELECT 1 FROM %s WHERE substr(history, CASE WHEN substr(history, 1, 1) = ? THEN %d ELSE %d END, 1) = ? LIMIT 1"
            .formatted(table, 1 + Long.BYTES + position, position);
    return !Statements.queryRows(
            connection, sql, _ -> true, new byte[] {TAG_MARKER}, new byte[] {(byte) kind.ordinal()})
        .isEmpty();
  }

  /** Returns the column that shows that {@code table} was taken over from another job. */
  public static Optional<String> findTagColumn(TargetLocation location, TableName table)
      throws SQLException {
    return findTagColumn(location.reader().describeTable(location.connection(), table));
  }

  private static Optional<String> findTagColumn(List<TableColumn> columns) {
    return columns.stream()
        .map(TableColumn::name)
        .filter(name -> name.startsWith(COLUMN_PREFIX))
        .findFirst();
  }

  @Override
  public void lockKeys(RowBuffer rows, int[] rowIndexes) throws SQLException {
    table.lockKeys(rows, rowIndexes);
  }

  @Override
  public List<Entry> readEntries(RowBuffer rows, int[] rowIndexes) throws SQLException {
    List<Entry> entries = new ArrayList<>();
    for (Entry entry : table.readEntries(rows, rowIndexes)) {
      ByteString stored = entry.history();
      ByteString history =
          !stored.isEmpty() && stored.byteAt(0) == TAG_MARKER
              ? stored.substring(header.size())
              : stored;
      entries.add(
          new Entry(
              entry.rowId(),
              stored.startsWith(header)
                  ? history
                  : ByteString.copyFrom(
                      new KeyHistory(history, options, /* isOtherJob= */ true)
                          .encodeDeletedVersion())));
    }
    return entries;
  }

  @Override
  public void writeHistories(Map<String, byte[]> historiesByRowId) throws SQLException {
    table.writeHistories(
        Maps.transformValues(
            historiesByRowId, history -> Bytes.concat(header.toByteArray(), history)));
  }
}
