package io.epochlog.connector.postgres.connection;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SecretVariable;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.RowBuffer;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.connector.sql.window.ExpiringTable;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGProperty;

/**
 * The options of a PostgreSQL sink. They are replicated and shown, so they hold no secret.
 *
 * @param urls one JDBC URL per shard
 * @param passwordVariable the worker's environment variable that holds the password
 * @param timeout how long the server may leave one network read or write unanswered
 * @param lockTimeout how long a statement waits for a lock before the reader claims again
 */
public record PostgresOptions(
    List<String> urls,
    @Nullable String user,
    @Nullable SecretVariable passwordVariable,
    int maxConnections,
    Duration timeout,
    Duration lockTimeout,
    SqlSinkOptions sql) {
  public static final String ROW_INDEX_COLUMN = "epochlog_row_index";
  public static final String RETRACTION_COLUMN = "epochlog_retraction";

  /** The columns that a staging table adds, whose names a keyed sink's rows cannot use. */
  public static final List<String> CONTROL_COLUMNS = List.of(ROW_INDEX_COLUMN, RETRACTION_COLUMN);

  /** The most columns that a table can have, including dropped ones. */
  public static final int MAX_COLUMN_COUNT = 1600;

  private static final Set<String> SYSTEM_COLUMNS =
      Set.of("tableoid", "xmin", "cmin", "xmax", "cmax", "ctid");
  private static final int DEFAULT_MAX_CONNECTIONS = 16;

  /** Sink tasks whose transactions are serialized only read and combine in parallel. */
  private static final int DEFAULT_SERIALIZED_CONNECTIONS = 4;

  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DEFAULT_LOCK_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_IDENTIFIER_BYTES = 63;
  private static final Pattern SECRET_PATTERN =
      Pattern.compile(
          "(?i)(password|[?&;](pass|passwd|pwd|secret|token))\\s*=|^[^?]*@|//[^/?]*%40|[?&][^=&]*@|//[^/?]*:[^/]*[?][^=]*@");
  private static final String PASSWORD_ADVICE =
      "job options are replicated and shown; put the user in \"user\", and the name of an"
          + " environment variable that holds the password in \"password_env\", or a file in"
          + " \"password_file\"";

  /** What the sinks of one process have in common if they may share probes. */
  record Login(String url, @Nullable String user, @Nullable SecretVariable passwordVariable) {}

  public static PostgresOptions parse(ConnectorOptions options, Schema schema) {
    if (options.toSpec().getOptionsList().stream().anyMatch(o -> o.getKey().equals("password"))) {
      throw new InvalidOptionException("password", "password is refused: " + PASSWORD_ADVICE);
    }
    List<String> urls = parseUrls(options);
    SqlSinkOptions sql = SqlSinkOptions.parse(options, schema, urls.size());
    validateNames(sql);
    return new PostgresOptions(
        urls,
        options.findString("user").orElse(null),
        options.findSecretVariable("password_env").orElse(null),
        (int)
            options.getLong(
                "max_connections",
                sql.spansVnodes() ? DEFAULT_SERIALIZED_CONNECTIONS : DEFAULT_MAX_CONNECTIONS,
                1,
                10_000),
        parseTimeout(options, "timeout", DEFAULT_TIMEOUT),
        parseTimeout(options, "lock_timeout", DEFAULT_LOCK_TIMEOUT),
        sql);
  }

  public static List<String> parseUrls(ConnectorOptions options) {
    List<String> urls = options.getList("url").stream().map(PostgresOptions::parseUrl).toList();
    if (urls.isEmpty()) {
      throw options.createMissingKeyError("url");
    }
    return urls;
  }

  /** Returns these options with the URLs and the credentials in {@code other}. */
  public PostgresOptions withLogin(ConnectorOptions other) {
    return new PostgresOptions(
        parseUrls(other),
        other.findString("user").orElse(null),
        other.findSecretVariable("password_env").orElse(null),
        maxConnections,
        timeout,
        lockTimeout,
        sql);
  }

  Login getLogin(String url) {
    return new Login(url, user, passwordVariable);
  }

  /** Returns the user, and the password from this process's environment. */
  public Properties loadCredentials() throws SinkException {
    return loadCredentials(user, passwordVariable);
  }

  static Properties loadCredentials(
      @Nullable String user, @Nullable SecretVariable passwordVariable) throws SinkException {
    Properties properties = new Properties();
    PGProperty.USER.set(properties, user);
    if (passwordVariable != null) {
      Optional<String> password = passwordVariable.findValue();
      if (password.isEmpty()) {
        throw new SinkException(
            SinkException.Kind.REJECTED, passwordVariable.describeMissingValue(), null);
      }
      PGProperty.PASSWORD.set(properties, password.get());
    }
    return properties;
  }

  /** No message repeats {@code text}, which may hold a password. */
  private static String parseUrl(String text) {
    if (SECRET_PATTERN.matcher(text).find()) {
      throw new InvalidOptionException(
          "url", "url must not contain credentials: " + PASSWORD_ADVICE);
    }
    String url = text.strip().replaceFirst("^(jdbc:)?postgres(ql)?:", "jdbc:postgresql:");
    if (org.postgresql.Driver.parseURL(url, null) == null) {
      throw new InvalidOptionException("url", "url: expected jdbc:postgresql://HOST:PORT/DATABASE");
    }
    return url;
  }

  private static Duration parseTimeout(ConnectorOptions options, String key, Duration fallback) {
    Duration timeout = options.getDuration(key, fallback);
    if (timeout.toMillis() < 1 || timeout.compareTo(Duration.ofDays(1)) > 0) {
      throw new InvalidOptionException(
          key, "%s: expected 1ms to 1d, but got %dms".formatted(key, timeout.toMillis()));
    }
    return timeout;
  }

  private static void validateNames(SqlSinkOptions sql) {
    String tooLong = "is longer than PostgreSQL's limit of " + MAX_IDENTIFIER_BYTES + " bytes";
    if (isTooLong(sql.table().name())) {
      throw new InvalidOptionException(
          "table", "the name %s %s; shorten it".formatted(sql.table(), tooLong));
    }
    if (sql.expiryRule().isPresent()
        && isTooLong(sql.table().name() + "_".repeat(ExpiringTable.SUFFIX_LENGTH))) {
      throw new InvalidOptionException(
          "table",
          "the name %s with the suffix _horizon %s; shorten it".formatted(sql.table(), tooLong));
    }
    // A created table adds three metadata columns, and a staging table may add all four.
    int extraColumnCount = RowBuffer.METADATA_SCHEMA.getColumnCount() - 1;
    Set<String> reservedNames = new HashSet<>(SYSTEM_COLUMNS);
    if (sql.mode() != WriteMode.APPEND) {
      extraColumnCount += 1 + CONTROL_COLUMNS.size();
      reservedNames.addAll(CONTROL_COLUMNS);
    }
    sql.validateColumnCount(MAX_COLUMN_COUNT - extraColumnCount);
    sql.columnNames().validateNames(sql.schema(), name -> name, reservedNames);
    for (Column column : sql.schema().columns()) {
      if (isTooLong(sql.columnNames().getTargetName(column))) {
        throw sql.columnNames().createNameError(column, tooLong);
      }
    }
  }

  private static boolean isTooLong(String name) {
    return name.getBytes(StandardCharsets.UTF_8).length > MAX_IDENTIFIER_BYTES;
  }
}
