package io.epochlog.connector.postgres.connection;

import com.google.common.collect.MapMaker;
import io.epochlog.client.connector.StoreIdentity;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.SQLTransientConnectionException;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import org.postgresql.PGProperty;

/**
 * Gives another connector's pool sessions of their own on the newest primary of a URL. Thread-safe.
 */
public final class PrimaryConnector {
  private static final long SELECTION_TIMEOUT_NANOS = Duration.ofSeconds(20).toNanos();
  private static final long CHECK_INTERVAL_NANOS = Duration.ofSeconds(2).toNanos();

  /**
   * What a check has shown of the URL's other hosts.
   *
   * @param isFailoverSuspected whether a successor may be about to return
   * @param hasUnreachableHost whether a host that does not answer may have been promoted
   */
  public record HostState(boolean isFailoverSuspected, boolean hasUnreachableHost) {
    /** Every other host has answered. */
    public static final HostState REACHABLE = new HostState(false, false);
  }

  private record Check(
      String hostUrl,
      ServerIdentity identity,
      long connectNanos,
      long checkNanos,
      HostState hostState) {}

  private final Properties properties;
  private final ShardHosts hosts;
  private final Map<Connection, Check> lastChecks = new MapMaker().weakKeys().makeMap();

  /** Creates a connector, without I/O. */
  public PrimaryConnector(String url, Properties properties) {
    this.properties = properties;
    hosts =
        ShardHosts.getHosts(
            new PostgresOptions.Login(url, PGProperty.USER.getOrNull(properties), null));
  }

  /** Connects in auto-commit mode, and refuses transaction pooling. */
  public Connection openConnection() throws SQLException {
    long startNanos = System.nanoTime();
    String hostUrl =
        hosts.selectPrimary(
            StoreIdentity.UNKNOWN,
            properties,
            () -> System.nanoTime() - startNanos > SELECTION_TIMEOUT_NANOS);
    PrimaryServer server = PrimaryServer.connectToHost(hostUrl, properties);
    try {
      PoolerCheck.verifySession(server, properties);
    } catch (SQLException failure) {
      server.connection().close();
      throw failure;
    }
    recordCheck(server, server.connectNanos());
    return server.connection();
  }

  /**
   * Throws if another server has replaced that of {@code connection}. It asks every few seconds.
   */
  public void verifyPrimary(Connection connection) throws SQLException {
    Check last = lastChecks.get(connection);
    long nowNanos = System.nanoTime();
    if (last == null || nowNanos - last.checkNanos < CHECK_INTERVAL_NANOS) {
      return;
    }
    PrimaryServer server =
        new PrimaryServer(connection, last.hostUrl, last.identity, last.connectNanos);
    if (hosts.hasOtherPrimary(server, properties)) {
      throw new SQLTransientConnectionException(
          "another server of the URL has become a primary", "08006");
    }
    recordCheck(server, nowNanos);
  }

  /** Returns the result of the last check of {@code connection}. */
  public HostState getHostState(Connection connection) {
    Check last = lastChecks.get(connection);
    return last == null ? HostState.REACHABLE : last.hostState;
  }

  private void recordCheck(PrimaryServer server, long checkNanos) {
    lastChecks.put(
        server.connection(),
        new Check(
            server.url(),
            server.identity(),
            server.connectNanos(),
            checkNanos,
            new HostState(hosts.isReturnIncomplete(server), hosts.hasUnreachableHost(server))));
  }
}
