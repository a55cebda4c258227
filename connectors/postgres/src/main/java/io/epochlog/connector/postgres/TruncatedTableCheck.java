package io.epochlog.connector.postgres;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.postgres.table.EmptyTableCheck;
import io.epochlog.connector.postgres.table.Relation;
import io.epochlog.connector.postgres.table.ServerErrors;
import io.epochlog.connector.postgres.write.RowErrors;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.progress.ProgressStore;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a table of mode append was truncated and loaded from an older backup since its
 * sink's progress last changed. It must precede the claim's own change of that progress.
 *
 * <p>Each vnode of such a table has consecutive sequences, and some end before the progress.
 * Pruning leaves no row, the newest rows, gaps, or rows that are older than the table's file.
 *
 * <p>An empty table of any mode counts too at a rewind, which follows a restore and no pruning.
 *
 * <p>Later maintenance erases that evidence. So the verdict is stored as a row of the progress
 * table that belongs to no sink, whose {@code commit_count} is the sink's sequence sum at that
 * time. It holds until the progress falls below that, or the operator sets it to 0.
 */
record TruncatedTableCheck(Connection connection, SinkTables tables) {
  private static final Logger LOG = LoggerFactory.getLogger(TruncatedTableCheck.class);

  /** Half of the timeout of a claim. */
  private static final Duration MAX_SCAN_TIMEOUT = Duration.ofMillis(1500);

  /**
   * Selects the transaction that may have given the target a new file, if xmin can be read in both
   * tables. ALTER TABLE can replace the file too, and then changes a column in that transaction.
   */
  private static final String NEW_FILE_SQL =
      """
      SELECT xmin::text FROM pg_class class WHERE oid = to_regclass(?) AND relfilenode <> oid
      AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = class.oid AND xmin = class.xmin) AND 2 = (
        SELECT count(*) FROM pg_class WHERE oid IN (class.oid, to_regclass(?)) AND relkind = 'r'
          AND NOT relhassubclass AND has_table_privilege(oid, 'SELECT') AND NOT row_security_active(oid))
      """;

  /** Selects the last transaction that has given the target or a partition a new file. */
  private static final String NEWEST_FILE_SQL =
      """
      SELECT xmin::text FROM pg_class WHERE oid IN (SELECT id FROM tree) AND relfilenode NOT IN (0, oid)
        AND (SELECT relkind = 'r' FROM pg_class WHERE oid = to_regclass(?)) ORDER BY age(xmin) LIMIT 1
      """;

  /**
   * Stores the verdict if the table was emptied after the last change of its progress. A restored
   * progress table is exempt: a parallel restore truncates each table, and so does the operator
   * with one that is newer than the backup. The coordinator compares the ids of both tables then.
   */
  void examineRestoredTable(StoreIdentity recorded, StoreIdentity found) throws SQLException {
    boolean isProgressRestored =
        !recorded.progressId().isEmpty() && !recorded.progressId().equals(found.progressId());
    if (!tables.hasCommittedRows() || isProgressRestored) {
      return;
    }
    Optional<String> fileAge =
        queryFileAge(
            Relation.buildTreeSql(List.of(tables.target())) + NEWEST_FILE_SQL,
            tables.progress().toString());
    if (fileAge.isPresent() && EmptyTableCheck.isTableEmpty(connection, tables.target())) {
      storeVerdict(fileAge.get());
    }
  }

  /** Throws {@code REJECTED} until the progress is restored too, or the verdict is reset. */
  void verifyRows(List<ColumnMapping> columns, Duration timeout)
      throws SQLException, SinkException {
    if (!hasVerdict()) {
      examineTable(columns, timeout);
    }
    enforceVerdict();
  }

