package io.epochlog.connector.kafka.sink;

import com.google.common.collect.Maps;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.kafka.common.TransactionMarkers;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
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

  List<TopicPartition> listTargetPartitions()
      throws ExecutionException, InterruptedException, SinkException {
    return describeTarget().partitions().stream()
        .map(info -> new TopicPartition(options.topic(), info.partition()))
        .toList();
  }

  TopicPartition getProgressPartition() {
    return new TopicPartition(options.progressTopic(), 0);
  }

  TransactionMarkers openMarkers() throws IOException {
    return new TransactionMarkers(options.client(), admin, options.timeout());
  }

  /** Returns by partition the target's high watermark and its leader's present epoch. */
  Map<Integer, TargetPosition> fetchTargetEnds()
      throws ExecutionException, InterruptedException, SinkException {
    Map<Integer, TargetPosition> ends = new HashMap<>();
    admin
        .listOffsets(Maps.toMap(listTargetPartitions(), _ -> OffsetSpec.latest()))
        .all()
        .get()
        .forEach(
            (partition, end) ->
                ends.put(
                    partition.partition(),
                    new TargetPosition(end.leaderEpoch().orElse(-1), end.offset())));
    return ends;
  }

  /** Returns the progress topic's high watermark and its leader's present epoch. */
  TargetPosition fetchProgressEnd() throws ExecutionException, InterruptedException {
    TopicPartition partition = getProgressPartition();
    var end =
        admin.listOffsets(Map.of(partition, OffsetSpec.latest())).partitionResult(partition).get();
    return new TargetPosition(end.leaderEpoch().orElse(-1), end.offset());
  }

  /** Returns the stop for {@code loss}, after which no resending gives each record once. */
  SinkException createLossError(String loss) {
    return new SinkException(
        SinkException.Kind.REJECTED,
        loss
            + "; add a sink for a new topic with --from retained, and remove this one; or, to repeat"
            + " the retained rows in topic %s, add that sink with --allow-replay"
                .formatted(options.topic()),
        null);
  }

  boolean isTargetUnwritten() throws ExecutionException, InterruptedException, SinkException {
    return fetchTargetEnds().values().stream().allMatch(end -> end.offset() == 0);
  }

  /** Fails if the topic {@code name} no longer has {@code expectedId}. */
  void checkTopicId(String name, Uuid expectedId)
      throws IOException, ExecutionException, InterruptedException {
    if (!findTopic(name).map(TopicDescription::topicId).equals(Optional.of(expectedId))) {
      throw new IOException("topic %s was deleted, or deleted and created again".formatted(name));
    }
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

  /** Creates the progress topic if necessary, and returns its id. */
  Uuid openProgressTopic()
      throws IOException, ExecutionException, InterruptedException, SinkException {
    Optional<TopicDescription> topic = findTopic(options.progressTopic());
    if (topic.isEmpty()) {
      createProgressTopic();
    }
    // A broker learns of a new topic some time after the controller.
    long startNanos = System.nanoTime();
    while (topic.isEmpty() && System.nanoTime() - startNanos < options.timeout().toNanos()) {
      Thread.sleep(20);
      topic = findTopic(options.progressTopic());
    }
    return topic
        .orElseThrow(() -> new IOException("the brokers do not list the new progress topic"))
        .topicId();
  }

  /** Small segments bound the uncompacted records, which each claim reads. */
  private void createProgressTopic()
      throws ExecutionException, InterruptedException, SinkException {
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

  Optional<TopicDescription> findTopic(String name)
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
