package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.SimulatedDisk;
import io.epochlog.simulation.model.World;

/**
 * A node deletes a replica only if the blob is deleted, or if the metadata no longer lists that
 * replica, three other disks have synced the blob whole and none of them has deleted it since.
 */
public final class DeletionsLeaveThreeReplicas extends Invariant {

  /** Creates the invariant. */
  public DeletionsLeaveThreeReplicas(World world) {
    super(world);
  }

  @Override
  public void observeReplicaTruncation(String nodeId, long blobId, long length) {
    BlobTable blobs = world.getMetadata().getBlobs();
    BlobRecord blob = blobs.findBlob(blobId);
    world.recordCoverage(Coverage.REPLICA_TRUNCATED);
    require(
        blob == null
            ? blobs.isDeleted(blobId)
            : blob.getClosed() && blob.getCommittedLength() <= length,
        "%s truncated blob %d to %d bytes, although later bytes are or can be committed",
        nodeId,
        blobId,
        length);
  }

  @Override
  public void observeReplicaDeletion(String nodeId, long blobId) {
    BlobTable blobs = world.getMetadata().getBlobs();
    if (blobs.isDeleted(blobId)) {
      return;
    }
    world.recordCoverage(Coverage.SURPLUS_REPLICA_DELETED);

    BlobRecord blob = blobs.findBlob(blobId);
    require(
        blob == null || !blob.getNodeIdsList().contains(nodeId),
        "%s deleted blob %d, for which the metadata lists it",
        nodeId,
        blobId);
    long otherCount =
        world.getDisks().stream()
            .filter(disk -> blob != null && !disk.getNodeId().equals(nodeId) && hasCopy(disk, blob))
            .count();
    require(
        otherCount >= BlobTable.REPLICA_COUNT,
        "%s deleted blob %d, which the metadata still has and %d other disks hold",
        nodeId,
        blobId,
        otherCount);
  }

  /** A copy that an injected fault has destroyed still counts, because the leader may not know. */
  private boolean hasCopy(SimulatedDisk disk, BlobRecord blob) {
    long blobId = blob.getBlobId();
    return disk.getHighestDurableLength(blobId) >= blob.getCommittedLength()
        && !disk.hasDeletedReplica(blobId);
  }
}
