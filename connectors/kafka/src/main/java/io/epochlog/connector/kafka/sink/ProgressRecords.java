package io.epochlog.connector.kafka.sink;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.SinkId;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * The contents of a progress topic. The keys of a target's records have its id, so a target that is
 * created again has none.
 *
 * @param entriesByKey each key's last record, in offset order
 */
record ProgressRecords(Map<String, Entry> entriesByKey) {
  /** Unlike one of release 0.4.0, a connection with this claim writes a {@link PositionsRecord}. */
  static final byte CLAIM_VERSION = 1;

  private static final int VNODE_BYTES = Integer.BYTES + 2 * Long.BYTES;

  /** The last record of a key. */
  @SuppressWarnings("ArrayRecordComponent")
  record Entry(String key, long offset, int leaderEpoch, byte[] value) {}

  /**
   * Includes fetched records after {@code endOffset}, because compaction may have removed the ones
   * that they replace. It fails only if it does not advance for the sink's timeout.
   */
  static ProgressRecords readRecords(
      SinkClients clients,
      KafkaConsumer<String, byte[]> consumer,
      TopicPartition partition,
      long endOffset) {
    String step = "reading progress topic " + partition.topic();
    clients.reportStep(step);
    consumer.assign(List.of(partition));
    consumer.seekToBeginning(List.of(partition));
    Map<String, Entry> entriesByKey = new LinkedHashMap<>();
    long lastAdvanceNanos = System.nanoTime();
    for (long position = consumer.position(partition);
        position < endOffset;
        position = consumer.position(partition)) {
      // Under a quota, a broker delays one fetch by many seconds.
      clients.reportStep(step);
      for (ConsumerRecord<String, byte[]> record : consumer.poll(Duration.ofMillis(100))) {
        entriesByKey.remove(record.key());
        if (record.key() != null && record.value() != null) {
          entriesByKey.put(
              record.key(),
              new Entry(
                  record.key(), record.offset(), record.leaderEpoch().orElse(-1), record.value()));
        }
      }
      if (consumer.position(partition) > position) {
        lastAdvanceNanos = System.nanoTime();
      } else if (System.nanoTime() - lastAdvanceNanos > clients.getTimeout().toNanos()) {
        throw new KafkaException(
            "progress topic %s is unavailable, or has an open transaction at offset %d"
                .formatted(partition.topic(), position));
      }
    }
    return new ProgressRecords(entriesByKey);
  }

  /** Includes the records of open and aborted transactions. */
  static ProgressRecords readAllRecords(SinkClients clients, TopicPartition partition)
      throws IOException {
    try (KafkaConsumer<String, byte[]> consumer =
        clients.createConsumer(IsolationLevel.READ_UNCOMMITTED)) {
      long endOffset = Collections.max(consumer.endOffsets(List.of(partition)).values());
      return readRecords(clients, consumer, partition, endOffset);
    }
  }

  static String formatProgressPrefix(Uuid targetId) {
    return "progress/%s/".formatted(targetId);
  }

  static String formatPositionsPrefix(Uuid targetId) {
    return "offsets/%s/".formatted(targetId);
  }

  static String formatPartitionCountPrefix(Uuid targetId) {
    return "partitions/%s/".formatted(targetId);
  }

  /** Such a count overrides the other for sinks in mode append. */
  static String formatAppendCountPrefix(Uuid targetId) {
    return "append-partitions/%s/".formatted(targetId);
  }

  static byte[] encodeProgress(List<VnodeProgress> progress) {
    ByteBuffer value = ByteBuffer.allocate(VNODE_BYTES * progress.size());
    progress.forEach(
        entry ->
            value
                .putInt(entry.vnode())
                .putLong(entry.epoch().value())
                .putLong(entry.nextSequence()));
    return value.array();
  }

  List<ClaimRecord> listClaims() {
    return streamEntries(ClaimRecord.KEY_PREFIX)
        .map(entry -> ClaimRecord.parseKey(entry.key))
        .toList();
  }

  /** Returns the newest progress of each vnode that has any. */
  Map<Integer, VnodeProgress> getProgress(Uuid targetId, SinkId sinkId) {
    Map<Integer, VnodeProgress> progress = new HashMap<>();
    streamEntries(formatProgressPrefix(targetId) + sinkId + "/")
        .flatMap(entry -> decodeProgress(entry.value).stream())
        .forEach(entry -> progress.put(entry.vnode(), entry));
    return progress;
  }

