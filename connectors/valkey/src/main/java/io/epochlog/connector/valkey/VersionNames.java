package io.epochlog.connector.valkey;

import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.core.schema.Schema;
import io.epochlog.rpc.KeyVersions;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.rpc.Schemas;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.QueryExpression;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the names under which a sink and its predecessors have stored one column as the version.
 */
final class VersionNames {
  private VersionNames() {}

  /** Returns the sink's own name and then the others, newest first, or none without the option. */
  static List<String> listNames(ValkeyOptions options, SinkClaim claim) {
    if (!options.keyOrder().hasVersion()) {
      return List.of();
    }
    String ownName = options.schema().getColumn(options.keyOrder().versionIndex()).name();
    OwnershipContext context = claim.ownershipContext().orElse(null);
    if (context == null) {
      return List.of(ownName);
    }
    Schema logSchema = Schemas.fromMessage(context.job().getSchema());
    Optional<QueryExpression> value =
        QueryPlans.findValue(logSchema, context.sink().getConnector(), ownName);
    Set<String> names = new LinkedHashSet<>(List.of(ownName));
    for (PredecessorSink predecessor : claim.predecessors()) {
      ConnectorSpec sink = predecessor.options().toSpec();
      // The query of another job refers to the columns of its own log.
      if (value.isPresent()
          && predecessor.kind().isSameJob()
          && predecessor
              .options()
              .getString("key_prefix", "")
              .equals(options.keySpace().prefix())) {
        KeyVersions.findVersionColumn(sink)
            .filter(name -> QueryPlans.findValue(logSchema, sink, name).equals(value))
            .ifPresent(names::add);
      }
    }
    return List.copyOf(names);
  }
}
