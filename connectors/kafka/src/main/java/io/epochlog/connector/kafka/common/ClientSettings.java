package io.epochlog.connector.kafka.common;

import com.google.common.base.Preconditions;
import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Maps;
import com.google.common.net.HostAndPort;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Locations;
import io.epochlog.client.connector.SecretVariable;
import io.epochlog.core.text.Suggestions;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * The settings of Kafka's clients. It holds only the names of the file and the environment
 * variables with secrets, and reads them for each new connection.
 */
public record ClientSettings(
    String servers,
    Path baseDirectory,
    Map<String, String> properties,
    Map<String, SecretVariable> variablesByProperty,
    @Nullable Path propertiesFile) {
  private static final String PROPERTIES = "properties";
  private static final String PROPERTIES_ENV = "properties_env";
  private static final String SERVERS = "bootstrap_servers";

  /** A URL with user information or a query, a JAAS entry, or a PEM key. */
  private static final Pattern EMBEDDED_SECRET =
      Pattern.compile("://.*[@?]|(password|secret)\\s*=|PRIVATE KEY", Pattern.CASE_INSENSITIVE);

  /** A smaller fetch than Kafka's 50 MiB bounds the memory for each broker. */
  private static final Map<String, String> DEFAULTS =
      ImmutableMap.of(
          "client.id", "epochlog",
          "fetch.max.bytes", "4194304",
          "max.partition.fetch.bytes", "4194304",
          "fetch.max.wait.ms", "200",
          "receive.buffer.bytes", "-1",
          "enable.metrics.push", "false",
          "metric.reporters", "");

  /** The guarantees depend on these. */
  private static final Map<String, String> FIXED =
      ImmutableMap.of(
          "isolation.level", "read_committed",
          "auto.offset.reset", "none",
          "enable.auto.commit", "false",
          "allow.auto.create.topics", "false",
          "check.crcs", "true");

  private static final Pattern MANAGED_PRODUCER_PROPERTY =
      Pattern.compile(
          "acks|enable\\.idempotence|transactional\\.id|transaction\\.two.*|partitioner\\..*|.*\\.serializer");

  public static ClientSettings parse(ConnectorOptions options) {
    return parseSettings(options, /* isProducer= */ false);
  }

  public static ClientSettings parseProducerSettings(ConnectorOptions options) {
    return parseSettings(options, /* isProducer= */ true);
  }

  private static ClientSettings parseSettings(ConnectorOptions options, boolean isProducer) {
    List<String> servers = options.getList(SERVERS);
    if (servers.isEmpty()) {
      throw options.createMissingKeyError(SERVERS);
    }
    if (servers.stream().anyMatch(server -> server.contains("@"))) {
      throw new InvalidOptionException(
          SERVERS, "expected HOST:PORT without credentials, which belong in properties_file");
    }
    ClientSettings settings =
        new ClientSettings(
            String.join(",", servers),
            options.getBaseDirectory(),
            options.getMap(PROPERTIES),
            options.getSecretVariables(PROPERTIES_ENV),
            options.findString("properties_file").isPresent()
                ? options.getPath("properties_file")
                : null);
    settings.validateProperties(isProducer);
    return settings;
  }

  /** Returns the settings with their secrets. They must never be logged or stored. */
  public Map<String, Object> loadProperties() throws IOException {
    Map<String, Object> merged = new HashMap<>(DEFAULTS);
    if (propertiesFile != null) {
      merged.putAll(readPropertiesFile(propertiesFile));
    }
    merged.putAll(properties);
    for (Map.Entry<String, SecretVariable> entry : variablesByProperty.entrySet()) {
      SecretVariable variable = entry.getValue();
      merged.put(
          entry.getKey(),
          variable.findValue().orElseThrow(() -> new IOException(variable.describeMissingValue())));
    }
    if (!merged.getOrDefault(ConsumerConfig.INTERCEPTOR_CLASSES_CONFIG, "").equals("")) {
      throw new IOException(
          "the source runs no consumer interceptors; remove the property interceptor.classes");
    }
    merged.keySet().removeIf(ClientSettings::isManaged);
    merged.putAll(FIXED);
    merged.put("bootstrap.servers", servers);
    for (String key : List.of("ssl.truststore.location", "ssl.keystore.location")) {
      merged.computeIfPresent(key, (_, path) -> baseDirectory.resolve((String) path).toString());
    }
    return merged;
  }

  /** Returns the validated settings of a fetch session. */
  public ConsumerConfig loadConsumerConfig() throws IOException {
    Map<String, Object> loaded = loadProperties();
    // Kafka's fixed 64 KiB would cost a round trip and a wake-up for each such part of a response.
    loaded.putIfAbsent(ConsumerConfig.RECEIVE_BUFFER_CONFIG, Selectable.USE_DEFAULT_BUFFER_SIZE);
    loaded.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteBufferDeserializer.class);
    loaded.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteBufferDeserializer.class);
    return new ConsumerConfig(loaded);
  }

  /**
   * Refuses, before they are stored, properties whose type does not show that they hold a secret.
   */
  public void rejectEmbeddedSecrets() {
    properties.forEach(
        (name, value) -> {
          if (EMBEDDED_SECRET.matcher(value).find()) {
            throw createSecretError(name);
          }
        });
  }

  private void validateProperties(boolean isProducer) {
    for (String name : properties.keySet()) {
      if (findDefinition(PROPERTIES, name, isProducer).type == ConfigDef.Type.PASSWORD) {
        throw createSecretError(name);
      }
    }
    variablesByProperty.keySet().forEach(name -> findDefinition(PROPERTIES_ENV, name, isProducer));
  }

  private static InvalidOptionException createSecretError(String name) {
    return new InvalidOptionException(
        PROPERTIES + "." + name,
        "this value may hold a secret, and would be stored with the job; move it to properties_env or properties_file");
  }

  private static ConfigDef.ConfigKey findDefinition(
      String section, String name, boolean isProducer) {
    Map<String, ConfigDef.ConfigKey> definitions =
        (isProducer ? ProducerConfig.configDef() : ConsumerConfig.configDef()).configKeys();
    ConfigDef.ConfigKey definition = definitions.get(name);
    if (definition == null) {
      throw new InvalidOptionException(
          section + "." + name,
          Suggestions.describeUnknown(
              isProducer ? "producer property" : "consumer property", name, definitions.keySet()));
    }
    if (isManaged(name)) {
      throw new InvalidOptionException(
          section + "." + name,
          "the %s manages the property %s; remove it"
              .formatted(isProducer ? "sink" : "source", name));
    }
    return definition;
  }

  private static boolean isManaged(String name) {
    return FIXED.containsKey(name)
        || name.equals("bootstrap.servers")
        || name.startsWith("group.")
        || MANAGED_PRODUCER_PROPERTY.matcher(name).matches()
        || name.endsWith(".deserializer");
  }

  private static Map<String, String> readPropertiesFile(Path file) throws IOException {
    Properties loaded = new Properties();
    try {
      loaded.load(new StringReader(Files.readString(file).replaceFirst("^\uFEFF", "")));
    } catch (IOException | IllegalArgumentException e) {
      throw new IOException("cannot read properties_file " + file + ": " + e, e);
    }
    return Maps.fromProperties(loaded);
  }

  /** Returns the addresses in {@code bootstrap_servers}. */
  public List<HostAndPort> parseServers() {
    List<HostAndPort> addresses = new ArrayList<>();
    for (String text : Splitter.on(',').trimResults().omitEmptyStrings().split(servers)) {
      try {
        addresses.add(HostAndPort.fromString(text.replaceFirst("^\\w+://", "")));
        Preconditions.checkArgument(addresses.getLast().hasPort());
      } catch (IllegalArgumentException _) {
        throw new InvalidOptionException(SERVERS, "expected HOST:PORT, but got " + text);
      }
    }
    return addresses;
  }

  /** Returns ids of {@code topic} that do not depend on the spelling of a server's name. */
  public Set<String> identifyTopic(String topic) {
    Set<String> ids = new HashSet<>();
    for (HostAndPort server : parseServers()) {
      for (String host : Locations.resolveHost(server.getHost())) {
        ids.add("topic %s at %s:%d".formatted(topic, host, server.getPort()));
      }
    }
    return ids;
  }
}
