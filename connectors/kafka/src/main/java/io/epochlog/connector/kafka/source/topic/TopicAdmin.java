package io.epochlog.connector.kafka.source.topic;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.primitives.Longs;
import io.epochlog.client.connector.InvalidOptionException;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.DescribeMetadataQuorumOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.ListOffsetsResult;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.QuorumInfo;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Asks the brokers about the topic. A failure is unchecked, for {@code KafkaErrors}. Not
 * thread-safe.
 */
public final class TopicAdmin implements AutoCloseable {
  private static final int CLOCK_TIMEOUT_MILLIS = 3000;

  private final KafkaOptions options;
  private final Admin client;

  /** Work with an open client. */
  public interface Query<T> {
    T fetchResult(TopicAdmin admin) throws IOException;
  }

  public TopicAdmin(KafkaOptions options) throws IOException {
    this.options = options;
    Map<String, Object> properties = options.client().loadProperties();
    int timeoutMillis = (int) options.timeout().toMillis();
    properties.put(AdminClientConfig.DEFAULT_API_TIMEOUT_MS_CONFIG, timeoutMillis);
    // The other half is for a second broker, if the first is frozen.
    properties.put(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG, Math.ceilDiv(timeoutMillis, 2));
    client = Admin.create(properties);
  }

  /** Runs {@code query} on a connection of its own. */
  public static <T> T runQuery(KafkaOptions options, Query<T> query) throws IOException {
    try (TopicAdmin admin = new TopicAdmin(options)) {
      return query.fetchResult(admin);
    } catch (IOException | KafkaException | CompletionException e) {
      // The cause is left out, because its message may quote a secret.
      throw new IOException(options.describeFailure(e));
    }
  }

  /** Returns the client, which closes with this object. */
  public Admin getClient() {
    return client;
  }

  /** Describes whichever topic has the name now. */
  public TopicDescription describeTopic() {
    var topics = waitForResult(client.describeTopics(List.of(options.topic())).allTopicNames());
    return requireNonNull(topics.get(options.topic()));
  }

  /** Counts the partitions, and checks that the topic is the one that the job reads. */
  public int fetchPartitionCount() throws TopicChangeException {
    TopicDescription topic = describeTopic();
    TopicGuard.checkTopicId(options, topic.topicId());
    return topic.partitions().size();
  }

  /** Returns the sorted addresses of the brokers that lead the topic's partitions. */
  public List<String> fetchLeaderAddresses() {
    return describeTopic().partitions().stream()
        .map(TopicPartitionInfo::leader)
        .filter(leader -> leader != null && !leader.isEmpty())
        .map(leader -> Utils.formatAddress(leader.host(), leader.port()))
        .distinct()
        .sorted()
        .toList();
  }

  public CleanupConfig fetchCleanupConfig() {
    return CleanupConfig.parse(options, fetchConfigs(options.topic()));
  }

