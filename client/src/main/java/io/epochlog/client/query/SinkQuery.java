package io.epochlog.client.query;

import io.epochlog.core.schema.ColumnSelection;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** What one sink reads of a log, and what it gets. Without a query that is every row. Immutable. */
public final class SinkQuery {
  private final Schema logSchema;
  private final ConnectorSpec sink;
  private final ColumnSelection inputColumns;
  private final Schema outputSchema;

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
            .containsAll(
                listColumnNames(new ArrayDeque<>(List.of(sink.getQuery().getFilter())), logSchema));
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
        KeyVersions.findVersionColumn(sink).map(outputSchema::findColumnIndex).orElse(-1));
  }

  private static ColumnSelection selectReadColumns(QueryPlan plan, Schema logSchema) {
    Deque<QueryExpression> pending = new ArrayDeque<>();
    if (plan.hasFilter()) {
      pending.add(plan.getFilter());
    }
    for (QueryColumn column : QueryPlans.listColumns(plan, logSchema)) {
      if (column.hasValue()) {
        pending.add(column.getValue());
      }
      if (column.hasFilter()) {
        pending.add(column.getFilter());
      }
    }
    return ColumnSelection.selectColumns(logSchema, listColumnNames(pending, logSchema));
  }

  /** Empties {@code pending}, and returns the log columns that its expressions read. */
  private static Set<String> listColumnNames(Deque<QueryExpression> pending, Schema logSchema) {
    Set<String> names = new HashSet<>();
    while (!pending.isEmpty()) {
      QueryExpression expression = pending.remove();
      if (expression.getOperator() == QueryExpression.Operator.COLUMN) {
        names.add(logSchema.getColumn(expression.getColumnIndex()).name());
      }
      pending.addAll(expression.getOperandsList());
    }
    return names;
  }
}
