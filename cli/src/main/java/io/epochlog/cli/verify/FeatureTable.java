package io.epochlog.cli.verify;

import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.jobs.common.CommandException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.stream.IntStream;
import tools.jackson.databind.json.JsonMapper;

/** A table with the event count, the summed amount and the last event time of each card. */
public record FeatureTable(SinkDatabase database, String name, WriteMode mode, InputRows input) {
  /** The table's columns. */
  public static final List<String> COLUMNS =
      List.of("card_token", "event_count", "amount_cents", "event_time");

  /** The sink query that computes the table from whole card events. */
  public static final String QUERY =
      "SELECT card_token, count(*) AS event_count, sum(amount_cents) AS amount_cents,"
          + " last(event_time) AS event_time FROM log GROUP BY card_token";

  /** Refuses another shape of rows. */
  public FeatureTable {
    List<String> columns =
        input.generator().getSchema().columns().stream().map(Column::name).toList();
    if (!columns.containsAll(List.of("card_token", "amount_cents", "event_time"))) {
      throw new CommandException(
          "expected a generator with the option shape: feature or card_event");
    }
  }

  /** Creates the empty table in every shard, with the fillfactor that a sink would choose. */
  public void createTable() throws SQLException {
    boolean isSqlite = database.isSqlite();
    database.executeSql(
        "CREATE TABLE %s (card_token %s PRIMARY KEY, event_count bigint, amount_cents bigint, event_time %s)%s"
            .formatted(
                name,
                isSqlite ? "text" : "uuid",
                isSqlite ? "text" : "timestamptz",
                isSqlite || mode != WriteMode.INCREMENT ? "" : " WITH (fillfactor = 45)"));
  }

  /** Inserts each missing key of {@code splits} with sums of 0, into the only shard. */
  public long loadKeys(VnodeRange splits) throws SQLException {
    long keyCount = 0;
    try (Connection connection = database.openOnlyShard();
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO %s (card_token, event_count, amount_cents) SELECT %s WHERE true ON CONFLICT DO NOTHING"
                    .formatted(
                        name,
                        database.isSqlite()
                            ? "value, 0, 0 FROM json_each(?)"
                            : "value::uuid, 0, 0 FROM json_array_elements_text(?::json)"))) {
      connection.setAutoCommit(false);
      for (int split = splits.start(); split < splits.end(); split++) {
        RowBatch rows = input.generateKeys(split);
        insert.setString(
            1,
            JsonMapper.shared()
                .writeValueAsString(
                    IntStream.range(0, rows.getRowCount())
                        .mapToObj(row -> InputRows.getToken(rows, row))
                        .toList()));
        keyCount += insert.executeUpdate();
      }
      connection.commit();
    }
    return keyCount;
  }

  /**
   * Compares every key that has an event with the first {@code rowCounts} rows of {@code splits}.
   */
  public CheckResult checkKeys(VnodeRange splits, long[] rowCounts) throws SQLException {
    FeatureComparison comparison = new FeatureComparison();
    BinaryOperator<CardFeatures> merger =
        mode == WriteMode.INCREMENT ? CardFeatures::addLater : (_, later) -> later;
    IntStream.range(splits.start(), splits.end())
        .parallel()
        .forEach(
            split ->
                CardFeatures.aggregateRows(
                    input, split, 0, rowCounts[split], 0, merger, comparison::addExpected));
    for (String url : database.urls()) {
      readStoredKeys(url, comparison);
    }
    return comparison.computeResult(splits, rowCounts);
  }

  private void readStoredKeys(String url, FeatureComparison comparison) throws SQLException {
    try (Connection connection = database.openConnection(url);
        Statement query = connection.createStatement()) {
      connection.setAutoCommit(false);
      query.setFetchSize(50_000);
      try (ResultSet rows =
          query.executeQuery(
              "SELECT card_token, event_count, amount_cents, event_time FROM "
                  + name
                  + " WHERE event_count <> 0 OR amount_cents <> 0 OR event_time IS NOT NULL")) {
        while (rows.next()) {
          comparison.addStored(
              UUID.fromString(rows.getString(1)),
              new CardFeatures(rows.getLong(2), rows.getLong(3), readEventMicros(rows)));
        }
      }
    }
  }

  private long readEventMicros(ResultSet row) throws SQLException {
    String text = row.getString(4);
    if (text == null) {
      return 0;
    }
    return ChronoUnit.MICROS.between(
        Instant.EPOCH,
        database.isSqlite()
            ? Instant.parse(text)
            : row.getObject(4, OffsetDateTime.class).toInstant());
  }
}
