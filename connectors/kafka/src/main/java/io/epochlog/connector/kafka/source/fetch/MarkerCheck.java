package io.epochlog.connector.kafka.source.fetch;

import io.epochlog.connector.kafka.source.topic.OpenTransaction;
import io.epochlog.connector.kafka.source.topic.TransactionOutcomes;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.NodeApiVersions;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.feature.SupportedVersionRange;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.FetchResponse;
import org.jspecify.annotations.Nullable;

/**
 * Finds, in the batch headers of one response, a transaction whose marker Kafka has omitted
 * (KAFKA-20734). The broker gives its records the outcome of the producer's next transaction. Under
 * the transaction protocol of Kafka 4, that one has a later producer epoch. {@link
 * LeaderlessTransactions} covers the older protocol.
 *
 * <p>Kafka omits a marker only while the partition has no leader. So only the records of an ended
 * leader epoch wait until their marker has been seen, for which the fetches run ahead.
 *
 * @param openTransactions those without a marker before {@code endOffset}
 * @param endOffset follows the last batch that has been scanned
 * @param leaderless is not saved with an offset, because a new scan finds it again
 */
record MarkerCheck(
    List<OpenTransaction> openTransactions, long endOffset, LeaderlessTransactions leaderless) {
  static final MarkerCheck NONE = new MarkerCheck(List.of(), 0);

  /** The {@code metadata.version} of Kafka 4.3, the first release that omits markers. */
  private static final int FIRST_OMITTING_METADATA_VERSION = 30;

  MarkerCheck(List<OpenTransaction> openTransactions, long endOffset) {
    this(openTransactions, endOffset, new LeaderlessTransactions());
  }

  /** Returns whether a broker may omit markers. {@code versions} is null after its disconnect. */
  static boolean mayOmitMarkers(@Nullable NodeApiVersions versions) {
    if (versions == null) {
      return true;
    }
    SupportedVersionRange range = versions.supportedFeatures().get("metadata.version");
    return range != null && range.max() >= FIRST_OMITTING_METADATA_VERSION;
  }

  /** Returns the check that scans the batches from {@code offset} again. */
  MarkerCheck restartAt(long offset) {
    return new MarkerCheck(
        openTransactions.stream()
            .filter(open -> open.lacksMarker() || open.firstOffset() < offset)
            .toList(),
        offset);
  }

  /**
   * Restarts the check if {@code fetched}, which begins at {@code offset}, lacks the first batch of
   * a transaction that an earlier response had. Compaction may then have removed its marker too.
   */
  MarkerCheck verifyUnreadTransactions(PartitionData fetched, long offset) {
    Set<Long> firstOffsets = new HashSet<>();
    openTransactions.forEach(open -> firstOffsets.add(open.firstOffset()));
    firstOffsets.removeIf(firstOffset -> firstOffset < offset);
    if (firstOffsets.isEmpty()) {
      return this;
    }
    long responseEnd = offset;
    try {
      for (RecordBatch batch : FetchResponse.recordsOrFail(fetched).batches()) {
        if (batch.isTransactional() && batch.countOrNull() > 0) {
          firstOffsets.remove(batch.baseOffset());
        }
        responseEnd = batch.nextOffset();
      }
    } catch (KafkaException _) {
      // The decoder stops at the corrupt batch.
    }
    return firstOffsets.isEmpty() || Collections.min(firstOffsets) >= responseEnd
        ? this
        : new MarkerCheck(
            openTransactions.stream().filter(open -> open.firstOffset() < offset).toList(), offset);
  }

  /**
   * Returns the check after those batches of {@code fetched} that follow {@link #endOffset}.
   *
   * @param decodedOffset the records before it may have been fetched long ago
   */
  MarkerCheck scanBatches(PartitionData fetched, long decodedOffset, TransactionOutcomes outcomes) {
    List<OpenTransaction> unmarked = new ArrayList<>();
    Map<Long, OpenTransaction> openByProducer = new LinkedHashMap<>();
    for (OpenTransaction transaction : openTransactions) {
      if (transaction.lacksMarker()) {
        unmarked.add(transaction);
      } else {
        openByProducer.put(transaction.producerId(), transaction);
      }
    }

    LeaderlessTransactions scanned = leaderless.copy(openByProducer.values());
    long nextOffset = endOffset;
    try {
      for (RecordBatch batch : FetchResponse.recordsOrFail(fetched).batches()) {
        if (batch.nextOffset() <= nextOffset) {
          continue;
        }
        if (batch.baseOffset() > nextOffset) {
          // Compaction removes a marker only after all records of its transaction.
          openByProducer.values().removeIf(open -> open.firstOffset() < decodedOffset);
        }
        if (!outcomes.trustsMarkers()) {
          scanned.recordLeaderEpoch(batch);
        }
        if (batch.isControlBatch()) {
          OpenTransaction ended = openByProducer.remove(batch.producerId());
          if (ended != null && endsLaterTransaction(batch, ended)) {
            addUnmarked(ended, batch, unmarked);
          } else if (ended != null) {
            scanned.addMarker(batch, ended, fetched);
          }
        } else if (batch.isTransactional()
            && batch.countOrNull() > 0
            && outcomes
                .findOutcome(fetched.partitionIndex(), batch.producerId(), batch.baseOffset())
                .isEmpty()) {
          scanned.addRecords(batch, addBatch(batch, openByProducer, unmarked));
        }
        nextOffset = batch.nextOffset();
      }
    } catch (KafkaException _) {
      // No record waits for a later marker, so that the decoder reaches the corrupt batch.
      openByProducer.clear();
    }

    unmarked.addAll(openByProducer.values());
    unmarked.removeIf(
        open ->
            outcomes
                .findOutcome(fetched.partitionIndex(), open.producerId(), open.firstOffset())
                .isPresent());
    return new MarkerCheck(List.copyOf(unmarked), nextOffset, scanned);
  }

  /** Returns the transaction of {@code batch}, if its marker must be seen before its records. */
  Optional<OpenTransaction> findUnverifiedTransaction(RecordBatch batch, int leaderEpoch) {
    if (batch.partitionLeaderEpoch() >= leaderEpoch || !batch.isTransactional()) {
      return Optional.empty();
    }
    return openTransactions.stream()
        .filter(
            open ->
                open.producerId() == batch.producerId() && open.firstOffset() <= batch.baseOffset())
        .findFirst();
  }

  /** Returns the transaction of {@code batch}. */
  private static OpenTransaction addBatch(
      RecordBatch batch,
      Map<Long, OpenTransaction> openByProducer,
      List<OpenTransaction> unmarked) {
    OpenTransaction open = openByProducer.get(batch.producerId());
    if (open != null && open.producerEpoch() == batch.producerEpoch()) {
      return open;
    }
    if (open != null) {
      addUnmarked(open, batch, unmarked);
    }
    OpenTransaction opened =
        new OpenTransaction(
            batch.producerId(),
            batch.producerEpoch(),
            batch.partitionLeaderEpoch(),
            batch.baseOffset(),
            -1);
    openByProducer.put(batch.producerId(), opened);
    return opened;
  }

  /**
   * A transaction's own marker has at most its next epoch. Kafka 4.0.0 adds another one when it
   * fences the producer (KAFKA-19367), so only a marker of a later leader counts.
   */
  private static boolean endsLaterTransaction(RecordBatch marker, OpenTransaction open) {
    return marker.producerEpoch() > open.producerEpoch() + 1
        && marker.partitionLeaderEpoch() > open.leaderEpoch();
  }

  private static void addUnmarked(
      OpenTransaction open, RecordBatch nextBatch, List<OpenTransaction> unmarked) {
    if (unmarked.stream()
        .noneMatch(
            known ->
                known.producerId() == open.producerId()
                    && known.nextEpochOffset() == nextBatch.baseOffset())) {
      nextBatch.ensureValid();
      unmarked.add(
          new OpenTransaction(
              open.producerId(),
              open.producerEpoch(),
              open.leaderEpoch(),
              open.firstOffset(),
              nextBatch.baseOffset()));
    }
  }

  /**
   * Says why the partition must stop at {@code offset}, before the batch at {@code batchOffset}.
   */
  Optional<String> findStopCause(
      int partition, long batchOffset, long offset, TransactionOutcomes outcomes) {
    List<OpenTransaction> ambiguous = leaderless.getAmbiguousTransactions();
    if (ambiguous.isEmpty() && openTransactions.stream().noneMatch(OpenTransaction::lacksMarker)) {
      return Optional.empty();
    }
    List<OpenTransaction> unmarked =
        Stream.concat(openTransactions.stream(), ambiguous.stream())
            .filter(OpenTransaction::lacksMarker)
            .sorted(Comparator.comparingLong(OpenTransaction::firstOffset))
            .toList();
    if (unmarked.getFirst().firstOffset() > batchOffset) {
      return Optional.empty();
    }
    List<String> ids = unmarked.stream().map(open -> outcomes.formatId(partition, open)).toList();
    boolean isAmbiguous = ambiguous.contains(unmarked.getFirst());
    return Optional.of(
        (isAmbiguous
                ? "the partition had no leader during a transaction, so Kafka may have"
                : "Kafka has")
            + describeOmission(unmarked.getFirst(), ids.getFirst(), offset)
            + (isAmbiguous
                ? ". To take the outcome that Kafka's consumers get, set %s: true instead"
                    .formatted(TransactionOutcomes.TRUST_MARKERS)
                : "")
            + (ids.size() > 1
                ? ". The outcomes of these later transactions are unknown too: "
                    + String.join(", ", ids.subList(1, ids.size()))
                : ""));
  }

  private static String describeOmission(OpenTransaction open, String id, long offset) {
    return " omitted the marker of the transaction of producer %d, epoch %d, between offsets %d and %d, so its outcome is unknown; find it out from the producer, add \"%s\" to %s or %s in the source, and run job update%s"
        .formatted(
            open.producerId(),
            open.producerEpoch(),
            open.firstOffset(),
            open.nextEpochOffset(),
            id,
            TransactionOutcomes.COMMITTED,
            TransactionOutcomes.ABORTED,
            open.firstOffset() < offset
                ? ". Its records before offset %d were saved or skipped by the outcome of the producer's next transaction; if that differs, correct their rows"
                    .formatted(offset)
                : "");
  }
}
