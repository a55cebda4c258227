package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.SelectItem;

/** Plans a sink's query against the schema of its log. */
public final class QueryPlanner {
  private final Schema logSchema;
  private final ValuePlanner values;
  private final ConditionPlanner conditions;
  private final QueryPlan.Builder plan = QueryPlan.newBuilder();

  private QueryPlanner(Schema logSchema, String tableName) {
    this.logSchema = logSchema;
    values = new ValuePlanner(logSchema, tableName);
    conditions = new ConditionPlanner(values);
  }

  /**
   * Returns the plan of {@code sql}.
   *
   * @param acceptsRetractions whether the log can have retractions with whole rows
   * @throws InvalidOptionException if the query is invalid or not supported
   */
  public static QueryPlan planQuery(String sql, Schema logSchema, boolean acceptsRetractions) {
    try {
      PlainSelect select =
          SelectParser.parseSelect(sql, logSchema.columns().stream().map(Column::name).toList());
      Alias alias = select.getFromItem().getAlias();
      return new QueryPlanner(
              logSchema, alias == null ? SelectParser.TABLE_NAME : Identifiers.parseAlias(alias))
          .planSelect(select, acceptsRetractions)
          .setText(sql.strip())
          .build();
    } catch (StackOverflowError _) {
      // The parser's syntax tree is as deep as a chain of operators is long.
      throw createError("a chain of operators is too long; use IN for a list of values");
    }
  }

  private QueryPlan.Builder planSelect(PlainSelect select, boolean acceptsRetractions) {
    select.getSelectItems().forEach(this::addColumns);
    if (select.getWhere() != null) {
      plan.setFilter(conditions.planCondition(select.getWhere()));
    }
    List<Expression> groupExpressions = SelectParser.listGroupExpressions(select);
    if (groupExpressions.isEmpty()) {
      planUngroupedKey();
    } else {
      new GroupingPlanner(values, plan).planGrouping(groupExpressions, acceptsRetractions);
    }
    Set<String> names = new HashSet<>();
    for (QueryColumn column : plan.getColumnsList()) {
      if (!names.add(column.getName())) {
        throw createError("two columns have the name %s; rename one with AS", column.getName());
      }
    }
    return plan;
  }

  private void addColumns(SelectItem<?> item) {
    if (item.getExpression() instanceof AllColumns all) {
      if (all instanceof AllTableColumns qualified) {
        values.checkQualifier(qualified.getTable());
        QueryErrors.requireSameSql(item, qualified.getTable() + ".*");
      } else {
        QueryErrors.requireSameSql(item, "*");
      }
      for (int index = 0; index < logSchema.getColumnCount(); index++) {
        plan.addColumns(QueryPlans.selectColumn(logSchema, index));
      }
      plan.setFirstAddedColumn(logSchema.getColumnCount());
      return;
    }
    Optional<FunctionCall> call = FunctionCall.parseCall(item.getExpression());
    QueryColumn.Builder column =
        call.filter(found -> found.findAggregate() != Aggregate.NONE)
            .map(this::planAggregate)
            .orElseGet(
                () -> QueryColumn.newBuilder().setValue(values.planValue(item.getExpression())));
    String defaultName =
        call.map(FunctionCall::name)
            .orElseGet(() -> logSchema.getColumn(column.getValue().getColumnIndex()).name());
    plan.addColumns(
        column.setName(
            item.getAlias() == null ? defaultName : Identifiers.parseAlias(item.getAlias())));
  }

  private QueryColumn.Builder planAggregate(FunctionCall call) {
    call.requireArgumentCount(1);
    Aggregate aggregate = call.findAggregate();
    QueryColumn.Builder column = QueryColumn.newBuilder().setAggregate(aggregate);
    if (call.filter() != null) {
      column.setFilter(conditions.planCondition(call.filter()));
    }
    Expression argument = call.arguments().getFirst();
    if (aggregate == Aggregate.COUNT
        && (argument.toString().equals("*")
            || Literal.parseLiteral(argument).filter(literal -> !literal.isNull()).isPresent())) {
      return column;
    }
    QueryExpression value = values.planValue(argument);
    ColumnType type = values.getType(value);
    boolean acceptsType =
        switch (aggregate) {
          case SUM -> type.isNumber();
          case MIN, MAX -> type.isNumber() || type.isTemporal() || type.equals(ColumnType.STRING);
          default -> true;
        };
    if (!acceptsType) {
      throw createError(
          "%s is not defined for %s, which has type %s",
          call.name(), QueryErrors.quoteSql(argument), type);
    }
    return aggregate == Aggregate.COUNT && !values.isNullable(value)
        ? column
        : column.setValue(value);
  }

  private void planUngroupedKey() {
    for (QueryColumn column : plan.getColumnsList()) {
      if (column.getAggregate() != Aggregate.NONE) {
        throw createError(
            "the aggregate in column %s needs GROUP BY, which gives the sink's table its key",
            column.getName());
      }
    }
    for (int index : logSchema.getKeyIndexes()) {
      QueryExpression keyColumn = QueryPlans.selectColumn(logSchema, index).getValue();
      plan.getColumnsList().stream()
          .filter(column -> column.getValue().equals(keyColumn))
          .findFirst()
          .ifPresent(column -> plan.addKey(column.getName()));
    }
    if (plan.getKeyCount() < logSchema.key().size()) {
      plan.clearKey();
    }
  }
}
