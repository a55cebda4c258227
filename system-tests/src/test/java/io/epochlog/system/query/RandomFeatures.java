package io.epochlog.system.query;

import io.epochlog.system.query.RandomQueries.Query;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/**
 * Generates grouped queries with statistics, ordered values and expressions that cannot fail, each
 * with its form for {@link QueryOracle}.
 *
 * @param storesFloats whether the sink keeps every statistic as the nearest float64
 */
record RandomFeatures(Random random, boolean storesFloats) {
  private static final List<String> GROUPS =
      List.of(
          "flag",
          "tiny % 2",
          "lower(left(status, 1))",
          "coalesce(price, 0) > 1",
          "price * 2",
          "extract(hour FROM paid_at AT TIME ZONE 'Asia/Tokyo')",
          "date_trunc('day', paid_at, 'Europe/Berlin')",
          "CASE WHEN amount > 0 THEN 'credit' ELSE 'debit' END");
  private static final List<String> EXACT_NUMBERS =
      List.of(
          "tiny",
          "hour",
          "amount",
          "price",
          "wide",
          "price * tiny",
          "wide * wide",
          "hour::bigint - tiny",
          "CASE WHEN extract(hour FROM paid_at) < 6 THEN amount ELSE 0 END");
  private static final List<String> FILTERS =
      List.of(
          "flag",
          "tiny <> 0 AND price / tiny < 1",
          "status LIKE '_%'",
          "extract(isodow FROM day) IN (1, 4)");

  /**
   * The scale of a sum of these never falls, so a retraction can leave its mean with more digits.
   */
  private static final String QUOTIENT = "price / nullif(tiny, 0)";

  /** With {@code subtracts}, retractions count, which excludes ordered values and sums of NaN. */
  Query createQuery(boolean includesKey, boolean subtracts) {
    List<String> items = new ArrayList<>(includesKey ? List.of("card") : List.of());
    for (int count = random.nextInt(includesKey ? 0 : 1, 3); count > 0; count--) {
      items.add(selectOne(GROUPS) + " AS g" + count);
    }
    String groupBy = " GROUP BY " + "1, 2, 3".substring(0, 3 * items.size() - 2);
    List<String> oracleItems = new ArrayList<>(items);
    for (int count = random.nextInt(3, 9); count > 0; count--) {
      String filter = random.nextInt(3) == 0 ? selectOne(FILTERS) : "true";
      String oracleFilter = "(" + filter + ")" + (subtracts ? " AND is_live" : "");
      Query aggregate =
          !subtracts && random.nextInt(3) == 0
              ? createOrdered(oracleFilter)
              : createStatistic(oracleFilter, subtracts);
      items.add(
          aggregate.sql()
              + (filter.equals("true") ? "" : " FILTER (WHERE " + filter + ")")
              + " AS a"
              + count);
      oracleItems.add(aggregate.oracleSql() + " AS a" + count);
    }
    return new Query(
        "SELECT " + String.join(", ", items) + " FROM log" + groupBy,
        "SELECT " + String.join(", ", oracleItems) + " FROM " + QueryOracle.ADDED_ROWS + groupBy);
  }

  private Query createStatistic(String filter, boolean subtracts) {
    if (random.nextInt(6) == 0) {
      String argument = random.nextBoolean() ? QUOTIENT : selectOne(EXACT_NUMBERS);
      return new Query(
          "sum(" + argument + ")",
          "CASE WHEN bool_or(is_live) OR %s THEN sum(%s) FILTER (WHERE %s) ELSE 0 END"
              .formatted(!subtracts, argument, filter));
    }
    String function =
        selectOne(
            List.of(
                "avg",
                "avg",
                "var_pop",
                "var_samp",
                "variance",
                "stddev_pop",
                "stddev_samp",
                "stddev"));
    boolean isFloat = random.nextInt(4) == 0;
    String argument =
        isFloat
            ? selectOne(List.of("score", "score * 0.1", subtracts ? "score" : "ratio"))
            : !subtracts && random.nextInt(8) == 0 ? QUOTIENT : selectOne(EXACT_NUMBERS);
    // PostgreSQL's own aggregates of floats depend on the order of the rows.
    String oracleArgument =
        isFloat ? "round((%s)::float8::text::numeric, 80)".formatted(argument) : argument;
    return new Query(
        "%s(%s)".formatted(function, argument),
        "(%s(%s) FILTER (WHERE %s))%s"
            .formatted(
                function, oracleArgument, filter, isFloat || storesFloats ? "::float8" : ""));
  }

  private Query createOrdered(String filter) {
    String value = selectOne(EventColumn.ALL).name();
    boolean takesFirst = random.nextBoolean();
    List<String> keys = new ArrayList<>();
    List<String> oracleKeys = new ArrayList<>();
    for (int count = random.nextInt(1, 3); count > 0; count--) {
      String key = random.nextInt(4) == 0 ? "price * tiny" : selectOne(EventColumn.ALL).name();
      boolean descends = random.nextBoolean();
      String nulls = selectOne(List.of("", "", " NULLS FIRST", " NULLS LAST"));
      keys.add(key + (descends ? " DESC" : "") + nulls);
      oracleKeys.add(
          key
              + (descends == takesFirst ? " DESC" : "")
              + (nulls.equals(takesFirst ? " NULLS FIRST" : " NULLS LAST")
                  ? " NULLS FIRST"
                  : " NULLS LAST"));
    }
    return new Query(
        "%s(%s ORDER BY %s)"
            .formatted(takesFirst ? "first" : "last", value, String.join(", ", keys)),
        "(array_agg(%1$s ORDER BY %2$s, %1$s DESC) FILTER (WHERE %3$s AND %1$s IS NOT NULL))[1]"
            .formatted(value, String.join(", ", oracleKeys), filter));
  }

  private <T> T selectOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
