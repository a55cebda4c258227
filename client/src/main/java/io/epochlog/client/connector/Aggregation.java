package io.epochlog.client.connector;

import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * How a sink merges partial aggregates into one stored row for each group. The key of the sink's
 * schema identifies the group.
 *
 * <p>{@code writeRows} passes the partial aggregate of each log row. If its operation is a
 * retraction, the sink subtracts the additive columns and ignores the other values. {@code
 * writeChanges} passes net partial aggregates, whose operation has no effect. A group can occur
 * more than once in either call, and is never deleted.
 *
 * @param columns one element for each column of the sink's schema
 * @param spansVnodes whether the groups lack the log's key, so that the transactions of several
 *     connections update one group concurrently. The sink then has one shard.
 * @param shardsByGroupKey whether the sink has {@code shard_by: group_key}, so that each group has
 *     one connection
 */
public record Aggregation(List<MergedColumn> columns, boolean spansVnodes, boolean shardsByGroupKey)
    implements CombiningRule {
  /**
   * One column of the sink's schema.
   *
   * @param sumCounts present for a sum whose values can be null and can be retracted
   * @param isInternal whether the column is a count that only {@code sumCounts} needs. Such columns
   *     are the last.
   * @param isHidden whether the column is state of an {@code ORDERED} or {@code DERIVED} column,
   *     and no part of the query's result. Such columns follow the selected ones.
   * @param orderIndex for {@link MergeFunction#ORDERED}, the index of the column that decides
   *     between two values; otherwise -1
   * @param statistic present for {@link MergeFunction#DERIVED}
   */
  public record MergedColumn(
      MergeFunction function,
      Optional<SumCounts> sumCounts,
      boolean isInternal,
      boolean isHidden,
      int orderIndex,
      Optional<Statistic> statistic) {
    /** Creates a selected column without {@code sumCounts}. */
    public MergedColumn(MergeFunction function) {
      this(function, Optional.empty(), false, false, -1, Optional.empty());
    }

    /** Returns the indexes of the hidden columns from which this one follows. */
    public List<Integer> listStateIndexes() {
      return orderIndex >= 0
          ? List.of(orderIndex)
          : statistic.map(Statistic::listStateIndexes).orElse(List.of());
    }

    /** Returns whether the column is in the query's result. */
    public boolean isSelected() {
      return !isInternal && !isHidden;
    }
  }

  /**
   * The indexes of the columns that count a sum's values and its group's rows. Such a sum adds null
   * as 0. After the merge it is null if it is 0, its value count is 0, and the row count is not 0.
   */
  public record SumCounts(int valueCountIndex, int rowCountIndex) {}

  /** Copies the list. */
  public Aggregation {
    columns = List.copyOf(columns);
  }

  /** Creates the aggregation of a sink that is sharded by vnode. */
  public Aggregation(List<MergedColumn> columns, boolean spansVnodes) {
    this(columns, spansVnodes, false);
  }

  /** Returns the aggregation of mode increment: sums, and the last value of each other column. */
  public static Aggregation createIncrement(Schema schema, IntPredicate isSummed) {
    return new Aggregation(
        IntStream.range(0, schema.getColumnCount())
            .mapToObj(
                index -> {
                  if (schema.key().contains(schema.getColumn(index).name())) {
                    return MergeFunction.KEY;
                  }
                  return isSummed.test(index) ? MergeFunction.SUM : MergeFunction.LAST;
                })
            .map(MergedColumn::new)
            .toList(),
        false);
  }

  /** Returns the aggregation of a query with {@code GROUP BY}. */
  public static Aggregation fromPlan(QueryPlan plan) {
    boolean shardsByGroupKey = plan.getGrouping().getShardsByGroupKey();
    return new Aggregation(
        plan.getColumnsList().stream().map(Aggregation::convertColumn).toList(),
        plan.getGrouping().getSpansVnodes() && !shardsByGroupKey,
        shardsByGroupKey);
  }

  /** Returns the merge function of the column at {@code columnIndex}. */
  public MergeFunction getFunction(int columnIndex) {
    return columns.get(columnIndex).function();
  }

  /** Returns whether any column has {@code function}. */
  public boolean hasFunction(MergeFunction function) {
    return columns.stream().anyMatch(column -> column.function() == function);
  }

  /** Returns what a query's sink with {@code shardCount} shards needs of the input. */
  public Set<InputRequirement> getInputRequirements(int shardCount) {
    Set<InputRequirement> requirements =
        EnumSet.of(InputRequirement.EVERY_RECORD, InputRequirement.COMPLETE_HISTORY);
    if ((shardCount > 1 && !shardsByGroupKey) || hasFunction(MergeFunction.LAST)) {
      requirements.add(InputRequirement.KEY_ORDER);
    }
    return requirements;
  }

  private static MergedColumn convertColumn(QueryColumn column) {
    MergeFunction function =
        switch (column.getAggregate()) {
          case NONE -> column.getNullableKey() ? MergeFunction.NULLABLE_KEY : MergeFunction.KEY;
          case COUNT -> MergeFunction.COUNT;
          case SUM -> MergeFunction.SUM;
          case MIN -> MergeFunction.MIN;
          case MAX -> MergeFunction.MAX;
          case LAST -> MergeFunction.LAST;
          case ORDERED -> MergeFunction.ORDERED;
          case AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> MergeFunction.DERIVED;
          case UNRECOGNIZED ->
              throw new IllegalArgumentException(
                  "column %s has the unknown aggregate %d"
                      .formatted(column.getName(), column.getAggregateValue()));
        };
    QueryColumn.SumCounts counts = column.getSumCounts();
    return new MergedColumn(
        function,
        column.hasSumCounts()
            ? Optional.of(new SumCounts(counts.getValueCountIndex(), counts.getRowCountIndex()))
            : Optional.empty(),
        column.getInternal(),
        column.getHidden(),
        function == MergeFunction.ORDERED ? column.getStateIndexes(0) : -1,
        function == MergeFunction.DERIVED
            ? Optional.of(Statistic.fromColumn(column))
            : Optional.empty());
  }
}
