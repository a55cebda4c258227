package io.epochlog.connector.kafka.source.topic;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.SourceState;
import java.io.IOException;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The ranges of one topic in which {@code job skip} lets the job pass rejected records. */
public record SkippedRecords(List<OffsetRange> ranges) {
  public static final String KEY = "skipped_records";

  private static final Pattern RANGE = Pattern.compile("(\\d{1,9}):(\\d{1,18})(?:-(\\d{1,18}))?");

  /** Both offsets are inclusive. */
  record OffsetRange(int partition, long firstOffset, long lastOffset) {
    static OffsetRange parse(String text) {
      Matcher match = RANGE.matcher(text);
      if (!match.matches()) {
        throw new InvalidOptionException(
            KEY, "expected PARTITION:OFFSET or PARTITION:FIRST-LAST, but got \"" + text + "\"");
      }
      return new OffsetRange(
          Integer.parseInt(match.group(1)),
          Long.parseLong(match.group(2)),
          Long.parseLong(Objects.requireNonNullElse(match.group(3), match.group(2))));
    }

    String formatRange() {
      return partition + ":" + firstOffset + (lastOffset == firstOffset ? "" : "-" + lastOffset);
    }
  }

  static SkippedRecords parse(ConnectorOptions options) {
    return new SkippedRecords(options.getList(KEY).stream().map(OffsetRange::parse).toList());
  }

  /**
   * Returns the options of {@code state} with {@code added}, and without ranges that the job has
   * passed.
   */
  public static ConnectorOptions addRanges(SourceState state, List<String> added)
      throws IOException {
    KafkaOptions options = KafkaOptions.parse(state.options());
    List<Long> ends =
        TopicAdmin.runQuery(
            options, admin -> admin.fetchHighWatermarks(admin.fetchPartitionCount()));
    List<PartitionPosition> positions = options.state().getPositions(state.splits(), ends.size());
    Set<OffsetRange> ranges = new LinkedHashSet<>(options.state().skippedRecords().ranges());
    ranges.removeIf(
        range ->
            range.partition() >= ends.size()
                || range.lastOffset() < positions.get(range.partition()).offset());
    for (String text : added) {
      OffsetRange range = OffsetRange.parse(text);
      if (range.partition() >= ends.size()) {
        throw new InvalidOptionException(
            KEY, "topic %s has no partition %d".formatted(options.topic(), range.partition()));
      }
      long nextOffset = positions.get(range.partition()).offset();
      long end = ends.get(range.partition());
      if (range.lastOffset() < Math.max(nextOffset, range.firstOffset())
          || range.lastOffset() >= end) {
        throw new InvalidOptionException(
            KEY,
            "%s:%s must end at an unread record; the job is at offset %d, and the partition ends before offset %d"
                .formatted(options.topic(), text, nextOffset, end));
      }
      ranges.add(range);
    }
    return state
        .options()
        .withOption(KEY, ranges.stream().map(OffsetRange::formatRange).toArray(String[]::new));
  }

  public boolean containsRecord(int partition, long offset) {
    return ranges.stream()
        .anyMatch(
            range ->
                range.partition() == partition
                    && range.firstOffset() <= offset
                    && offset <= range.lastOffset());
  }
}
