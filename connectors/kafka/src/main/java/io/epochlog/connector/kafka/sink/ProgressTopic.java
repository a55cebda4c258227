package io.epochlog.connector.kafka.sink;

import com.google.common.collect.Maps;
import com.google.common.primitives.Ints;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.SinkId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * One connection's records in partition 0 of the compacted progress topic. Not thread-safe.
 *
 * <p>Each connection has a new transactional id, so a stale one cannot fence its successor. It
 * initializes that id, appends its {@link ClaimRecord}, and reads all earlier ones. Of two
 * overlapping claims, the later one either finds a higher generation and stops, or fences the
 * earlier one before it reads the progress.
 */
final class ProgressTopic {
  private static final int VNODE_BYTES = Integer.BYTES + 2 * Long.BYTES;

  private final KafkaSinkOptions options;
  private final SinkClients clients;
  private final ClaimRecord claim;
  private final KafkaProducer<byte[], byte[]> producer;
  private final KafkaConsumer<String, byte[]> uncommittedConsumer;
  private final TopicPartition partition;
  private final String progressPrefix;
  private final String partitionCountPrefix;
  private final Map<String, byte[]> committedValuesByKey = new LinkedHashMap<>();
  private final List<ClaimRecord> supersededClaims = new ArrayList<>();
  private long lastOffset;
  private byte[] lastValue = {};

  ProgressTopic(
      KafkaSinkOptions options,
      SinkClients clients,
      ClaimRecord claim,
      KafkaProducer<byte[], byte[]> producer,
      Uuid targetId)
      throws IOException {
    this.options = options;
    this.clients = clients;
    this.claim = claim;
    this.producer = producer;
    uncommittedConsumer = clients.createConsumer(IsolationLevel.READ_UNCOMMITTED);
    partition = new TopicPartition(options.progressTopic(), 0);
    // A topic that is created again has another id, and so no progress.
    progressPrefix = "progress/%s/%s/".formatted(targetId, claim.sinkId());
    partitionCountPrefix = "partitions/%s/".formatted(targetId);
  }

