package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.SourceState;
import io.epochlog.connector.kafka.source.keyorder.UnconfirmedKeys;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicGuard;
import io.epochlog.core.feature.FeatureLevel;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A partition increase after which each key keeps its vnode, and so its shard.
 *
 * <p>Every known partitioner takes a hash modulo the count. At a multiple of the former count, a
 * key therefore moves only from a former partition to an added one with the same vnodes and the
 * same reader. That reader finishes the records that the former partition had at the update, which
 * may follow either count, before it starts the added one. No order barrier is needed.
 */
record FixedVnodeIncrease(SourceState current, KafkaOptions stored, KafkaOptions options) {
  private static final Logger NOTICES = LoggerFactory.getLogger(SourceFactory.NOTICE_LOGGER);

  /** Returns whether a sink needs such an increase, and a multiple of the count would be one. */
  boolean isApplicable() {
    List<Long> earlierEnds = stored.state().formerEndOffsets();
    List<PartitionPosition> positions =
        stored.state().getPositions(current.splits(), earlierEnds.size());
    return current.requirements().contains(InputRequirement.FIXED_SPLIT_PER_KEY)
        && current.options().getFeatureLevel().isAtLeast(FeatureLevel.V0_6)
        && current.vnodePeriod() > 0
        && stored.getPartitionCount() % current.vnodePeriod() == 0
        && options.topicCount() == 1
        && options.canMoveKeys(current.schema())
        && !options.state().isBounded()
        && IntStream.range(0, earlierEnds.size())
            .allMatch(partition -> positions.get(partition).offset() >= earlierEnds.get(partition));
  }

  /**
   * Returns the ends of the former partitions, unless a key has records of unknown order in two
   * partitions and the operator has not accepted that.
   *
   * @param confirmedOffsets by partition, the end of the records that precede the increase
   */
  List<Long> resolveFormerEnds(List<Long> confirmedOffsets) throws IOException {
    int formerCount = stored.getPartitionCount();
    int partitionCount = options.getPartitionCount();
    if (partitionCount % formerCount != 0) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          "a sharded or plug-in sink can follow only a multiple of %d partitions, but the topic has %d; add partitions up to %d before the producers use %2$d, or %s"
              .formatted(
                  formerCount,
                  partitionCount,
                  Math.ceilDiv(partitionCount, formerCount) * formerCount,
                  TopicGuard.REPLACEMENT_ADVICE));
    }
    List<Long> formerEnds =
        TopicAdmin.runQuery(options, admin -> admin.fetchHighWatermarks(formerCount));
    List<Long> ends = new ArrayList<>(formerEnds);
    ends.addAll(confirmedOffsets.subList(formerCount, partitionCount));
    Optional<String> conflict =
        new UnconfirmedKeys(options, current.schema(), confirmedOffsets, ends)
            .findConflict(key -> NOTICES.info("This key is in two partitions: {}", key));
    if (conflict.isPresent() && options.acceptedOrderPartitionCount() != partitionCount) {
      throw new InvalidOptionException(
          KafkaOptions.PARTITIONS,
          "producers wrote keys under both partition counts, and Kafka does not record in which order: %s; set %s: %d in the source to read the former partition's records first. Sums and counts are right in any order. If a sink keeps a key's last value, and several producers write one key, send the current state of the printed keys again"
              .formatted(conflict.orElseThrow(), KafkaOptions.ACCEPT_ORDER, partitionCount));
    }
    return formerEnds;
  }
}
