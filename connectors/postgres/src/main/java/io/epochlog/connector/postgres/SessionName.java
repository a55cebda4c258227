package io.epochlog.connector.postgres;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The application name of a claim's session: epochlog/SINK/GENERATION/START_VNODE/END_VNODE. */
record SessionName(SinkClaim claim) {
  /** An earlier release omits the end vnode, and changes the generation of all vnodes at once. */
  private static final String EVICT_SQL =
      """
      SELECT application_name, pg_terminate_backend(pid)
      FROM pg_stat_activity, regexp_match(application_name, ?) parts
      WHERE datname = current_database() AND usename = session_user
        AND backend_start < (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid()))
        AND (application_name = current_setting('application_name') OR (parts[1]::bigint < ?
          AND (parts[3] IS NULL OR (parts[2]::integer < ? AND parts[3]::integer > ?))))
      """;

  /**
   * Terminates the claim's abandoned sessions and those of its vnodes' former owners, and returns
   * their names. No server-side timeout frees the locks of a client that froze inside COPY.
   */
  List<String> evictPredecessors(Connection connection) throws SQLException {
    return Statements.queryRows(
        connection,
        EVICT_SQL,
        row -> row.getString(1),
        "^" + getPrefix() + "([0-9]+)/([0-9]+)(?:/([0-9]+))?$",
        claim.generation().value(),
        claim.vnodes().end(),
        claim.vnodes().start());
  }

  @Override
  public String toString() {
    return getPrefix()
        + claim.generation()
        + "/"
        + claim.vnodes().start()
        + "/"
        + claim.vnodes().end();
  }

  private String getPrefix() {
    return "epochlog/" + claim.sinkId().toString().replace("-", "") + "/";
  }
}
