package io.epochlog.connector.postgres.write;

import static io.epochlog.connector.postgres.copy.StagingTable.IS_RETRACTION;
import static io.epochlog.connector.postgres.copy.StagingTable.ROW_INDEX;
import static java.util.stream.Collectors.joining;

import io.epochlog.client.connector.Aggregation.SumCounts;
import io.epochlog.client.connector.MergeFunction;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.postgres.copy.PostgresType;
import io.epochlog.connector.sql.ColumnMapping;
import io.epochlog.connector.sql.SqlSinkOptions;
import io.epochlog.core.schema.ColumnType.Kind;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * The SQL expressions that reduce partial aggregates, and merge them into stored rows.
 *
 * @param storesUtf8 whether the collation C orders strings as the log does, by their UTF-8 bytes
 */
public record MergeExpressions(KeyedTarget target, SqlSinkOptions options, boolean storesUtf8) {
  /** Throws {@code REJECTED} if merging {@code column} in {@code type} would be inexact. */
  public static void verifyType(ColumnMapping column, PostgresType type, SqlSinkOptions options)
      throws SinkException {
    String problem = null;
    if (options.isSummed(column.bufferIndex()) && !type.isExactNumber()) {
      problem = "cannot hold exact sums; use numeric";
    } else if (options.isExtremum(column.bufferIndex())
        && !type.keepsOrder(column.source().type())) {
      problem =
          "does not order its values as min and max of %s do; change its type to %s"
              .formatted(column.source().type(), PostgresType.getName(column.source().type()));
    }
    if (problem != null) {
      throw new SinkException(
          SinkException.Kind.REJECTED,
          "column %s has type %s, which %s"
              .formatted(column.getSqlName(), column.target().typeName(), problem),
          null);
    }
  }

  /** Returns the select list that reduces the staged rows of a group to one partial aggregate. */
  String buildReductions(boolean hasRetractions) {
    return target.columns().stream()
        .map(column -> buildReduction(column, hasRetractions) + " AS " + column.getSqlName())
        .collect(joining(", "));
  }

  /**
   * Returns the select list of a new group, given its partial aggregate {@code epochlog_change}.
   */
  String buildInitialValues() {
    return target.columns().stream().map(this::buildInitialValue).collect(joining(", "));
  }

  /** Returns the SET list that merges the row {@code source} into the row {@code target}. */
  String buildAssignments(String source) {
    List<ColumnMapping> valueColumns = target.listValueColumns();
    return (valueColumns.isEmpty() ? target.keyColumns() : valueColumns)
        .stream()
            .map(column -> column.getSqlName() + " = " + buildMergedValue(column, source))
            .collect(joining(", "));
  }

  private String buildReduction(ColumnMapping column, boolean hasRetractions) {
    String name = column.getSqlName();
    return switch (options.getMergeFunction(column.bufferIndex())) {
      case KEY, NULLABLE_KEY -> name;
      case COUNT, SUM ->
          hasRetractions
              ? "sum(CASE WHEN %2$s THEN -%1$s::numeric ELSE %1$s END)"
                  .formatted(name, IS_RETRACTION)
              : "sum(" + name + ")";
      case MIN -> buildExtremum(column, "min", "ASC");
      case MAX -> buildExtremum(column, "max", "DESC");
      case LAST -> {
        boolean isMetadata = column.bufferIndex() >= options.schema().getColumnCount();
        yield buildLastValue(
            column, ROW_INDEX, hasRetractions && !isMetadata ? " AND NOT " + IS_RETRACTION : "");
      }
      case ORDERED -> buildLastValue(column, buildOrder(column, ""), "");
      case APPEND -> "string_agg(%s, '')".formatted(name);
      case DERIVED -> "NULL::" + target.getType(column).sqlName();
    };
  }

  private String buildLastValue(ColumnMapping column, String order, String extraFilter) {
    PostgresType type = target.getType(column);
    // array_agg would join arrays into one of a further dimension.
    boolean isArray = type.isArray() || type.receiveFunction().matches("(int2|oid)vectorrecv");
    String value =
        buildFirstValue(
            column.getSqlName() + (isArray ? "::text" : ""), order + " DESC", extraFilter);
    return isArray ? value + "::" + type.sqlName() : value;
  }

  /** Returns the comparable order of the ordered value {@code column} in the row {@code prefix}. */
  private String buildOrder(ColumnMapping column, String prefix) {
    ColumnMapping order = target.columns().get(options.getOrderIndex(column.bufferIndex()));
    String text = prefix + order.getSqlName();
    return storesUtf8 ? text + getCollateClause(order) : buildUtf8Bytes(text);
  }

