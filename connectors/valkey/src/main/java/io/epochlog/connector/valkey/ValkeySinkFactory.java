package io.epochlog.connector.valkey;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Locations;
import io.epochlog.client.connector.SinkFactory;
import io.epochlog.core.schema.Schema;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The sink type {@code valkey}, which also writes to Redis. */
public final class ValkeySinkFactory implements SinkFactory {
  @Override
  public boolean canShardByGroupKey() {
    return true;
  }

  @Override
  public String getType() {
    return "valkey";
  }

  @Override
  public ValkeySink createSink(ConnectorOptions options, Schema schema) {
    return new ValkeySink(ValkeyOptions.parseOptions(options, schema));
  }

  @Override
  public Set<String> identifyTargets(ConnectorOptions options, Schema schema) {
    return identifyShardTargets(options, schema).stream()
        .flatMap(Set::stream)
        .collect(Collectors.toSet());
  }

  @Override
  public List<Set<String>> identifyShardTargets(ConnectorOptions options, Schema schema) {
    ValkeyOptions parsed = ValkeyOptions.parseOptions(options, schema);
    String pattern = parsed.keySpace().prefix() + "*" + ":*".repeat(schema.key().size() - 1);
    return parsed.shards().stream()
        .map(
            shard ->
                Locations.resolveHost(shard.host()).stream()
                    .map(
                        host ->
                            "keys %s at %s:%d/%d"
                                .formatted(pattern, host, shard.port(), shard.database()))
                    .collect(Collectors.toSet()))
        .toList();
  }
}
