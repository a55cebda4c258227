package io.epochlog.connector.kafka.sink;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.SinkException;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the target still has the committed records. Not thread-safe.
 *
 * <p>A partition loses records only when its leader epoch rises, as at a restart or an election.
 * Later records can fill the same offsets again, but the leader knows where each epoch has ended.
 */
final class TargetPositions {
  private static final TargetPosition UNKNOWN_END = new TargetPosition(-1, 0);

  private final SinkTopics topics;
  private final SinkClients clients;
  private final Map<Integer, TargetPosition> committedPositions = new HashMap<>();

  /** The partitions' ends at the last check. */
  private Map<Integer, TargetPosition> checkedEnds;

  private @Nullable KafkaConsumer<String, byte[]> consumer;

  /** Fails while a partition has no leader. */
  TargetPositions(SinkTopics topics, SinkClients clients)
      throws ExecutionException, InterruptedException, SinkException {
    this.topics = topics;
    this.clients = clients;
    checkedEnds = topics.fetchTargetEnds();
  }

  /** Checks the positions of earlier connections, and includes them in later checks. */
  void addStoredPositions(List<Map<Integer, TargetPosition>> records)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    checkedEnds = topics.fetchTargetEnds();
    for (Map<Integer, TargetPosition> positions : records) {
      clients.reportStep("comparing the offsets of topic " + topics.options().topic());
      checkPositions(positions);
      positions.forEach(
          (partition, position) ->
              committedPositions.merge(
                  partition, position, (old, next) -> next.offset() > old.offset() ? next : old));
    }
  }

  /**
   * Runs between transactions, and returns whether a leader epoch has changed since the last call.
   *
   * @throws SinkException of kind {@code REJECTED} if a partition has lost committed records
   */
  boolean checkCommittedRecords()
      throws IOException, ExecutionException, InterruptedException, SinkException {
    Map<Integer, TargetPosition> previousEnds = checkedEnds;
    checkedEnds = topics.fetchTargetEnds();
    Map<Integer, TargetPosition> affected =
        Maps.filterEntries(
            committedPositions,
            entry ->
                getEpoch(previousEnds, entry.getKey()) != getEpoch(checkedEnds, entry.getKey())
                    || getEnd(entry.getKey()).offset() < entry.getValue().offset());
    checkPositions(affected);
    return !affected.isEmpty();
  }

  /**
   * Adds the acknowledged records of the open transaction, and returns the positions to commit with
   * it. An acknowledgement names no epoch, so the epoch must be that of the transaction's start.
   */
  Map<Integer, TargetPosition> addTransaction(Map<Integer, Long> endOffsetsByPartition)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    Map<Integer, TargetPosition> ends =
        endOffsetsByPartition.isEmpty() ? checkedEnds : topics.fetchTargetEnds();
    for (Map.Entry<Integer, Long> entry : endOffsetsByPartition.entrySet()) {
      int epoch = getEpoch(checkedEnds, entry.getKey());
      TargetPosition end = ends.getOrDefault(entry.getKey(), UNKNOWN_END);
      // A former leader may still answer with its epoch, but lacks its successor's records.
      if (end.leaderEpoch() != epoch || end.offset() < entry.getValue()) {
        throw new IOException(
            "the leader of partition %d has changed during a transaction, which is repeated"
                .formatted(entry.getKey()));
      }
      committedPositions.put(entry.getKey(), new TargetPosition(epoch, entry.getValue()));
    }
    return committedPositions;
  }

  /** Returns the partitions' ends at the last check. */
  Map<Integer, TargetPosition> getCheckedEnds() {
    return checkedEnds;
  }

  /** Returns by partition an offset between the sink's known records and any that follow. */
  Map<Integer, Long> getEndOffsets() {
    Map<Integer, Long> offsets =
        new HashMap<>(Maps.transformValues(checkedEnds, TargetPosition::offset));
    committedPositions.forEach(
        (partition, position) -> offsets.merge(partition, position.offset(), Math::max));
    return offsets;
  }

  private void checkPositions(Map<Integer, TargetPosition> positions)
      throws IOException, SinkException {
    Map<TopicPartition, OffsetAndMetadata> earlierEpochs = new HashMap<>();
    for (Map.Entry<Integer, TargetPosition> entry : positions.entrySet()) {
      TargetPosition position = entry.getValue();
      TargetPosition end = getEnd(entry.getKey());
      if (end.leaderEpoch() < position.leaderEpoch()) {
        throw new IOException(
            "the leader of partition %d has epoch %d, but the sink has written in epoch %d"
                .formatted(entry.getKey(), end.leaderEpoch(), position.leaderEpoch()));
      }
      if (end.offset() < position.offset()) {
        throw createLossError(entry.getKey(), end.offset(), position.offset());
      }
      if (position.leaderEpoch() >= 0 && position.leaderEpoch() < end.leaderEpoch()) {
        earlierEpochs.put(
            new TopicPartition(topics.options().topic(), entry.getKey()),
            new OffsetAndMetadata(position.offset(), Optional.of(position.leaderEpoch()), ""));
      }
    }
    if (!earlierEpochs.isEmpty()) {
      checkEpochEnds(earlierEpochs);
    }
  }

  /** The consumer compares a position with the end of its epoch, and fetches no record for that. */
  private void checkEpochEnds(Map<TopicPartition, OffsetAndMetadata> positions)
      throws IOException, SinkException {
    if (consumer == null) {
      consumer = clients.createConsumer(IsolationLevel.READ_UNCOMMITTED);
    }
    consumer.assign(positions.keySet());
    // Without the metadata that this loads, the consumer would skip the comparison.
    var _ = consumer.endOffsets(positions.keySet());
    // A seek with the present epoch makes it discard a former leader, which would see no loss.
    for (TopicPartition partition : positions.keySet()) {
      int epoch = getEnd(partition.partition()).leaderEpoch();
      consumer.seek(partition, new OffsetAndMetadata(0, Optional.of(epoch), ""));
    }
    var _ = consumer.endOffsets(positions.keySet());
    positions.forEach(consumer::seek);
    try {
      positions.keySet().forEach(consumer::position);
    } catch (LogTruncationException e) {
      TopicPartition partition = e.partitions().iterator().next();
      OffsetAndMetadata divergence = e.divergentOffsets().get(partition);
      throw createLossError(
          partition.partition(),
          divergence == null ? 0 : divergence.offset(),
          requireNonNull(positions.get(partition)).offset());
    }
  }

  private TargetPosition getEnd(int partition) {
    return checkedEnds.getOrDefault(partition, UNKNOWN_END);
  }

  private static int getEpoch(Map<Integer, TargetPosition> ends, int partition) {
    TargetPosition end = ends.get(partition);
    return end == null ? -1 : end.leaderEpoch();
  }

  private SinkException createLossError(int partition, long startOffset, long endOffset) {
    return topics.createLossError(
        "partition %d of topic %s has lost committed records between offsets %d and %d"
            .formatted(partition, topics.options().topic(), startOffset, endOffset));
  }
}
