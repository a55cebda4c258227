package io.epochlog.connector.sql.progress;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableList;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.sql.BoundStatement;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The per-vnode progress of one claim, in a table that any number of sinks share. It works on
 * PostgreSQL and SQLite. A claim makes its vnodes one row, so a commit writes one row. The caller
 * closes the connection after an exception.
 *
 * <p>Progress rows cannot be part of a deadlock. A transaction that writes rows locks one of them,
 * before any other lock. Only a claim that splits or merges rows locks several: in vnode order, one
 * claim of a sink at a time, and without any lock on the target table.
 */
public class ProgressStore {
  /** The name of the table unless the user chooses another. */
  public static final String DEFAULT_TABLE_NAME = "epochlog_progress";

  /** The condition that selects the rows that share a vnode with a range. */
  public static final String OVERLAP_FILTER = "sink_id = ? AND end_vnode > ? AND start_vnode < ?";

  private final Connection connection;
  private final TableName table;
  private final SinkClaim claim;
  private final String sinkId;
  private final String updateSql;
  private final String lockSql;
  private @Nullable RangeProgress progress;
  private long commitCount;
  private long[] claimedSequences = new long[0];

  /**
   * What all vnodes of a sink have in common.
   *
   * @param initialColumnCount see {@link ProgressRow}
   * @param hasCommittedRows whether any vnode has committed a row
   */
  public record History(int initialColumnCount, boolean hasCommittedRows) {}

  /** Creates a store, without I/O. */
  public ProgressStore(Connection connection, TableName table, SinkClaim claim) {
    this.connection = connection;
    this.table = table;
    this.claim = claim;
    this.sinkId = claim.sinkId().toString();
    String condition =
        """
        WHERE sink_id = ? AND start_vnode = ? AND end_vnode = ? AND generation = ? AND commit_count = ?
          AND sequence_sum = ?
        """;
    updateSql =
        "UPDATE %s SET commit_count = ?, last_epoch = ?, sequence_sum = ?, positions = ? %s"
            .formatted(table, condition);
    // Equal positions would be compressed, stored and logged again.
    lockSql = "UPDATE %s SET commit_count = commit_count %s".formatted(table, condition);
  }

  /** Returns the progress of every claimed vnode in a table that only one sink uses. */
  public static List<VnodeProgress> readAllProgress(Connection connection, String table)
      throws SQLException {
    String sql = "SELECT * FROM " + table + " WHERE end_vnode > start_vnode ORDER BY start_vnode";
    return Statements.queryRows(connection, sql, ProgressRow::readRow).stream()
        .flatMap(row -> row.progress().listProgress().stream())
        .toList();
  }

  /** Returns the progress of every vnode that the sink {@code sinkId} has claimed. */
  public static List<VnodeProgress> readSinkProgress(
      Connection connection, TableName table, SinkId sinkId) throws SQLException {
    return readAllProgress(
        connection, "(SELECT * FROM %s WHERE sink_id = '%s') selected".formatted(table, sinkId));
  }

  /** Returns the statement that creates the table if it is missing. */
  public String getCreateTableSql() {
    return """
        CREATE TABLE IF NOT EXISTS %s (
          sink_id text NOT NULL,
          start_vnode integer NOT NULL,
          end_vnode integer NOT NULL,
          generation bigint NOT NULL,
          commit_count bigint NOT NULL,
          last_epoch bigint NOT NULL,
          sequence_sum bigint NOT NULL,
          initial_column_count integer NOT NULL,
          format_version integer NOT NULL,
          positions bytea NOT NULL,
          PRIMARY KEY (sink_id, start_vnode))
        """
        .formatted(table);
  }

  /**
   * Implements {@link SinkConnection#claimVnodes}. The connection is in auto-commit mode before and
   * afterwards.
   *
   * @param columnCount see {@link ProgressRow#initialColumnCount}
   */
  public List<VnodeProgress> claimVnodes(List<VnodeProgress> initial, int columnCount)
      throws SQLException, SinkException {
    Optional<ProgressRow> exactRow = claimExactRow();
    ProgressRow row = exactRow.isPresent() ? exactRow.get() : rebuildRows(initial, columnCount);
    progress = row.progress();
    commitCount = row.commitCount();
    claimedSequences =
        progress.listProgress().stream().mapToLong(VnodeProgress::nextSequence).toArray();
    return progress.listProgress();
  }

