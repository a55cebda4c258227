package io.epochlog.connector.sql.registry;

import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.dialect.SqlSession;
import io.epochlog.core.id.SinkId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** Makes a store refuse the commits of a sink, by raising the generation of its progress rows. */
public record ProgressFence(SqlSession session, Connection connection) {
  /** No reader can claim or commit in a progress row of this generation. */
  static final long FENCED_GENERATION = Long.MAX_VALUE - 1;

  private static final String LOCK_TIMEOUT_STATE = "55P03";

  /**
   * Ends the sink's sessions, and waits for a commit in flight. The sink's record is fenced too, so
   * that it claims no further vnode.
   */
  public void fenceSink(SinkId sinkId, ShardReader.FoundTable progressTable)
      throws SQLException, SinkException {
    session.evictSink(sinkId);
    if (!progressTable.isWritable()) {
      requireNoSession(sinkId, progressTable.name());
      return;
    }
    fenceRows(connection, sinkId, progressTable.name());
  }

  /** Is {@link #fenceSink} for a writable progress table, and ends no session. */
  public static void fenceRows(Connection connection, SinkId sinkId, TableName progressTable)
      throws SQLException {
    Statements.executeUpdate(
        connection,
        "UPDATE %s SET generation = ? WHERE sink_id IN (?, ?) AND generation < ?"
            .formatted(progressTable),
        FENCED_GENERATION,
        sinkId.toString(),
        WriterRows.PREFIX + sinkId,
        FENCED_GENERATION);
  }

  /** Fences a sink of {@code location} in auto-commit mode, also while its progress is locked. */
  public void fenceEndedSink(SinkId sinkId, TargetLocation location)
      throws SQLException, SinkException {
    TableName table = location.progressTable();
    try {
      if (location.hasTable(table)) {
        fenceSink(
            sinkId,
            new ShardReader.FoundTable(table, /* isReadable= */ true, /* isWritable= */ true));
      }
    } catch (SQLException e) {
      if (!LOCK_TIMEOUT_STATE.equals(e.getSQLState())) {
        throw e;
      }
      requireNoSession(sinkId, table);
    }
  }

  /** Lets the sink claim again. No reader has generation 0, so none commits without a new claim. */
  public void liftFence(SinkId sinkId, TableName progressTable) throws SQLException {
    Statements.executeUpdate(
        connection,
        "UPDATE %s SET generation = 0 WHERE sink_id IN (?, ?) AND generation = ?"
            .formatted(progressTable),
        sinkId.toString(),
        WriterRows.PREFIX + sinkId,
        FENCED_GENERATION);
  }

  /** A reader without a session cannot commit, because no claim of an ended sink is accepted. */
  private void requireNoSession(SinkId sinkId, TableName progressTable)
      throws SQLException, SinkException {
    List<Integer> processIds = session.listSessionIds(sinkId);
    if (!processIds.isEmpty()) {
      throw new SinkException(
          SinkException.Kind.RETRYABLE,
          "the ended sink %s of this table still has sessions (pid %s), and this user cannot update %s to fence them; end them with pg_terminate_backend"
              .formatted(sinkId, processIds, progressTable),
          null);
    }
  }
}
