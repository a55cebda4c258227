package io.epochlog.connector.kafka.source.gap;

/**
 * Until when a reader cannot have missed a tombstone. Kafka's cleaner keeps a tombstone for {@code
 * delete.retention.ms} after it first cleans the tombstone's segment.
 *
 * @param startMillis no unread tombstone that the job needs was cleaned before this time
 * @param retentionMillis {@code delete.retention.ms} at that time, or {@link
 *     CleanupConfig#UNKNOWN_RETENTION}
 */
public record TombstoneHorizon(long startMillis, long retentionMillis) {
  /** No later retention revives it. */
  static final TombstoneHorizon EXPIRED = new TombstoneHorizon(0, 0);

  /** Returns this horizon with the lower of both retentions. */
  public TombstoneHorizon limitRetention(TombstoneHorizon other) {
    return new TombstoneHorizon(startMillis, Math.min(retentionMillis, other.retentionMillis));
  }
}
