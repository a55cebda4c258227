package io.epochlog.connector.kafka.source.deadletter;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletionException;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * Finds an open transaction in the dead-letter topic, which hides all later letters from {@code
 * read_committed} consumers. A broker that crashes can leave one that no timeout ends.
 */
final class OpenTransactionCheck {
  /** Longer than a producer's default {@code transaction.timeout.ms}. */
  private static final Duration MIN_AGE = Duration.ofMinutes(2);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private OpenTransactionCheck() {}

  /**
   * Returns an error if a partition lacks the marker of the last transaction of a producer that has
   * just been initialized (KAFKA-20734). The next marker would end that transaction too, and so
   * commit aborted letters or abort committed ones.
   */
  static Optional<String> findProducerError(
      KafkaOptions letterTopic, String transactionalId, String groupId) throws IOException {
    try (TopicAdmin admin = new TopicAdmin(letterTopic)) {
      List<Long> ends = admin.fetchHighWatermarks(admin.fetchPartitionCount());
      Map<Integer, Long> starts = fetchOpenStarts(admin, ends);
      try {
        starts =
            starts.isEmpty() ? starts : admin.fetchTransactionStarts(transactionalId, ends.size());
      } catch (CompletionException _) {
        // Without Read on the topic the owner is unknown, so every transaction has to end.
        Stopwatch waiting = Stopwatch.createStarted();
        while (!starts.isEmpty() && waiting.elapsed().compareTo(letterTopic.timeout()) < 0) {
          Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
          starts = fetchOpenStarts(admin, ends);
        }
      }
      return starts.entrySet().stream()
          .findFirst()
          .map(
              first ->
                  "%s: further dead letters wait for an open transaction; the job ends it itself if its user has Read on that topic and Alter on the cluster; or, if kafka-transactions.sh find-hanging lists it, copy its records with read_uncommitted, and then abort it. Its letters are written again unless group %s has passed their offsets"
                      .formatted(
                          letterTopic.describePosition(first.getKey(), first.getValue()), groupId));
    }
  }

  /** Returns by partition the start of the oldest open transaction below {@code ends}. */
  private static Map<Integer, Long> fetchOpenStarts(TopicAdmin admin, List<Long> ends) {
    List<Long> stableEnds = admin.fetchOffsets(ends.size(), OffsetSpec.latest());
    Map<Integer, Long> starts = new TreeMap<>();
    for (int partition = 0; partition < ends.size(); partition++) {
      if (stableEnds.get(partition) < ends.get(partition)) {
        starts.put(partition, stableEnds.get(partition));
      }
    }
    return starts;
  }

  /** Returns a warning for the first partition of {@code letterTopic} with such a transaction. */
  static Optional<String> findWarning(KafkaOptions letterTopic, TopicAdmin admin)
      throws IOException {
    // The ends are read first, so that a record that arrives between the requests does not count.
    List<Long> ends = admin.fetchHighWatermarks(admin.fetchPartitionCount());
    Map<Integer, Long> starts = fetchOpenStarts(admin, ends);
    long thresholdMillis = System.currentTimeMillis() - MIN_AGE.toMillis();
    return admin
        .fetchOffsetsAtTimes(Maps.toMap(starts.keySet(), _ -> thresholdMillis))
        .entrySet()
        .stream()
        .filter(
            firstRecent ->
                firstRecent.getValue().offset() < 0
                    || firstRecent.getValue().offset()
                        > requireNonNull(starts.get(firstRecent.getKey())))
        .map(Map.Entry::getKey)
        .min(Integer::compare)
        .map(
            partition ->
                "%s: a transaction has been open for over %d s, and hides the later dead letters from read_committed consumers; if kafka-transactions.sh find-hanging lists it, copy its records with read_uncommitted, and then abort it"
                    .formatted(
                        letterTopic.describePosition(
                            partition, requireNonNull(starts.get(partition))),
                        MIN_AGE.toSeconds()));
  }
}
