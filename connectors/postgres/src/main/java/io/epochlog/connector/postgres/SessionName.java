package io.epochlog.connector.postgres;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.SinkId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;

/** The application name of a claim's session: epochlog/SINK/GENERATION/START_VNODE/END_VNODE. */
record SessionName(SinkClaim claim) {
  /**
   * An earlier release omits the end vnode, and changes the generation of all vnodes at once. A
   * session of the same name that has started after this one is its successor, unless a pooler
   * started them. Only a superuser may terminate a superuser's session.
   */
  private static final String EVICT_SQL =
      """
      SELECT application_name, pg_terminate_backend(pid)
      FROM pg_stat_activity JOIN pg_roles ON pg_roles.oid = usesysid, regexp_match(application_name, ?) parts
      WHERE datname = current_database() AND pid <> pg_backend_pid()
        AND (pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
        AND (NOT rolsuper OR (SELECT rolsuper FROM pg_roles WHERE rolname = session_user))
        AND CASE WHEN application_name = current_setting('application_name')
          THEN ? OR (backend_start BETWEEN (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid()))
            AND clock_timestamp()) IS NOT TRUE
          ELSE parts[1]::bigint < ? AND (parts[3] IS NULL OR (parts[2]::integer < ? AND parts[3]::integer > ?)) END
      """;

  /**
   * Terminates the claim's abandoned sessions and those of its vnodes' former owners, and returns
   * their names. No server-side timeout frees the locks of a client that froze inside COPY.
   */
  List<String> evictPredecessors(Connection connection, boolean isPooled) throws SQLException {
    return PostgresConnections.queryAsLogin(
        connection,
        EVICT_SQL,
        row -> row.getString(1),
        "^" + getPrefix(claim.sinkId()) + "([0-9]+)/([0-9]+)(?:/([0-9]+))?$",
        isPooled,
        claim.generation().value(),
        claim.vnodes().end(),
        claim.vnodes().start());
  }

  /** Returns the sessions of a sink in this database. Every role sees their names. */
  static List<Integer> listProcessIds(Connection connection, SinkId sinkId) throws SQLException {
    return Statements.queryRows(
        connection,
        "SELECT pid FROM pg_stat_activity WHERE datname = current_database() AND application_name LIKE ? ORDER BY pid",
        row -> row.getInt(1),
        getPrefix(sinkId) + "%");
  }

  @Override
  public String toString() {
    return getPrefix(claim.sinkId())
        + claim.generation()
        + "/"
        + claim.vnodes().start()
        + "/"
        + claim.vnodes().end();
  }

  private static String getPrefix(SinkId sinkId) {
    return "epochlog/" + sinkId.toString().replace("-", "") + "/";
  }
}
