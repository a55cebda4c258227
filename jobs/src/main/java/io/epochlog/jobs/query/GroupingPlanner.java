package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;

import com.google.common.primitives.Ints;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.LongValue;

/** Adds GROUP BY to a plan that has its selected columns. */
record GroupingPlanner(ValuePlanner values, QueryPlan.Builder plan) {
  private static final String ROW_COUNT_NAME = "_row_count";
  private static final String VALUE_COUNT_PREFIX = "_count_";

  void planGrouping(
      List<Expression> groupExpressions, boolean acceptsRetractions, AggregatePlanner aggregates) {
    Set<QueryExpression> groupValues = new LinkedHashSet<>();
    for (Expression expression : groupExpressions) {
      QueryExpression value = resolveGroupValue(expression);
      if (groupValues.add(value)) {
        addKeyColumns(expression, value);
      }
    }
    Schema logSchema = values.getLogSchema();
    // Equal floats can have different bits, and so different vnodes.
    boolean spansVnodes =
        logSchema.key().isEmpty()
            || Arrays.stream(logSchema.getKeyIndexes())
                .mapToObj(index -> QueryPlans.selectColumn(logSchema, index).getValue())
                .anyMatch(key -> !groupValues.contains(key) || values.getType(key).isFloat());
    for (QueryColumn column : plan.getColumnsList()) {
      if (column.getAggregate() == Aggregate.NONE && !groupValues.contains(column.getValue())) {
        throw createError("the column %s must be in GROUP BY or in an aggregate", column.getName());
      }
      if (column.getAggregate() == Aggregate.LAST && spansVnodes) {
        throw createError(
            "last in column %s needs ORDER BY, or groups that include the log's key %s, because the log orders only the rows of one key",
            column.getName(), logSchema.key());
      }
    }
    plan.clearFirstAddedColumn()
        .getGroupingBuilder()
        .setSpansVnodes(spansVnodes)
        .setAcceptsRetractions(acceptsRetractions);
    aggregates.addHiddenColumns();
    for (int index = 0; acceptsRetractions && index < plan.getColumnsCount(); index++) {
      addSumCounts(index);
    }
  }

  /** As in PostgreSQL, a name is a column of the log before it is one of the output. */
  private QueryExpression resolveGroupValue(Expression expression) {
    int index;
    if (SelectParser.removeParentheses(expression) instanceof LongValue position) {
      index = Objects.requireNonNullElse(Ints.tryParse(position.toString()), 0) - 1;
      if (index < 0 || index >= plan.getColumnsCount()) {
        throw createError(
            "GROUP BY %s is no position in SELECT; expected 1 to %d",
            position, plan.getColumnsCount());
      }
    } else {
      List<String> outputNames = plan.getColumnsList().stream().map(QueryColumn::getName).toList();
      index =
          ValuePlanner.findBareIdentifier(expression)
              .filter(identifier -> Identifiers.findIndex(identifier, values.listColumnNames()) < 0)
              .map(identifier -> Identifiers.findIndex(identifier, outputNames))
              .orElse(-1);
    }
    if (index < 0) {
      return values.planOutput(expression);
    }
    if (plan.getColumns(index).getAggregate() != Aggregate.NONE) {
      throw createError("GROUP BY %s refers to an aggregate", expression);
    }
    return plan.getColumns(index).getValue();
  }

  private void addKeyColumns(Expression expression, QueryExpression value) {
    if (values.getType(value).equals(ColumnType.JSON)) {
      throw createError("GROUP BY %s has type json, whose values cannot be compared", expression);
    }
    int previousKeyCount = plan.getKeyCount();
    for (QueryColumn.Builder column : plan.getColumnsBuilderList()) {
      if (column.getAggregate() == Aggregate.NONE && column.getValue().equals(value)) {
        column.setNullableKey(values.isNullable(value));
        plan.addKey(column.getName());
      }
    }
    if (plan.getKeyCount() == previousKeyCount) {
      throw createError(
          "GROUP BY %s must also be in SELECT, because it is part of the table's key", expression);
    }
  }

  /** After retractions, only counts tell a sum of zero from a sum of no values, which is null. */
  private void addSumCounts(int columnIndex) {
    QueryColumn sum = plan.getColumns(columnIndex);
    if (sum.getAggregate() != Aggregate.SUM
        || sum.getHidden()
        || !(sum.hasFilter() || values.isNullable(sum.getValue()))) {
      return;
    }
    int rowCountIndex = findOrAddRowCount();
    int valueCountIndex = findOrAddCount(sum.toBuilder(), VALUE_COUNT_PREFIX + sum.getName());
    plan.getColumnsBuilder(columnIndex)
        .getSumCountsBuilder()
        .setRowCountIndex(rowCountIndex)
        .setValueCountIndex(valueCountIndex);
  }

  /** Returns the index of a column with {@code count(*)}. */
  int findOrAddRowCount() {
    return findOrAddCount(QueryColumn.newBuilder(), ROW_COUNT_NAME);
  }

  private int findOrAddCount(QueryColumn.Builder count, String name) {
    QueryColumn expected = count.setAggregate(Aggregate.COUNT).clearName().build();
    for (int index = 0; index < plan.getColumnsCount(); index++) {
      if (plan.getColumns(index).toBuilder().clearName().clearInternal().build().equals(expected)) {
        return index;
      }
    }
    plan.addColumns(count.setName(name).setInternal(true));
    return plan.getColumnsCount() - 1;
  }
}
