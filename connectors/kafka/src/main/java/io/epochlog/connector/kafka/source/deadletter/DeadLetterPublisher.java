package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.base.Ascii;
import com.google.common.base.Stopwatch;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.common.KafkaErrors;
import io.epochlog.connector.kafka.source.KafkaOptions;
import io.epochlog.connector.kafka.source.RecordKeys;
import io.epochlog.connector.kafka.source.TopicAdmin;
import io.epochlog.connector.kafka.source.TopicScan;
import io.epochlog.connector.kafka.source.fetch.BatchDecoder;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.text.InputException;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.TopicConfig;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * Copies the records that a completed checkpoint lists as {@link PendingDeadLetters} to the
 * dead-letter topic. One Kafka transaction writes them and moves a consumer group past them, and a
 * new producer fences the previous one before it reads that group. So each is written once.
 * Thread-safe.
 */
public final class DeadLetterPublisher {
  /** Later letters are left to the next transaction. */
  private static final Duration SCAN_TIMEOUT = Duration.ofSeconds(5);

  /** A paused job keeps its pending letters, and Kafka expires the offsets of an idle group. */
  private static final Duration REFRESH_INTERVAL = Duration.ofMinutes(10);

  private static final int DEFAULT_MAX_MESSAGE_BYTES = 1 << 20;
  private static final int MAX_ERROR_LENGTH = 500;
  private static final int MAX_FAILURE_COUNT = 3;

  /** Covers the batch's header and the added record headers. */
  private static final int OVERHEAD_BYTES = 3 << 10;

  private final KafkaOptions options;
  private final Schema schema;
  private volatile long refreshNanos = System.nanoTime();

  public DeadLetterPublisher(KafkaOptions options, Schema schema) {
    this.options = options;
    this.schema = schema;
  }

  /** Publishes the letters of {@code splits}, which are all partitions of the topic. */
  public void publishLetters(List<Split> splits) throws IOException {
    List<RangeSet<Long>> pending = decodeOffsets(splits);
    if (!options.deadLetters().isEnabled() || pending.stream().allMatch(RangeSet::isEmpty)) {
      return;
    }
    try (TopicAdmin admin = new TopicAdmin(options)) {
      removePublished(pending, admin.fetchPublishedOffsets());
      if (System.nanoTime() - refreshNanos >= 0 || !pending.stream().allMatch(RangeSet::isEmpty)) {
        runTransaction(admin, pending);
        refreshNanos = System.nanoTime() + REFRESH_INTERVAL.toNanos();
      }
    } catch (KafkaException | CompletionException e) {
      throw new IOException(KafkaErrors.describeCause(options, e));
    }
  }

  /** Like {@link #publishLetters}, and returns only when none is left. */
  public void publishAllLetters(List<Split> splits) throws IOException {
    int failureCount = 0;
    while (hasUnpublishedLetters(splits)) {
      if (!options.deadLetters().isEnabled()) {
        throw new IOException(
            "dead letters of topic %s are pending; set dead_letter_topic again and run job update"
                .formatted(options.topic()));
      }
      try {
        publishLetters(splits);
      } catch (IOException e) {
        // The producer of a worker may have fenced this one.
        if (++failureCount == MAX_FAILURE_COUNT) {
          throw new IOException(
              "dead letters wait for topic %s: %s"
                  .formatted(options.deadLetters().topic(), e.getMessage()),
              e);
        }
      }
    }
  }

  private boolean hasUnpublishedLetters(List<Split> splits) throws IOException {
    List<RangeSet<Long>> pending = decodeOffsets(splits);
    if (!pending.stream().allMatch(RangeSet::isEmpty)) {
      removePublished(pending, TopicAdmin.runQuery(options, TopicAdmin::fetchPublishedOffsets));
    }
    return !pending.stream().allMatch(RangeSet::isEmpty);
  }

  private List<RangeSet<Long>> decodeOffsets(List<Split> splits) {
    return splits.stream()
        .sorted(Comparator.comparing(split -> Integer.valueOf(split.id())))
        .map(split -> PendingDeadLetters.decodeOffsets(options, split))
        .toList();
  }

  private void runTransaction(TopicAdmin admin, List<RangeSet<Long>> pending) throws IOException {
    String limit =
        admin.fetchConfigs(options.deadLetters().topic()).get(TopicConfig.MAX_MESSAGE_BYTES_CONFIG);
    int maxBytes = limit == null ? DEFAULT_MAX_MESSAGE_BYTES : Integer.parseInt(limit);
    KafkaProducer<byte[], byte[]> producer = createProducer(maxBytes);
    try {
      producer.initTransactions();
      Map<Integer, Long> ends = admin.fetchStablePublishedOffsets(pending.size());
      removePublished(pending, ends);
      producer.beginTransaction();
      new Batch(producer, pending, ends, maxBytes - OVERHEAD_BYTES).sendLetters(admin);
      Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
      ends.forEach(
          (partition, end) ->
              offsets.put(
                  new TopicPartition(options.topic(), partition), new OffsetAndMetadata(end)));
      producer.sendOffsetsToTransaction(offsets, createGroupMetadata());
      producer.commitTransaction();
    } finally {
      // The next producer, or the transaction's timeout, aborts an open transaction.
      producer.close(Duration.ZERO);
    }
  }

  private static void removePublished(List<RangeSet<Long>> pending, Map<Integer, Long> ends) {
    for (int partition = 0; partition < pending.size(); partition++) {
      pending.get(partition).remove(Range.lessThan(ends.getOrDefault(partition, 0L)));
    }
  }

