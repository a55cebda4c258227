package io.epochlog.connector.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Asks the brokers about the topic. A failure is unchecked, for {@link KafkaErrors}. Not
 * thread-safe.
 */
final class TopicAdmin implements AutoCloseable {
  private final KafkaOptions options;
  private final Map<String, Object> properties;

  /** Created on first use, because a consumer needs it only for an error or an idle partition. */
  private @Nullable Admin client;

  /** The topic's name now belongs to another topic, in which the stored offsets mean nothing. */
  static final class RecreatedTopicException extends IOException {
    private static final long serialVersionUID = 1L;

    RecreatedTopicException(String expectedId, String actualId) {
      super(
          "the topic was deleted and created again (its id changed from %s to %s); submit a new job"
              .formatted(expectedId, actualId));
    }
  }

  /** Work with an open client. */
  interface Query<T> {
    T fetchResult(TopicAdmin admin) throws IOException;
  }

  TopicAdmin(KafkaOptions options) throws IOException {
    this.options = options;
    properties = options.client().loadProperties();
    int timeoutMillis = (int) options.timeout().toMillis();
    properties.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, timeoutMillis);
    // The other half is for a second broker, if the first is frozen.
    properties.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, Math.ceilDiv(timeoutMillis, 2));
  }

  /** Runs {@code query} on a connection of its own. */
  static <T> T runQuery(KafkaOptions options, Query<T> query) throws IOException {
    try (TopicAdmin admin = new TopicAdmin(options)) {
      return query.fetchResult(admin);
    } catch (IOException | KafkaException | CompletionException e) {
      // The cause is left out, because its message may quote a secret.
      throw new IOException(KafkaErrors.describeFailure(options, e));
    }
  }

  /** Describes the topic, and checks that it is the one that the job was submitted for. */
  TopicDescription describeTopic() throws RecreatedTopicException {
    var topics =
        waitForResult(getClient().describeTopics(List.of(options.topic())).allTopicNames());
    TopicDescription topic = requireNonNull(topics.get(options.topic()));
    verifyTopicId(topic.topicId());
    return topic;
  }

  /** Throws unless {@code topicId} is the one that the job was submitted for. */
  void verifyTopicId(Uuid topicId) throws RecreatedTopicException {
    if (!options.topicId().isEmpty() && !options.topicId().equals(topicId.toString())) {
      throw new RecreatedTopicException(options.topicId(), topicId.toString());
    }
  }

  /** Returns each partition's offset at {@code position}, or its end if no record is that late. */
  List<Long> fetchOffsets(int partitionCount, OffsetSpec position) {
    List<TopicPartition> partitions = listPartitions(partitionCount);
    // The end is read first, so that a record that arrives between the requests is not passed.
    var ends = waitForResult(requestOffsets(partitions, OffsetSpec.latest()).all());
    var found = waitForResult(requestOffsets(partitions, position).all());
    return partitions.stream()
        .map(
            partition -> {
              long offset = requireNonNull(found.get(partition)).offset();
              return offset >= 0 ? offset : requireNonNull(ends.get(partition)).offset();
            })
        .toList();
  }

  /**
   * Returns for each partition a leader epoch by which the consumer detects a later truncation
   * below its entry in {@code offsets}. The current epoch ends at or after every existing offset.
   */
  List<Integer> fetchLeaderEpochs(List<Long> offsets) {
    List<TopicPartition> partitions = listPartitions(offsets.size());
    var ends = waitForResult(requestOffsets(partitions, OffsetSpec.latest()).all());
    return partitions.stream()
        .map(
            partition -> {
              long offset = offsets.get(partition.partition());
              var end = requireNonNull(ends.get(partition));
              return end.leaderEpoch()
                  .filter(_ -> offset > 0 && offset <= end.offset())
                  .orElse(PartitionPosition.NO_EPOCH);
            })
        .toList();
  }

  /** Asks each partition's leader, without waiting. */
  ListOffsetsResult requestOffsets(Collection<TopicPartition> partitions, OffsetSpec position) {
    return getClient()
        .listOffsets(
            partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> position)),
            new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
  }

  @Override
  public void close() {
    if (client != null) {
      client.close(Duration.ZERO);
    }
  }

  private List<TopicPartition> listPartitions(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> new TopicPartition(options.topic(), partition))
        .toList();
  }

  private Admin getClient() {
    if (client == null) {
      client = Admin.create(properties);
    }
    return client;
  }

  private static <T> T waitForResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
