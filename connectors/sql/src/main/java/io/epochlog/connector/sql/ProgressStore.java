package io.epochlog.connector.sql;

import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/**
 * The per-vnode progress of one claim, in a table that any number of sinks share. It works on
 * PostgreSQL and SQLite. The caller opens the transactions, and rolls back after an exception.
 *
 * <p>This class writes rows in ascending vnode order, so two transactions cannot deadlock on them.
 */
public class ProgressStore {
  /** The name of the table unless the user chooses another. */
  public static final String DEFAULT_TABLE_NAME = "epochlog_progress";

  private static final int FORMAT_VERSION = 1;

  private final Connection connection;
  private final TableName table;
  private final SinkClaim claim;
  private final String sinkId;

  /**
   * What all vnodes of a sink have in common.
   *
   * @param initialColumnCount the size of the schema at the sink's first claim
   * @param hasCommittedRows whether any vnode has committed a row
   */
  record History(int initialColumnCount, boolean hasCommittedRows) {}

  private record StoredProgress(VnodeProgress progress, long generation, int formatVersion) {}

  /** Creates a store, without I/O. */
  public ProgressStore(Connection connection, TableName table, SinkClaim claim) {
    this.connection = connection;
    this.table = table;
    this.claim = claim;
    this.sinkId = claim.sinkId().toString();
  }

  /** Returns the statement that creates the table if it is missing. */
  public String getCreateTableSql() {
    return """
        CREATE TABLE IF NOT EXISTS %s (
          sink_id text NOT NULL,
          vnode integer NOT NULL,
          generation bigint NOT NULL,
          epoch bigint NOT NULL,
          next_sequence bigint NOT NULL,
          initial_sequence bigint NOT NULL,
          initial_column_count integer NOT NULL,
          format_version integer NOT NULL,
          PRIMARY KEY (sink_id, vnode))
        """
        .formatted(table);
  }

  /**
   * Implements {@link SinkConnection#claimVnodes} within the caller's transaction.
   *
   * @param columnCount the size of the sink's schema
   */
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial, int columnCount)
      throws SQLException, SinkException {
    long generation = claim.generation().value();
    String sql =
        """
        INSERT INTO %s AS stored (sink_id, vnode, generation, epoch, next_sequence,
          initial_sequence, initial_column_count, format_version)
        VALUES (?, ?, ?, ?, ?, ?, ?, ?)
        ON CONFLICT (sink_id, vnode) DO UPDATE SET generation = excluded.generation
        WHERE stored.generation <= excluded.generation
        """
            .formatted(table);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (VnodeProgress progress : initial) {
        Statements.bindParameters(
            statement,
            sinkId,
            progress.vnode(),
            generation,
            progress.epoch().value(),
            progress.nextSequence(),
            progress.nextSequence(),
            columnCount,
            FORMAT_VERSION);
        statement.addBatch();
      }
      statement.executeBatch();
    }
    List<StoredProgress> storedRows = readProgress();
    for (StoredProgress stored : storedRows) {
      if (stored.formatVersion() != FORMAT_VERSION) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "%s has format_version %d; this release reads only %d"
                .formatted(table, stored.formatVersion(), FORMAT_VERSION),
            null);
      }
      if (stored.generation() != generation) {
        throw createFencedError(
            "generation %d has claimed vnode %d"
                .formatted(stored.generation(), stored.progress().vnode()));
      }
    }
    return storedRows.stream().map(StoredProgress::progress).toList();
  }

  /**
   * Applies {@code updates} by compare-and-set within the caller's transaction.
   *
   * @throws SinkException of kind {@code FENCED} if a generation or a sequence does not match
   */
  public void updateProgress(List<ProgressUpdate> updates) throws SQLException, SinkException {
    String sql =
        """
        UPDATE %s SET epoch = ?, next_sequence = ?
        WHERE sink_id = ? AND vnode = ? AND generation = ? AND next_sequence = ?
        """
            .formatted(table);
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (ProgressUpdate update : updates) {
        VnodeProgress progress = update.progress();
        Statements.bindParameters(
            statement,
            progress.epoch().value(),
            progress.nextSequence(),
            sinkId,
            progress.vnode(),
            claim.generation().value(),
            update.expectedSequence());
        statement.addBatch();
      }
      int[] rowCounts = statement.executeBatch();
      for (int index = 0; index < rowCounts.length; index++) {
        if (rowCounts[index] != 1) {
          ProgressUpdate update = updates.get(index);
          throw createFencedError(
              "vnode %d has another generation, or a sequence other than %d"
                  .formatted(update.progress().vnode(), update.expectedSequence()));
        }
      }
    }
  }

  /** Returns the sink's history, or nothing before its first claim. */
  Optional<History> readHistory() throws SQLException {
    String sql =
        """
        SELECT min(initial_column_count), max(next_sequence - initial_sequence)
        FROM %s WHERE sink_id = ? GROUP BY sink_id
        """
            .formatted(table);
    return Statements.queryRows(
            connection, sql, row -> new History(row.getInt(1), row.getLong(2) > 0), sinkId)
        .stream()
        .findFirst();
  }

  private List<StoredProgress> readProgress() throws SQLException {
    String sql =
        """
        SELECT vnode, epoch, next_sequence, generation, format_version
        FROM %s WHERE sink_id = ? AND vnode >= ? AND vnode < ? ORDER BY vnode
        """
            .formatted(table);
    return Statements.queryRows(
        connection,
        sql,
        row ->
            new StoredProgress(
                new VnodeProgress(row.getInt(1), new Epoch(row.getLong(2)), row.getLong(3)),
                row.getLong(4),
                row.getInt(5)),
        sinkId,
        claim.vnodes().start(),
        claim.vnodes().end());
  }

  /** Returns the error for progress that is not the claim's. */
  protected final SinkException createFencedError(String reason) {
    return new SinkException(
        SinkException.Kind.FENCED,
        "generation %s is fenced by %s: %s".formatted(claim.generation(), table, reason),
        null);
  }
}
