package io.epochlog.connector.sqlite;

import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.PositionTable;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.Optional;

/** A position table whose rows the transaction's lock on the whole database covers. */
record SqlitePositionTable(Connection connection, TableName name) implements PositionTable {
  @Override
  public String getCreateTableSql() {
    return ("CREATE TABLE %s (digest_high INTEGER, digest_low INTEGER, epoch INTEGER NOT NULL,"
            + " vnode INTEGER NOT NULL, moved_key TEXT, PRIMARY KEY (digest_high, digest_low))"
            + " WITHOUT ROWID")
        .formatted(name);
  }

  @Override
  public Optional<Header> lockHeader() throws SQLException {
    String sql = PositionTable.buildHeaderQuery(name);
    return Statements.queryRows(connection, sql, Header::readHeader).stream().findFirst();
  }

  @Override
  public void startRecordingAllKeys() throws SQLException {
    Statements.executeSql(
        connection,
        "UPDATE %s SET vnode = %s WHERE %s".formatted(name, RECORDS_ALL_KEYS, HEADER_CONDITION));
  }

  /** The values are bound as one JSON array, because each parameter costs a native call. */
  @Override
  public void visitEntries(long[] highHalves, Statements.RowVisitor visitor) throws SQLException {
    String sql =
        "SELECT digest_high, digest_low, vnode, epoch FROM json_each(?) CROSS JOIN %s WHERE digest_high = value"
            .formatted(name);
    Statements.visitRows(connection, sql, visitor, Arrays.toString(highHalves));
  }

  @Override
  public long writeEntries(Collection<Entry> entries, String condition) throws SQLException {
    return Statements.executeBatch(
        connection,
        PositionTable.buildUpsertSql(name, "VALUES (?, ?, ?, ?, ?)", condition),
        entries.stream().sorted(Comparator.comparing(Entry::keyDigest)).toList(),
        (statement, entry) -> {
          statement.setLong(1, entry.keyDigest().getMostSignificantBits());
          statement.setLong(2, entry.keyDigest().getLeastSignificantBits());
          statement.setInt(3, entry.position().vnode());
          statement.setLong(4, entry.position().epoch());
          statement.setString(5, entry.movedKey());
        });
  }
}
