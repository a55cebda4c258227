package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.Comparators;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.NodeVersions;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.NodeVersion;
import io.epochlog.rpc.proto.Request;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/**
 * Compares the versions that nodes advertise with the feature level. The versions are not
 * replicated, because a stored one would not show that its node was downgraded.
 */
final class FeatureLevelController {
  private final Term term;
  private final Map<String, NodeVersion> versionsByNodeId = new HashMap<>();

  FeatureLevelController(Term term) {
    this.term = term;
  }

  /** Records the version in a heartbeat, and then acts like {@link #requireSupport}. */
  void admitNode(String nodeId, NodeVersion advertised) {
    versionsByNodeId.put(nodeId, NodeVersions.resolveVersion(advertised));
    requireSupport(nodeId, advertised);
  }

  /** Refuses a worker or a blob node that cannot run at the cluster's level. */
  void requireSupport(String nodeId, NodeVersion advertised) {
    NodeVersion version = NodeVersions.resolveVersion(advertised);
    if (!isSupported(version)) {
      throw new RpcException(ErrorCode.FAILED_PRECONDITION, describeRefusal(nodeId, version));
    }
  }

  /** Below the lowest level that runs jobs, refuses every request that would advance one. */
  void checkRequest(Request request) {
    FeatureLevel level = term.getState().getFeatureLevel();
    if (!level.canRunJobs()
        && !term.getState().getMetadataId().isEmpty()
        && !MetadataLossGate.SERVED_WHILE_JOBS_ARE_HELD.contains(request.getBodyCase())) {
      throw MetadataLossGate.createRefusal(request, level.describeHeldJobs());
    }
  }

  /** Adds the version of a worker or a blob node, if it has sent a heartbeat in this term. */
  NodeStatus addVersion(NodeStatus node) {
    NodeVersion version = versionsByNodeId.get(node.getId());
    if (version == null) {
      return node;
    }
    NodeStatus.Builder status = node.toBuilder().setVersion(version);
    if (!isSupported(version)) {
      status.setError(describeRefusal(node.getId(), version));
    }
    return status.build();
  }

  /**
   * Returns the highest level that every coordinator supports, for a new cluster. A member joins a
   * new group only after every peer has answered it, so the first leader has their versions.
   */
  FeatureLevel chooseInitialLevel() {
    return FeatureLevel.fromNumber(
        term.getLog().getMemberStatuses().stream()
            .mapToInt(member -> member.getVersion().getMaxFeatureLevel())
            .min()
            .orElse(FeatureLevel.LATEST.getNumber()));
  }

  /** Refuses to raise the level to {@code levelNumber} unless all {@code nodes} support it. */
  void checkRaise(int levelNumber, List<NodeStatus> nodes, Predicate<NodeStatus> isUp) {
    FeatureLevel level = FeatureLevel.fromNumber(levelNumber);
    require(
        level.getNumber() == levelNumber && level != FeatureLevel.OLDEST,
        ErrorCode.INVALID_ARGUMENT,
        "the leader runs release %s, which cannot raise the feature level to number %d",
        NodeVersions.CURRENT.getRelease(),
        levelNumber);
    if (term.getState().getFeatureLevel().isAtLeast(level)) {
      return;
    }
    List<String> outdatedNodes = new ArrayList<>();
    List<String> downNodeIds = new ArrayList<>();
    for (NodeStatus node : nodes) {
      if (node.hasVersion() && !NodeVersions.supportsLevel(node.getVersion(), level)) {
        outdatedNodes.add("%s (%s)".formatted(node.getId(), node.getVersion().getRelease()));
      } else if (!node.hasVersion() || !isUp.test(node)) {
        downNodeIds.add(node.getId());
      }
    }
    List<String> steps = new ArrayList<>();
    if (!outdatedNodes.isEmpty()) {
      steps.add("Upgrade these nodes: " + String.join(", ", outdatedNodes));
    }
    if (!downNodeIds.isEmpty()) {
      steps.add(
          "Start these nodes, or run 'epochlog node remove' for a worker or blob node that will not return: "
              + String.join(", ", downNodeIds));
    }
    require(
        steps.isEmpty(),
        ErrorCode.FAILED_PRECONDITION,
        "feature level %s requires that every node is up and supports it. %s",
        level,
        String.join(". ", steps));
  }

  /** A cluster whose jobs are held still admits the nodes that its finalization needs. */
  private boolean isSupported(NodeVersion version) {
    return NodeVersions.supportsLevel(
        version, Comparators.max(term.getState().getFeatureLevel(), FeatureLevel.PREVIOUS));
  }

  private String describeRefusal(String nodeId, NodeVersion version) {
    if (!term.getState().getFeatureLevel().canRunJobs()) {
      return "%s runs release %s, which cannot run beside release %s; install that release on it"
          .formatted(nodeId, version.getRelease(), NodeVersions.CURRENT.getRelease());
    }
    return "%s runs release %s, which does not support the cluster's feature level %s; install release %s on it"
        .formatted(
            nodeId,
            version.getRelease(),
            term.getState().getFeatureLevel(),
            NodeVersions.CURRENT.getRelease());
  }
}
