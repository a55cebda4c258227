package io.epochlog.connector.kafka.source.deadletter;

import io.epochlog.connector.kafka.source.fetch.BatchDecoder;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import java.io.IOException;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Creates the transactional producers of the dead-letter topic. */
final class DeadLetterProducers {
  /** Lets a transaction end before its timeout while a quota delays its records. */
  static final int MAX_UNFLUSHED_BYTES = 128 << 10;

  /**
   * A quota also delays the requests that end a transaction, so they may take as long as Kafka's
   * default {@code transaction.timeout.ms}. {@link #fetchBatchBytes} detects an outage sooner.
   */
  private static final long MIN_BLOCK_MILLIS = 60_000;

  private static final int MAX_BATCH_BYTES = 64 << 10;
  private static final int BATCH_OVERHEAD_BYTES = 128;
  private static final int HEADER_OVERHEAD_BYTES = 10;

  /** Above every letter, so that only the broker decides whether one is too large. */
  private static final int MAX_REQUEST_BYTES = BatchDecoder.MAX_RECORD_BYTES + MAX_BATCH_BYTES;

  private DeadLetterProducers() {}

  /** Returns a batch size within the topic's {@code max.message.bytes}, if that is readable. */
  static int fetchBatchBytes(KafkaOptions options, TopicAdmin admin) {
    String limit =
        admin.fetchConfigs(options.deadLetters().topic()).get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG);
    return limit == null ? MAX_BATCH_BYTES : Math.min(Integer.parseInt(limit), MAX_BATCH_BYTES);
  }

  /** Creates a producer whose transactional id is the job's dead-letter id and {@code idSuffix}. */
  static KafkaProducer<byte[], byte[]> createProducer(
      KafkaOptions options, String idSuffix, int batchBytes, Map<String, Object> settings)
      throws IOException {
    Map<String, Object> properties = options.client().loadProperties();
    properties.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, getTransactionalId(options, idSuffix));
    properties.put(ProducerConfig.ACKS_CONFIG, "all");
    properties.put(
        ProducerConfig.MAX_BLOCK_MS_CONFIG,
        Math.max(MIN_BLOCK_MILLIS, options.timeout().toMillis()));
    properties.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, MAX_REQUEST_BYTES);
    properties.put(ProducerConfig.BATCH_SIZE_CONFIG, batchBytes);
    properties.put(ProducerConfig.BUFFER_MEMORY_CONFIG, MAX_REQUEST_BYTES);
    properties.putAll(settings);
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  static String getTransactionalId(KafkaOptions options, String idSuffix) {
    return options.deadLetters().id() + "-" + idSuffix;
  }

  /** Returns an upper bound of the size of a batch that has only {@code record}. */
  static long estimateBytes(ProducerRecord<byte[], byte[]> record) {
    long byteCount = BATCH_OVERHEAD_BYTES + getLength(record.key()) + getLength(record.value());
    for (Header header : record.headers()) {
      byteCount +=
          HEADER_OVERHEAD_BYTES + Utils.utf8Length(header.key()) + getLength(header.value());
    }
    return byteCount;
  }

  private static long getLength(byte @Nullable [] bytes) {
    return bytes == null ? 0 : bytes.length;
  }
}
