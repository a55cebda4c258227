package io.epochlog.connector.postgres;

import io.epochlog.connector.sql.ProgressStore;
import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/**
 * Shows the sink at the other end of a foreign key that a sink writes a table without {@code
 * _vnode}. If such a table has a foreign key or can be referenced, it has a row in the progress
 * table that belongs to no sink.
 */
record TargetRegistry(Connection connection, SinkTables tables) {
  /**
   * Selects the sink_id of the row of a table, and of all its partitions. A dump keeps names, and
   * not OIDs.
   */
  private static final String ROW_ID_SQL =
      """
      SELECT left(encode(sha256(convert_to(nspname || '.' || relname, 'UTF8')), 'hex'), 32)::uuid::text
      FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace, (VALUES (%s::oid)) part (id)
      WHERE pg_class.oid = coalesce(pg_partition_root(id), id)
      """;

  /**
   * Selects this sink's progress table and the default one beside a table, if they are readable.
   */
  private static final String PROGRESS_TABLES_SQL =
      """
      SELECT oid::regclass::text FROM pg_class
      WHERE (oid = to_regclass(?) OR (relname = ? AND relnamespace = (SELECT relnamespace FROM pg_class WHERE oid = ?::oid)))
        AND has_schema_privilege(relnamespace, 'USAGE') AND has_table_privilege(oid, 'SELECT')
      """;

  /** Stores nothing while the sink has no progress, because a restore may be loading the table. */
  void registerTarget() throws SQLException {
    Statements.executeUpdate(
        connection,
        """
        INSERT INTO %1$s (sink_id, start_vnode, end_vnode, generation, commit_count, last_epoch,
          sequence_sum, initial_column_count, format_version, positions)
        SELECT (%2$s), 0, 0, 0, 0, 0, 0, 0, format_version, '' FROM %1$s, to_regclass(?) target
        WHERE sink_id = ? AND (EXISTS (SELECT FROM pg_constraint WHERE conrelid = target AND contype = 'f')
          OR EXISTS (SELECT FROM pg_index WHERE indrelid = target AND indisunique))
        LIMIT 1 ON CONFLICT DO NOTHING
        """
            .formatted(tables.progress(), ROW_ID_SQL.formatted("target")),
        tables.target().toString(),
        tables.sinkId().toString());
  }

  boolean isRegistered(long tableOid) throws SQLException {
    List<String> progressTables =
        Statements.queryRows(
            connection,
            PROGRESS_TABLES_SQL,
            row -> row.getString(1),
            tables.progress().toString(),
            ProgressStore.DEFAULT_TABLE_NAME,
            tableOid);
    for (String table : progressTables) {
      String sql =
          "SELECT FROM %s WHERE sink_id = (%s)".formatted(table, ROW_ID_SQL.formatted("?"));
      if (!Statements.queryRows(connection, sql, _ -> true, tableOid).isEmpty()) {
        return true;
      }
    }
    return false;
  }
}
