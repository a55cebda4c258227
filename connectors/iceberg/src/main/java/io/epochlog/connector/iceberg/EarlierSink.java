package io.epochlog.connector.iceberg;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.Schemas;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * An ended sink of the same job, which may have written the table.
 *
 * @param sameColumnNames the present sink's columns that it filled from the same values of the log
 */
record EarlierSink(PropertyKeys keys, ReplacementKind kind, Set<String> sameColumnNames) {
  /** Returns the earlier sinks of a claim whose rows have {@code schema}, newest first. */
  static List<EarlierSink> listSinks(SinkClaim claim, Schema schema) {
    return claim.predecessors().stream()
        .filter(former -> former.kind().isSameJob())
        .map(
            former ->
                new EarlierSink(
                    new PropertyKeys(former.sinkId()),
                    former.kind(),
                    schema.columns().stream()
                        .map(Column::name)
                        .filter(name -> hasSameValue(claim, former, name))
                        .collect(Collectors.toUnmodifiableSet())))
        .toList();
  }

  private static boolean hasSameValue(SinkClaim claim, PredecessorSink former, String name) {
    return claim
        .ownershipContext()
        .map(
            context -> {
              Schema logSchema = Schemas.fromMessage(context.job().getSchema());
              return QueryPlans.findValue(logSchema, context.sink().getConnector(), name)
                  .equals(QueryPlans.findValue(logSchema, former.options().toSpec(), name));
            })
        .orElse(true);
  }
}
