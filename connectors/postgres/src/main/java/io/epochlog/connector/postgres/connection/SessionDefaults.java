package io.epochlog.connector.postgres.connection;

import static java.util.Objects.requireNonNull;

import io.epochlog.connector.postgres.socket.AbortableSocketFactory;
import io.epochlog.connector.postgres.socket.FilteredTlsSocketFactory;
import io.epochlog.connector.sql.Statements;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Locale;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/**
 * Gives a session the time zone and the date order of its server, database and role, which the
 * driver overrides.
 */
public final class SessionDefaults {
  /** Notices are off: the driver reads none during a COPY, so they would block the server. */
  public static final String CONFIGURE_SESSION_SQL =
      """
      SELECT extract(epoch FROM current_setting('deadlock_timeout')::interval) * 1000,
        set_config('application_name', ?, false),
        set_config('lock_timeout', ?, false),
        set_config('work_mem', '32MB', false), set_config('jit', 'off', false),
        set_config('client_min_messages', 'error', false),
        set_config('default_transaction_isolation', 'read committed', false),
      """
          + PostgresConnections.SYNCHRONOUS_COMMIT_SQL;

  /** Selects the value of ALTER ROLE or ALTER DATABASE that has the highest precedence. */
  private static final String SETTING_SQL =
      """
      SELECT option_value FROM pg_db_role_setting, pg_options_to_table(setconfig)
      WHERE lower(option_name) = ? AND setrole IN (0, (SELECT oid FROM pg_roles WHERE rolname = session_user))
        AND setdatabase IN (0, (SELECT oid FROM pg_database WHERE datname = current_database()))
      ORDER BY setrole DESC, setdatabase DESC LIMIT 1
      """;

  private static final Pattern DATE_ORDER_PATTERN = Pattern.compile("ymd|dmy|mdy|us|(non)?euro");

  private SessionDefaults() {}

  /**
   * Adds the socket factories of {@code StartupFilter} to {@code properties}, and returns the URL
   * to use with them.
   */
  static String installStartupFilter(String url, Properties properties) {
    properties.putIfAbsent(
        PGProperty.SOCKET_FACTORY.getName(), AbortableSocketFactory.class.getName());
    String tlsFactory =
        PGProperty.SSL_FACTORY.getOrNull(requireNonNull(Driver.parseURL(url, properties)));
    if (tlsFactory != null) {
      properties.setProperty(FilteredTlsSocketFactory.DELEGATE_PROPERTY, tlsFactory);
    }
    // A URL's last value of a parameter overrides its earlier ones and the properties.
    return url
        + (url.contains("?") ? "&" : "?")
        + "sslfactory="
        + FilteredTlsSocketFactory.class.getName();
  }

  /**
   * Restores what the startup message has overridden. The driver requires the ISO output format.
   */
  public static void restoreSettings(Connection connection, String url) throws SQLException {
    Properties parsed = requireNonNull(Driver.parseURL(url, null));
    String urlOptions =
        parsed.getProperty(PGProperty.OPTIONS.getName(), "").toLowerCase(Locale.ROOT);
    if (!urlOptions.contains("datestyle=")) {
      restoreDateOrder(connection);
    }
    Optional<String> zone = readSetting(connection, "timezone");
    // A pooler keeps the zone of its first session, which may precede the setting.
    if (mayBypassStartupFilter(parsed) || (zone.isPresent() && !urlOptions.contains("timezone="))) {
      applySetting(connection, "timezone", zone.orElse("UTC"));
    }
  }

  private static void restoreDateOrder(Connection connection) throws SQLException {
    String dateStyle = readSetting(connection, "datestyle").orElse("").toLowerCase(Locale.ROOT);
    Matcher order =
        DATE_ORDER_PATTERN.matcher(dateStyle.contains("german") ? dateStyle + ", dmy" : dateStyle);
    if (order.find()) {
      applySetting(connection, "datestyle", "ISO, " + order.group());
    }
  }

  private static boolean mayBypassStartupFilter(Properties parsed) {
    return PGProperty.SOCKET_FACTORY.isPresent(parsed)
        || String.valueOf(PGProperty.GSS_ENC_MODE.getOrDefault(parsed))
            .matches("(?i)prefer|require");
  }

  private static Optional<String> readSetting(Connection connection, String name)
      throws SQLException {
    return Statements.queryRows(connection, SETTING_SQL, row -> row.getString(1), name).stream()
        .findFirst();
  }

  private static void applySetting(Connection connection, String name, String value)
      throws SQLException {
    Statements.queryRows(connection, "SELECT set_config(?, ?, false)", _ -> true, name, value);
  }
}