  /**
   * Returns the compare-and-set that applies {@code updates}; without any, it only locks the row.
   * The caller executes it, and passes the result to {@link #verifyUpdate}. Sequences are compared
   * in memory, and their sum proves that the row still has them: a commit count can repeat after a
   * restore.
   *
   * @throws SinkException of kind {@code FENCED} if a sequence does not match
   */
  public BoundStatement buildUpdate(List<ProgressUpdate> updates) throws SinkException {
    RangeProgress current = requireNonNull(progress, "claimVnodes must be called first");
    long expectedSequenceSum = current.getSequenceSum();
    for (ProgressUpdate update : updates) {
      int vnode = update.progress().vnode();
      if (current.getNextSequence(vnode) != update.expectedSequence()) {
        throw createFencedError(
            "vnode %d has sequence %d; expected %d"
                .formatted(vnode, current.getNextSequence(vnode), update.expectedSequence()));
      }
      current.setProgress(update.progress());
    }
    List<Object> conditionValues =
        List.of(
            sinkId,
            claim.vnodes().start(),
            claim.vnodes().end(),
            claim.generation().value(),
            commitCount,
            expectedSequenceSum);
    if (updates.isEmpty()) {
      return new BoundStatement(lockSql, conditionValues);
    }
    commitCount++;
    return new BoundStatement(
        updateSql,
        ImmutableList.builder()
            .add(commitCount, current.getLastEpoch(), current.getSequenceSum())
            .add(current.encodePositions())
            .addAll(conditionValues)
            .build());
  }

  /** Throws {@code FENCED} unless the statement of {@link #buildUpdate} has changed its row. */
  public void verifyUpdate(int rowCount) throws SinkException {
    if (rowCount != 1) {
      throw createFencedError(
          "another connection has claimed or committed some of the vnodes " + claim.vnodes());
    }
  }

  /** Returns the stored progress if it is still one row of this claim, and otherwise nothing. */
  public List<VnodeProgress> readClaimedProgress() throws SQLException {
    String sql =
        "SELECT * FROM %s WHERE sink_id = ? AND start_vnode = ? AND end_vnode = ? AND generation = ?"
            .formatted(table);
    return Statements.queryRows(
            connection,
            sql,
            ProgressRow::readRow,
            sinkId,
            claim.vnodes().start(),
            claim.vnodes().end(),
            claim.generation().value())
        .stream()
        .flatMap(row -> row.progress().listProgress().stream())
        .toList();
  }

  /** Returns the next sequence that the claim has found for {@code vnode}. */
  public long getClaimedSequence(int vnode) {
    return claimedSequences[vnode - claim.vnodes().start()];
  }

  /** Implements {@link SinkConnection#readSequenceSum}. */
  public long readSequenceSum() throws SQLException {
    String sql = "SELECT coalesce(sum(sequence_sum), 0) FROM %s WHERE sink_id = ?".formatted(table);
    return Statements.queryRows(connection, sql, row -> row.getLong(1), sinkId).getFirst();
  }

  /** Returns the sink's history, or nothing before its first claim. */
  public Optional<History> readHistory() throws SQLException {
    return readHistory(connection, table, sinkId);
  }

  public static Optional<History> readHistory(Connection connection, TableName table, String sinkId)
      throws SQLException {
    String sql =
        """
        SELECT min(initial_column_count), max(commit_count)
        FROM %s WHERE sink_id = ? GROUP BY sink_id
        """
            .formatted(table);
    return Statements.queryRows(
            connection, sql, row -> new History(row.getInt(1), row.getLong(2) > 0), sinkId)
        .stream()
        .findFirst();
  }

