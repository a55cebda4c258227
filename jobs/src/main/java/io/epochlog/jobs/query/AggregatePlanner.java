package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;
import static io.epochlog.jobs.query.QueryErrors.quoteSql;
import static io.epochlog.jobs.query.QueryErrors.refuseFeature;

import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.statement.select.OrderByElement;

/** Plans aggregates, and the hidden columns that hold the state of some. */
final class AggregatePlanner {
  static final List<String> NAMES =
      List.of(
          "count",
          "sum",
          "min",
          "max",
          "avg",
          "variance",
          "var_pop",
          "var_samp",
          "stddev",
          "stddev_pop",
          "stddev_samp",
          "first",
          "last",
          "min_by",
          "max_by");

  /**
   * A hidden column of the selected column at {@code ownerIndex}, whose name follows the prefix.
   */
  private record State(int ownerIndex, String prefix, Aggregate aggregate, QueryExpression value) {}

  private final ValuePlanner values;
  private final QueryPlan.Builder plan;
  private final List<State> states = new ArrayList<>();

  AggregatePlanner(ValuePlanner values, QueryPlan.Builder plan) {
    this.values = values;
    this.plan = plan;
  }

  /** Returns the plan's next column, without its name. */
  QueryColumn.Builder planAggregate(FunctionCall call) {
    int argumentCount = call.name().endsWith("_by") ? 2 : 1;
    call.requireArgumentCount(argumentCount, argumentCount);
    refuseFeature(
        !call.order().isEmpty() && !call.name().matches("first|last"),
        "ORDER BY in " + call.name());
    QueryColumn.Builder column = QueryColumn.newBuilder();
    if (call.filter() != null) {
      column.setFilter(values.getConditions().planCondition(call.filter()));
    }
    Expression argument = call.arguments().getFirst();
    return switch (call.name()) {
      case "count" -> planCount(argument, column.setAggregate(Aggregate.COUNT));
      case "sum" ->
          column
              .setAggregate(Aggregate.SUM)
              .setValue(Conversions.convertForSum(planNumber(call), argument).expression());
      case "min", "max" -> {
        SqlType type = values.planValue(argument).type();
        requireType(call, type.isNumber() || type.isTemporal() || type == SqlType.STRING);
        yield column
            .setAggregate(parseAggregate(call.name()))
            .setValue(values.planOutput(argument));
      }
      case "first", "last", "min_by", "max_by" ->
          planOrdered(call, column.setValue(values.planOutput(argument)));
      default -> planStatistic(call, column.setAggregate(parseAggregate(call.name())));
    };
  }

  /** Runs once the plan has all selected columns. */
  void addHiddenColumns() {
    for (State state : states) {
      QueryColumn.Builder owner = plan.getColumnsBuilder(state.ownerIndex);
      QueryColumn.Builder hidden =
          QueryColumn.newBuilder()
              .setName(state.prefix + owner.getName())
              .setAggregate(state.aggregate)
              .setValue(state.value)
              .setHidden(true);
      if (owner.hasFilter()) {
        hidden.setFilter(owner.getFilter());
      }
      owner.addStateIndexes(plan.getColumnsCount());
      plan.addColumns(hidden);
    }
  }

  private static Aggregate parseAggregate(String name) {
    return switch (name) {
      case "variance" -> Aggregate.VAR_SAMP;
      case "stddev" -> Aggregate.STDDEV_SAMP;
      default -> Aggregate.valueOf(name.toUpperCase(Locale.ROOT));
    };
  }

  private QueryColumn.Builder planCount(Expression argument, QueryColumn.Builder column) {
    if (argument.toString().equals("*")
        || Literal.parseLiteral(argument).filter(literal -> !literal.isNull()).isPresent()) {
      return column;
    }
    QueryExpression value = values.planValue(argument).expression();
    // A function can fail, even if its result is never null.
    return values.isNullable(value) || QueryPlans.hasFunctions(value)
        ? column.setValue(value)
        : column;
  }

