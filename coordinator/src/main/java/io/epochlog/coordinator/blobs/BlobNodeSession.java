package io.epochlog.coordinator.blobs;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Longs;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.ReplicaLength;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one run of a blob node has told the leader. */
final class BlobNodeSession {
  /** Keeps sums over all nodes within a {@code long}. */
  private static final long MAX_FREE_BYTES = 1L << 48;

  /** Deletions that no event announced, as after an unknown outcome, are sought this often. */
  private static final int HEARTBEATS_PER_SCAN = 40;

  private static final int SCANNED_REPLICAS_PER_HEARTBEAT = 32;
  private static final int MAX_DELETIONS_PER_REPLY = 4096;

  private static final int MAX_REPLICAS_PER_STEP = 256;

  private final InventoryToken token;
  private Map<Long, Long> lengths = new HashMap<>();
  private final SortedSet<Long> deletedBlobIds = new TreeSet<>();

  /** Replicas of blobs whose record does not list this node, as after a move or a repair. */
  private final SortedSet<Long> surplusBlobIds = new TreeSet<>();

  /** Surplus replicas that the node may have been told to delete, so nothing relies on them. */
  private final SortedSet<Long> evictedBlobIds = new TreeSet<>();

  /** The final lengths of closed blobs whose replica is longer, as after an abandoned append. */
  private final Map<Long, ReplicaLength> truncations = new TreeMap<>();

  /** Whether the last reported change of a replica was a growth, until its length is final. */
  private final Map<Long, Boolean> growthByBlobId = new HashMap<>();

  /** No earlier run of the node has had a replica of a blob with this id or a higher one. */
  private long firstNewBlobId;

  private BlobHeartbeatRequest lastHeartbeat;
  private long lastHeartbeatActiveNanos;
  private long inventoryActiveNanos;
  private long copiedChunkCount;
  private long copyProgressActiveNanos;
  private long highestBlobId;
  private long lastLossActiveNanos;
  private long[] scanBlobIds = {};
  private int unscannedCount;
  private int scanBatchSize;
  private boolean hasInventory;
  private boolean hasHadInventory;
  private boolean isInventoryAwaited;

  /** Whether writers have relayed the node's status since its last complete inventory. */
  private boolean relayed;

  BlobNodeSession(
      BlobHeartbeatRequest first, long activeNanos, InventoryToken token, BlobTable blobs) {
    firstNewBlobId = blobs.getNextBlobId();
    this.token = token;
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
    highestBlobId = Math.max(highestBlobId, heartbeat.getHighestBlobId());
    token.recordEcho(heartbeat.getInventoryToken());
    inventoryActiveNanos = lastHeartbeatActiveNanos;
    lastHeartbeatActiveNanos = activeNanos;
    if (heartbeat.getCopiedChunkCount() != copiedChunkCount) {
      copiedChunkCount = heartbeat.getCopiedChunkCount();
      copyProgressActiveNanos = activeNanos;
    }
    // A gap may hide changes that another leader acknowledged.
    hasInventory &= heartbeat.getHeartbeatNumber() == lastHeartbeat.getHeartbeatNumber() + 1;
    lastHeartbeat = heartbeat.toBuilder().clearReplicas().build();
    if (hasHadInventory) {
      heartbeat.getReplicasList().forEach(this::recordChange);
    }
    if (heartbeat.getFullInventory() || heartbeat.getNoDamagedReplica()) {
      restoreFirstNewBlobId(heartbeat);
    }
    if (heartbeat.getFullInventory()) {
      lengths = HashMap.newHashMap(heartbeat.getReplicasCount());
      deletedBlobIds.clear();
      surplusBlobIds.clear();
      hasInventory = true;
      hasHadInventory = true;
      lastLossActiveNanos = activeNanos;
    }
    for (ReplicaLength replica : heartbeat.getReplicasList()) {
      if (replica.getLength() < getLength(replica.getBlobId())
          && !blobs.isDeleted(replica.getBlobId())) {
        lastLossActiveNanos = activeNanos;
      }
      if (replica.getDamaged()) {
        growthByBlobId.put(replica.getBlobId(), false);
      }
      if (replica.getLength() < 0) {
        lengths.remove(replica.getBlobId());
        deletedBlobIds.remove(replica.getBlobId());
        surplusBlobIds.remove(replica.getBlobId());
      } else {
        lengths.put(replica.getBlobId(), replica.getLength());
        highestBlobId = Math.max(highestBlobId, replica.getBlobId());
        if (!heartbeat.getFullInventory()) {
          classifyReplica(replica.getBlobId(), blobs);
        }
      }
    }
    relayed &= !hasInventory;
    truncations
        .values()
        .removeIf(truncation -> getLength(truncation.getBlobId()) <= truncation.getLength());
    evictedBlobIds.retainAll(lengths.keySet());
    continueScan(heartbeat, blobs);
    return true;
  }

