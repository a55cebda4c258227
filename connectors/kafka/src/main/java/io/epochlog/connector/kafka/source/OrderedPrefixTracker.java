package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.CheckpointReader;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.OrderedPrefix;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicSet;
import io.epochlog.connector.kafka.source.topic.TopicState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Proves an {@link OrderedPrefix} while the job runs. It reads a checkpoint's offsets, and then the
 * topics' high watermarks. Once a later checkpoint has reached those, every unread record before
 * its topic's end was written after the first checkpoint. Confined to one reader.
 */
final class OrderedPrefixTracker {
  static final Duration DEFAULT_INTERVAL = Duration.ofSeconds(10);
  private static final Executor EXECUTOR =
      task -> Thread.ofPlatform().daemon().name("kafka-ordered-prefix").start(task);

  /** {@code prefix} is proven once the saved offsets have reached {@code highWatermarks}. */
  private record Candidate(OrderedPrefix prefix, List<List<Long>> highWatermarks) {}

  private record Progress(@Nullable OrderedPrefix proven, @Nullable Candidate candidate) {}

  private final TopicSet topicSet;
  private final List<KafkaOptions> topics;
  private final CheckpointReader checkpoints;
  private final Duration interval;
  private CompletableFuture<Progress> request =
      CompletableFuture.completedFuture(new Progress(null, null));
  private long requestNanos = System.nanoTime();

  OrderedPrefixTracker(
      TopicSet topicSet,
      List<KafkaOptions> topics,
      CheckpointReader checkpoints,
      Duration interval) {
    this.topicSet = topicSet;
    this.topics = topics;
    this.checkpoints = checkpoints;
    this.interval = interval;
  }

  /** Starts the next request if it is due, and returns what the previous one has proven. */
  Optional<OrderedPrefix> pollPrefix() {
    if (!request.isDone() || System.nanoTime() - requestNanos < interval.toNanos()) {
      return Optional.empty();
    }
    Progress previous = request.join();
    requestNanos = System.nanoTime();
    // The job's readers report a failure of Kafka, and a prefix stays true without an update.
    request =
        checkpoints
            .fetchSplits()
            .thenApplyAsync(splits -> advanceProof(previous, splits), EXECUTOR)
            .exceptionally(_ -> previous);
    return Optional.ofNullable(previous.proven());
  }

  private Progress advanceProof(Progress previous, List<Split> splits) {
    List<List<Long>> offsetsByTopic = new ArrayList<>();
    for (KafkaOptions topic : topics) {
      List<Split> topicSplits = topicSet.selectSplits(splits, topic.topic());
      List<PartitionPosition> positions =
          topic.state().getPositions(topicSplits, topicSplits.size());
      // Until a partition has used an accepted loss, its offset may lie beyond unread records.
      int lossCount = topic.state().baseline().getLossCount();
      if (positions.stream().anyMatch(position -> position.lossCount() != lossCount)) {
        return previous;
      }
      offsetsByTopic.add(positions.stream().map(PartitionPosition::offset).toList());
    }
    Candidate candidate = previous.candidate();
    if (candidate != null && !hasReached(offsetsByTopic, candidate.highWatermarks())) {
      return previous;
    }
    return new Progress(
        candidate == null ? null : candidate.prefix(),
        new Candidate(OrderedPrefix.create(offsetsByTopic, topics), fetchHighWatermarks()));
  }

  private static boolean hasReached(List<List<Long>> offsetsByTopic, List<List<Long>> endsByTopic) {
    for (int topic = 0; topic < endsByTopic.size(); topic++) {
      List<Long> ends = endsByTopic.get(topic);
      for (int partition = 0; partition < ends.size(); partition++) {
        if (TopicState.getOrZero(offsetsByTopic.get(topic), partition) < ends.get(partition)) {
          return false;
        }
      }
    }
    return true;
  }

  private List<List<Long>> fetchHighWatermarks() {
    List<List<Long>> endsByTopic = new ArrayList<>();
    try {
      for (KafkaOptions topic : topics) {
        endsByTopic.add(
            TopicAdmin.runQuery(
                topic,
                admin ->
                    admin.isRetired(topic)
                        ? List.<Long>of()
                        : topic
                            .state()
                            .limitToEnds(admin.fetchHighWatermarks(admin.fetchPartitionCount()))));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return endsByTopic;
  }
}
