package io.epochlog.coordinator.blobs;

import com.google.common.primitives.Longs;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.CheckpointWatermark;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/**
 * Notices metadata that is older than the disks of the blob nodes, or foreign to them. It would
 * reuse blob ids and take blobs with saved rows for empty, so nothing is then placed or deleted.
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
  private final Set<String> checkedNodeIds = new HashSet<>();
  private Optional<CheckpointWatermark> watermark = Optional.empty();

  /** This leader gives a node no id from here on before it has checked that node. */
  private long firstOwnBlobId;

  /** The first log entry of this term. Earlier leaders have named only lower ones. */
  private final long firstOwnIndex;

  private long highestBlobId;
  private String lossEvidence;
  private String foreignDiskError = "";
  private boolean commandInFlight;

  MetadataLossDetector(Term term) {
    this.term = term;
    blobs = term.getState().getBlobs();
    commands = new CommandQueue(term);
    firstOwnBlobId = blobs.getNextBlobId();
    firstOwnIndex = term.getLog().getAppliedIndex();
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
        && log != null
        && nodeWatermark.getEpoch() > log.getCommittedEpoch().value()) {
      recordLoss(
          "%s knows of checkpoint %d of job %s"
              .formatted(nodeId, nodeWatermark.getEpoch(), log.getSpec().getName()));
    } else if (isFirstCheck
        && nodeWatermark.getHistoryId() == blobs.getHistoryId()
        && nodeWatermark.getLogIndex() >= Math.max(1, firstOwnIndex)) {
      recordLoss(nodeId + " knows of log entry " + nodeWatermark.getLogIndex());
    }
  }

  /** Makes the last checkpoint of {@code log} the watermark that the nodes keep. */
  void recordCheckpoint(LogState log) {
    watermark =
        Optional.of(
            CheckpointWatermark.newBuilder()
                .setLogId(log.getId().toString())
                .setEpoch(log.getCommittedEpoch().value())
                .build());
  }

  /**
   * Returns the successor of {@code nodeWatermark}, which keeps its checkpoint until this term has
   * one. There is none during an error, because the nodes' own watermarks are the evidence.
   */
  Optional<CheckpointWatermark> findWatermark(CheckpointWatermark nodeWatermark) {
    if (hasError()) {
      return Optional.empty();
    }
    boolean isSameHistory = nodeWatermark.getHistoryId() == blobs.getHistoryId();
    return Optional.of(
        watermark
            .orElse(isSameHistory ? nodeWatermark : CheckpointWatermark.getDefaultInstance())
            .toBuilder()
            .setHistoryId(blobs.getHistoryId())
            .setLogIndex(term.getLog().getAppliedIndex())
            .build());
  }

  /** Replicates a loss, or its acceptance. */
  void advanceState() {
    if (lossEvidence.isEmpty() || commandInFlight) {
      return;
    }
    if (term.getLog().isLossAccepted()) {
      long nextBlobId = Math.max(highestBlobId, blobs.getNextBlobId()) + SKIPPED_BLOB_ID_COUNT;
      submitCommand(Command.newBuilder().setAcceptMetadataLoss(nextBlobId), this::clearLoss);
    } else if (blobs.getLossEvidence().isEmpty()) {
      // A deposed leader sees its successor's checkpoints as lost, and cannot commit this.
      submitCommand(
          Command.newBuilder().setRecordMetadataLoss(lossEvidence),
          () -> term.recordEvent(getError()));
    }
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
            + " directory (docs/coordinator.md)";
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
