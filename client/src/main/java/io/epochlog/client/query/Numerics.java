package io.epochlog.client.query;

import com.google.common.math.LongMath;
import io.epochlog.client.query.RowFunction.Kernel;
import io.epochlog.core.row.NumericDivision;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.Arrays;
import java.util.function.LongBinaryOperator;

/**
 * PostgreSQL's arithmetic on integers and on the type numeric. A number whose unscaled value fits a
 * long needs no allocation, except in a division.
 */
final class Numerics {
  static final int MAX_LONG_DIGITS = ColumnType.MAX_SINGLE_LONG_VECTOR_PRECISION;

  private static final long[] POWERS_OF_TEN = new long[MAX_LONG_DIGITS + 1];

  static {
    Arrays.setAll(POWERS_OF_TEN, exponent -> LongMath.pow(10, exponent));
  }

  private Numerics() {}

  static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns whether {@link #rescale} takes these arguments. */
  static boolean canRescale(long unscaled, int scale, int newScale) {
    return Math.abs(newScale - scale) <= MAX_LONG_DIGITS
        && (newScale <= scale || canMultiply(unscaled, POWERS_OF_TEN[newScale - scale]));
  }

  static long rescale(long unscaled, int scale, int newScale, RoundingMode mode) {
    return newScale >= scale
        ? unscaled * POWERS_OF_TEN[newScale - scale]
        : LongMath.divide(unscaled, POWERS_OF_TEN[scale - newScale], mode);
  }

  /** Compares two exact numbers. */
  static int compareNumbers(Values left, Values right, int index) {
    int scale = findCommonScale(left, right, index);
    return scale < 0
        ? left.getNumber(index).compareTo(right.getNumber(index))
        : Long.compare(getUnscaled(left, index, scale), getUnscaled(right, index, scale));
  }

  /** Returns the kernel for a result that is an integer, a date or a timestamp. */
  static Kernel createIntegerKernel(Operator operator) {
    LongBinaryOperator function =
        switch (operator) {
          case ADD -> Math::addExact;
          case SUBTRACT -> Math::subtractExact;
          case MULTIPLY -> Math::multiplyExact;
          case DIVIDE ->
              (left, right) -> right == -1 ? Math.negateExact(left) : left / checkDivisor(right);
          case MODULO -> (left, right) -> left % checkDivisor(right);
          case NEGATE -> (value, same) -> Math.negateExact(value);
          case ABS -> (value, same) -> Math.absExact(value);
          default -> throw new IllegalArgumentException("no integer operator: " + operator);
        };
    return (operands, index, results) ->
        results.setLong(
            index,
            function.applyAsLong(
                operands[0].getLong(index), operands[operands.length - 1].getLong(index)));
  }

  /** Returns the kernel for a result of the type numeric. */
  static Kernel createNumericKernel(QueryExpression call) {
    int scale = (int) call.getStride();
    return switch (call.getOperator()) {
      case ADD -> (operands, index, results) -> addNumbers(operands, index, 1, results);
      case SUBTRACT -> (operands, index, results) -> addNumbers(operands, index, -1, results);
      case MULTIPLY -> Numerics::multiplyNumbers;
      case DIVIDE ->
          (operands, index, results) ->
              results.setNumber(
                  index,
                  NumericDivision.divideNumbers(
                      operands[0].getNumber(index), getDivisor(operands[1], index)));
      case MODULO -> Numerics::computeRemainder;
      case NEGATE -> (operands, index, results) -> negateNumber(operands[0], index, results);
      case ABS -> Numerics::computeMagnitude;
      case ROUND -> createRoundingKernel(scale, RoundingMode.HALF_UP);
      case TRUNC -> createRoundingKernel(scale, RoundingMode.DOWN);
      case FLOOR -> createRoundingKernel(scale, RoundingMode.FLOOR);
      case CEIL -> createRoundingKernel(scale, RoundingMode.CEILING);
      default -> throw new IllegalArgumentException("no numeric operator: " + call.getOperator());
    };
  }

  private static void addNumbers(Values[] operands, int index, int sign, Results results) {
    int scale = findCommonScale(operands[0], operands[1], index);
    if (scale >= 0) {
      long left = getUnscaled(operands[0], index, scale);
      long right = getUnscaled(operands[1], index, scale);
      long sum =
          sign > 0 ? LongMath.saturatedAdd(left, right) : LongMath.saturatedSubtract(left, right);
      if (sum != Long.MAX_VALUE && sum != Long.MIN_VALUE) {
        results.setNumber(index, sum, scale);
        return;
      }
    }
    BigDecimal right = operands[1].getNumber(index);
    results.setNumber(index, operands[0].getNumber(index).add(sign > 0 ? right : right.negate()));
  }

  private static void multiplyNumbers(Values[] operands, int index, Results results) {
    Values left = operands[0];
    Values right = operands[1];
    if (left.isCompact(index)
        && right.isCompact(index)
        && canMultiply(left.getLong(index), right.getLong(index))) {
      results.setNumber(
          index,
          left.getLong(index) * right.getLong(index),
          left.getScale(index) + right.getScale(index));
    } else {
      results.setNumber(index, left.getNumber(index).multiply(right.getNumber(index)));
    }
  }

  private static void computeRemainder(Values[] operands, int index, Results results) {
    int scale = findCommonScale(operands[0], operands[1], index);
    if (scale >= 0) {
      long divisor = checkDivisor(getUnscaled(operands[1], index, scale));
      results.setNumber(index, getUnscaled(operands[0], index, scale) % divisor, scale);
      return;
    }
    BigDecimal dividend = operands[0].getNumber(index);
    BigDecimal divisor = getDivisor(operands[1], index);
    results.setNumber(
        index,
        dividend
            .remainder(divisor)
            .setScale(Math.max(dividend.scale(), divisor.scale()), RoundingMode.UNNECESSARY));
  }

  private static void negateNumber(Values values, int index, Results results) {
    if (values.isCompact(index) && values.getLong(index) != Long.MIN_VALUE) {
      results.setNumber(index, -values.getLong(index), values.getScale(index));
    } else {
      results.setNumber(index, values.getNumber(index).negate());
    }
  }

  private static void computeMagnitude(Values[] operands, int index, Results results) {
    Values values = operands[0];
    if (values.isCompact(index)
        ? values.getLong(index) < 0
        : values.getNumber(index).signum() < 0) {
      negateNumber(values, index, results);
    } else {
      results.copyValue(index, values);
    }
  }

  private static Kernel createRoundingKernel(int scale, RoundingMode mode) {
    return (operands, index, results) -> {
      Values values = operands[0];
      long unscaled = values.getLong(index);
      if (scale >= 0
          && values.isCompact(index)
          && canRescale(unscaled, values.getScale(index), scale)) {
        results.setNumber(index, rescale(unscaled, values.getScale(index), scale, mode), scale);
      } else {
        results.setNumber(index, values.getNumber(index).setScale(scale, mode));
      }
    };
  }

  /** Returns the larger scale if both numbers fit a long in it, and otherwise -1. */
  private static int findCommonScale(Values left, Values right, int index) {
    int scale = Math.max(left.getScale(index), right.getScale(index));
    return left.isCompact(index)
            && right.isCompact(index)
            && canRescale(left.getLong(index), left.getScale(index), scale)
            && canRescale(right.getLong(index), right.getScale(index), scale)
        ? scale
        : -1;
  }

  private static long getUnscaled(Values values, int index, int scale) {
    return values.getLong(index) * POWERS_OF_TEN[scale - values.getScale(index)];
  }

  private static boolean canMultiply(long left, long right) {
    return Math.multiplyHigh(left, right) == (left * right) >> (Long.SIZE - 1);
  }

  private static BigDecimal getDivisor(Values values, int index) {
    BigDecimal divisor = values.getNumber(index);
    checkDivisor(divisor.signum());
    return divisor;
  }

  private static long checkDivisor(long divisor) {
    if (divisor == 0) {
      throw ExpressionError.createZeroDivision();
    }
    return divisor;
  }
}
