package io.epochlog.system.query;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Streams;
import com.google.common.collect.Table;
import io.epochlog.connector.sql.Statements;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.stream.Stream;
import org.assertj.core.data.Offset;
import org.jspecify.annotations.Nullable;

/**
 * A windowed query on {@link EventColumn#SCHEMA}, and PostgreSQL's result of it on the raw rows.
 */
record WindowOracle(String groupColumn, boolean retracts) {
  static final String WINDOWS = "{time_column: paid_at, sizes: [1m, 5m, 1h, 100m, 24h, 30d]}";

  /** The size and the documented resolution of each window, in seconds. */
  static final Map<String, List<Long>> SIZES =
      ImmutableMap.of(
          "1m", List.of(60L, 5L),
          "5m", List.of(300L, 15L),
          "1h", List.of(3_600L, 300L),
          "100m", List.of(6_000L, 300L),
          "24h", List.of(86_400L, 3_600L),
          "30d", List.of(2_592_000L, 86_400L));

  /** {@code magnitude} bounds the terms whose rounding a reader with doubles may show. */
  private record Aggregate(String sql, String oracleSql, double magnitude) {
    Aggregate(String sql, double magnitude) {
      this(sql, sql, magnitude);
    }
  }

  private static final List<Aggregate> ADDITIVE_AGGREGATES =
      List.of(
          new Aggregate("count(price) FILTER (WHERE flag)", 0),
          new Aggregate("sum(tiny)", 0),
          new Aggregate("sum(hour) FILTER (WHERE tiny > 0)", 0),
          new Aggregate("sum(amount)", 1e21),
          new Aggregate("sum(price)", 0),
          new Aggregate("sum(wide)", 1e36),
          new Aggregate("sum(score)", "sum(score::text::numeric)", 1e18),
          new Aggregate("avg(price)", 1e4),
          new Aggregate("stddev_samp(tiny)", 1e3),
          new Aggregate("var_pop(price)", 1e9));

  private static final List<Aggregate> OTHER_AGGREGATES =
      List.of(
          new Aggregate("sum(ratio)", "sum(ratio::text::numeric)", 1e10),
          new Aggregate("min(ratio)", "min(ratio)::text::numeric", 0),
          new Aggregate("max(ratio)", "max(ratio)::text::numeric", 0),
          new Aggregate("max(amount)", 0),
          new Aggregate("min(wide)", 0),
          new Aggregate("min(status)", 0),
          new Aggregate("max(status)", 0),
          new Aggregate("min(day)", 0),
          new Aggregate("max(paid_at)", 0),
          new Aggregate("avg(ratio)", "avg(ratio::text::numeric)", 1e8),
          createOrdered("last", "status"),
          createOrdered("first", "device"),
          createOrdered("last", "payload"));

  /** Times are distinct, so no tie is broken. */
  private static Aggregate createOrdered(String function, String column) {
    return new Aggregate(
        "%s(%s ORDER BY paid_at)".formatted(function, column),
        "(array_agg(%1$s ORDER BY paid_at %2$s) FILTER (WHERE %1$s IS NOT NULL))[1]"
            .formatted(column, function.equals("last") ? "DESC" : "ASC"),
        0);
  }

  String buildQuery() {
    return "SELECT %1$s, %2$s FROM log GROUP BY %1$s"
        .formatted(groupColumn, joinSql(Aggregate::sql));
  }

