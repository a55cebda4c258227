package io.epochlog.jobs.query;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Quantities;
import io.epochlog.core.text.Suggestions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.QueryWindow;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** Adds sliding windows to the plan of a grouped query. */
public final class WindowPlanner {
  private static final String BUCKET_NAME = "_bucket";
  private static final Duration MIN_SIZE = Duration.ofMinutes(1);
  private static final Duration MAX_SIZE = Duration.ofDays(30);
  private static final int MAX_WINDOW_COUNT = 16;
  private static final int MIN_BUCKETS_PER_WINDOW = 12;

  /** Each divides the next, so a bucket lies within one bucket of every larger window. */
  private static final List<Integer> RESOLUTION_SECONDS =
      List.of(5, 15, 60, 300, 900, 3_600, 21_600, 86_400);

  /** The columns that the read functions add, and those of the stored row. */
  private static final Set<String> RESERVED_NAMES =
      Set.of("window_size", "window_start", "window_end", BUCKET_NAME, "_buckets", "_sweep_time");

  private WindowPlanner() {}

  /**
   * Returns the windows of {@code sizes}, such as {@code 5m}, in ascending order.
   *
   * @throws IllegalArgumentException if a size is invalid
   */
  public static List<QueryWindow> planSizes(List<String> sizes) {
    if (sizes.isEmpty() || sizes.size() > MAX_WINDOW_COUNT) {
      throw new IllegalArgumentException(
          "expected 1 to %d sizes, such as [5m, 24h], but got %d"
              .formatted(MAX_WINDOW_COUNT, sizes.size()));
    }
    Map<Long, QueryWindow> windowsBySize = new TreeMap<>();
    for (String size : sizes) {
      QueryWindow window = planSize(size.strip());
      QueryWindow equal = windowsBySize.put(window.getSizeSeconds(), window);
      if (equal != null) {
        throw new IllegalArgumentException(
            "%s and %s are the same size".formatted(equal.getName(), size));
      }
    }
    return List.copyOf(windowsBySize.values());
  }

  /**
   * Returns {@code plan} with a row count, and the bucket of {@code timeColumn} as its last key.
   *
   * @throws IllegalArgumentException if the query or the column does not suit windows
   */
  public static QueryPlan addWindows(
      QueryPlan plan, Schema logSchema, String timeColumn, List<QueryWindow> windows) {
    checkColumns(plan);
    ValuePlanner values = new ValuePlanner(logSchema, SelectParser.TABLE_NAME);
    QueryExpression time = resolveTime(logSchema, timeColumn);
    QueryPlan.Builder windowed = plan.toBuilder().addKey(BUCKET_NAME);
    windowed.getGroupingBuilder().addAllWindows(windows);
    new GroupingPlanner(values, windowed).findOrAddRowCount();
    windowed
        .addColumnsBuilder()
        .setName(BUCKET_NAME)
        .setNullableKey(values.isNullable(time))
        .getValueBuilder()
        .setOperator(QueryExpression.Operator.BIN_MICROSECONDS)
        .setStride(TimeUnit.SECONDS.toMicros(windows.getFirst().getResolutionSeconds()))
        .addOperands(time);
    return windowed.build();
  }

  private static QueryWindow planSize(String text) {
    Duration size = Quantities.parseDuration(text);
    if (size.compareTo(MIN_SIZE) < 0 || size.compareTo(MAX_SIZE) > 0 || size.toNanosPart() != 0) {
      throw new IllegalArgumentException("expected whole seconds from 1m to 30d, but got " + text);
    }
    return QueryWindow.newBuilder()
        .setName(text)
        .setSizeSeconds(size.toSeconds())
        .setResolutionSeconds(
            RESOLUTION_SECONDS.reversed().stream()
                .filter(seconds -> seconds <= size.toSeconds() / MIN_BUCKETS_PER_WINDOW)
                .findFirst()
                .orElseThrow())
        .build();
  }

  private static void checkColumns(QueryPlan plan) {
    if (!plan.hasGrouping() || plan.getColumnsCount() == plan.getKeyCount()) {
      throw new IllegalArgumentException("requires a query with GROUP BY and an aggregate");
    }
    for (QueryColumn column : plan.getColumnsList()) {
      if (RESERVED_NAMES.contains(column.getName().toLowerCase(Locale.ROOT))) {
        throw new IllegalArgumentException(
            "the column name %s is reserved; rename it with AS".formatted(column.getName()));
      }
      if (column.getAggregate() == QueryColumn.Aggregate.LAST) {
        throw new IllegalArgumentException(
            "last in column %s needs ORDER BY, because buckets do not keep the order of the log"
                .formatted(column.getName()));
      }
    }
  }

  private static QueryExpression resolveTime(Schema logSchema, String name) {
    List<String> names = logSchema.columns().stream().map(Column::name).toList();
    int index = names.indexOf(name);
    if (index < 0) {
      throw new IllegalArgumentException(Suggestions.describeUnknown("time_column", name, names));
    }
    ColumnType type = logSchema.getColumn(index).type();
    if (!type.isTemporal()) {
      throw new IllegalArgumentException(
          "time_column %s has type %s; expected timestamp or date".formatted(name, type));
    }
    return QueryPlans.selectColumn(logSchema, index).getValue();
  }
}
