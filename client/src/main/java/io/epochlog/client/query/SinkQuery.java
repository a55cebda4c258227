package io.epochlog.client.query;

import io.epochlog.client.connector.DeadLetterListener;
import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * What one sink reads of a log, and what it gets. Without a query that is every row. Thread-safe.
 */
public final class SinkQuery {
  private final Schema logSchema;
  private final ConnectorSpec sink;
  private final ColumnSelection inputColumns;
  private final Schema outputSchema;
  private volatile DeadLetterListener skipListener = (count, reason) -> {};

  /** Binds the stored query of {@code sink}, if it has one, to the log's present schema. */
  public SinkQuery(Schema logSchema, ConnectorSpec sink) {
    this.logSchema = logSchema;
    this.sink = sink;
    outputSchema = QueryPlans.getOutputSchema(logSchema, sink);
    inputColumns =
        sink.hasQuery() && !RetractionCheck.needsAllColumns(sink.getQuery())
            ? selectReadColumns(sink.getQuery(), logSchema)
            : ColumnSelection.selectAll(logSchema);
  }

  /** Returns the log columns that the evaluator needs. */
  public ColumnSelection getInputColumns() {
    return inputColumns;
  }

  public Schema getOutputSchema() {
    return outputSchema;
  }

  /** Returns whether a row that fails the query's filter becomes a delete of its key. */
  public boolean deletesFilteredKeys() {
    return sink.getQuery().hasFilter() && sink.getQuery().getDeletesFilteredKeys();
  }

  /** Returns whether the query's filter can pass one row of a key, and drop a later one. */
  public boolean maySkipLatestRowOfKey() {
    return sink.getQuery().hasFilter()
        && !deletesFilteredKeys()
        && !logSchema
            .key()
            .containsAll(listColumnNames(List.of(sink.getQuery().getFilter()), logSchema));
  }

  /**
   * Sets who is told of each evaluation that {@code failed_rows: skip} has skipped, on the thread
   * of any evaluator.
   */
  public void setSkipListener(DeadLetterListener listener) {
    skipListener = listener;
  }

  /** Creates an evaluator with scratch memory of its own. */
  public QueryEvaluator createEvaluator() {
    if (!sink.hasQuery()) {
      return (rows, consumer) -> consumer.acceptOutput(rows, 0, rows.getRowCount());
    }
    return new PlanEvaluator(
        sink.getQuery(),
        logSchema,
        inputColumns.getSchema(),
        outputSchema,
        KeyVersions.findVersionColumn(sink).map(outputSchema::findColumnIndex).orElse(-1),
        (count, reason) -> skipListener.recordLetters(count, reason));
  }

  private static ColumnSelection selectReadColumns(QueryPlan plan, Schema logSchema) {
    List<QueryExpression> expressions =
        QueryPlans.listExpressions(
            plan.toBuilder()
                .clearColumns()
                .addAllColumns(QueryPlans.listColumns(plan, logSchema))
                .build());
    return ColumnSelection.selectColumns(logSchema, listColumnNames(expressions, logSchema));
  }

  /** Returns the log columns that {@code expressions} read. */
  private static Set<String> listColumnNames(List<QueryExpression> expressions, Schema logSchema) {
    return expressions.stream()
        .flatMap(QueryPlans::streamNodes)
        .filter(node -> node.getOperator() == QueryExpression.Operator.COLUMN)
        .map(node -> logSchema.getColumn(node.getColumnIndex()).name())
        .collect(Collectors.toSet());
  }
}
