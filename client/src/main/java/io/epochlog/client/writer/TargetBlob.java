package io.epochlog.client.writer;

import io.epochlog.core.id.BlobId;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.Replica;
import java.util.Collection;
import java.util.List;

/** A writer's state for one of its blobs. Confined to the writer's loop. */
final class TargetBlob {
  final BlobId id;
  final List<Replica> replicas;
  final List<String> nodeIds;

  /** Whether two replicas share a failure domain. */
  final boolean reducedSpread;

  /** By replica index, the length that the replica has fsynced. */
  final long[] acknowledgedLengths;

  /** By replica index, when a positive acknowledged length last grew. */
  final long[] acknowledgementNanos;

  /** By replica index, the duration of a write and fsync, as the node last reported it. */
  final long[] diskNanos;

  /** By replica index, whether the replica has refused an append for lack of room. */
  final boolean[] resendScheduled;

  final BlobIndex blobIndex;
  long sentLength;
  int inFlightAppendCount;

  /** The highest segment that has a durable frame here. */
  long lastSegmentNumber = Long.MIN_VALUE;

  /** The greatest length in a segment report, which keeps reported lengths from falling. */
  long reportedLength;

  /** A segment that ends after this time ends the blob. It is set by the first append. */
  long rotationNanos;

  /** Whether the warm-up of the connections to its replicas has ended. */
  boolean warm;

  /** {@link SlowReplicaPolicy#getSuspicionVersion} when the blob was requested. */
  long suspicionVersion;

  boolean expired;

  TargetBlob(BlobPlacement placement, int maxSegmentCount) {
    blobIndex = new BlobIndex(maxSegmentCount);
    id = new BlobId(placement.getBlobId());
    replicas = placement.getReplicasList();
    nodeIds = replicas.stream().map(Replica::getNodeId).toList();
    reducedSpread =
        replicas.stream().map(Replica::getFailureDomain).distinct().count() < replicas.size();
    acknowledgedLengths = new long[replicas.size()];
    acknowledgementNanos = new long[replicas.size()];
    diskNanos = new long[replicas.size()];
    resendScheduled = new boolean[replicas.size()];
  }

  boolean hasReplicaOn(Collection<String> otherNodeIds) {
    return nodeIds.stream().anyMatch(otherNodeIds::contains);
  }
}
