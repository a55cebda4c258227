package io.epochlog.connector.sqlite;

import static java.util.stream.Collectors.joining;

import com.google.common.primitives.Ints;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.keys.KeyTable;
import io.epochlog.connector.sql.write.TableCatalog;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** A key table whose keys the transaction's lock on the whole database covers. */
final class SqliteKeyTable implements KeyTable {
  private final Connection connection;
  private final TableName table;
  private final List<String> columnNames;
  private final List<SqliteValues> converters;

  /** Creates {@code table} if it is missing. */
  SqliteKeyTable(
      Connection connection,
      TableCatalog catalog,
      TableName table,
      List<ColumnMapping> keyColumns,
      List<String> collations)
      throws SQLException, SinkException {
    this.connection = connection;
    this.table = table;
    columnNames = KeyTable.listKeyColumnNames(keyColumns.size());
    converters =
        keyColumns.stream().map(column -> new SqliteValues(column, /* isSummed= */ false)).toList();
    String definitions =
        IntStream.range(0, columnNames.size())
            .mapToObj(
                index ->
                    columnNames.get(index)
                        + " COLLATE "
                        + TableName.quoteIdentifier(collations.get(index)))
            .collect(joining(", "));
    catalog.createTableIfMissing(
        table,
        "CREATE TABLE %s (%s, history BLOB NOT NULL, PRIMARY KEY (%s))"
            .formatted(table, definitions, String.join(", ", columnNames)));
    if (!SqliteTable.readTable(connection, table).getCollations(columnNames).equals(collations)) {
      throw KeyTable.createMismatchError(table, definitions);
    }
  }

  @Override
  public void lockKeys(RowBuffer rows, int[] rowIndexes) throws SQLException {
    Statements.executeBatch(
        connection,
        "INSERT OR IGNORE INTO %s (%s, history) VALUES (%sx'')"
            .formatted(table, String.join(", ", columnNames), "?, ".repeat(converters.size())),
        Ints.asList(rowIndexes),
        (statement, row) -> bindKey(statement, rows, row));
  }

  @Override
  public List<Entry> readEntries(RowBuffer rows, int[] rowIndexes) throws SQLException {
    String sql =
        "SELECT rowid, history FROM %s WHERE %s = ?"
            .formatted(table, String.join(" = ? AND ", columnNames));
    List<Entry> entries = new ArrayList<>();
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int row : rowIndexes) {
        bindKey(statement, rows, row);
        entries.add(Statements.mapRows(statement.executeQuery(), Entry::readEntry).getFirst());
      }
    }
    return entries;
  }

  @Override
  public void writeHistories(Map<String, byte[]> historiesByRowId) throws SQLException {
    Statements.executeBatch(
        connection,
        "UPDATE " + table + " SET history = ? WHERE rowid = ?",
        historiesByRowId.entrySet(),
        (statement, entry) ->
            Statements.bindParameters(statement, entry.getValue(), entry.getKey()));
  }

  private void bindKey(PreparedStatement statement, RowBuffer rows, int row) throws SQLException {
    for (int index = 0; index < converters.size(); index++) {
      statement.setObject(index + 1, converters.get(index).convertValue(rows, row));
    }
  }
}
