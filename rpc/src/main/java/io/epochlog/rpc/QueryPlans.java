package io.epochlog.rpc;

import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Derives the properties of a sink's rows from its stored query. */
public final class QueryPlans {
  /** The type of an intermediate number, whose precision and scale vary by row. */
  public static final String NUMERIC_TYPE = "numeric";

  private QueryPlans() {}

  /** Returns the schema of the rows that {@code sink} of {@code job} gets. */
  public static Schema getOutputSchema(JobSpec job, ConnectorSpec sink) {
    return getOutputSchema(Schemas.fromMessage(job.getSchema()), sink);
  }

  /** Returns the schema of the rows that {@code sink} gets: {@code logSchema} without a query. */
  public static Schema getOutputSchema(Schema logSchema, ConnectorSpec sink) {
    if (!sink.hasQuery()) {
      return logSchema;
    }
    return new Schema(
        listColumns(sink.getQuery(), logSchema).stream()
            .map(column -> new Column(column.getName(), getOutputType(column, logSchema)))
            .toList(),
        sink.getQuery().getKeyList());
  }

  /** Returns the output columns, with those that {@code SELECT *} has gained since the planning. */
  public static List<QueryColumn> listColumns(QueryPlan plan, Schema logSchema) {
    List<QueryColumn> columns = new ArrayList<>(plan.getColumnsList());
    if (plan.getFirstAddedColumn() > 0) {
      for (int index = plan.getFirstAddedColumn(); index < logSchema.getColumnCount(); index++) {
        columns.add(selectColumn(logSchema, index));
      }
    }
    return columns;
  }

  /** Returns the names of the columns of GROUP BY, which exclude the bucket of a window. */
  public static List<String> listGroupKey(QueryPlan plan) {
    int bucketColumnCount = plan.getGrouping().getWindowsCount() > 0 ? 1 : 0;
    return plan.getKeyList().subList(0, plan.getKeyCount() - bucketColumnCount);
  }

  /** Returns the output column that copies the log column at {@code columnIndex}. */
  public static QueryColumn selectColumn(Schema logSchema, int columnIndex) {
    return QueryColumn.newBuilder()
        .setName(logSchema.getColumn(columnIndex).name())
        .setValue(QueryExpression.newBuilder().setColumnIndex(columnIndex))
        .build();
  }

  /** Returns the expression of the output column {@code name} of {@code sink}, if it has one. */
  public static Optional<QueryExpression> findValue(
      Schema logSchema, ConnectorSpec sink, String name) {
    int index = getOutputSchema(logSchema, sink).findColumnIndex(name);
    if (index < 0) {
      return Optional.empty();
    }
    QueryColumn column =
        sink.hasQuery()
            ? listColumns(sink.getQuery(), logSchema).get(index)
            : selectColumn(logSchema, index);
    return Optional.of(column.getValue());
  }

  /** Returns the type of {@code value}, which is no condition and has no {@link #NUMERIC_TYPE}. */
  public static ColumnType getType(QueryExpression value, Schema logSchema) {
    if (value.getOperator() == QueryExpression.Operator.COLUMN) {
      return logSchema.getColumn(value.getColumnIndex()).type();
    }
    return value.getType().isEmpty() ? ColumnType.TIMESTAMP : ColumnType.parse(value.getType());
  }

  /** Returns {@code expression} and all that it contains. */
  public static Stream<QueryExpression> streamNodes(QueryExpression expression) {
    return Streams.stream(
        Traverser.forTree(QueryExpression::getOperandsList).depthFirstPreOrder(expression));
  }

  /** Returns the filter of {@code plan}, and the values and filters of its planned columns. */
  public static List<QueryExpression> listExpressions(QueryPlan plan) {
    List<QueryExpression> expressions = new ArrayList<>();
    if (plan.hasFilter()) {
      expressions.add(plan.getFilter());
    }
    for (QueryColumn column : plan.getColumnsList()) {
      if (column.hasValue()) {
        expressions.add(column.getValue());
      }
      if (column.hasFilter()) {
        expressions.add(column.getFilter());
      }
    }
    return expressions;
  }

  /** Returns whether {@code expression} has an operator that needs feature level 0.6. */
  public static boolean hasFunctions(QueryExpression expression) {
    return streamNodes(expression).anyMatch(node -> !node.getType().isEmpty());
  }

  /** Names the part of {@code plan} that needs feature level 0.6, if it has one. */
  public static Optional<String> findLevel06Feature(QueryPlan plan) {
    if (plan.getSkipsFailedRows()) {
      return Optional.of("failed_rows: skip");
    }
    if (plan.getColumnsList().stream().anyMatch(column -> column.getStateIndexesCount() > 0)) {
      return Optional.of("an average, a variance or an aggregate with ORDER BY");
    }
    return listExpressions(plan).stream().anyMatch(QueryPlans::hasFunctions)
        ? Optional.of("an expression in a query")
        : Optional.empty();
  }

