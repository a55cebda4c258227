package io.epochlog.connector.sql.order;

import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SinkFailure;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.PositionColumns;
import io.epochlog.connector.sql.dialect.PositionTable;
import io.epochlog.connector.sql.dialect.PositionTable.Header;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.connector.sql.ownership.OtherLog;
import io.epochlog.connector.sql.ownership.TableOwnership;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.connector.sql.write.TableCatalog;
import io.epochlog.core.id.LogId;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where one connection finds the last position of each key. At first the target's {@link
 * PositionColumns} have those of its rows, and the {@link PositionTable} has those of deleted keys.
 * Where that is not exact, all connections switch to recording every key in the latter.
 */
public final class KeyPositions {
  static final String INSUFFICIENT_PRIVILEGE_STATE = "42501";

  private final SqlSession session;
  private final Connection connection;
  private final SinkTables tables;
  private final TableOwnership ownership;
  private final TableName name;
  private final PositionTable table;
  private final List<OtherLog> otherLogs;
  private Header header;

  /**
   * Creates the position table if it is missing. Runs in auto-commit mode.
   *
   * @param rule null unless the connection checks key order
   */
  public KeyPositions(
      SqlSession session,
      Connection connection,
      TableCatalog catalog,
      SinkTables tables,
      LogId logId,
      TableOwnership ownership,
      @Nullable KeyOrderRule rule)
      throws SQLException {
    this.session = session;
    this.connection = connection;
    this.tables = tables;
    this.ownership = ownership;
    name = PositionTable.createName(logId, tables.target(), tables.progress());
    table = session.createPositionTable(name);
    createTable(catalog);
    otherLogs = listOtherLogs();
    boolean isShared = otherLogs.stream().anyMatch(log -> !log.hasEnded());
    Optional<PositionColumns> columns =
        session.findPositionColumns().filter(found -> !isShared && found.storesEveryPosition());
    if (table.lockHeader().isEmpty()) {

      long lastForeignEpoch =
          columns.isEmpty() ? Long.MAX_VALUE : findLastForeignEpoch(columns.get());
      if (lastForeignEpoch < Long.MAX_VALUE) {
        table.lockEntries(
            otherLogs.stream().map(log -> PositionTable.getEndedLogDigest(log.logId())).toList());
      } else if (rule != null) {
        checkEarlierRows(rule);
      }
      table.createHeader(lastForeignEpoch);
    }
    header = readHeader(table, name);
    if (columns.isEmpty() || header.lastForeignEpoch() == Long.MAX_VALUE) {
      startRecordingAllKeys();
    }
  }

  /**
   * Returns those of {@code otherLogs} that run and may compare their rows with the target's
   * position columns. A log that creates its position table after this call sees the caller's
   * record, and never does. Runs in auto-commit mode.
   */
  public static List<OtherLog> selectColumnUsers(
      SqlSession session, Connection connection, List<OtherLog> otherLogs) throws SQLException {
    List<OtherLog> users = new ArrayList<>();
    for (OtherLog log : otherLogs) {
      if (!log.hasEnded()
          && session.getShardReader().isListed(connection, log.positionTable())
          && mayUseColumns(session.createPositionTable(log.positionTable()))) {
        users.add(log);
      }
    }
    return users;
  }

