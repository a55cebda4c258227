package io.epochlog.connector.kafka.sink;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Maps;
import com.google.common.collect.Table;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.kafka.common.TransactionMarkers;
import io.epochlog.core.id.VnodeRange;
import java.io.IOException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.TransactionResult;

/**
 * Finds transactions of a claim's vnodes that have committed in only one of the two topics, because
 * the other has lost the end of a partition. It runs after the fencing, and reads the target only
 * if a leader epoch has risen since their last commit.
 *
 * @param targetEnds the target's ends after the fencing
 */
record LostCommitCheck(
    SinkTopics topics,
    SinkClients clients,
    ClaimRecord claim,
    Map<Integer, TargetPosition> targetEnds) {
  /** The offset of a producer's last transaction in a partition that has not been aborted. */
  private record LastTransaction(long offset, boolean isOpen) {}

  void checkCommits(ProgressRecords stored, Uuid targetId)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    Map<Integer, ProgressRecords.Entry> entriesByVnode =
        stored.findPositionsEntries(targetId, claim);
    int progressEpoch = stored.getLeaderEpoch();
    try (TransactionMarkers markers = topics.openMarkers()) {
      for (ProgressRecords.Entry entry : Set.copyOf(entriesByVnode.values())) {
        PositionsRecord record = PositionsRecord.decodeValue(entry.value());
        checkMarkers(markers, record);
        if (entry.leaderEpoch() != progressEpoch) {
          checkLaterRecords(
              markers, entry, Maps.filterValues(entriesByVnode, entry::equals).keySet());
        }
      }
    }
  }

  /** If a commit marker is lost, the producer's next marker ends those records too. */
  private void checkMarkers(TransactionMarkers markers, PositionsRecord record)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    for (Map.Entry<Integer, TargetPosition> end : targetEnds.entrySet()) {
      TargetPosition position = record.positionsByPartition().get(end.getKey());
      if (position != null
          && position.leaderEpoch() != end.getValue().leaderEpoch()
          && markers
              .findResult(createPartition(end.getKey()), position.offset() - 1, this::reportStep)
              .equals(Optional.of(TransactionResult.ABORT))) {
        throw topics.createLossError(
            "partition %d of topic %s has lost the commit marker of the records before offset %d, and has aborted them"
                .formatted(end.getKey(), topics.options().topic(), position.offset()));
      }
    }
  }

  /** Fails if a connection with one of {@code vnodes} has committed after {@code entry}. */
  private void checkLaterRecords(
      TransactionMarkers markers, ProgressRecords.Entry entry, Set<Integer> vnodes)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    PositionsRecord record = PositionsRecord.decodeValue(entry.value());
    Table<Long, Integer, LastTransaction> transactions = HashBasedTable.create();
    for (var start :
        topics
            .admin()
            .listOffsets(Maps.toMap(topics.listTargetPartitions(), _ -> OffsetSpec.earliest()))
            .all()
            .get()
            .entrySet()) {
      int partition = start.getKey().partition();
      long startOffset =
          Math.max(
              start.getValue().offset(), record.targetEndOffsets().getOrDefault(partition, 0L));
      transactions.column(partition).putAll(scanPartition(markers, partition, startOffset));
    }
    if (transactions.isEmpty()) {
      return;
    }
    // Kafka may have forgotten the transactional id of the connection that has written the entry.
    OptionalLong writerId =
        markers.findProducerId(topics.getProgressPartition(), entry.offset(), this::reportStep);
    if (writerId.isPresent() && transactions.containsRow(writerId.getAsLong())) {
      rejectTransactions(transactions.row(writerId.getAsLong()));
    }
    for (TransactionListing producer : listProducers(transactions.rowKeySet())) {
      Optional<VnodeRange> range =
          TransactionalId.findVnodes(producer.transactionalId(), claim.sinkId());
      if (range.isPresent() && vnodes.stream().anyMatch(range.get()::contains)) {
        rejectTransactions(transactions.row(producer.producerId()));
      }
    }
  }

  private void rejectTransactions(Map<Integer, LastTransaction> transactionsByPartition)
      throws IOException, SinkException {
    for (Map.Entry<Integer, LastTransaction> entry : transactionsByPartition.entrySet()) {
      if (!entry.getValue().isOpen) {
        throw topics.createLossError(
            "progress topic %s has lost the progress of committed records, such as offset %d in partition %d of topic %s"
                .formatted(
                    topics.options().progressTopic(),
                    entry.getValue().offset,
                    entry.getKey(),
                    topics.options().topic()));
      }
    }
    throw new IOException(
        "partitions %s have an open transaction of a connection that progress topic %s does not list"
            .formatted(transactionsByPartition.keySet(), topics.options().progressTopic()));
  }

  /** Returns by producer id a committed transaction from {@code startOffset} on, or an open one. */
  private Map<Long, LastTransaction> scanPartition(
      TransactionMarkers markers, int partition, long startOffset)
      throws IOException, ExecutionException, InterruptedException {
    Map<Long, LastTransaction> transactions = new HashMap<>();
    TargetPosition end = targetEnds.get(partition);
    if (end == null || startOffset >= end.offset()) {
      return transactions;
    }
    Map<Long, Long> openOffsets = new HashMap<>();
    markers.scanBatches(
        createPartition(partition),
        startOffset,
        this::reportStep,
        batch -> {
          if (batch.isControlBatch()) {
            Long offset = openOffsets.remove(batch.producerId());
            if (offset != null
                && TransactionMarkers.parseMarker(batch)
                    .equals(Optional.of(TransactionResult.COMMIT))) {
              transactions.put(batch.producerId(), new LastTransaction(offset, false));
            }
          } else if (batch.isTransactional()) {
            openOffsets.put(batch.producerId(), batch.lastOffset());
          }
          return batch.nextOffset() < end.offset();
        });
    openOffsets.forEach(
        (producerId, offset) ->
            transactions.putIfAbsent(producerId, new LastTransaction(offset, true)));
    return transactions;
  }

  private List<TransactionListing> listProducers(Set<Long> producerIds)
      throws ExecutionException, InterruptedException {
    return List.copyOf(
        topics
            .admin()
            .listTransactions(
                new ListTransactionsOptions().filterProducerIds(new HashSet<>(producerIds)))
            .all()
            .get());
  }

  private TopicPartition createPartition(int index) {
    return new TopicPartition(topics.options().topic(), index);
  }

  private void reportStep() {
    clients.reportStep("comparing the progress with topic " + topics.options().topic());
  }
}
