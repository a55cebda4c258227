package io.epochlog.client.query;

import io.epochlog.client.query.RowFunction.Kernel;
import io.epochlog.core.row.ShortestDecimals;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.util.function.DoubleUnaryOperator;

/** PostgreSQL's arithmetic on floats, in which an overflow or an underflow is an error. */
final class FloatFunctions {
  private FloatFunctions() {}

  /**
   * Returns {@code result}, unless it is an infinity or a zero that its operands do not explain.
   */
  static double checkRange(double result, boolean mayBeInfinite, boolean mayBeZero) {
    if ((Double.isInfinite(result) && !mayBeInfinite) || (result == 0 && !mayBeZero)) {
      throw new ExpressionError("a float " + (result == 0 ? "underflows" : "overflows"));
    }
    return result;
  }

  static Kernel createKernel(Operator operator, ColumnType type) {
    boolean isFloat32 = type.equals(ColumnType.FLOAT32);
    return switch (operator) {
      case NEGATE -> createUnaryKernel(value -> -value);
      case ABS -> createUnaryKernel(Math::abs);
      case ROUND -> createUnaryKernel(Math::rint);
      case TRUNC -> createUnaryKernel(value -> value < 0 ? Math.ceil(value) : Math.floor(value));
      case FLOOR -> createUnaryKernel(Math::floor);
      case CEIL -> createUnaryKernel(Math::ceil);
      case SQRT -> createUnaryKernel(FloatFunctions::computeRoot);
      default ->
          (operands, index, results) ->
              results.setDouble(
                  index,
                  applyOperator(
                      operator,
                      operands[0].getDouble(index),
                      operands[1].getDouble(index),
                      isFloat32));
    };
  }

  /** The kernel of {@code FLOAT_SQUARE}. */
  static void formatSquare(Values[] operands, int index, Results results) {
    double value = operands[0].getDouble(index);
    results.setString(
        index,
        Double.isFinite(value)
            ? ShortestDecimals.convertDouble(value).stripTrailingZeros().pow(2).toPlainString()
            : Double.toString(value * value));
  }

  private static Kernel createUnaryKernel(DoubleUnaryOperator function) {
    return (operands, index, results) ->
        results.setDouble(index, function.applyAsDouble(operands[0].getDouble(index)));
  }

  private static double computeRoot(double value) {
    if (value < 0) {
      throw new ExpressionError("a negative number has no square root");
    }
    return Math.sqrt(value);
  }

  /**
   * A float64 has enough digits that rounding its result again gives that of float32 arithmetic.
   */
  private static double applyOperator(
      Operator operator, double left, double right, boolean isFloat32) {
    if (operator == Operator.DIVIDE && right == 0 && !Double.isNaN(left)) {
      throw ExpressionError.createZeroDivision();
    }
    double result =
        switch (operator) {
          case ADD -> left + right;
          case SUBTRACT -> left - right;
          case MULTIPLY -> left * right;
          case DIVIDE -> left / right;
          default -> throw new IllegalArgumentException("no float operator: " + operator);
        };
    boolean mayBeZero =
        switch (operator) {
          case MULTIPLY -> left == 0 || right == 0;
          case DIVIDE -> left == 0 || Double.isInfinite(right);
          default -> true;
        };
    return checkRange(
        isFloat32 ? (float) result : result,
        Double.isInfinite(left) || Double.isInfinite(right),
        mayBeZero);
  }
}
