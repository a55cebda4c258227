package io.epochlog.connector.postgres;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import java.util.Set;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * Opens connections with a safe default for TLS. The driver's own, {@code prefer}, accepts any
 * certificate and falls back to clear text.
 */
public final class PostgresConnections {
  /** The states of a server without TLS, and of a certificate that cannot be verified. */
  private static final Set<String> TLS_FAILURE_STATES = Set.of("08004", "08006");

  private PostgresConnections() {}

  /**
   * Connects with {@code sslmode=verify-full}, unless {@code url} sets {@code sslmode} or {@code
   * ssl}, or names only loopback hosts.
   */
  public static Connection openConnection(String url, Properties properties) throws SQLException {
    Properties urlProperties = Driver.parseURL(url, null);
    if (urlProperties == null) {
      throw new SQLException("expected a URL of the form jdbc:postgresql://HOST:PORT/DATABASE");
    }
    boolean appliesDefault = needsTlsDefault(urlProperties);
    Properties effective = new Properties();
    effective.putAll(properties);
    if (appliesDefault) {
      PGProperty.SSL_MODE.set(effective, "verify-full");
    }
    try {
      return requireNonNull(new Driver().connect(url, effective));
    } catch (SQLException e) {
      if (!appliesDefault || !TLS_FAILURE_STATES.contains(String.valueOf(e.getSQLState()))) {
        throw e;
      }
      throw new SQLException(
          e.getMessage()
              + " A remote host defaults to sslmode=verify-full. Add ?sslrootcert=CA_FILE to the"
              + " URL, or opt out with ?sslmode=require (unverified) or ?sslmode=disable (clear"
              + " text).",
          e.getSQLState(),
          e.getCause());
    }
  }

  private static boolean needsTlsDefault(Properties urlProperties) {
    return !PGProperty.SSL_MODE.isPresent(urlProperties)
        && !PGProperty.SSL.isPresent(urlProperties)
        && !Splitter.on(',')
            .splitToStream(requireNonNull(PGProperty.PG_HOST.getOrDefault(urlProperties)))
            .allMatch(PostgresConnections::isLoopbackHost);
  }

  private static boolean isLoopbackHost(String host) {
    return host.equalsIgnoreCase("localhost")
        || (InetAddresses.isUriInetAddress(host)
            && InetAddresses.forUriString(host).isLoopbackAddress());
  }
}
