package io.epochlog.connector.sqlite;

import static java.util.stream.Collectors.toSet;

import com.google.common.base.Ascii;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Locations;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.Statements;
import io.epochlog.connector.sql.dialect.RolledBackRows;
import io.epochlog.connector.sql.dialect.ShardReader;
import io.epochlog.connector.sql.sink.SqlSink;
import io.epochlog.connector.sql.sink.SqlSinkConnection;
import io.epochlog.connector.sql.write.ColumnMatcher;
import io.epochlog.core.schema.Schema;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates sinks of type {@code sqlite}. */
public final class SqliteSinkFactory implements SinkFactory {
  private static final Logger LOG = LoggerFactory.getLogger(SqliteSinkFactory.class);
  private static final String URL_PREFIX = "jdbc:sqlite:";
  private static final Duration DEFAULT_LOCK_TIMEOUT = Duration.ofSeconds(3);
  private static final int CHECKPOINT_TIMEOUT_MILLIS = 10;

  /** SQLite's limit of 2,000, less the three columns of the log position. */
  private static final int MAX_COLUMN_COUNT = 1997;

  @Override
  public String getType() {
    return "sqlite";
  }

  @Override
  public Sink createSink(ConnectorOptions options, Schema schema) {
    List<Path> files = parseFiles(options);
    SqlSinkOptions sqlOptions = SqlSinkOptions.parse(options, schema, files.size());
    sqlOptions.validateColumnCount(MAX_COLUMN_COUNT);
    sqlOptions.columnNames().validateNames(schema, Ascii::toLowerCase, Set.of());
    String schemaName = sqlOptions.table().schema();
    if (schemaName != null && !schemaName.equalsIgnoreCase("main")) {
      throw new InvalidOptionException(
          "table",
          "table: SQLite has no schema \"%s\"; put double quotes around a name that contains a dot"
              .formatted(schemaName));
    }
    return new SqliteSink(
        files,
        sqlOptions,
        options.getDuration("lock_timeout", DEFAULT_LOCK_TIMEOUT),
        options.getBoolean("table_markers", true),
        new RolledBackRows());
  }

  @Override
  public Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
    return identifyShardTargets(options, schema).stream().flatMap(Set::stream).collect(toSet());
  }

  @Override
  public List<Set<String>> identifyShardTargets(ConnectorOptions options, Schema schema) {
    String table = Ascii.toLowerCase(SqlSinkOptions.parseTable(options).name());
    return parseFiles(options).stream()
        .map(file -> Set.of("table " + table + " in " + Locations.resolvePath(file)))
        .toList();
  }

  static List<Path> parseFiles(ConnectorOptions options) {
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

  private record SqliteSink(
      List<Path> files,
      SqlSinkOptions options,
      Duration lockTimeout,
      boolean marksTables,
      RolledBackRows rolledBackRows)
      implements SqlSink {
    @Override
    public SqlSinkOptions getSqlOptions() {
      return options;
    }

    @Override
    public int getMaxConnections() {
      // SQLite admits one writer at a time.
      return 1;
    }

    @Override
    public void checkAddedColumn() {
      for (Path file : files) {
        try (Connection connection = SqliteShardReader.openExistingFile(file)) {
          new ColumnMatcher(options)
              .matchAfterAddition(SqliteTable.readColumns(connection, options.table()));
        } catch (SinkException e) {
          throw new InvalidOptionException("table", file + ": " + e.getMessage());
        } catch (SQLException e) {
          LOG.debug("table {} in {} is not checked", options.table(), file, e);
        }
      }
    }

    @Override
    public ShardReader getShardReader() {
      return new SqliteShardReader(files);
    }

    @Override
    public boolean isTargetEmpty() {
      return files.stream().allMatch(this::isTableEmpty);
    }

    /** A trigger may have written the rows elsewhere. */
    private boolean isTableEmpty(Path file) {
      if (Files.notExists(file)) {
        return Files.isDirectory(file.resolveSibling("."));
      }
      try (Connection connection = SqliteShardReader.openExistingFile(file)) {
        return SqliteTable.readColumns(connection, options.table()).isEmpty()
            || !(getShardReader().mayRedirectRows(connection, options.table())
                || getShardReader().mayHaveRows(connection, options.table()));
      } catch (SQLException e) {
        LOG.debug("table {} in {} is not checked", options.table(), file, e);
        return false;
      }
    }

    @Override
    public void checkAccess(int shardIndex) throws SinkException {
      try (Connection connection = SqliteShardReader.openExistingFile(files.get(shardIndex))) {
        SqliteTable.readColumns(connection, options.table());
      } catch (SQLException e) {
        throw new SinkException(
            SinkException.Kind.RETRYABLE, files.get(shardIndex) + ": " + e.getMessage(), e);
      }
    }

    /** SQLite would apply a remaining write-ahead log to a backup that is copied over the file. */
    @Override
    public void prepareForRestore(int shardIndex) throws SinkException {
      Path file = files.get(shardIndex);
      if (Files.notExists(file.resolveSibling(file.getFileName() + "-wal"))) {
        return;
      }
      try (Connection connection = SqliteShardReader.openExistingFile(file)) {
        // The checkpoint blocks all writers while it waits for a reader, and the caller repeats it.
        Statements.executeSql(connection, "PRAGMA busy_timeout = " + CHECKPOINT_TIMEOUT_MILLIS);
        if (Statements.queryRows(
                connection, "PRAGMA wal_checkpoint(TRUNCATE)", row -> row.getBoolean("busy"))
            .getFirst()) {
          throw new SinkException(
              SinkException.Kind.RETRYABLE,
              file + ": another connection has an open transaction; end it, or kill its process",
              null);
        }
      } catch (SQLException e) {
        // A file that is missing or damaged is the reason for a restore.
        LOG.warn("the write-ahead log of {} remains: {}", file, e.getMessage());
      }
    }

    @Override
    public SqlSinkConnection createConnection(SinkClaim claim) {
      SqliteSession session =
          new SqliteSession(files, claim, options, lockTimeout, marksTables, rolledBackRows);
      return new SqlSinkConnection(session, options, claim);
    }
  }
}
