package io.epochlog.jobs.query;

import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import net.sf.jsqlparser.expression.AnalyticExpression;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.DateUnitExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.Function;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.expression.operators.relational.SupportsOldOracleJoinSyntax;
import net.sf.jsqlparser.schema.Column;
import net.sf.jsqlparser.statement.select.Select;

/** Plans the conditions of WHERE and FILTER. */
record ConditionPlanner(ValuePlanner values) {
  private static final String SUPPORTED = "a comparison, IN, BETWEEN, IS NULL, AND, OR or NOT";
  private static final QueryExpression UNKNOWN =
      QueryExpression.newBuilder().setOperator(Operator.CONSTANT).build();
  private static final QueryExpression TRUE = UNKNOWN.toBuilder().setNumber("1").build();
  private static final QueryExpression FALSE = UNKNOWN.toBuilder().setNumber("0").build();

  QueryExpression planCondition(Expression expression) {
    Expression condition = SelectParser.removeParentheses(expression);
    if (condition instanceof SupportsOldOracleJoinSyntax oracle
        && (oracle.getOldOracleJoinSyntax() != 0 || oracle.getOraclePriorPosition() != 0)) {
      throw QueryErrors.createUnsupportedError(condition, SUPPORTED);
    }
    return switch (condition) {
      case AndExpression and when !and.isUseOperator() -> planConnective(Operator.AND, and);
      case OrExpression or -> planConnective(Operator.OR, or);
      case NotExpression not when !not.isExclamationMark() ->
          negateIf(true, planCondition(not.getExpression()));
      case ComparisonOperator comparison -> planComparison(comparison);
      case Between between -> planBetween(between);
      case InExpression in when !in.isGlobal() -> negateIf(in.isNot(), planIn(in));
      case IsNullExpression isNull ->
          negateIf(
              isNull.isNot() || isNull.isUseNotNull(),
              createCall(Operator.IS_NULL, List.of(values.planValue(isNull.getLeftExpression()))));
      case Column _, Function _, AnalyticExpression _, DateUnitExpression _ ->
          planBooleanValue(condition);
      default ->
          Literal.parseLiteral(condition)
              .orElseThrow(() -> QueryErrors.createUnsupportedError(condition, SUPPORTED))
              .convertConstant(ColumnType.BOOLEAN, false);
    };
  }

  /** The parser nests a chain to the left. The plan has one node for it, whatever its length. */
  private QueryExpression planConnective(Operator operator, BinaryExpression chain) {
    List<QueryExpression> operands = new ArrayList<>();
    Expression rest = chain;
    while (rest instanceof BinaryExpression link
        && link.getStringExpression().equals(chain.getStringExpression())) {
      operands.add(planCondition(link.getRightExpression()));
      rest = link.getLeftExpression();
    }
    operands.add(planCondition(rest));
    return createCall(operator, operands.reversed());
  }

  private QueryExpression planComparison(ComparisonOperator comparison) {
    Expression left = comparison.getLeftExpression();
    Expression right = comparison.getRightExpression();
    return switch (comparison.getStringExpression()) {
      case "=" -> planComparison(left, Operator.EQUAL, right);
      case "<>", "!=" -> negateIf(true, planComparison(left, Operator.EQUAL, right));
      case "<" -> planComparison(left, Operator.LESS, right);
      case ">=" -> negateIf(true, planComparison(left, Operator.LESS, right));
      case ">" -> planComparison(left, Operator.GREATER, right);
      case "<=" -> negateIf(true, planComparison(left, Operator.GREATER, right));
      default -> throw QueryErrors.createUnsupportedError(comparison, SUPPORTED);
    };
  }

  private QueryExpression planComparison(Expression first, Operator operator, Expression second) {
    Optional<Literal> firstLiteral = Literal.parseLiteral(first);
    Optional<Literal> secondLiteral = Literal.parseLiteral(second);
    if (firstLiteral.isPresent() && secondLiteral.isPresent()) {
      return compareLiterals(firstLiteral.get(), operator, secondLiteral.get());
    }
    if (firstLiteral.isPresent()) {
      return planComparison(second, mirrorOperator(operator), first);
    }
    QueryExpression value = planComparableValue(first);
    ColumnType type = values.getType(value);
    if (secondLiteral.isPresent()) {
      Literal literal =
          values.lacksTimeZone(first) ? secondLiteral.get().withoutTimeZone() : secondLiteral.get();
      return literal.isNull()
          ? UNKNOWN
          : createCall(operator, List.of(value, convertLiteral(literal, first, type, false)));
    }
    QueryExpression other = planComparableValue(second);
    ColumnType otherType = values.getType(other);
    if (!type.equals(otherType)
        && !(type.isNumber() && otherType.isNumber())
        && !(type.isTemporal() && otherType.isTemporal())) {
      throw QueryErrors.createError(
          "cannot compare %s of type %s with %s of type %s",
          QueryErrors.quoteSql(first), type, QueryErrors.quoteSql(second), otherType);
    }
    return createCall(operator, List.of(value, other));
  }

