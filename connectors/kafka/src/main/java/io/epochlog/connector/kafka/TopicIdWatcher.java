package io.epochlog.connector.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteBufferDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Records every topic id with which a consumer may have fetched. It is a deserializer because Kafka
 * tells those of each metadata update. Confined to the consumer's thread.
 */
final class TopicIdWatcher extends ByteBufferDeserializer implements ClusterResourceListener {
  private final String topic;
  private final Set<Uuid> uncheckedIds = new LinkedHashSet<>();
  private @Nullable Metadata metadata;

  TopicIdWatcher(String topic) {
    this.topic = topic;
  }

  /**
   * Must precede the first poll. The consumer's API has no topic ids, so this reads two private
   * fields of the bundled kafka-clients; see journal/kafka-source.md.
   */
  void attachConsumer(KafkaConsumer<?, ?> consumer) {
    metadata = (Metadata) readField(readField(consumer, "delegate"), "metadata");
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    uncheckedIds.add(requireNonNull(metadata).topicIds().getOrDefault(topic, Uuid.ZERO_UUID));
  }

  /** Checks the ids since the last call. Only for metadata without an id does it ask a broker. */
  void verifyTopicIds(TopicAdmin admin) throws IOException {
    for (Uuid topicId : uncheckedIds) {
      if (topicId.equals(Uuid.ZERO_UUID)) {
        admin.describeTopic();
      } else {
        admin.verifyTopicId(topicId);
      }
    }
    uncheckedIds.clear();
  }

  private static Object readField(Object owner, String name) {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return field.get(owner);
    } catch (ReflectiveOperationException failure) {
      throw new LinkageError(
          "cannot read the field %s of %s; use the kafka-clients version of this release"
              .formatted(name, owner.getClass().getName()),
          failure);
    }
  }
}
