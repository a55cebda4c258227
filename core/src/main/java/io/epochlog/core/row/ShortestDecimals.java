package io.epochlog.core.row;

import java.math.BigDecimal;
import java.math.MathContext;

/**
 * Converts a finite float to the number that a sum adds for it. {@link Double#toString} prints at
 * least two digits, which for a few subnormal values is not the shortest form: 4.9E-324 for 5E-324.
 */
public final class ShortestDecimals {
  private static final MathContext ONE_DIGIT = new MathContext(1);

  private ShortestDecimals() {}

  /** Returns the decimal with the fewest digits that rounds to {@code value}. */
  public static BigDecimal convertDouble(double value) {
    BigDecimal printed = BigDecimal.valueOf(value);
    return Math.abs(value) < Double.MIN_NORMAL && printed.round(ONE_DIGIT).doubleValue() == value
        ? printed.round(ONE_DIGIT)
        : printed;
  }

  /** Returns false if the text of a number at {@code row} is NaN or an infinity. */
  public static boolean isFiniteText(ColumnVector texts, int row) {
    return texts.getLength(row) == 0 || texts.getData()[texts.getOffsets()[row + 1] - 1] <= '9';
  }

  /** Like {@link #convertDouble} for a float32. */
  public static BigDecimal convertFloat(float value) {
    BigDecimal printed = new BigDecimal(Float.toString(value));
    return Math.abs(value) < Float.MIN_NORMAL && printed.round(ONE_DIGIT).floatValue() == value
        ? printed.round(ONE_DIGIT)
        : printed;
  }
}
