package io.epochlog.coordinator.blobs;

import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.BlobExtent;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The blobs whose committed lengths may be ahead of the heartbeats of their nodes. */
final class RecentGrowth {
  private final Term term;
  private final LinkedHashMap<Long, Long> growthActiveNanos = new LinkedHashMap<>();

  /** The new lengths that some replica has not reported yet. */
  private final Map<Long, Long> unreportedLengths = new LinkedHashMap<>();

  RecentGrowth(Term term) {
    this.term = term;
  }

  void recordGrowth(List<BlobExtent> extents) {
    for (BlobExtent extent : extents) {
      growthActiveNanos.putLast(extent.getBlobId(), term.getActiveNanos());
      unreportedLengths.merge(extent.getBlobId(), extent.getLength(), Math::max);
    }
  }

  boolean hasGrownSince(long blobId, long activeNanos) {
    return growthActiveNanos.getOrDefault(blobId, Long.MIN_VALUE) >= activeNanos;
  }

  void removeExpiredGrowth() {
    while (!growthActiveNanos.isEmpty()
        && term.hasElapsed(
            growthActiveNanos.firstEntry().getValue(), BlobNodeRegistry.MAX_INVENTORY_LAG)) {
      unreportedLengths.remove(growthActiveNanos.pollFirstEntry().getKey());
    }
  }

  /** Returns, by node, the space that checkpoints took and that must not be granted again. */
  Map<String, Long> sumUnreportedBytes(BlobNodeRegistry nodes) {
    Map<String, Long> byteCounts = new HashMap<>();
    Iterator<Map.Entry<Long, Long>> entries = unreportedLengths.entrySet().iterator();
    while (entries.hasNext()) {
      Map.Entry<Long, Long> entry = entries.next();
      BlobRecord blob = term.getState().getBlobs().findBlob(entry.getKey());
      if (blob == null) {
        continue;
      }
      boolean isReported = true;
      for (String nodeId : blob.getNodeIdsList()) {
        long reportedLength = nodes.getReportedLength(nodeId, blob.getBlobId());
        isReported &= reportedLength >= entry.getValue();
        if (blob.getCommittedLength() > reportedLength && nodes.hasCompleteReplica(nodeId, blob)) {
          byteCounts.merge(nodeId, blob.getCommittedLength() - reportedLength, Long::sum);
        }
      }
      if (isReported) {
        entries.remove();
      }
    }
    return byteCounts;
  }
}
