package io.epochlog.system.faults;

import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.postgres.connection.PostgresConnections;
import io.epochlog.connector.sql.progress.ProgressStore;
import io.epochlog.system.faults.Observation.Position;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** The SQL databases of one sink, in the order of its shards. No other sink uses them. */
record SinkShards(List<String> urls, String user) {
  /** An action on one shard, whose queries see one snapshot. */
  interface ShardAction {
    void applyTo(Connection connection) throws SQLException;
  }

  /** An action on the current row of a result. */
  interface RowAction {
    void applyTo(ResultSet row) throws SQLException;
  }

  /** Creates PostgreSQL databases on the server of this one. */
  SinkShards createDatabases(String namePrefix, int count) throws SQLException {
    List<String> newUrls = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      String name = namePrefix + "_" + index;
      executeSql("CREATE DATABASE " + name);
      newUrls.add(urls.getFirst().replaceFirst("(//[^/]*/)[^?]*", "$1" + name));
    }
    return new SinkShards(newUrls, user);
  }

  boolean isPostgres() {
    return urls.getFirst().startsWith("jdbc:postgresql:");
  }

  String formatJobFields() {
    String urlField = "url: [\"" + String.join("\", \"", urls) + "\"]";
    return isPostgres() ? "%s, user: \"%s\", timeout: 10s".formatted(urlField, user) : urlField;
  }

  void executeSql(String sql) throws SQLException {
    for (String url : urls) {
      try (Connection connection = openConnection(url);
          Statement statement = connection.createStatement()) {
        statement.execute(sql);
      }
    }
  }

  Observation.SinkProgress readProgress() throws SQLException {
    Map<Integer, Position> committed = new HashMap<>();
    visitShards(
        connection -> {
          for (VnodeProgress progress :
              ProgressStore.readAllProgress(connection, ProgressStore.DEFAULT_TABLE_NAME)) {
            Position position = new Position(progress.epoch().value(), progress.nextSequence());
            if (committed.put(progress.vnode(), position) != null) {
              throw new AssertionError("two progress rows hold " + progress + " in " + urls);
            }
          }
        });
    return new Observation.SinkProgress(committed);
  }

  /** Streams the result of {@code query} in each shard. A sort of all rows has no timeout. */
  void visitRows(String query, RowAction action) throws SQLException {
    visitShards(
        connection -> {
          connection.setNetworkTimeout(Runnable::run, 0);
          streamRows(connection, query, action);
        });
  }

  void visitShards(ShardAction action) throws SQLException {
    for (String url : urls) {
      try (Connection connection = openConnection(url)) {
        connection.setAutoCommit(false);
        action.applyTo(connection);
      }
    }
  }

  static void streamRows(Connection connection, String query, RowAction action)
      throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setFetchSize(10_000);
      ResultSet rows = statement.executeQuery(query);
      while (rows.next()) {
        action.applyTo(rows);
      }
    }
  }

  private Connection openConnection(String url) throws SQLException {
    Properties properties = new Properties();
    properties.putAll(Map.of("user", user, "connectTimeout", "2", "socketTimeout", "30"));
    return isPostgres()
        ? PostgresConnections.openConnection(url, properties)
        : DriverManager.getConnection(url, properties);
  }
}
