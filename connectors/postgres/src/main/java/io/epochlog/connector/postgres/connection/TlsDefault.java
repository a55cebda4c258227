package io.epochlog.connector.postgres.connection;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.net.InetAddresses;
import java.sql.SQLException;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * The default {@code sslmode=verify-full} of a PostgreSQL connection. The driver's own, {@code
 * prefer}, accepts any certificate and falls back to clear text.
 */
public final class TlsDefault {
  /** The states of a server without TLS, and of a certificate that cannot be verified. */
  private static final Set<String> TLS_FAILURE_STATES = Set.of("08004", "08006");

  private final boolean isApplicable;

  /**
   * The default applies to a PostgreSQL URL, unless it or {@code properties} sets {@code sslmode}
   * or {@code ssl}, or all hosts are loopback hosts.
   */
  public TlsDefault(String url, Properties properties) {
    Properties parsed = Driver.parseURL(url, properties);
    isApplicable =
        parsed != null
            && !PGProperty.SSL_MODE.isPresent(parsed)
            && !PGProperty.SSL.isPresent(parsed)
            && !Splitter.on(',')
                .splitToStream(requireNonNull(PGProperty.PG_HOST.getOrDefault(parsed)))
                .allMatch(TlsDefault::isLoopbackHost);
  }

  /** Returns the driver properties to add. */
  public Map<String, String> getProperties() {
    return isApplicable ? Map.of(PGProperty.SSL_MODE.getName(), "verify-full") : Map.of();
  }

  /** Returns {@code failure}, with the remedies if the default may have caused it. */
  public SQLException explainFailure(SQLException failure) {
    if (!isApplicable || !TLS_FAILURE_STATES.contains(String.valueOf(failure.getSQLState()))) {
      return failure;
    }
    return new SQLException(
        failure.getMessage()
            + " A remote host defaults to sslmode=verify-full. Add ?sslrootcert=CA_FILE to the"
            + " URL, or opt out with ?sslmode=require (unverified) or ?sslmode=disable (clear"
            + " text).",
        failure.getSQLState(),
        failure.getCause());
  }

  private static boolean isLoopbackHost(String host) {
    return host.equalsIgnoreCase("localhost")
        || (InetAddresses.isUriInetAddress(host)
            && InetAddresses.forUriString(host).isLoopbackAddress());
  }
}
