package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.refuseFeature;

import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.util.ArrayList;
import java.util.List;
import net.sf.jsqlparser.expression.CaseExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.WhenClause;

/** Plans the expressions that return one of their operands. */
record ChoicePlanner(ValuePlanner values) {
  private static final Value NULL =
      Conversions.planLiteral(new Literal(Literal.LiteralType.NULL, "NULL"));

  Value planCase(CaseExpression choice) {
    List<QueryExpression> conditions = new ArrayList<>();
    List<Value> results = new ArrayList<>();
    Expression subject = choice.getSwitchExpression();
    for (WhenClause branch : choice.getWhenClauses()) {
      conditions.add(
          subject == null
              ? values.getConditions().planCondition(branch.getWhenExpression())
              : values.getConditions().planEquality(subject, branch.getWhenExpression()));
      results.add(values.planValue(branch.getThenExpression()));
    }
    Expression otherwise = choice.getElseExpression();
    results.add(otherwise == null ? NULL : values.planValue(otherwise));
    return createChoice(Operator.CASE, conditions, results);
  }

  /** Plans COALESCE, GREATEST or LEAST. */
  Value planSelection(Operator operator, List<Expression> arguments) {
    List<Value> results = arguments.stream().map(values::planValue).toList();
    Value selection = createChoice(operator, List.of(), results);
    refuseFeature(
        operator != Operator.COALESCE && selection.type() == SqlType.JSON, operator + " of json");
    return selection;
  }

  /** The result has the type that the comparison gives the first argument. */
  Value planNullIf(Expression first, Expression second) {
    QueryExpression equality = values.getConditions().planEquality(first, second);
    SqlType otherType = values.planValue(second).type();
    Value value = Conversions.resolveUnknown(values.planValue(first), otherType);
    if (value.type().isExact() && (otherType == SqlType.NUMERIC || otherType.isFloat())) {
      value = Conversions.castValue(value, otherType.isFloat() ? SqlType.FLOAT64 : otherType);
    }
    return createChoice(Operator.CASE, List.of(equality), List.of(NULL, value));
  }

  /** Each condition precedes the result of the same index. */
  static Value createChoice(
      Operator operator, List<QueryExpression> conditions, List<Value> results) {
    SqlType type = Conversions.findCommonType(results, operator.name());
    QueryExpression.Builder call = QueryExpression.newBuilder().setOperator(operator);
    Digits digits = Digits.NONE;
    for (int index = 0; index < results.size(); index++) {
      Value result = results.get(index);
      // The evaluator converts between exact numbers by itself.
      result =
          type.isExact()
              ? Conversions.resolveUnknown(result, type)
              : Conversions.castValue(result, type);
      if (index < conditions.size()) {
        call.addOperands(conditions.get(index));
      }
      call.addOperands(result.expression());
      digits = digits.unionDigits(result.digits());
    }
    return Value.createCall(call, type, List.of()).withDigits(digits);
  }
}