  private void continueScan(BlobHeartbeatRequest heartbeat, BlobTable blobs) {
    if (heartbeat.getFullInventory()) {
      // A new leader's first checkpoint waits for the inventories, but not for their deletions.
      startScan(
          Math.clamp(
              lengths.size() / HEARTBEATS_PER_SCAN,
              MAX_REPLICAS_PER_STEP,
              MAX_DELETIONS_PER_REPLY));
    }
    if (heartbeat.getHeartbeatNumber() % HEARTBEATS_PER_SCAN == 0) {
      if (unscannedCount == 0) {
        startScan(SCANNED_REPLICAS_PER_HEARTBEAT);
      }
      growthByBlobId.keySet().removeIf(blobId -> isFinal(blobs.findBlob(blobId)));
    }
    for (int count = Math.min(unscannedCount, scanBatchSize); count > 0; count--) {
      classifyReplica(scanBlobIds[scanBlobIds.length - unscannedCount], blobs);
      unscannedCount--;
    }
  }

  /**
   * Continues the trust of an earlier leader in the blobs of this run, so that the checkpoint of
   * adopted writers waits for no further heartbeat. The heartbeat must show every damaged replica.
   */
  private void restoreFirstNewBlobId(BlobHeartbeatRequest inventory) {
    if (inventory.hasFirstNewBlobId()) {
      firstNewBlobId = Math.min(firstNewBlobId, inventory.getFirstNewBlobId());
    }
  }

  /**
   * Returns {@link #firstNewBlobId} if the node lacks it. A deposed leader's value can be too low,
   * so a majority must first confirm this one.
   */
  OptionalLong offerFirstNewBlobId() {
    if (lastHeartbeat.hasFirstNewBlobId()) {
      return OptionalLong.empty();
    }
    token.requestConfirmation();
    return token.isConfirmed() ? OptionalLong.of(firstNewBlobId) : OptionalLong.empty();
  }

  /** Returns whether the first checkpoint of a new leader can commit without the inventory. */
  boolean canDeferInventory() {
    return !hasHadInventory
        && !isInventoryAwaited
        && lastHeartbeat.getNoDamagedReplica()
        && lastHeartbeat.hasFirstNewBlobId();
  }

  /** Records that a checkpoint waits for the node's lengths. */
  void awaitInventory() {
    isInventoryAwaited = true;
  }

  private void recordChange(ReplicaLength replica) {
    long previousLength = lengths.getOrDefault(replica.getBlobId(), 0L);
    if (replica.getLength() != previousLength) {
      growthByBlobId.put(replica.getBlobId(), replica.getLength() > previousLength);
    }
  }

  private boolean isFinal(@Nullable BlobRecord blob) {
    return blob == null
        || (blob.getClosed() && getLength(blob.getBlobId()) >= blob.getCommittedLength());
  }

  /**
   * Returns whether the replica of a blob holds every acknowledged byte, even beyond its reported
   * length. A node extends no replica that is damaged or from an earlier run.
   */
  boolean holdsAcknowledgedBytes(long blobId) {
    return growthByBlobId.getOrDefault(blobId, blobId >= firstNewBlobId);
  }

  /** Updates the node's space and errors, and not its inventory. */
  void recordRelayedStatus(BlobHeartbeatRequest status) {
    relayed = true;
    lastHeartbeat =
        status.toBuilder()
            .clearReplicas()
            .setHeartbeatNumber(lastHeartbeat.getHeartbeatNumber())
            .build();
  }

  boolean isRelayed() {
    return relayed;
  }

  /** Notes whether this node's replica, if it has one, is of a deleted blob or is surplus. */
  void classifyReplica(long blobId, BlobTable blobs) {
    if (!lengths.containsKey(blobId)) {
      return;
    }
    if (blobs.isDeleted(blobId)) {
      deletedBlobIds.add(blobId);
      evictedBlobIds.remove(blobId);
    }
    BlobRecord blob = blobs.findBlob(blobId);
    if (blob != null && isSurplus(blob) && !isEvicted(blobId)) {
      surplusBlobIds.add(blobId);
    } else {
      surplusBlobIds.remove(blobId);
    }
  }

