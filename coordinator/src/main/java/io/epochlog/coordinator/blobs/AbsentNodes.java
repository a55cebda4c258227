package io.epochlog.coordinator.blobs;

import io.epochlog.coordinator.term.Term;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Tracks the blob nodes that are down, excluded or have a disk error. A release of retained rows
 * cannot be undone and throttling can, so a shortage of space that their return would end waits for
 * it.
 */
final class AbsentNodes {
  /** Covers the reboot of a machine. */
  static final Duration RETURN_TIMEOUT = Duration.ofMinutes(10);

  private final Term term;
  private final BlobNodeRegistry nodes;
  private final Map<String, Long> absenceStartsActiveNanos = new HashMap<>();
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
  }

  /**
   * Returns whether retention must wait for a node. It waits as long as repair does, and until
   * {@link #RETURN_TIMEOUT} if the other nodes could hold less than half of {@code usedBytes}, or
   * if the node has replicas and has not been usable in this term, as when the cluster starts.
   */
  boolean isReturnExpected(long usedBytes) {
    if (absenceStartsActiveNanos.isEmpty()) {
      return false;
    }
    long remainingBytes =
        DiskSpace.computeCapacityBytes(nodes.getTargets().nodes(), nodes.getMinDomainCount());
    for (Map.Entry<String, Long> absence : absenceStartsActiveNanos.entrySet()) {
      boolean mayBeStarting =
          !seenNodeIds.contains(absence.getKey())
              && term.getState().getBlobs().countReplicas(absence.getKey()) > 0;
      Duration timeout =
          mayBeStarting || remainingBytes < usedBytes / 2
              ? RETURN_TIMEOUT
              : term.getOptions().repairDelay();
      if (!term.hasElapsed(absence.getValue(), timeout)) {
        return true;
      }
    }
    return false;
  }
}
