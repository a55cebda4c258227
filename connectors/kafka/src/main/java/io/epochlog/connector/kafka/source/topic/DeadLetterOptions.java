package io.epochlog.connector.kafka.source.topic;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.common.config.TopicConfig;

/**
 * Where rejected records go.
 *
 * @param topic empty if they stop their partition
 * @param id the consumer group that records what has been published, and the prefix of the
 *     transactional ids
 */
public record DeadLetterOptions(String topic, String id) {
  static final String TOPIC = "dead_letter_topic";
  public static final String ID = "dead_letter_id";

  public static DeadLetterOptions parse(ConnectorOptions options) {
    return new DeadLetterOptions(options.getString(TOPIC, ""), options.getString(ID, ""));
  }

  /** Gives a job with a dead-letter topic an id that no other job has. */
  public static ConnectorOptions resolveId(ConnectorOptions options) {
    DeadLetterOptions parsed = parse(options);
    return parsed.isEnabled() && parsed.id.isEmpty()
        ? options.withOption(ID, "epochlog-dead-letters-" + UUID.randomUUID())
        : options;
  }

  public boolean isEnabled() {
    return !topic.isEmpty();
  }

  /**
   * Throws unless the topic exists in the cluster of {@code sources}, is none of them, and is not
   * known to be compacted.
   */
  public void checkTopic(List<KafkaOptions> sources) throws IOException {
    if (sources.stream().anyMatch(source -> source.topic().equals(topic))) {
      throw new InvalidOptionException(TOPIC, "expected a topic that the job does not read");
    }
    if (!isEnabled()) {
      return;
    }
    if (!TopicAdmin.runQuery(sources.getFirst(), admin -> admin.hasTopic(topic))) {
      throw new InvalidOptionException(
          TOPIC,
          "topic %s does not exist, or the principal may not describe it; create it, and grant Write on it"
              .formatted(topic));
    }
    String cleanupPolicy =
        TopicAdmin.runQuery(sources.getFirst(), admin -> admin.fetchConfigs(topic))
            .get(TopicConfig.CLEANUP_POLICY_CONFIG);
    if (cleanupPolicy != null && cleanupPolicy.contains(TopicConfig.CLEANUP_POLICY_COMPACT)) {
      throw new InvalidOptionException(
          TOPIC,
          "topic %s is compacted, so it would keep only the last dead letter of each key, and refuse those without a key; set its cleanup.policy=delete"
              .formatted(topic));
    }
  }
}
