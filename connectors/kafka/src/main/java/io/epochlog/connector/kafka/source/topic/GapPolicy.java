package io.epochlog.connector.kafka.source.topic;

import io.epochlog.client.connector.InputRequirement;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the sinks can do without records that compaction has removed. Transaction markers
 * and aborted records are no gaps, because a fetch returns their batches.
 *
 * @param retentionMillis the topic's present {@code delete.retention.ms}
 * @param receivedMillis when the response that has the gaps arrived
 * @param hasClusterTime whether the clock of Kafka's controller confirms {@code receivedMillis}
 */
public record GapPolicy(
    KafkaOptions options,
    Set<InputRequirement> requirements,
    boolean takesKeyFromRecordKey,
    long retentionMillis,
    long receivedMillis,
    boolean hasClusterTime) {

  /** Returns whether a missed tombstone would leave a row in a sink. */
  public static boolean needsTombstones(KafkaOptions options, Set<InputRequirement> requirements) {
    return requirements.contains(InputRequirement.LATEST_RECORD_PER_KEY)
        && options.tombstones() != KafkaOptions.Tombstones.SKIP;
  }

  /** Throws unless the reader at {@code position} may continue at {@code gapEnd}. */
  public void checkGap(int partition, PartitionPosition position, long gapEnd) throws GapException {
    TopicBaseline baseline = options.state().baseline();
    if (gapEnd <= baseline.getAcceptedOffset(partition)) {
      return;
    }
    boolean precedesJob =
        baseline.coversGap(partition, position, gapEnd, options.state().getEndOffset(partition));
    boolean mayPrecedeJob = precedesJob || baseline.isUncounted(partition, gapEnd);
    String reason =
        mayPrecedeJob && !requirements.contains(InputRequirement.COMPLETE_HISTORY)
            ? null
            : findReasonForEveryRecord();
    if (reason != null) {
      throw new GapException(
          position,
          gapEnd,
          reason
              + "; "
              + options.describeAcceptance("reload this partition's rows from their origin"));
    }
    if (!precedesJob && needsTombstones(options, requirements)) {
      checkHorizon(position, gapEnd);
    }
  }

  /** Returns why the last record of each key does not suffice, or null if it does. */
  private @Nullable String findReasonForEveryRecord() {
    if (requirements.contains(InputRequirement.COMPLETE_HISTORY)
        || requirements.contains(InputRequirement.EVERY_RECORD)) {
      return "a sink needs every record";
    }
    boolean hasChangeEvents = options.format().hasChangeEvents();
    if (!hasChangeEvents && requirements.contains(InputRequirement.HIGHEST_VERSION_PER_KEY)) {
      return "a sink has a version_column, whose highest value may have been in one of them";
    }
    if (!requirements.contains(InputRequirement.LATEST_RECORD_PER_KEY)) {
      return null;
    }
    if (!hasChangeEvents) {
      return takesKeyFromRecordKey
          ? null
          : "the schema's key does not come from the record key, so they may include the last record of a key; if the record key holds the schema's key, take the key columns from it, as with fields: {COLUMN: $key} and ignore_fields: [COLUMN], and run job update";
    }
    if (options.format().allowsOtherKey()) {
      return "with debezium.full_before they may be the only events that name a row's old key";
    }
    return options.tombstones() == KafkaOptions.Tombstones.SKIP
        ? "they may include delete events, whose tombstones the option tombstones: skip discards"
        : null;
  }

  private void checkHorizon(PartitionPosition position, long gapEnd) throws GapException {
    TombstoneHorizon horizon =
        Objects.requireNonNullElse(position.horizon(), options.state().baseline().horizon());
    long minRetentionMillis = Math.min(retentionMillis, horizon.retentionMillis());
    if (minRetentionMillis == CleanupConfig.UNKNOWN_RETENTION) {
      throw new GapException(
          position,
          gapEnd,
          "without the topic's delete.retention.ms an expired tombstone cannot be ruled out;"
              + " allow DescribeConfigs on the topic, or set delete_retention in the source and run job update");
    }
    if (horizon.localStartMillis() != TombstoneHorizon.UNKNOWN_TIME
        && Math.abs(receivedMillis - horizon.localStartMillis()) < minRetentionMillis) {
      return;
    }
    String advice =
        options.describeAcceptance(
            "reload this partition's keys: delete from each upsert table those that the topic no longer has");
    if (!hasClusterTime && minRetentionMillis > 0) {
      throw new GapException(
          position,
          gapEnd,
          "tombstones among them may have expired, which only the clock of Kafka's controller can rule out; allow Describe on the Kafka cluster, so that the job can read it; otherwise, "
              + advice);
    }
    // A start in the future shows that one of the two clocks is wrong by that much.
    if (Math.abs(receivedMillis - horizon.startMillis()) >= minRetentionMillis) {
      throw new GapException(
          position.withHorizon(TombstoneHorizon.EXPIRED),
          gapEnd,
          "tombstones among them may have expired (delete.retention.ms), so deleted keys would stay in the sinks; "
              + advice);
    }
  }

  /** The partition stops before a gap. */
  public static final class GapException extends Exception {
    private static final long serialVersionUID = 1L;

    private final transient PartitionPosition position;

    private GapException(PartitionPosition position, long gapEnd, String consequence) {
      super(
          "compaction has removed the unread records up to offset %d, and %s"
              .formatted(gapEnd - 1, consequence));
      this.position = position;
    }

    /** Returns the position to save, from which any later reader stops too. */
    public PartitionPosition getPosition() {
      return position;
    }
  }
}
