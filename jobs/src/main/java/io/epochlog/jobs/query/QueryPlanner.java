package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;

import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import net.sf.jsqlparser.expression.Alias;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.DateUnitExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.ExtractExpression;
import net.sf.jsqlparser.statement.select.AllColumns;
import net.sf.jsqlparser.statement.select.AllTableColumns;
import net.sf.jsqlparser.statement.select.PlainSelect;
import net.sf.jsqlparser.statement.select.SelectItem;

/** Plans a sink's query against the schema of its log. */
public final class QueryPlanner {
  private static final int MAX_DEPTH = 80;
  private static final int MAX_FUNCTION_COUNT = 10_000;

  private final Schema logSchema;
  private final ValuePlanner values;
  private final AggregatePlanner aggregates;
  private final QueryPlan.Builder plan = QueryPlan.newBuilder();

  private QueryPlanner(Schema logSchema, String tableName) {
    this.logSchema = logSchema;
    values = new ValuePlanner(logSchema, tableName);
    aggregates = new AggregatePlanner(values, plan);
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
      plan.setFilter(values.getConditions().planCondition(select.getWhere()));
    }
    List<Expression> groupExpressions = SelectParser.listGroupExpressions(select);
    if (groupExpressions.isEmpty()) {
      planUngroupedKey();
    } else {
      new GroupingPlanner(values, plan)
          .planGrouping(groupExpressions, acceptsRetractions, aggregates);
    }
    checkSize();
    TimeZones.addRules(plan);
    ConstantCheck.checkConstants(plan.build());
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
    Expression expression = item.getExpression();
    QueryColumn.Builder column =
        FunctionCall.parseCall(expression)
            .filter(FunctionCall::isAggregate)
            .map(aggregates::planAggregate)
            .orElseGet(() -> QueryColumn.newBuilder().setValue(values.planOutput(expression)));
    plan.addColumns(
        column.setName(
            item.getAlias() == null
                ? getDefaultName(expression)
                : Identifiers.parseAlias(item.getAlias())));
  }

  private String getDefaultName(Expression expression) {
    return switch (SelectParser.removeParentheses(expression)) {
      case Expression call when FunctionCall.parseCall(call).isPresent() ->
          FunctionCall.parseCall(call).orElseThrow().name();
      case net.sf.jsqlparser.schema.Column _, DateUnitExpression _ ->
          logSchema.getColumn(values.planOutput(expression).getColumnIndex()).name();
      case CastExpression cast when Literal.parseLiteral(cast.getLeftExpression()).isEmpty() ->
          getDefaultName(cast.getLeftExpression());
      case ExtractExpression _ -> "extract";
      case CaseExpression _ -> "case";
      default ->
          throw createError("%s needs a name; add one with AS", QueryErrors.quoteSql(expression));
    };
  }

  /** A plan is a protobuf message, which a node parses only up to a depth of 100. */
  private void checkSize() {
    List<QueryExpression> level = QueryPlans.listExpressions(plan.build());
    long functionCount = 0;
    for (int depth = 1; !level.isEmpty(); depth++) {
      functionCount += level.stream().filter(node -> !node.getType().isEmpty()).count();
      if (depth > MAX_DEPTH || functionCount > MAX_FUNCTION_COUNT) {
        throw createError(
            "the expressions are too large; expected at most %d operations, nested at most %d deep",
            MAX_FUNCTION_COUNT, MAX_DEPTH);
      }
      level = level.stream().flatMap(node -> node.getOperandsList().stream()).toList();
    }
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
