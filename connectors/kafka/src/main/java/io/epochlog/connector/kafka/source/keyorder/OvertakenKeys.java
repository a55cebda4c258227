package io.epochlog.connector.kafka.source.keyorder;

import com.google.common.collect.BiMap;
import com.google.common.collect.HashBiMap;
import io.epochlog.client.connector.SharedKeyFinder;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicState;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Finds the keys whose order a barrier would hide in a job with several topics: those with a saved
 * record in one split and an unread record in another. Not thread-safe.
 */
public final class OvertakenKeys {
  /** The barrier that separates the compared records. */
  public enum Barrier {
    /** The one that the update adds. The unread records are those before each topic's end. */
    ADDED,
    /** The last one before the update. The unread records are those that it has deferred. */
    PREVIOUS
  }

  /** A topic's options before and after an update. */
  public record TopicUpdate(KafkaOptions previous, KafkaOptions next) {
    public boolean gainsPartitions() {
      return next.getPartitionCount() > previous.getPartitionCount();
    }

    /** Returns whether the update records saved offsets, as one with a barrier does. */
    public boolean recordsSavedOffsets() {
      return !next.state().uncomparedEndOffsets().equals(previous.state().uncomparedEndOffsets());
    }

    /** Returns the sum of the offsets up to which the job reads the deferred records. */
    public long sumDeferredEnds() {
      return next.state().limitToEnds(previous.state().deferredEndOffsets()).stream()
          .mapToLong(Long::longValue)
          .sum();
    }

    /** Returns whether the update raises the end over records that precede the last barrier. */
    public boolean readsDeferredRecords() {
      List<Long> deferredEnds = previous.state().deferredEndOffsets();
      return previous.state().isBounded()
          && IntStream.range(0, deferredEnds.size())
              .anyMatch(
                  partition ->
                      previous.state().getEndOffset(partition)
                          < Math.min(
                              deferredEnds.get(partition), next.state().getEndOffset(partition)));
    }
  }

  /**
   * A partition, or a whole topic that has gained partitions. Its saved records are known to
   * precede its unread ones.
   */
  private record OrderedScope(String topic, int partition) {}

  /** The records of a scope on one side of the barrier. */
  private record Group(OrderedScope scope, boolean isSaved) {
    boolean conflictsWith(Group other) {
      return isSaved != other.isSaved && !scope.equals(other.scope);
    }
  }

  /** Bounds the heap. */
  private static final int MAX_PRINTED_KEY_COUNT = 1_000_000;

  private final List<TopicUpdate> topics;
  private final Schema schema;
  private final Barrier barrier;
  private final BiMap<Group, Integer> indexesByGroup = HashBiMap.create();

  public OvertakenKeys(List<TopicUpdate> topics, Schema schema, Barrier barrier) {
    this.topics = topics;
    this.schema = schema;
    this.barrier = barrier;
  }

  /** Returns no offsets for a topic that has been deleted. */
  public static List<Long> fetchHighWatermarks(KafkaOptions topic) throws IOException {
    return TopicAdmin.runQuery(
        topic,
        admin ->
            admin.hasTopic(topic.topic())
                ? admin.fetchHighWatermarks(admin.fetchPartitionCount())
                : List.<Long>of());
  }

  /** Returns why the barrier may hide an order, and passes each such key to {@code keyPrinter}. */
  public Optional<String> findConflict(Consumer<String> keyPrinter) throws IOException {
    try (SharedKeyFinder keys = new SharedKeyFinder(schema)) {
      for (TopicUpdate topic : topics) {
        addUnreadKeys(topic, keys);
      }
      List<TopicUpdate> compared = topics.stream().filter(this::mayShareKeys).toList();
      for (TopicUpdate topic : compared) {
        if (mayHaveLostRecords(topic)
            || !getSavedRange(topic)
                .addKeys(keys, partition -> getIndex(topic, partition, /* isSaved= */ true))) {
          return Optional.of(
              "Kafka may have removed saved records of topic %s, so their keys cannot be compared"
                  .formatted(topic.next().topic()));
        }
      }
      Set<UUID> digests =
          keys.findKeys(
                  (lower, higher) -> getGroup(lower).conflictsWith(getGroup(higher)),
                  MAX_PRINTED_KEY_COUNT)
              .keySet();
      int keyCount = digests.size();
      for (TopicUpdate topic : compared) {
        getSavedRange(topic).printKeys(keys, digests, keyPrinter);
      }
      return keyCount == 0
          ? Optional.empty()
          : Optional.of(
              "the number of such keys is %s%d"
                  .formatted(keyCount == MAX_PRINTED_KEY_COUNT ? "at least " : "", keyCount));
    }
  }

