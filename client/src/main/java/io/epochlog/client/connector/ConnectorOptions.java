package io.epochlog.client.connector;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.text.Quantities;
import io.epochlog.core.text.Suggestions;
import io.epochlog.rpc.VariableOption;
import io.epochlog.rpc.proto.ConnectorOption;
import io.epochlog.rpc.proto.ConnectorSpec;
import io.epochlog.rpc.proto.QueryPlan;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The options of a source or sink. Getters throw {@link InvalidOptionException} for a wrong value,
 * or for a missing one if they take no default. They also record the key, for {@link
 * #rejectUnknownKeys}. Thread-safe.
 */
public final class ConnectorOptions {
  /** The key of a sink's query in a job file. */
  public static final String QUERY_KEY = "query";

  private final ConnectorSpec spec;
  private final Map<String, List<String>> valuesByKey = new LinkedHashMap<>();
  private final Set<String> requestedKeys;
  private final Set<String> pathKeys = ConcurrentHashMap.newKeySet();
  private final boolean stored;
  private final FeatureLevel featureLevel;

  /** Wraps the options of {@code spec}, which the cluster has stored. */
  public ConnectorOptions(ConnectorSpec spec) {
    this(spec, ConcurrentHashMap.newKeySet(), true, FeatureLevel.LATEST);
  }

  private ConnectorOptions(
      ConnectorSpec spec, Set<String> requestedKeys, boolean stored, FeatureLevel featureLevel) {
    this.spec = spec;
    this.requestedKeys = requestedKeys;
    this.stored = stored;
    this.featureLevel = featureLevel;
    for (ConnectorOption option : spec.getOptionsList()) {
      valuesByKey.put(option.getKey(), List.copyOf(option.getValuesList()));
    }
  }

  /** Wraps options that a user has typed, and that the cluster has not stored yet. */
  public static ConnectorOptions createRequested(ConnectorSpec spec) {
    return new ConnectorOptions(spec, ConcurrentHashMap.newKeySet(), false, FeatureLevel.LATEST);
  }

  /** Returns empty options for a connector of {@code type}. */
  public static ConnectorOptions create(String type, Path baseDirectory) {
    return createRequested(
        ConnectorSpec.newBuilder()
            .setType(type)
            .setBaseDirectory(baseDirectory.toAbsolutePath().toString())
            .build());
  }

  /** Returns whether {@code text} can name an environment variable, as options for secrets must. */
  public static boolean isVariableName(String text) {
    return text.matches("[A-Za-z_]\\w*");
  }

  /**
   * Returns whether the cluster has stored these options. A rule about what may be stored applies
   * only before that, so that a stricter version does not stop a running job.
   */
  public boolean isStored() {
    return stored;
  }

  /**
   * Returns the cluster's feature level, or the latest one without a cluster. A connector writes no
   * offsets, options or tables of a higher level. When it rises, sources and sinks are created
   * again.
   */
  public FeatureLevel getFeatureLevel() {
    return featureLevel;
  }

  /** Returns a copy for a cluster at {@code level}. Both share their requested keys. */
  public ConnectorOptions withFeatureLevel(FeatureLevel level) {
    return new ConnectorOptions(spec, requestedKeys, stored, level);
  }

  /**
   * Returns how the sink must merge its rows, if its query has {@code GROUP BY}. Such a query is
   * refused unless {@link SinkFactory#createSink} calls this.
   */
  public Optional<Aggregation> findAggregation() {
    if (!spec.getQuery().hasGrouping()) {
      return Optional.empty();
    }
    requestedKeys.add(QUERY_KEY);
    return Optional.of(Aggregation.fromPlan(spec.getQuery()));
  }

  /**
   * Returns whether the query has {@code GROUP BY}, and {@link #findAggregation} was not called.
   */
  public boolean isAggregationIgnored() {
    return spec.getQuery().hasGrouping() && !requestedKeys.contains(QUERY_KEY);
  }

  /** Returns a copy with {@code query}, or without one. Both share their requested keys. */
  public ConnectorOptions withQuery(@Nullable QueryPlan query) {
    ConnectorSpec.Builder copy =
        query == null ? spec.toBuilder().clearQuery() : spec.toBuilder().setQuery(query);
    return new ConnectorOptions(copy.build(), requestedKeys, stored, featureLevel);
  }

  /** Returns the wire form. */
  public ConnectorSpec toSpec() {
    return spec;
  }

  /** Returns a copy in which {@code key} has {@code values}. Both share their requested keys. */
  public ConnectorOptions withOption(String key, String... values) {
    ConnectorSpec.Builder copy = spec.toBuilder().clearOptions();
    spec.getOptionsList().stream()
        .filter(option -> !option.getKey().equals(key))
        .forEach(copy::addOptions);
    copy.addOptionsBuilder().setKey(key).addAllValues(List.of(values));
    return new ConnectorOptions(copy.build(), requestedKeys, stored, featureLevel);
  }

  /** Returns a copy in which each of {@code keys} that has no value has that of {@code other}. */
  public ConnectorOptions withDefaults(ConnectorOptions other, Collection<String> keys) {
    ConnectorOptions copy = this;
    Map<String, List<String>> ownValues = getValuesByKey();
    for (Map.Entry<String, List<String>> option : other.getValuesByKey().entrySet()) {
      if (keys.contains(option.getKey()) && !ownValues.containsKey(option.getKey())) {
        copy = copy.withOption(option.getKey(), option.getValue().toArray(String[]::new));
      }
    }
    return copy;
  }

  /** Returns a copy whose relative paths resolve against {@code baseDirectory}. */
  public ConnectorOptions withBaseDirectory(Path baseDirectory) {
    return new ConnectorOptions(
        spec.toBuilder().setBaseDirectory(baseDirectory.toAbsolutePath().toString()).build(),
        requestedKeys,
        stored,
        featureLevel);
  }

  /** Returns the options that have a value. It records no key as requested. */
  public Map<String, List<String>> getValuesByKey() {
    return Collections.unmodifiableMap(Maps.filterValues(valuesByKey, values -> !values.isEmpty()));
  }

  /** Returns the keys whose values are spelled differently in {@code other}, or are in only one. */
  public SortedSet<String> findChangedKeys(ConnectorOptions other) {
    SortedSet<String> keys = new TreeSet<>();
    Sets.symmetricDifference(getValuesByKey().entrySet(), other.getValuesByKey().entrySet())
        .forEach(option -> keys.add(option.getKey()));
    return keys;
  }

  /** Returns the connector's type. */
  public String getType() {
    return spec.getType();
  }

  /** Returns the directory against which relative paths resolve. */
  public Path getBaseDirectory() {
    return Path.of(spec.getBaseDirectory()).toAbsolutePath();
  }

  /** Returns the values of a list, the one value of a scalar, or nothing if the key is absent. */
  public List<String> getList(String key) {
    requestedKeys.add(key);
    return valuesByKey.getOrDefault(key, List.of());
  }

  /** Returns the value of {@code key}, if it has one. */
  public Optional<String> findString(String key) {
    List<String> values = getList(key);
    if (values.size() > 1) {
      throw new InvalidOptionException(
          key, "%s: expected one value, but got a list of %d".formatted(key, values.size()));
    }
    return values.stream().findFirst();
  }

  /**
   * Returns the parsed value of {@code key}, if it has one.
   *
   * @param parser throws {@link IllegalArgumentException} for a wrong value
   */
  public <T> Optional<T> findValue(String key, Function<String, T> parser) {
    try {
      return findString(key).map(parser);
    } catch (IllegalArgumentException e) {
      throw new InvalidOptionException(key, key + ": " + e.getMessage());
    }
  }

  /** Returns the value of a required key. */
  public String getString(String key) {
    return findString(key)
        .filter(value -> !value.isBlank())
        .orElseThrow(() -> createMissingKeyError(key));
  }

  /** Returns a string. */
  public String getString(String key, String defaultValue) {
    return findString(key).orElse(defaultValue);
  }

  /** Returns an integer. */
  public long getLong(String key, long defaultValue) {
    return getLong(key, defaultValue, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  /** Returns an integer from {@code minimum} to {@code maximum}, inclusive. */
  public long getLong(String key, long defaultValue, long minimum, long maximum) {
    long value = findValue(key, Quantities::parseLong).orElse(defaultValue);
    if (value < minimum || value > maximum) {
      throw new InvalidOptionException(
          key, "%s: expected %d to %d, but got %d".formatted(key, minimum, maximum, value));
    }
    return value;
  }

  /** Returns a boolean, spelled true/false, yes/no or on/off in any case. */
  public boolean getBoolean(String key, boolean defaultValue) {
    return findValue(key, ConnectorOptions::parseBoolean).orElse(defaultValue);
  }

  /** Returns the constant of {@code defaultValue}'s enum that the value names, in any case. */
  public <E extends Enum<E>> E getEnum(String key, E defaultValue) {
    return findEnum(key, defaultValue.getDeclaringClass()).orElse(defaultValue);
  }

  /** Returns the constant of {@code type} that the value names in any case, if there is a value. */
  public <E extends Enum<E>> Optional<E> findEnum(String key, Class<E> type) {
    return findValue(key, text -> parseEnum(text, type));
  }

  /** Returns a duration such as {@code 500ms}. */
  public Duration getDuration(String key, Duration defaultValue) {
    return findValue(key, Quantities::parseDuration).orElse(defaultValue);
  }

  /** Returns the number of bytes in a size such as {@code 64MiB}. */
  public long getByteSize(String key, long defaultBytes) {
    return findValue(key, Quantities::parseByteSize).orElse(defaultBytes);
  }

  /** Returns a required path, resolved against the base directory. */
  public Path getPath(String key) {
    pathKeys.add(key);
    return findValue(key, text -> getBaseDirectory().resolve(text).normalize())
        .orElseThrow(() -> createMissingKeyError(key));
  }

  /** Returns whether {@link #getPath} has read {@code key}. */
  boolean isPathKey(String key) {
    return pathKeys.contains(key);
  }

  /** Returns the entries of the nested map {@code key}, without the prefix {@code key + "."}. */
  public Map<String, String> getMap(String key) {
    if (!getList(key).isEmpty()) {
      throw new InvalidOptionException(key, key + ": expected a map of names to values");
    }
    String prefix = key + ".";
    Map<String, String> entries = new LinkedHashMap<>();
    for (String nestedKey : valuesByKey.keySet()) {
      if (nestedKey.startsWith(prefix)) {
        entries.put(nestedKey.substring(prefix.length()), String.join(",", getList(nestedKey)));
      }
    }
    return entries;
  }

  /**
   * Returns the secret that {@code key} names, or else its counterpart with {@code _file} for
   * {@code _env}. The cluster stores a variable's name only if the variable exists on a worker or
   * in the submitting process.
   *
   * @param key {@code password_env}, or a key of the maps of {@link #getSecretVariables}
   */
  public Optional<SecretVariable> findSecretVariable(String key) {
    Optional<SecretVariable> variable =
        findString(key).map(name -> createSecretVariable(key, name));
    String fileKey = key.replaceFirst("^(password|secrets)_env", "$1_file");
    if (fileKey.equals(key) || findString(fileKey).isEmpty()) {
      return variable;
    }
    if (variable.isPresent()) {
      throw new InvalidOptionException(fileKey, "set only one of " + key + " and " + fileKey);
    }
    // The workers of release 0.5.0 read such a file only for Valkey.
    if (!stored && !featureLevel.isAtLeast(FeatureLevel.V0_6) && !getType().equals("valkey")) {
      throw new InvalidOptionException(
          fileKey,
          "%s needs feature level 0.6; run 'epochlog cluster finalize-upgrade', or use %s"
              .formatted(fileKey, key));
    }
    return Optional.of(new SecretVariable(fileKey, getPath(fileKey)));
  }

  /**
   * Like {@link #findSecretVariable}, for each entry of a nested map.
   *
   * @param key {@code secrets_env}, which includes {@code secrets_file}, or {@code properties_env}
   */
  public Map<String, SecretVariable> getSecretVariables(String key) {
    Map<String, SecretVariable> variables = new LinkedHashMap<>();
    Set<String> fileEntries =
        key.equals("secrets_env") ? getMap("secrets_file").keySet() : Set.of();
    for (String entry : Sets.union(getMap(key).keySet(), fileEntries)) {
      String entryKey = key + "." + entry;
      variables.put(
          entry, findSecretVariable(entryKey).orElseThrow(() -> createMissingKeyError(entryKey)));
    }
    return variables;
  }

  /**
   * Throws for the first key that no getter has asked for, and suggests the nearest known key.
   *
   * @param otherKnownKeys keys that the caller handles at the same level, such as {@code type}
   */
  public void rejectUnknownKeys(Collection<String> otherKnownKeys) {
    Set<String> knownKeys = new HashSet<>(requestedKeys);
    knownKeys.addAll(otherKnownKeys);
    for (String key : valuesByKey.keySet()) {
      if (!knownKeys.contains(key)) {
        throw new InvalidOptionException(key, Suggestions.describeUnknown("key", key, knownKeys));
      }
    }
  }

  /** Returns the error for a required key that is absent. It points at a likely misspelling. */
  public InvalidOptionException createMissingKeyError(String key) {
    String message = "type " + getType() + " requires a value for the key \"" + key + "\"";
    List<String> unreadKeys =
        valuesByKey.keySet().stream().filter(other -> !requestedKeys.contains(other)).toList();
    return Suggestions.findNearest(key, unreadKeys)
        .map(
            nearest ->
                new InvalidOptionException(
                    nearest, message + "; is \"" + nearest + "\" a misspelling of it?"))
        .orElseGet(() -> new InvalidOptionException(key, message));
  }

  private static SecretVariable createSecretVariable(String key, String name) {
    if (!VariableOption.isVariableKey(key)) {
      throw new IllegalArgumentException(
          "key is " + key + "; expected password_env, secrets_env.* or properties_env.*");
    }
    if (!isVariableName(name)) {
      throw new InvalidOptionException(
          key, key + ": expected the name of an environment variable, and not its value");
    }
    return new SecretVariable(key, name);
  }

  private static boolean parseBoolean(String text) {
    return switch (text.strip().toLowerCase(Locale.ROOT)) {
      case "true", "yes", "on" -> true;
      case "false", "no", "off" -> false;
      default ->
          throw new IllegalArgumentException("expected true or false, but got \"" + text + "\"");
    };
  }

  private static <E extends Enum<E>> E parseEnum(String text, Class<E> type) {
    Map<String, E> constantsByName = new TreeMap<>();
    for (E constant : type.getEnumConstants()) {
      constantsByName.put(constant.name().toLowerCase(Locale.ROOT), constant);
    }
    E constant = constantsByName.get(text.strip().toLowerCase(Locale.ROOT).replace('-', '_'));
    if (constant == null) {
      throw new IllegalArgumentException(
          Suggestions.describeUnknown("value", text, constantsByName.keySet()));
    }
    return constant;
  }
}
