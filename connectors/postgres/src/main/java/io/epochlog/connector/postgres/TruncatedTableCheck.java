package io.epochlog.connector.postgres;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.ProgressStore;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notices that a table of mode append was truncated and loaded from an older backup since its
 * sink's progress last changed. It must precede the claim's own change of that progress.
 *
 * <p>Each vnode of such a table has consecutive sequences, and some end before the progress.
 * Pruning leaves no row, the newest rows, gaps, or rows that are older than the table's file.
 */
record TruncatedTableCheck(Connection connection, SinkTables tables) {
  private static final Logger LOG = LoggerFactory.getLogger(TruncatedTableCheck.class);

  /** Half of the timeout of a claim. */
  private static final Duration MAX_SCAN_TIMEOUT = Duration.ofMillis(1500);

  /** ALTER TABLE can replace the file too, and then changes a column in the same transaction. */
  private String buildNewFileSql() {
    return """
      SELECT xmin::text FROM pg_class class
      WHERE oid = to_regclass(?) AND relkind = 'r' AND relfilenode <> oid AND NOT relhassubclass
        AND has_table_privilege(oid, 'SELECT') AND NOT row_security_active(oid)
        AND NOT EXISTS (SELECT FROM pg_attribute WHERE attrelid = class.oid AND xmin = class.xmin)
        AND age(xmin) < (SELECT min(age(xmin)) FROM %s WHERE sink_id = ?)
      """
        .formatted(tables.progress());
  }

  /**
   * VACUUM FULL and CLUSTER keep each row's xmin. Rows that add up to the progress of another sink
   * are that one's.
   */
  private String buildLastSequencesSql() {
    return """
      WITH vnode AS (
        SELECT _vnode, max(_seq) AS last, count(*) = max(_seq) - min(_seq) + 1 AS is_consecutive
        FROM (SELECT _vnode::integer, _seq::bigint FROM %1$s) position
        WHERE _vnode IS NOT NULL AND (SELECT age(xmin) <= age(?::text::xid) FROM %1$s LIMIT 1) GROUP BY _vnode)
      SELECT _vnode, last FROM vnode WHERE (SELECT bool_and(is_consecutive) AND sum(last + 1) NOT IN (
        SELECT sum(sequence_sum) FROM %2$s WHERE sink_id <> ? GROUP BY sink_id) FROM vnode)
      """
        .formatted(tables.target(), tables.progress());
  }

  /** Throws {@code REJECTED} until the progress is restored too, or is updated in any way. */
  void verifyRows(List<ColumnMapping> columns, Duration timeout)
      throws SQLException, SinkException {
    if (!tables.hasCommittedRows()
        || !ColumnMapping.listTargetNames(columns).containsAll(List.of("_vnode", "_seq"))) {
      return;
    }
    List<String> transactionIds =
        Statements.queryRows(
            connection,
            buildNewFileSql(),
            row -> row.getString(1),
            tables.target().toString(),
            tables.sinkId().toString());
    if (transactionIds.isEmpty()) {
      return;
    }
    String sinkFilter = "sink_id = '%s'".formatted(tables.sinkId());
    List<VnodeProgress> progress =
        ProgressStore.readAllProgress(
            connection, "(SELECT * FROM %s WHERE %s) own".formatted(tables.progress(), sinkFilter));
    Map<Integer, Long> lastSequences = readLastSequences(transactionIds.getFirst(), timeout);
    if (progress.stream()
        .anyMatch(
            own ->
                lastSequences.getOrDefault(own.vnode(), Long.MAX_VALUE) < own.nextSequence() - 1)) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          ("table %1$s was truncated and loaded again without its newest committed rows. If that was"
                  + " a restore, restore %2$s from the same backup and run sink rewind. To continue"
                  + " without those rows, run: UPDATE %2$s SET generation = generation WHERE %3$s")
              .formatted(tables.target(), tables.progress(), sinkFilter),
          null);
    }
  }

  /**
   * Returns nothing unless the rows look like a backup's. A large table must not block the claim.
   */
  private Map<Integer, Long> readLastSequences(String transactionId, Duration timeout)
      throws SQLException {
    connection.setAutoCommit(false);
    try {
      Statements.executeSql(
          connection,
          "SET LOCAL statement_timeout = "
              + Math.clamp(timeout.toMillis() / 2, 1, MAX_SCAN_TIMEOUT.toMillis()));
      return Statements.queryRows(
              connection,
              buildLastSequencesSql(),
              row -> Map.entry(row.getInt(1), row.getLong(2)),
              transactionId,
              tables.sinkId().toString())
          .stream()
          .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    } catch (SQLException e) {
      if (!PostgresSession.CANCELED_STATE.equals(e.getSQLState()) && !RowErrors.isRowError(e)) {
        throw e;
      }
      LOG.warn(
          "table {} was truncated and loaded again, and was not compared with its progress (SQLSTATE {})",
          tables.target(),
          e.getSQLState());
      return Map.of();
    } finally {
      if (!connection.isClosed()) {
        connection.rollback();
        connection.setAutoCommit(true);
      }
    }
  }
}
