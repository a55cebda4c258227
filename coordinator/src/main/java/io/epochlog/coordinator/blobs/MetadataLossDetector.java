package io.epochlog.coordinator.blobs;

import com.google.common.collect.Sets;
import com.google.common.primitives.Longs;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.CheckpointHistory;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.LongPolls;
import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.CheckpointWatermark;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Notices metadata that is older than the disks of the blob nodes, or foreign to them. It would
 * reuse blob ids and take blobs with saved rows for empty, so nothing is then placed or deleted.
 *
 * <p>Rolled-back metadata reuses epochs, log indexes and Raft terms. So a leader saves no
 * checkpoint before it has compared some nodes, and the watermark identifies its checkpoint by a
 * hash. Other commands count only once the leader has compared those nodes.
 *
 * <p>A loss is replicated, so that it outlasts the term and the node that showed it. It ends when
 * the coordinators' current directories are restored, or when the operator accepts it.
 */
final class MetadataLossDetector {
  /** Covers the ids that only nodes which are down hold, and those that no node holds yet. */
  private static final long SKIPPED_BLOB_ID_COUNT = 1_000_000;

  private final Term term;
  private final BlobTable blobs;
  private final CommandQueue commands;
  private final LongPolls firstCheckWaits;
  private final Set<String> checkedNodeIds = new HashSet<>();
  private Optional<CheckpointWatermark> watermark = Optional.empty();

  /** This leader gives a node no id from here on before it has checked that node. */
  private long firstOwnBlobId;

  /** The first log entry of this term. Earlier leaders have named only lower ones. */
  private final long firstOwnIndex;

  private final long inheritedCommandCount;
  private long highestBlobId;
  private String lossEvidence;
  private String foreignDiskError = "";
  private boolean commandInFlight;

  MetadataLossDetector(Term term) {
    this.term = term;
    blobs = term.getState().getBlobs();
    commands = new CommandQueue(term);
    firstCheckWaits = new LongPolls(term.getLoop(), PollTimeouts.SHORT_TIMEOUT);
    firstOwnBlobId = blobs.getNextBlobId();
    firstOwnIndex = term.getLog().getAppliedIndex();
    inheritedCommandCount = term.getState().getVerifiedCommandCount();
    lossEvidence = blobs.getLossEvidence();
  }

  /** Returns whether the node's disk is new or belongs to this metadata. */
  boolean checkMetadataId(BlobHeartbeatRequest heartbeat) {
    String expectedId = term.getState().getMetadataId();
    if (heartbeat.getMetadataId().isEmpty() || heartbeat.getMetadataId().equals(expectedId)) {
      return true;
    }
    if (foreignDiskError.isEmpty()) {
      foreignDiskError =
          ("%s holds blobs of metadata %s, not %s; restore the coordinators' data directories. If"
                  + " the node has the data_directory of another cluster, correct that and restart"
                  + " the leader. Keep its blobs, which may hold saved rows")
              .formatted(heartbeat.getNode().getNodeId(), heartbeat.getMetadataId(), expectedId);
      term.recordEvent(foreignDiskError);
    }
    return false;
  }

  /** Compares the metadata with a node's highest blob id and its last checkpoint watermark. */
  void checkDisk(String nodeId, long nodeHighestBlobId, CheckpointWatermark nodeWatermark) {
    highestBlobId = Longs.max(highestBlobId, nodeHighestBlobId, nodeWatermark.getHistoryId());
    boolean isFirstCheck = checkedNodeIds.add(nodeId);
    long blobIdLimit = isFirstCheck ? firstOwnBlobId : blobs.getNextBlobId();
    LogState log = term.getState().findLog(nodeWatermark.getLogId());
    if (nodeHighestBlobId >= blobIdLimit) {
      recordLoss(nodeId + " holds blob " + nodeHighestBlobId);
    } else if (nodeWatermark.getHistoryId() > blobs.getHistoryId()) {
      recordLoss(nodeId + " knows of an accepted loss");
    } else if (nodeWatermark.getHistoryId() == blobs.getHistoryId()
        && lacksCheckpoint(log, nodeWatermark)) {
      recordLoss(
          "%s knows of checkpoint %d of %s"
              .formatted(
                  nodeId,
                  nodeWatermark.getEpoch(),
                  log == null
                      ? "log " + nodeWatermark.getLogId()
                      : "job " + log.getSpec().getName()));
    } else if (isFirstCheck
        && nodeWatermark.getHistoryId() == blobs.getHistoryId()
        && (nodeWatermark.getLogIndex() >= Math.max(1, firstOwnIndex)
            || nodeWatermark.getVerifiedCommandCount() > inheritedCommandCount)) {
      recordLoss(nodeId + " knows of log entry " + nodeWatermark.getLogIndex());
    }
    if (firstCheckWaits.getPollCount() > 0) {
      // The caller first finishes with the heartbeat.
      term.getLoop().execute(firstCheckWaits::releaseAll);
    }
  }

  private boolean lacksCheckpoint(@Nullable LogState log, CheckpointWatermark checkpoint) {
    if (checkpoint.getFingerprint() == 0) {
      return log != null && checkpoint.getEpoch() > log.getCommittedEpoch().value();
    }
    return log == null
        ? term.getState().lacksLog(checkpoint.getLogId())
        : log.getHistory().lacksCheckpoint(checkpoint.getEpoch(), checkpoint.getFingerprint());
  }

  /** Returns whether a blob node has been compared with the metadata, and none shows a loss. */
  boolean isVerified() {
    return hasCheckedNode() && !hasLoss();
  }

