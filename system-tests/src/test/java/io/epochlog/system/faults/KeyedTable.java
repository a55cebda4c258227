package io.epochlog.system.faults;

import com.google.common.collect.Maps;
import io.epochlog.connector.sql.WriteMode;
import java.io.IOException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A PostgreSQL sink in mode upsert or increment, with one row for each split. Its rows must equal
 * the reduction of those in {@code reference}, another sink of the same log.
 */
record KeyedTable(SinkShards shards, WriteMode mode, RecordedSink reference)
    implements RecordedSink {
  /** A later row would hide a lost or reordered upsert from a check of the final table. */
  private static final String SURPLUS_ROW_COUNT_QUERY =
      """
      SELECT (SELECT coalesce(sum(split_index + 1), 0) FROM keyed_rows)
        - (SELECT coalesce(sum(sequence_sum), 0) FROM epochlog_progress)
      """;

  private record Values(BigDecimal splitIndex, BigDecimal digest, String payload) {
    Values addIncrement(Values next) {
      return new Values(splitIndex.add(next.splitIndex), digest.add(next.digest), next.payload);
    }
  }

  @Override
  public String formatJobFields() {
    return "type: postgres, table: keyed_rows, mode: %s, %s"
        .formatted(mode, shards.formatJobFields());
  }

  @Override
  public void createTables() throws SQLException {
    shards.executeSql(
        """
        CREATE TABLE keyed_rows (split integer PRIMARY KEY,
          split_index numeric, attempt numeric, digest numeric, payload text)
        """);
  }

  @Override
  public Observation.SinkProgress readProgress() throws SQLException {
    if (mode == WriteMode.UPSERT) {
      shards.visitShards(
          connection ->
              SinkShards.streamRows(
                  connection,
                  SURPLUS_ROW_COUNT_QUERY,
                  row -> {
                    if (row.getLong(1) != 0) {
                      throw new AssertionError(
                          "the upserted rows are " + row.getLong(1) + " ahead of their progress");
                    }
                  }));
    }
    return shards.readProgress();
  }

  @Override
  public void readRows(Consumer<SinkRow> consumer) throws SQLException, IOException {
    Map<Integer, Values> expected = new HashMap<>();
    reference.readRows(
        consumer.andThen(
            row ->
                expected.merge(
                    row.split(),
                    new Values(
                        BigDecimal.valueOf(row.splitIndex()),
                        BigDecimal.valueOf(row.digest()),
                        row.payload()),
                    mode == WriteMode.UPSERT ? (_, next) -> next : Values::addIncrement)));
    Map<Integer, Values> actual = new HashMap<>();
    shards.visitRows(
        "SELECT split, split_index, digest, payload FROM keyed_rows",
        row -> {
          Values values = new Values(row.getBigDecimal(2), row.getBigDecimal(3), row.getString(4));
          if (actual.put(row.getInt(1), values) != null) {
            throw new AssertionError("two shards hold split " + row.getInt(1));
          }
        });
    if (!actual.equals(expected)) {
      throw new AssertionError("mode " + mode + ": " + Maps.difference(expected, actual));
    }
  }
}
