package io.epochlog.jobs.query;

import static io.epochlog.jobs.query.QueryErrors.createError;
import static io.epochlog.jobs.query.QueryErrors.quoteSql;

import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.math.BigDecimal;
import java.util.List;
import java.util.Optional;
import net.sf.jsqlparser.expression.BinaryExpression;
import net.sf.jsqlparser.expression.SignedExpression;
import net.sf.jsqlparser.expression.operators.arithmetic.Addition;
import net.sf.jsqlparser.expression.operators.arithmetic.Concat;
import net.sf.jsqlparser.expression.operators.arithmetic.Division;
import net.sf.jsqlparser.expression.operators.arithmetic.Modulo;
import net.sf.jsqlparser.expression.operators.arithmetic.Multiplication;
import net.sf.jsqlparser.expression.operators.arithmetic.Subtraction;

/** Plans arithmetic and concatenation, with PostgreSQL's choice among the types. */
record OperatorPlanner(ValuePlanner values) {
  Value planOperator(BinaryExpression binary) {
    Operator operator =
        switch (binary) {
          case Addition _ -> Operator.ADD;
          case Subtraction _ -> Operator.SUBTRACT;
          case Multiplication _ -> Operator.MULTIPLY;
          case Division _ -> Operator.DIVIDE;
          case Modulo _ -> Operator.MODULO;
          case Concat _ -> Operator.CONCAT;
          default ->
              throw createError(
                  "the operator %s in %s is not supported",
                  binary.getStringExpression(), quoteSql(binary));
        };
    if (operator == Operator.ADD || operator == Operator.SUBTRACT) {
      Optional<Value> time = new TimePlanner(values).planShift(operator, binary);
      if (time.isPresent()) {
        return time.get();
      }
    }
    Value left = values.planValue(binary.getLeftExpression());
    Value right = values.planValue(binary.getRightExpression());
    return (operator == Operator.CONCAT
            ? planConcatenation(left, right)
            : planArithmetic(operator, left, right)
                .or(() -> TimePlanner.planArithmetic(operator, left, right)))
        .orElseThrow(
            () ->
                createError(
                    "the operator %s in %s is not defined for %s and %s",
                    binary.getStringExpression(), quoteSql(binary), left.type(), right.type()));
  }

  Value planSign(SignedExpression signed) {
    Value value = values.planValue(signed.getExpression());
    if (signed.getSign() == '~' || !(value.type().isNumber() || value.type() == SqlType.INTERVAL)) {
      throw createError(
          "the operator %s in %s is not supported for %s",
          signed.getSign(), quoteSql(signed), value.type());
    }
    return signed.getSign() == '+'
        ? value
        : Value.createCall(Operator.NEGATE, value.type(), value).withDigits(value.digits());
  }

  /** Returns nothing unless the operator is defined for these numbers. */
  static Optional<Value> planArithmetic(Operator operator, Value first, Value second) {
    SqlType type = first.type().findCommonType(second.type()).orElse(SqlType.UNKNOWN);
    if (!type.isNumber() || (type.isFloat() && operator == Operator.MODULO)) {
      return Optional.empty();
    }
    Value left = Conversions.resolveUnknown(first, type);
    Value right = Conversions.resolveUnknown(second, type);
    if ((operator == Operator.DIVIDE || operator == Operator.MODULO)
        && right.findNumber().filter(divisor -> divisor.signum() == 0).isPresent()) {
      throw createError("the query divides by zero");
    }
    if (type.isFloat() && left.type() != right.type()) {
      type = SqlType.FLOAT64;
    }
    Value result = Value.createCall(operator, type, left, right);
    return Optional.of(
        type == SqlType.NUMERIC ? result.withDigits(countDigits(operator, left, right)) : result);
  }

  private static Digits countDigits(Operator operator, Value left, Value right) {
    Digits union = left.digits().unionDigits(right.digits());
    return switch (operator) {
      case MULTIPLY -> left.digits().multiplyDigits(right.digits());
      case DIVIDE ->
          right
              .findNumber()
              .flatMap(OperatorPlanner::findReciprocal)
              .map(factor -> left.digits().multiplyDigits(Digits.countDigits(factor)))
              .orElse(Digits.UNBOUNDED);
      case MODULO -> union;
      default -> union.addCarry(union.scale());
    };
  }

  /** A division by a number such as 100 has an exact result. */
  private static Optional<BigDecimal> findReciprocal(BigDecimal divisor) {
    try {
      return Optional.of(BigDecimal.ONE.divide(divisor).stripTrailingZeros());
    } catch (ArithmeticException _) {
      return Optional.empty();
    }
  }

  private static Optional<Value> planConcatenation(Value left, Value right) {
    List<SqlType> types = List.of(left.type(), right.type());
    boolean isBytes = left.type().findCommonType(right.type()).equals(Optional.of(SqlType.BYTES));
    if (!isBytes && !types.contains(SqlType.STRING) && !types.contains(SqlType.UNKNOWN)) {
      return Optional.empty();
    }
    SqlType type = isBytes ? SqlType.BYTES : SqlType.STRING;
    return Optional.of(
        Value.createCall(
            Operator.CONCAT,
            type,
            Conversions.castValue(left, type),
            Conversions.castValue(right, type)));
  }
}
