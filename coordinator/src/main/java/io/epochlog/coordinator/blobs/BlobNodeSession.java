package io.epochlog.coordinator.blobs;

import com.google.common.collect.Iterables;
import io.epochlog.coordinator.state.BlobTable;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.ReplicaLength;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;

/** What one run of a blob node has told the leader. */
final class BlobNodeSession {
  private static final long MAX_RESERVE_BYTES = 1L << 30;
  private static final int CAPACITY_PER_RESERVE = 10;

  /** Deletions that no event announced, as after an unknown outcome, are found this often. */
  private static final int HEARTBEATS_PER_SCAN = 40;

  private static final int MAX_DELETIONS_PER_REPLY = 4096;

  private final Map<Long, Long> lengths = new HashMap<>();
  private final SortedSet<Long> deletedBlobIds = new TreeSet<>();
  private BlobHeartbeatRequest lastHeartbeat;
  private long lastHeartbeatActiveNanos;
  private long inventoryActiveNanos;
  private long highestBlobId;
  private boolean hasInventory;

  BlobNodeSession(BlobHeartbeatRequest first, long activeNanos) {
    lastHeartbeat =
        first.toBuilder()
            .clearReplicas()
            .setHeartbeatNumber(first.getHeartbeatNumber() - 1)
            .build();
    lastHeartbeatActiveNanos = activeNanos;
  }

  /** Applies a heartbeat, unless a newer one has overtaken it. Returns whether it was applied. */
  boolean recordHeartbeat(BlobHeartbeatRequest heartbeat, long activeNanos, BlobTable blobs) {
    if (heartbeat.getHeartbeatNumber() <= lastHeartbeat.getHeartbeatNumber()) {
      return false;
    }
    inventoryActiveNanos = lastHeartbeatActiveNanos;
    lastHeartbeatActiveNanos = activeNanos;
    // A gap may hide changes that another leader acknowledged.
    hasInventory &= heartbeat.getHeartbeatNumber() == lastHeartbeat.getHeartbeatNumber() + 1;
    lastHeartbeat = heartbeat.toBuilder().clearReplicas().build();
    if (heartbeat.getFullInventory()) {
      lengths.clear();
      deletedBlobIds.clear();
      hasInventory = true;
    }
    for (ReplicaLength replica : heartbeat.getReplicasList()) {
      if (replica.getLength() < 0) {
        lengths.remove(replica.getBlobId());
        deletedBlobIds.remove(replica.getBlobId());
      } else {
        lengths.put(replica.getBlobId(), replica.getLength());
        highestBlobId = Math.max(highestBlobId, replica.getBlobId());
        recordDeletion(replica.getBlobId(), blobs);
      }
    }
    if (heartbeat.getHeartbeatNumber() % HEARTBEATS_PER_SCAN == 0) {
      findDeletions(blobs);
    }
    return true;
  }

  /** Schedules the removal of this node's replica, if it has one and the blob is deleted. */
  void recordDeletion(long blobId, BlobTable blobs) {
    if (lengths.containsKey(blobId) && blobs.isDeleted(blobId)) {
      deletedBlobIds.add(blobId);
    }
  }

  void findDeletions(BlobTable blobs) {
    lengths.keySet().forEach(blobId -> recordDeletion(blobId, blobs));
  }

  Iterable<Long> getDeletions() {
    return Iterables.limit(deletedBlobIds, MAX_DELETIONS_PER_REPLY);
  }

  /** Returns the last heartbeat, without its replicas. */
  BlobHeartbeatRequest getLastHeartbeat() {
    return lastHeartbeat;
  }

  long getLastHeartbeatActiveNanos() {
    return lastHeartbeatActiveNanos;
  }

  /** Returns a time before the node read the lengths that it last reported. */
  long getInventoryActiveNanos() {
    return inventoryActiveNanos;
  }

  boolean hasInventory() {
    return hasInventory;
  }

  long getHighestBlobId() {
    return highestBlobId;
  }

  /** Returns the durable length of this node's replica, or 0 if it has none. */
  long getLength(long blobId) {
    return lengths.getOrDefault(blobId, 0L);
  }

  /** Returns the space that is kept for credit already granted and for repairs. */
  long getReserveBytes() {
    return Math.min(
        MAX_RESERVE_BYTES,
        (lastHeartbeat.getFreeBytes() + lastHeartbeat.getUsedBytes()) / CAPACITY_PER_RESERVE);
  }
}
