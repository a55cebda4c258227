package io.epochlog.testing;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AccessControlEntryFilter;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclBindingFilter;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.quota.ClientQuotaAlteration;
import org.apache.kafka.common.quota.ClientQuotaEntity;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** A new topic on every broker of a {@link KafkaCluster}, and its producers. */
public final class KafkaTopic implements AutoCloseable {
  private static final long SEGMENT_MILLIS = Duration.ofMinutes(5).toMillis();

  private final String name = "events-" + UUID.randomUUID().toString().substring(0, 8);
  private final String servers;
  private final Admin admin;
  private final List<KafkaProducer<String, String>> producers = new ArrayList<>();
  private int segmentCount;

  /** Creates the topic, and waits until its partitions have a leader. */
  public KafkaTopic(KafkaCluster cluster, int partitionCount)
      throws ExecutionException, InterruptedException {
    servers = cluster.getBootstrapServers(KafkaCluster.PLAINTEXT);
    admin = Admin.create(Map.of("bootstrap.servers", servers));
    createTopic(partitionCount);
  }

  public String getName() {
    return name;
  }

  /** Returns the addresses of the plaintext listener. */
  public String getServers() {
    return servers;
  }

  /** Returns a new producer that is ready for {@code beginTransaction}. */
  public KafkaProducer<String, String> createProducer() {
    KafkaProducer<String, String> producer =
        createProducer(Map.of("transactional.id", UUID.randomUUID().toString()));
    producer.initTransactions();
    return producer;
  }

  /** Returns a record of this topic. */
  public ProducerRecord<String, String> createRecord(
      int partition, @Nullable String key, @Nullable String value) {
    return new ProducerRecord<>(name, partition, key, value);
  }

  /** Writes records outside a transaction, so that their offsets are consecutive. */
  public void sendRecords(List<ProducerRecord<String, String>> records)
      throws ExecutionException, InterruptedException {
    sendRecords(records, Map.of());
  }

  /** Like {@link #sendRecords(List)}, with a producer that has {@code settings}. */
  public void sendRecords(
      List<ProducerRecord<String, String>> records, Map<String, Object> settings)
      throws ExecutionException, InterruptedException {
    try (KafkaProducer<String, String> producer = createProducer(settings)) {
      for (var acknowledgement : records.stream().map(producer::send).toList()) {
        acknowledgement.get();
      }
    }
  }

  /** Writes values without keys, outside a transaction. */
  public void sendValues(int partition, List<String> values)
      throws ExecutionException, InterruptedException {
    sendRecords(values.stream().map(value -> createRecord(partition, null, value)).toList());
  }

  /** Returns the committed records of partition 0, once its open transactions have ended. */
  public List<ConsumerRecord<String, String>> readRecords()
      throws ExecutionException, InterruptedException {
    return readRecords(0, new StringDeserializer());
  }

  /** Like {@link #readRecords()}, for any partition and encoding. */
  public <T> List<ConsumerRecord<T, T>> readRecords(
      int partitionIndex, Deserializer<T> deserializer)
      throws ExecutionException, InterruptedException {
    return readRecords(partitionIndex, deserializer, IsolationLevel.READ_UNCOMMITTED);
  }

  /** Like {@link #readRecords(int, Deserializer)}, but ends at the first open transaction. */
  public <T> List<ConsumerRecord<T, T>> readStableRecords(
      int partitionIndex, Deserializer<T> deserializer)
      throws ExecutionException, InterruptedException {
    return readRecords(partitionIndex, deserializer, IsolationLevel.READ_COMMITTED);
  }

  private <T> List<ConsumerRecord<T, T>> readRecords(
      int partitionIndex, Deserializer<T> deserializer, IsolationLevel endIsolation)
      throws ExecutionException, InterruptedException {
    TopicPartition partition = new TopicPartition(name, partitionIndex);
    List<ConsumerRecord<T, T>> records = new ArrayList<>();
    try (KafkaConsumer<T, T> consumer = createConsumer(partition, deserializer)) {
      consumer.seekToBeginning(List.of(partition));
      // A commit returns before its markers are written, so the last stable offset may precede it.
      long end =
          admin
              .listOffsets(
                  Map.of(partition, OffsetSpec.latest()), new ListOffsetsOptions(endIsolation))
              .partitionResult(partition)
              .get()
              .offset();
      while (consumer.position(partition) < end) {
        consumer.poll(Duration.ofMillis(100)).forEach(records::add);
      }
    }
    return records;
  }

