package io.epochlog.cli.verify;

import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.sql.Statements;
import io.epochlog.jobs.common.CommandException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The SQLite or PostgreSQL database of a sink, as an outside observer reaches it.
 *
 * @param urls one JDBC URL for each shard
 * @param passwordVariable the environment variable that holds the password
 */
public record SinkDatabase(
    List<String> urls, @Nullable String user, @Nullable String passwordVariable) {
  private static final String SQLITE_PREFIX = "jdbc:sqlite:";
  private static final int SQLITE_LOCK_TIMEOUT_MILLIS = 60_000;

  /** Makes a sink unable to commit, until it is closed. Reading the database stays possible. */
  public interface Outage extends AutoCloseable {
    @Override
    void close() throws SQLException;
  }

  /** Returns the database whose shards are the given SQLite files. */
  public static SinkDatabase createSqlite(Path... files) {
    return new SinkDatabase(
        Stream.of(files).map(file -> SQLITE_PREFIX + file.toAbsolutePath()).toList(), null, null);
  }

  /** Opens a connection to one of {@link #urls}. */
  public Connection openConnection(String url) throws SQLException {
    Properties properties = new Properties();
    if (isSqlite()) {
      properties.setProperty("busy_timeout", Integer.toString(SQLITE_LOCK_TIMEOUT_MILLIS));
    }
    if (user != null) {
      properties.setProperty("user", user);
    }
    if (passwordVariable != null) {
      properties.setProperty("password", System.getenv().getOrDefault(passwordVariable, ""));
    }
    return url.startsWith(SQLITE_PREFIX)
        ? DriverManager.getConnection(url, properties)
        : PostgresConnections.openConnection(url, properties);
  }

  Connection openOnlyShard() throws SQLException {
    if (urls.size() != 1) {
      throw new CommandException("expected the URL of one shard, but got " + urls.size());
    }
    return openConnection(urls.getFirst());
  }

  /** Executes {@code sql} in every shard. */
  public void executeSql(String sql) throws SQLException {
    for (String url : urls) {
      try (Connection connection = openConnection(url)) {
        Statements.executeSql(connection, sql);
      }
    }
  }

  /**
   * Returns an {@code ORDER BY} list that follows insertion in a table with no identity column.
   * PostgreSQL records the order of statements, but not that of the rows within one.
   */
  public String getInsertionOrder() {
    return isSqlite() ? "rowid" : "xmin::text::bigint, cmin::text::bigint, _seq";
  }

  /** Takes a lock that every commit of the sink needs, in every shard. */
  public Outage startOutage(String progressTable) throws SQLException {
    List<Connection> holders = new ArrayList<>();
    Outage outage =
        () -> {
          for (Connection holder : holders) {
            holder.close();
          }
        };
    try {
      for (String url : urls) {
        holders.add(openConnection(url));
        Statements.executeSql(
            holders.getLast(),
            isSqlite()
                ? "BEGIN EXCLUSIVE"
                : "BEGIN; LOCK TABLE " + progressTable + " IN EXCLUSIVE MODE");
      }
    } catch (SQLException e) {
      outage.close();
      throw e;
    }
    return outage;
  }

  /** Returns whether the shards are SQLite files. */
  public boolean isSqlite() {
    return urls.getFirst().startsWith(SQLITE_PREFIX);
  }
}
