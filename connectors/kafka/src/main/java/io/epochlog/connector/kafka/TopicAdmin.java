package io.epochlog.connector.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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

/** Asks the brokers about the topic. A failure is unchecked, for {@link KafkaErrors}. */
final class TopicAdmin implements AutoCloseable {
  private final KafkaOptions options;

  /** Created on another thread, so that a consumer can start meanwhile. */
  private final CompletableFuture<Admin> admin;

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
    Map<String, Object> properties = options.client().loadProperties();
    int timeoutMillis = (int) options.timeout().toMillis();
    properties.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, timeoutMillis);
    // The other half is for a second broker, if the first is frozen.
    properties.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, Math.ceilDiv(timeoutMillis, 2));
    admin =
        CompletableFuture.supplyAsync(
            () -> Admin.create(properties),
            task -> Thread.ofPlatform().daemon().name("kafka-admin-start").start(task));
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
    return verifyTopicId(requestDescription().join());
  }

  /** Asks for the topic's description, without waiting. */
  CompletableFuture<TopicDescription> requestDescription() {
    return admin.thenCompose(
        client ->
            requireNonNull(
                    client
                        .describeTopics(List.of(options.topic()))
                        .topicNameValues()
                        .get(options.topic()))
                .toCompletionStage());
  }

  /** Returns {@code topic} if it is the one that the job was submitted for. */
  TopicDescription verifyTopicId(TopicDescription topic) throws RecreatedTopicException {
    String topicId = topic.topicId().toString();
    if (!options.topicId().isEmpty() && !options.topicId().equals(topicId)) {
      throw new RecreatedTopicException(options.topicId(), topicId);
    }
    return topic;
  }

  /** Returns each partition's offset at {@code position}, or its end if no record is that late. */
  List<Long> fetchOffsets(int partitionCount, OffsetSpec position) {
    List<TopicPartition> partitions =
        IntStream.range(0, partitionCount)
            .mapToObj(partition -> new TopicPartition(options.topic(), partition))
            .toList();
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

  /** Asks each partition's leader, without waiting. */
  ListOffsetsResult requestOffsets(Collection<TopicPartition> partitions, OffsetSpec position) {
    return admin
        .join()
        .listOffsets(
            partitions.stream().collect(Collectors.toMap(partition -> partition, _ -> position)),
            new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
  }

  @Override
  public void close() {
    // A failed creation has nothing to close, and its users have received the failure.
    Admin client = admin.exceptionally(_ -> null).join();
    if (client != null) {
      client.close(Duration.ZERO);
    }
  }

  private static <T> T waitForResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