  private KafkaProducer<byte[], byte[]> createProducer(int maxBytes) throws IOException {
    Map<String, Object> properties = options.client().loadProperties();
    properties.put(
        ProducerConfig.TRANSACTIONAL_ID_CONFIG, options.deadLetters().id() + "-" + options.topic());
    properties.put(ProducerConfig.ACKS_CONFIG, "all");
    properties.put(ProducerConfig.MAX_BLOCK_MS_CONFIG, options.timeout().toMillis());
    properties.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, maxBytes);
    properties.put(ProducerConfig.BATCH_SIZE_CONFIG, Math.min(maxBytes, 64 << 10));
    properties.put(
        ProducerConfig.BUFFER_MEMORY_CONFIG,
        Math.clamp(maxBytes, 2L << 20, 2L * BatchDecoder.MAX_RECORD_BYTES));
    return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
  }

  /** The group has no members, so there is no consumer to take its metadata from. */
  @SuppressWarnings("removal")
  private ConsumerGroupMetadata createGroupMetadata() {
    return new ConsumerGroupMetadata(options.deadLetters().id());
  }

  /**
   * The letters of one transaction. Each is removed from {@code pending} and raises {@code ends}.
   */
  private final class Batch {
    private final KafkaProducer<byte[], byte[]> producer;
    private final List<RangeSet<Long>> pending;
    private final Map<Integer, Long> ends;
    private final int maxContentBytes;
    private final RecordKeys decoder = new RecordKeys(options, schema);
    private final Stopwatch sending = Stopwatch.createUnstarted();
    private boolean timedOut;

    Batch(
        KafkaProducer<byte[], byte[]> producer,
        List<RangeSet<Long>> pending,
        Map<Integer, Long> ends,
        int maxContentBytes) {
      this.producer = producer;
      this.pending = pending;
      this.ends = ends;
      this.maxContentBytes = maxContentBytes;
    }

    void sendLetters(TopicAdmin admin) throws IOException {
      List<Long> starts =
          new ArrayList<>(admin.fetchOffsets(pending.size(), OffsetSpec.earliest()));
      List<Long> limits = new ArrayList<>();
      for (RangeSet<Long> offsets : pending) {
        int partition = limits.size();
        limits.add(offsets.isEmpty() ? 0 : offsets.span().upperEndpoint());
        starts.set(
            partition,
            Math.max(
                starts.get(partition), offsets.isEmpty() ? 0 : offsets.span().lowerEndpoint()));
      }
      TopicScan.scanRecords(options, TopicScan.createPositions(starts), limits, this::visitRecord);
      for (int partition = 0; partition < pending.size() && !timedOut; partition++) {
        sendRemovedLetters(partition, Long.MAX_VALUE);
      }
    }

    private boolean visitRecord(int partition, RecordChunk chunk, int index) {
      RecordChunk.Entry entry = chunk.getEntry(index);
      sendRemovedLetters(partition, entry.offset());
      if (pending.get(partition).contains(entry.offset())) {
        boolean fits = !entry.isOmitted() && entry.end() - entry.keyStart() <= maxContentBytes;
        List<Header> headers = fits ? chunk.getHeaders(index) : new ArrayList<>();
        addHeader(headers, "timestamp", entry.timestampMillis());
        addHeader(
            headers,
            "error",
            Ascii.truncate(describeRejection(partition, chunk, index), MAX_ERROR_LENGTH, "..."));
        if (fits) {
          sendLetter(
              partition,
              entry.offset(),
              copyField(chunk, entry.keyStart(), entry.keyLength()),
              copyField(chunk, entry.valueStart(), entry.valueLength()),
              headers);
        } else {
          addHeader(headers, "omitted", "the record exceeds the topic's max.message.bytes");
          sendLetter(partition, entry.offset(), null, null, headers);
        }
      }
      timedOut |= sending.elapsed().compareTo(SCAN_TIMEOUT) > 0;
      return !timedOut;
    }

    /** Sends the pending letters below {@code end}, whose records the topic no longer has. */
    private void sendRemovedLetters(int partition, long end) {
      RangeSet<Long> offsets = pending.get(partition);
      while (!offsets.isEmpty() && offsets.span().lowerEndpoint() < end) {
        List<Header> headers = new ArrayList<>();
        addHeader(headers, "omitted", "retention or compaction has removed the record");
        sendLetter(partition, offsets.span().lowerEndpoint(), null, null, headers);
      }
    }

    private void sendLetter(
        int partition,
        long offset,
        byte @Nullable [] key,
        byte @Nullable [] value,
        List<Header> headers) {
      addHeader(headers, "topic", options.topic());
      addHeader(headers, "partition", partition);
      addHeader(headers, "offset", offset);
      // A failed send fails the commit.
      var _ =
          producer.send(
              new ProducerRecord<>(options.deadLetters().topic(), null, key, value, headers));
      pending.get(partition).remove(Range.lessThan(offset + 1));
      ends.put(partition, offset + 1);
      if (!sending.isRunning()) {
        sending.start();
      }
    }

    private String describeRejection(int partition, RecordChunk chunk, int index) {
      try {
        var _ = decoder.hashKeys(partition, chunk, index);
        return "the record was rejected under the job's former options or schema";
      } catch (InputException e) {
        return String.valueOf(e.getMessage());
      }
    }
  }

  private static byte @Nullable [] copyField(RecordChunk chunk, int start, int length) {
    return length < 0 ? null : Arrays.copyOfRange(chunk.getData(), start, start + length);
  }

  private static void addHeader(List<Header> headers, String name, Object value) {
    headers.add(
        new RecordHeader("epochlog." + name, value.toString().getBytes(StandardCharsets.UTF_8)));
  }
}
