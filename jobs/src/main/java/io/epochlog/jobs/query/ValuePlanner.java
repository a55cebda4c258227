package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;
import static io.epochlog.jobs.query.QueryErrors.quoteSql;

import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.core.text.Suggestions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.CastExpression;
import net.sf.jsqlparser.expression.DateUnitExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.ExtractExpression;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.TimezoneExpression;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.schema.Table;
import net.sf.jsqlparser.statement.select.Select;

/** Plans the expressions of one query that are no aggregates. */
final class ValuePlanner {
  private final Schema logSchema;
  private final String tableName;
  private final ConditionPlanner conditions = new ConditionPlanner(this);

  /** An operand of IN or BETWEEN is used several times, which would take exponential time. */
  private final IdentityHashMap<Expression, Value> plannedValues = new IdentityHashMap<>();

  /** {@code tableName} is the name or alias of the log in the query. */
  ValuePlanner(Schema logSchema, String tableName) {
    this.logSchema = logSchema;
    this.tableName = tableName;
  }

  /** Returns the identifier if {@code expression} is one without a qualifier. */
  static Optional<String> findBareIdentifier(Expression expression) {
    return switch (SelectParser.removeParentheses(expression)) {
      // The parser takes a column such as "hour" for a unit of time.
      case DateUnitExpression unit -> Optional.of(unit.toString());
      case Column column when column.toString().equals(column.getColumnName()) ->
          Optional.of(column.getColumnName());
      default -> Optional.empty();
    };
  }

  Schema getLogSchema() {
    return logSchema;
  }

  ConditionPlanner getConditions() {
    return conditions;
  }

  Value planValue(Expression expression) {
    Value value = plannedValues.get(expression);
    if (value == null) {
      value = planInnerValue(SelectParser.removeParentheses(expression));
      plannedValues.put(expression, value);
    }
    return value;
  }

  /** Plans a value that a sink stores. */
  QueryExpression planOutput(Expression expression) {
    return Conversions.convertForOutput(planValue(expression), expression).expression();
  }

  ColumnType getType(QueryExpression value) {
    return QueryPlans.getType(value, logSchema);
  }

  /** Returns false only if {@code value} is never null, like a column of the log's key. */
  boolean isNullable(QueryExpression value) {
    List<QueryExpression> operands = value.getOperandsList();
    return switch (value.getOperator()) {
      case COLUMN -> !logSchema.key().contains(logSchema.getColumn(value.getColumnIndex()).name());
      case CONSTANT, LITERAL ->
          value.getConstantCase() == QueryExpression.ConstantCase.CONSTANT_NOT_SET;
      case IS_NULL -> false;
      case COALESCE, GREATEST, LEAST -> operands.stream().allMatch(this::isNullable);
      case CASE ->
          isNullable(operands.getLast())
              || IntStream.range(0, operands.size() / 2)
                  .anyMatch(branch -> isNullable(operands.get(2 * branch + 1)));
      default -> operands.stream().anyMatch(this::isNullable);
    };
  }

  void checkQualifier(Table table) {
    if (!Identifiers.parseName(table.toString()).equals(tableName)) {
      throw createError("unknown table %s; expected %s", table, tableName);
    }
  }

  List<String> listColumnNames() {
    return logSchema.columns().stream().map(column -> column.name()).toList();
  }

  private Value planInnerValue(Expression expression) {
    Optional<Value> simpleValue =
        findBareIdentifier(expression)
            .map(this::planColumn)
            .or(() -> Literal.parseLiteral(expression).map(Conversions::planLiteral))
            .or(() -> TimePlanner.planInterval(expression))
            .or(() -> FunctionCall.parseCall(expression).map(new FunctionPlanner(this)::planCall));
    if (simpleValue.isPresent()) {
      return simpleValue.get();
    }
    if (ConditionPlanner.isCondition(expression)) {
      return createTruthValue(conditions.planCondition(expression));
    }
    return switch (expression) {
      case Column column when column.getTable() != null -> {
        QueryErrors.requireSameSql(column, column.getTable() + "." + column.getColumnName());
        checkQualifier(column.getTable());
        yield planColumn(column.getColumnName());
      }
      case BinaryExpression binary -> new OperatorPlanner(this).planOperator(binary);
      case SignedExpression signed -> new OperatorPlanner(this).planSign(signed);
      case CaseExpression choice -> new ChoicePlanner(this).planCase(choice);
      case CastExpression cast when isPlainCast(cast) ->
          Conversions.planCast(
              planValue(cast.getLeftExpression()), cast.getColDataType().toString());
      case ExtractExpression extract ->
          TimePlanner.planExtract(
              extract.getName().replace("'", ""), planValue(extract.getExpression()));
      case TimezoneExpression conversion ->
          TimePlanner.planZones(
              planValue(conversion.getLeftExpression()), conversion.getTimezoneExpressions());
      case Select _ -> throw createError("a subquery is not supported");
      default -> throw createError("the expression %s is not supported", quoteSql(expression));
    };
  }

  static Value createTruthValue(QueryExpression condition) {
    return Value.createCall(
        Operator.CONDITION, SqlType.BOOLEAN, new Value(condition, SqlType.BOOLEAN));
  }

  /** Other dialects have TRY_CAST and SAFE_CAST, which give null for an error. */
  static boolean isPlainCast(CastExpression cast) {
    return cast.getFormat() == null
        && cast.getColDataType() != null
        && (cast.keyword == null
            || cast.keyword.isEmpty()
            || cast.keyword.equalsIgnoreCase("cast"));
  }

  private Value planColumn(String identifier) {
    int index = Identifiers.findIndex(identifier, listColumnNames());
    if (index < 0) {
      String name = Identifiers.parseName(identifier);
      throw createError("%s", Suggestions.describeUnknown("column", name, listColumnNames()));
    }
    return Value.createTyped(
        QueryExpression.newBuilder().setColumnIndex(index).build(),
        logSchema.getColumn(index).type());
  }
}
