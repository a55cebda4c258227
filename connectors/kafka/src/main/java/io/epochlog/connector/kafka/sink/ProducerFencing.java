package io.epochlog.connector.kafka.sink;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.kafka.common.TransactionMarkers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.errors.InvalidTxnTimeoutException;

/**
 * Ends the transactions of producers, and checks that both topics have their markers. Kafka omits
 * the marker of a partition without a leader (KAFKA-20734). That hides all later records, and the
 * producer's next marker could abort committed ones.
 */
record ProducerFencing(SinkTopics topics, SinkClients clients) {
  /**
   * Returns by transactional id the partitions that lack a marker. A fencing succeeds only after
   * the coordinator has written every marker that it is going to.
   */
  Table<String, TopicPartition, ProducerState> fenceProducers(
      List<ClaimRecord> claims, ProgressRecords records, Uuid targetId)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    List<String> transactionalIds = claims.stream().map(ClaimRecord::transactionalId).toList();
    try {
      fenceIds(transactionalIds, new FenceProducersOptions());
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof InvalidTxnTimeoutException)) {
        throw e;
      }
      // Kafka sends the call's timeout as the transaction timeout (KAFKA-16047).
      fenceIds(
          transactionalIds,
          new FenceProducersOptions()
              .timeoutMs(
                  clients
                      .findConfiguredTransactionTimeoutMillis()
                      .orElse(TransactionTimeout.DEFAULT_MILLIS)));
    }
    clients.reportStep("checking the markers of its earlier transactions");
    Map<Long, String> idsByProducerId = readLastProducers(claims, records, targetId);
    idsByProducerId.putAll(indexProducers(describeTransactions(transactionalIds)));
    return findOpenTransactions(idsByProducerId, listPartitions());
  }

  /** Waits for the markers of the committed transaction of {@code transactionalId}. */
  void waitForMarkers(String transactionalId)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    List<TopicPartition> partitions = listPartitions();
    long startNanos = System.nanoTime();
    for (long delayMillis = 2; ; delayMillis = Math.min(2 * delayMillis, 500)) {
      Map<String, TransactionDescription> transactions =
          describeTransactions(List.of(transactionalId));
      var open = findOpenTransactions(indexProducers(transactions), partitions);
      if (open.isEmpty()) {
        return;
      }
      if (transactions.values().stream()
              .noneMatch(transaction -> transaction.state() == TransactionState.PREPARE_COMMIT)
          || System.nanoTime() - startNanos > clients.getTimeout().toNanos()) {
        throw new IOException(
            "partitions %s lack the marker of the last transaction, which the next claim writes"
                .formatted(open.columnKeySet()));
      }
      Thread.sleep(delayMillis);
    }
  }

  private void fenceIds(List<String> transactionalIds, FenceProducersOptions options)
      throws ExecutionException, InterruptedException {
    // One call for several ids would back off exponentially between them, even after a success.
    List<KafkaFuture<Void>> results =
        transactionalIds.stream()
            .map(id -> topics.admin().fenceProducers(List.of(id), options).all())
            .toList();
    for (KafkaFuture<Void> result : results) {
      clients.reportStep("fencing its earlier transactional ids");
      result.get();
    }
  }

  private Map<String, TransactionDescription> describeTransactions(List<String> transactionalIds)
      throws ExecutionException, InterruptedException {
    return topics.admin().describeTransactions(transactionalIds).all().get();
  }

  private List<TopicPartition> listPartitions()
      throws ExecutionException, InterruptedException, SinkException {
    List<TopicPartition> partitions = new ArrayList<>(topics.listTargetPartitions());
    partitions.add(topics.getProgressPartition());
    return partitions;
  }

  /** A transactional id that Kafka has forgotten gets another producer id at its fencing. */
  private Map<Long, String> readLastProducers(
      List<ClaimRecord> claims, ProgressRecords records, Uuid targetId)
      throws IOException, ExecutionException, InterruptedException {
    Map<Long, String> idsByProducerId = new HashMap<>();
    try (TransactionMarkers markers = topics.openMarkers()) {
      for (ClaimRecord claim : claims) {
        ProgressRecords.Entry entry = records.findLastTransaction(targetId, claim);
        if (entry != null) {
          markers
              .findProducerId(
                  topics.getProgressPartition(),
                  entry.offset(),
                  () -> clients.reportStep("reading the producers of its earlier transactions"))
              .ifPresent(producerId -> idsByProducerId.put(producerId, claim.transactionalId()));
        }
      }
    }
    return idsByProducerId;
  }

  private static Map<Long, String> indexProducers(
      Map<String, TransactionDescription> transactions) {
    Map<Long, String> idsByProducerId = new HashMap<>();
    transactions.forEach((id, transaction) -> idsByProducerId.put(transaction.producerId(), id));
    return idsByProducerId;
  }

  private Table<String, TopicPartition, ProducerState> findOpenTransactions(
      Map<Long, String> idsByProducerId, List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    Table<String, TopicPartition, ProducerState> open = HashBasedTable.create();
    for (var entry :
        TransactionMarkers.listOpenTransactions(topics.admin(), partitions).entries()) {
      String id = idsByProducerId.get(entry.getValue().producerId());
      if (id != null) {
        open.put(id, entry.getKey(), entry.getValue());
      }
    }
    return open;
  }
}
