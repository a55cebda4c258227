package io.epochlog.connector.kafka.source.topic;

import com.google.common.primitives.Longs;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceFactory;
import io.epochlog.client.connector.Split;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What commands have resolved or recorded about one topic. It is stored among the source's options.
 * Lists are by partition.
 *
 * @param topicId empty until the job is submitted
 * @param startOffsets a partition beyond the list starts at offset 0
 * @param startEpochs the leader epoch of each start offset
 * @param endOffsets exclusive; empty if the source has no end
 * @param historyEndOffsets where a barrier may follow the records that precede the job, or empty
 * @param barrierOffsets where the splits end for an order barrier; empty once the job has passed it
 * @param stageEndOffsets where a job waits whose update of {@code partitions} release 0.3.0 or
 *     earlier has not finished; otherwise empty
 * @param formerEndOffsets the high watermarks of the former partitions at the last increase, if it
 *     was a {@code FixedVnodeIncrease}; otherwise empty
 * @param largeColumns the indexes in any partition's {@code FieldHistory} at the last partition
 *     increase, because a key's large value may be in its former partition
 * @param minVersions by column index, one more than any partition's {@code SnapshotVersions} had at
 *     the last partition increase, so that a moved key follows its raised versions
 * @param uncomparedEndOffsets the offsets at the last update that ended the source's check of key
 *     order or added an order barrier, or empty. Sinks may not compare later rows with earlier
 *     ones.
 * @param orderedOffsets the {@link OrderedPrefix} at the last update with an order barrier, or
 *     empty
 * @param deferredEndOffsets the high watermarks at that update, if records followed the topic's end
 *     and so were not compared; otherwise empty
 * @param placementGeneration rises to discard the placement claims in the offsets
 * @param claimedPartitionCount the count of the last increase that has discarded them, or 0
 */
