package io.epochlog.connector.sql.window;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.row.ColumnVector;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Quantities;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryGrouping;
import io.epochlog.rpc.proto.QueryPlan;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * What expires in a sink with {@code windows} or {@code expire}. Times are in seconds since the
 * Unix epoch. The target stores a <i>horizon</i>, which only rises, and needs no row before it.
 *
 * @param timeColumn a group column of the query's output; with windows, the row's bucket
 * @param rowCountIndex the output column with {@code count(*)}, or -1
 * @param keepsFutureRows whether a dropped row's retraction could arrive when it is no longer far
 *     in the future, and be applied
 * @param aggregation that of the query's output
 */
public record ExpiryRule(
    Column timeColumn,
    int timeIndex,
    long seconds,
    int rowCountIndex,
    boolean keepsFutureRows,
    Aggregation aggregation,
    Optional<WindowLayout> windows) {
  static final long SECONDS_PER_DAY = 86_400;

  private static final String KEY = "expire";
  private static final String COLUMN_KEY = "expire.column";
  private static final String AFTER_KEY = "expire.after";

  /** Each step of the horizon costs a search, which may scan the table. */
  private static final int STEPS_PER_LIFETIME = 24;

  private static final long MAX_STEP_SECONDS = 3_600;

  /** Reads the windows of the query, whose output has {@code schema}, or the option expire. */
  public static Optional<ExpiryRule> parse(ConnectorOptions options, Schema schema) {
    QueryPlan plan = options.toSpec().getQuery();
    boolean hasWindows = plan.getGrouping().getWindowsCount() > 0;
    if (!options.getList(KEY).isEmpty()) {
      throw createError(KEY, "expected a map such as {column: paid_hour, after: 30d}");
    }
    boolean expires =
        Stream.of(COLUMN_KEY, AFTER_KEY).mapToInt(key -> options.getList(key).size()).sum() > 0;
    if (expires && (hasWindows || !plan.hasGrouping())) {
      throw createError(
          KEY, hasWindows ? "windows expire by themselves" : "requires a query with GROUP BY");
    }
    if (expires && !options.isStored() && !options.getFeatureLevel().isAtLeast(FeatureLevel.V0_6)) {
      throw createError(KEY, "needs feature level 0.6; run 'epochlog cluster finalize-upgrade'");
    }
    if (!hasWindows && !expires) {
      return Optional.empty();
    }
    Aggregation aggregation = options.findAggregation().orElseThrow();
    int timeIndex =
        hasWindows
            ? schema.findColumnIndex(plan.getKeyList().getLast())
            : parseColumn(options, schema);
    QueryGrouping grouping = plan.getGrouping();
    return Optional.of(
        new ExpiryRule(
            schema.getColumn(timeIndex),
            timeIndex,
            hasWindows
                ? grouping.getWindowsList().getLast().getSizeSeconds()
                : parseSeconds(options, plan.getColumns(timeIndex).getValue()),
            findRowCount(plan),
            grouping.getAcceptsRetractions()
                && grouping.getRetractionPolicy() != QueryGrouping.RetractionPolicy.IGNORE,
            aggregation,
            Optional.of(plan)
                .filter(_ -> hasWindows)
                .map(_ -> WindowLayout.create(plan, schema, aggregation))));
  }

  /** Returns a text that is equal for two sinks only if they may share a target's horizon. */
  public String formatDefinition() {
    return windows.map(WindowLayout::formatDefinition).orElse("expire by " + timeColumn.name());
  }

  /** Returns the message for a target whose rows have another {@link #formatDefinition}. */
  public static String describeOtherDefinition(String target) {
    return target
        + " belongs to a sink with other windows, aggregates or expiry column; write to another one, or remove that sink and its rows";
  }

  /** Returns the highest horizon that both clocks allow. It rises in steps. */
  public long computeHorizon(long targetTime, Instant logTime) {
    long step =
        windows
            .map(layout -> layout.windows().getFirst().resolution())
            .orElse(Math.clamp(seconds / STEPS_PER_LIFETIME, 1, MAX_STEP_SECONDS));
    // A reader may pass a time that is slightly behind the target's clock.
    long slack = windows.isPresent() ? step : 0;
    long horizon = Math.min(targetTime, logTime.getEpochSecond()) - seconds - slack;
    return horizon - Math.floorMod(horizon, step);
  }

  /** Returns the least time that has not expired. That of a date column is a midnight. */
  public long computeOldestTime(long horizon) {
    if (windows.isPresent()) {
      return windows.get().windows().getLast().computeOldestStart(horizon);
    }
    return timeColumn.type().equals(ColumnType.DATE)
        ? Math.ceilDiv(horizon, SECONDS_PER_DAY) * SECONDS_PER_DAY
        : horizon;
  }

  /** Returns how far ahead of both clocks a row's time may be. A day covers a wrong time zone. */
  long getFutureSeconds() {
    return SECONDS_PER_DAY + (windows.isPresent() ? 0 : seconds);
  }

  /** Returns the time of a row, rounded down. It must not be null. */
  public static long readTime(ColumnVector times, int row) {
    return times.getDefinition().type().equals(ColumnType.DATE)
        ? times.getLong(row) * SECONDS_PER_DAY
        : Math.floorDiv(times.getLong(row), TimeUnit.SECONDS.toMicros(1));
  }

  static int findRowCount(QueryPlan plan) {
    return Iterables.indexOf(
        plan.getColumnsList(),
        column ->
            column.getAggregate() == QueryColumn.Aggregate.COUNT
                && !column.hasValue()
                && !column.hasFilter());
  }

  private static int parseColumn(ConnectorOptions options, Schema schema) {
    String name = options.getString(COLUMN_KEY);
    int index = schema.findColumnIndex(name);
    if (!schema.key().contains(name) || !schema.getColumn(index).type().isTemporal()) {
      throw createError(
          COLUMN_KEY,
          "expected a timestamp or date among the group columns %s, but got %s"
              .formatted(schema.key(), name));
    }
    return index;
  }

  private static long parseSeconds(ConnectorOptions options, QueryExpression time) {
    long seconds =
        options
            .findValue(AFTER_KEY, Quantities::parseDuration)
            .orElseThrow(() -> options.createMissingKeyError(AFTER_KEY))
            .toSeconds();
    long bucketSeconds =
        switch (time.getOperator()) {
          case BIN_MICROSECONDS -> TimeUnit.MICROSECONDS.toSeconds(time.getStride());
          case BIN_MONTHS -> time.getStride() * 31 * SECONDS_PER_DAY;
          default -> 0;
        };
    if (seconds < Math.max(1, bucketSeconds)) {
      throw createError(
          AFTER_KEY,
          "expected at least %d s, because a group expires that long after the start of its bucket"
              .formatted(Math.max(1, bucketSeconds)));
    }
    return seconds;
  }

  private static InvalidOptionException createError(String key, String problem) {
    return new InvalidOptionException(key, key + ": " + problem);
  }
}
