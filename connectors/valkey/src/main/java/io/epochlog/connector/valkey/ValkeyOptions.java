package io.epochlog.connector.valkey;

import io.epochlog.client.connector.Aggregation;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SecretVariable;
import io.epochlog.connector.sql.KeyOrderOptions;
import io.epochlog.connector.sql.window.ExpiryRule;
import io.epochlog.connector.sql.window.WindowLayout;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.schema.Schema;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * The options of a Valkey sink.
 *
 * @param schema that of the hashes, which with windows is not the query's
 * @param aggregation absent in mode upsert
 * @param hasLockingWorkers whether the feature level excludes workers of release 0.5.0, which know
 *     neither {@link KeyLock} nor the compact {@link KeyList}
 */
record ValkeyOptions(
    Schema schema,
    List<ServerAddress> shards,
    KeySpace keySpace,
    Optional<Aggregation> aggregation,
    KeyOrderOptions keyOrder,
    Optional<String> user,
    Optional<SecretVariable> passwordVariable,
    Optional<Path> caFile,
    int maxConnections,
    boolean hasLockingWorkers,
    Optional<ExpiryRule> expiryRule) {
  /** A Lua call takes fewer than 8,000 arguments, of which HSET needs two for each field. */
  private static final int MAX_COLUMN_COUNT = 3900;

  static ValkeyOptions parseOptions(ConnectorOptions options, Schema inputSchema) {
    Optional<ExpiryRule> rule = ExpiryRule.parse(options, inputSchema);
    Optional<WindowLayout> windows = rule.flatMap(ExpiryRule::windows);
    Schema schema = windows.map(WindowLayout::storedSchema).orElse(inputSchema);
    Optional<String> mode = options.findString("mode");
    ValkeyOptions parsed =
        new ValkeyOptions(
            schema,
            parseShards(options),
            new KeySpace(options.getString("key_prefix"), schema.key().size()),
            windows.map(WindowLayout::storedAggregation).or(options::findAggregation),
            KeyOrderOptions.parse(options, schema),
            options.findString("user"),
            options.findSecretVariable("password_env"),
            options.findString("ca_file").map(_ -> options.getPath("ca_file")),
            (int) options.getLong("max_connections", 4, 1, 1024),
            options.getFeatureLevel().isAtLeast(FeatureLevel.V0_6),
            rule);
    if (parsed.shards.isEmpty()) {
      throw options.createMissingKeyError("url");
    }
    requireOption(
        parsed.aggregation.isPresent() || mode.orElse("").strip().equalsIgnoreCase("upsert"),
        "mode",
        "a valkey sink needs mode: upsert, or a query with GROUP BY");
    parsed.validateOptions();
    return parsed;
  }

  static List<ServerAddress> parseShards(ConnectorOptions options) {
    return options.getList("url").stream().map(ServerAddress::parseUrl).toList();
  }

  /** Returns the indexes of the columns outside the key. The internal counts are the last. */
  int[] listValueIndexes() {
    return IntStream.range(0, schema.getColumnCount())
        .filter(index -> !schema.key().contains(schema.getColumn(index).name()))
        .toArray();
  }

  boolean isInternal(int columnIndex) {
    return aggregation.isPresent() && aggregation.get().columns().get(columnIndex).isInternal();
  }

  List<String> listCountNames() {
    return Arrays.stream(listValueIndexes())
        .filter(this::isInternal)
        .mapToObj(index -> schema.getColumn(index).name())
        .toList();
  }

  /** Returns the name of the hash that holds each group's internal counts. */
  String formatCountsKey() {
    return CountLayouts.formatCountsKey(keySpace, listCountNames());
  }

  private void validateOptions() {
    String prefix = keySpace.prefix();
    requireOption(
        !prefix.startsWith(KeySpace.RESERVED_PREFIX)
            && !(prefix + ":").equals(KeySpace.RESERVED_PREFIX)
            && !prefix.isEmpty()
            && !prefix.contains("\\")
            && (schema.key().size() == 1 || !KeySpace.RESERVED_PREFIX.startsWith(prefix)),
        "key_prefix",
        "key_prefix \"%s\" must not be empty, contain a backslash, or overlap the reserved prefix %s"
            .formatted(prefix, KeySpace.RESERVED_PREFIX));
    requireOption(!schema.key().isEmpty(), "mode", "mode upsert requires schema.key");
    requireOption(
        listValueIndexes().length > 0,
        aggregation.isPresent() ? ConnectorOptions.QUERY_KEY : "mode",
        "a valkey sink needs a column outside the key, because a hash cannot be empty");
    requireOption(
        schema.getColumnCount() <= MAX_COLUMN_COUNT,
        "type",
        "the schema has %d columns; a valkey sink takes at most %d"
            .formatted(schema.getColumnCount(), MAX_COLUMN_COUNT));
    requireOption(
        Set.copyOf(shards).size() == shards.size(), "url", "url lists a shard twice: " + shards);
    requireOption(
        aggregation.isEmpty() || !keyOrder.hasVersion(),
        "version_column",
        "version_column requires mode upsert");
    requireOption(
        caFile.isEmpty() || shards.stream().allMatch(ServerAddress::usesTls),
        "ca_file",
        "ca_file requires each url to start with rediss://");
  }

  private static void requireOption(boolean isValid, String key, String message) {
    if (!isValid) {
      throw new InvalidOptionException(key, message);
    }
  }
}
