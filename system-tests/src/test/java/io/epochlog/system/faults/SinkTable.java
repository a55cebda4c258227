package io.epochlog.system.faults;

import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.connector.sql.ProgressStore;
import io.epochlog.system.faults.Observation.Position;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.HashMap;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;

/** The sink's table in PostgreSQL, with columns that record insertion order and transactions. */
record SinkTable(String url, String user) {
  static final String NAME = "chained_rows";

  void createTable() throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE TABLE chained_rows (
            _vnode integer, _seq bigint, _epoch bigint,
            split integer, split_index bigint, attempt bigint, digest bigint, payload text,
            transaction_id bigint DEFAULT txid_current(), insertion_index bigserial)
          """);
    }
  }

  Observation.SinkProgress readProgress() throws SQLException {
    Map<Integer, Position> committed = new HashMap<>();
    try (Connection connection = openConnection()) {
      for (VnodeProgress progress :
          ProgressStore.readAllProgress(connection, ProgressStore.DEFAULT_TABLE_NAME)) {
        committed.put(
            progress.vnode(), new Position(progress.epoch().value(), progress.nextSequence()));
      }
    }
    return new Observation.SinkProgress(committed);
  }

  /** Streams the rows by vnode, and within a vnode in the order of insertion. */
  void readRows(Consumer<SinkRow> consumer) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      connection.setNetworkTimeout(Runnable::run, 0);
      statement.setFetchSize(10_000);
      ResultSet rows =
          statement.executeQuery("SELECT * FROM chained_rows ORDER BY _vnode, insertion_index");
      while (rows.next()) {
        consumer.accept(
            new SinkRow(
                rows.getInt("_vnode"),
                rows.getLong("_seq"),
                rows.getLong("_epoch"),
                rows.getInt("split"),
                rows.getLong("split_index"),
                rows.getLong("attempt"),
                rows.getLong("digest"),
                rows.getString("payload"),
                rows.getLong("transaction_id")));
      }
    }
  }

  private Connection openConnection() throws SQLException {
    Properties properties = new Properties();
    properties.putAll(Map.of("user", user, "connectTimeout", "2", "socketTimeout", "30"));
    return DriverManager.getConnection(url, properties);
  }
}
