package io.epochlog.connector.kafka.source.topic;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.kafka.source.topic.InitialGaps.GapRange;
import java.util.Collections;
import java.util.List;

/**
 * What the topic lacked when the job was submitted, and the losses that an operator has accepted
 * since. It is stored among the options. Lists are by partition.
 *
 * @param horizon starts at the submission, or at the last accepted loss
 * @param endOffsets the high watermarks at the submission, or when a new topic was accepted
 * @param missingCounts the offsets without a record between the job's start and {@code endOffsets},
 *     or {@link #UNKNOWN_COUNT}
 * @param gapRanges where those offsets are, in ascending order
 * @param acceptedOffsets records below these may be missing
 * @param configuredLossCount the option {@code accept_loss}
 * @param recreationLossCount the value of {@code accept_loss} that accepted the topic's id, or 0
 */
public record TopicBaseline(
    TombstoneHorizon horizon,
    List<Long> endOffsets,
    List<Long> missingCounts,
    ListMultimap<Integer, GapRange> gapRanges,
    List<Long> acceptedOffsets,
    int configuredLossCount,
    int recreationLossCount) {
  public static final String ACCEPT_LOSS = "accept_loss";
  public static final String RECREATION_LOSS_COUNT = "baseline.recreation_loss_count";

  /** The partition is compacted, and was not counted to its end. */
  public static final long UNKNOWN_COUNT = -1;

  public static final String TIME = "baseline.time_ms";
  public static final String RETENTION = "baseline.delete_retention_ms";
  public static final String END_OFFSETS = "baseline.end_offsets";
  public static final String MISSING_COUNTS = "baseline.missing_counts";
  public static final String GAP_RANGES = "baseline.gap_ranges";
  public static final String ACCEPTED_OFFSETS = "baseline.accepted_offsets";

  public static final List<String> RESOLVED_KEYS =
      List.of(
          TIME,
          RETENTION,
          END_OFFSETS,
          MISSING_COUNTS,
          GAP_RANGES,
          ACCEPTED_OFFSETS,
          RECREATION_LOSS_COUNT);

  public static TopicBaseline parse(ConnectorOptions options) {
    return new TopicBaseline(
        new TombstoneHorizon(
            options.getLong(TIME, 0), options.getLong(RETENTION, CleanupConfig.UNKNOWN_RETENTION)),
        TopicState.parseResolvedNumbers(options, END_OFFSETS),
        TopicState.parseResolvedNumbers(options, MISSING_COUNTS),
        Multimaps.index(
            Lists.transform(options.getList(GAP_RANGES), text -> GapRange.parse(GAP_RANGES, text)),
            GapRange::partition),
        TopicState.parseResolvedNumbers(options, ACCEPTED_OFFSETS),
        parseLossCount(options),
        (int) options.getLong(RECREATION_LOSS_COUNT, 0, 0, Integer.MAX_VALUE));
  }

  public static int parseLossCount(ConnectorOptions options) {
    return (int) options.getLong(ACCEPT_LOSS, 0, 0, Integer.MAX_VALUE - 1);
  }

  /** Returns 0 until an update accepts a loss, which the value in a submitted file does not. */
  public int getLossCount() {
    return acceptedOffsets.isEmpty() ? 0 : configuredLossCount;
  }

  public long getEndOffset(int partition) {
    return TopicState.getOrZero(endOffsets, partition);
  }

  long getMissingCount(int partition) {
    return TopicState.getOrZero(missingCounts, partition);
  }

  /**
   * Returns whether the offsets from {@code position} to {@code gapEnd} had no record at the
   * submission.
   */
  boolean coversGap(int partition, PartitionPosition position, long gapEnd, long jobEndOffset) {
    List<GapRange> ranges = getGapRanges(partition);
    int index = Collections.binarySearch(Lists.transform(ranges, GapRange::endOffset), gapEnd);
    int rangeIndex = index >= 0 ? index : -index - 1;
    return rangeIndex < ranges.size()
        && ranges.get(rangeIndex).coversGap(position, gapEnd, jobEndOffset);
  }

  /** Returns whether the submission did not read the partition as far as {@code gapEnd}. */
  boolean isUncounted(int partition, long gapEnd) {
    return getLossCount() == 0
        && gapEnd <= getEndOffset(partition)
        && getMissingCount(partition) == UNKNOWN_COUNT;
  }

  /**
   * Returns an upper bound of the offsets below {@code offset} that were missing at the submission.
   */
  public long getMissingCountBefore(int partition, long offset) {
    long count = gapRanges.containsKey(partition) ? 0 : Long.MAX_VALUE;
    for (GapRange range : gapRanges.get(partition)) {
      if (range.startOffset() < offset) {
        count += Math.min(range.endOffset(), offset) - range.startOffset();
        count =
            range.missingCount() == GapRange.NO_RECORDS
                ? count
                : Math.min(count, range.missingCount());
      }
    }
    return Math.min(count, getMissingCount(partition));
  }

  /** A job of format version 2 has only a count, which an earlier acceptance has not discarded. */
  public List<GapRange> getGapRanges(int partition) {
    return gapRanges.containsKey(partition) || getLossCount() > 0 || getMissingCount(partition) <= 0
        ? gapRanges.get(partition)
        : List.of(new GapRange(partition, 0, getEndOffset(partition), getMissingCount(partition)));
  }

  public long getAcceptedOffset(int partition) {
    return TopicState.getOrZero(acceptedOffsets, partition);
  }
}
