package io.epochlog.jobs.query;

import io.epochlog.client.connector.SinkException;
import io.epochlog.client.query.QueryEvaluator;
import io.epochlog.client.query.SinkQuery;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.List;
import java.util.stream.Stream;

/** Refuses a constant expression that fails, as PostgreSQL does. It would fail for every row. */
final class ConstantCheck implements QueryEvaluator.OutputConsumer {
  private static final Schema SCHEMA =
      new Schema(List.of(new Column("unused", ColumnType.INT64)), List.of());

  private ConstantCheck() {}

  static void checkConstants(QueryPlan plan) {
    RowBatch rows = new RowBatch(SCHEMA);
    rows.beginRow().endRow(Operation.INSERT, 0);
    rows.setEpoch(new Epoch(1));
    QueryPlans.listExpressions(plan).stream()
        .flatMap(ConstantCheck::streamConstants)
        .distinct()
        .forEach(constant -> evaluateConstant(constant, plan, rows));
  }

  @Override
  public void acceptOutput(RowBatch output, int fromRow, int toRow) {}

  @Override
  public void rejectRow(RowBatch input, int row, String reason) {
    throw QueryErrors.createError(
        "a constant expression fails: %s", reason.replaceAll("^query: | in column unused$", ""));
  }

  /** A count takes an argument of any type. */
  private static void evaluateConstant(QueryExpression constant, QueryPlan plan, RowBatch rows) {
    ConnectorSpec.Builder sink = ConnectorSpec.newBuilder();
    sink.getQueryBuilder()
        .addAllTimeZones(plan.getTimeZonesList())
        .addColumnsBuilder()
        .setName("unused")
        .setAggregate(QueryColumn.Aggregate.COUNT)
        .setValue(constant);
    try {
      new SinkQuery(SCHEMA, sink.build()).createEvaluator().evaluateRows(rows, new ConstantCheck());
    } catch (SinkException e) {
      throw new AssertionError("a query without groups rejects rows only through its consumer", e);
    }
  }

  /** Returns the outermost calls that read no column. */
  private static Stream<QueryExpression> streamConstants(QueryExpression expression) {
    boolean isConstantCall =
        !expression.getType().isEmpty()
            && expression.getOperandsCount() > 0
            && QueryPlans.streamNodes(expression)
                .noneMatch(node -> node.getOperator() == Operator.COLUMN);
    return isConstantCall
        ? Stream.of(expression)
        : expression.getOperandsList().stream().flatMap(ConstantCheck::streamConstants);
  }
}
