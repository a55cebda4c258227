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
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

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
  Table<String, TopicPartition, ProducerState> fenceProducers(List<String> transactionalIds)
      throws ExecutionException, InterruptedException, SinkException {
    // One call for several ids would back off exponentially between them, even after a success.
    List<KafkaFuture<Void>> results =
        transactionalIds.stream()
            .map(id -> topics.admin().fenceProducers(List.of(id)).all())
            .toList();
    for (KafkaFuture<Void> result : results) {
      clients.reportStep("fencing its earlier transactional ids");
      result.get();
    }
    clients.reportStep("checking the markers of its earlier transactions");
    return findOpenTransactions(describeTransactions(transactionalIds), listPartitions());
  }

  /** Waits for the markers of the committed transaction of {@code transactionalId}. */
  void waitForMarkers(String transactionalId)
      throws IOException, ExecutionException, InterruptedException, SinkException {
    List<TopicPartition> partitions = listPartitions();
    long startNanos = System.nanoTime();
    for (long delayMillis = 2; ; delayMillis = Math.min(2 * delayMillis, 500)) {
      Map<String, TransactionDescription> transactions =
          describeTransactions(List.of(transactionalId));
      var open = findOpenTransactions(transactions, partitions);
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

  private Map<String, TransactionDescription> describeTransactions(List<String> transactionalIds)
      throws ExecutionException, InterruptedException {
    return topics.admin().describeTransactions(transactionalIds).all().get();
  }

  private List<TopicPartition> listPartitions()
      throws ExecutionException, InterruptedException, SinkException {
    List<TopicPartition> partitions = new ArrayList<>(topics.listTargetPartitions());
    partitions.add(new TopicPartition(topics.options().progressTopic(), 0));
    return partitions;
  }

  private Table<String, TopicPartition, ProducerState> findOpenTransactions(
      Map<String, TransactionDescription> transactions, List<TopicPartition> partitions)
      throws ExecutionException, InterruptedException {
    Map<Long, String> idsByProducerId = new HashMap<>();
    transactions.forEach((id, transaction) -> idsByProducerId.put(transaction.producerId(), id));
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
