package io.epochlog.cli.verify;

import io.epochlog.cli.common.CommandException;
import io.epochlog.connector.generator.RowGenerator;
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

/** The table of an {@code increment} or {@code upsert} sink of the generator's feature rows. */
public record FeatureTable(
    SinkDatabase database, String name, WriteMode mode, RowGenerator generator) {
  private static final int BUCKET_COUNT = 4096;
  private static final int TOKEN_COLUMN = 0;
  private static final int COUNT_COLUMN = 1;
  private static final int AMOUNT_COLUMN = 2;
  private static final int TIME_COLUMN = 3;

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
    if (!generator.getSchema().columns().stream()
        .map(Column::name)
        .toList()
        .equals(List.of("card_token", "event_count", "amount_cents", "event_time"))) {
      throw new CommandException("expected a generator with the option shape: feature");
    }
  }

  /** Inserts each missing key of {@code vnodes} with sums of 0, into the only shard. */
  public long loadKeys(VnodeRange vnodes) throws SQLException {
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
      RowBatch rows = new RowBatch(generator.getSchema());
      connection.setAutoCommit(false);
      for (int vnode = vnodes.start(); vnode < vnodes.end(); vnode++) {
        rows.clear();
        generator.appendKeys(rows, vnode);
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
   * Compares every key that has an event with the first {@code rowCounts} rows of {@code vnodes}.
   */
  public CheckResult checkKeys(VnodeRange vnodes, long[] rowCounts) throws SQLException {
    Checksums differences = new Checksums(new AtomicLongArray(BUCKET_COUNT));
    long expectedKeyCount =
        IntStream.range(vnodes.start(), vnodes.end())
            .parallel()
            .mapToLong(
                vnode -> {
                  Map<UUID, Features> expected = computeFeatures(vnode, rowCounts[vnode]);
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
        Arrays.stream(rowCounts, vnodes.start(), vnodes.end()).sum(),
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

  private Map<UUID, Features> computeFeatures(int vnode, long rowCount) {
    Map<UUID, Features> features = new HashMap<>();
    DigestChecker.generateBatches(
        generator,
        vnode,
        rowCount,
        rows -> {
          for (int row = 0; row < rows.getRowCount(); row++) {
            features.merge(
                getKey(rows, row),
                new Features(
                    rows.getColumn(COUNT_COLUMN).getLongVector(0)[row],
                    rows.getColumn(AMOUNT_COLUMN).getLongVector(0)[row],
                    rows.getColumn(TIME_COLUMN).getLongVector(0)[row]),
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
