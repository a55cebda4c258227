package io.epochlog.blob;

import io.epochlog.core.id.BlobId;
import io.epochlog.rpc.proto.ReplicaLength;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The replicas on this disk, and which of them changed since the last heartbeat. */
final class Inventory {
  private static final long DELETED_LENGTH = -1;

  private final NavigableMap<BlobId, LocalReplica> replicas = new TreeMap<>();
  private Set<BlobId> changedIds = new LinkedHashSet<>();
  private long usedBytes;

  @Nullable LocalReplica findReplica(BlobId id) {
    return replicas.get(id);
  }

  /** Returns the replica with the lowest id above {@code id}. */
  @Nullable LocalReplica findNextReplica(BlobId id) {
    Map.Entry<BlobId, LocalReplica> entry = replicas.higherEntry(id);
    return entry == null ? null : entry.getValue();
  }

  /** Returns the highest id of a replica, or the lowest possible id if there is none. */
  BlobId getLastId() {
    return replicas.isEmpty() ? new BlobId(Long.MIN_VALUE) : replicas.lastKey();
  }

  long getUsedBytes() {
    return usedBytes;
  }

  /** Adds {@code replica}, or replaces the one with its id. */
  void putReplica(LocalReplica replica) {
    removeReplica(replica.getId());
    replicas.put(replica.getId(), replica);
    usedBytes += replica.getLength();
  }

  void removeReplica(BlobId id) {
    LocalReplica removed = replicas.remove(id);
    usedBytes -= removed == null ? 0 : removed.getLength();
    markChanged(id);
  }

  void extendReplica(LocalReplica replica, long byteCount) {
    resizeReplica(replica, replica.getLength() + byteCount);
  }

  void resizeReplica(LocalReplica replica, long length) {
    usedBytes += length - replica.getLength();
    replica.setLength(length);
    markChanged(replica.getId());
  }

  void markChanged(BlobId id) {
    changedIds.add(id);
  }

  /** Returns the changed ids and forgets them. The caller marks them again if its report fails. */
  Set<BlobId> takeChangedIds() {
    Set<BlobId> taken = changedIds;
    changedIds = new LinkedHashSet<>();
    return taken;
  }

  List<ReplicaLength> listAllLengths() {
    return listLengths(replicas.keySet());
  }

  List<ReplicaLength> listLengths(Collection<BlobId> ids) {
    List<ReplicaLength> lengths = new ArrayList<>(ids.size());
    for (BlobId id : ids) {
      LocalReplica replica = replicas.get(id);
      lengths.add(
          ReplicaLength.newBuilder()
              .setBlobId(id.value())
              .setLength(replica == null ? DELETED_LENGTH : getReportedLength(replica))
              .setDamaged(replica != null && getReportedLength(replica) < replica.getLength())
              .build());
    }
    return lengths;
  }

  /** A new leader must not rely on a surplus replica that its predecessor is having deleted. */
  private static long getReportedLength(LocalReplica replica) {
    return replica.isDeleting() ? 0 : replica.getValidLength();
  }
}
