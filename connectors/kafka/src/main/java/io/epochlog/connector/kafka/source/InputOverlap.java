package io.epochlog.connector.kafka.source;

import io.epochlog.client.connector.SourceState;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Compares the offsets of one topic that a job reads with those that another job has written into
 * the same table.
 *
 * @param other the other job's state for this topic
 * @param previous the options of {@code other}
 * @param next the options of the job that is checked
 */
record InputOverlap(SourceState other, KafkaOptions previous, KafkaOptions next) {
  /** Describes the first offset in {@code partitions} that both jobs write. */
  Optional<String> findReplayedOffset(List<Integer> partitions) {
    List<PartitionPosition> positions = getPositions(partitions);
    List<Long> firstOffsets = getFirstOffsets(positions);
    for (int partition : partitions) {
      long start =
          Math.max(firstOffsets.get(partition), next.state().getStartPosition(partition).offset());
      if (start
          < Math.min(getWrittenEnd(positions, partition), next.state().getEndOffset(partition))) {
        return Optional.of(describeOffset(partition, start));
      }
    }
    return Optional.empty();
  }

  /** Describes the first offset in {@code partitions} that precedes those of the other job. */
  Optional<String> findOlderOffset(List<Integer> partitions) {
    List<PartitionPosition> positions = getPositions(partitions);
    List<Long> firstOffsets = getFirstOffsets(positions);
    for (int partition : partitions) {
      long start = next.state().getStartPosition(partition).offset();
      long firstOffset = firstOffsets.get(partition);
      if (start < Math.min(firstOffset, next.state().getEndOffset(partition))
          && firstOffset < getWrittenEnd(positions, partition)) {
        return Optional.of(describeOffset(partition, start));
      }
    }
    return Optional.empty();
  }

  /** Returns for each partition the offset at which the other job's input to the table begins. */
  List<Long> getBackfillEndOffsets() {
    return getFirstOffsets(
        previous.state().getPositions(other.splits(), next.state().startOffsets().size()));
  }

  /** Returns for each partition the offset at which the other job has started. */
  List<Long> getJobStartOffsets() {
    return IntStream.range(0, next.state().startOffsets().size())
        .mapToObj(partition -> previous.state().getStartPosition(partition).offset())
        .toList();
  }

  private List<PartitionPosition> getPositions(List<Integer> partitions) {
    return previous
        .state()
        .getPositions(other.splits(), partitions.stream().reduce(-1, Math::max) + 1);
  }

  private List<Long> getFirstOffsets(List<PartitionPosition> positions) {
    List<PartitionPosition> sinkStarts =
        previous.state().getPositions(other.startSplits(), positions.size());
    // After an accepted loss, the job may have read offsets below a sink's start again.
    return IntStream.range(0, positions.size())
        .mapToObj(
            partition ->
                sinkStarts.get(partition).lossCount() == positions.get(partition).lossCount()
                    ? sinkStarts.get(partition).offset()
                    : previous.state().getStartPosition(partition).offset())
        .toList();
  }

  /** Returns the offset below which the other job has written or will write the partition. */
  private long getWrittenEnd(List<PartitionPosition> positions, int partition) {
    long savedOffset = positions.get(partition).offset();
    // An earlier release could set an end that the job had passed. Without a baseline, a saved
    // offset beyond the end is only that of the last fetch.
    long end =
        previous.state().baseline().endOffsets().isEmpty()
            ? previous.state().getEndOffset(partition)
            : Math.max(previous.state().getEndOffset(partition), savedOffset);
    return other.active() ? end : Math.min(end, savedOffset);
  }

  private String describeOffset(int partition, long offset) {
    return "topic %s, partition %d from offset %d".formatted(next.topic(), partition, offset);
  }
}
