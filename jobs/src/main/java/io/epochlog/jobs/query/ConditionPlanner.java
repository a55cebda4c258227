package io.epochlog.jobs.query;

import com.google.common.base.CharMatcher;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.Expression;
import net.sf.jsqlparser.expression.NotExpression;
import net.sf.jsqlparser.expression.operators.conditional.AndExpression;
import net.sf.jsqlparser.expression.operators.conditional.OrExpression;
import net.sf.jsqlparser.expression.operators.relational.Between;
import net.sf.jsqlparser.expression.operators.relational.ComparisonOperator;
import net.sf.jsqlparser.expression.operators.relational.InExpression;
import net.sf.jsqlparser.expression.operators.relational.IsBooleanExpression;
import net.sf.jsqlparser.expression.operators.relational.IsDistinctExpression;
import net.sf.jsqlparser.expression.operators.relational.IsNullExpression;
import net.sf.jsqlparser.expression.operators.relational.LikeExpression;
import net.sf.jsqlparser.expression.operators.relational.ParenthesedExpressionList;
import net.sf.jsqlparser.expression.operators.relational.SupportsOldOracleJoinSyntax;
import net.sf.jsqlparser.statement.select.Select;

/** Plans the conditions of WHERE, FILTER and CASE. */
record ConditionPlanner(ValuePlanner values) {
  private static final String SUPPORTED = "a comparison, IN, BETWEEN, LIKE, IS, AND, OR or NOT";
  private static final QueryExpression UNKNOWN =
      QueryExpression.newBuilder().setOperator(Operator.CONSTANT).build();
  private static final QueryExpression TRUE = UNKNOWN.toBuilder().setNumber("1").build();
  private static final QueryExpression FALSE = UNKNOWN.toBuilder().setNumber("0").build();

  /** Returns whether {@link #planCondition} has a plan of its own for this kind of expression. */
  static boolean isCondition(Expression expression) {
    return switch (expression) {
      case AndExpression _,
          OrExpression _,
          NotExpression _,
          ComparisonOperator _,
          Between _,
          InExpression _,
          IsNullExpression _,
          IsBooleanExpression _,
          IsDistinctExpression _,
          LikeExpression _ ->
          true;
      default -> false;
    };
  }

