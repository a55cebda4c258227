package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.simulation.model.World;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** A checkpoint completes only after its bytes were synced on three nodes in enough domains. */
public final class SavedRowsAreDurable extends Invariant {
  private final int minDomainCount;

  /** Creates the invariant, which accepts two domains only if {@code mayLoseDomain}. */
  public SavedRowsAreDurable(World world, boolean mayLoseDomain) {
    super(world);
    minDomainCount = mayLoseDomain ? 2 : BlobTable.REPLICA_COUNT;
  }

  @Override
  public void observeAppliedCommand(Command command) {
    for (ReportPhaseRequest report : command.getCommitCheckpoint().getReportsList()) {
      report.getSegment().getExtentsList().forEach(extent -> checkReplicas(extent.getBlobId()));
    }
    // A repeated request may name a blob that is deleted by now.
    command.getStageCut().getSegment().getExtentsList().stream()
        .map(BlobExtent::getBlobId)
        .filter(blobId -> !world.getMetadata().getBlobs().isDeleted(blobId))
        .forEach(this::checkReplicas);
    if (command.hasReplaceReplica()) {
      checkReplicas(command.getReplaceReplica().getBlobId());
    }
  }

  private void checkReplicas(long blobId) {
    BlobRecord blob = Objects.requireNonNull(world.getMetadata().getBlobs().findBlob(blobId));
    List<String> domains =
        blob.getNodeIdsList().stream()
            .distinct()
            .filter(
                nodeId ->
                    world.getDisk(nodeId).getHighestDurableLength(blobId)
                        >= blob.getCommittedLength())
            .map(nodeId -> Objects.requireNonNull(world.getMetadata().getBlobNodes().get(nodeId)))
            .map(BlobNodeRecord::getFailureDomain)
            .toList();
    require(
        domains.size() == BlobTable.REPLICA_COUNT && Set.copyOf(domains).size() >= minDomainCount,
        "blob %d on %s: its %d committed bytes were synced only on nodes of the failure domains %s",
        blobId,
        blob.getNodeIdsList(),
        blob.getCommittedLength(),
        domains);
  }
}
