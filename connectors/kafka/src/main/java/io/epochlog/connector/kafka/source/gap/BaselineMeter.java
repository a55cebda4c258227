package io.epochlog.connector.kafka.source.gap;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.connector.kafka.source.fetch.MonotonicClock;
import io.epochlog.connector.kafka.source.fetch.RecordChunk;
import io.epochlog.connector.kafka.source.fetch.TopicScan;
import io.epochlog.connector.kafka.source.topic.CleanupConfig;
import io.epochlog.connector.kafka.source.topic.InitialGaps;
import io.epochlog.connector.kafka.source.topic.InitialGaps.GapRange;
import io.epochlog.connector.kafka.source.topic.KafkaOptions;
import io.epochlog.connector.kafka.source.topic.PartitionPosition;
import io.epochlog.connector.kafka.source.topic.TopicAdmin;
import io.epochlog.connector.kafka.source.topic.TopicBaseline;
import io.epochlog.connector.kafka.source.topic.TopicState;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.OffsetSpec;

/** Measures a {@link TopicBaseline}, and stores it among the options. */
public final class BaselineMeter {
  private BaselineMeter() {}

  /** Adds the baseline of a submission to {@code resolved}, which has the start offsets. */
  public static ConnectorOptions measureTopic(ConnectorOptions resolved, TopicAdmin admin)
      throws IOException {
    KafkaOptions options = KafkaOptions.parse(resolved);
    CleanupConfig cleanup = admin.fetchCleanupConfig();
    ConnectorOptions measured = startHorizon(resolved, admin, cleanup);
    List<Long> ends =
        admin.fetchOffsets(options.state().startOffsets().size(), OffsetSpec.latest());
    List<InitialGaps> gaps =
        IntStream.range(0, ends.size())
            .mapToObj(
                partition ->
                    new InitialGaps(
                        partition,
                        ends.size(),
                        options.state().startOffsets().get(partition),
                        options.state().getEndOffset(partition)))
            .toList();
    TopicScan.RecordVisitor visitor =
        (partition, chunk, index) -> {
          RecordChunk.Entry entry = chunk.getEntry(index);
          gaps.get(partition).addOffset(entry.offset(), entry.missingCount());
          return true;
        };
    List<PartitionPosition> reached =
        TopicScan.sampleRecords(options, options.state().startOffsets(), ends, visitor);
    boolean compacted =
        cleanup.compacted() || reached.stream().anyMatch(position -> position.missingCount() > 0);
    if (compacted && options.checksHistory()) {
      reached = TopicScan.scanInParallel(options, reached, ends, () -> visitor);
    }
    List<Long> counts = new ArrayList<>();
    for (PartitionPosition position : reached) {
      long end = ends.get(counts.size());
      gaps.get(counts.size()).addOffset(Math.min(position.offset(), end), position.missingCount());
      boolean counted = position.offset() >= end;
      counts.add(counted || !compacted ? position.missingCount() : TopicBaseline.UNKNOWN_COUNT);
    }
    return measureEnds(measured, admin, ends.size())
        .withOption(TopicBaseline.MISSING_COUNTS, TopicState.formatNumbers(counts))
        .withOption(
            TopicBaseline.GAP_RANGES,
            gaps.stream()
                .flatMap(partition -> partition.getRanges().stream())
                .map(GapRange::formatRange)
                .toArray(String[]::new));
  }

  /** Sets {@code endOffsets}. A record behind an open transaction precedes the job too. */
  public static ConnectorOptions measureEnds(
      ConnectorOptions resolved, TopicAdmin admin, int partitionCount) {
    return resolved.withOption(
        TopicBaseline.END_OFFSETS,
        TopicState.formatNumbers(admin.fetchHighWatermarks(partitionCount)));
  }

  /**
   * Accepts the absence of any record below the present ends of the partitions. The gaps of the
   * submission are discarded, because a truncated or new log reuses the offsets above those ends.
   */
  public static ConnectorOptions acceptLoss(
      ConnectorOptions resolved, TopicAdmin admin, int partitionCount) {
    return startHorizon(resolved, admin, admin.fetchCleanupConfig())
        .withOption(TopicBaseline.MISSING_COUNTS)
        .withOption(TopicBaseline.GAP_RANGES)
        .withOption(
            TopicBaseline.ACCEPTED_OFFSETS,
            TopicState.formatNumbers(admin.fetchOffsets(partitionCount, OffsetSpec.latest())));
  }

  private static ConnectorOptions startHorizon(
      ConnectorOptions options, TopicAdmin admin, CleanupConfig cleanup) {
    MonotonicClock clock = new MonotonicClock();
    admin.fetchClusterMillis().ifPresent(clock::setClusterMillis);
    return options
        .withOption(
            TopicBaseline.TIME,
            Long.toString(clock.startHorizon(cleanup.retentionMillis()).startMillis()))
        .withOption(TopicBaseline.RETENTION, Long.toString(cleanup.retentionMillis()));
  }
}
