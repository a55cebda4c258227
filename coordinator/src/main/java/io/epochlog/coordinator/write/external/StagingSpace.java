package io.epochlog.coordinator.write.external;

import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.epochlog.coordinator.blobs.DiskController;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.external.Attempt;
import io.epochlog.coordinator.write.WriterSession;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.JobStatus;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Decides how many bytes an outside engine's writers may stage. While the sinks have no backlog,
 * only the engine's commit frees space, and its barrier may wait behind a blocked row. A
 * backpressured writer then gets an <em>extended limit</em>, beyond its share of the backlog cap.
 */
final class StagingSpace {
  /** The uncommitted rows of the writers may fill the backlog cap this many times. */
  private static final int STAGING_LIMIT_FACTOR = 2;

  private static final String DISK_SPACE_ERROR =
      "uncommitted rows fill the job's disk space, and only a checkpoint of the engine frees it; take checkpoints more often, add blob nodes, or raise this job's backlog_cap for a larger share";

  /** What a writer was last told. The extended limit lasts until the log has a backlog again. */
  private record Grant(long extendedLimitBytes, boolean isAtStagingLimit) {}

  private static final Grant NO_GRANT = new Grant(0, false);

  private final LogState log;
  private final DiskController disks;
  private final CommitReservePacer pacer = new CommitReservePacer();
  private final Map<WriterSession, Grant> grants = new LinkedHashMap<>();
  private Map<WriterSession, Attempt> holders = Map.of();
  private long heldVnodeCount;
  private long stagedBytes;

  /** The staged bytes of attempts that no longer poll. */
  private long abandonedBytes;

  StagingSpace(LogState log, DiskController disks) {
    this.log = log;
    this.disks = disks;
  }

  /** Sets the writers that hold credit, and counts the staged bytes again. */
  void updateHolders(Map<WriterSession, Attempt> attemptsBySession) {
    if (!attemptsBySession.keySet().equals(holders.keySet())) {
      holders = attemptsBySession;
      grants.keySet().retainAll(holders.keySet());
      heldVnodeCount =
          holders.values().stream().mapToLong(attempt -> attempt.getVnodes().getSize()).sum();
      restartPacing();
    }
    stagedBytes = log.getAttempts().getStagedBytes();
    abandonedBytes =
        stagedBytes - holders.values().stream().mapToLong(Attempt::getStagedBytes).sum();
  }

  void restartPacing() {
    pacer.restartPacing(log.getAttempts().getStagedBytes());
  }

  void advanceClock(long activeNanos) {
    pacer.advanceClock(
        activeNanos,
        log.getBacklogRows() == 0
            && !log.isPaused()
            && holders.keySet().stream()
                .anyMatch(session -> session.getLastPoll().getBackpressured()));
  }

  /**
   * Returns the holders' part of the space below the cap. The part of the vnodes that have no
   * writer is reserved, or the first writer to open would hold all credit. Abandoned bytes count
   * only toward the disk limit, because the commit that discards them needs credit.
   */
  long computeAvailableBytes() {
    long availableBytes =
        Math.min(
            updateDiskBytes(),
            log.getSpec().getBacklogCapBytes()
                - log.getBacklogBytes()
                - (stagedBytes - abandonedBytes));
    int vnodeCount = log.getSpec().getVnodeCount();
    return heldVnodeCount >= vnodeCount
        ? availableBytes
        : availableBytes / vnodeCount * heldVnodeCount;
  }

  /** Returns the extended limit that {@code session} would get now, or 0. */
  long computeExtendedLimit(WriterSession session) {
    long diskBytes = updateDiskBytes();
    if (!canExtendLimit(session, diskBytes)) {
      return 0;
    }
    long limitBytes = grants.getOrDefault(session, NO_GRANT).extendedLimitBytes();
    if (session.getLastPoll().getBackpressured()) {
      long stepBytes =
          Math.ceilDiv(Math.min(diskBytes, log.getSpec().getBacklogCapBytes()), holders.size());
      limitBytes =
          session.getLastPoll().getHeldCreditBytes()
              + Math.min(stepBytes, computeStageableBytes(session));
    }
    return Math.min(
        limitBytes, session.getCredit().getStoredBytes() + Math.ceilDiv(diskBytes, holders.size()));
  }

  /**
   * Records that {@code session} is sent its extended limit.
   *
   * @return the error for a writer that the staging limit blocks, or an empty string
   */
  String recordGrant(WriterSession session) {
    boolean isAtStagingLimit =
        session.getLastPoll().getBackpressured()
            && canExtendLimit(session, updateDiskBytes())
            && computeStageableBytes(session) == 0;
    grants.put(session, new Grant(computeExtendedLimit(session), isAtStagingLimit));
    return isAtStagingLimit ? describeStagingLimit() : "";
  }

