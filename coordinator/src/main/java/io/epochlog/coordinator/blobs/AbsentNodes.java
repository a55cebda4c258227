package io.epochlog.coordinator.blobs;

import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tracks the blob nodes that are down, excluded, or have a disk error or a full disk. A release of
 * retained rows cannot be undone and throttling can, so a shortage of space that their return would
 * end waits for it.
 */
final class AbsentNodes {
  /** Covers the reboot of a machine. */
  static final Duration RETURN_TIMEOUT = Duration.ofMinutes(10);

  /** Another program may soon return the space of a full disk, but a release also frees some. */
  private static final Duration FULL_DISK_TIMEOUT = Duration.ofMinutes(1);

  private final Term term;
  private final BlobNodeRegistry nodes;
  private final Map<String, Long> absenceStartsActiveNanos = new HashMap<>();
  private final Map<String, Long> fullDiskStartsActiveNanos = new HashMap<>();
  private final Set<String> seenNodeIds = new HashSet<>();

  AbsentNodes(Term term, BlobNodeRegistry nodes) {
    this.term = term;
    this.nodes = nodes;
  }

  /** Called on each tick. */
  void updateNodes() {
    absenceStartsActiveNanos.keySet().retainAll(term.getState().getBlobNodes().keySet());
    Set<String> workingIds =
        nodes.getUpNodes().stream()
            .filter(nodes::hasWorkingDisk)
            .map(StorageNode::nodeId)
            .collect(Collectors.toSet());
    for (String nodeId : term.getState().getBlobNodes().keySet()) {
      if (workingIds.contains(nodeId) && !term.getHealth().isExcluded(nodeId)) {
        absenceStartsActiveNanos.remove(nodeId);
        seenNodeIds.add(nodeId);
      } else {
        absenceStartsActiveNanos.putIfAbsent(nodeId, term.getActiveNanos());
      }
    }
    fullDiskStartsActiveNanos.keySet().retainAll(workingIds);
    for (StorageNode node : nodes.getUpNodes()) {
      // Jobs rarely use this space, so the cause is usually ENOSPC or another program's data.
      if (node.freeBytes() <= node.getMarginBytes() && workingIds.contains(node.nodeId())) {
        fullDiskStartsActiveNanos.putIfAbsent(node.nodeId(), term.getActiveNanos());
      } else if (node.getFreeBytesAboveReserve() > 0) {
        fullDiskStartsActiveNanos.remove(node.nodeId());
      }
    }
  }

  /** Returns whether a node has been absent or full for less than {@link #RETURN_TIMEOUT}. */
  boolean mayRegainSpace() {
    return Stream.concat(
            absenceStartsActiveNanos.values().stream(), fullDiskStartsActiveNanos.values().stream())
        .anyMatch(startNanos -> !term.hasElapsed(startNanos, RETURN_TIMEOUT));
  }

  /**
   * Returns whether retention must wait for a node. It waits as long as repair does, and until
   * {@link #RETURN_TIMEOUT} if the other nodes could hold less than half of {@code usedBytes}, or
   * if the node has replicas and has not been usable in this term, as when the cluster starts. For
   * a full disk, the longer wait is {@link #FULL_DISK_TIMEOUT}.
   */
  boolean isReturnExpected(long usedBytes) {
    if (absenceStartsActiveNanos.isEmpty() && fullDiskStartsActiveNanos.isEmpty()) {
      return false;
    }
    boolean isMostSpaceAbsent = !canHoldBytes(nodes.getTargets(), usedBytes / 2);
    for (Map.Entry<String, Long> absence : absenceStartsActiveNanos.entrySet()) {
      boolean mayBeStarting =
          !seenNodeIds.contains(absence.getKey())
              && term.getState().getBlobs().countReplicas(absence.getKey()) > 0;
      Duration timeout =
          mayBeStarting || isMostSpaceAbsent ? RETURN_TIMEOUT : term.getOptions().repairDelay();
      if (!term.hasElapsed(absence.getValue(), timeout)) {
        return true;
      }
    }
    PlacementTargets otherTargets =
        nodes
            .getTargets()
            .removeNodes(node -> fullDiskStartsActiveNanos.containsKey(node.nodeId()));
    Duration fullDiskTimeout =
        canHoldBytes(otherTargets, usedBytes / 2)
            ? term.getOptions().repairDelay()
            : FULL_DISK_TIMEOUT;
    return fullDiskStartsActiveNanos.values().stream()
        .anyMatch(startNanos -> !term.hasElapsed(startNanos, fullDiskTimeout));
  }

  private boolean canHoldBytes(PlacementTargets targets, long byteCount) {
    return DiskSpace.computeCapacityBytes(targets.nodes(), nodes.getMinDomainCount()) >= byteCount;
  }
}
