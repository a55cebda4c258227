package io.epochlog.connector.postgres;

import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.PositionTable;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** A position table whose header an advisory lock covers, which costs a transaction no write. */
record PostgresPositionTable(Connection connection, TableName name) implements PositionTable {
  @Override
  public String getCreateTableSql() {
    return ("CREATE TABLE %s (digest_high bigint, digest_low bigint, epoch bigint NOT NULL,"
            + " vnode integer NOT NULL, moved_key text, PRIMARY KEY (digest_high, digest_low))"
            + " WITH (fillfactor = 70)")
        .formatted(name);
  }

  /** The second statement takes its snapshot after the first has waited for the lock. */
  @Override
  public Optional<Header> lockHeader() throws SQLException {
    String sql =
        """
        SELECT pg_advisory_xact_lock_shared(%s); %s
        """
            .formatted(getLockKey(), PositionTable.buildHeaderQuery(name));
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.execute();
      statement.getMoreResults();
      return Statements.mapRows(statement.getResultSet(), Header::readHeader).stream().findFirst();
    }
  }

  @Override
  public void startRecordingAllKeys() throws SQLException {
    Statements.executeSql(
        connection,
        "UPDATE %s SET vnode = %s FROM pg_advisory_xact_lock(%s) WHERE %s"
            .formatted(name, RECORDS_ALL_KEYS, getLockKey(), HEADER_CONDITION));
  }

  /** A plan that is cached while the table is small must not scan it. */
  @Override
  public void visitEntries(long[] highHalves, Statements.RowVisitor visitor) throws SQLException {
    String sql =
        """
        SET LOCAL enable_seqscan = off;
        SELECT digest_high, digest_low, vnode, epoch FROM %s
        WHERE digest_high = ANY ((SELECT ?::bigint[])::bigint[]);
        SET LOCAL enable_seqscan TO DEFAULT
        """
            .formatted(name);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      statement.setObject(1, highHalves);
      statement.execute();
      statement.getMoreResults();
      try (ResultSet results = statement.getResultSet()) {
        while (results.next()) {
          visitor.visitRow(results);
        }
      }
    }
  }

  @Override
  public long writeEntries(Collection<Entry> entries, String condition) throws SQLException {
    List<Entry> sorted = entries.stream().sorted(Comparator.comparing(Entry::keyDigest)).toList();
    return Statements.executeUpdate(
        connection,
        PositionTable.buildUpsertSql(
            name,
            "SELECT * FROM unnest(?::bigint[], ?::bigint[], ?::int[], ?::bigint[], ?::text[])",
            condition),
        sorted.stream().mapToLong(entry -> entry.keyDigest().getMostSignificantBits()).toArray(),
        sorted.stream().mapToLong(entry -> entry.keyDigest().getLeastSignificantBits()).toArray(),
        sorted.stream().mapToInt(entry -> entry.position().vnode()).toArray(),
        sorted.stream().mapToLong(entry -> entry.position().epoch()).toArray(),
        sorted.stream().map(Entry::movedKey).toArray(String[]::new));
  }

  /** The last 60 bits of the digest in the table's name. */
  private long getLockKey() {
    return Long.parseLong(name.name().substring(name.name().length() - 15), 16);
  }
}
