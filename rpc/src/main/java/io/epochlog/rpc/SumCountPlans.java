package io.epochlog.rpc;

import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Keeps the counts of a sum in the columns in which an earlier query has stored them. Counts that
 * started anew would confuse a sum of zero with a sum of no values in the existing groups.
 */
public final class SumCountPlans {
  private static final List<ToIntFunction<QueryColumn.SumCounts>> COUNT_INDEXES =
      List.of(QueryColumn.SumCounts::getRowCountIndex, QueryColumn.SumCounts::getValueCountIndex);

  private SumCountPlans() {}

  /** Is {@link #continueCounts(QueryPlan, QueryPlan)} for the queries of two sinks. */
  public static SinkSpec continueCounts(SinkSpec former, SinkSpec next) {
    SinkSpec.Builder continued = next.toBuilder();
    if (next.getConnector().hasQuery()) {
      continued
          .getConnectorBuilder()
          .setQuery(
              continueCounts(former.getConnector().getQuery(), next.getConnector().getQuery()));
    }
    return continued.build();
  }

  /** Returns {@code next} with the counts that {@code former} has for the sums of equal names. */
  public static QueryPlan continueCounts(QueryPlan former, QueryPlan next) {
    QueryPlan.Builder plan = next.toBuilder().clearColumns();
    next.getColumnsList().stream()
        .filter(column -> !column.getInternal())
        .forEach(plan::addColumns);
    for (int sumIndex = 0; sumIndex < next.getColumnsCount(); sumIndex++) {
      QueryColumn sum = next.getColumns(sumIndex);
      if (sum.hasSumCounts()) {
        List<OptionalInt> indexes =
            COUNT_INDEXES.stream()
                .map(
                    getIndex ->
                        findOrAddCount(
                            plan,
                            next.getColumns(getIndex.applyAsInt(sum.getSumCounts())),
                            findCountName(former, sum.getName(), getIndex)))
                .toList();
        if (indexes.contains(OptionalInt.empty())) {
          return next;
        }
        plan.getColumnsBuilder(sumIndex)
            .getSumCountsBuilder()
            .setRowCountIndex(indexes.get(0).orElseThrow())
            .setValueCountIndex(indexes.get(1).orElseThrow());
      }
    }
    return plan.build();
  }

  private static Optional<String> findCountName(
      QueryPlan plan, String sumName, ToIntFunction<QueryColumn.SumCounts> getIndex) {
    return plan.getColumnsList().stream()
        .filter(column -> column.hasSumCounts() && column.getName().equals(sumName))
        .findFirst()
        .map(sum -> plan.getColumns(getIndex.applyAsInt(sum.getSumCounts())).getName());
  }

  /** Returns nothing if both the former name and that of {@code count} have another meaning. */
  private static OptionalInt findOrAddCount(
      QueryPlan.Builder plan, QueryColumn count, Optional<String> formerName) {
    for (String name : Stream.concat(formerName.stream(), Stream.of(count.getName())).toList()) {
      QueryColumn internal = count.toBuilder().setName(name).setInternal(true).build();
      int index = plan.getColumnsList().stream().map(QueryColumn::getName).toList().indexOf(name);
      if (index < 0) {
        plan.addColumns(internal);
        return OptionalInt.of(plan.getColumnsCount() - 1);
      }
      if (plan.getColumns(index).toBuilder().setInternal(true).build().equals(internal)) {
        return OptionalInt.of(index);
      }
    }
    return OptionalInt.empty();
  }
}
