package io.epochlog.connector.kafka.sink;

import com.google.common.collect.Table;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.kafka.common.TransactionMarkers;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.requests.TransactionResult;

/**
 * Writes the markers that Kafka has omitted or lost of a fenced connection's last transaction.
 *
 * <p>The transaction gets the result that it has in another partition. If it has none anywhere, no
 * consumer can see it, and it is aborted. So an interrupted or concurrent repair ends alike.
 *
 * @param records the progress topic with its uncommitted records, as read after the fencing
 */
record MarkerRepair(
    KafkaSinkOptions options,
    SinkClients clients,
    TransactionMarkers markers,
    Uuid targetId,
    ProgressRecords records) {
  /** Ends the transactions that {@link ProducerFencing#fenceProducers} has found {@code open}. */
  static void endTransactions(
      SinkTopics topics,
      SinkClients clients,
      Uuid targetId,
      List<ClaimRecord> claims,
      Table<String, TopicPartition, ProducerState> open)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    if (open.isEmpty()) {
      return;
    }
    ProgressRecords records =
        ProgressRecords.readAllRecords(clients, topics.getProgressPartition());
    try (TransactionMarkers markers = topics.openMarkers()) {
      MarkerRepair repair = new MarkerRepair(topics.options(), clients, markers, targetId, records);
      for (ClaimRecord claim : claims) {
        if (open.containsRow(claim.transactionalId())) {
          repair.endTransaction(claim, open.row(claim.transactionalId()));
        }
      }
    }
  }

  private void endTransaction(ClaimRecord claim, Map<TopicPartition, ProducerState> openPartitions)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    Optional<TransactionResult> result =
        records.hasPositionRecords(claim) ? findResult(claim, openPartitions) : Optional.empty();
    if (result.isEmpty()) {
      throw createStop(openPartitions, "the topics do not show whether it has committed");
    }
    for (Map.Entry<TopicPartition, ProducerState> open : openPartitions.entrySet()) {
      clients.reportStep("writing the missing transaction marker of partition " + open.getKey());
      if (!markers.tryWriteMarker(open.getKey(), open.getValue(), result.get())) {
        throw createStop(
            openPartitions,
            "the sink writes the marker itself once its user has the permission Alter on the cluster");
      }
    }
  }

  private Optional<TransactionResult> findResult(
      ClaimRecord claim, Map<TopicPartition, ProducerState> openPartitions)
      throws IOException, ExecutionException, InterruptedException {
    ProgressRecords.Entry entry = records.findLastTransaction(targetId, claim);
    if (entry == null) {
      return Optional.of(TransactionResult.ABORT);
    }
    PositionsRecord last = PositionsRecord.decodeValue(entry.value());
    // An offset of the transaction of that record, in each partition that it has written.
    Map<TopicPartition, Long> offsets = new LinkedHashMap<>();
    offsets.put(new TopicPartition(options.progressTopic(), 0), entry.offset());
    for (int partition : last.writtenPartitions()) {
      offsets.put(new TopicPartition(options.topic(), partition), last.getEndOffset(partition) - 1);
    }
    for (Map.Entry<TopicPartition, ProducerState> open : openPartitions.entrySet()) {
      TopicPartition partition = open.getKey();
      long endOffset =
          partition.topic().equals(options.topic())
              ? last.getEndOffset(partition.partition())
              : entry.offset() + 1;
      if (open.getValue().currentTransactionStartOffset().orElseThrow() >= endOffset) {
        // A later transaction is open. Rows commit only after their record.
        return Optional.of(TransactionResult.ABORT);
      }
      if (!offsets.containsKey(partition)) {
        // An earlier transaction is open. A connection ends at its first failure.
        return openPartitions.size() == 1
            ? Optional.of(TransactionResult.COMMIT)
            : Optional.empty();
      }
    }
    offsets.keySet().removeAll(openPartitions.keySet());
    long producerId = openPartitions.values().iterator().next().producerId();
    for (Map.Entry<TopicPartition, Long> ended : offsets.entrySet()) {
      Optional<TransactionResult> result =
          markers.findMarker(
              ended.getKey(),
              producerId,
              ended.getValue(),
              () -> clients.reportStep("reading the markers of partition " + ended.getKey()));
      if (result.isPresent()) {
        return result;
      }
    }
    return offsets.isEmpty() ? Optional.of(TransactionResult.ABORT) : Optional.empty();
  }

  private static SinkException createStop(
      Map<TopicPartition, ProducerState> openPartitions, String reason) {
    return new SinkException(
        SinkException.Kind.REJECTED,
        ("partitions %s lack the marker of an ended transaction, which hides their later records;"
                + " %s; or add a sink for a new topic and progress topic with --from retained, and"
                + " remove this one; aborting the transaction by hand can lose or double committed"
                + " records")
            .formatted(openPartitions.keySet(), reason),
        null);
  }
}
