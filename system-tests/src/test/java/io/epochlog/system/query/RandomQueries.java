package io.epochlog.system.query;

import io.epochlog.core.schema.ColumnType;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Generates queries over {@link EventColumn#SCHEMA}, each with its form for {@link QueryOracle}.
 */
record RandomQueries(Random random) {
  /** {@code oracleSql} differs only where PostgreSQL lacks an aggregate, or retractions matter. */
  record Query(String sql, String oracleSql) {}

  /** Returns a projection with the key and a filter, which PostgreSQL runs on {@code view}. */
  Query createFilterQuery(String view) {
    List<String> items = new ArrayList<>(List.of("card AS card_id"));
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      items.add(createValue().sql() + " AS v" + count);
    }
    Collections.shuffle(items, random);
    String select = "SELECT " + (random.nextInt(8) == 0 ? "*" : String.join(", ", items));
    String where = " WHERE " + createCondition(3);
    return new Query(select + " FROM log" + where, select + " FROM " + view + where);
  }

  /**
   * Returns a query with GROUP BY.
   *
   * @param subtracts whether retractions count, which excludes min, max and sums of NaN
   */
  Query createGroupedQuery(boolean includesKey, boolean subtracts) {
    List<String> groups = new ArrayList<>(includesKey ? List.of("card") : List.of());
    for (int count = random.nextInt(includesKey ? 0 : 1, 3); count > 0; count--) {
      groups.add(random.nextInt(groups.size() + 1), createValue().sql());
    }
    List<String> items = new ArrayList<>();
    List<String> references = new ArrayList<>();
    for (String group : groups) {
      String alias = "g" + items.size();
      items.add(group + " AS " + alias);
      references.add(selectOne(alias, group, Integer.toString(items.size())));
    }
    List<String> oracleItems = new ArrayList<>(items);
    for (int count = random.nextInt(7); count > 0; count--) {
      Query aggregate = createAggregate(includesKey, subtracts);
      items.add(aggregate.sql + " AS a" + count);
      oracleItems.add(aggregate.oracleSql + " AS a" + count);
    }
    String rest =
        (random.nextInt(3) == 0 ? " WHERE " + createCondition(2) : "")
            + " GROUP BY "
            + String.join(", ", references);
    return new Query(
        "SELECT " + String.join(", ", items) + " FROM log" + rest,
        "SELECT " + String.join(", ", oracleItems) + " FROM " + QueryOracle.ADDED_ROWS + rest);
  }

  private Query createAggregate(boolean includesKey, boolean subtracts) {
    String function =
        selectOne(
            "count",
            "sum",
            "sum",
            includesKey ? "last" : "count",
            subtracts ? "sum" : "min",
            subtracts ? "count" : "max");
    String argument =
        switch (function) {
          case "count" -> random.nextBoolean() ? "*" : createValue().sql();

          case "sum" ->
              findValue(
                      value -> value.type().isNumber() && !(subtracts && value.sql.equals("ratio")))
                  .sql;
          case "last" -> createValue().sql();
          default ->
              findValue(
                      value ->
                          value.type().isNumber()
                              || value.type().isTemporal()
                              || value.type().equals(ColumnType.STRING))
                  .sql;
        };
    String filter = random.nextInt(3) == 0 ? createCondition(1) : "true";
    String oracleFilter =
        " FILTER (WHERE (%s)%s)".formatted(filter, subtracts ? " AND is_live" : "");
    String exactArgument =
        argument.matches("ratio|score") ? argument + "::text::numeric" : argument;
    String oracleSql =
        switch (function) {
          case "last" ->
              "(array_agg(%1$s ORDER BY position DESC) FILTER (WHERE (%2$s) AND %1$s IS NOT NULL))[1]"
                  .formatted(argument, filter);
          case "sum" ->
              "CASE WHEN bool_or(is_live) OR %s THEN sum(%s)%s ELSE 0 END"
                  .formatted(!subtracts, exactArgument, oracleFilter);
          default -> function + "(" + argument + ")" + oracleFilter;
        };
    return new Query(
        function
            + "("
            + argument
            + ")"
            + (filter.equals("true") ? "" : " FILTER (WHERE " + filter + ")"),
        oracleSql);
  }

  private String createCondition(int depth) {
    if (depth > 0 && random.nextInt(4) > 0) {
      String condition =
          selectOne("", "", "NOT ")
              + createCondition(depth - 1)
              + selectOne(" AND ", " OR ", " or ")
              + createCondition(depth - 1);
      return selectOne("%s", "(%s)", "NOT (%s)").formatted(condition);
    }
    Value value = createValue();
    String not = selectOne("", " NOT");
    String operator = selectOne(" = ", " <> ", " != ", " < ", " <= ", " > ", " >= ");
    return switch (random.nextInt(12)) {
      case 0 -> "flag";
      case 1 -> value.sql + " IS" + not + " NULL";
      case 2, 3 ->
          value.sql + not + " BETWEEN " + createOperand(value) + " AND " + createOperand(value);
      case 4, 5, 6 ->
          Stream.generate(() -> createOperand(value))
              .limit(random.nextInt(1, 6))
              .collect(Collectors.joining(", ", value.sql + not + " IN (", ")"));
      case 7 -> createOperand(value) + operator + value.sql;
      default -> value.sql + operator + createOperand(value);
    };
  }

  private String createOperand(Value value) {
    ColumnType type = value.type();
    Value other =
        findValue(
            found ->
                found.type().equals(type)
                    || (found.type().isNumber() && type.isNumber())
                    || (found.type().isTemporal() && type.isTemporal()));
    int choice = random.nextInt(20);
    if (choice < 4) {
      return choice == 0 ? "NULL" : other.sql;
    }
    String text = selectOne(other.column.values());
    if (choice < 16 && type.isTemporal()) {
      return selectOne(
              "TIMESTAMPTZ '%s'", "'%s'::timestamptz", "DATE '%s'", "'%s'", "TIMESTAMP '%s'")
          .formatted(text.replace("Z", selectOne("Z", "", "+02", "-05:30")));
    }
    if (choice < 16 && text.matches("-?\\d[\\d.]*(e-\\d)?|true|false")) {
      return text;
    }
    return "'" + selectOne(value.column.values()).replace("'", "''") + "'";
  }

  private record Value(String sql, EventColumn column) {
    ColumnType type() {
      return column.type();
    }
  }

  private Value findValue(Predicate<Value> condition) {
    return Stream.generate(this::createValue).filter(condition).findFirst().orElseThrow();
  }

  private Value createValue() {
    if (random.nextInt(6) > 0) {
      EventColumn column = selectOne(EventColumn.ALL);
      return new Value(column.name(), column);
    }
    String time = selectOne("paid_at", "paid_at", "day");
    String sql =
        random.nextBoolean()
            ? "date_trunc('%s', %s)"
                .formatted(
                    selectOne(
                        "milliseconds",
                        "second",
                        "minute",
                        "HOUR",
                        "day",
                        "week",
                        "month",
                        "quarter",
                        "year",
                        "decade",
                        "century",
                        "millennium"),
                    time)
            : "date_bin(%s, %s, TIMESTAMPTZ '%s')"
                .formatted(
                    selectOne(
                        "'15 minutes'",
                        "INTERVAL '1 day 2 hours'",
                        "'01:30'::interval",
                        "INTERVAL '7' hour",
                        "'1.5 weeks'"),
                    time,
                    selectOne("1970-01-01", "2001-01-01 00:07:00+01", "2030-05-05"));
    return new Value(sql, EventColumn.ALL.getLast());
  }

  private String selectOne(String... choices) {
    return selectOne(List.of(choices));
  }

  private <T> T selectOne(List<T> choices) {
    return choices.get(random.nextInt(choices.size()));
  }
}