  /** Classifies every replica again, as fast as replies can carry the deletions. */
  void startFastScan() {
    startScan(MAX_DELETIONS_PER_REPLY);
  }

  /**
   * Each heartbeat continues the scan, so that the leader's pauses do not grow with the backlog.
   */
  private void startScan(int batchSize) {
    scanBlobIds = Longs.toArray(lengths.keySet());
    unscannedCount = scanBlobIds.length;
    scanBatchSize = batchSize;
  }

  /** Returns when a heartbeat was last a full inventory, or showed a shorter replica of a blob. */
  long getLastLossActiveNanos() {
    return lastLossActiveNanos;
  }

  /** Schedules the deletion of the surplus replicas of blobs that are {@code safeElsewhere}. */
  void evictSurplusReplicas(BlobTable blobs, Predicate<BlobRecord> safeElsewhere) {
    if (!surplusBlobIds.isEmpty() || !evictedBlobIds.isEmpty()) {
      token.requestConfirmation();
    }
    if (!token.isConfirmed()) {
      return;
    }
    for (long blobId :
        ImmutableList.copyOf(Iterables.limit(surplusBlobIds, MAX_REPLICAS_PER_STEP))) {
      BlobRecord blob = blobs.findBlob(blobId);
      if (blob != null && isSurplus(blob) && safeElsewhere.test(blob)) {
        evictedBlobIds.add(blobId);
      }
      classifyReplica(blobId, blobs);
    }
  }

  private boolean isSurplus(BlobRecord blob) {
    return !blob.getNodeIdsList().contains(lastHeartbeat.getNode().getNodeId());
  }

  boolean isEvicted(long blobId) {
    return evictedBlobIds.contains(blobId);
  }

  Iterable<Long> getDeletions() {
    return Iterables.limit(
        Iterables.concat(deletedBlobIds, token.isConfirmed() ? evictedBlobIds : List.of()),
        MAX_DELETIONS_PER_REPLY);
  }

  /** Frees the replica's bytes beyond the committed length of {@code closedBlob}. */
  void requestTruncation(BlobRecord closedBlob) {
    if (truncations.size() < MAX_REPLICAS_PER_STEP) {
      truncations.put(
          closedBlob.getBlobId(),
          ReplicaLength.newBuilder()
              .setBlobId(closedBlob.getBlobId())
              .setLength(closedBlob.getCommittedLength())
              .build());
    }
  }

  Iterable<ReplicaLength> getTruncations() {
    return truncations.values();
  }

  /** Returns the bytes that the node is about to delete, or a lower bound if they are many. */
  long getPendingDeletionBytes() {
    long byteCount = 0;
    for (long blobId :
        Iterables.limit(
            Iterables.concat(deletedBlobIds, evictedBlobIds, surplusBlobIds),
            MAX_REPLICAS_PER_STEP)) {
      byteCount += lengths.getOrDefault(blobId, 0L);
    }
    return byteCount;
  }

  /** Like {@link #getPendingDeletionBytes}, without surplus replicas, which may have to stay. */
  long getDeletedBytes() {
    return deletedBlobIds.stream().limit(MAX_REPLICAS_PER_STEP).mapToLong(this::getLength).sum();
  }

  InventoryToken getToken() {
    return token;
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

  /** Returns when a heartbeat last showed that the node has copied a chunk. */
  long getCopyProgressActiveNanos() {
    return copyProgressActiveNanos;
  }

  boolean hasInventory() {
    return hasInventory && !relayed;
  }

  long getHighestBlobId() {
    return highestBlobId;
  }

  /** Returns the durable length of this node's replica, or 0 if it has none. */
  long getLength(long blobId) {
    return isEvicted(blobId) ? 0 : lengths.getOrDefault(blobId, 0L);
  }

  /** Returns the node's space, once {@code unreportedBytes} have appeared in its heartbeats. */
  StorageNode describeSpace(long unreportedBytes) {
    long freeBytes = Math.min(MAX_FREE_BYTES, lastHeartbeat.getFreeBytes());
    return new StorageNode(
        lastHeartbeat.getNode().getNodeId(),
        lastHeartbeat.getFailureDomain(),
        Math.max(0, freeBytes - unreportedBytes),
        freeBytes + lastHeartbeat.getUsedBytes());
  }
}
