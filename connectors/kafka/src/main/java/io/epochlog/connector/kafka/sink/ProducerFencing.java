package io.epochlog.connector.kafka.sink;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochlog.client.connector.SinkException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;

/** Ends the transactions of producers, and checks that both topics have their markers. */
record ProducerFencing(SinkTopics topics, SinkClients clients) {
  /** The partitions in which the ended transaction of each transactional id is still open. */
  record MissingMarkers(SetMultimap<String, TopicPartition> partitionsById) {
    void requireNone() throws SinkException {
      if (!partitionsById.isEmpty()) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "partitions %s lack the marker of an ended transaction, which hides their later records; if kafka-transactions.sh find-hanging lists it, add a sink for a new topic and progress topic with --from retained, and remove this one; aborting the transaction can lose or double committed records"
                .formatted(Set.copyOf(partitionsById.values())),
            null);
      }
    }
  }

  /** One call for several ids would back off exponentially between them, even after a success. */
  void fenceProducers(List<String> transactionalIds)
      throws ExecutionException, InterruptedException {
    List<KafkaFuture<Void>> results =
        transactionalIds.stream()
            .map(id -> topics.admin().fenceProducers(List.of(id)).all())
            .toList();
    for (KafkaFuture<Void> result : results) {
      clients.reportStep("fencing its earlier transactional ids");
      result.get();
    }
  }

  /**
   * Waits up to the sink's timeout for the markers of the ended transactions of {@code
   * transactionalIds}. Kafka omits the marker of a partition without a leader (KAFKA-20734). That
   * hides all later records, and the producer's next marker could abort committed ones.
   */
  MissingMarkers waitForMarkers(List<String> transactionalIds)
      throws ExecutionException, InterruptedException, SinkException {
    String step = "waiting for the markers of ended transactions";
    clients.reportStep(step);
    Map<Long, String> idsByProducerId = new HashMap<>();
    topics
        .admin()
        .describeTransactions(transactionalIds)
        .all()
        .get()
        .forEach((id, transaction) -> idsByProducerId.put(transaction.producerId(), id));
    List<TopicPartition> partitions = new ArrayList<>(topics.listTargetPartitions());
    partitions.add(new TopicPartition(topics.options().progressTopic(), 0));
    long startNanos = System.nanoTime();
    for (long delayMillis = 2; ; delayMillis = Math.min(2 * delayMillis, 500)) {
      clients.reportStep(step);
      // Markers cannot arrive while a leader is unavailable, so a slow answer does not end the
      // wait.
      boolean isLastAttempt = System.nanoTime() - startNanos > clients.getTimeout().toNanos();
      SetMultimap<String, TopicPartition> open = findOpenTransactions(partitions, idsByProducerId);
      if (open.isEmpty() || isLastAttempt) {
        return new MissingMarkers(open);
      }
      Thread.sleep(delayMillis);
    }
  }

  private SetMultimap<String, TopicPartition> findOpenTransactions(
      List<TopicPartition> partitions, Map<Long, String> idsByProducerId)
      throws ExecutionException, InterruptedException {
    SetMultimap<String, TopicPartition> partitionsById = HashMultimap.create();
    for (var entry : topics.admin().describeProducers(partitions).all().get().entrySet()) {
      for (ProducerState producer : entry.getValue().activeProducers()) {
        String id = idsByProducerId.get(producer.producerId());
        if (id != null && producer.currentTransactionStartOffset().isPresent()) {
          partitionsById.put(id, entry.getKey());
        }
      }
    }
    return partitionsById;
  }
}