  /** Limits the fetches of {@code clientId} from all topics of the cluster. */
  public void setFetchQuota(String clientId, double bytesPerSecond)
      throws ExecutionException, InterruptedException {
    setQuota(clientId, new ClientQuotaAlteration.Op("consumer_byte_rate", bytesPerSecond));
  }

  /** Limits the writes of {@code clientId} to all topics of the cluster. */
  public void setProduceQuota(String clientId, double bytesPerSecond)
      throws ExecutionException, InterruptedException {
    setQuota(clientId, new ClientQuotaAlteration.Op("producer_byte_rate", bytesPerSecond));
  }

  private void setQuota(String clientId, ClientQuotaAlteration.Op limit)
      throws ExecutionException, InterruptedException {
    ClientQuotaEntity client = new ClientQuotaEntity(Map.of(ClientQuotaEntity.CLIENT_ID, clientId));
    admin.alterClientQuotas(List.of(new ClientQuotaAlteration(client, List.of(limit)))).all().get();
  }

  /** Sets a consumer group's offset in one partition. */
  public void commitGroupOffset(String group, int partition, long offset)
      throws ExecutionException, InterruptedException {
    admin
        .alterConsumerGroupOffsets(
            group, Map.of(new TopicPartition(name, partition), new OffsetAndMetadata(offset)))
        .all()
        .get();
  }

  /** Returns by partition the offsets of a consumer group in this topic. */
  public Map<Integer, Long> fetchGroupOffsets(String group)
      throws ExecutionException, InterruptedException {
    Map<Integer, Long> offsets = new HashMap<>();
    admin
        .listConsumerGroupOffsets(group)
        .partitionsToOffsetAndMetadata()
        .get()
        .forEach(
            (partition, offset) -> {
              if (partition.topic().equals(name)) {
                offsets.put(partition.partition(), offset.offset());
              }
            });
    return offsets;
  }

  /** Raises the partition count. */
  public void addPartitions(int totalCount) throws ExecutionException, InterruptedException {
    admin.createPartitions(Map.of(name, NewPartitions.increaseTo(totalCount))).all().get();
    waitForLeaders(totalCount);
  }

  /** Adds one partition, whose only replica is on {@code broker}. */
  public void addPartitionOnBroker(int totalCount, int broker) {
    // A broker without a link to the controller cannot forward the request, so it gets no more than
    // a second.
    await()
        .atMost(Duration.ofMinutes(1))
        .ignoreExceptions()
        .untilAsserted(
            () -> {
              Admin client = Admin.create(Map.of("bootstrap.servers", servers));
              try {
                client
                    .createPartitions(
                        Map.of(
                            name, NewPartitions.increaseTo(totalCount, List.of(List.of(broker)))))
                    .all()
                    .get(1, TimeUnit.SECONDS);
              } catch (ExecutionException e) {
                assertThat(e).hasCauseInstanceOf(InvalidPartitionsException.class);
              } finally {
                client.close(Duration.ZERO);
              }
            });
  }