  /** Returns whether {@code sink} gets the columns that are added to its log. */
  public static boolean selectsAddedColumns(ConnectorSpec sink) {
    return !sink.hasQuery() || sink.getQuery().getFirstAddedColumn() > 0;
  }

  /** Returns how many of the last output columns were added to the log after the submission. */
  public static int countAddedColumns(JobSpec job, ConnectorSpec sink) {
    int firstAddedIndex =
        sink.hasQuery() ? sink.getQuery().getFirstAddedColumn() : job.getInitialColumnCount();
    return firstAddedIndex == 0 ? 0 : job.getSchema().getColumnsCount() - firstAddedIndex;
  }

  /**
   * Returns the output indexes of a query's columns whose value is from a later column of the log.
   */
  public static BitSet findAddedValues(JobSpec job, ConnectorSpec sink) {
    BitSet indexes = new BitSet();
    if (sink.hasQuery() && job.getInitialColumnCount() > 0) {
      List<QueryColumn> columns =
          listColumns(sink.getQuery(), Schemas.fromMessage(job.getSchema()));
      for (int index = 0; index < columns.size(); index++) {
        indexes.set(
            index,
            streamNodes(columns.get(index).getValue())
                .anyMatch(node -> node.getColumnIndex() >= job.getInitialColumnCount()));
      }
    }
    return indexes;
  }

  /**
   * Returns whether two sinks of {@code job} have no query, or queries that differ only in their
   * spelling, their policies and the version of their time zones.
   */
  public static boolean haveSameQuery(JobSpec job, ConnectorSpec first, ConnectorSpec second) {
    if (!first.hasQuery() || !second.hasQuery()) {
      return first.hasQuery() == second.hasQuery();
    }
    Schema logSchema = Schemas.fromMessage(job.getSchema());
    return normalizePlan(first.getQuery(), logSchema)
        .equals(normalizePlan(second.getQuery(), logSchema));
  }

  /**
   * Returns {@code next} with the columns and time zones as they were first planned, or nothing if
   * its query differs.
   */
  public static Optional<SinkSpec> continueQuery(JobSpec job, SinkSpec current, SinkSpec next) {
    if (!haveSameQuery(job, current.getConnector(), next.getConnector())) {
      return Optional.empty();
    }
    SinkSpec.Builder continued = next.toBuilder();
    if (next.getConnector().hasQuery()) {
      QueryPlan stored = current.getConnector().getQuery();
      continued
          .getConnectorBuilder()
          .getQueryBuilder()
          .clearColumns()
          .addAllColumns(stored.getColumnsList())
          .clearTimeZones()
          .addAllTimeZones(stored.getTimeZonesList())
          .setFirstAddedColumn(stored.getFirstAddedColumn());
    }
    return Optional.of(continued.build());
  }

  /** Returns the error message for an update that would change a sink's query. */
  public static String describeChange(SinkSpec current, SinkSpec next) {
    String sinkName = current.getName();
    if (GroupSharding.isEnabled(current) != GroupSharding.isEnabled(next)) {
      return "sink %1$s cannot change its shard_by, because its progress would have another meaning; pause the job, and use sink add --replace %1$s"
          .formatted(sinkName);
    }
    return "sink %1$s cannot change its query, because its table would mix two meanings; use sink add --replace %1$s, or add a sink with another table"
        .formatted(sinkName);
  }

  private static ColumnType getOutputType(QueryColumn column, Schema logSchema) {
    return switch (column.getAggregate()) {
      case COUNT -> ColumnType.INT64;
      case AVG, VAR_POP, VAR_SAMP, STDDEV_POP, STDDEV_SAMP -> ColumnType.FLOAT64;
      default -> getType(column.getValue(), logSchema);
    };
  }

  private static QueryPlan normalizePlan(QueryPlan plan, Schema logSchema) {
    List<QueryColumn> columns = listColumns(plan, logSchema);
    if (plan.getFirstAddedColumn() > 0) {
      // A later planning has the added columns at the position of the asterisk.
      columns.sort(Comparator.comparing(QueryColumn::getName));
    }
    QueryPlan.Builder normalized =
        plan.toBuilder()
            .clearText()
            .clearTimeZones()
            .clearSkipsFailedRows()
            .clearColumns()
            .addAllColumns(columns)
            .setFirstAddedColumn(Integer.signum(plan.getFirstAddedColumn()))
            .clearDeletesFilteredKeys();
    if (plan.hasGrouping()) {
      normalized.getGroupingBuilder().clearRetractionPolicy();
    }
    return normalized.build();
  }
}