  private void addUnreadKeys(TopicUpdate topic, SharedKeyFinder keys) throws IOException {
    KafkaOptions options = topic.next();
    if (barrier == Barrier.PREVIOUS && !topic.readsDeferredRecords()) {
      return;
    }
    List<Long> ends = new ArrayList<>(options.state().limitToEnds(fetchHighWatermarks(options)));
    List<Long> starts = new ArrayList<>();
    TopicState previous = topic.previous().state();
    for (int partition = 0; partition < ends.size(); partition++) {
      if (barrier == Barrier.ADDED) {
        starts.add(TopicState.getOrZero(options.state().uncomparedEndOffsets(), partition));
      } else {
        long deferredEnd = TopicState.getOrZero(previous.deferredEndOffsets(), partition);
        ends.set(partition, Math.min(ends.get(partition), deferredEnd));
        starts.add(Math.min(ends.get(partition), previous.getEndOffset(partition)));
      }
    }
    if (TopicScan.countOffsets(TopicScan.createPositions(starts), ends) > 0) {
      new RowScanner(options, schema)
          .addKeys(
              starts, ends, keys, partition -> getIndex(topic, partition, /* isSaved= */ false));
    }
  }

  /** Ordered offsets follow every accepted loss. */
  private boolean mayHaveLostRecords(TopicUpdate topic) {
    TopicState state = topic.next().state();
    return state.baseline().getLossCount() > 0
        && (barrier == Barrier.PREVIOUS || state.orderedOffsets().isEmpty());
  }

  private OrderedScope getScope(TopicUpdate topic, int partition) {
    return new OrderedScope(
        topic.next().topic(), barrier == Barrier.ADDED && topic.gainsPartitions() ? 0 : partition);
  }

  private int getIndex(TopicUpdate topic, int partition, boolean isSaved) {
    return indexesByGroup.computeIfAbsent(
        new Group(getScope(topic, partition), isSaved), _ -> indexesByGroup.size());
  }

  private Group getGroup(int index) {
    return Objects.requireNonNull(indexesByGroup.inverse().get(index));
  }

  /** Called while only unread records have a group. */
  private boolean mayShareKeys(TopicUpdate topic) {
    boolean hasTopicInKey = topic.next().format().hasKeyColumnFrom(schema, "$topic");
    List<OrderedScope> unreadScopes =
        indexesByGroup.keySet().stream()
            .map(Group::scope)
            .filter(scope -> !hasTopicInKey || scope.topic().equals(topic.next().topic()))
            .toList();
    SavedRange range = getSavedRange(topic);
    return IntStream.range(0, range.ends().size())
        .filter(partition -> !range.starts().get(partition).equals(range.ends().get(partition)))
        .mapToObj(partition -> getScope(topic, partition))
        .anyMatch(saved -> unreadScopes.stream().anyMatch(unread -> !unread.equals(saved)));
  }

  /**
   * Returns the saved records that may be newer than an unread one. The update that recorded the
   * previous offsets has checked the records before them, unless a loss has reused those offsets.
   */
  private SavedRange getSavedRange(TopicUpdate topic) {
    TopicState previous = topic.previous().state();
    if (barrier == Barrier.PREVIOUS) {
      List<Long> savedEnds = previous.uncomparedEndOffsets();
      return new SavedRange(
          topic.next(),
          schema,
          IntStream.range(0, savedEnds.size())
              .mapToObj(partition -> TopicState.getOrZero(previous.startOffsets(), partition))
              .toList(),
          savedEnds);
    }
    TopicState next = topic.next().state();
    List<Long> checkedEnds =
        next.baseline().getLossCount() > 0 && !next.orderedOffsets().isEmpty()
            ? List.of()
            : previous.uncomparedEndOffsets().isEmpty()
                ? previous.startOffsets()
                : previous.uncomparedEndOffsets();
    List<Long> ends = next.uncomparedEndOffsets();
    List<Long> starts =
        IntStream.range(0, ends.size())
            .mapToObj(
                partition ->
                    Math.max(
                        TopicState.getOrZero(checkedEnds, partition),
                        TopicState.getOrZero(next.orderedOffsets(), partition)))
            .toList();
    return new SavedRange(topic.next(), schema, starts, ends);
  }
}
