package io.epochlog.connector.kafka.sink;

import com.google.common.collect.Table;
import com.google.common.primitives.Ints;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.SinkId;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.IsolationLevel;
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
  private final SinkClients clients;
  private final ClaimRecord claim;
  private final KafkaProducer<byte[], byte[]> producer;
  private final KafkaConsumer<String, byte[]> uncommittedConsumer;
  private final TopicPartition partition;
  private final Uuid targetId;
  private long claimOffset;
  private long lastOffset;
  private byte[] lastValue = {};

  /** The last leader epoch in which the topic had the claim record. */
  private int checkedEpoch = -1;

  ProgressTopic(
      KafkaSinkOptions options,
      SinkClients clients,
      ClaimRecord claim,
      KafkaProducer<byte[], byte[]> producer,
      Uuid targetId)
      throws IOException {
    this.clients = clients;
    this.claim = claim;
    this.producer = producer;
    this.targetId = targetId;
    uncommittedConsumer = clients.createConsumer(IsolationLevel.READ_UNCOMMITTED);
    partition = new TopicPartition(options.progressTopic(), 0);
  }

  /**
   * Fences the earlier writers of the vnodes, and then reads what they have committed. See {@link
   * #fixPartitionCount} for the last two parameters.
   */
  ProgressRecords claimVnodes(
      SinkTopics topics, List<SinkId> predecessorIds, int currentCount, List<SinkId> appendSinkIds)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    claimOffset = commitRecord(claim.formatKey(), new byte[] {ProgressRecords.CLAIM_VERSION});
    ProgressRecords records =
        ProgressRecords.readRecords(clients, uncommittedConsumer, partition, claimOffset);
    List<ClaimRecord> claims =
        records.listClaims().stream().filter(other -> !other.equals(claim)).toList();
    List<ClaimRecord> fenced = new ArrayList<>();
    for (ClaimRecord other : claims) {
      if (other.overlapsClaim(claim) && other.generation() > claim.generation()) {
        throw new SinkException(
            SinkException.Kind.FENCED,
            "generation %d has claimed vnodes %s".formatted(other.generation(), other.vnodes()),
            null);
      }
      if (other.overlapsClaim(claim) || predecessorIds.contains(other.sinkId())) {
        fenced.add(other);
      }
    }
    Table<String, TopicPartition, ProducerState> open =
        new ProducerFencing(topics, clients).fenceProducers(fenced, records, targetId);
    // The deletion below removes the evidence.
    if (fenced.stream()
        .anyMatch(
            other ->
                appendSinkIds.contains(other.sinkId())
                    && records.isEarlierClaimAfterAppendCount(targetId, other))) {
      commitRecord(
          ProgressRecords.formatAppendCountPrefix(targetId) + claim.transactionalId(),
          Ints.toByteArray(currentCount));
    }
    // A claim that fails later must not add to the work of the next one.
    deleteClaims(
        claims.stream()
            .filter(other -> other.isSuperseded(claim, claims))
            .filter(other -> !open.containsRow(other.transactionalId()))
            .toList());
    MarkerRepair.endTransactions(topics, clients, targetId, fenced, open);
    return readCommittedRecords();
  }

  /**
   * Returns the first partition count that any connection has recorded for the target. In mode
   * append, release 0.4.0 has used the present count, whatever was recorded, so the highest count
   * that a claim has recorded after one of that release applies.
   *
   * @param appendSinkIds the sink and its predecessors in that mode, or none in mode upsert
   */
  int fixPartitionCount(ProgressRecords stored, int currentCount, List<SinkId> appendSinkIds)
      throws IOException, ExecutionException, InterruptedException {
    int commonCount =
        findOrRecordCount(
            stored, currentCount, ProgressRecords.formatPartitionCountPrefix(targetId));
    String appendPrefix = ProgressRecords.formatAppendCountPrefix(targetId);
    Optional<Integer> appendCount = stored.findHighestPartitionCount(appendPrefix);
    if (!appendSinkIds.isEmpty() && appendCount.isPresent()) {
      return appendCount.get();
    }
    return appendSinkIds.stream()
            .anyMatch(sinkId -> stored.hasOnlyEarlierProgress(targetId, sinkId))
        ? findOrRecordCount(stored, currentCount, appendPrefix)
        : commonCount;
  }

  private int findOrRecordCount(ProgressRecords stored, int currentCount, String keyPrefix)
      throws IOException, ExecutionException, InterruptedException {
    ProgressRecords records = stored;
    if (records.findPartitionCount(keyPrefix).isEmpty()) {
      commitRecord(keyPrefix + claim.transactionalId(), Ints.toByteArray(currentCount));
      records = readCommittedRecords();
    }
    return records
        .findPartitionCount(keyPrefix)
        .orElseThrow(() -> new IOException("the progress topic has lost a record"));
  }

  /** Adds the progress of all claimed vnodes to the open transaction, and waits for the broker. */
  void writeProgress(List<VnodeProgress> progress, PositionsRecord positions)
      throws ExecutionException, InterruptedException {
    String suffix = claim.formatRange();
    var _ =
        sendRecord(
            ProgressRecords.formatPositionsPrefix(targetId) + suffix, positions.encodeValue());
    lastValue = ProgressRecords.encodeProgress(progress);
    Future<RecordMetadata> metadata =
        sendRecord(ProgressRecords.formatProgressPrefix(targetId) + suffix, lastValue);
    producer.flush();
    lastOffset = metadata.get().offset();
  }

  /**
   * Follows {@link #writeProgress}. If the topic has lost the claim record, a successor may have
   * started without fencing this connection.
   */
  void checkClaimRecord(SinkTopics topics)
      throws IOException, ExecutionException, InterruptedException {
    TargetPosition end = topics.fetchProgressEnd();
    if (end.offset() <= lastOffset) {
      throw new IOException(
          "the leader of progress topic %s has changed during a transaction, which is repeated"
              .formatted(partition.topic()));
    }
    if (end.leaderEpoch() != checkedEpoch
        && !hasRecord(claimOffset, record -> claim.formatKey().equals(record.key()))) {
      throw new IOException(
          "progress topic %s has lost the claim of this connection".formatted(partition.topic()));
    }
    checkedEpoch = end.leaderEpoch();
  }

  /** Returns whether the topic still has the progress of the last {@link #writeProgress}. */
  boolean hasLastProgress() {
    return hasRecord(lastOffset, record -> Arrays.equals(record.value(), lastValue));
  }

  private boolean hasRecord(long offset, Predicate<ConsumerRecord<String, byte[]>> condition) {
    if (fetchEndOffset() <= offset) {
      return false;
    }
    uncommittedConsumer.seek(partition, offset);
    return uncommittedConsumer.poll(clients.getTimeout()).records(partition).stream()
        .limit(1)
        .anyMatch(condition);
  }

  private void deleteClaims(List<ClaimRecord> claims) {
    if (!claims.isEmpty()) {
      beginTransaction();
      for (ClaimRecord superseded : claims) {
        var _ = sendRecord(superseded.formatKey(), null);
      }
      producer.commitTransaction();
    }
  }

  private long commitRecord(String key, byte[] value)
      throws ExecutionException, InterruptedException {
    beginTransaction();
    Future<RecordMetadata> metadata = sendRecord(key, value);
    producer.commitTransaction();
    return metadata.get().offset();
  }

  private void beginTransaction() {
    clients.reportStep("writing to progress topic " + partition.topic());
    producer.beginTransaction();
  }

  private Future<RecordMetadata> sendRecord(String key, byte @Nullable [] value) {
    return producer.send(
        new ProducerRecord<>(partition.topic(), 0, key.getBytes(StandardCharsets.UTF_8), value));
  }

  /** A commit returns before its markers are written, so the last stable offset may precede it. */
  private ProgressRecords readCommittedRecords() throws IOException {
    try (KafkaConsumer<String, byte[]> consumer =
        clients.createConsumer(IsolationLevel.READ_COMMITTED)) {
      return ProgressRecords.readRecords(clients, consumer, partition, fetchEndOffset());
    }
  }

  private long fetchEndOffset() {
    return Collections.max(uncommittedConsumer.endOffsets(List.of(partition)).values());
  }
}