  /** Fences the earlier writers of the vnodes, and then reads what they have committed. */
  void claimVnodes(SinkTopics topics, List<SinkId> predecessorIds)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    producer.initTransactions();
    producer.beginTransaction();
    long offset = commitRecord(claim.formatKey(), new byte[0]);
    List<ClaimRecord> claims =
        readValues(uncommittedConsumer, offset).keySet().stream()
            .filter(key -> key.startsWith(ClaimRecord.KEY_PREFIX) && !key.equals(claim.formatKey()))
            .map(ClaimRecord::parseKey)
            .toList();
    List<String> fencedIds = new ArrayList<>();
    for (ClaimRecord other : claims) {
      if (other.overlapsClaim(claim) && other.generation() > claim.generation()) {
        throw new SinkException(
            SinkException.Kind.FENCED,
            "generation %d has claimed vnodes %s".formatted(other.generation(), other.vnodes()),
            null);
      }
      if (other.overlapsClaim(claim) || predecessorIds.contains(other.sinkId())) {
        fencedIds.add(other.transactionalId());
      }
      if (other.isSuperseded(claim, claims)) {
        supersededClaims.add(other);
      }
    }
    topics.admin().fenceProducers(fencedIds).all().get();
    topics.waitForMarkers(fencedIds);
    readCommittedValues();
  }

  /** Returns the progress of each claimed vnode that has any. */
  Map<Integer, VnodeProgress> getStoredProgress() {
    Map<Integer, VnodeProgress> progress = new HashMap<>();
    committedValuesByKey.forEach(
        (key, value) -> {
          ByteBuffer buffer = ByteBuffer.wrap(value);
          while (key.startsWith(progressPrefix) && buffer.hasRemaining()) {
            int vnode = buffer.getInt();
            progress.put(
                vnode, new VnodeProgress(vnode, new Epoch(buffer.getLong()), buffer.getLong()));
          }
        });
    return Maps.filterKeys(progress, claim.vnodes()::contains);
  }

  /** Returns the first partition count that any connection has recorded for the target. */
  int fixPartitionCount(int currentCount)
      throws IOException, ExecutionException, InterruptedException {
    if (findPartitionCount().isEmpty()) {
      producer.beginTransaction();
      commitRecord(partitionCountPrefix + claim.transactionalId(), Ints.toByteArray(currentCount));
      readCommittedValues();
    }
    return findPartitionCount()
        .orElseThrow(() -> new IOException("the progress topic has lost a record"));
  }

  /** Adds the progress of all claimed vnodes to the open transaction, and commits it. */
  void commitProgress(List<VnodeProgress> progress)
      throws ExecutionException, InterruptedException {
    for (ClaimRecord superseded : supersededClaims) {
      var _ = sendRecord(superseded.formatKey(), null);
    }
    supersededClaims.clear();
    ByteBuffer value = ByteBuffer.allocate(VNODE_BYTES * progress.size());
    progress.forEach(
        entry ->
            value
                .putInt(entry.vnode())
                .putLong(entry.epoch().value())
                .putLong(entry.nextSequence()));
    lastValue = value.array();
    lastOffset =
        commitRecord(
            progressPrefix + claim.vnodes().start() + "/" + claim.vnodes().end(), lastValue);
  }

  /** Returns whether the topic still has the record of the last {@link #commitProgress}. */
  boolean hasLastProgress() {
    if (fetchEndOffset() <= lastOffset) {
      return false;
    }
    uncommittedConsumer.seek(partition, lastOffset);
    return uncommittedConsumer.poll(options.timeout()).records(partition).stream()
        .limit(1)
        .anyMatch(record -> Arrays.equals(record.value(), lastValue));
  }

  private Optional<Integer> findPartitionCount() {
    return committedValuesByKey.entrySet().stream()
        .filter(entry -> entry.getKey().startsWith(partitionCountPrefix))
        .findFirst()
        .map(entry -> Ints.fromByteArray(entry.getValue()));
  }

  private long commitRecord(String key, byte[] value)
      throws ExecutionException, InterruptedException {
    Future<RecordMetadata> metadata = sendRecord(key, value);
    producer.commitTransaction();
    return metadata.get().offset();
  }

  private Future<RecordMetadata> sendRecord(String key, byte @Nullable [] value) {
    return producer.send(
        new ProducerRecord<>(partition.topic(), 0, key.getBytes(StandardCharsets.UTF_8), value));
  }

  /** A commit returns before its markers are written, so the last stable offset may precede it. */
  private void readCommittedValues() throws IOException {
    try (KafkaConsumer<String, byte[]> consumer =
        clients.createConsumer(IsolationLevel.READ_COMMITTED)) {
      committedValuesByKey.clear();
      committedValuesByKey.putAll(readValues(consumer, fetchEndOffset()));
    }
  }

  private long fetchEndOffset() {
    return Collections.max(uncommittedConsumer.endOffsets(List.of(partition)).values());
  }

  /**
   * Returns each key's last value in offset order. It includes fetched records after {@code
   * endOffset}, because compaction may have removed the ones that they replace.
   */
  private Map<String, byte[]> readValues(KafkaConsumer<String, byte[]> consumer, long endOffset) {
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
    Map<String, byte[]> valuesByKey = new LinkedHashMap<>();
    long lastAdvanceNanos = System.nanoTime();
    for (long position = consumer.position(partition);
        position < endOffset;
        position = consumer.position(partition)) {
      for (ConsumerRecord<String, byte[]> record : consumer.poll(Duration.ofMillis(100))) {
        valuesByKey.remove(record.key());
        if (record.value() != null) {
          valuesByKey.put(record.key(), record.value());
        }
      }
      if (consumer.position(partition) > position) {
        lastAdvanceNanos = System.nanoTime();
      } else if (System.nanoTime() - lastAdvanceNanos > options.timeout().toNanos()) {
        throw new KafkaException(
            "progress topic %s is unavailable, or has an open transaction at offset %d"
                .formatted(partition.topic(), position));
      }
    }
    return valuesByKey;
  }
}