  /** Is {@link #verifyRows} without a new examination of the table. */
  void enforceVerdict() throws SQLException, SinkException {
    if (!hasVerdict()) {
      return;
    }
    resetVerdictIfProgressIsRestored();
    if (hasVerdict()) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          ("table %1$s was truncated, and lacks its newest committed rows. If that was"
                  + " a restore, replace the rows of %2$s with %3$s, and no other sink's, with those of"
                  + " the same backup, and run sink rewind. If the table is empty and is to get all rows again, run"
                  + " DELETE FROM %2$s WHERE %3$s, and then sink rewind --trust-target --current-options. To continue with the table as it is, run:"
                  + " UPDATE %2$s SET commit_count = 0 WHERE %4$s")
              .formatted(
                  tables.target(), tables.progress(), buildSinkFilter(), buildVerdictFilter()),
          null);
    }
  }

  private void examineTable(List<ColumnMapping> columns, Duration timeout) throws SQLException {
    if (!tables.hasCommittedRows()
        || !ColumnMapping.listTargetNames(columns).containsAll(List.of("_vnode", "_seq"))) {
      return;
    }
    Optional<String> fileAge =
        queryFileAge(NEW_FILE_SQL, tables.target().toString(), tables.progress().toString());
    if (fileAge.isPresent()
        && isNewerThanProgress(fileAge.get())
        && lacksNewestRows(fileAge.get(), timeout)) {
      storeVerdict(fileAge.get());
    }
  }

  /** Returns an expression for the age of the transaction that {@code sql} selects. */
  private Optional<String> queryFileAge(String sql, Object... parameters) throws SQLException {
    return Statements.queryRows(
            connection,
            sql,
            row -> "age('%d'::xid)".formatted(Long.parseLong(row.getString(1))),
            parameters)
        .stream()
        .findFirst();
  }

  private boolean hasVerdict() throws SQLException {
    String sql =
        "SELECT FROM %s WHERE %s AND commit_count > 0"
            .formatted(tables.progress(), buildVerdictFilter());
    return !Statements.queryRows(connection, sql, _ -> true).isEmpty();
  }

  private void resetVerdictIfProgressIsRestored() throws SQLException {
    Statements.executeUpdate(
        connection,
        """
        UPDATE %1$s SET commit_count = 0
        WHERE %2$s AND commit_count > (SELECT coalesce(sum(sequence_sum), 0) FROM %1$s WHERE %3$s)
        """
            .formatted(tables.progress(), buildVerdictFilter(), buildSinkFilter()));
  }

  /** Stores nothing if the operator has updated the progress or the verdict during the scan. */
  private void storeVerdict(String fileAge) throws SQLException {
    Statements.executeUpdate(
        connection,
        """
        INSERT INTO %1$s (sink_id, start_vnode, end_vnode, generation, commit_count, last_epoch,
          sequence_sum, initial_column_count, format_version, positions)
        SELECT '%2$s', 0, 0, 0, sum(sequence_sum), 0, 0, 0, min(format_version), '' FROM %1$s
        WHERE %3$s OR %4$s HAVING %5$s < min(age(xmin))
        ON CONFLICT (sink_id, start_vnode) DO UPDATE SET commit_count = excluded.commit_count
        """
            .formatted(
                tables.progress(),
                deriveVerdictId(),
                buildSinkFilter(),
                buildVerdictFilter(),
                fileAge));
  }

  private String buildVerdictFilter() {
    return "sink_id = '%s'".formatted(deriveVerdictId());
  }

  private UUID deriveVerdictId() {
    return UUID.nameUUIDFromBytes(
        ("truncated/" + tables.sinkId()).getBytes(StandardCharsets.US_ASCII));
  }

  private boolean isNewerThanProgress(String age) throws SQLException {
    return Statements.queryRows(
            connection,
            "SELECT %s < min(age(xmin)) FROM %s WHERE %s OR %s"
                .formatted(age, tables.progress(), buildSinkFilter(), buildVerdictFilter()),
            row -> row.getBoolean(1))
        .getFirst();
  }

  private String buildSinkFilter() {
    return "sink_id = '%s'".formatted(tables.sinkId());
  }

  /** A large table must not block the claim, and so passes. A wait for a lock is an error. */
  private boolean lacksNewestRows(String fileAge, Duration timeout) throws SQLException {
    connection.setAutoCommit(false);
    try {
      Statements.executeSql(
          connection,
          "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ; LOCK %s IN ACCESS SHARE MODE; SET LOCAL statement_timeout = %d"
              .formatted(
                  tables.target(),
                  Math.clamp(timeout.toMillis() / 2, 1, MAX_SCAN_TIMEOUT.toMillis())));
      Map<Integer, Long> nextSequences = readNextSequences(fileAge);
      // Rows that end where the progress of another sink does are that one's.
      readProgress("NOT %s AND age(xmin) < %s".formatted(buildSinkFilter(), fileAge))
          .forEach(other -> nextSequences.remove(other.vnode(), other.nextSequence()));
      return readProgress(buildSinkFilter()).stream()
          .anyMatch(
              own -> nextSequences.getOrDefault(own.vnode(), Long.MAX_VALUE) < own.nextSequence());
    } catch (SQLException e) {
      if (!ServerErrors.CANCELED_STATE.equals(e.getSQLState()) && !RowErrors.isRowError(e)) {
        throw e;
      }
      LOG.warn(
          "table {} was truncated and loaded again, and was not compared with its progress (SQLSTATE {})",
          tables.target(),
          e.getSQLState());
      return false;
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }

  /** Returns nothing unless the rows look like a backup's. VACUUM FULL keeps each row's xmin. */
  private Map<Integer, Long> readNextSequences(String fileAge) throws SQLException {
    Map<Integer, Long> nextSequences = new HashMap<>();
    Statements.visitRows(
        connection,
        """
        WITH vnode AS (
          SELECT _vnode, max(_seq) + 1 AS next, count(*) = max(_seq) - min(_seq) + 1 AS is_consecutive
          FROM (SELECT _vnode::integer, _seq::bigint FROM %1$s) position
          WHERE _vnode IS NOT NULL AND (SELECT age(xmin) <= %2$s FROM %1$s LIMIT 1) GROUP BY _vnode)
        SELECT _vnode, next FROM vnode WHERE (SELECT bool_and(is_consecutive) FROM vnode)
        """
            .formatted(tables.target(), fileAge),
        row -> nextSequences.put(row.getInt(1), row.getLong(2)));
    return nextSequences;
  }

  private List<VnodeProgress> readProgress(String filter) throws SQLException {
    return ProgressStore.readAllProgress(
        connection,
        "(SELECT * FROM %s WHERE end_vnode > start_vnode AND %s) selected"
            .formatted(tables.progress(), filter));
  }
}
