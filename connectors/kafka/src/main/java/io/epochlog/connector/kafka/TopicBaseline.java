package io.epochlog.connector.kafka;

import io.epochlog.client.connector.ConnectorOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.OffsetSpec;

/**
 * What the topic lacked when the job was submitted, and the losses that an operator has accepted
 * since. It is stored among the options. Lists are by partition.
 *
 * @param horizon starts at the submission, or at the last accepted loss
 * @param endOffsets the ends of the partitions at the submission
 * @param missingCounts the offsets without a record between the job's start and {@code endOffsets},
 *     or {@link #UNKNOWN_COUNT}
 * @param acceptedOffsets records below these may be missing
 * @param configuredLossCount the option {@code accept_loss}
 * @param recreationLossCount the value of {@code accept_loss} that accepted the topic's id, or 0
 */
record TopicBaseline(
    TombstoneHorizon horizon,
    List<Long> endOffsets,
    List<Long> missingCounts,
    List<Long> acceptedOffsets,
    int configuredLossCount,
    int recreationLossCount) {
  static final String ACCEPT_LOSS = "accept_loss";
  static final String RECREATION_LOSS_COUNT = "baseline.recreation_loss_count";

  /** The partition is compacted, and was not counted to its end. */
  static final long UNKNOWN_COUNT = -1;

  private static final String TIME = "baseline.time_ms";
  private static final String RETENTION = "baseline.delete_retention_ms";
  private static final String END_OFFSETS = "baseline.end_offsets";
  private static final String MISSING_COUNTS = "baseline.missing_counts";
  private static final String ACCEPTED_OFFSETS = "baseline.accepted_offsets";

  static final List<String> RESOLVED_KEYS =
      List.of(
          TIME, RETENTION, END_OFFSETS, MISSING_COUNTS, ACCEPTED_OFFSETS, RECREATION_LOSS_COUNT);

  static TopicBaseline parse(ConnectorOptions options) {
    return new TopicBaseline(
        new TombstoneHorizon(
            options.getLong(TIME, 0), options.getLong(RETENTION, CleanupConfig.UNKNOWN_RETENTION)),
        KafkaOptions.parseResolvedNumbers(options, END_OFFSETS),
        KafkaOptions.parseResolvedNumbers(options, MISSING_COUNTS),
        KafkaOptions.parseResolvedNumbers(options, ACCEPTED_OFFSETS),
        parseLossCount(options),
        (int) options.getLong(RECREATION_LOSS_COUNT, 0, 0, Integer.MAX_VALUE));
  }

  static int parseLossCount(ConnectorOptions options) {
    return (int) options.getLong(ACCEPT_LOSS, 0, 0, Integer.MAX_VALUE - 1);
  }

  /** Adds the baseline of a submission to {@code resolved}, which has the start offsets. */
  static ConnectorOptions measureTopic(ConnectorOptions resolved, TopicAdmin admin)
      throws IOException {
    KafkaOptions options = KafkaOptions.parse(resolved);
    CleanupConfig cleanup = admin.fetchCleanupConfig();
    ConnectorOptions measured = startHorizon(resolved, cleanup);
    List<Long> ends = admin.fetchOffsets(options.startOffsets().size(), OffsetSpec.latest());
    List<PartitionPosition> reached =
        TopicScan.sampleRecords(options, options.startOffsets(), ends, (_, _, _) -> true);
    boolean compacted =
        cleanup.compacted() || reached.stream().anyMatch(position -> position.missingCount() > 0);
    if (compacted && options.checksHistory()) {
      reached = TopicScan.scanInParallel(options, reached, ends, () -> (_, _, _) -> true);
    }
    List<Long> counts = new ArrayList<>();
    for (PartitionPosition position : reached) {
      boolean counted = position.offset() >= ends.get(counts.size());
      counts.add(counted || !compacted ? position.missingCount() : UNKNOWN_COUNT);
    }
    return measured
        .withOption(END_OFFSETS, KafkaOptions.formatNumbers(ends))
        .withOption(MISSING_COUNTS, KafkaOptions.formatNumbers(counts));
  }

  /** Accepts the absence of any record below the present ends of the partitions. */
  static ConnectorOptions acceptLoss(
      ConnectorOptions resolved, TopicAdmin admin, int partitionCount) {
    return startHorizon(resolved, admin.fetchCleanupConfig())
        .withOption(
            ACCEPTED_OFFSETS,
            KafkaOptions.formatNumbers(admin.fetchOffsets(partitionCount, OffsetSpec.latest())));
  }

  /** Returns 0 until an update accepts a loss, which the value in a submitted file does not. */
  int getLossCount() {
    return acceptedOffsets.isEmpty() ? 0 : configuredLossCount;
  }

  long getEndOffset(int partition) {
    return KafkaOptions.getOrZero(endOffsets, partition);
  }

  long getMissingCount(int partition) {
    return KafkaOptions.getOrZero(missingCounts, partition);
  }

  long getAcceptedOffset(int partition) {
    return KafkaOptions.getOrZero(acceptedOffsets, partition);
  }

  private static ConnectorOptions startHorizon(ConnectorOptions options, CleanupConfig cleanup) {
    return options
        .withOption(TIME, Long.toString(System.currentTimeMillis()))
        .withOption(RETENTION, Long.toString(cleanup.retentionMillis()));
  }
}