  /** {@code buildState} returns the new value of a column. */
  private String buildStatistic(ColumnMapping column, Function<ColumnMapping, String> buildState) {
    return StatisticSql.buildValue(
        options.findStatistic(column.bufferIndex()).orElseThrow(),
        index -> buildState.apply(target.columns().get(index)));
  }

  private String buildExtremum(ColumnMapping column, String function, String direction) {
    if (needsUtf8Order(column)) {
      return buildFirstValue(
          column.getSqlName(), buildUtf8Bytes(column.getSqlName()) + " " + direction, "");
    }
    String value = column.getSqlName() + getCollateClause(column);
    return switch (column.source().type().kind()) {
      // The server has no min or max of these types.
      case BOOLEAN, BYTES, UUID ->
          buildFirstValue(column.getSqlName(), value + " " + direction, "");
      default -> function + "(" + value + ")";
    };
  }

  /** IS NOT NULL would be false for a composite value with a null field. */
  private static String buildFirstValue(String name, String order, String extraFilter) {
    return "(array_agg(%1$s ORDER BY %2$s) FILTER (WHERE num_nulls(%1$s) = 0%3$s))[1]"
        .formatted(name, order, extraFilter);
  }

  private String buildInitialValue(ColumnMapping column) {
    if (column.insertsEpochZero()) {
      return "0";
    }
    if (options.getMergeFunction(column.bufferIndex()) == MergeFunction.DERIVED) {
      return buildStatistic(column, this::buildInitialValue);
    }
    Function<ColumnMapping, String> buildSum =
        summed -> "coalesce(epochlog_change.%s, 0)".formatted(summed.getSqlName());
    return buildCountedSum(column, buildSum)
        .orElse(
            options.startsAtZero(column)
                ? buildSum.apply(column)
                : "epochlog_change." + column.getSqlName());
  }

  private String buildMergedValue(ColumnMapping column, String source) {
    String stored = "target." + column.getSqlName();
    String partial = source + "." + column.getSqlName();
    MergeFunction function = options.getMergeFunction(column.bufferIndex());
    return switch (function) {
      case KEY, NULLABLE_KEY -> stored;
      case COUNT, SUM ->
          buildCountedSum(
                  column,
                  summed ->
                      "coalesce(target.%1$s, 0) + coalesce(%2$s.%1$s, 0)"
                          .formatted(summed.getSqlName(), source))
              .orElse("coalesce(%1$s + %2$s, %2$s, %1$s)".formatted(stored, partial));
      case MIN, MAX -> mergeExtremum(column, stored, partial, function == MergeFunction.MIN);
      case LAST -> column.isPreserved() ? stored : "coalesce(%s, %s)".formatted(partial, stored);
      case ORDERED ->
          "CASE WHEN coalesce(%1$s > %2$s, %1$s IS NOT NULL) THEN %3$s ELSE %4$s END"
              .formatted(
                  buildOrder(column, source + "."), buildOrder(column, "target."), partial, stored);
      case APPEND -> "coalesce(%s, '') || %s".formatted(stored, partial);
      case DERIVED -> buildStatistic(column, state -> buildMergedValue(state, source));
    };
  }

  private String mergeExtremum(
      ColumnMapping column, String stored, String partial, boolean isMinimum) {
    return needsUtf8Order(column)
        ? "CASE WHEN %s %s %s THEN %s ELSE coalesce(%s, %4$s) END"
            .formatted(
                buildUtf8Bytes(partial),
                isMinimum ? "<" : ">",
                buildUtf8Bytes(stored),
                partial,
                stored)
        : "%s(%s, %s%s)"
            .formatted(isMinimum ? "least" : "greatest", stored, partial, getCollateClause(column));
  }

  private boolean needsUtf8Order(ColumnMapping column) {
    return !storesUtf8 && column.source().type().kind() == Kind.STRING;
  }

  private static String buildUtf8Bytes(String text) {
    return "convert_to(" + text + ", 'UTF8')";
  }

  /** Implements {@link SumCounts}. {@code buildSum} returns the new value of an additive column. */
  private Optional<String> buildCountedSum(
      ColumnMapping column, Function<ColumnMapping, String> buildSum) {
    return options
        .findSumCounts(column)
        .map(
            counts ->
                "CASE WHEN %1$s = 0 AND %2$s = 0 AND %3$s <> 0 THEN NULL ELSE %1$s END"
                    .formatted(
                        buildSum.apply(column),
                        buildSum.apply(target.columns().get(counts.valueCountIndex())),
                        buildSum.apply(target.columns().get(counts.rowCountIndex()))));
  }

  private static String getCollateClause(ColumnMapping column) {
    return column.source().type().kind() == Kind.STRING ? " COLLATE pg_catalog.\"C\"" : "";
  }
}