  private QueryColumn.Builder planStatistic(FunctionCall call, QueryColumn.Builder column) {
    Expression argument = call.arguments().getFirst();
    Value number = planNumber(call);
    boolean isFloat = number.type().isFloat();
    if (isFloat) {
      number = Conversions.castValue(number, SqlType.FLOAT64);
    } else if (!number.hasColumnType()
        && QueryPlans.streamNodes(number.expression())
            .anyMatch(AggregatePlanner::isNumericQuotient)) {
      // The trailing zeros of a quotient, which a decimal would drop, give the result more digits.
      number = number.withDigits(Digits.UNBOUNDED);
    }
    addState("_count_", Aggregate.COUNT, number);
    addState("_sum_", Aggregate.SUM, Conversions.convertForSum(number, argument));
    if (column.getAggregate() != Aggregate.AVG) {
      addState("_squares_", Aggregate.SUM, Conversions.convertForSum(planSquare(number), argument));
    }
    return column.setFloatResult(isFloat);
  }

  private static boolean isNumericQuotient(QueryExpression node) {
    return node.getOperator() == Operator.DIVIDE && node.getType().equals(QueryPlans.NUMERIC_TYPE);
  }

  private static Value planSquare(Value number) {
    if (number.type().isFloat()) {
      return Value.createCall(Operator.FLOAT_SQUARE, SqlType.STRING, number);
    }
    boolean fitsLong = number.type() == SqlType.INT16 || number.type() == SqlType.INT32;
    return Value.createCall(
            Operator.MULTIPLY, fitsLong ? SqlType.INT64 : SqlType.NUMERIC, number, number)
        .withDigits(number.digits().multiplyDigits(number.digits()));
  }

  private QueryColumn.Builder planOrdered(FunctionCall call, QueryColumn.Builder column) {
    List<OrderByElement> order =
        call.arguments().size() == 2
            ? List.of(new OrderByElement().withExpression(call.arguments().get(1)))
            : call.order();
    boolean takesFirst = call.name().matches("first|min_by");
    if (order.isEmpty() && takesFirst) {
      throw createError("first needs ORDER BY, as in first(country ORDER BY paid_at)");
    }
    if (order.isEmpty()) {
      return column.setAggregate(Aggregate.LAST);
    }
    QueryExpression.Builder text = QueryExpression.newBuilder().setOperator(Operator.ORDER_TEXT);
    for (OrderByElement element : order) {
      refuseFeature(element.isMysqlWithRollup(), "WITH ROLLUP");
      QueryExpression key = values.planOutput(element.getExpression());
      refuseFeature(values.getType(key).equals(ColumnType.JSON), "ORDER BY a value of type json");
      text.addOperands(key)
          .addSortKeysBuilder()
          .setPrefersLeast(element.isAsc() == takesFirst)
          .setPrefersNull(
              element.getNullOrdering()
                  == (takesFirst
                      ? OrderByElement.NullOrdering.NULLS_FIRST
                      : OrderByElement.NullOrdering.NULLS_LAST));
    }
    addState(
        "_order_",
        Aggregate.MAX,
        Value.createCall(text.addOperands(column.getValue()), SqlType.STRING, List.of()));
    return column.setAggregate(Aggregate.ORDERED);
  }

  private Value planNumber(FunctionCall call) {
    Value value = values.planValue(call.arguments().getFirst());
    requireType(call, value.type().isNumber());
    return value;
  }

  private void requireType(FunctionCall call, boolean acceptsType) {
    if (!acceptsType) {
      Expression argument = call.arguments().getFirst();
      throw createError(
          "%s is not defined for %s, which has type %s",
          call.name(), quoteSql(argument), values.planValue(argument).type());
    }
  }

  private void addState(String prefix, Aggregate aggregate, Value value) {
    states.add(new State(plan.getColumnsCount(), prefix, aggregate, value.expression()));
  }
}
