package io.epochlog.connector.kafka.source.deadletter;

import com.google.common.collect.Maps;
import io.epochlog.connector.kafka.source.KafkaOptions;
import io.epochlog.connector.kafka.source.TopicAdmin;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * Finds an old open transaction in the dead-letter topic, which hides all later letters from {@code
 * read_committed} consumers. A broker that crashes can leave one that no timeout ends.
 */
final class OpenTransactionCheck {
  /** Longer than a producer's default {@code transaction.timeout.ms}. */
  private static final Duration MIN_AGE = Duration.ofMinutes(2);

  private OpenTransactionCheck() {}

  /** Returns a warning for the first partition of {@code letterTopic} with such a transaction. */
  static Optional<String> findWarning(KafkaOptions letterTopic, TopicAdmin admin)
      throws IOException {
    // The ends are read first, so that a record that arrives between the requests does not count.
    List<Long> ends = admin.fetchHighWatermarks(admin.fetchPartitionCount());
    List<Long> stableEnds = admin.fetchOffsets(ends.size(), OffsetSpec.latest());
    List<Integer> openPartitions =
        IntStream.range(0, ends.size())
            .filter(partition -> stableEnds.get(partition) < ends.get(partition))
            .boxed()
            .toList();
    long thresholdMillis = System.currentTimeMillis() - MIN_AGE.toMillis();
    return admin
        .fetchOffsetsAtTimes(Maps.toMap(openPartitions, _ -> thresholdMillis))
        .entrySet()
        .stream()
        .filter(
            firstRecent ->
                firstRecent.getValue().offset() < 0
                    || firstRecent.getValue().offset() > stableEnds.get(firstRecent.getKey()))
        .map(Map.Entry::getKey)
        .min(Integer::compare)
        .map(
            partition ->
                "%s: a transaction has been open for over %d s, and hides the later dead letters from read_committed consumers; if kafka-transactions.sh find-hanging lists it, copy its records with read_uncommitted, and then abort it"
                    .formatted(
                        letterTopic.describePosition(partition, stableEnds.get(partition)),
                        MIN_AGE.toSeconds()));
  }
}
