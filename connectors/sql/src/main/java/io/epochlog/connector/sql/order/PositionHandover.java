package io.epochlog.connector.sql.order;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SinkFailure;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.PositionTable.Entry;
import io.epochlog.connector.sql.dialect.PositionTable.Header;
import io.epochlog.connector.sql.dialect.RowWriter;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.keys.KeyTable;
import io.epochlog.connector.sql.ownership.OtherLog;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * Saves the positions that another log keeps only in the target's columns, before this log replaces
 * or deletes them. They go to that log's position table, in which it records every key from then
 * on.
 */
public record PositionHandover(
    RowWriter writer,
    Connection connection,
    PositionColumns columns,
    KeyDigests digests,
    StoredPositions owner,
    long lastForeignEpoch)
    implements RowWriter {
  /**
   * Returns {@code writer} with a handover to each of {@code owners}. Runs in auto-commit mode.
   *
   * @param allLogs the writers of the target, including the caller's log
   */
  public static RowWriter wrapWriter(
      RowWriter writer,
      SqlSession session,
      Connection connection,
      KeyDigests digests,
      List<OtherLog> owners,
      List<OtherLog> allLogs)
      throws SQLException {
    Optional<PositionColumns> columns = session.findPositionReader();
    RowWriter wrapped = writer;
    for (OtherLog log : columns.isEmpty() ? List.<OtherLog>of() : owners) {
      PositionTable table = session.createPositionTable(log.positionTable());
      long lastForeignEpoch = prepareTable(table, log);
      if (lastForeignEpoch < Long.MAX_VALUE) {
        List<OtherLog> others =
            allLogs.stream().filter(other -> !other.logId().equals(log.logId())).toList();
        wrapped =
            new PositionHandover(
                wrapped,
                connection,
                columns.get(),
                digests,
                new StoredPositions(session, table, others),
                lastForeignEpoch);
      }
    }
    return wrapped;
  }

  @Override
  public void writeRows(RowBuffer rows, int[] rowIndexes) throws SQLException {
    for (int[] part : KeyTable.splitRows(rowIndexes)) {
      savePositions(rows, part);
    }
    // The writer may roll back to the savepoint. A saved position is valid without the write.
    Statements.executeSql(connection, "RELEASE " + SqlSession.ROWS_SAVEPOINT);
    Statements.executeSql(connection, "SAVEPOINT " + SqlSession.ROWS_SAVEPOINT);
    writer.writeRows(rows, rowIndexes);
  }

  @Override
  public Optional<RowWriter> findFallback(SQLException error) {
    return writer
        .findFallback(error)
        .map(
            fallback ->
                new PositionHandover(
                    fallback, connection, columns, digests, owner, lastForeignEpoch));
  }

  private void savePositions(RowBuffer rows, int[] rowIndexes) throws SQLException {
    List<UUID> keyDigests = digests.listDigests(rows.getRows(), rowIndexes);
    StoredPositions.Lookup lookup =
        owner.lockPositions(rows, rowIndexes, keyDigests, Optional.of(columns), lastForeignEpoch);
    List<Entry> entries = new ArrayList<>();
    lookup
        .targetPositions()
        .forEach((digest, position) -> entries.add(new Entry(digest, position, null)));
    keyDigests.stream()
        .distinct()
        .filter(digest -> !lookup.isHandedOver(digest))
        .map(
            digest ->
                new Entry(PositionTable.getHandoverDigest(digest), PositionTable.NO_POSITION, null))
        .forEach(entries::add);
    if (!entries.isEmpty()) {
      owner.table().writeEntries(entries, "stored.epoch < excluded.epoch");
    }
  }

  /** Makes the log record every key, and returns its {@link Header#lastForeignEpoch}. */
  private static long prepareTable(PositionTable table, OtherLog log) throws SQLException {
    try {
      // The log may not have written its header yet. This also tests the privileges.
      table.createHeader(Long.MAX_VALUE);
      Header header = table.lockHeader().orElseThrow();
      if (!header.recordsAllKeys()) {
        table.startRecordingAllKeys();
      }
      return header.lastForeignEpoch();
    } catch (SQLException e) {
      if (!KeyPositions.INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState())) {
        throw e;
      }
      throw new SinkFailure(
          new SinkException(
              SinkException.Kind.REJECTED,
              "another job checks its key order with the columns _vnode and _epoch, so this sink must save their values before it replaces them; run GRANT SELECT, INSERT, UPDATE ON %s for this sink's role, which also needs USAGE on that schema"
                  .formatted(log.positionTable()),
              e));
    }
  }
}
