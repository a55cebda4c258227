package io.epochlog.cli.verify;

import io.epochlog.cli.common.CommandException;
import io.epochlog.connector.sql.WriteMode;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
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

  private static final int BUCKET_COUNT = 4096;
  private static final int TOKEN_COLUMN = 0;

  private record Features(long eventCount, long amountCents, long eventMicros) {
    Features addLater(Features later) {
      return new Features(
          eventCount + later.eventCount, amountCents + later.amountCents, later.eventMicros);
    }
  }

  /** Sums a hash of each key and its values, by bucket, so memory does not grow with the keys. */
  private record Checksums(AtomicLongArray sums) {
    void addKey(UUID key, Features features, int sign) {
      long hash = 0;
      for (long value :
          new long[] {
            key.getMostSignificantBits(),
            key.getLeastSignificantBits(),
            features.eventCount,
            features.amountCents,
            features.eventMicros
          }) {
        hash = KeyHasher.mixBits(hash + value);
      }
      sums.addAndGet(Math.floorMod(key.getLeastSignificantBits(), BUCKET_COUNT), sign * hash);
    }
  }

  /** Refuses another shape of rows. */
  public FeatureTable {
    List<String> columns =
        input.generator().getSchema().columns().stream().map(Column::name).toList();
    if (!columns.containsAll(List.of("card_token", "amount_cents", "event_time"))) {
      throw new CommandException(
          "expected a generator with the option shape: feature or card_event");
    }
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
                        .mapToObj(row -> getKey(rows, row))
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
    Checksums differences = new Checksums(new AtomicLongArray(BUCKET_COUNT));
    long expectedKeyCount =
        IntStream.range(splits.start(), splits.end())
            .parallel()
            .mapToLong(
                split -> {
                  Map<UUID, Features> expected = computeFeatures(split, rowCounts[split]);
                  expected.forEach((key, features) -> differences.addKey(key, features, 1));
                  return expected.size();
                })
            .sum();
    long keyCount = 0;
    for (String url : database.urls()) {
      keyCount += subtractStoredKeys(url, differences);
    }
    long wrongBucketCount =
        IntStream.range(0, BUCKET_COUNT)
            .filter(bucket -> differences.sums().get(bucket) != 0)
            .count();
    return new CheckResult(
        Arrays.stream(rowCounts, splits.start(), splits.end()).sum(),
        wrongBucketCount == 0 && keyCount == expectedKeyCount
            ? List.of()
            : List.of(
                "expected %d keys, found %d; the values differ in %d of %d hash buckets"
                    .formatted(expectedKeyCount, keyCount, wrongBucketCount, BUCKET_COUNT)));
  }

  private long subtractStoredKeys(String url, Checksums differences) throws SQLException {
    long keyCount = 0;
    try (Connection connection = database.openConnection(url);
        Statement query = connection.createStatement()) {
      connection.setAutoCommit(false);
      query.setFetchSize(50_000);
      try (ResultSet rows =
          query.executeQuery(
              "SELECT card_token, event_count, amount_cents, event_time FROM "
                  + name
                  + " WHERE event_count <> 0 OR amount_cents <> 0 OR event_time IS NOT NULL")) {
        for (; rows.next(); keyCount++) {
          differences.addKey(
              UUID.fromString(rows.getString(1)),
              new Features(rows.getLong(2), rows.getLong(3), readEventMicros(rows)),
              -1);
        }
      }
    }
    return keyCount;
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

  private Map<UUID, Features> computeFeatures(int split, long rowCount) {
    Map<UUID, Features> features = new HashMap<>();
    List<String> columns =
        input.generator().getSchema().columns().stream().map(Column::name).toList();
    int amountColumn = columns.indexOf("amount_cents");
    int timeColumn = columns.indexOf("event_time");
    input.generateBatches(
        split,
        rowCount,
        rows -> {
          for (int row = 0; row < rows.getRowCount(); row++) {
            features.merge(
                getKey(rows, row),
                new Features(
                    1,
                    rows.getColumn(amountColumn).getLongVector(0)[row],
                    rows.getColumn(timeColumn).getLongVector(0)[row]),
                (earlier, later) -> mode == WriteMode.INCREMENT ? earlier.addLater(later) : later);
          }
        });
    return features;
  }

  private static UUID getKey(RowBatch rows, int row) {
    ColumnVector tokens = rows.getColumn(TOKEN_COLUMN);
    return new UUID(tokens.getLongVector(0)[row], tokens.getLongVector(1)[row]);
  }
}
