package io.epochlog.connector.kafka.source.gap;

import io.epochlog.client.connector.InputRequirement;
import io.epochlog.connector.kafka.source.KafkaOptions;
import io.epochlog.connector.kafka.source.PartitionPosition;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the sinks can do without records that compaction has removed. Transaction markers
 * and aborted records are no gaps, because a fetch returns their batches.
 *
 * @param retentionMillis the topic's present {@code delete.retention.ms}
 * @param receivedMillis when the response that has the gaps arrived
 */
public record GapPolicy(
    KafkaOptions options,
    Set<InputRequirement> requirements,
    long retentionMillis,
    long receivedMillis) {

  /** Returns whether a missed tombstone would leave a row in a sink. */
  public static boolean needsTombstones(KafkaOptions options, Set<InputRequirement> requirements) {
    return requirements.contains(InputRequirement.LATEST_RECORD_PER_KEY)
        && options.tombstones() != KafkaOptions.Tombstones.SKIP;
  }

  /**
   * Throws unless the reader at {@code position} may continue at {@code gapEnd}. Returns whether
   * the records were removed after the submission and the last accepted loss.
   */
  public boolean checkGap(int partition, PartitionPosition position, long gapEnd)
      throws GapException {
    TopicBaseline baseline = options.baseline();
    if (gapEnd <= baseline.getAcceptedOffset(partition)) {
      return false;
    }
    boolean precedesJob =
        baseline.coversGap(partition, position, gapEnd, options.getEndOffset(partition));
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
    return !mayPrecedeJob;
  }

  /** Returns why the last record of each key does not suffice, or null if it does. */
  private @Nullable String findReasonForEveryRecord() {
    if (requirements.contains(InputRequirement.COMPLETE_HISTORY)
        || requirements.contains(InputRequirement.EVERY_RECORD)) {
      return "a sink needs every record";
    }
    if (!options.format().hasChangeEvents()) {
      return requirements.contains(InputRequirement.HIGHEST_VERSION_PER_KEY)
          ? "a sink has a version_column, whose highest value may have been in one of them"
          : null;
    }
    if (!requirements.contains(InputRequirement.LATEST_RECORD_PER_KEY)) {
      return null;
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
        Objects.requireNonNullElse(position.horizon(), options.baseline().horizon());
    long minRetentionMillis = Math.min(retentionMillis, horizon.retentionMillis());
    if (minRetentionMillis == CleanupConfig.UNKNOWN_RETENTION) {
      throw new GapException(
          position,
          gapEnd,
          "without the topic's delete.retention.ms an expired tombstone cannot be ruled out;"
              + " allow DescribeConfigs on the topic, or set delete_retention in the source and run job update");
    }
    // A start in the future shows that one of the two clocks is wrong by that much.
    if (Math.abs(receivedMillis - horizon.startMillis()) >= minRetentionMillis) {
      throw new GapException(
          position.withHorizon(TombstoneHorizon.EXPIRED),
          gapEnd,
          "tombstones among them may have expired (delete.retention.ms), so deleted keys would stay in the sinks; "
              + options.describeAcceptance(
                  "reload this partition's keys: delete from each upsert table those that the topic no longer has"));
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
