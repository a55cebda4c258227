package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import java.util.ArrayList;
import java.util.List;

/** Describes the nodes of all three roles for the status. */
final class NodeStatusReporter {
  private final Term term;
  private final WorkerRegistry workers;
  private final BlobNodeRegistry blobNodes;
  private final FeatureLevelController featureLevels;

  NodeStatusReporter(
      Term term,
      WorkerRegistry workers,
      BlobNodeRegistry blobNodes,
      FeatureLevelController featureLevels) {
    this.term = term;
    this.workers = workers;
    this.blobNodes = blobNodes;
    this.featureLevels = featureLevels;
  }

  List<NodeStatus> describeNodes() {
    List<NodeStatus> nodes = new ArrayList<>(term.getLog().getMemberStatuses());
    for (NodeStatus.Builder node : blobNodes.describeNodes()) {
      nodes.add(markDraining(node, term.getState().getBlobs().countReplicas(node.getId())));
    }
    Multiset<String> actorCounts = countActors();
    for (NodeStatus.Builder node : workers.describeWorkers()) {
      nodes.add(
          markDraining(
              node.setActorCount(actorCounts.count(node.getId())),
              actorCounts.count(node.getId())));
    }
    // The draining flag is replicated, so it can name a worker whose registration was lost.
    for (String nodeId : term.getState().getDrainingNodeIds()) {
      if (nodes.stream().noneMatch(node -> node.getId().equals(nodeId))) {
        nodes.add(
            markDraining(
                NodeStatus.newBuilder().setId(nodeId).setRole("worker"),
                actorCounts.count(nodeId)));
      }
    }
    return nodes.stream().map(this::addHealth).map(featureLevels::addVersion).toList();
  }

  /** Returns whether {@code node} is up, which the state of a draining node does not show. */
  boolean isUp(NodeStatus node) {
    return node.getState().equals("up")
        || workers.isUp(node.getId())
        || blobNodes.isUp(node.getId());
  }

  private NodeStatus addHealth(NodeStatus node) {
    if (!node.getHealth().isEmpty()) {
      return node;
    }
    NodeStatus.Builder status = node.toBuilder();
    term.getHealth().describeNode(status);
    return status.build();
  }

  /** Returns a blob node or a worker, or fails with a message for the administrator. */
  NodeStatus getStorageOrWorkerNode(String nodeId) {
    NodeStatus node =
        describeNodes().stream()
            .filter(candidate -> candidate.getId().equals(nodeId))
            .findFirst()
            .orElseThrow(
                () ->
                    createError(
                        // A client retries UNAVAILABLE.
                        workers.hasHeartbeatsFromLiveWorkers()
                            ? ErrorCode.NOT_FOUND
                            : ErrorCode.UNAVAILABLE,
                        "there is no node named %s; the status lists the nodes",
                        nodeId));
    require(
        !node.getRole().equals("coordinator"),
        ErrorCode.INVALID_ARGUMENT,
        "%s is a coordinator; only blob nodes and workers can be drained or removed",
        nodeId);
    return node;
  }

  private NodeStatus markDraining(NodeStatus.Builder node, int remainingCount) {
    if (term.getState().isDraining(node.getId())) {
      node.setState(remainingCount == 0 ? "drained" : "draining");
    }
    return node.build();
  }

  private Multiset<String> countActors() {
    List<PlanState> plans = new ArrayList<>();
    for (LogState log : term.getState().getLogs()) {
      plans.add(log.getWriters());
      log.getSinks().stream()
          .filter(log::needsReaders)
          .map(SinkState::getReaders)
          .forEach(plans::add);
    }
    Multiset<String> counts = HashMultiset.create();
    plans.forEach(
        plan ->
            plan.getPlan()
                .getGroupsList()
                .forEach(
                    group -> counts.add(group.getWorker().getNodeId(), group.getActorsCount())));
    return counts;
  }
}
