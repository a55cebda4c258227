package io.epochlog.system.query;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.schema.Schema;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.ValkeyServer;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Base64;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A target of windows, as an application without an epochlog library reads it. */
sealed interface WindowStore {
  String getType();

  String getUrl();

  /** Returns the options, apart from the URL, of the sink whose table is {@code name}. */
  default Map<String, String> getOptions(String name) {
    return Map.of("table", name);
  }

  /** Creates the sink {@code name} of this store, with further {@code options}. */
  default Sink createSink(String name, ConnectorOptions options, Schema outputSchema) {
    ConnectorOptions complete = options.withOption("url", getUrl());
    for (Map.Entry<String, String> option : getOptions(name).entrySet()) {
      complete = complete.withOption(option.getKey(), option.getValue());
    }
    return ConnectorRegistry.load().getSinkFactory(getType()).createSink(complete, outputSchema);
  }

  /** Returns the columns of each window; nothing if the store has no result for an unknown key. */
  Map<String, Map<String, @Nullable String>> readWindows(
      String name, String groupColumn, @Nullable String key, Instant time) throws SQLException;

  /** Returns the number of stored groups, or of their internal counts if that is greater. */
  long countGroups(String name) throws SQLException;

  /** Returns the stored buckets of all groups as one text. */
  String readBuckets(String name) throws SQLException;

  /** Returns a row's columns from {@code firstColumn} on, in the notation of {@code sink get}. */
  static Map<String, @Nullable String> readColumns(ResultSet row, int firstColumn)
      throws SQLException {
    Map<String, @Nullable String> columns = new HashMap<>();
    for (int column = firstColumn; column <= row.getMetaData().getColumnCount(); column++) {
      columns.put(
          row.getMetaData().getColumnLabel(column),
          switch (row.getObject(column)) {
            case null -> null;
            case java.sql.Timestamp time -> time.toInstant().toString();
            case String text when text.matches(".*T.*Z") -> Instant.parse(text).toString();
            case byte[] bytes -> Base64.getEncoder().encodeToString(bytes);
            case BigDecimal number -> number.toPlainString();
            case Object value -> value.toString();
          });
    }
    return columns;
  }

  /** Converts the object {@code windows} of {@code sink get --json}. */
  static Map<String, Map<String, @Nullable String>> convertWindows(JsonNode windows) {
    Map<String, Map<String, @Nullable String>> converted = new LinkedHashMap<>();
    windows.forEachEntry(
        (name, window) -> {
          Map<String, @Nullable String> columns = new HashMap<>();
          columns.put("window_start", window.get("start").asString());
          columns.put("window_end", window.get("end").asString());
          window
              .get("values")
              .forEachEntry(
                  (column, value) -> columns.put(column, value.isNull() ? null : value.asString()));
          converted.put(name, columns);
        });
    return converted;
  }

