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
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Finds the names under which a sink and its predecessors have stored one column as the version.
 */
final class VersionNames {
  /**
   * A field that has the version in the hashes of some sink.
   *
   * @param isReused whether it has another column in the hashes of another sink
   */
  record Name(String field, boolean isReused) {}

  private VersionNames() {}

  /** Returns the sink's own name and then the others, newest first, or none without the option. */
  static List<Name> listNames(ValkeyOptions options, SinkClaim claim) {
    if (!options.keyOrder().hasVersion()) {
      return List.of();
    }
    String ownName = options.schema().getColumn(options.keyOrder().versionIndex()).name();
    OwnershipContext context = claim.ownershipContext().orElse(null);
    if (context == null) {
      return List.of(new Name(ownName, false));
    }
    Schema logSchema = Schemas.fromMessage(context.job().getSchema());
    Optional<QueryExpression> value =
        QueryPlans.findValue(logSchema, context.sink().getConnector(), ownName);
    // The query of another job refers to the columns of its own log.
    List<ConnectorSpec> sinks = new ArrayList<>(List.of(context.sink().getConnector()));
    claim.predecessors().stream()
        .filter(sink -> sink.kind().isSameJob())
        .map(PredecessorSink::options)
        .filter(sink -> sink.getString("key_prefix", "").equals(options.keySpace().prefix()))
        .forEach(sink -> sinks.add(sink.toSpec()));
    Set<String> names = new LinkedHashSet<>(List.of(ownName));
    List<ConnectorSpec> versionedSinks = new ArrayList<>();
    for (ConnectorSpec sink : sinks) {
      Optional<String> name = KeyVersions.findVersionColumn(sink);
      if (value.isPresent()
          && name.flatMap(field -> QueryPlans.findValue(logSchema, sink, field)).equals(value)) {
        names.add(name.orElseThrow());
        versionedSinks.add(sink);
      }
    }
    List<Name> result = new ArrayList<>();
    for (String name : names) {
      // Unless the version was renamed, it continues any column that had its name.
      boolean isReused =
          (name.equals(ownName) ? versionedSinks : sinks)
              .stream()
                  .map(sink -> QueryPlans.findValue(logSchema, sink, name))
                  .anyMatch(other -> other.isPresent() && !other.equals(value));
      result.add(new Name(name, isReused));
    }
    return result;
  }
}