  QueryExpression planEquality(Expression first, Expression second) {
    return planComparison(first, Operator.EQUAL, second);
  }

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
          negateIf(isNull.isNot() || isNull.isUseNotNull(), planIsNull(isNull.getLeftExpression()));
      case IsBooleanExpression test ->
          negateIf(
              test.isNot(),
              createIsTrue(
                  negateIf(!test.isTrue(), planCondition(test.getLeftExpression())), FALSE));
      case IsDistinctExpression test -> negateIf(!test.isNot(), planNotDistinct(test));
      case LikeExpression like -> negateIf(like.isNot(), planLike(like));
      case Expression _ when isCondition(condition) ->
          throw QueryErrors.createUnsupportedError(condition, SUPPORTED);
      default ->
          Literal.parseLiteral(condition)
              .map(literal -> literal.convertConstant(ColumnType.BOOLEAN, false))
              .orElseGet(() -> planBooleanValue(condition));
    };
  }

  private QueryExpression planIsNull(Expression expression) {
    return createCall(Operator.IS_NULL, List.of(values.planValue(expression).expression()));
  }

  private QueryExpression planNotDistinct(IsDistinctExpression test) {
    Expression left = test.getLeftExpression();
    Expression right = test.getRightExpression();
    return createIsTrue(
        planEquality(left, right),
        createCall(Operator.AND, List.of(planIsNull(left), planIsNull(right))));
  }

  /** Returns {@code condition}, or {@code fallback} where that is unknown. */
  private static QueryExpression createIsTrue(QueryExpression condition, QueryExpression fallback) {
    Value value =
        Value.createCall(
            Operator.COALESCE,
            SqlType.BOOLEAN,
            ValuePlanner.createTruthValue(condition),
            ValuePlanner.createTruthValue(fallback));
    return createCall(Operator.EQUAL, List.of(value.expression(), TRUE));
  }

  private QueryExpression planLike(LikeExpression like) {
    String keyword = like.getLikeKeyWord().name();
    Value text =
        Conversions.resolveUnknown(values.planValue(like.getLeftExpression()), SqlType.STRING);
    Value pattern =
        Conversions.resolveUnknown(values.planValue(like.getRightExpression()), SqlType.STRING);
    String symbols = pattern.expression().getBinary().toStringUtf8();
    if (!keyword.matches("I?LIKE")
        || like.getEscape() != null
        || like.isUseBinary()
        || text.type() != SqlType.STRING
        || pattern.type() != SqlType.STRING
        || pattern.expression().getOperator() != Operator.LITERAL
        || (symbols.length() - CharMatcher.is('\\').trimTrailingFrom(symbols).length()) % 2 != 0) {
      throw QueryErrors.createUnsupportedError(
          like,
          "a string, LIKE or ILIKE, and a constant pattern whose escape character is the backslash");
    }
    if (keyword.equals("ILIKE")) {
      text = Value.createCall(Operator.LOWER, SqlType.STRING, text);
      pattern = Value.createCall(Operator.LOWER, SqlType.STRING, pattern);
    }
    return createCall(
        Operator.EQUAL,
        List.of(
            Value.createCall(Operator.LIKE, SqlType.BOOLEAN, text, pattern).expression(), TRUE));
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
    if (firstLiteral.filter(Literal::isNumber).isPresent()
        && secondLiteral.filter(Literal::isNumber).isPresent()) {
      return compareLiterals(firstLiteral.get(), operator, secondLiteral.get());
    }
    if (firstLiteral.isPresent() && secondLiteral.isEmpty()) {
      return planComparison(second, mirrorOperator(operator), first);
    }
    Value value = planComparableValue(first);
    if (secondLiteral.isPresent() && firstLiteral.isEmpty() && value.hasColumnType()) {
      Literal literal =
          value.type() == SqlType.LOCAL_TIMESTAMP
              ? secondLiteral.get().withoutTimeZone()
              : secondLiteral.get();
      ColumnType type = values.getType(value.expression());
      return literal.isNull()
          ? UNKNOWN
          : createCall(
              operator, List.of(value.expression(), convertLiteral(literal, first, type, false)));
    }
    Value other = planComparableValue(second);
    SqlType type =
        value
            .type()
            .findCommonType(other.type())
            .orElseThrow(
                () ->
                    QueryErrors.createError(
                        "cannot compare %s of type %s with %s of type %s",
                        QueryErrors.quoteSql(first),
                        value.type(),
                        QueryErrors.quoteSql(second),
                        other.type()));
    return createCall(operator, List.of(convertOperand(value, type), convertOperand(other, type)));
  }

  /** The evaluator compares all types of columns with each other, but no numeric with a float. */
  private static QueryExpression convertOperand(Value value, SqlType commonType) {
    return (commonType.isFloat() && !value.hasColumnType()
            ? Conversions.castValue(value, SqlType.FLOAT64)
            : Conversions.resolveUnknown(value, commonType))
        .expression();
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
    boolean searchesList =
        literals.size() > 1
            && Literal.parseLiteral(left).isEmpty()
            && values.planValue(left).hasColumnType();
    List<QueryExpression> alternatives = new ArrayList<>();
    for (Expression element : elements) {
      if (!searchesList || Literal.parseLiteral(element).map(Literal::isNull).orElse(true)) {
        alternatives.add(planComparison(left, Operator.EQUAL, element));
      }
    }
    if (searchesList) {
      QueryExpression value = planComparableValue(left).expression();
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
          (isWidenedDate || values.planValue(left).type() == SqlType.LOCAL_TIMESTAMP)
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
    Value value = values.planValue(expression);
    if (value.type() != SqlType.BOOLEAN) {
      throw QueryErrors.createError(
          "the condition %s has type %s; expected boolean",
          QueryErrors.quoteSql(expression), value.type());
    }
    return createCall(Operator.EQUAL, List.of(value.expression(), TRUE));
  }

  private Value planComparableValue(Expression expression) {
    Value value = values.planValue(expression);
    if (value.type() == SqlType.JSON) {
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
