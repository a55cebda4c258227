package io.epochlog.connector.flink.source;

import org.apache.flink.api.connector.source.SourceEvent;

/** A message between a {@link SubtaskWatermarks} and the {@link WatermarkAgreement}. */
sealed interface WatermarkEvent extends SourceEvent {
  /**
   * A subtask's state.
   *
   * @param watermark the strategy's result for the subtask's rows up to {@code epoch}
   * @param checkpointId the last checkpoint that has reached the subtask, or was aborted
   * @param isIdle whether the strategy's idle timeout has expired
   * @param isMarkedIdle whether the subtask's last status for the downstream operators was idle
   * @param needsGrant whether the subtask waits for a {@link Grant}
   */
  record Report(
      long watermark,
      long epoch,
      long checkpointId,
      boolean isIdle,
      boolean isMarkedIdle,
      boolean needsGrant)
      implements WatermarkEvent {}

  /**
   * The source's watermark, which a subtask may emit once it has passed {@code epoch}.
   *
   * @param limitingEpoch the last epoch of the active subtask with the lowest watermark
   */
  record Grant(long watermark, long epoch, long limitingEpoch, SourceStatus status)
      implements WatermarkEvent {}

  /** What the downstream operators may assume about the whole source. */
  enum SourceStatus {
    ACTIVE,
    IDLE,
    /** A downstream operator may still ignore a subtask that was idle. */
    RESUMING
  }
}
