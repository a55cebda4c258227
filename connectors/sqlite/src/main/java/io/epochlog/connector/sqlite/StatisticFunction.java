package io.epochlog.connector.sqlite;

import io.epochlog.client.connector.Statistic;
import io.epochlog.connector.sql.SqlSinkOptions;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.sqlite.Function;
import org.sqlite.core.Codes;

/**
 * The SQL function {@code NAME(columnIndex, count, sum [, squareSum])}, which computes a mean or a
 * variance. The result is the nearest REAL, except that a TEXT column keeps every digit.
 */
final class StatisticFunction extends Function {
  static final String NAME = "epochlog_statistic";

  private final SqlSinkOptions options;
  private final SqliteValues[] converters;

  StatisticFunction(SqlSinkOptions options, SqliteValues[] converters) {
    this.options = options;
    this.converters = converters;
  }

  @Override
  protected void xFunc() throws SQLException {
    SqliteValues converter = converters[value_int(0)];
    Statistic statistic = options.findStatistic(value_int(0)).orElseThrow();
    List<Integer> stateIndexes = statistic.listStateIndexes();
    Map<Integer, @Nullable String> state = new HashMap<>();
    for (int position = 0; position < stateIndexes.size(); position++) {
      state.put(stateIndexes.get(position), readNumber(position + 1, converter));
    }
    try {
      Number value = statistic.computeValue(state::get);
      if (value == null) {
        result();
      } else if (converter.storesText() || Double.isNaN(value.doubleValue())) {
        result(value instanceof BigDecimal exact ? exact.toPlainString() : value.toString());
      } else {
        result(value.doubleValue());
      }
    } catch (NumberFormatException e) {
      error("a count or a sum is no number");
    }
  }

  private @Nullable String readNumber(int index, SqliteValues converter) throws SQLException {
    if (value_type(index) == Codes.SQLITE_FLOAT && Double.isFinite(value_double(index))) {
      return converter.readReal(value_double(index)).toString();
    }
    String text = value_text(index);
    return text != null && text.endsWith("Inf") ? text + "inity" : text;
  }
}
