package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.collect.Lists;
import io.epochlog.connector.kafka.common.TransactionMarkers;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.requests.TransactionResult;

/**
 * Writes the markers that Kafka has omitted in the dead-letter topic (KAFKA-20734). Without the
 * permissions for that it changes nothing, and {@link OpenTransactionCheck} reports the
 * transaction.
 */
record LetterMarkerRepair(KafkaOptions source, KafkaOptions letterTopic) {
  private record OpenTransaction(TopicPartition partition, ProducerState producer) {
    long getStartOffset() {
      return producer.currentTransactionStartOffset().orElseThrow();
    }
  }

  /** Decides the results of some open transactions. */
  private interface ResultSelector {
    Map<OpenTransaction, TransactionResult> selectResults(
        TopicAdmin admin, List<OpenTransaction> transactions)
        throws IOException, ExecutionException, InterruptedException;
  }

  /** Aborts the job's open transactions of backups, none of which ever commits. */
  void abortBackups() throws IOException {
    var _ = writeMarkers(this::selectBackups);
  }

  /**
   * Is {@link #abortBackups} for the transactions that their coordinator has ended. Returns the
   * partitions in which it may not write the marker.
   */
  Set<TopicPartition> abortEndedBackups() throws IOException {
    return writeMarkers(
        (admin, transactions) -> selectBackups(admin, selectEnded(admin, transactions)));
  }

  private Map<OpenTransaction, TransactionResult> selectBackups(
      TopicAdmin admin, List<OpenTransaction> transactions) throws IOException {
    Map<OpenTransaction, TransactionResult> results = new HashMap<>();
    for (OpenTransaction open : transactions) {
      readFirstRecord(admin, open)
          .filter(record -> DeadLetterBackups.isBackupOf(source, record))
          .ifPresent(_ -> results.put(open, TransactionResult.ABORT));
    }
    return results;
  }

  private List<OpenTransaction> selectEnded(TopicAdmin admin, List<OpenTransaction> transactions)
      throws IOException, ExecutionException, InterruptedException {
    if (transactions.isEmpty()) {
      return transactions;
    }
    ListTransactionsOptions filter =
        new ListTransactionsOptions()
            .filterProducerIds(Lists.transform(transactions, open -> open.producer.producerId()))
            .filterStates(
                List.of(
                    TransactionState.ONGOING,
                    TransactionState.PREPARE_ABORT,
                    TransactionState.PREPARE_COMMIT));
    List<Long> activeIds =
        admin.getClient().listTransactions(filter).all().get().stream()
            .map(TransactionListing::producerId)
            .toList();
    // A transaction that has ended since the first listing has its marker now.
    return listOpenTransactions(admin).stream()
        .filter(open -> transactions.contains(open))
        .filter(open -> !activeIds.contains(open.producer.producerId()))
        .toList();
  }

  /**
   * Ends the last transaction of a publisher that has just been initialized. It has committed if
   * and only if the group has passed its letters.
   */
  void endLetters(String transactionalId, int sourcePartitionCount) throws IOException {
    var _ =
        writeMarkers(
            (admin, transactions) -> {
              // In any other state, another publisher has begun a transaction, which may be listed.
              TransactionDescription last =
                  admin
                      .getClient()
                      .describeTransactions(List.of(transactionalId))
                      .description(transactionalId)
                      .get();
              Map<OpenTransaction, TransactionResult> results = new HashMap<>();
              for (OpenTransaction open : transactions) {
                if (last.state() == TransactionState.EMPTY
                    && open.producer.producerId() == last.producerId()) {
                  Optional<DeadLetterBackups.Origin> origin =
                      readFirstRecord(admin, open).map(DeadLetterBackups::parseOrigin);
                  if (origin.isPresent()) {
                    results.put(
                        open,
                        TransactionResult.forId(isPublished(origin.get(), sourcePartitionCount)));
                  }
                }
              }
              return results;
            });
  }

  private boolean isPublished(DeadLetterBackups.Origin origin, int partitionCount)
      throws IOException {
    return TopicAdmin.runQuery(source, admin -> admin.fetchStablePublishedOffsets(partitionCount))
            .getOrDefault(origin.partition(), 0L)
        > origin.offset();
  }

  /** Returns the partitions for whose markers the user lacks {@code Alter} on the cluster. */
  private Set<TopicPartition> writeMarkers(ResultSelector selector) throws IOException {
    Set<TopicPartition> refused = new HashSet<>();
    try (TopicAdmin admin = new TopicAdmin(letterTopic);
        TransactionMarkers markers =
            new TransactionMarkers(
                letterTopic.client(), admin.getClient(), letterTopic.timeout())) {
      for (var entry : selector.selectResults(admin, listOpenTransactions(admin)).entrySet()) {
        OpenTransaction open = entry.getKey();
        if (!markers.tryWriteMarker(open.partition, open.producer, entry.getValue())) {
          refused.add(open.partition);
        }
      }
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof AuthorizationException)) {
        throw new IOException(letterTopic.describeFailure(e));
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    }
    return refused;
  }

  private List<OpenTransaction> listOpenTransactions(TopicAdmin admin)
      throws IOException, ExecutionException, InterruptedException {
    List<TopicPartition> partitions =
        IntStream.range(0, admin.fetchPartitionCount())
            .mapToObj(index -> new TopicPartition(letterTopic.topic(), index))
            .toList();
    List<OpenTransaction> transactions = new ArrayList<>();
    TransactionMarkers.listOpenTransactions(admin.getClient(), partitions)
        .forEach(
            (partition, producer) -> transactions.add(new OpenTransaction(partition, producer)));
    return transactions;
  }

  /** Returns the key and the headers. */
  private Optional<ProducerRecord<byte[], byte[]>> readFirstRecord(
      TopicAdmin admin, OpenTransaction open) throws IOException {
    List<Long> starts = new ArrayList<>(Collections.nCopies(admin.fetchPartitionCount(), 0L));
    List<Long> ends = new ArrayList<>(starts);
    starts.set(open.partition.partition(), open.getStartOffset());
    ends.set(open.partition.partition(), open.getStartOffset() + 1);
    List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    TopicScan.scanRecords(
        letterTopic,
        IsolationLevel.READ_UNCOMMITTED,
        TopicScan.createPositions(starts),
        ends,
        (_, chunk, index) -> {
          if (!chunk.getEntry(index).isOmitted()) {
            records.add(
                new ProducerRecord<>(
                    letterTopic.topic(),
                    null,
                    chunk.copyKey(index),
                    null,
                    chunk.getHeaders(index)));
          }
          return false;
        });
    return records.stream().findFirst();
  }
}
