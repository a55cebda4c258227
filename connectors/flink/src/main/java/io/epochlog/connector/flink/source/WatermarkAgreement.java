package io.epochlog.connector.flink.source;

import io.epochlog.connector.flink.source.WatermarkEvent.Grant;
import io.epochlog.connector.flink.source.WatermarkEvent.Report;
import io.epochlog.connector.flink.source.WatermarkEvent.SourceStatus;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Optional;

/**
 * Computes the watermark of a parallel source: the lowest of its active subtasks, or the highest if
 * all are idle. A downstream operator ignores an idle input, and also a reactivated one until that
 * has caught up. So an idle subtask stays active and emits this watermark instead of its own.
 *
 * <p>Only all subtasks together become idle, and only if another source could profit. Afterwards
 * the watermark waits for a checkpoint, whose barriers follow every subtask's reactivation.
 * Confined to the coordinator's thread.
 */
final class WatermarkAgreement {
  private static final Report NO_REPORT = new Report(Long.MIN_VALUE, -1, 0, false, false, false);
  private static final Comparator<Report> BY_WATERMARK =
      Comparator.comparingLong(Report::watermark).thenComparingLong(Report::epoch);

  private final Report[] reports;

  /** The last checkpoint that has begun since each subtask started, or 0. */
  private final long[] checkpointIds;

  private final boolean canBecomeIdle;
  private final BitSet possiblyIdleSubtasks = new BitSet();

  /** The report with the highest watermark that was granted. */
  private Report granted = NO_REPORT;

  /** Whether a downstream operator may ignore a subtask. */
  private boolean isSuspended;

  /** The first checkpoint that began after all subtasks were active again. */
  private long resumingCheckpointId = Long.MAX_VALUE;

  WatermarkAgreement(int subtaskCount, JobProperties job) {
    canBecomeIdle = job.hasOtherSources() && job.hasCheckpoints();
    reports = new Report[subtaskCount];
    Arrays.fill(reports, NO_REPORT);
    checkpointIds = new long[subtaskCount];
  }

  /**
   * Returns the answer if the subtask waits for one. A subtask that a checkpoint has yet to reach
   * gets none, and reports again. Flink would hold that event back, and if the subtask then failed,
   * every later checkpoint would wait for it.
   */
  Optional<Grant> handleReport(int subtask, Report report) {
    reports[subtask] = report;
    if (!report.needsGrant() || report.checkpointId() < checkpointIds[subtask]) {
      return Optional.empty();
    }
    Optional<Report> lowestActive =
        Arrays.stream(reports).filter(other -> !other.isIdle()).min(BY_WATERMARK);
    Report limit =
        lowestActive.orElseGet(() -> Arrays.stream(reports).max(BY_WATERMARK).orElseThrow());
    if (!isSuspended && limit.watermark() > granted.watermark()) {
      granted = limit;
    }
    boolean isIdle =
        canBecomeIdle && lowestActive.isEmpty() && limit.watermark() <= granted.watermark();
    if (isIdle) {
      isSuspended = true;
      resumingCheckpointId = Long.MAX_VALUE;
    }
    possiblyIdleSubtasks.set(subtask, isIdle || report.isMarkedIdle());
    SourceStatus activeStatus = isSuspended ? SourceStatus.RESUMING : SourceStatus.ACTIVE;
    return Optional.of(
        new Grant(
            granted.watermark(),
            granted.epoch(),
            lowestActive.map(Report::epoch).orElse(Long.MAX_VALUE),
            isIdle ? SourceStatus.IDLE : activeStatus));
  }

  /** The downstream operators restart with the subtask, and take it as active. */
  void resetSubtask(int subtask) {
    reports[subtask] = NO_REPORT;
    checkpointIds[subtask] = 0;
    possiblyIdleSubtasks.clear(subtask);
  }

  void beginCheckpoint(long checkpointId) {
    Arrays.fill(checkpointIds, checkpointId);
    if (isSuspended && possiblyIdleSubtasks.isEmpty()) {
      resumingCheckpointId = Math.min(resumingCheckpointId, checkpointId);
    }
  }

  void completeCheckpoint(long checkpointId) {
    isSuspended &= checkpointId < resumingCheckpointId;
  }
}
