package io.epochlog.connector.postgres.write;

import io.epochlog.client.connector.Statistic;
import java.util.function.IntFunction;

/** Builds the SQL for the result of {@link Statistic#computeValue}. */
public final class StatisticSql {
  /** A factor that gives a quotient more digits than any float64 needs. */
  private static final String PRECISE_ONE = "1." + "0".repeat(40);

  /** The cast fails where rounding gives zero or infinity. These are the least such magnitudes. */
  private static final String FLOAT_SQL =
      "CASE WHEN abs(x) < 2.4703282292062328e-324 THEN 0 WHEN abs(x) > 1.797693134862315807e308 AND x <> 'NaN' THEN sign(x)::float8 * 'Infinity' ELSE x::float8 END";

  private StatisticSql() {}

  /**
   * Returns an expression of the type numeric, or double precision.
   *
   * @param stateBuilder returns the SQL of the merged column at an index
   */
  public static String buildValue(Statistic statistic, IntFunction<String> stateBuilder) {
    Statistic.Kind kind = statistic.kind();
    String count = "(" + stateBuilder.apply(statistic.countIndex()) + ")::numeric";
    String sum = "(" + stateBuilder.apply(statistic.sumIndex()) + ")::numeric";
    String dividend = sum;
    String divisor = count;
    if (kind != Statistic.Kind.AVG) {
      dividend =
          "greatest(%s * (%s) - %3$s * %3$s, 0)"
              .formatted(count, stateBuilder.apply(statistic.squareSumIndex()), sum);
      divisor = "(%1$s * (%1$s - %2$d))".formatted(count, kind.getMinCount() - 1);
    }
    String value = dividend + (statistic.isFloat() ? " * " + PRECISE_ONE : "") + " / " + divisor;
    if (statistic.isFloat()) {
      value = bindValue(FLOAT_SQL, kind.isDeviation() ? "sqrt(" + value + ")" : value);
    } else if (kind.isDeviation()) {
      // The aggregate keeps the variance's scale, whereas sqrt alone would choose its own.
      value = bindValue("round(sqrt(round(x, scale(x) + 20)), scale(x))", value);
    }
    return "CASE WHEN %s >= %d THEN %s END".formatted(count, kind.getMinCount(), value);
  }

  /** Evaluates {@code value} once, as the {@code x} of {@code expression}. */
  private static String bindValue(String expression, String value) {
    return "(SELECT %s FROM (SELECT %s AS x OFFSET 0) epochlog_value)".formatted(expression, value);
  }
}