  /** Returns nothing if the principal may not describe the configs. */
  public Map<String, @Nullable String> fetchConfigs(String topicName) {
    ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, topicName);
    Map<String, @Nullable String> values = new HashMap<>();
    try {
      for (Config config : waitForResult(client.describeConfigs(List.of(topic)).all()).values()) {
        config.entries().forEach(entry -> values.put(entry.name(), entry.value()));
      }
    } catch (CompletionException e) {
      // A refusal leaves the config unknown: a reader's usual ACLs do not allow the request.
      if (e.getCause() instanceof RetriableException) {
        throw e;
      }
    }
    return values;
  }

  /**
   * Returns the time of Kafka's active controller, which reports it as that of its own last fetch.
   * Returns nothing without {@code Describe} on the cluster, or without a KRaft controller.
   */
  public OptionalLong fetchClusterMillis() {
    try {
      QuorumInfo quorum =
          waitForResult(
              client
                  .describeMetadataQuorum(
                      new DescribeMetadataQuorumOptions().timeoutMs(CLOCK_TIMEOUT_MILLIS))
                  .quorumInfo());
      return quorum.voters().stream()
          .filter(voter -> voter.replicaId() == quorum.leaderId())
          .flatMapToLong(voter -> voter.lastFetchTimestamp().stream())
          .filter(millis -> millis > 0)
          .findFirst();
    } catch (CompletionException _) {
      return OptionalLong.empty();
    }
  }

  /** Returns whether {@code topic}, which is in this cluster, has an end and was deleted. */
  public boolean isRetired(KafkaOptions topic) {
    return topic.state().isBounded() && !hasTopic(topic.topic());
  }

  public boolean hasTopic(String name) {
    return waitForResult(client.listTopics().names()).contains(name);
  }

  /** Returns by partition the offset below which the dead letters are known to be visible. */
  public Map<Integer, Long> fetchPublishedOffsets() {
    return indexByPartition(
        waitForResult(
            client
                .listConsumerGroupOffsets(options.deadLetters().id())
                .partitionsToOffsetAndMetadata()),
        // Release 0.4.0 has stored no metadata.
        offset -> Objects.requireNonNullElse(Longs.tryParse(offset.metadata()), offset.offset()));
  }

  /**
   * Returns by partition the offset below which the dead letters are committed, with or without
   * their marker. It waits for the outcome of a transaction that is ending.
   */
  public Map<Integer, Long> fetchStablePublishedOffsets(int partitionCount) throws IOException {
    // The admin client leaves out a partition with an unstable offset, where the consumer retries.
    Map<String, Object> properties = options.client().loadProperties();
    properties.put(ConsumerConfig.GROUP_ID_CONFIG, options.deadLetters().id());
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      return indexByPartition(
          consumer.committed(Set.copyOf(listPartitions(partitionCount)), options.timeout()),
          OffsetAndMetadata::offset);
    }
  }

  /** Sets the offsets of {@code consumer_group}, on a connection of its own. */
  public static void commitOffsets(KafkaOptions options, List<Long> offsets) throws IOException {
    try (TopicAdmin admin = new TopicAdmin(options)) {
      waitForResult(
          admin
              .client
              .alterConsumerGroupOffsets(
                  options.consumerGroup(),
                  Maps.toMap(
                      admin.listPartitions(offsets.size()),
                      partition -> new OffsetAndMetadata(offsets.get(partition.partition()))))
              .all());
    } catch (KafkaException | CompletionException e) {
      throw new IOException(options.describeCause(e));
    }
  }

  public long fetchFirstOffset(TopicPartition partition) {
    return waitForResult(
            requestOffsets(List.of(partition), OffsetSpec.earliest()).partitionResult(partition))
        .offset();
  }

  /** Raises each of {@code offsets} to its partition's first existing offset. */
  public List<Long> skipDeletedOffsets(List<Long> offsets) {
    return Streams.zip(
            offsets.stream(),
            fetchOffsets(offsets.size(), OffsetSpec.earliest()).stream(),
            Math::max)
        .toList();
  }

  /** Returns each partition's end, after the records of open transactions. */
  public List<Long> fetchHighWatermarks(int partitionCount) {
    List<TopicPartition> partitions = listPartitions(partitionCount);
    var ends = waitForResult(requestHighWatermarks(partitions).all());
    return partitions.stream()
        .map(partition -> requireNonNull(ends.get(partition)).offset())
        .toList();
  }

  /**
   * Returns by partition the first record at or after its time, also in or behind an open
   * transaction. The offset is negative if there is none.
   */
  public Map<Integer, ListOffsetsResult.ListOffsetsResultInfo> fetchOffsetsAtTimes(
      Map<Integer, Long> millisByPartition) {
    Map<TopicPartition, OffsetSpec> times = new HashMap<>();
    millisByPartition.forEach(
        (partition, millis) ->
            times.put(
                new TopicPartition(options.topic(), partition), OffsetSpec.forTimestamp(millis)));
    Map<Integer, ListOffsetsResult.ListOffsetsResultInfo> records = new HashMap<>();
    waitForResult(client.listOffsets(times).all())
        .forEach((partition, found) -> records.put(partition.partition(), found));
    return records;
  }

  /** Returns each partition's first offset, or its end before the records of open transactions. */
  public List<Long> fetchOffsets(int partitionCount, OffsetSpec position) {
    List<TopicPartition> partitions = listPartitions(partitionCount);
    var found = waitForResult(requestOffsets(partitions, position).all());
    return partitions.stream()
        .map(partition -> requireNonNull(found.get(partition)).offset())
        .toList();
  }

  /**
   * Resolves the option {@code start}. A partition without a record that late starts at its end.
   */
  public List<Long> fetchStartOffsets(int partitionCount) {
    long startMillis = options.startMillis();
    if (startMillis < 0) {
      return fetchOffsets(
          partitionCount, options.startsAtLatest() ? OffsetSpec.latest() : OffsetSpec.earliest());
    }

    boolean isFuture = startMillis > System.currentTimeMillis();
    // The end is read first, so that a record that arrives between the requests is not passed.
    List<Long> offsets = new ArrayList<>(fetchHighWatermarks(partitionCount));
    fetchOffsetsAtTimes(Maps.toMap(IntStream.range(0, partitionCount).iterator(), _ -> startMillis))
        .forEach(
            (partition, found) -> {
              if (found.offset() >= 0) {
                offsets.set(partition, found.offset());
              } else if (isFuture) {
                throw new InvalidOptionException(
                    "start",
                    "the time %s is in the future, so its offset in partition %d is not known yet; submit the job after that time"
                        .formatted(Instant.ofEpochMilli(startMillis), partition));
              }
            });
    return offsets;
  }

  /**
   * Returns for each partition a leader epoch by which the consumer detects a later truncation
   * below its entry in {@code offsets}. The current epoch ends at or after every existing offset.
   */
  public List<Integer> fetchLeaderEpochs(List<Long> offsets) {
    List<TopicPartition> partitions = listPartitions(offsets.size());
    var ends = waitForResult(requestHighWatermarks(partitions).all());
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

  @Override
  public void close() {
    client.close(Duration.ZERO);
  }

  private Map<Integer, Long> indexByPartition(
      Map<TopicPartition, OffsetAndMetadata> offsets, ToLongFunction<OffsetAndMetadata> selector) {
    Map<Integer, Long> indexed = new HashMap<>();
    offsets.forEach(
        (partition, offset) -> {
          if (offset != null && partition.topic().equals(options.topic())) {
            indexed.put(partition.partition(), selector.applyAsLong(offset));
          }
        });
    return indexed;
  }

  private ListOffsetsResult requestHighWatermarks(List<TopicPartition> partitions) {
    return client.listOffsets(Maps.toMap(partitions, _ -> OffsetSpec.latest()));
  }

  private ListOffsetsResult requestOffsets(List<TopicPartition> partitions, OffsetSpec position) {
    return client.listOffsets(
        Maps.toMap(partitions, _ -> position),
        new ListOffsetsOptions(IsolationLevel.READ_COMMITTED));
  }

  private List<TopicPartition> listPartitions(int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> new TopicPartition(options.topic(), partition))
        .toList();
  }

  /** Returns by partition the first offset of the transaction that a producer has open there. */
  public Map<Integer, Long> fetchTransactionStarts(String transactionalId, int partitionCount) {
    long producerId =
        waitForResult(
                client.describeTransactions(List.of(transactionalId)).description(transactionalId))
            .producerId();
    Map<Integer, Long> starts = new TreeMap<>();
    waitForResult(client.describeProducers(listPartitions(partitionCount)).all())
        .forEach(
            (partition, state) ->
                state.activeProducers().stream()
                    .filter(producer -> producer.producerId() == producerId)
                    .flatMapToLong(producer -> producer.currentTransactionStartOffset().stream())
                    .forEach(offset -> starts.put(partition.partition(), offset)));
    return starts;
  }

  private static <T> T waitForResult(KafkaFuture<T> future) {
    return future.toCompletionStage().toCompletableFuture().join();
  }
}
