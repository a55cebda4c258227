package io.epochlog.simulation.model;

import io.epochlog.rpc.proto.QueryColumn.Aggregate;
import io.epochlog.rpc.proto.QueryExpression;
import io.epochlog.rpc.proto.QueryExpression.Operator;
import io.epochlog.rpc.proto.QueryGrouping.RetractionPolicy;
import io.epochlog.rpc.proto.QueryPlan;
import java.util.List;

/** The query of a sink. Its output starts with the job's first columns, in their order. */
public enum SimulatedQuery {
  NONE,
  /** {@code SELECT * FROM log WHERE amount > 0}. */
  FILTERED,
  /** {@code SELECT sum(id), last(padding), key, sum(amount)} with that filter, grouped by key. */
  GROUPED;

  /** Returns whether {@code row} passes the filter, as half of all rows do. */
  public boolean selectsRow(SourceRow row) {
    return this == NONE || row.getAmount() > 0;
  }

  QueryPlan createPlan() {
    QueryPlan.Builder plan = QueryPlan.newBuilder().setText(name()).addKey("key");
    List<String> names = List.of("id", "padding", "key", "amount");
    List<Aggregate> aggregates =
        List.of(Aggregate.SUM, Aggregate.LAST, Aggregate.NONE, Aggregate.SUM);
    for (int index = 0; index < names.size(); index++) {
      plan.addColumnsBuilder()
          .setName(names.get(index))
          .setValue(QueryExpression.newBuilder().setColumnIndex(index))
          .setAggregate(this == GROUPED ? aggregates.get(index) : Aggregate.NONE);
    }
    plan.getFilterBuilder()
        .setOperator(Operator.GREATER)
        .addOperands(QueryExpression.newBuilder().setColumnIndex(SourceRow.AMOUNT_COLUMN))
        .addOperands(QueryExpression.newBuilder().setOperator(Operator.CONSTANT).setNumber("0"));
    if (this == GROUPED) {
      plan.getGroupingBuilder()
          .setAcceptsRetractions(true)
          .setRetractionPolicy(RetractionPolicy.TRUST);
    } else {
      plan.setFirstAddedColumn(names.size());
    }
    return plan.build();
  }
}
