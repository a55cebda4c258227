package io.epochlog.connector.kafka.sink;

import static org.awaitility.Awaitility.await;

import com.google.common.collect.Iterables;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.kafka.common.TransactionMarkers;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import io.epochlog.testing.SinkContract;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AbortTransactionSpec;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;

/** Reads and damages the partitions of a cluster with one broker. */
record BrokerLogs(KafkaCluster cluster) {
  /** Does what {@code transactional.id.expiration.ms} does to every id. */
  void forgetTransactionalIds() throws IOException {
    try (Stream<Path> files = Files.walk(cluster.getDataDirectory(0))) {
      for (Path file : files.toList()) {
        if (file.toString().matches(".*/__transaction_state-\\d+/\\d+\\.log")) {
          Files.write(file, new byte[0]);
        }
      }
    }
  }

  /** Writes the abort marker with which the producer's next transaction ends. */
  void abortHangingTransaction(KafkaTopic topic) throws Exception {
    TopicPartition partition = new TopicPartition(topic.getName(), 0);
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", topic.getServers()))) {
      ProducerState producer =
          Iterables.getOnlyElement(
              TransactionMarkers.listOpenTransactions(admin, List.of(partition)).values());
      admin
          .abortTransaction(
              new AbortTransactionSpec(
                  partition,
                  producer.producerId(),
                  (short) producer.producerEpoch(),
                  producer.coordinatorEpoch().orElse(0)))
          .all()
          .get();
    }
  }

  void waitForBatchCount(KafkaTopic topic, int expectedCount) {
    await().atMost(Duration.ofMinutes(1)).until(() -> countBatches(topic) == expectedCount);
  }

  /** Returns the number of batches in partition 0, including its markers. */
  int countBatches(KafkaTopic topic) throws IOException {
    try (RandomAccessFile segment = openSegment(topic)) {
      return listBatchPositions(segment).size();
    }
  }

  /** Does what a power loss does to the unsynced tail of a partition. */
  void removeLastBatches(KafkaTopic topic, int batchCount) throws IOException {
    try (RandomAccessFile segment = openSegment(topic)) {
      segment.setLength(listBatchPositions(segment).reversed().get(batchCount - 1));
    }
  }

  /** The result is that of a lost batch that the later ones follow. */
  void removeBatch(KafkaTopic topic, int index) throws IOException {
    try (RandomAccessFile segment = openSegment(topic)) {
      List<Long> positions = listBatchPositions(segment);
      byte[] tail = new byte[(int) (segment.length() - positions.get(index + 1))];
      segment.seek(positions.get(index + 1));
      segment.readFully(tail);
      segment.seek(positions.get(index));
      segment.write(tail);
      segment.setLength(segment.getFilePointer());
    }
  }

  RandomAccessFile openSegment(KafkaTopic topic) throws IOException {
    Path directory = cluster.getDataDirectory(0).resolve(topic.getName() + "-0");
    return new RandomAccessFile(directory.resolve("0".repeat(20) + ".log").toFile(), "rw");
  }

  /** A batch starts with its offset and its remaining length. */
  private static List<Long> listBatchPositions(RandomAccessFile segment) throws IOException {
    List<Long> positions = new ArrayList<>();
    for (long position = 0; position < segment.length(); ) {
      positions.add(position);
      segment.seek(position + Long.BYTES);
      position += Long.BYTES + Integer.BYTES + segment.readInt();
    }
    return positions;
  }

  void waitForRemovedBatch(ConnectorOptions sink, long offset) throws Exception {
    KafkaSinkOptions options = KafkaSinkOptions.parseOptions(sink, SinkContract.SCHEMA);
    TopicPartition partition = new TopicPartition(options.topic(), 0);
    try (SinkClients clients = new SinkClients(options);
        TransactionMarkers markers = new SinkTopics(options, clients.createAdmin()).openMarkers()) {
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .until(() -> markers.findProducerId(partition, offset, () -> {}).isEmpty());
    }
  }
}
