package io.epochlog.connector.kafka.source.topic;

/**
 * Until when a reader cannot have missed a tombstone. Kafka's cleaner keeps a tombstone for {@code
 * delete.retention.ms} after it first cleans the tombstone's segment.
 *
 * @param startMillis no unread tombstone that the job needs was cleaned before this time on the
 *     clock of Kafka's controller; or {@link #UNKNOWN_TIME}
 * @param retentionMillis {@code delete.retention.ms} at that time, or {@link
 *     CleanupConfig#UNKNOWN_RETENTION}
 * @param localStartMillis the same on the reader's own clock. It is not saved, because another
 *     process may have another time.
 */
public record TombstoneHorizon(long startMillis, long retentionMillis, long localStartMillis) {
  public static final long UNKNOWN_TIME = 0;

  /** No later retention revives it. */
  static final TombstoneHorizon EXPIRED = new TombstoneHorizon(0, 0);

  /** Creates a horizon that was saved. */
  public TombstoneHorizon(long startMillis, long retentionMillis) {
    this(startMillis, retentionMillis, UNKNOWN_TIME);
  }

  /** Returns this horizon with the lower of both retentions. */
  public TombstoneHorizon limitRetention(TombstoneHorizon other) {
    return new TombstoneHorizon(
        startMillis, Math.min(retentionMillis, other.retentionMillis), localStartMillis);
  }
}
