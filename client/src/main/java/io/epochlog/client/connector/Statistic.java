package io.epochlog.client.connector;

import io.epochlog.core.row.NumericDivision;
import io.epochlog.rpc.proto.QueryColumn;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * How a {@link MergeFunction#DERIVED} column follows from the count n, the sum s and the sum of
 * squares q of its group's values. The mean is {@code s / n}, and a variance is {@code n * q - s *
 * s} divided by {@code n * n}, or for a sample by {@code n * (n - 1)}.
 *
 * @param squareSumIndex -1 for the mean
 * @param isFloat whether the result is the nearest float64. Otherwise it has the digits of
 *     PostgreSQL's numeric result.
 */
public record Statistic(
    Kind kind, int countIndex, int sumIndex, int squareSumIndex, boolean isFloat) {
  private static final MathContext FLOAT_CONTEXT = new MathContext(40);

  /** The aggregates, by their names in SQL. */
  public enum Kind {
    AVG,
    VAR_POP,
    VAR_SAMP,
    STDDEV_POP,
    STDDEV_SAMP;

    /** Returns the count below which the result is null. */
    public int getMinCount() {
      return isSample() ? 2 : 1;
    }

    public boolean isSample() {
      return this == VAR_SAMP || this == STDDEV_SAMP;
    }

    /** Returns whether the result is the square root of a variance. */
    public boolean isDeviation() {
      return this == STDDEV_POP || this == STDDEV_SAMP;
    }
  }

  static Statistic fromColumn(QueryColumn column) {
    return new Statistic(
        Kind.valueOf(column.getAggregate().name()),
        column.getStateIndexes(0),
        column.getStateIndexes(1),
        column.getStateIndexesCount() > 2 ? column.getStateIndexes(2) : -1,
        column.getFloatResult());
  }

  /** Returns the indexes of the count, the sum and, if there is one, the sum of squares. */
  public List<Integer> listStateIndexes() {
    return kind == Kind.AVG
        ? List.of(countIndex, sumIndex)
        : List.of(countIndex, sumIndex, squareSumIndex);
  }

  /**
   * Returns a Double if {@link #isFloat}, and otherwise a BigDecimal; or null.
   *
   * @param stateReader returns the text of the merged column at an index, with null for zero
   * @throws NumberFormatException if a text is no number
   */
  public @Nullable Number computeValue(IntFunction<@Nullable String> stateReader) {
    BigDecimal count = parseNumber(stateReader.apply(countIndex));
    if (count.longValue() < kind.getMinCount()) {
      return null;
    }
    String sumText = stateReader.apply(sumIndex);
    if (sumText != null && (sumText.equals("NaN") || sumText.endsWith("Infinity"))) {
      return kind == Kind.AVG ? Double.parseDouble(sumText) : Double.NaN;
    }
    BigDecimal sum = parseNumber(sumText);
    BigDecimal result =
        kind == Kind.AVG
            ? divideNumbers(sum, count)
            : computeSpread(count, sum, parseNumber(stateReader.apply(squareSumIndex)));
    return isFloat ? (Number) (result.doubleValue() + 0.0) : result;
  }

  private BigDecimal computeSpread(BigDecimal count, BigDecimal sum, BigDecimal squareSum) {
    BigDecimal variance =
        divideNumbers(
            count.multiply(squareSum).subtract(sum.multiply(sum)).max(BigDecimal.ZERO),
            count.multiply(kind.isSample() ? count.subtract(BigDecimal.ONE) : count));
    if (!kind.isDeviation()) {
      return variance;
    }
    if (isFloat) {
      return variance.sqrt(FLOAT_CONTEXT);
    }
    // One further digit of the truncated root decides the rounding.
    int scale = variance.scale() + 1;
    return new BigDecimal(variance.scaleByPowerOfTen(2 * scale).toBigInteger().sqrt(), scale)
        .setScale(variance.scale(), RoundingMode.HALF_UP);
  }

  private BigDecimal divideNumbers(BigDecimal dividend, BigDecimal divisor) {
    return isFloat
        ? dividend.divide(divisor, FLOAT_CONTEXT)
        : NumericDivision.divideNumbers(dividend, divisor);
  }

  private static BigDecimal parseNumber(@Nullable String text) {
    return text == null ? BigDecimal.ZERO : new BigDecimal(text);
  }
}
