package io.epochlog.connector.kafka.source.deadletter;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.connector.kafka.source.KafkaOptions;
import io.epochlog.connector.kafka.source.TopicAdmin;
import java.io.IOException;
import java.util.List;
import java.util.UUID;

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

  /** Throws unless the topic exists in the cluster of {@code sources}, and is none of them. */
  public void checkTopic(List<KafkaOptions> sources) throws IOException {
    if (sources.stream().anyMatch(source -> source.topic().equals(topic))) {
      throw new InvalidOptionException(TOPIC, "expected a topic that the job does not read");
    }
    if (isEnabled() && !TopicAdmin.runQuery(sources.getFirst(), admin -> admin.hasTopic(topic))) {
      throw new InvalidOptionException(TOPIC, "topic " + topic + " does not exist; create it");
    }
  }
}