  /**
   * Like {@link #isVerified}, for as many nodes as a blob has replicas. The first nodes may have
   * been down throughout the lost checkpoints, and fewer nodes can store no row anyway.
   */
  boolean canSaveCheckpoints() {
    return !hasLoss()
        && checkedNodeIds.size()
            >= Math.min(BlobTable.REPLICA_COUNT, term.getState().getBlobNodes().size());
  }

  /**
   * Like {@link #canSaveCheckpoints}, but it suffices that the unchecked nodes are too few to hold
   * all replicas of a lost checkpoint, so that sinks can read a backlog from fewer than three
   * nodes.
   */
  boolean canStartSinkTasks() {
    return canSaveCheckpoints()
        || (isVerified() && getUncheckedNodeIds().size() < BlobTable.REPLICA_COUNT);
  }

  /** Returns for which blob nodes the sink tasks wait, once those have had time to report. */
  Optional<String> describeSinkTaskWait() {
    if (hasError()
        || canStartSinkTasks()
        || !term.hasElapsed(0, term.getOptions().blobNodeTimeout())) {
      return Optional.empty();
    }
    return Optional.of(
        "no new sink task starts, because the leader has not heard from the blob nodes %s and cannot rule out lost checkpoints; start them, or run epochlog node remove for those without replicas"
            .formatted(getUncheckedNodeIds()));
  }

  private Set<String> getUncheckedNodeIds() {
    return Sets.difference(term.getState().getBlobNodes().keySet(), checkedNodeIds);
  }

  /** Completes at the first comparison with a blob node, or after a short timeout. */
  CompletableFuture<Boolean> waitForVerification() {
    return firstCheckWaits.answerPoll(hasCheckedNode() || hasLoss(), this::isVerified);
  }

  private boolean hasCheckedNode() {
    return !checkedNodeIds.isEmpty() || term.getState().getBlobNodes().isEmpty();
  }

  /** Fails the waiting requests, because the term has ended. */
  void stop() {
    firstCheckWaits.failAll();
  }

  /** Makes the last checkpoint of {@code log} the watermark that the nodes keep. */
  void recordCheckpoint(LogState log) {
    watermark =
        Optional.of(
            CheckpointWatermark.newBuilder()
                .setLogId(log.getId().toString())
                .setEpoch(log.getCommittedEpoch().value())
                .setFingerprint(
                    CheckpointHistory.computeFingerprint(
                        log.getHistory().findLastRecord().orElseThrow()))
                .build());
  }

  /**
   * Returns the successor of {@code nodeWatermark}, which keeps its checkpoint until this term has
   * one. There is none until a loss is ruled out, because the nodes' own watermarks are the
   * evidence.
   */
  Optional<CheckpointWatermark> findWatermark(CheckpointWatermark nodeWatermark) {
    if (hasError() || !canSaveCheckpoints()) {
      return Optional.empty();
    }
    boolean isSameHistory = nodeWatermark.getHistoryId() == blobs.getHistoryId();
    return Optional.of(
        watermark
            .orElse(isSameHistory ? nodeWatermark : CheckpointWatermark.getDefaultInstance())
            .toBuilder()
            .setHistoryId(blobs.getHistoryId())
            .setVerifiedCommandCount(term.getState().getVerifiedCommandCount())
            .setLogIndex(term.getLog().getAppliedIndex())
            .build());
  }

  /** Replicates a loss, or its acceptance. */
  void advanceState() {
    firstCheckWaits.releaseExpired();
    if (lossEvidence.isEmpty() || commandInFlight) {
      return;
    }
    if (term.getLog().isLossAccepted() && canRecordLogEnds()) {
      long nextBlobId = Math.max(highestBlobId, blobs.getNextBlobId()) + SKIPPED_BLOB_ID_COUNT;
      submitCommand(Command.newBuilder().setAcceptMetadataLoss(nextBlobId), this::clearLoss);
    } else if (blobs.getLossEvidence().isEmpty()) {
      // A deposed leader sees its successor's checkpoints as lost, and cannot commit this.
      submitCommand(
          Command.newBuilder().setRecordMetadataLoss(lossEvidence),
          () -> term.recordEvent(getError()));
    }
  }

  /** Without those ends, a sink or a consumer that has lost rows would skip saved ones. */
  private boolean canRecordLogEnds() {
    return term.getState().getFeatureLevel().isAtLeast(FeatureLevel.V0_5);
  }

  boolean hasLoss() {
    return !lossEvidence.isEmpty();
  }

  boolean hasError() {
    return !foreignDiskError.isEmpty() || !lossEvidence.isEmpty();
  }

  /** Returns why nothing is placed or deleted, or an empty string. */
  String getError() {
    return lossEvidence.isEmpty()
        ? foreignDiskError
        : lossEvidence
            + "; the coordinators have lost checkpoints. Keep the blob nodes' disks, and restore the"
            + " coordinators' current data directories. If those are gone, continue from the last"
            + " checkpoint that remains by creating the file force-join in the leader's data"
            + " directory"
            + (canRecordLogEnds()
                ? ""
                : ", which takes effect only after epochlog cluster finalize-upgrade")
            + " (docs/coordinator.md)";
  }

  private void recordLoss(String observation) {
    if (lossEvidence.isEmpty()) {
      lossEvidence = observation + ", which is newer than the metadata";
      term.invalidateAssignments();
    }
  }

  private void clearLoss() {
    term.recordEvent(lossEvidence);
    lossEvidence = "";
    term.invalidateAssignments();
    firstOwnBlobId = blobs.getNextBlobId();
    term.recordEvent(
        "force-join has accepted the loss; the jobs continue from their last remaining checkpoints");
  }

  private void submitCommand(Command.Builder command, Runnable onApplied) {
    commandInFlight = true;
    commands
        .submitCommand(command)
        .whenComplete(
            (_, failure) -> {
              commandInFlight = false;
              if (failure == null) {
                onApplied.run();
              }
            });
  }
}
