package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.topic.TransactionOutcomes;
import java.util.Comparator;
import java.util.HashSet;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/** Recognizes the aborted batches among one partition's fetched ones, as Kafka's consumer does. */
final class AbortedTransactions {
  private final Queue<AbortedTransaction> pending =
      new PriorityQueue<>(Comparator.comparingLong(AbortedTransaction::firstOffset));
  private final Set<Long> producerIds = new HashSet<>();

  private final TransactionOutcomes outcomes;
  private final int partition;

  AbortedTransactions(PartitionData fetched, TransactionOutcomes outcomes) {
    this.outcomes = outcomes;
    partition = fetched.partitionIndex();
    if (fetched.abortedTransactions() != null) {
      pending.addAll(fetched.abortedTransactions());
    }
  }

  /** Takes every batch in order, and returns whether it is neither a marker nor aborted. */
  boolean admitBatch(RecordBatch batch) {
    while (!pending.isEmpty() && pending.element().firstOffset() <= batch.lastOffset()) {
      producerIds.add(pending.remove().producerId());
    }
    if (!batch.isControlBatch()) {
      return !batch.isTransactional()
          || outcomes
              .findOutcome(partition, batch.producerId(), batch.baseOffset())
              .orElse(!producerIds.contains(batch.producerId()));
    }
    for (Record marker : batch) {
      if (ControlRecordType.parse(marker.key()) == ControlRecordType.ABORT) {
        producerIds.remove(batch.producerId());
      }
    }
    return false;
  }
}
