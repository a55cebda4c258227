package io.epochlog.connector.kafka.sink;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.format.RegistryOptions;
import io.epochlog.connector.kafka.common.ClientSettings;
import io.epochlog.core.schema.Schema;
import java.time.Duration;
import java.util.Optional;

/**
 * The validated options of a sink.
 *
 * @param registry present if the format is Avro
 */
record KafkaSinkOptions(
    ClientSettings client,
    String topic,
    String progressTopic,
    String transactionalIdPrefix,
    Mode mode,
    Optional<RegistryOptions> registry,
    int maxConnections,
    Duration timeout,
    Schema schema) {
  /** What the topic's consumers rely on. */
  enum Mode {
    APPEND,
    UPSERT
  }

  private enum Format {
    JSON,
    AVRO
  }

  static KafkaSinkOptions parseOptions(ConnectorOptions options, Schema schema) {
    String topic = checkTopicName("topic", options.getString("topic"));
    String progressTopic = checkTopicName("progress_topic", getProgressTopic(options, topic));
    if (progressTopic.equals(topic)) {
      throw new InvalidOptionException("progress_topic", "must differ from topic");
    }
    Duration timeout = options.getDuration("timeout", Duration.ofSeconds(20));
    if (timeout.toMillis() < 1 || timeout.toHours() >= 1) {
      throw new InvalidOptionException("timeout", "expected at least 1ms and less than 1h");
    }
    Optional<RegistryOptions> registry = RegistryOptions.parse(options);
    if ((options.getEnum("format", Format.JSON) == Format.AVRO) != registry.isPresent()) {
      throw new InvalidOptionException(
          "format", "set both format: avro and schema_registry.url, or neither");
    }
    if (registry.isPresent()) {
      AvroEncoder.checkColumnNames(schema.columns());
    }
    ClientSettings client = ClientSettings.parseProducerSettings(options);
    client.rejectEmbeddedSecrets();
    var _ = client.parseServers();
    return new KafkaSinkOptions(
        client,
        topic,
        progressTopic,
        options.getString("transactional_id_prefix", "epochlog-"),
        options.getEnum("mode", Mode.APPEND),
        registry,
        (int) options.getLong("max_connections", 4, 1, 1024),
        timeout,
        schema);
  }

  static String getProgressTopic(ConnectorOptions options, String topic) {
    return options.getString("progress_topic", topic + "-epochlog-progress");
  }

  private static String checkTopicName(String key, String name) {
    if (!name.matches("[\\w.-]{1,249}")) {
      throw new InvalidOptionException(
          key,
          "expected up to 249 letters, digits, dots, underscores and hyphens, but got " + name);
    }
    return name;
  }
}