  /** Fails a blocked writer once the rows ahead of its barrier have proved not to fit the disks. */
  void checkNotStalled(WriterSession session) {
    if (session.getLastPoll().getBackpressured()
        && pacer.hasTimedOut()
        && doStagedRowsFillDisks()) {
      throw new RpcException(ErrorCode.FAILED_PRECONDITION, describeFullDisks());
    }
  }

  /** Adds the staged rows to {@code status}, with their errors and warnings. */
  void describeStagedRows(JobStatus.Builder status, boolean hasOpenWriter) {
    status.setStagedRows(log.getAttempts().getStagedRows()).setStagedBytes(stagedBytes);
    if (status.getBackpressured() && pacer.hasGrantedHalf() && doStagedRowsFillDisks()) {
      status.setLastError(describeFullDisks());
    } else if (status.getLastError().isEmpty()
        && grants.values().stream().anyMatch(Grant::isAtStagingLimit)) {
      status.setLastError(describeStagingLimit());
    }
    if (!hasOpenWriter && status.getStagedRows() > 0) {
      status.addWarnings(
          status.getStagedRows()
              + " rows are staged and no writer is open; restore the engine's job to commit or discard them");
    } else if (stagedBytes / STAGING_LIMIT_FACTOR > log.getSpec().getBacklogCapBytes()) {
      status.addWarnings(
          "%d bytes are staged and not committed, above the backlog_cap of %d bytes; check that the engine's checkpoints complete"
              .formatted(stagedBytes, log.getSpec().getBacklogCapBytes()));
    } else if (status.getStagedRows() > 0 && log.getCommittedEpoch().value() == 0) {
      status.addWarnings(
          status.getStagedRows()
              + " rows are staged and none is saved until the engine's first checkpoint; check that its checkpointing is enabled");
    }
  }

  private boolean doStagedRowsFillDisks() {
    return !log.isPaused()
        && log.getBacklogRows() == 0
        && stagedBytes > 0
        && hasOnlyCommitReserve();
  }

  /**
   * Returns whether the job is short of disk space while attempts that no longer poll hold some.
   */
  boolean needsAbandonedBytes() {
    return !log.isPaused() && abandonedBytes > 0 && hasOnlyCommitReserve();
  }

  private boolean hasOnlyCommitReserve() {
    return disks.getAvailableBytes(log) <= disks.getCommitReserveBytes(log);
  }

  private String describeFullDisks() {
    return abandonedBytes == 0
        ? DISK_SPACE_ERROR
        : "%s. %d of these bytes are of earlier writers, whose checkpoints may be stored; restore such a checkpoint, or give it up with withDiscardPendingCheckpoint() in Flink, or LogClient.discardPendingCheckpoint"
            .formatted(DISK_SPACE_ERROR, abandonedBytes);
  }

  private String describeStagingLimit() {
    return "the writers of job %s have reached the limit for staged rows without a commit, which is %d times the backlog_cap of %d bytes; commit checkpoints more often (in Flink, enable checkpointing or use batch mode), or raise backlog_cap"
        .formatted(
            log.getSpec().getName(), STAGING_LIMIT_FACTOR, log.getSpec().getBacklogCapBytes());
  }

  private boolean canExtendLimit(WriterSession session, long diskBytes) {
    return diskBytes != 0 && log.getBacklogRows() == 0 && holders.containsKey(session);
  }

  private long updateDiskBytes() {
    return log.isPaused()
        ? 0
        : pacer.updateGrantableBytes(
            disks.getAvailableBytes(log),
            disks.getCommitReserveBytes(log),
            disks.getOverdraftBytes(log, abandonedBytes),
            stagedBytes);
  }

  /**
   * Returns how many more bytes the staging limit admits. A writer with vnodes of {@code session}
   * belongs to another run, whose rows the next commit may discard.
   */
  private long computeStageableBytes(WriterSession session) {
    if (session.getLastPoll().getMayExceedStagingLimit()) {
      return Long.MAX_VALUE;
    }
    VnodeRange vnodes = requireNonNull(holders.get(session)).getVnodes();
    long availableBytes =
        LongMath.saturatedMultiply(log.getSpec().getBacklogCapBytes(), STAGING_LIMIT_FACTOR);
    for (Map.Entry<WriterSession, Attempt> entry : holders.entrySet()) {
      WriterSession holder = entry.getKey();
      Attempt attempt = entry.getValue();
      if (holder.equals(session) || !attempt.getVnodes().overlaps(vnodes)) {
        long heldBytes =
            Math.max(
                holder.getLastPoll().getHeldCreditBytes(),
                grants.getOrDefault(holder, NO_GRANT).extendedLimitBytes());
        availableBytes -=
            attempt.getStagedBytes() + Math.max(0, heldBytes - attempt.getWrittenBytes());
      }
    }
    return Math.max(0, availableBytes);
  }
}
