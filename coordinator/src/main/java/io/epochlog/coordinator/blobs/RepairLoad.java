package io.epochlog.coordinator.blobs;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.rpc.proto.RepairPriority;
import java.util.HashMap;
import java.util.Map;

/**
 * The copies that each blob node has been given. A finished copy is replaced only two heartbeats
 * later, so a node gets enough bytes for that time. See journal/decisions/repair-by-bytes.md.
 */
final class RepairLoad {
  private static final int MIN_COPIES_PER_NODE = 4;
  private static final long TARGET_BYTES_PER_NODE = 128L << 20;

  /** Each reply to a heartbeat repeats the node's copies. */
  private static final int MAX_COPIES_PER_NODE = 512;

  /** Each step checks every copy. Beyond this count, a node gets only its minimum. */
  private static final int MAX_COPY_COUNT = 2048;

  private final Multiset<String> targetIds = HashMultiset.create();
  private final Map<String, Long> incomingBytes = new HashMap<>();
  private final Map<String, Long> outgoingBytes = new HashMap<>();
  private boolean isRestoringReplicas;

  void addCopy(String targetId, long byteCount, RepairPriority priority) {
    targetIds.add(targetId);
    incomingBytes.merge(targetId, byteCount, Long::sum);
    isRestoringReplicas |= priority != RepairPriority.MOVED_REPLICA;
  }

  void addOutgoingBytes(String nodeId, long byteCount) {
    outgoingBytes.merge(nodeId, byteCount, Long::sum);
  }

  /** A node that {@code hasFailedCopy} gets only the minimum. */
  boolean hasFreeSlot(String nodeId, boolean hasFailedCopy) {
    return countCopies(nodeId) < MIN_COPIES_PER_NODE
        || (!hasFailedCopy
            && getIncomingBytes(nodeId) < TARGET_BYTES_PER_NODE
            && countCopies(nodeId) < MAX_COPIES_PER_NODE
            && targetIds.size() < MAX_COPY_COUNT);
  }

  int countCopies(String nodeId) {
    return targetIds.count(nodeId);
  }

  long getIncomingBytes(String nodeId) {
    return incomingBytes.getOrDefault(nodeId, 0L);
  }

  long getOutgoingBytes(String nodeId) {
    return outgoingBytes.getOrDefault(nodeId, 0L);
  }

  /** Returns whether a copy replaces a missing or draining replica. */
  boolean isRestoringReplicas() {
    return isRestoringReplicas;
  }
}
