package io.epochlog.benchmarks.flink;

import com.google.common.primitives.Longs;
import io.epochlog.testing.KafkaCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Three brokers with transactions and their default of no fsync. Nothing reads during the run. */
final class KafkaTarget implements Target {
  private static final String TOPIC = "payments";
  private static final int PARTITION_COUNT = 6;

  private final KafkaCluster cluster;
  private final String servers;

  KafkaTarget(Path directory) throws IOException {
    // The brokers inherit the class path, but need the client library of their own release.
    System.setProperty(
        "java.class.path",
        System.getProperty("java.class.path").replaceFirst("[^:]*/flink-kafka-clients.jar:", ""));
    cluster =
        KafkaCluster.startNew(
            directory,
            new KafkaCluster.Options(
                3, List.of(), Map.of("min.insync.replicas", "2"), List.of("-Xmx1g")));
    servers = cluster.getBootstrapServers(KafkaCluster.PLAINTEXT);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
      admin
          .createTopics(List.of(new NewTopic(TOPIC, PARTITION_COUNT, (short) 3)))
          .all()
          .toCompletionStage()
          .toCompletableFuture()
          .join();
    }
  }

  @Override
  public Sink<Payment> createSink() {
    return KafkaSink.<Payment>builder()
        .setBootstrapServers(servers)
        .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
        .setTransactionalIdPrefix(TOPIC)
        .setProperty("transaction.timeout.ms", "600000")
        .setProperty("compression.type", "lz4")
        .setProperty("batch.size", "262144")
        .setProperty("linger.ms", "20")
        .setRecordSerializer(
            (payment, _, _) ->
                new ProducerRecord<>(
                    TOPIC, Longs.toByteArray(payment.card()), payment.encodeValue()))
        .build();
  }

  @Override
  public long countCommittedRows() {
    Map<String, Object> settings =
        Map.of(
            "bootstrap.servers",
            servers,
            "isolation.level",
            "read_committed",
            "max.poll.records",
            100_000);
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
      List<TopicPartition> partitions =
          IntStream.range(0, PARTITION_COUNT)
              .mapToObj(index -> new TopicPartition(TOPIC, index))
              .toList();
      consumer.assign(partitions);
      consumer.seekToBeginning(partitions);
      long rowCount = 0;
      do {
        rowCount += consumer.poll(Duration.ofSeconds(2)).count();
      } while (partitions.stream()
          .anyMatch(partition -> consumer.currentLag(partition).orElse(1) > 0));
      return rowCount;
    }
  }

  @Override
  public void close() {
    cluster.close();
  }
}
