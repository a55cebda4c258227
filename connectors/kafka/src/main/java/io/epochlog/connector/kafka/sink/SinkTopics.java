package io.epochlog.connector.kafka.sink;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.SinkException;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;

/** Describes and checks the target topic and the progress topic. */
record SinkTopics(KafkaSinkOptions options, Admin admin) {
  TopicDescription describeTarget() throws ExecutionException, InterruptedException, SinkException {
    return findTopic(options.topic())
        .orElseThrow(
            () ->
                new SinkException(
                    SinkException.Kind.REJECTED,
                    "topic %s does not exist at %s; create it"
                        .formatted(options.topic(), options.client().servers()),
                    null));
  }

  boolean isTargetUnwritten() throws ExecutionException, InterruptedException, SinkException {
    Map<TopicPartition, OffsetSpec> request = new HashMap<>();
    describeTarget()
        .partitions()
        .forEach(
            info ->
                request.put(
                    new TopicPartition(options.topic(), info.partition()), OffsetSpec.latest()));
    return admin.listOffsets(request).all().get().values().stream()
        .allMatch(end -> end.offset() == 0);
  }

  /** Refuses a missing target, and a progress topic whose retention would delete the progress. */
  void checkTopics() throws ExecutionException, InterruptedException, SinkException {
    var _ = describeTarget();
    if (findTopic(options.progressTopic()).isEmpty()) {
      return;
    }
    ConfigResource resource =
        new ConfigResource(ConfigResource.Type.TOPIC, options.progressTopic());
    for (Config config : admin.describeConfigs(List.of(resource)).all().get().values()) {
      String policy = config.get("cleanup.policy").value();
      if (!policy.equals("compact")) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "progress topic %s has cleanup.policy %s, which deletes progress; set it to compact"
                .formatted(options.progressTopic(), policy),
            null);
      }
    }
  }

  /** Small segments bound the uncompacted records, which each claim reads. */
  void createProgressTopic() throws ExecutionException, InterruptedException, SinkException {
    if (findTopic(options.progressTopic()).isPresent()) {
      return;
    }
    short replicaCount = (short) describeTarget().partitions().getFirst().replicas().size();
    NewTopic topic =
        new NewTopic(options.progressTopic(), 1, replicaCount)
            .configs(
                Map.of(
                    "cleanup.policy",
                    "compact",
                    "segment.bytes",
                    "4194304",
                    "min.compaction.lag.ms",
                    "0",
                    "unclean.leader.election.enable",
                    "false"));
    try {
      admin.createTopics(List.of(topic)).all().get();
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof TopicExistsException)) {
        throw e;
      }
    }
  }

  /**
   * Waits until the target has the markers of the ended transactions of {@code transactionalIds}.
   * Kafka omits the marker of a partition without a leader (KAFKA-20734). That hides all later
   * records, and the producer's next marker could abort committed ones.
   */
  void waitForMarkers(List<String> transactionalIds)
      throws ExecutionException, InterruptedException, SinkException {
    Set<Long> producerIds = new HashSet<>();
    admin
        .describeTransactions(transactionalIds)
        .all()
        .get()
        .values()
        .forEach(transaction -> producerIds.add(transaction.producerId()));
    List<TopicPartition> partitions =
        describeTarget().partitions().stream()
            .map(info -> new TopicPartition(options.topic(), info.partition()))
            .toList();
    long startNanos = System.nanoTime();
    for (long delayMillis = 2; ; delayMillis = Math.min(2 * delayMillis, 500)) {
      Set<TopicPartition> openPartitions =
          Maps.filterValues(
                  admin.describeProducers(partitions).all().get(),
                  state ->
                      state.activeProducers().stream()
                          .anyMatch(
                              producer ->
                                  producerIds.contains(producer.producerId())
                                      && producer.currentTransactionStartOffset().isPresent()))
              .keySet();
      if (openPartitions.isEmpty()) {
        return;
      }
      if (System.nanoTime() - startNanos > options.timeout().toNanos()) {
        throw new SinkException(
            SinkException.Kind.REJECTED,
            "partitions %s lack the marker of an ended transaction, which hides their later records; if kafka-transactions.sh find-hanging lists it, add a sink for a new topic with --from retained, and remove this one; aborting the transaction can lose committed records"
                .formatted(openPartitions),
            null);
      }
      Thread.sleep(delayMillis);
    }
  }

  private Optional<TopicDescription> findTopic(String name)
      throws ExecutionException, InterruptedException {
    try {
      return Optional.ofNullable(
          admin.describeTopics(List.of(name)).allTopicNames().get().get(name));
    } catch (ExecutionException e) {
      if (e.getCause() instanceof UnknownTopicOrPartitionException) {
        return Optional.empty();
      }
      throw e;
    }
  }
}
