package io.epochlog.connector.postgres.connection;

import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.TableName;
import io.epochlog.core.id.SinkId;
import java.sql.SQLException;
import java.util.List;
import java.util.UUID;

/**
 * Reads the {@link StoreIdentity} of one connection.
 *
 * <p>Standbys of one primary can each be promoted to the same timeline. So the first claim on a
 * timeline stores a random id for it, in a row of the progress table that belongs to no sink.
 */
public final class StoreIdentifier {
  private final PrimaryServer server;
  private final SinkId sinkId;
  private String timelineId = "";

  public StoreIdentifier(PrimaryServer server, SinkId sinkId) {
    this.server = server;
    this.sinkId = sinkId;
  }

  /** Adds the tables' OIDs, which change when a restore from a dump creates them again. */
  public StoreIdentity identifyStore(TableName table, TableName progressTable) throws SQLException {
    List<String> tableIds =
        Statements.queryRows(
                server.connection(),
                "SELECT concat(to_regclass(?)::oid), concat(to_regclass(?)::oid)",
                row -> List.of(row.getString(1), row.getString(2)),
                table.toString(),
                progressTable.toString())
            .getFirst();
    ServerIdentity identity = server.identity();
    if (timelineId.isEmpty() && identity.timeline() > 1 && !tableIds.getLast().isEmpty()) {
      timelineId = readOrCreateTimelineId(progressTable);
    }
    return new StoreIdentity(
        identity.systemId(),
        identity.timeline(),
        table.toString(),
        tableIds.getFirst(),
        tableIds.getLast(),
        timelineId);
  }

  /** Stores nothing while the sink has no progress, because a restore may be loading the table. */
  private String readOrCreateTimelineId(TableName progressTable) throws SQLException {
    String rowId = new UUID(0, Long.parseLong(server.identity().systemId())).toString();
    int timeline = Math.toIntExact(server.identity().timeline());
    Statements.executeUpdate(
        server.connection(),
        """
        INSERT INTO %1$s (sink_id, start_vnode, end_vnode, generation, commit_count, last_epoch,
          sequence_sum, initial_column_count, format_version, positions)
        SELECT ?, ?, ?, ?, 0, 0, 0, 0, format_version, '' FROM %1$s WHERE sink_id = ? LIMIT 1
        ON CONFLICT DO NOTHING
        """
            .formatted(progressTable),
        rowId,
        timeline,
        timeline,
        UUID.randomUUID().getLeastSignificantBits(),
        sinkId.toString());
    return Statements.queryRows(
            server.connection(),
            "SELECT concat(min(generation)) FROM %s WHERE sink_id = ? AND start_vnode = ?"
                .formatted(progressTable),
            row -> row.getString(1),
            rowId,
            timeline)
        .getFirst();
  }
}
