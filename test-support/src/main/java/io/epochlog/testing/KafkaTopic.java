package io.epochlog.testing;

import static org.awaitility.Awaitility.await;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;

/** A new topic in a one-broker {@link KafkaCluster}, and its producers. */
public final class KafkaTopic implements AutoCloseable {
  private final String name = "events-" + UUID.randomUUID().toString().substring(0, 8);
  private final String servers;
  private final Admin admin;
  private final List<KafkaProducer<String, String>> producers = new ArrayList<>();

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
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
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

  /** Raises the partition count. */
  public void addPartitions(int totalCount) throws ExecutionException, InterruptedException {
    admin.createPartitions(Map.of(name, NewPartitions.increaseTo(totalCount))).all().get();
    waitForLeaders(totalCount);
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

  /** Deletes the topic, and creates an empty one of the same name. */
  public void recreateTopic(int partitionCount) throws ExecutionException, InterruptedException {
    admin.deleteTopics(List.of(name)).all().get();
    await().until(() -> !admin.listTopics().names().get().contains(name));
    createTopic(partitionCount);
  }

  @Override
  public void close() {
    producers.forEach(producer -> producer.close(Duration.ZERO));
    admin.close(Duration.ZERO);
  }

  private KafkaProducer<String, String> createProducer(Map<String, Object> extraSettings) {
    Map<String, Object> settings = new HashMap<>(extraSettings);
    settings.put("bootstrap.servers", servers);
    settings.put("compression.type", "lz4");
    settings.put("max.request.size", 32 << 20);
    producers.add(new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
    return producers.getLast();
  }

  private void createTopic(int partitionCount) throws ExecutionException, InterruptedException {
    admin.createTopics(List.of(new NewTopic(name, partitionCount, (short) 1))).all().get();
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
