package io.epochlog.connector.kafka.source.fetch;

/**
 * What every broker has last confirmed for one partition; see {@link ConfirmationTracker}.
 *
 * @param highWatermark the records below it precede any partition increase
 * @param endOffsetSum the sum of the topic's high watermarks after those records were written, and
 *     before any increase; 0 if it was not read
 */
public record Confirmation(long highWatermark, long endOffsetSum) {
  public static final Confirmation NONE = new Confirmation(-1, 0);
}
