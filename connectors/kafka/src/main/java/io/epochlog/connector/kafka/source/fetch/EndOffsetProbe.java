package io.epochlog.connector.kafka.source.fetch;

import com.google.common.math.LongMath;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Cluster;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;

/**
 * Reads the high watermarks of all partitions after records have arrived, so every older record is
 * below them. Confined to the fetch thread.
 */
final class EndOffsetProbe {
  /** A partition without a leader delays no other, but no saved offsets reach this sum. */
  static final long UNKNOWN_OFFSET = Long.MAX_VALUE;

  /** The sum of the high watermarks, which were all read before {@code completedNanos}. */
  record Result(long endOffsetSum, long completedNanos) {}

  private record Answer(long endOffset, long requestNanos) {}

  private final KafkaOptions options;
  private final BrokerClient client;
  private final Map<Integer, Answer> answersByPartition = new HashMap<>();

  EndOffsetProbe(KafkaOptions options, BrokerClient client) {
    this.options = options;
    this.client = client;
  }

  /** Returns a result that is newer than {@code receivedNanos}, or sends the requests for one. */
  Optional<Result> pollResult(long receivedNanos) {
    Cluster cluster = client.getMetadata().fetch();
    Map<Node, List<Integer>> pendingByLeader = new HashMap<>();
    long sum = 0;
    for (int partition = 0; partition < options.getPartitionCount(); partition++) {
      Answer answer = answersByPartition.get(partition);
      Node leader = cluster.leaderFor(new TopicPartition(options.topic(), partition));
      if (answer != null && answer.requestNanos() - receivedNanos > 0) {
        long startOffset = options.state().getStartPosition(partition).offset();
        sum = LongMath.saturatedAdd(sum, Math.max(answer.endOffset(), startOffset));
      } else if (leader == null) {
        client.getMetadata().requestUpdate(/* resetEquivalentResponseBackoff= */ false);
        sum = UNKNOWN_OFFSET;
      } else {
        pendingByLeader.computeIfAbsent(leader, _ -> new ArrayList<>()).add(partition);
      }
    }

    pendingByLeader.forEach(this::requestOffsets);
    if (pendingByLeader.isEmpty()) {
      return Optional.of(new Result(sum, System.nanoTime()));
    }
    if (System.nanoTime() - receivedNanos > MetadataCheck.LIST_INTERVAL_NANOS) {
      // Kafka may have replaced a silent leader.
      client.getMetadata().requestUpdate(/* resetEquivalentResponseBackoff= */ false);
    }
    return Optional.empty();
  }

  private void requestOffsets(Node leader, List<Integer> partitions) {
    Node connection = MetadataCheck.getSecondConnection(leader);
    if (!client.prepareNode(connection)) {
      return;
    }

    ListOffsetsTopic topic = new ListOffsetsTopic().setName(options.topic());
    for (int partition : partitions) {
      topic
          .partitions()
          .add(
              new ListOffsetsPartition()
                  .setPartitionIndex(partition)
                  .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP));
    }
    long requestNanos = System.nanoTime();
    client.sendRequest(
        connection,
        ListOffsetsRequest.Builder.forConsumer(
                /* requireTimestamp= */ true, IsolationLevel.READ_UNCOMMITTED)
            .setTargetTimes(List.of(topic)),
        response -> {
          Map<Integer, Long> ends = new HashMap<>();
          if (response.responseBody() instanceof ListOffsetsResponse body) {
            body.topics().stream()
                .flatMap(answer -> answer.partitions().stream())
                .filter(end -> end.errorCode() == Errors.NONE.code())
                .forEach(end -> ends.put(end.partitionIndex(), end.offset()));
          }
          if (ends.size() < partitions.size()) {
            client.getMetadata().requestUpdate(/* resetEquivalentResponseBackoff= */ false);
          }
          for (int partition : partitions) {
            answersByPartition.put(
                partition, new Answer(ends.getOrDefault(partition, UNKNOWN_OFFSET), requestNanos));
          }
        });
  }
}
