package io.epochlog.connector.kafka.source.topic;

import io.epochlog.client.connector.InvalidOptionException;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Collects the ranges in which one partition lacks records at the submission. To bound the stored
 * options, it merges the nearest ranges once there are too many. Not thread-safe.
 */
public final class InitialGaps {
  private static final int MAX_RANGES_PER_TOPIC = 2048;

  /** No range is merged across the job's end, which can leave three. */
  private static final int MIN_RANGES_PER_PARTITION = 4;

  private final int partition;
  private final long jobEndOffset;
  private final int maxRangeCount;
  private List<GapRange> ranges = new ArrayList<>();

  /** By range, the missing offsets from the job's start to its end. */
  private List<Long> counts = new ArrayList<>();

  private long mergeDistance;
  private long nextOffset;
  private long missingCount;

  /**
   * The offsets {@code [startOffset, endOffset)}.
   *
   * @param missingCount for a merged range, the missing offsets from the job's start to {@code
   *     endOffset}; {@link #NO_RECORDS} if the range has no committed record
   */
  public record GapRange(int partition, long startOffset, long endOffset, long missingCount) {
    public static final long NO_RECORDS = -1;

    private static final Pattern PATTERN =
        Pattern.compile("(\\d{1,9}):(\\d{1,18})-(\\d{1,18})(?::(\\d{1,18}))?");

    static GapRange parse(String key, String text) {
      Matcher match = PATTERN.matcher(text);
      if (!match.matches()) {
        throw new InvalidOptionException(key, "remove this key; the submission sets it");
      }
      return new GapRange(
          Integer.parseInt(match.group(1)),
          Long.parseLong(match.group(2)),
          Long.parseLong(match.group(3)),
          match.group(4) == null ? NO_RECORDS : Long.parseLong(match.group(4)));
    }

    public String formatRange() {
      return partition
          + ":"
          + startOffset
          + "-"
          + endOffset
          + (missingCount == NO_RECORDS ? "" : ":" + missingCount);
    }

    /**
     * Returns whether the gap from {@code position} to {@code gapEnd} may be passed. In a merged
     * range a new gap exceeds the count by {@code endOffset}, which the job must therefore reach.
     */
    boolean coversGap(PartitionPosition position, long gapEnd, long jobEndOffset) {
      return startOffset <= position.offset()
          && gapEnd <= endOffset
          && (missingCount == NO_RECORDS
              || (endOffset <= jobEndOffset
                  && position.missingCount() + gapEnd - position.offset() <= missingCount));
    }
  }

  public InitialGaps(int partition, int partitionCount, long startOffset, long jobEndOffset) {
    this.partition = partition;
    this.jobEndOffset = jobEndOffset;
    maxRangeCount = Math.max(MIN_RANGES_PER_PARTITION, MAX_RANGES_PER_TOPIC / partitionCount);
    nextOffset = startOffset;
  }

  /**
   * Adds the next committed record, or the end of the scan.
   *
   * @param totalMissingCount the missing offsets from the job's start to {@code offset}
   */
  public void addOffset(long offset, long totalMissingCount) {
    if (totalMissingCount > missingCount && offset > nextOffset) {
      appendRange(
          new GapRange(partition, nextOffset, offset, GapRange.NO_RECORDS), totalMissingCount);
      while (ranges.size() > maxRangeCount) {
        mergeRanges();
      }
    }
    nextOffset = offset + 1;
    missingCount = totalMissingCount;
  }

  /**
   * Returns the missing count at {@code offset}, if every offset since the last record is missing.
   */
  public long getMaxMissingCount(long offset) {
    return missingCount + offset - nextOffset;
  }

  public List<GapRange> getRanges() {
    return List.copyOf(ranges);
  }

  private void mergeRanges() {
    mergeDistance = 2 * mergeDistance + 1;
    List<GapRange> previousRanges = ranges;
    List<Long> previousCounts = counts;
    ranges = new ArrayList<>();
    counts = new ArrayList<>();
    for (int index = 0; index < previousRanges.size(); index++) {
      appendRange(previousRanges.get(index), previousCounts.get(index));
    }
  }

  private void appendRange(GapRange range, long totalMissingCount) {
    GapRange last = ranges.isEmpty() ? null : ranges.getLast();
    if (last != null
        && range.startOffset() - last.endOffset() <= mergeDistance
        && (range.endOffset() <= jobEndOffset || last.startOffset() >= jobEndOffset)) {
      ranges.removeLast();
      counts.removeLast();
      ranges.add(new GapRange(partition, last.startOffset(), range.endOffset(), totalMissingCount));
    } else {
      ranges.add(range);
    }
    counts.add(totalMissingCount);
  }
}
