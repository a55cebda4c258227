package io.epochlog.cli.bench;

import com.google.common.io.Closer;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.connector.generator.OfferSchedule;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.SchemaRegistryServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A temporary Kafka broker, whose topic gets card events on a schedule. */
public final class KafkaInput implements AutoCloseable {
  /** The producer waits at this many unsaved records, which bounds the broker's disk usage. */
  private static final long MAX_UNSAVED_ROW_COUNT = 10_000_000;

  private static final int MAX_THREAD_COUNT = 12;
  private static final long ROWS_PER_SECOND_PER_THREAD = 50_000;
  private static final Duration DELETION_INTERVAL = Duration.ofSeconds(2);

  private final Closer resources = Closer.create();
  private final Admin admin;
  private final EventTopic topic;
  private @Nullable EventProducer producer;
  private final OfferSchedule shares;
  private long[] deletableOffsets;
  private long deletionMillis;

  /**
   * Starts the broker beside {@code directory}, and creates a partition for each split of {@code
   * source}.
   */
  public KafkaInput(Path directory, InputType type, GeneratorSource source, boolean hasEventCount)
      throws IOException {
    int partitionCount = source.discoverSplits().size();
    shares = source.getSchedule();
    deletableOffsets = new long[partitionCount];
    try {
      KafkaCluster broker =
          KafkaCluster.startNew(directory.resolve("..").normalize(), createBrokerOptions());
      resources.register(broker::close);
      String servers = broker.getBootstrapServers(KafkaCluster.PLAINTEXT);
      InputRows rows = new InputRows(source.getGenerator(), partitionCount);
      if (type == InputType.KAFKA_AVRO) {
        SchemaRegistryServer registry = new SchemaRegistryServer(null);
        resources.register(registry::close);
        topic = new EventTopic(servers, registry.getUrl(), rows, hasEventCount);
        topic.registerSchema(registry);
      } else {
        topic = new EventTopic(servers, null, rows, hasEventCount);
      }
      admin = topic.createAdmin();
      resources.register(admin::close);
      String segmentBytes = Integer.toString((1 << 30) / partitionCount);
      topic.createTopic(
          admin, shares, Map.of("segment.bytes", segmentBytes, "file.delete.delay.ms", "1000"));
    } catch (IOException | RuntimeException e) {
      resources.close();
      throw e;
    }
  }

  /** Returns the topic. */
  public EventTopic getTopic() {
    return topic;
  }

  /** Returns the record count of each partition. */
  public long[] fetchEndOffsets() {
    return topic.fetchEndOffsets(admin);
  }

  /** Starts to send the events of {@code schedule}, whose rate is {@code rowsPerSecond}. */
  public void startProducer(OfferSchedule schedule, long rowsPerSecond) {
    int partitionCount = topic.rows().partitionCount();
    EventProducer started = new EventProducer(topic, schedule, fetchEndOffsets());
    resources.register(started::close);
    producer = started;
    recordSavedOffsets(new long[partitionCount]);
    started.startThreads(
        new VnodeRange(0, partitionCount),
        Math.clamp(
            Math.ceilDiv(rowsPerSecond, ROWS_PER_SECOND_PER_THREAD),
            1,
            Math.min(partitionCount, MAX_THREAD_COUNT)));
  }

  long getProducerLagMillis() {
    return producer == null
        ? 0
        : producer.getLagMillis(new VnodeRange(0, topic.rows().partitionCount()));
  }

  /** Stops sending events. */
  public void stopProducer() {
    if (producer != null) {
      producer.close();
    }
  }

  /**
   * Lets the producer advance, and deletes the records that were saved at least 2 s ago. Throws if
   * the producer has failed.
   */
  public void recordSavedOffsets(long[] offsets) {
    if (producer != null) {
      producer.checkSending();
      producer.setRowLimits(
          partition ->
              offsets[partition] + (long) (MAX_UNSAVED_ROW_COUNT * shares.getShare(partition)));
    }
    long nowMillis = System.currentTimeMillis();
    if (nowMillis - deletionMillis >= DELETION_INTERVAL.toMillis()) {
      Map<TopicPartition, RecordsToDelete> request = new HashMap<>();
      for (int partition = 0; partition < offsets.length; partition++) {
        request.put(
            new TopicPartition(EventTopic.NAME, partition),
            RecordsToDelete.beforeOffset(deletableOffsets[partition]));
      }
      admin.deleteRecords(request);
      deletableOffsets = offsets;
      deletionMillis = nowMillis;
    }
  }

  @Override
  public void close() throws IOException {
    resources.close();
  }

  private static KafkaCluster.Options createBrokerOptions() {
    return new KafkaCluster.Options(
        1,
        List.of(),
        Map.of("log.retention.check.interval.ms", "1000", "log.initial.task.delay.ms", "1000"),
        List.of("-Xms1g", "-Xmx1g"));
  }
}