public record TopicState(
    String topicId,
    List<Long> startOffsets,
    List<Integer> startEpochs,
    List<Long> endOffsets,
    List<Long> historyEndOffsets,
    List<Long> barrierOffsets,
    List<Long> stageEndOffsets,
    List<Long> formerEndOffsets,
    List<Long> largeColumns,
    Map<Integer, Long> minVersions,
    List<Long> uncomparedEndOffsets,
    List<Long> orderedOffsets,
    List<Long> deferredEndOffsets,
    int placementGeneration,
    int claimedPartitionCount,
    TopicBaseline baseline,
    SkippedRecords skippedRecords) {
  public static final String TOPIC_ID = "topic_id";
  public static final String START_OFFSETS = "start_offsets";
  public static final String START_EPOCHS = "start_epochs";
  public static final String END_OFFSETS = "end_offsets";
  public static final String HISTORY_END_OFFSETS = "history_end_offsets";
  static final String STAGE_END_OFFSETS = "stage.end_offsets";
  public static final String FORMER_END_OFFSETS = "stage.former_end_offsets";
  public static final String LARGE_COLUMNS = "stage.large_columns";
  public static final String MIN_VERSIONS = "stage.min_versions";
  public static final String UNCOMPARED_END_OFFSETS = "uncompared_end_offsets";
  public static final String ORDERED_OFFSETS = "stage.ordered_offsets";
  public static final String DEFERRED_END_OFFSETS = "stage.deferred_end_offsets";
  public static final String PLACEMENT_GENERATION = "placement_generation";
  public static final String CLAIMED_PARTITIONS = "stage.claimed_partitions";

  /** The keys that {@code job update} carries over from the stored options. */
  public static final List<String> RETAINED_KEYS =
      Stream.concat(
              TopicBaseline.RESOLVED_KEYS.stream(),
              Stream.of(
                  TOPIC_ID,
                  START_OFFSETS,
                  START_EPOCHS,
                  HISTORY_END_OFFSETS,
                  FORMER_END_OFFSETS,
                  LARGE_COLUMNS,
                  MIN_VERSIONS,
                  UNCOMPARED_END_OFFSETS,
                  ORDERED_OFFSETS,
                  DEFERRED_END_OFFSETS,
                  PLACEMENT_GENERATION,
                  CLAIMED_PARTITIONS,
                  KafkaOptions.KEY_ORDER_CHECK,
                  SkippedRecords.KEY,
                  SourceFactory.ORDER_BARRIER_KEY,
                  TopicBaseline.ACCEPT_LOSS))
          .toList();

  public static TopicState parse(ConnectorOptions options) {
    return new TopicState(
        options.getString(TOPIC_ID, ""),
        parseOffsets(options, START_OFFSETS),
        parseResolvedNumbers(options, START_EPOCHS).stream().map(Long::intValue).toList(),
        parseOffsets(options, END_OFFSETS),
        parseResolvedNumbers(options, HISTORY_END_OFFSETS),
        parseResolvedNumbers(options, SourceFactory.ORDER_BARRIER_KEY),
        parseResolvedNumbers(options, STAGE_END_OFFSETS),
        parseResolvedNumbers(options, FORMER_END_OFFSETS),
        parseResolvedNumbers(options, LARGE_COLUMNS),
        parseMinVersions(options),
        parseResolvedNumbers(options, UNCOMPARED_END_OFFSETS),
        parseResolvedNumbers(options, ORDERED_OFFSETS),
        parseResolvedNumbers(options, DEFERRED_END_OFFSETS),
        (int) options.getLong(PLACEMENT_GENERATION, 0, 0, Integer.MAX_VALUE),
        (int) options.getLong(CLAIMED_PARTITIONS, 0, 0, Integer.MAX_VALUE),
        TopicBaseline.parse(options),
        SkippedRecords.parse(options));
  }

  /** Returns whether a job of an earlier release has ignored its barrier, as no sink needed it. */
  public boolean hasSkippedBarrier(List<Split> splits) {
    return !barrierOffsets.isEmpty()
        && splits.stream()
            .anyMatch(
                split ->
                    getPosition(split).offset()
                        > getOrZero(barrierOffsets, Integer.parseInt(split.id())));
  }

  public boolean isBounded() {
    return !endOffsets.isEmpty();
  }

  public PartitionPosition getStartPosition(int partition) {
    if (baseline.recreationLossCount() > 0) {
      return new PartitionPosition(0, PartitionPosition.NO_EPOCH)
          .withLossCount(baseline.recreationLossCount());
    }
    return new PartitionPosition(
        getOrZero(startOffsets, partition),
        partition < startEpochs.size() ? startEpochs.get(partition) : PartitionPosition.NO_EPOCH);
  }

  /** Returns where {@code split} resumes. An offset in a topic that was deleted does not count. */
  public PartitionPosition getPosition(Split split) {
    PartitionPosition saved =
        split.offset().isEmpty()
            ? null
            : PartitionPosition.decode(PartitionHistory.getPositionBytes(split.offset()));
    return saved == null || saved.lossCount() < baseline.recreationLossCount()
        ? getStartPosition(Integer.parseInt(split.id()))
        : saved;
  }

  /** Returns by partition where a job with {@code splits} resumes. */
  public List<PartitionPosition> getPositions(List<Split> splits, int partitionCount) {
    Map<Integer, PartitionPosition> saved = new HashMap<>();
    splits.forEach(split -> saved.put(Integer.valueOf(split.id()), getPosition(split)));
    return IntStream.range(0, partitionCount)
        .mapToObj(partition -> saved.getOrDefault(partition, getStartPosition(partition)))
        .toList();
  }

  public long getEndOffset(int partition) {
    return isBounded() ? getOrZero(endOffsets, partition) : Long.MAX_VALUE;
  }

  /** Returns whether some partition ends at a higher offset than in {@code other}. */
  public boolean endsAfter(TopicState other) {
    return endsAfter(other.endOffsets);
  }

  /** Like {@link #endsAfter(TopicState)}. {@code otherEnds} is empty for a topic without an end. */
  boolean endsAfter(List<Long> otherEnds) {
    return !otherEnds.isEmpty()
        && (!isBounded()
            || IntStream.range(0, endOffsets.size())
                .anyMatch(partition -> getEndOffset(partition) > getOrZero(otherEnds, partition)));
  }

  /** Returns by partition the lower of {@code offsets} and the end. */
  public List<Long> limitToEnds(List<Long> offsets) {
    return IntStream.range(0, offsets.size())
        .mapToObj(partition -> Math.min(offsets.get(partition), getEndOffset(partition)))
        .toList();
  }

  public static long getOrZero(List<Long> numbers, int partition) {
    return partition < numbers.size() ? numbers.get(partition) : 0;
  }

  public static String[] formatNumbers(List<? extends Number> numbers) {
    return numbers.stream().map(String::valueOf).toArray(String[]::new);
  }

  public static List<Long> parseResolvedNumbers(ConnectorOptions options, String key) {
    try {
      return options.getList(key).stream().map(Long::valueOf).toList();
    } catch (NumberFormatException _) {
      throw new InvalidOptionException(key, "remove this key; the submission sets it");
    }
  }

  /** The option lists each column index before its version. */
  private static Map<Integer, Long> parseMinVersions(ConnectorOptions options) {
    List<Long> numbers = parseResolvedNumbers(options, MIN_VERSIONS);
    Map<Integer, Long> versionsByColumn = new HashMap<>();
    for (int index = 1; index < numbers.size(); index += 2) {
      versionsByColumn.put(numbers.get(index - 1).intValue(), numbers.get(index));
    }
    return versionsByColumn;
  }

  private static List<Long> parseOffsets(ConnectorOptions options, String key) {
    List<Long> offsets = new ArrayList<>();
    for (String text : options.getList(key)) {
      Long offset = Longs.tryParse(text.strip());
      if (offset == null || offset < 0) {
        throw new InvalidOptionException(
            key, "expected one offset of 0 or more for each partition, but got \"" + text + "\"");
      }
      offsets.add(offset);
    }
    return offsets;
  }
}
