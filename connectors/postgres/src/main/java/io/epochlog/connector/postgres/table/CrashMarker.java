package io.epochlog.connector.postgres.table;

import io.epochlog.connector.sql.SinkTables;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Detects that committed rows were lost while their table was unlogged, even after it has been set
 * to logged again. The marker is an unlogged table of one row, which the same crash or failover
 * empties. An empty marker stops the sink until an operator drops it.
 */
final class CrashMarker {
  /**
   * Another sink task has created or dropped the marker meanwhile, or the role may not create it.
   */
  private static final Set<String> IGNORED_STATES =
      Set.of("23505", "42710", "42P07", "42P01", "42501");

  private final Connection connection;
  private final SinkTables tables;
  private final TableName marker;

  CrashMarker(Connection connection, SinkTables tables) {
    this.connection = connection;
    this.tables = tables;
    marker = tables.getPrivateTable("unlogged");
  }

  /** Creates or drops the marker as {@code relations} require, and describes a loss of rows. */
  Optional<String> detectLoss(List<Relation> relations) throws SQLException {
    if (!tables.hasCommittedRows()) {
      return Optional.empty();
    }
    boolean isAtRisk = false;
    boolean isLost = false;
    for (Relation relation : relations.stream().filter(Relation::isUnlogged).toList()) {
      Optional<Boolean> isEmpty = readIsEmpty(relation);
      isAtRisk |= !isEmpty.orElse(true);
      isLost |= isEmpty.orElse(false) && relation.isTarget();
    }
    try {
      if (isAtRisk || isLost) {
        Statements.executeSql(
            connection,
            "CREATE UNLOGGED TABLE IF NOT EXISTS %s AS SELECT now() AS created_at WHERE %b"
                .formatted(marker, !isLost));
      }
      if (queryBoolean("SELECT to_regclass(?) IS NOT NULL", marker.toString())) {
        isLost = queryBoolean("SELECT count(*) = 0 FROM " + marker);
        if (!isLost && !isAtRisk) {
          Statements.executeSql(connection, "DROP TABLE IF EXISTS " + marker);
        }
      }
    } catch (SQLException e) {
      if (!IGNORED_STATES.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
    }
    return isLost ? Optional.of(describeLoss()) : Optional.empty();
  }

  /** Returns nothing if {@code relation} holds no committed rows of the sink. */
  private Optional<Boolean> readIsEmpty(Relation relation) throws SQLException {
    if (relation.kind() != Relation.ORDINARY_TABLE) {
      return Optional.empty();
    }
    // A partition that was attached after the sink's last write has none of its rows.
    String sql =
        """
      SELECT pg_relation_size(id) = 0 FROM to_regclass(?) id WHERE id <> to_regclass(?) AND NOT EXISTS (
        SELECT FROM pg_inherits WHERE inhrelid = id
          AND age(xmin) < (SELECT min(age(xmin)) FROM %s WHERE sink_id = ?))
      """
            .formatted(tables.progress());
    return Statements.queryRows(
            connection,
            sql,
            row -> row.getBoolean(1),
            relation.name(),
            tables.progress().toString(),
            tables.sinkId().toString())
        .stream()
        .findFirst();
  }

  private boolean queryBoolean(String sql, Object... parameters) throws SQLException {
    return Statements.queryRows(connection, sql, row -> row.getBoolean(1), parameters).getFirst();
  }

  private String describeLoss() {
    return ("committed rows may be lost: %s, a partition or another table of this sink was unlogged,"
            + " and is empty or has been through a crash or failover. Restore the sink's tables and"
            + " %s from one backup and run `epochlog sink rewind`, or load the missing rows in"
            + " another way. When the tables are complete and logged, run: DROP TABLE IF EXISTS %s")
        .formatted(tables.target(), tables.progress(), marker);
  }
}