  /** Returns the last positions of each vnode range that the sink has had. */
  Stream<Map<Integer, TargetPosition>> streamPositions(Uuid targetId, SinkId sinkId) {
    return streamEntries(formatPositionsPrefix(targetId) + sinkId + "/")
        .map(entry -> PositionsRecord.decodeValue(entry.value).positionsByPartition());
  }

  boolean hasPositionRecords(ClaimRecord claim) {
    Entry entry = entriesByKey.get(claim.formatKey());
    return entry != null && entry.value.length > 0;
  }

  /** Returns the last {@link PositionsRecord} of the vnodes, if {@code claim} has written it. */
  @Nullable Entry findLastTransaction(Uuid targetId, ClaimRecord claim) {
    Entry entry = entriesByKey.get(formatPositionsPrefix(targetId) + claim.formatRange());
    return entry != null
            && PositionsRecord.decodeValue(entry.value)
                .transactionalId()
                .equals(claim.transactionalId())
        ? entry
        : null;
  }

  /** Returns the newest {@link PositionsRecord} of each vnode of {@code claim} that has any. */
  Map<Integer, Entry> findPositionsEntries(Uuid targetId, ClaimRecord claim) {
    String prefix = formatPositionsPrefix(targetId) + claim.sinkId() + "/";
    Map<Integer, Entry> entriesByVnode = new HashMap<>();
    for (Entry entry : streamEntries(prefix).toList()) {
      List<String> range = Splitter.on('/').splitToList(entry.key.substring(prefix.length()));
      IntStream.range(Integer.parseInt(range.get(0)), Integer.parseInt(range.get(1)))
          .filter(claim.vnodes()::contains)
          .forEach(vnode -> entriesByVnode.put(vnode, entry));
    }
    return entriesByVnode;
  }

  /** Returns the leader epoch of the last record. */
  int getLeaderEpoch() {
    return entriesByKey.values().stream().mapToInt(Entry::leaderEpoch).max().orElse(-1);
  }

  /** Returns the first partition count that any connection has recorded under the prefix. */
  Optional<Integer> findPartitionCount(String keyPrefix) {
    return streamEntries(keyPrefix).findFirst().map(entry -> Ints.fromByteArray(entry.value));
  }

  Optional<Integer> findHighestPartitionCount(String keyPrefix) {
    return streamEntries(keyPrefix)
        .map(entry -> Ints.fromByteArray(entry.value))
        .max(Integer::compare);
  }

  /**
   * Returns whether release 0.4.0 has written {@code claim}, and no count of mode append follows.
   */
  boolean isEarlierClaimAfterAppendCount(Uuid targetId, ClaimRecord claim) {
    Entry record = entriesByKey.get(claim.formatKey());
    return record != null
        && !hasPositionRecords(claim)
        && streamEntries(formatAppendCountPrefix(targetId))
            .noneMatch(count -> count.offset > record.offset);
  }

  /** Returns whether the sink has progress, and only release 0.4.0 has written it. */
  boolean hasOnlyEarlierProgress(Uuid targetId, SinkId sinkId) {
    return !getProgress(targetId, sinkId).isEmpty()
        && streamPositions(targetId, sinkId).findAny().isEmpty();
  }

  /** Returns the sinks that have committed rows. A claim alone stores epoch 0. */
  Set<SinkId> listCommittedSinkIds(Uuid targetId) {
    return streamEntries(formatProgressPrefix(targetId))
        .filter(
            entry ->
                decodeProgress(entry.value).stream()
                    .anyMatch(progress -> progress.epoch().value() > 0))
        .map(entry -> SinkId.parse(entry.key.split("/", 4)[2]))
        .collect(Collectors.toSet());
  }

  private Stream<Entry> streamEntries(String keyPrefix) {
    return entriesByKey.values().stream().filter(entry -> entry.key.startsWith(keyPrefix));
  }

  private static List<VnodeProgress> decodeProgress(byte[] value) {
    List<VnodeProgress> progress = new ArrayList<>();
    ByteBuffer buffer = ByteBuffer.wrap(value);
    while (buffer.hasRemaining()) {
      progress.add(
          new VnodeProgress(buffer.getInt(), new Epoch(buffer.getLong()), buffer.getLong()));
    }
    return progress;
  }
}
