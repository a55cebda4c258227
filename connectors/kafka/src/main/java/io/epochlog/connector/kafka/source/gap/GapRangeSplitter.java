package io.epochlog.connector.kafka.source.gap;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.Split;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.InitialGaps;
import io.epochlog.connector.kafka.source.topic.InitialGaps.GapRange;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicBaseline;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * Splits a merged range of {@link InitialGaps} at the job's end, because its count proves nothing
 * to a job that ends within it. It reads the range again, and splits it only if no further record
 * is missing.
 */
public final class GapRangeSplitter {
  private GapRangeSplitter() {}

  /** Returns {@code resolved} with the new ranges of a job that is at {@code splits}. */
  public static ConnectorOptions splitRanges(ConnectorOptions resolved, List<Split> splits)
      throws IOException {
    KafkaOptions options = KafkaOptions.parse(resolved);
    List<PartitionPosition> positions =
        options.state().getPositions(splits, options.state().baseline().endOffsets().size());
    List<GapRange> allRanges = new ArrayList<>();
    for (int partition = 0; partition < positions.size(); partition++) {
      List<GapRange> ranges = options.state().baseline().gapRanges().get(partition);
      long end = options.state().getEndOffset(partition);
      for (GapRange range : options.state().baseline().getGapRanges(partition)) {
        if (range.missingCount() != GapRange.NO_RECORDS
            && range.startOffset() < end
            && end < range.endOffset()
            && positions.get(partition).offset() < end) {
          ranges = measureRanges(options, positions, range);
        }
      }
      allRanges.addAll(ranges);
    }
    return allRanges.equals(List.copyOf(options.state().baseline().gapRanges().values()))
        ? resolved
        : resolved.withOption(
            TopicBaseline.GAP_RANGES,
            allRanges.stream().map(GapRange::formatRange).toArray(String[]::new));
  }

  /** Returns the partition's ranges, with those up to the end of {@code merged} measured again. */
  private static List<GapRange> measureRanges(
      KafkaOptions options, List<PartitionPosition> positions, GapRange merged) throws IOException {
    int partition = merged.partition();
    List<Long> ends = new ArrayList<>(Collections.nCopies(positions.size(), 0L));
    ends.set(partition, merged.endOffset());
    PartitionPosition start = positions.get(partition);
    InitialGaps gaps =
        new InitialGaps(
            partition, positions.size(), start.offset(), options.state().getEndOffset(partition));
    gaps.addOffset(start.offset() - 1, start.missingCount());
    PartitionPosition reached =
        TopicScan.scanInParallel(
                options,
                positions,
                ends,
                () ->
                    (_, chunk, index) -> {
                      gaps.addOffset(
                          chunk.getEntry(index).offset(), chunk.getEntry(index).missingCount());
                      return true;
                    })
            .get(partition);
    // The last chunk may reach beyond the range.
    long missingCount =
        Math.min(reached.missingCount(), gaps.getMaxMissingCount(merged.endOffset()));
    List<GapRange> stored = options.state().baseline().gapRanges().get(partition);
    if (missingCount > merged.missingCount()) {
      return stored;
    }
    gaps.addOffset(merged.endOffset(), missingCount);
    List<GapRange> ranges = new ArrayList<>(gaps.getRanges());
    if (start.missingCount() > 0) {
      // The check of a late sink needs the gaps that the job has passed.
      ranges.addFirst(new GapRange(partition, 0, start.offset(), start.missingCount()));
    }
    stored.stream().filter(range -> range.startOffset() >= merged.endOffset()).forEach(ranges::add);
    return ranges;
  }
}
