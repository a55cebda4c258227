package io.epochlog.connector.valkey;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.rpc.proto.JobRecord;
import io.epochlog.rpc.proto.QueryColumn;
import io.epochlog.rpc.proto.TargetRecord;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import redis.clients.jedis.Jedis;

/**
 * The hashes with the internal counts of a key space. Each list of counts has its own hash, so a
 * sink with another query adds to another one. A group's count is the sum over all these hashes,
 * which {@code commit.lua} finds in a registry.
 */
final class CountLayouts {
  private CountLayouts() {}

  /** Returns the name of the hash that has the count names of each hash of counts. */
  static String formatRegistryKey(KeySpace keySpace) {
    return keySpace.formatMetadataKey("count-layouts", Integer.toString(keySpace.keyColumnCount()));
  }

  static String formatCountsKey(KeySpace keySpace, List<String> countNames) {
    return keySpace.formatMetadataKey("counts", String.join(",", countNames));
  }

  /** Includes the hashes of other writers, because release 0.4.0 has registered none. */
  static void registerLayouts(Jedis client, ValkeyOptions options) throws IOException {
    if (!options.listCountNames().isEmpty()) {
      byte[] registryKey = formatRegistryKey(options.keySpace()).getBytes(UTF_8);
      readLayouts(client, options)
          .forEach(
              (key, names) ->
                  client.hset(registryKey, key.getBytes(UTF_8), CommitScript.packValues(names)));
    }
  }

  /** Returns the count names of the sink and of the recorded writers, by their hash's name. */
  static Map<String, List<String>> readLayouts(Jedis client, ValkeyOptions options)
      throws IOException {
    KeySpace keySpace = options.keySpace();
    Map<String, List<String>> namesByKey = new HashMap<>();
    namesByKey.put(options.formatCountsKey(), options.listCountNames());
    for (RecordedWriter writer : RecordedWriter.readWriters(client, keySpace)) {
      Optional<JobRecord> input =
          writer.getKeySpace().equals(keySpace) ? writer.readInput(client) : Optional.empty();
      for (TargetRecord target : input.map(JobRecord::getTargetsList).orElse(List.of())) {
        List<String> names =
            target.getSpec().getConnector().getQuery().getColumnsList().stream()
                .filter(QueryColumn::getInternal)
                .map(QueryColumn::getName)
                .toList();
        namesByKey.put(formatCountsKey(keySpace, names), names);
      }
    }
    namesByKey.values().removeIf(List::isEmpty);
    return namesByKey;
  }
}
