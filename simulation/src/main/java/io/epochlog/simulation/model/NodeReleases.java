package io.epochlog.simulation.model;

import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.NodeVersion;
import io.epochlog.rpc.proto.Request;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * The release of each node. One of the previous release runs this code, and advertises the version
 * of that release.
 */
public final class NodeReleases {
  private static final NodeVersion PREVIOUS_VERSION =
      NodeVersions.createVersion(
          FeatureLevel.PREVIOUS + ".0", FeatureLevel.OLDEST, FeatureLevel.PREVIOUS);

  private record ProcessId(String nodeId, long incarnation) {}

  private final Set<String> previousReleaseNodeIds = new HashSet<>();
  private final SortedSet<String> neverUpgradedNodeIds = new TreeSet<>();
  private final Set<String> installedNodeIds = new HashSet<>();
  private final Map<ProcessId, Boolean> isPreviousByProcess = new HashMap<>();
  private List<String> coordinatorIds = List.of();

  /**
   * Installs the release whose highest level is {@code maxLevel}, and returns whether that is a
   * change.
   */
  public boolean installRelease(String nodeId, FeatureLevel maxLevel) {
    if (maxLevel == FeatureLevel.LATEST) {
      neverUpgradedNodeIds.remove(nodeId);
      return previousReleaseNodeIds.remove(nodeId);
    }
    if (installedNodeIds.add(nodeId)) {
      neverUpgradedNodeIds.add(nodeId);
    }
    return previousReleaseNodeIds.add(nodeId);
  }

  /** Returns whether a process that starts on {@code nodeId} has the previous release. */
  public boolean isPreviousReleaseInstalled(String nodeId) {
    return previousReleaseNodeIds.contains(nodeId);
  }

  /** Returns whether a process had the previous release at its first heartbeat. */
  public boolean runsPreviousRelease(String nodeId, long incarnation) {
    return isPreviousByProcess.computeIfAbsent(
        new ProcessId(nodeId, incarnation), _ -> isPreviousReleaseInstalled(nodeId));
  }

  public SortedSet<String> getNeverUpgradedNodeIds() {
    return neverUpgradedNodeIds;
  }

  public void setCoordinatorIds(List<String> coordinatorIds) {
    this.coordinatorIds = coordinatorIds;
  }

  /** Returns {@code request} as the release of its sender has written it. */
  public Request convertRequest(Request request) {
    if (request.hasPollAssignments()
        && runsPreviousRelease(
            request.getPollAssignments().getWorker().getNodeId(),
            request.getPollAssignments().getWorker().getIncarnation())) {
      return request.toBuilder()
          .setPollAssignments(
              request.getPollAssignments().toBuilder().setNodeVersion(PREVIOUS_VERSION))
          .build();
    }
    if (request.hasBlobHeartbeat()
        && runsPreviousRelease(
            request.getBlobHeartbeat().getNode().getNodeId(),
            request.getBlobHeartbeat().getIncarnation())) {
      return request.toBuilder()
          .setBlobHeartbeat(request.getBlobHeartbeat().toBuilder().setNodeVersion(PREVIOUS_VERSION))
          .build();
    }
    return request;
  }

  List<NodeStatus> describeCoordinators() {
    return coordinatorIds.stream()
        .map(
            nodeId ->
                NodeStatus.newBuilder()
                    .setId(nodeId)
                    .setRole("coordinator")
                    .setState("up")
                    .setHealth("healthy")
                    .setVersion(
                        isPreviousReleaseInstalled(nodeId)
                            ? PREVIOUS_VERSION
                            : NodeVersions.CURRENT)
                    .build())
        .toList();
  }
}
