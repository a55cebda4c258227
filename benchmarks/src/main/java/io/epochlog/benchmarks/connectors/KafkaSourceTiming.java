package io.epochlog.benchmarks.connectors;

import static com.google.common.base.Verify.verify;
import static io.epochlog.benchmarks.connectors.ConnectorTimings.SCHEMA;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.protobuf.ByteString;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Source;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceReader;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.text.Conventions;
import io.epochlog.connector.text.FieldMapping;
import io.epochlog.connector.text.FieldPath;
import io.epochlog.connector.text.JsonObjectParser;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.testing.KafkaCluster;
import io.epochlog.testing.KafkaTopic;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** From connecting until the last row: one reader, against a consumer with the same JSON parser. */
final class KafkaSourceTiming {
  private static final int PARTITION_COUNT = 8;
  private static final VnodeRange VNODES = new VnodeRange(0, 512);

  private final KafkaTopic topic;
  private final int rowCount;
  private final ConnectorOptions options;
  private final RowBatch rows = new RowBatch(SCHEMA);
  private long expectedAmount;

  private KafkaSourceTiming(KafkaTopic topic, int rowCount) {
    this.topic = topic;
    this.rowCount = rowCount;
    options =
        ConnectorOptions.create("kafka", Path.of("."))
            .withOption("bootstrap_servers", topic.getServers())
            .withOption("topic", topic.getName())
            .withOption("end", "latest");
  }

  static void printTimings() throws Exception {
    try (KafkaCluster cluster =
        KafkaCluster.startNew(
            Path.of(System.getProperty("java.io.tmpdir")),
            new KafkaCluster.Options(1, List.of(), Map.of(), List.of("-Xmx1g")))) {
      for (int rowCount : new int[] {4_000_000, 1000}) {
        try (KafkaTopic topic = new KafkaTopic(cluster, PARTITION_COUNT)) {
          new KafkaSourceTiming(topic, rowCount).compareReaders();
        }
      }
    }
  }

  private void compareReaders() throws Exception {
    SplittableRandom random = new SplittableRandom();
    List<ProducerRecord<String, String>> records = new ArrayList<>();
    for (int row = 0; row < rowCount; row++) {
      ConnectorTimings.Payment payment = ConnectorTimings.Payment.draw(random);
      expectedAmount += payment.amount();
      String value =
          "{\"card_id\": \"%s\", \"payments\": 1, \"amount\": %d, \"merchant\": \"%s\"}"
              .formatted(payment.cardId(), payment.amount(), payment.merchant());
      records.add(topic.createRecord(row % PARTITION_COUNT, null, value));
    }
    topic.sendRecords(records);
    records.clear();
    SourceFactory factory = ConnectorRegistry.load().getSourceFactory("kafka");
    ConnectorOptions resolved = factory.resolveOptions(options);
    ConnectorTimings.compareCandidates(
        rowCount + " records",
        ImmutableMap.of(
            "source",
            () -> readWithSource(factory.createSource(resolved, SCHEMA, VNODES.end())),
            "bare consumer",
            this::readWithConsumer));
  }

  private Duration readWithSource(Source source) throws IOException, InterruptedException {
    Stopwatch stopwatch = Stopwatch.createStarted();
    long amount = 0;
    try (SourceReader reader =
        source.createReader(
            source.discoverSplits().stream()
                .map(id -> new Split(id, VNODES, ByteString.EMPTY))
                .toList())) {
      Semaphore inputs = new Semaphore(0);
      reader.setInputListener(inputs::release);
      while (reader.getUnfinishedSplitCount() > 0) {
        inputs.drainPermits();
        reader.pollRows(rows, 4096, 1 << 20);
        reader.getOffsets();
        verify(reader.getErrors().isEmpty(), "the source failed: %s", reader.getErrors());
        if (rows.isEmpty()) {
          // Like a worker, which sleeps until input is announced or its poll interval has passed.
          inputs.tryAcquire(2, TimeUnit.MILLISECONDS);
        }
        amount += takeAmounts();
      }
      return checkAmount(amount, stopwatch);
    }
  }

  private Duration readWithConsumer() {
    Stopwatch stopwatch = Stopwatch.createStarted();
    FieldMapping mapping = FieldMapping.parse(options);
    JsonObjectParser parser =
        new JsonObjectParser(
            SCHEMA,
            mapping.createTarget(SCHEMA, FieldPath.VALUE_ROOT),
            mapping.times(),
            Conventions.NONE,
            "");
    KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            Map.<String, Object>of(
                "bootstrap.servers",
                topic.getServers(),
                "isolation.level",
                "read_committed",
                "max.poll.records",
                2000,
                "receive.buffer.bytes",
                -1,
                "enable.metrics.push",
                false,
                "metric.reporters",
                ""),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    consumer.assign(
        IntStream.range(0, PARTITION_COUNT)
            .mapToObj(partition -> new TopicPartition(topic.getName(), partition))
            .toList());
    consumer.assignment().forEach(partition -> consumer.seek(partition, 0));
    long amount = 0;
    for (int readCount = 0; readCount < rowCount; ) {
      for (ConsumerRecord<byte[], byte[]> record : consumer.poll(Duration.ofSeconds(1))) {
        RowBuilder row = rows.beginRow();
        parser.parseObject(row, record.value(), 0, record.value().length);
        row.endRow(Operation.INSERT, VNODES);
        readCount++;
      }
      amount += takeAmounts();
    }
    Duration elapsed = checkAmount(amount, stopwatch);
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    return elapsed;
  }

  private long takeAmounts() {
    long amount = Arrays.stream(rows.getColumn(2).getLongVector(0), 0, rows.getRowCount()).sum();
    rows.clear();
    return amount;
  }

  private Duration checkAmount(long amount, Stopwatch stopwatch) {
    verify(amount == expectedAmount, "the amounts total %s; expected %s", amount, expectedAmount);
    return stopwatch.elapsed();
  }
}
