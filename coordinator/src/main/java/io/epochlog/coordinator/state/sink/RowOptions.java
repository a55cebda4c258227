package io.epochlog.coordinator.state.sink;

import com.google.common.collect.Sets;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The options that decide where a sink writes a row and what effect it has. All others, such as the
 * address and the credentials, are always taken from the present spec.
 */
final class RowOptions {
  private static final Set<String> TARGET_KEYS = Set.of("table", "topic", "key_prefix");
  private static final Set<String> ROW_KEYS =
      Sets.union(TARGET_KEYS, Set.of("mode", "column_names", "version_column"));

  /** Connectors accept these only together with certain values of {@link #ROW_KEYS}. */
  private static final Set<String> DEPENDENT_KEYS =
      Set.of("combine", "deleted_keys", "normalized_keys", "unordered_rows");

  private RowOptions() {}

  static boolean haveSameTarget(SinkSpec first, SinkSpec second) {
    return selectOptions(first, TARGET_KEYS).equals(selectOptions(second, TARGET_KEYS));
  }

  static boolean haveSameOption(SinkSpec first, SinkSpec second, String key) {
    return selectOptions(first, Set.of(key)).equals(selectOptions(second, Set.of(key)));
  }

  static boolean haveSameEffect(SinkSpec first, SinkSpec second) {
    return selectOptions(first, ROW_KEYS).equals(selectOptions(second, ROW_KEYS))
        && first.getConnector().getQuery().getDeletesFilteredKeys()
            == second.getConnector().getQuery().getDeletesFilteredKeys();
  }

  /** Returns {@code spec} with the table of {@code source}. */
  static SinkSpec copyTarget(SinkSpec spec, SinkSpec source) {
    return spec.toBuilder().setConnector(copyOptions(spec, source, TARGET_KEYS)).build();
  }

  /** Returns {@code present} with the row options and the query of {@code former}. */
  static SinkSpec restoreOptions(SinkSpec present, SinkSpec former) {
    ConnectorSpec.Builder connector =
        haveSameEffect(present, former)
            ? present.getConnector().toBuilder()
            : copyOptions(present, former, Sets.union(ROW_KEYS, DEPENDENT_KEYS));
    if (former.getConnector().hasQuery()) {
      // A successor's plan may name columns that were added later.
      connector.setQuery(former.getConnector().getQuery());
    }
    return present.toBuilder()
        .setConnector(connector)
        .clearInputRequirements()
        .addAllInputRequirements(former.getInputRequirementsList())
        .build();
  }

  private static ConnectorSpec.Builder copyOptions(
      SinkSpec spec, SinkSpec source, Set<String> keys) {
    ConnectorSpec.Builder connector = spec.getConnector().toBuilder().clearOptions();
    spec.getConnector().getOptionsList().stream()
        .filter(option -> !hasKey(option, keys))
        .forEach(connector::addOptions);
    source.getConnector().getOptionsList().stream()
        .filter(option -> hasKey(option, keys))
        .forEach(connector::addOptions);
    return connector;
  }

  private static Set<ConnectorOption> selectOptions(SinkSpec spec, Set<String> keys) {
    return spec.getConnector().getOptionsList().stream()
        .filter(option -> hasKey(option, keys))
        .collect(Collectors.toSet());
  }

  /** The entries of a mapping have keys such as {@code column_names.xmin}. */
  private static boolean hasKey(ConnectorOption option, Set<String> keys) {
    return keys.stream()
        .anyMatch(key -> option.getKey().equals(key) || option.getKey().startsWith(key + "."));
  }
}
