package io.epochlog.connector.sqlite;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.connector.sql.SqlSinkConnection;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.core.schema.Schema;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Creates sinks of type {@code sqlite}. */
public final class SqliteSinkFactory implements SinkFactory {
  private static final String URL_PREFIX = "jdbc:sqlite:";
  private static final Duration DEFAULT_LOCK_TIMEOUT = Duration.ofSeconds(3);

  @Override
  public String getType() {
    return "sqlite";
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    List<Path> files = parseFiles(options);
    SqlSinkOptions sqlOptions = SqlSinkOptions.parse(options, schema);
    String schemaName = sqlOptions.table().schema();
    if (schemaName != null && !schemaName.equalsIgnoreCase("main")) {
      throw new InvalidOptionException(
          "table",
          "table: SQLite has no schema \"%s\"; put double quotes around a name that contains a dot"
              .formatted(schemaName));
    }
    return new SqliteSink(
        files, sqlOptions, options.getDuration("lock_timeout", DEFAULT_LOCK_TIMEOUT));
  }

  private static List<Path> parseFiles(ConnectorOptions options) {
    boolean hasPath = !options.getList("path").isEmpty();
    boolean hasUrl = !options.getList("url").isEmpty();
    if (hasPath && hasUrl) {
      throw new InvalidOptionException("path", "set either url or path, not both");
    }
    if (!hasPath && !hasUrl) {
      throw options.createMissingKeyError("url");
    }
    String key = hasPath ? "path" : "url";
    return options.getList(key).stream()
        .map(text -> hasPath ? text : extractPath(text))
        .map(path -> options.getBaseDirectory().resolve(validatePath(key, path)).normalize())
        .toList();
  }

  private static String extractPath(String url) {
    if (!url.startsWith(URL_PREFIX)) {
      throw new InvalidOptionException("url", "url: expected " + URL_PREFIX + "FILE");
    }
    return url.substring(URL_PREFIX.length()).replaceFirst("^file:", "");
  }

  private static String validatePath(String key, String path) {
    if (path.isBlank() || path.startsWith(":") || path.contains("?")) {
      throw new InvalidOptionException(
          key,
          key
              + ": expected a database file without parameters, because an in-memory database or"
              + " other pragmas could lose committed rows");
    }
    return path;
  }

  private record SqliteSink(List<Path> files, SqlSinkOptions options, Duration lockTimeout)
      implements Sink {
    @Override
    public int getShardCount() {
      return files.size();
    }

    @Override
    public int getMaxConnections() {
      // SQLite admits one writer at a time.
      return 1;
    }

    @Override
    public boolean requiresKeyOrder() {
      return options.requiresKeyOrder(files.size());
    }

    @Override
    public SinkConnection createConnection(SinkClaim claim) {
      SqliteSession session =
          new SqliteSession(files.get(claim.shardIndex()), options, lockTimeout);
      return new SqlSinkConnection(session, options, claim);
    }
  }
}
