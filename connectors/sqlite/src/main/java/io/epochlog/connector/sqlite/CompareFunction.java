package io.epochlog.connector.sqlite;

import io.epochlog.connector.sql.ColumnMapping;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.sqlite.Function;

/**
 * The SQL function {@code NAME(first, second, columnIndex)}. It compares numbers, dates and
 * timestamps by value, where SQLite would compare their text, and strings by their UTF-8 bytes.
 */
final class CompareFunction extends Function {
  static final String NAME = "epochlog_compare";

  private final List<ColumnMapping> columns;

  CompareFunction(List<ColumnMapping> columns) {
    this.columns = columns;
  }

  @Override
  protected void xFunc() throws SQLException {
    ColumnMapping column = columns.get(value_int(2));
    String first = value_text(0);
    String second = value_text(1);
    try {
      result(
          switch (column.source().type().kind()) {
            case STRING, JSON, UUID ->
                Arrays.compareUnsigned(
                    first.getBytes(StandardCharsets.UTF_8),
                    second.getBytes(StandardCharsets.UTF_8));
            case DATE -> LocalDate.parse(first).compareTo(LocalDate.parse(second));
            case TIMESTAMP ->
                StoredVersions.parseTimestamp(first)
                    .compareTo(StoredVersions.parseTimestamp(second));
            case FLOAT32, FLOAT64 -> Double.compare(parseDouble(first), parseDouble(second));
            default -> new BigDecimal(first).compareTo(new BigDecimal(second));
          });
    } catch (NumberFormatException | DateTimeParseException e) {
      error("column %s holds no %s".formatted(column.getSqlName(), column.source().type()));
    }
  }

  /** SQLite spells infinity as Inf. */
  static double parseDouble(String text) {
    return Double.parseDouble(text.endsWith("Inf") ? text + "inity" : text);
  }
}
