package io.epochlog.connector.sqlite;

import java.math.BigDecimal;
import java.sql.SQLException;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/**
 * The SQL function {@code NAME(stored, delta, sign, isText)}. It adds decimally and fails if the
 * column cannot hold the sum, where SQLite's own {@code +} falls back to floating point.
 */
final class ExactAddFunction extends Function {
  static final String NAME = "epochlog_add";
  static final String ERROR_PREFIX = "cannot increment: ";

  @Override
  protected void xFunc() throws SQLException {
    try {
      BigDecimal delta = readArgument(1).multiply(BigDecimal.valueOf(value_int(2)));
      BigDecimal sum = readArgument(0).add(delta);
      if (value_int(3) != 0) {
        result(sum.toPlainString());
      } else if (sum.scale() <= 0 && sum.toBigInteger().bitLength() < Long.SIZE) {
        result(sum.longValue());
      } else if (SqliteValues.fitsReal(sum)) {
        result(sum.doubleValue());
      } else {
        error(ERROR_PREFIX + "the column cannot hold the sum " + sum + " exactly");
      }
    } catch (NumberFormatException e) {
      error(ERROR_PREFIX + "the stored value is not a number");
    }
  }

  private BigDecimal readArgument(int index) throws SQLException {
    return switch (value_type(index)) {
      case Codes.SQLITE_NULL -> BigDecimal.ZERO;
      case Codes.SQLITE_INTEGER -> BigDecimal.valueOf(value_long(index));
      case Codes.SQLITE_FLOAT -> BigDecimal.valueOf(value_double(index));
      default -> new BigDecimal(value_text(index));
    };
  }
}
