package io.epochlog.connector.sqlite;

import static java.util.stream.Collectors.joining;

import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.connector.sql.WriteMode;
import java.util.List;

/**
 * The SQL for the values that one row leaves in the table. Parameter N is the Nth column, and the
 * one after those is the row's sign.
 *
 * @param hasStoredRow true for an UPDATE, and false for an INSERT
 * @param storesUtf8 whether the collation BINARY orders strings as the log does, by their UTF-8
 *     bytes
 */
record ValueExpressions(
    List<ColumnMapping> columns, SqlSinkOptions options, boolean hasStoredRow, boolean storesUtf8) {
  String buildValue(ColumnMapping column) {
    if (column.isPreserved() && hasStoredRow) {
      return column.getSqlName();
    }
    String value = column.insertsEpochZero() ? "0" : getParameter(column);
    if (options.mode() != WriteMode.INCREMENT
        || column.bufferIndex() >= options.schema().getColumnCount()) {
      return value;
    }
    return switch (options.getMergeFunction(column.bufferIndex())) {
      case KEY, NULLABLE_KEY -> value;
      case COUNT, SUM -> buildNullableSum(column);
      case MIN -> buildChoice(column, column, "<");
      case MAX -> buildChoice(column, column, ">");
      case LAST ->
          "coalesce(iif(%s > 0, %s, NULL), %s)".formatted(getSign(), value, getStoredValue(column));
      case APPEND -> "coalesce(%s, '') || %s".formatted(getStoredValue(column), value);
      case ORDERED -> buildOrderedValue(column);
      case DERIVED ->
          options.findStatistic(column.bufferIndex()).orElseThrow().listStateIndexes().stream()
              .map(index -> buildValue(columns.get(index)))
              .collect(
                  joining(", ", StatisticFunction.NAME + "(" + column.bufferIndex() + ", ", ")"));
    };
  }

  private String buildOrderedValue(ColumnMapping column) {
    ColumnMapping order = columns.get(options.getOrderIndex(column.bufferIndex()));
    return buildChoice(column, order, ">");
  }

  private String buildNullableSum(ColumnMapping column) {
    String sum = buildSum(column);
    return options
        .findSumCounts(column)
        .map(
            counts ->
                "CASE WHEN %2$s = 0 AND %3$s <> 0 AND CAST(%1$s AS REAL) = 0 THEN NULL ELSE %1$s END"
                    .formatted(
                        sum,
                        buildCount(counts.valueCountIndex()),
                        buildCount(counts.rowCountIndex())))
        .orElse(
            "CASE WHEN %s IS NULL THEN %s ELSE %s END"
                .formatted(getParameter(column), getStoredValue(column), sum));
  }

  private String buildCount(int columnIndex) {
    return "CAST(%s AS INTEGER)".formatted(buildSum(columns.get(columnIndex)));
  }

  /** Adds null as 0. A sum that SQLite keeps an integer is exact, and needs no call into Java. */
  private String buildSum(ColumnMapping column) {
    return """
        CASE WHEN typeof(%1$s) = 'integer' AND typeof(%2$s) = 'integer'
          AND typeof(%1$s + %2$s * %3$s) = 'integer' THEN %1$s + %2$s * %3$s
        ELSE %4$s(%1$s, %2$s, %3$s, %5$d) END
        """
        .formatted(
            "coalesce(" + getStoredValue(column) + ", 0)",
            getParameter(column),
            getSign(),
            ExactAddFunction.NAME,
            columns.indexOf(column));
  }

  /** Chooses the value of {@code result} from the side that wins a comparison of {@code column}. */
  private String buildChoice(ColumnMapping result, ColumnMapping column, String operator) {
    if (!hasStoredRow) {
      return getParameter(result);
    }
    String value = getParameter(column);
    String stored = column.getSqlName();
    String comparison =
        switch (column.source().type().kind()) {
          case BYTES -> value + operator + stored;
          case STRING, JSON, UUID ->
              storesUtf8
                  ? "%s %s CAST(%s AS TEXT) COLLATE BINARY".formatted(value, operator, stored)
                  : "%s(%s, %s, %d) %s 0"
                      .formatted(
                          CompareFunction.NAME, value, stored, columns.indexOf(column), operator);
          default ->
              "iif(typeof(%1$s) = 'text' OR typeof(%3$s) = 'text', %4$s(%1$s, %3$s, %5$d) %2$s 0, %1$s %2$s %3$s)"
                  .formatted(
                      value, operator, stored, CompareFunction.NAME, columns.indexOf(column));
        };
    return "CASE WHEN %1$s IS NULL THEN %5$s WHEN %2$s IS NULL THEN %4$s WHEN %3$s THEN %4$s ELSE %5$s END"
        .formatted(value, stored, comparison, getParameter(result), result.getSqlName());
  }

  private String getStoredValue(ColumnMapping column) {
    if (hasStoredRow) {
      return column.getSqlName();
    }
    return options.startsAtZero(column) ? "0" : "NULL";
  }

  private String getParameter(ColumnMapping column) {
    return "?" + (columns.indexOf(column) + 1);
  }

  private String getSign() {
    return "?" + (columns.size() + 1);
  }
}
