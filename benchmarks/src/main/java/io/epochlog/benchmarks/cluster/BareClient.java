package io.epochlog.benchmarks.cluster;

import com.google.common.base.Preconditions;
import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.epochlog.cli.verify.CardFeatures;
import io.epochlog.cli.verify.FeatureTable;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.VnodeRange;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;

/**
 * The reference for a shard's catch-up: a client that adds each changed key's features with a
 * prepared {@code UPDATE} from sorted arrays. Only the time of its statements counts.
 */
record BareClient(FeatureTable table, VnodeRange partitions, OfferSchedule schedule) {
  private static final int KEYS_PER_STATEMENT = 50_000;
  private static final long CAUGHT_UP_MILLIS = 2000;
  private static final int MAX_PASS_COUNT = 20;

  /** Applies the outage's rows, then those that became due meanwhile, until 2 s of rows remain. */
  Map<String, Object> measureCatchUp(Duration outage) throws SQLException {
    List<Long> passMillis = new ArrayList<>();
    long appliedMillis = 0;
    long backlogMillis = outage.toMillis();
    try (Connection connection =
        table.database().openConnection(table.database().urls().getFirst())) {
      // Like the sink, it updates through the index.
      Statements.executeSql(connection, "SET enable_seqscan = off");
      while (backlogMillis > CAUGHT_UP_MILLIS && passMillis.size() < MAX_PASS_COUNT) {
        long endMillis = appliedMillis + backlogMillis;
        backlogMillis = applyRows(connection, appliedMillis, endMillis).toMillis();
        passMillis.add(backlogMillis);
        appliedMillis = endMillis;
      }
    }
    return ImmutableMap.of(
        "caught_up",
        backlogMillis <= CAUGHT_UP_MILLIS,
        "seconds",
        passMillis.stream().mapToLong(Long::longValue).sum() / 1e3,
        "pass_ms",
        passMillis);
  }

  private Duration applyRows(Connection connection, long startMillis, long endMillis)
      throws SQLException {
    String sql =
        """
        UPDATE %s AS target SET event_count = event_count + count, amount_cents = amount_cents + cents,
          event_time = timestamptz 'epoch' + micros * interval '1 microsecond'
        FROM unnest(?, ?, ?, ?) AS change (token, count, cents, micros) WHERE card_token = token
        """
            .formatted(table.name());
    Stopwatch statements = Stopwatch.createUnstarted();
    try (PreparedStatement update = connection.prepareStatement(sql)) {
      for (int partition = partitions.start(); partition < partitions.end(); partition++) {
        Map<UUID, CardFeatures> changes = new TreeMap<>();
        CardFeatures.aggregateRows(
            table.input(),
            partition,
            schedule.countDueRows(partition, startMillis),
            schedule.countDueRows(partition, endMillis),
            0,
            CardFeatures::addLater,
            changes::put);
        for (List<Map.Entry<UUID, CardFeatures>> part :
            Iterables.partition(changes.entrySet(), KEYS_PER_STATEMENT)) {
          update.setArray(
              1, connection.createArrayOf("uuid", part.stream().map(Map.Entry::getKey).toArray()));
          update.setObject(
              2, part.stream().mapToLong(entry -> entry.getValue().eventCount()).toArray());
          update.setObject(
              3, part.stream().mapToLong(entry -> entry.getValue().amountCents()).toArray());
          update.setObject(
              4, part.stream().mapToLong(entry -> entry.getValue().eventMicros()).toArray());
          statements.start();
          int updatedCount = update.executeUpdate();
          statements.stop();
          Preconditions.checkState(
              updatedCount == part.size(),
              "expected %s updated keys, but got %s",
              part.size(),
              updatedCount);
        }
      }
    }
    return statements.elapsed();
  }
}
