package io.epochlog.connector.kafka.source.keyorder;

import io.epochlog.connector.kafka.source.KafkaOptions;
import io.epochlog.connector.kafka.source.TopicAdmin;
import io.epochlog.connector.kafka.source.TopicScan;
import io.epochlog.connector.kafka.source.TopicState;
import io.epochlog.core.row.KeyHasher;
import io.epochlog.core.schema.Schema;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Finds the keys whose order a new barrier would hide in a job with several topics: those with a
 * saved record in one split and an unread record in another. Not thread-safe.
 */
public final class OvertakenKeys {
  /** A topic's options before and after the update that adds the barrier. */
  public record TopicUpdate(KafkaOptions previous, KafkaOptions next) {
    public boolean gainsPartitions() {
      return next.getPartitionCount() > previous.getPartitionCount();
    }

    /** Returns whether the update records saved offsets, as one with a barrier does. */
    public boolean recordsSavedOffsets() {
      return !next.state().uncomparedEndOffsets().equals(previous.state().uncomparedEndOffsets());
    }

    private OrderedScope getScope(int partition) {
      return new OrderedScope(next.topic(), gainsPartitions() ? 0 : partition);
    }
  }

  /**
   * A partition, or a whole topic that has gained partitions. Its saved records are known to
   * precede its unread ones.
   */
  private record OrderedScope(String topic, int partition) {}

  private final List<TopicUpdate> topics;
  private final Schema schema;
  private final KeyHasher hasher;
  private final Map<OrderedScope, long[]> unreadHashesByScope = new HashMap<>();

  public OvertakenKeys(List<TopicUpdate> topics, Schema schema) {
    this.topics = topics;
    this.schema = schema;
    hasher = new KeyHasher(schema);
  }

  /** Returns why the barrier may hide an order, and passes each such key to {@code keyPrinter}. */
  public Optional<String> findConflict(Consumer<String> keyPrinter) throws IOException {
    if (!hashUnreadKeys()) {
      return Optional.of(
          "over %d records are unread, too many to compare their keys"
              .formatted(SharedKeys.MAX_RECORD_COUNT));
    }
    List<TopicUpdate> compared = topics.stream().filter(this::mayShareKeys).toList();
    for (TopicUpdate topic : compared) {
      if (SharedKeys.mayLackKeys(topic.next(), listSavedStarts(topic))) {
        return Optional.of(
            "Kafka may have removed saved records of topic %s, so their keys cannot be compared"
                .formatted(topic.next().topic()));
      }
    }
    int keyCount = countSharedKeys(compared, keyPrinter);
    return keyCount == 0
        ? Optional.empty()
        : Optional.of("the number of such keys is %d".formatted(keyCount));
  }

  /** Returns false if there are too many unread records. */
  private boolean hashUnreadKeys() throws IOException {
    long recordCount = 0;
    for (TopicUpdate topic : topics) {
      KafkaOptions options = topic.next();
      List<Long> ends =
          TopicAdmin.runQuery(
              options,
              admin ->
                  admin.hasTopic(options.topic())
                      ? admin.fetchHighWatermarks(admin.fetchPartitionCount())
                      : List.<Long>of());
      List<Long> starts = padOffsets(options.state().uncomparedEndOffsets(), ends.size());
      long unreadCount = TopicScan.countOffsets(TopicScan.createPositions(starts), ends);
      recordCount += unreadCount;
      if (recordCount > SharedKeys.MAX_RECORD_COUNT) {
        return false;
      }
      if (unreadCount > 0) {
        hashKeys(topic, starts, ends);
      }
    }
    return true;
  }

  private void hashKeys(TopicUpdate topic, List<Long> starts, List<Long> ends) throws IOException {
    Map<OrderedScope, LongStream.Builder> builders = new HashMap<>();
    new RowScanner(topic.next(), schema)
        .scanAllRows(
            starts,
            ends,
            (record, rows, row) -> {
              builders
                  .computeIfAbsent(topic.getScope(record.getPartition()), _ -> LongStream.builder())
                  .add(hasher.computeHash(rows, row));
              return true;
            });
    builders.forEach(
        (scope, hashes) ->
            unreadHashesByScope.put(scope, hashes.build().sorted().distinct().toArray()));
  }

  private boolean mayShareKeys(TopicUpdate topic) {
    boolean hasTopicInKey = topic.next().format().hasKeyColumnFrom(schema, "$topic");
    List<OrderedScope> unreadScopes = new ArrayList<>(unreadHashesByScope.keySet());
    unreadScopes.removeIf(scope -> hasTopicInKey && !scope.topic().equals(topic.next().topic()));
    List<Long> starts = listSavedStarts(topic);
    List<Long> ends = topic.next().state().uncomparedEndOffsets();
    return IntStream.range(0, ends.size())
        .filter(partition -> !starts.get(partition).equals(ends.get(partition)))
        .mapToObj(topic::getScope)
        .anyMatch(saved -> unreadScopes.stream().anyMatch(unread -> !unread.equals(saved)));
  }

  private int countSharedKeys(List<TopicUpdate> compared, Consumer<String> keyPrinter)
      throws IOException {
    // A hash occurs once for each scope that has it.
    long[] hashes =
        unreadHashesByScope.values().stream().flatMapToLong(Arrays::stream).sorted().toArray();
    BitSet sharedIndexes = new BitSet();
    for (TopicUpdate topic : compared) {
      new RowScanner(topic.next(), schema)
          .scanAllRows(
              listSavedStarts(topic),
              topic.next().state().uncomparedEndOffsets(),
              (record, rows, row) -> {
                int index = Arrays.binarySearch(hashes, hasher.computeHash(rows, row));
                if (index >= 0
                    && !sharedIndexes.get(index)
                    && isUnreadOutside(topic.getScope(record.getPartition()), hashes, index)) {
                  sharedIndexes.set(index);
                  keyPrinter.accept(MisplacedKeys.formatKey(rows, row));
                }
                return true;
              });
    }
    return sharedIndexes.cardinality();
  }

  private boolean isUnreadOutside(OrderedScope scope, long[] hashes, int index) {
    long[] ownHashes = unreadHashesByScope.get(scope);
    return ownHashes == null
        || Arrays.binarySearch(ownHashes, hashes[index]) < 0
        || (index > 0 && hashes[index - 1] == hashes[index])
        || (index + 1 < hashes.length && hashes[index + 1] == hashes[index]);
  }

  /** The update that recorded the previous offsets has checked the records before them. */
  private static List<Long> listSavedStarts(TopicUpdate topic) {
    TopicState previous = topic.previous().state();
    return padOffsets(
        previous.uncomparedEndOffsets().isEmpty()
            ? previous.startOffsets()
            : previous.uncomparedEndOffsets(),
        topic.next().state().uncomparedEndOffsets().size());
  }

  private static List<Long> padOffsets(List<Long> offsets, int partitionCount) {
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> TopicState.getOrZero(offsets, partition))
        .toList();
  }
}