  /** Returns the expected columns by group and window. A null group has the key {@code \\N}. */
  Table<String, String, Map<String, @Nullable String>> computeWindows(
      QueryOracle oracle, Instant time) throws SQLException {
    List<String> bounds = new ArrayList<>();
    SIZES.forEach(
        (name, sizes) -> {
          long resolution = sizes.get(1);
          bounds.add(
              "('%s', to_timestamp(%d), to_timestamp(%d))"
                  .formatted(
                      name,
                      (time.getEpochSecond() - sizes.get(0)) / resolution * resolution,
                      time.getEpochSecond() / resolution * resolution + resolution));
        });
    String sql =
        """
        SELECT coalesce(group_key, '\\N'), window_size, window_start, window_end, %2$s
        FROM (SELECT DISTINCT %1$s AS group_key FROM added_rows) groups
          CROSS JOIN (VALUES %3$s) bounds (window_size, window_start, window_end)
          LEFT JOIN added_rows ON coalesce(%1$s, '\\N') = coalesce(group_key, '\\N') AND is_live
            AND paid_at >= window_start AND paid_at < window_end
        GROUP BY 1, 2, 3, 4
        """
            .formatted(groupColumn, joinSql(Aggregate::oracleSql), String.join(", ", bounds));
    Table<String, String, Map<String, @Nullable String>> windows = HashBasedTable.create();
    Statements.visitRows(
        oracle.getConnection(),
        sql,
        row -> windows.put(row.getString(1), row.getString(2), WindowStore.readColumns(row, 3)));
    return windows;
  }

  /**
   * Compares one group's windows.
   *
   * @param isExact false if the reader computes sums with doubles
   */
  void assertWindows(
      String description,
      Map<String, Map<String, @Nullable String>> expected,
      Map<String, Map<String, @Nullable String>> actual,
      boolean isExact) {
    assertThat(actual.keySet()).as(description).containsExactlyElementsOf(SIZES.keySet());
    List<Aggregate> aggregates = listAggregates();
    expected.forEach(
        (window, columns) -> {
          Map<String, @Nullable String> found = requireNonNull(actual.get(window));
          assertThat(found.keySet()).as(description).isEqualTo(columns.keySet());
          columns.forEach(
              (name, value) -> {
                Aggregate aggregate =
                    name.startsWith("window_")
                        ? new Aggregate(name, 0)
                        : aggregates.get(Integer.parseInt(name.substring(1)));
                boolean isRounded = !isExact || aggregate.sql.matches("(avg|var|stddev).*");
                assertValue(
                    "%s of window %s of %s".formatted(aggregate.sql, window, description),
                    value,
                    found.get(name),
                    isRounded ? aggregate.magnitude * 1e-14 : 0);
              });
        });
  }

  static void assertValue(
      String description, @Nullable String expected, @Nullable String actual, double tolerance) {
    if (expected != null && actual != null && expected.matches("-?\\d[\\d.]*")) {
      assertThat(new BigDecimal(actual))
          .as(description)
          .isCloseTo(new BigDecimal(expected), Offset.offset(BigDecimal.valueOf(tolerance)));
    } else {
      assertThat(actual).as(description).isEqualTo(expected);
    }
  }

  /** Returns a row whose time is mostly recent, and otherwise late, early, too old or null. */
  static List<@Nullable String> createRow(Random random, Instant now) {
    List<@Nullable String> row = EventColumn.createRow(random);
    row.set(0, "c" + (int) (Math.pow(random.nextDouble(), 4) * 12));
    int kind = random.nextInt(40);
    Duration age =
        switch (kind) {
          case 0 -> Duration.ofDays(random.nextInt(32, 400));
          case 1 -> Duration.ofDays(-random.nextInt(1000, 2000));
          case 2, 3, 4 -> Duration.ofSeconds(-random.nextInt(200));
          default ->
              Duration.ofSeconds((long) Math.pow(2_500_000, Math.pow(random.nextDouble(), 2)));
        };
    Instant time =
        now.truncatedTo(ChronoUnit.SECONDS)
            .minus(age)
            .plus(random.nextInt(1_000_000), ChronoUnit.MICROS);
    row.set(EventColumn.SCHEMA.findColumnIndex("paid_at"), kind == 5 ? null : time.toString());
    return row;
  }

  private List<Aggregate> listAggregates() {
    return retracts
        ? ADDITIVE_AGGREGATES
        : Stream.concat(ADDITIVE_AGGREGATES.stream(), OTHER_AGGREGATES.stream()).toList();
  }

  private String joinSql(Function<Aggregate, String> getSql) {
    return Streams.mapWithIndex(
            listAggregates().stream(),
            (aggregate, index) -> getSql.apply(aggregate) + " AS a" + index)
        .collect(joining(", "));
  }
}
