package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.topic.OpenTransaction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Finds the transactions of the protocol before Kafka 4 whose marker may have been omitted. Such a
 * producer keeps its epoch, so two transactions without a marker between them look like one.
 *
 * <p>An omission needs a leader epoch without a leader, which no batch has. A handover between
 * replicas skips no epoch. A scan changes only its own copy.
 */
final class LeaderlessTransactions {
  /**
   * What the scan knows of an open transaction.
   *
   * @param continuesSequence whether its first batch has a sequence above 0
   * @param resumeOffset that of the first batch after a skipped leader epoch, or -1
   * @param hasLaterRecords whether the producer has written records since that offset
   */
  private record Evidence(
      long firstOffset, boolean continuesSequence, long resumeOffset, boolean hasLaterRecords) {}

  private final Map<Long, Evidence> evidenceByProducerId = new HashMap<>();
  private final List<OpenTransaction> ambiguousTransactions = new ArrayList<>();
  private int lastLeaderEpoch = RecordBatch.NO_PARTITION_LEADER_EPOCH;

  /** Returns a copy that keeps only the evidence of {@code openTransactions}. */
  LeaderlessTransactions copy(Collection<OpenTransaction> openTransactions) {
    LeaderlessTransactions copy = new LeaderlessTransactions();
    for (OpenTransaction open : openTransactions) {
      Evidence evidence = evidenceByProducerId.get(open.producerId());
      if (evidence != null && evidence.firstOffset == open.firstOffset()) {
        copy.evidenceByProducerId.put(open.producerId(), evidence);
      }
    }
    copy.ambiguousTransactions.addAll(ambiguousTransactions);
    copy.lastLeaderEpoch = lastLeaderEpoch;
    return copy;
  }

  /** Each has the offset after its ambiguous records as {@code nextEpochOffset}. */
  List<OpenTransaction> getAmbiguousTransactions() {
    return ambiguousTransactions;
  }

  /** Precedes the other calls for {@code batch}. */
  void recordLeaderEpoch(RecordBatch batch) {
    if (lastLeaderEpoch >= 0 && batch.partitionLeaderEpoch() > lastLeaderEpoch + 1) {
      evidenceByProducerId.replaceAll(
          (_, known) ->
              known.resumeOffset >= 0
                  ? known
                  : new Evidence(
                      known.firstOffset, known.continuesSequence, batch.baseOffset(), false));
    }
    lastLeaderEpoch = batch.partitionLeaderEpoch();
  }

  /** Records a batch of {@code open}, which may be its first. */
  void addRecords(RecordBatch batch, OpenTransaction open) {
    Evidence known = evidenceByProducerId.get(open.producerId());
    if (known == null || known.firstOffset != open.firstOffset()) {
      boolean continuesSequence =
          batch.baseOffset() == open.firstOffset() && batch.baseSequence() > 0;
      evidenceByProducerId.put(
          open.producerId(), new Evidence(open.firstOffset(), continuesSequence, -1, false));
    } else if (known.resumeOffset >= 0 && !known.hasLaterRecords) {
      evidenceByProducerId.put(
          open.producerId(),
          new Evidence(known.firstOffset, known.continuesSequence, known.resumeOffset, true));
    }
  }

  /** Decides whether {@code marker} may belong to a later transaction than {@code ended}. */
  void addMarker(RecordBatch marker, OpenTransaction ended, PartitionData fetched) {
    Evidence known = evidenceByProducerId.remove(ended.producerId());
    if (known == null || known.resumeOffset < 0 || known.firstOffset != ended.firstOffset()) {
      return;
    }
    marker.ensureValid();
    // Kafka 4's protocol raises the epoch with every marker, and restarts the sequences. The older
    // one raises it only when a restart or a timeout aborts the transaction.
    boolean hasOlderProtocol =
        marker.producerEpoch() == ended.producerEpoch()
            || (known.continuesSequence && isAbortedFromFirstBatch(ended, fetched));
    // A later transaction that commits has records here, because only a record adds the partition.
    if (hasOlderProtocol && (known.hasLaterRecords || !isCommit(marker))) {
      ambiguousTransactions.add(
          new OpenTransaction(
              ended.producerId(),
              ended.producerEpoch(),
              ended.leaderEpoch(),
              ended.firstOffset(),
              known.resumeOffset));
    }
  }

  /** A scan may begin within a transaction. */
  private static boolean isAbortedFromFirstBatch(OpenTransaction ended, PartitionData fetched) {
    return Objects.requireNonNullElse(fetched.abortedTransactions(), List.<AbortedTransaction>of())
        .stream()
        .anyMatch(
            aborted ->
                aborted.producerId() == ended.producerId()
                    && aborted.firstOffset() == ended.firstOffset());
  }

  private static boolean isCommit(RecordBatch marker) {
    Iterator<Record> records = marker.iterator();
    return records.hasNext()
        && ControlRecordType.parse(records.next().key()) == ControlRecordType.COMMIT;
  }
}
