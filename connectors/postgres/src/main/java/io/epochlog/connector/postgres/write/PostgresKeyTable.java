package io.epochlog.connector.postgres.write;

import static java.util.Objects.requireNonNull;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.copy.ArrayLiterals;
import io.epochlog.connector.postgres.copy.PostgresType;
import io.epochlog.connector.postgres.copy.StagingTable;
import io.epochlog.connector.postgres.table.UniqueKey;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.keys.KeyTable;
import io.epochlog.connector.sql.write.TableCatalog;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;

/**
 * A key table whose row locks make the sink tasks that share a key change it one after the other.
 */
public final class PostgresKeyTable implements KeyTable {
  private final KeyedTarget target;
  private final Connection connection;
  private final StagingTable stagedKeys;
  private final String lockSql;
  private final String readSql;
  private final String writeSql;

  /** Creates {@code table} if it is missing. */
  public PostgresKeyTable(KeyedTarget target, TableCatalog catalog, TableName table)
      throws SQLException, SinkException {
    this.target = target;
    connection = target.connection();
    List<ColumnMapping> keyColumns = target.keyColumns();
    List<String> names = KeyTable.listKeyColumnNames(keyColumns.size());
    String keyNames = String.join(", ", names);
    String definitions = defineColumns(names, target.name(), target.key());
    catalog.createTableIfMissing(
        table,
        "CREATE TABLE %s (%s, history bytea NOT NULL, PRIMARY KEY (%s)) WITH (fillfactor = 50)"
            .formatted(table, definitions, keyNames));
    UniqueKey ownKey = UniqueKey.readKey(connection, table, names);
    if (!defineColumns(names, table, ownKey).equals(definitions)) {
      throw KeyTable.createMismatchError(table, definitions);
    }
    stagedKeys = target.createStagingTable("epochlog_staged_keys", keyColumns);
    // The conflict clause locks an existing row without changing it.
    lockSql =
        """
        INSERT INTO %1$s (%2$s, history) SELECT DISTINCT %3$s, ''::bytea FROM %4$s ORDER BY %3$s
        ON CONFLICT (%2$s) DO UPDATE SET history = '' WHERE false
        """
            .formatted(
                table,
                keyNames,
                ColumnMapping.joinColumns(keyColumns, "staged.%s", ", "),
                stagedKeys.getName() + " staged");
    StringJoiner match = new StringJoiner(" AND ");
    for (int index = 0; index < names.size(); index++) {
      match.add(
          ownKey
              .parts()
              .get(index)
              .buildMatch(
                  "stored." + names.get(index), "staged." + keyColumns.get(index).getSqlName()));
    }
    // The LIMIT makes each key an index lookup, where a join could scan the whole table.
    readSql =
        """
        SELECT entry.* FROM %1$s staged,
          LATERAL (SELECT stored.ctid::text, stored.history FROM %2$s stored WHERE %3$s LIMIT 1) entry
        WHERE %4$s BETWEEN ? AND ? ORDER BY %4$s
        """
            .formatted(stagedKeys.getName(), table, match, StagingTable.ROW_INDEX);
    writeSql =
        """
        UPDATE %s stored SET history = entry.history
        FROM unnest(?::text[]::tid[], ?::bytea[]) entry (row_id, history) WHERE stored.ctid = entry.row_id
        """
            .formatted(table);
  }

  @Override
  public boolean isStoredAsNull(RowBuffer rows, int columnIndex, int row) {
    return KeyTable.super.isStoredAsNull(rows, columnIndex, row)
        || (target.convertsJsonNull(columnIndex)
            && ArrayLiterals.isJsonNull(rows.getColumn(columnIndex).getString(row)));
  }

  @Override
  public void lockKeys(RowBuffer rows, int[] rowIndexes) throws SQLException {
    Statements.executeSql(connection, stagedKeys.takeClearSql());
    stagedKeys.stageRows(rows, rowIndexes);
    Statements.executeSql(connection, lockSql);
  }

  @Override
  public List<Entry> readEntries(RowBuffer rows, int[] rowIndexes) throws SQLException {
    return Statements.queryRows(
        connection, readSql, Entry::readEntry, rowIndexes[0], rowIndexes[rowIndexes.length - 1]);
  }

  @Override
  public void writeHistories(Map<String, byte[]> historiesByRowId) throws SQLException {
    Statements.executeUpdate(
        connection,
        writeSql,
        historiesByRowId.keySet().toArray(String[]::new),
        historiesByRowId.values().toArray(byte[][]::new));
  }

  /** The index gets the new name too, so that a dump with the former table can be restored. */
  public static void renameTable(Connection connection, TableName source, TableName target)
      throws SQLException {
    if (!source.name().equals(target.name())) {
      Statements.executeSql(
          connection,
          "ALTER TABLE %s RENAME TO %s; ALTER INDEX IF EXISTS %s RENAME TO %s"
              .formatted(
                  source,
                  TableName.quoteIdentifier(target.name()),
                  new TableName(source.schema(), source.name() + "_pkey"),
                  TableName.quoteIdentifier(target.name() + "_pkey")));
    }
    Statements.executeSql(
        connection,
        "ALTER TABLE %s SET SCHEMA %s"
            .formatted(
                new TableName(source.schema(), target.name()),
                TableName.quoteIdentifier(requireNonNull(target.schema()))));
  }

  /** Returns columns of the given {@code names} that compare as {@code key} of {@code table}. */
  private String defineColumns(List<String> names, TableName table, UniqueKey key)
      throws SQLException {
    List<PostgresType> types =
        PostgresType.readTypes(
            connection, table, key.parts().stream().map(UniqueKey.Part::name).toList());
    StringJoiner definitions = new StringJoiner(", ");
    for (int index = 0; index < names.size(); index++) {
      definitions.add(
          names.get(index)
              + " "
              + types.get(index).getWidestName()
              + key.parts().get(index).getEqualityClause());
    }
    return definitions.toString();
  }
}