  /**
   * Runs first in a transaction that splits or merges rows. It must exclude the sink's other such
   * transactions, and commits to the claim's vnodes. SQLite's transactions exclude all writers.
   */
  protected void lockOverlappingRows() throws SQLException {}

  /** Runs last in such a transaction, unless it is rolled back. */
  protected void prepareClaimCommit() throws SQLException {}

  /** Claims a row that has exactly the claim's vnodes, as after a reconnection. */
  private Optional<ProgressRow> claimExactRow() throws SQLException {
    String sql =
        """
        UPDATE %s SET generation = ?
        WHERE sink_id = ? AND start_vnode = ? AND end_vnode = ? AND generation <= ?
          AND format_version = %d
        RETURNING *
        """
            .formatted(table, ProgressRow.FORMAT_VERSION);
    long generation = claim.generation().value();
    return Statements.queryRows(
            connection,
            sql,
            ProgressRow::readRow,
            generation,
            sinkId,
            claim.vnodes().start(),
            claim.vnodes().end(),
            generation)
        .stream()
        .findFirst();
  }

  /** Replaces the rows that overlap the claim with its own row and their parts outside it. */
  private ProgressRow rebuildRows(List<VnodeProgress> initial, int columnCount)
      throws SQLException, SinkException {
    VnodeRange vnodes = claim.vnodes();
    connection.setAutoCommit(false);
    lockOverlappingRows();
    List<ProgressRow> replacedRows =
        Statements.queryRows(
            connection,
            "DELETE FROM %s WHERE %s RETURNING *".formatted(table, OVERLAP_FILTER),
            ProgressRow::readRow,
            sinkId,
            vnodes.start(),
            vnodes.end());
    RangeProgress claimed = new RangeProgress(vnodes);
    initial.forEach(claimed::setProgress);
    for (ProgressRow replaced : replacedRows) {
      splitRow(replaced);
      claimed.copyOverlap(replaced.progress());
    }
    ProgressRow row =
        new ProgressRow(
            claimed,
            claim.generation().value(),
            replacedRows.stream().mapToLong(ProgressRow::commitCount).max().orElse(0),
            replacedRows.stream()
                .mapToInt(ProgressRow::initialColumnCount)
                .min()
                .orElse(columnCount));
    if (claimed.listProgress().stream().anyMatch(VnodeProgress::isMissing)) {
      // The reader stops, and a stored row would conflict with the restored ones.
      connection.rollback();
    } else {
      insertRow(row);
      prepareClaimCommit();
    }
    // This commits. Connection.commit would make the SQLite driver take the write lock again.
    connection.setAutoCommit(true);
    return row;
  }

  /** Stores the parts of the deleted {@code row} that lie outside the claim. */
  private void splitRow(ProgressRow row) throws SQLException, SinkException {
    VnodeRange stored = row.getVnodes();
    if (row.generation() > claim.generation().value()) {
      throw createFencedError(
          "generation %d has claimed the vnodes %s".formatted(row.generation(), stored));
    }
    if (stored.start() < claim.vnodes().start()) {
      insertRow(row.copyPart(stored.start(), claim.vnodes().start()));
    }
    if (stored.end() > claim.vnodes().end()) {
      insertRow(row.copyPart(claim.vnodes().end(), stored.end()));
    }
  }

  private void insertRow(ProgressRow row) throws SQLException {
    Statements.executeUpdate(
        connection,
        """
        INSERT INTO %s (sink_id, start_vnode, end_vnode, generation, commit_count, last_epoch,
          sequence_sum, initial_column_count, format_version, positions)
        VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?)
        """
            .formatted(table),
        sinkId,
        row.getVnodes().start(),
        row.getVnodes().end(),
        row.generation(),
        row.commitCount(),
        row.progress().getLastEpoch(),
        row.progress().getSequenceSum(),
        row.initialColumnCount(),
        ProgressRow.FORMAT_VERSION,
        row.progress().encodePositions());
  }

  private SinkException createFencedError(String reason) {
    return new SinkException(
        SinkException.Kind.FENCED,
        "generation %s is fenced by %s: %s".formatted(claim.generation(), table, reason),
        null);
  }
}
