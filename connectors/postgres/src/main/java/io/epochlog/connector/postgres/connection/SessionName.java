package io.epochlog.connector.postgres.connection;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.ownership.OwnershipChecks;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.SinkId;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The application name of a claim's session: epochlog/SINK/GENERATION/START_VNODE/END_VNODE. */
public record SessionName(SinkClaim claim) {
  private static final Logger LOG = LoggerFactory.getLogger(SessionName.class);
  private static final int LOGIN_TIMEOUT_SECONDS = 1;

  /**
   * An earlier release omits the end vnode, and changes the generation of all vnodes at once. A
   * session of the same name that has started after this one is its successor, unless a pooler
   * started them. Only a superuser may terminate a superuser's session.
   */
  private static final String EVICT_SQL =
      """
      SELECT application_name, rolname, CASE
        WHEN (pg_has_role(usesysid, 'USAGE') OR pg_has_role('pg_signal_backend', 'USAGE'))
          AND (NOT rolsuper OR (SELECT rolsuper FROM pg_roles WHERE rolname = session_user))
        THEN pg_terminate_backend(pid) END IS NOT NULL
      FROM pg_stat_activity JOIN pg_roles ON pg_roles.oid = usesysid, regexp_match(application_name, ?) parts
      WHERE datname = current_database() AND pid <> pg_backend_pid()
        AND CASE WHEN application_name = current_setting('application_name')
          THEN ? OR (backend_start BETWEEN (SELECT backend_start FROM pg_stat_get_activity(pg_backend_pid()))
            AND clock_timestamp()) IS NOT TRUE
          ELSE parts[1]::bigint < ? AND (parts[3] IS NULL OR (parts[2]::integer < ? AND parts[3]::integer > ?)) END
      """;

  /** A superseded session, which {@code isSignalled} unless the login may not do that. */
  private record Session(String name, String user, boolean isSignalled) {}

  /**
   * Terminates the claim's abandoned sessions and those of its vnodes' former owners. No
   * server-side timeout frees the locks of a client that froze inside COPY.
   */
  public void evictPredecessors(PrimaryServer server, boolean isPooled, String location)
      throws SQLException {
    List<Session> sessions = signalSessions(server.connection(), isPooled);
    List<String> names = sessions.stream().filter(Session::isSignalled).map(Session::name).toList();
    if (!names.isEmpty()) {
      LOG.info("terminated superseded connections to {}: {}", location, names);
    }
    sessions.stream()
        .filter(session -> !session.isSignalled())
        .map(Session::user)
        .distinct()
        .forEach(user -> evictAsFormerUser(server.url(), user));
  }

  /** After an update of the option {@code user}, only the former login may end its sessions. */
  private void evictAsFormerUser(String hostUrl, String user) {
    if (claim.ownershipContext().isEmpty()) {
      return;
    }
    try {
      Optional<ConnectorOptions> former =
          OwnershipChecks.fetchJob(claim).getTargetsList().reversed().stream()
              .filter(target -> target.getSinkId().equals(claim.sinkId().toString()))
              .map(target -> new ConnectorOptions(target.getSpec().getConnector()))
              .filter(options -> options.findString("user").equals(Optional.of(user)))
              .findFirst();
      if (former.isEmpty()) {
        return;
      }
      Properties credentials =
          PostgresOptions.loadCredentials(
              user, former.get().findSecretVariable("password_env").orElse(null));
      try (Connection connection =
          PostgresConnections.openConnection(
              hostUrl,
              PostgresConnections.buildProbeProperties(credentials, LOGIN_TIMEOUT_SECONDS))) {
        LOG.info(
            "terminated superseded connections of user {}: {}",
            user,
            signalSessions(connection, /* isPooled= */ false).stream().map(Session::name).toList());
      }
    } catch (SQLException | SinkException e) {
      LOG.info("cannot terminate the superseded connections of user {}: {}", user, e.getMessage());
    }
  }

  private List<Session> signalSessions(Connection connection, boolean isPooled)
      throws SQLException {
    return PostgresConnections.queryAsLogin(
        connection,
        EVICT_SQL,
        row -> new Session(row.getString(1), row.getString(2), row.getBoolean(3)),
        "^" + getPrefix(claim.sinkId()) + "([0-9]+)/([0-9]+)(?:/([0-9]+))?$",
        isPooled,
        claim.generation().value(),
        claim.vnodes().end(),
        claim.vnodes().start());
  }

  /** Returns the sessions of a sink in this database. Every role sees their names. */
  public static List<Integer> listProcessIds(Connection connection, SinkId sinkId)
      throws SQLException {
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
