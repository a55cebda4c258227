package io.epochlog.connector.sql.window;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.Aggregation.MergedColumn;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.Statistic;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.QueryWindow;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * How a target stores a windowed query: one row for each group, whatever the number of windows. A
 * commit appends to the row's {@link Buckets} without reading them. A compaction later merges them
 * into its history, and removes what has expired. See journal/decisions/windows.md.
 *
 * @param windows in ascending order of size
 * @param stateColumns those with an element in a bucket, in order
 * @param storedSchema the group's columns, {@link #BUCKETS} and {@link #SWEEP_TIME}
 */
public record WindowLayout(
    List<Window> windows,
    List<BucketColumn> stateColumns,
    List<BucketColumn> statisticColumns,
    Schema storedSchema,
    Aggregation storedAggregation) {
  /** The buckets that commits have appended since the last compaction. */
  public static final String BUCKETS = "_buckets";

  /** The other buckets. They are separate, so that a commit does not copy them. */
  public static final String HISTORY = "_history";

  /**
   * The row is compacted or deleted once this time has expired. See {@link
   * Buckets#computeSweepTime}.
   */
  public static final String SWEEP_TIME = "_sweep_time";

  /** It is behind every horizon, so the search for expired buckets finds the row. */
  public static final long COMPACTION_DUE = Long.MIN_VALUE;

  /** The mean number of buckets that are appended to a row between two compactions. */
  public static final int BUCKETS_PER_COMPACTION = 16;

  /** {@code schema} and {@code aggregation} are those of the output of {@code plan}. */
  static WindowLayout create(QueryPlan plan, Schema schema, Aggregation aggregation) {
    List<QueryWindow> sizes = plan.getGrouping().getWindowsList();
    List<Window> windows = new ArrayList<>();
    for (QueryWindow size : sizes) {
      long offset = sizes.getLast().getSizeSeconds() - size.getSizeSeconds();
      windows.add(
          new Window(size.getName(), size.getSizeSeconds(), size.getResolutionSeconds(), offset));
    }
    List<Column> storedColumns = new ArrayList<>();
    List<MergedColumn> merged = new ArrayList<>();
    for (String name : QueryPlans.listGroupKey(plan)) {
      storedColumns.add(schema.getColumn(schema.findColumnIndex(name)));
      merged.add(aggregation.columns().get(schema.findColumnIndex(name)));
    }
    storedColumns.add(new Column(BUCKETS, ColumnType.STRING));
    merged.add(new MergedColumn(MergeFunction.APPEND));
    storedColumns.add(new Column(SWEEP_TIME, ColumnType.INT64));
    merged.add(new MergedColumn(MergeFunction.MIN));
    List<BucketColumn> columns = listColumns(schema, aggregation, ExpiryRule.findRowCount(plan));
    return new WindowLayout(
        List.copyOf(windows),
        columns.stream().filter(column -> column.statistic().isEmpty()).toList(),
        columns.stream().filter(column -> column.statistic().isPresent()).toList(),
        new Schema(storedColumns, QueryPlans.listGroupKey(plan)),
        new Aggregation(merged, aggregation.spansVnodes(), aggregation.shardsByGroupKey()));
  }

  /** Returns the aggregates of the query's result, in order. */
  public List<BucketColumn> listSelectedColumns() {
    return Stream.concat(stateColumns.stream(), statisticColumns.stream())
        .filter(BucketColumn::isSelected)
        .sorted(Comparator.comparingInt(BucketColumn::inputIndex))
        .toList();
  }

  /** Returns a JSON object that says how to read the buckets. Equal texts mean equal formats. */
  public String formatDefinition() {
    ObjectNode definition = JsonNodeFactory.instance.objectNode();
    ArrayNode sizes = definition.putArray("windows");
    for (Window window : windows) {
      sizes
          .addObject()
          .put("name", window.name())
          .put("size", window.size())
          .put("resolution", window.resolution())
          .put("horizon_offset", window.horizonOffset());
    }
    List<BucketColumn> selected = listSelectedColumns();
    ArrayNode columns = definition.putArray("columns");
    for (BucketColumn column : Iterables.concat(stateColumns, statisticColumns)) {
      Enum<?> function = column.function();
      ObjectNode entry =
          columns
              .addObject()
              .put("name", column.column().name())
              .put("type", column.column().type().toString())
              .put(
                  "aggregate", column.statistic().map(s -> s.kind().name()).orElse(function.name()))
              .put("position", selected.indexOf(column) + 1)
              .put("is_numeric", column.isNumeric());
      column
          .statistic()
          .map(Statistic::listStateIndexes)
          .orElse(List.of(column.operandIndex()))
          .forEach(entry.putArray("operands")::add);
    }
    return definition.toString();
  }

  @Nullable Object[] createBucket() {
    return new Object[1 + stateColumns.size()];
  }

  private static List<BucketColumn> listColumns(
      Schema schema, Aggregation aggregation, int rowCountIndex) {
    List<Integer> inputIndexes =
        IntStream.range(0, schema.getColumnCount())
            .filter(index -> !aggregation.getFunction(index).isKey())
            .boxed()
            .sorted(
                Comparator.comparing(
                    index -> aggregation.getFunction(index) == MergeFunction.DERIVED))
            .toList();
    IntUnaryOperator findElement = inputIndex -> inputIndexes.indexOf(inputIndex) + 1;
    List<BucketColumn> columns = new ArrayList<>();
    for (int inputIndex : inputIndexes) {
      MergedColumn merged = aggregation.columns().get(inputIndex);
      int operandIndex =
          merged.function() == MergeFunction.SUM
              ? merged.sumCounts().map(Aggregation.SumCounts::valueCountIndex).orElse(rowCountIndex)
              : merged.orderIndex();
      columns.add(
          new BucketColumn(
              schema.getColumn(inputIndex),
              merged.function(),
              merged.isSelected(),
              inputIndex,
              findElement.applyAsInt(inputIndex),
              findElement.applyAsInt(operandIndex),
              merged.statistic().map(statistic -> mapIndexes(statistic, findElement))));
    }
    return columns;
  }

  private static Statistic mapIndexes(Statistic statistic, IntUnaryOperator mapIndex) {
    return new Statistic(
        statistic.kind(),
        mapIndex.applyAsInt(statistic.countIndex()),
        mapIndex.applyAsInt(statistic.sumIndex()),
        mapIndex.applyAsInt(statistic.squareSumIndex()),
        statistic.isFloat());
  }
}