  /** Moves the only replica of {@code partition} to {@code broker}. */
  public void movePartition(int partition, int broker)
      throws ExecutionException, InterruptedException {
    admin
        .alterPartitionReassignments(
            Map.of(
                new TopicPartition(name, partition),
                Optional.of(new NewPartitionReassignment(List.of(broker)))))
        .all()
        .get();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> admin.listPartitionReassignments().reassignments().get().isEmpty());
  }

  /** Removes the records below {@code offset}, as retention does. */
  public void deleteRecords(int partition, long offset)
      throws ExecutionException, InterruptedException {
    admin
        .deleteRecords(
            Map.of(new TopicPartition(name, partition), RecordsToDelete.beforeOffset(offset)))
        .all()
        .get();
  }

  /** Changes the topic's config, and waits until the broker has the new values. */
  public void setConfigs(Map<String, String> values)
      throws ExecutionException, InterruptedException {
    ConfigResource resource = new ConfigResource(ConfigResource.Type.TOPIC, name);
    List<AlterConfigOp> changes = new ArrayList<>();
    values.forEach(
        (key, value) ->
            changes.add(new AlterConfigOp(new ConfigEntry(key, value), AlterConfigOp.OpType.SET)));
    admin.incrementalAlterConfigs(Map.of(resource, changes)).all().get();
    await("the new config")
        .until(
            () -> {
              Config config =
                  requireNonNull(
                      admin.describeConfigs(List.of(resource)).all().get().get(resource));
              return values.keySet().stream()
                  .allMatch(key -> config.get(key).value().equals(values.get(key)));
            });
  }

  /** Lets the cleaner compact the records that precede a call of {@link #startSegment}. */
  public void enableCompaction(Duration deleteRetention)
      throws ExecutionException, InterruptedException {
    setConfigs(
        Map.of(
            "cleanup.policy",
            "compact",
            "min.cleanable.dirty.ratio",
            "0.0",
            "segment.ms",
            Long.toString(SEGMENT_MILLIS),
            "delete.retention.ms",
            Long.toString(deleteRetention.toMillis())));
  }

  /** Writes a record to partition 0 whose timestamp makes the broker start a new segment. */
  public void startSegment(String key, String value)
      throws ExecutionException, InterruptedException {
    segmentCount++;
    long timestampMillis = System.currentTimeMillis() + segmentCount * SEGMENT_MILLIS;
    sendRecords(List.of(new ProducerRecord<>(name, 0, timestampMillis, key, value)));
  }

  /** Waits until the cleaner has removed the record at {@code offset} of partition 0. */
  public void waitForRemoval(long offset) {
    TopicPartition partition = new TopicPartition(name, 0);
    try (KafkaConsumer<String, String> consumer =
        createConsumer(partition, new StringDeserializer())) {
      await("the removal of offset " + offset)
          .atMost(Duration.ofMinutes(1))
          .until(
              () -> {
                consumer.seek(partition, offset);
                var records = consumer.poll(Duration.ofSeconds(1)).records(partition);
                return !records.isEmpty() && records.getFirst().offset() > offset;
              });
    }
  }

  /** Forbids all clients to describe the topic's config. The broker needs an authorizer. */
  public void denyDescribeConfigs() throws ExecutionException, InterruptedException {
    ResourcePattern pattern = new ResourcePattern(ResourceType.TOPIC, name, PatternType.LITERAL);
    admin
        .createAcls(
            List.of(
                new AclBinding(
                    pattern,
                    new AccessControlEntry(
                        "User:*", "*", AclOperation.ALL, AclPermissionType.ALLOW)),
                new AclBinding(
                    pattern,
                    new AccessControlEntry(
                        "User:*", "*", AclOperation.DESCRIBE_CONFIGS, AclPermissionType.DENY))))
        .all()
        .get();
    await("the new ACLs")
        .until(
            () ->
                admin
                        .describeAcls(
                            new AclBindingFilter(pattern.toFilter(), AccessControlEntryFilter.ANY))
                        .values()
                        .get()
                        .size()
                    == 2);
  }

  /** Deletes the topic, and creates an empty one of the same name. */
  public void recreateTopic(int partitionCount) throws ExecutionException, InterruptedException {
    deleteTopic();
    createTopic(partitionCount);
  }

  /** Deletes the topic, and waits until the brokers no longer list it. */
  public void deleteTopic() throws ExecutionException, InterruptedException {
    admin.deleteTopics(List.of(name)).all().get();
    await().until(() -> !admin.listTopics().names().get().contains(name));
  }

  @Override
  public void close() {
    producers.forEach(producer -> producer.close(Duration.ZERO));
    admin.close(Duration.ZERO);
  }

  private KafkaProducer<String, String> createProducer(Map<String, Object> extraSettings) {
    Map<String, Object> settings = new HashMap<>(extraSettings);
    settings.put("bootstrap.servers", servers);
    settings.putIfAbsent("compression.type", "lz4");
    settings.putIfAbsent("max.request.size", 32 << 20);
    producers.add(new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
    return producers.getLast();
  }

  private <T> KafkaConsumer<T, T> createConsumer(
      TopicPartition partition, Deserializer<T> deserializer) {
    KafkaConsumer<T, T> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                servers,
                "fetch.max.wait.ms",
                10,
                "isolation.level",
                "read_committed"),
            deserializer,
            deserializer);
    consumer.assign(List.of(partition));
    return consumer;
  }

  private void createTopic(int partitionCount) throws ExecutionException, InterruptedException {
    short replicaCount =
        (short) (servers.chars().filter(character -> character == ',').count() + 1);
    admin.createTopics(List.of(new NewTopic(name, partitionCount, replicaCount))).all().get();
    waitForLeaders(partitionCount);
  }

  private void waitForLeaders(int partitionCount) {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    for (int partition = 0; partition < partitionCount; partition++) {
      request.put(new TopicPartition(name, partition), OffsetSpec.latest());
    }
    await()
        .atMost(Duration.ofMinutes(2))
        .ignoreExceptions()
        .until(() -> admin.listOffsets(request).all().get().size() == partitionCount);
  }
}
