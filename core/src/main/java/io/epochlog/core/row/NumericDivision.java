package io.epochlog.core.row;

import java.math.BigDecimal;
import java.math.RoundingMode;

/**
 * Divides as PostgreSQL's type numeric does, whose result has a scale that depends on the values.
 */
public final class NumericDivision {
  private static final int MIN_SIGNIFICANT_DIGITS = 16;
  private static final int MAX_SCALE = 1000;

  /** PostgreSQL estimates a quotient's size in digits of the base 10,000. */
  private static final int DIGITS_PER_GROUP = 4;

  private NumericDivision() {}

  /** Throws {@link ArithmeticException} if {@code divisor} is zero. */
  public static BigDecimal divideNumbers(BigDecimal dividend, BigDecimal divisor) {
    int weight = getWeight(dividend) - getWeight(divisor);
    if (getFirstGroup(dividend) <= getFirstGroup(divisor)) {
      weight--;
    }
    int scale =
        Math.max(
            MIN_SIGNIFICANT_DIGITS - weight * DIGITS_PER_GROUP,
            Math.max(dividend.scale(), divisor.scale()));
    return dividend.divide(divisor, Math.max(0, Math.min(scale, MAX_SCALE)), RoundingMode.HALF_UP);
  }

  private static int getWeight(BigDecimal number) {
    return number.signum() == 0
        ? 0
        : Math.floorDiv(number.precision() - number.scale() - 1, DIGITS_PER_GROUP);
  }

  private static int getFirstGroup(BigDecimal number) {
    return number.abs().scaleByPowerOfTen(-getWeight(number) * DIGITS_PER_GROUP).intValue();
  }
}