  /** Keeps every digit of a number. */
  static JsonNode parseJson(String text) {
    return JsonMapper.shared()
        .reader(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
        .readTree(text);
  }

  /** A database, which one query reads. */
  sealed interface SqlStore extends WindowStore {
    Connection openConnection() throws SQLException;

    @Override
    default long countGroups(String name) throws SQLException {
      return Long.parseLong(queryColumn("SELECT count(*) FROM " + name).getFirst());
    }

    @Override
    default String readBuckets(String name) throws SQLException {
      return String.join("", queryColumn("SELECT coalesce(_history, '') || _buckets FROM " + name));
    }

    private List<String> queryColumn(String sql) throws SQLException {
      try (Connection connection = openConnection()) {
        return Statements.queryRows(connection, sql, row -> row.getString(1));
      }
    }

    static Map<String, Map<String, @Nullable String>> queryWindows(
        Connection connection, String sql, @Nullable String key) throws SQLException {
      Map<String, Map<String, @Nullable String>> windows = new LinkedHashMap<>();
      try (PreparedStatement statement = connection.prepareStatement(sql)) {
        statement.setString(1, key);
        ResultSet rows = statement.executeQuery();
        while (rows.next()) {
          windows.put(
              rows.getString("window_size"), readColumns(rows, rows.findColumn("window_start")));
        }
      }
      return windows;
    }
  }

  record Postgres(PostgresServer server, String database) implements SqlStore {
    @Override
    public String getType() {
      return "postgres";
    }

    @Override
    public String getUrl() {
      return server.getUrl(database);
    }

    @Override
    public Map<String, String> getOptions(String name) {
      return Map.of("table", name, "user", PostgresServer.USER);
    }

    @Override
    public Connection openConnection() throws SQLException {
      return DriverManager.getConnection(getUrl(), PostgresServer.USER, "");
    }

    @Override
    public Map<String, Map<String, @Nullable String>> readWindows(
        String name, String groupColumn, @Nullable String key, Instant time) throws SQLException {
      try (Connection connection = openConnection()) {
        return SqlStore.queryWindows(
            connection, "SELECT * FROM %s_windows(?, '%s')".formatted(name, time), key);
      }
    }
  }

  record Sqlite(Path file) implements SqlStore {
    @Override
    public String getType() {
      return "sqlite";
    }

    @Override
    public String getUrl() {
      return "jdbc:sqlite:" + file;
    }

    @Override
    public Connection openConnection() throws SQLException {
      return DriverManager.getConnection(getUrl());
    }

    /** The view reads the clock with the only call of strftime that has two arguments. */
    @Override
    public Map<String, Map<String, @Nullable String>> readWindows(
        String name, String groupColumn, @Nullable String key, Instant time) throws SQLException {
      try (Connection connection = openConnection()) {
        org.sqlite.Function clock =
            new org.sqlite.Function() {
              @Override
              protected void xFunc() throws SQLException {
                result(time.getEpochSecond());
              }
            };
        org.sqlite.Function.create(connection, "strftime", clock, 2, 0);
        String sql = "SELECT * FROM %s_windows WHERE %s IS ?".formatted(name, groupColumn);
        assertThat(
                Statements.queryRows(
                    connection, "EXPLAIN QUERY PLAN " + sql, row -> row.getString(4), ""))
            .anyMatch(step -> step.startsWith("SEARCH _stored"));
        return SqlStore.queryWindows(connection, sql, key);
      }
    }
  }

  /** Valkey or Redis. The sink NAME has the key prefix {@code NAME:}. */
  record Valkey(ValkeyServer server) implements WindowStore {
    @Override
    public String getType() {
      return "valkey";
    }

    @Override
    public String getUrl() {
      return server.getUrl();
    }

    @Override
    public Map<String, String> getOptions(String name) {
      return Map.of("key_prefix", name + ":");
    }

    @Override
    public Map<String, Map<String, @Nullable String>> readWindows(
        String name, String groupColumn, @Nullable String key, Instant time) {
      try (Jedis client = server.openClient()) {
        Object windows =
            client.fcallReadonly(
                "epochlog_get_windows",
                List.of(
                    "epochlog:horizon:1:" + name + ":",
                    name + ":" + Objects.requireNonNullElse(key, "\\N")),
                List.of(Long.toString(time.getEpochSecond())));
        return convertWindows(parseJson(windows.toString()));
      }
    }

    @Override
    public long countGroups(String name) {
      try (Jedis client = server.openClient()) {
        long count = client.keys(name + ":*").size();
        for (String key : client.keys("epochlog:counts:*:" + name + ":")) {
          count = Math.max(count, client.hlen(key));
        }
        return count;
      }
    }

    @Override
    public String readBuckets(String name) {
      try (Jedis client = server.openClient()) {
        return client.keys(name + ":*").stream()
            .map(key -> client.hmget(key, "_history", "_buckets").toString())
            .collect(joining());
      }
    }
  }
}
