package io.epochlog.connector.postgres;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.core.schema.Schema;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The options of a PostgreSQL sink. They are replicated and shown, so they hold no secret.
 *
 * @param urls one JDBC URL per shard
 * @param passwordVariable the worker's environment variable that holds the password
 * @param timeout how long the server may leave one network read or write unanswered
 * @param lockTimeout how long a statement waits for a lock before the reader claims again
 */
record PostgresOptions(
    List<String> urls,
    @Nullable String user,
    @Nullable String passwordVariable,
    int maxConnections,
    Duration timeout,
    Duration lockTimeout,
    SqlSinkOptions sql) {
  private static final int DEFAULT_MAX_CONNECTIONS = 16;
  private static final Duration DEFAULT_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DEFAULT_LOCK_TIMEOUT = Duration.ofSeconds(5);
  private static final int MAX_IDENTIFIER_BYTES = 63;
  private static final Pattern SECRET_PATTERN =
      Pattern.compile("(?i)password\\s*=|^[^?]*@|//[^/?]*:[^/]*[?][^=]*@");
  private static final String PASSWORD_ADVICE =
      "job options are replicated and shown; put the user in \"user\", and the name of an"
          + " environment variable that holds the password in \"password_env\"";

  static PostgresOptions parse(ConnectorOptions options, Schema schema) {
    if (options.toSpec().getOptionsList().stream().anyMatch(o -> o.getKey().equals("password"))) {
      throw new InvalidOptionException("password", "password is refused: " + PASSWORD_ADVICE);
    }
    List<String> urls = options.getList("url").stream().map(PostgresOptions::parseUrl).toList();
    if (urls.isEmpty()) {
      throw options.createMissingKeyError("url");
    }
    SqlSinkOptions sql = SqlSinkOptions.parse(options, schema);
    validateIdentifier(sql.table().name());
    schema.columns().forEach(column -> validateIdentifier(column.name()));
    return new PostgresOptions(
        urls,
        options.findString("user").orElse(null),
        options.findValue("password_env", PostgresOptions::validateVariable).orElse(null),
        (int) options.getLong("max_connections", DEFAULT_MAX_CONNECTIONS, 1, 10_000),
        parseTimeout(options, "timeout", DEFAULT_TIMEOUT),
        parseTimeout(options, "lock_timeout", DEFAULT_LOCK_TIMEOUT),
        sql);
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

  private static String validateVariable(String name) {
    if (!ConnectorOptions.isVariableName(name)) {
      throw new IllegalArgumentException(
          "expected the name of an environment variable, such as WAREHOUSE_PASSWORD");
    }
    return name;
  }

  private static Duration parseTimeout(ConnectorOptions options, String key, Duration fallback) {
    Duration timeout = options.getDuration(key, fallback);
    if (timeout.toMillis() < 1 || timeout.compareTo(Duration.ofDays(1)) > 0) {
      throw new InvalidOptionException(
          key, "%s: expected 1ms to 1d, but got %dms".formatted(key, timeout.toMillis()));
    }
    return timeout;
  }

  private static void validateIdentifier(String name) {
    if (name.getBytes(StandardCharsets.UTF_8).length > MAX_IDENTIFIER_BYTES) {
      throw new InvalidOptionException(
          "table",
          "PostgreSQL would truncate the name \"%s\" to %d bytes; shorten it"
              .formatted(name, MAX_IDENTIFIER_BYTES));
    }
  }
}