  private QueryExpression planBetween(Between between) {
    QueryErrors.refuseFeature(between.isUsingSymmetric(), "BETWEEN SYMMETRIC");
    Expression value = between.getLeftExpression();
    return negateIf(
        !between.isNot(),
        createCall(
            Operator.OR,
            List.of(
                planComparison(value, Operator.LESS, between.getBetweenExpressionStart()),
                planComparison(value, Operator.GREATER, between.getBetweenExpressionEnd()))));
  }

  private QueryExpression planIn(InExpression in) {
    QueryErrors.refuseFeature(in.getRightExpression() instanceof Select, "a subquery");
    if (!(in.getRightExpression() instanceof ParenthesedExpressionList<?> elements)
        || elements.isEmpty()) {
      throw QueryErrors.createUnsupportedError(in, "IN with a list of values");
    }
    Expression left = in.getLeftExpression();
    List<Literal> literals =
        elements.stream().flatMap(element -> Literal.parseLiteral(element).stream()).toList();
    boolean searchesList = literals.size() > 1 && Literal.parseLiteral(left).isEmpty();
    List<QueryExpression> alternatives = new ArrayList<>();
    for (Expression element : elements) {
      if (!searchesList || Literal.parseLiteral(element).map(Literal::isNull).orElse(true)) {
        alternatives.add(planComparison(left, Operator.EQUAL, element));
      }
    }
    if (searchesList) {
      QueryExpression value = planComparableValue(left);
      List<QueryExpression> operands = new ArrayList<>(List.of(value));
      // PostgreSQL gives all constants of a list one type, so beside a timestamp none drops its
      // time.
      ColumnType type =
          values.getType(value).isTemporal() && literals.stream().anyMatch(Literal::isTimestamp)
              ? ColumnType.TIMESTAMP
              : values.getType(value);
      boolean isWidenedDate =
          values.getType(value).equals(ColumnType.DATE) && type.equals(ColumnType.TIMESTAMP);
      boolean dropsOffsets =
          (isWidenedDate || values.lacksTimeZone(left))
              && literals.stream()
                  .noneMatch(literal -> literal.type() == Literal.LiteralType.TIMESTAMPTZ);
      literals.stream()
          .filter(literal -> !literal.isNull())
          .map(literal -> dropsOffsets ? literal.withoutTimeZone() : literal)
          .forEach(literal -> operands.add(convertLiteral(literal, left, type, true)));
      alternatives.add(createCall(Operator.IN, operands));
    }
    return alternatives.size() == 1
        ? alternatives.getFirst()
        : createCall(Operator.OR, alternatives);
  }

  private QueryExpression planBooleanValue(Expression expression) {
    QueryExpression value = values.planValue(expression);
    if (!values.getType(value).equals(ColumnType.BOOLEAN)) {
      throw QueryErrors.createError(
          "the condition %s has type %s; expected boolean",
          QueryErrors.quoteSql(expression), values.getType(value));
    }
    return createCall(Operator.EQUAL, List.of(value, TRUE));
  }

  private QueryExpression planComparableValue(Expression expression) {
    QueryExpression value = values.planValue(expression);
    if (values.getType(value).equals(ColumnType.JSON)) {
      throw QueryErrors.createError(
          "cannot compare %s, which has type json", QueryErrors.quoteSql(expression));
    }
    return value;
  }

  private static QueryExpression convertLiteral(
      Literal literal, Expression value, ColumnType type, boolean isInList) {
    try {
      return literal.convertConstant(type, isInList);
    } catch (InvalidOptionException e) {
      throw QueryErrors.createError(
          "cannot compare %s: %s", QueryErrors.quoteSql(value), String.valueOf(e.getMessage()));
    }
  }

  /** Generated queries often start their conditions with {@code 1 = 1}. */
  private static QueryExpression compareLiterals(Literal first, Operator operator, Literal second) {
    QueryErrors.refuseFeature(
        first.type() != Literal.LiteralType.NUMBER || second.type() != Literal.LiteralType.NUMBER,
        "a comparison of two constants that are not numbers");
    int order =
        new BigDecimal(first.convertConstant(ColumnType.INT64, false).getNumber())
            .compareTo(new BigDecimal(second.convertConstant(ColumnType.INT64, false).getNumber()));
    boolean holds =
        switch (operator) {
          case LESS -> order < 0;
          case GREATER -> order > 0;
          default -> order == 0;
        };
    return holds ? TRUE : FALSE;
  }

  private static Operator mirrorOperator(Operator operator) {
    return switch (operator) {
      case LESS -> Operator.GREATER;
      case GREATER -> Operator.LESS;
      default -> operator;
    };
  }

  private static QueryExpression negateIf(boolean negates, QueryExpression condition) {
    if (!negates) {
      return condition;
    }
    return condition.getOperator() == Operator.NOT
        ? condition.getOperands(0)
        : createCall(Operator.NOT, List.of(condition));
  }

  private static QueryExpression createCall(Operator operator, List<QueryExpression> operands) {
    return QueryExpression.newBuilder().setOperator(operator).addAllOperands(operands).build();
  }
}