  private static boolean mayUseColumns(PositionTable other) throws SQLException {
    try {
      return other.lockHeader().map(Header::lastForeignEpoch).orElse(0L) < Long.MAX_VALUE;
    } catch (SQLException e) {
      if (!INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState())) {
        throw e;
      }
      return true;
    }
  }

  public PositionTable getTable() {
    return table;
  }

  /** Returns the target's columns, unless none of their values is known to be of this log. */
  Optional<PositionColumns> findColumns() {
    return session.findPositionColumns().filter(_ -> header.lastForeignEpoch() < Long.MAX_VALUE);
  }

  /** Returns the header as it was last read. */
  Header getHeader() {
    return header;
  }

  /** Returns the header, which stays valid for the rest of the open transaction. */
  Header lockHeader() throws SQLException {
    if (!header.recordsAllKeys()) {
      header = readHeader(table, name);
    }
    return header;
  }

  /** Runs in auto-commit mode. */
  public void startRecordingAllKeys() throws SQLException {
    if (!header.recordsAllKeys()) {
      table.startRecordingAllKeys();
      lockHeader();
    }
  }

  /** Rolls back, starts to record all keys, and returns the error that repeats the transaction. */
  SQLException restartWithAllKeys() throws SQLException {
    endTransaction();
    startRecordingAllKeys();
    return new SQLTransientException(
        "the sink now records every key in table %s, and repeats its transaction".formatted(name));
  }

  /** Implements {@link StoredPositions#lockPositions} for this log. */
  StoredPositions.Lookup lockPositions(RowBuffer rows, int[] rowIndexes, List<UUID> keyDigests)
      throws SQLException {
    return new StoredPositions(session, table, otherLogs)
        .lockPositions(rows, rowIndexes, keyDigests, findColumns(), header.lastForeignEpoch());
  }

  /** Records that this log leaves the target's columns to another. Runs in auto-commit mode. */
  public void startPreservingColumns() throws SQLException {
    startRecordingAllKeys();
    table.lockEntries(List.of(PositionTable.PRESERVES_COLUMNS_DIGEST));
  }

  /** No connection writes a row before the header exists, so the scan sees only earlier rows. */
  private long findLastForeignEpoch(PositionColumns columns) throws SQLException {
    return otherLogs.isEmpty() && ownership.hasStartedEmpty()
        ? 0
        : columns.readMaxEpoch().orElse(Long.MAX_VALUE);
  }

  /** Rolls back, and returns {@code stop}, unless a log that has joined since may explain it. */
  SQLException confirmStop(SinkException stop) throws SQLException {
    endTransaction();
    return listOtherLogs().equals(otherLogs)
        ? new SinkFailure(stop)
        : new SQLTransientException(
            "the writers of table "
                + tables.target()
                + " have changed, so the sink repeats its transaction");
  }

  /** Stops a check that cannot compare later rows with those that its sink wrote without it. */
  private void checkEarlierRows(KeyOrderRule rule) throws SQLException {
    if (!tables.hasCommittedRows() || rule.acceptedEpoch() > 0) {
      return;
    }
    long lastEpoch =
        ProgressStore.readSinkProgress(connection, tables.progress(), tables.sinkId()).stream()
            .mapToLong(progress -> progress.epoch().value())
            .max()
            .orElse(0);
    if (rule.barrierEpochs().stream().allMatch(barrierEpoch -> barrierEpoch < lastEpoch)
        && session.mayHaveRows(tables.target())) {
      throw new SinkFailure(
          new SinkException(
              SinkException.Kind.REJECTED,
              "the check of key order starts, and table %s has no usable _vnode and _epoch that show the splits of this sink's earlier rows, so an older row from another split could replace one unnoticed. To check every row, load a new table with a new job. To check only the rows from now on, run: epochlog sink accept-order %s %s"
                  .formatted(tables.target(), rule.jobName(), rule.sinkName()),
              null));
    }
  }

  private void endTransaction() throws SQLException {
    connection.rollback();
    connection.setAutoCommit(true);
  }

  private List<OtherLog> listOtherLogs() throws SQLException {
    try {
      return ownership.listOtherLogs();
    } catch (SinkException e) {
      throw new SinkFailure(e);
    }
  }

  private void createTable(TableCatalog catalog) throws SQLException {
    try {
      catalog.createTableIfMissing(name, table.getCreateTableSql());
    } catch (SQLException e) {
      if (!INSUFFICIENT_PRIVILEGE_STATE.equals(e.getSQLState())) {
        throw e;
      }
      throw new SinkFailure(
          new SinkException(
              SinkException.Kind.REJECTED,
              "the sink's role may not create the table of its key order check; grant it CREATE on"
                  + " the schema, or SELECT, INSERT and UPDATE on this table: "
                  + table.getCreateTableSql(),
              e));
    }
  }

  private static Header readHeader(PositionTable table, TableName name) throws SQLException {
    return table
        .lockHeader()
        .orElseThrow(() -> new SQLTransientException("table " + name + " has been emptied"));
  }
}
