package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import java.util.List;
import java.util.Objects;

/**
 * A truncation point and a blob's deletion each follow the sinks' commits. No blob is deleted with
 * rows that a sink loses within the retention.
 */
public final class ReclamationFollowsCommit extends Invariant {
  private final RowsCommitOnceInOrder output;
  private List<BlobRecord> deletionCandidates = List.of();

  /** Creates the invariant. */
  public ReclamationFollowsCommit(World world, RowsCommitOnceInOrder output) {
    super(world);
    this.output = output;
  }

  @Override
  public void observeBeforeCommand(Command command) {
    deletionCandidates =
        command.getDeleteBlobs().getBlobIdsList().stream()
            .map(world.getMetadata().getBlobs()::findBlob)
            .filter(Objects::nonNull)
            .toList();
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasTruncate()) {
      checkTruncation(command.getTruncate());
    }
    deletionCandidates.stream()
        .filter(blob -> world.getMetadata().getBlobs().isDeleted(blob.getBlobId()))
        .forEach(this::checkDeletion);
  }

  private void checkTruncation(Truncate command) {
    SimulatedJob job = world.getJob(command.getLogId());
    SimulatedSink sink = job.getSink(command.getSinkId());
    TruncationPoints points = command.getPoints();
    for (int index = 0; index < points.getEpochsCount(); index++) {
      int vnode = points.getVnodes().getStart() + index;
      long epoch = points.getEpochs(index);
      require(
          output.hasCommittedSinceRewind(sink, vnode, epoch),
          "vnode %d was truncated at epoch %d, which %s has not committed",
          vnode,
          epoch,
          sink.getName());
      long rowCount = job.getSavedRows().countRowsThrough(vnode, epoch);
      require(
          points.getNextSequences(index) == rowCount,
          "vnode %d was truncated at epoch %d and sequence %d; expected sequence %d",
          vnode,
          epoch,
          points.getNextSequences(index),
          rowCount);
    }
  }

  private void checkDeletion(BlobRecord blob) {
    require(blob.getClosed(), "blob %d was deleted while it was open", blob.getBlobId());
    for (SimulatedSink sink : world.getJob(blob.getLogId()).getActiveSinks()) {
      for (int vnode = blob.getVnodes().getStart(); vnode < blob.getVnodes().getEnd(); vnode++) {
        require(
            sink.getReplicas().mayHaveGap()
                ? output.hasCommittedSinceRewind(sink, vnode, blob.getLastEpoch())
                : output.hasCommitted(sink, vnode, blob.getLastEpoch()),
            "blob %d was deleted before %s committed epoch %d of vnode %d",
            blob.getBlobId(),
            sink.getName(),
            blob.getLastEpoch(),
            vnode);
      }
    }
  }
}
