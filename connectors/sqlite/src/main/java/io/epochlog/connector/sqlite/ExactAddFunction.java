package io.epochlog.connector.sqlite;

import io.epochlog.connector.sql.RejectedRowException;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/**
 * The SQL function {@code NAME(stored, delta, sign, columnIndex)}. It adds decimally and fails if
 * the column cannot hold the sum, where SQLite's own {@code +} rounds or overflows to infinity.
 */
final class ExactAddFunction extends Function {
  static final String NAME = "epochlog_add";

  private static final Pattern NON_FINITE_PATTERN = Pattern.compile("NaN|-?Inf(inity)?");

  private final SqliteValues[] converters;
  private @Nullable RejectedRowException failure;

  ExactAddFunction(SqliteValues[] converters) {
    this.converters = converters;
  }

  /** Returns and clears the reason for which the function has failed the last statement. */
  Optional<RejectedRowException> takeFailure() {
    Optional<RejectedRowException> taken = Optional.ofNullable(failure);
    failure = null;
    return taken;
  }

  @Override
  protected void xFunc() throws SQLException {
    SqliteValues converter = converters[value_int(3)];
    double nonFiniteSum = converter.keepsNonFinite() ? readNonFinite(0) + readNonFinite(1) : 0;
    if (Double.isNaN(nonFiniteSum)) {
      result("NaN");
      return;
    }
    if (Double.isInfinite(nonFiniteSum)) {
      result(nonFiniteSum);
      return;
    }
    try {
      BigDecimal delta = readArgument(1, converter).multiply(BigDecimal.valueOf(value_int(2)));
      switch (converter.convertSum(readArgument(0, converter).add(delta))) {
        case Long sum -> result(sum.longValue());
        case Double sum -> result(sum.doubleValue());
        case Object sum -> result(sum.toString());
      }
    } catch (RejectedRowException e) {
      failure = e;
      error(NAME + " failed");
    }
  }

  /** Returns the argument at {@code index} if it is NaN or infinite, and otherwise 0. */
  private double readNonFinite(int index) throws SQLException {
    return switch (value_type(index)) {
      case Codes.SQLITE_FLOAT -> Double.isFinite(value_double(index)) ? 0 : value_double(index);
      case Codes.SQLITE_TEXT ->
          NON_FINITE_PATTERN.matcher(value_text(index)).matches()
              ? CompareFunction.parseDouble(value_text(index))
              : 0;
      default -> 0;
    };
  }

  private BigDecimal readArgument(int index, SqliteValues converter) throws SQLException {
    try {
      return switch (value_type(index)) {
        case Codes.SQLITE_NULL -> BigDecimal.ZERO;
        case Codes.SQLITE_INTEGER -> BigDecimal.valueOf(value_long(index));
        case Codes.SQLITE_FLOAT -> converter.readReal(value_double(index));
        default -> new BigDecimal(value_text(index));
      };
    } catch (NumberFormatException e) {
      throw converter.createError("a sum with Infinity, NaN or text");
    }
  }
}
