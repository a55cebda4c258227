package io.epochlog.connector.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.lang.reflect.Field;
import java.util.LinkedHashSet;
import java.util.Set;
import org.apache.kafka.clients.Metadata;
import org.apache.kafka.clients.consumer.Consumer;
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
  private boolean hasSeenUpdate;

  TopicIdWatcher(String topic) {
    this.topic = topic;
  }

  /**
   * Must precede the first poll. The consumer's API has no topic ids, so this reads two private
   * fields of the bundled kafka-clients; see journal/kafka-source.md.
   */
  void attachConsumer(Consumer<?, ?> consumer) throws IOException {
    metadata = readField(readField(consumer, "delegate", Object.class), "metadata", Metadata.class);
  }

  @Override
  public void onUpdate(ClusterResource cluster) {
    uncheckedIds.add(requireNonNull(metadata).topicIds().getOrDefault(topic, Uuid.ZERO_UUID));
    hasSeenUpdate = true;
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

  /** Must precede the use of a fetch's result, since no fetch precedes the first metadata. */
  void requireMetadataUpdate() throws IOException {
    if (!hasSeenUpdate) {
      throw createVersionError("the consumer fetched without reporting a metadata update");
    }
  }

  private static <T> T readField(Object owner, String name, Class<T> type) throws IOException {
    try {
      Field field = owner.getClass().getDeclaredField(name);
      field.setAccessible(true);
      return type.cast(requireNonNull(field.get(owner)));
    } catch (ReflectiveOperationException | RuntimeException failure) {
      throw createVersionError(
          "cannot read the field %s of %s: %s"
              .formatted(name, owner.getClass().getName(), failure));
    }
  }

  private static IOException createVersionError(String cause) {
    return new IOException(
        "the topic id cannot be checked with this version of kafka-clients (%s); use the version that epochlog bundles"
            .formatted(cause));
  }
}
