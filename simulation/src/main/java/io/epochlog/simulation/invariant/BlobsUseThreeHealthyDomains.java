package io.epochlog.simulation.invariant;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.NodeHealthRecord;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.BlobConstraint;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobPlacement;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A new blob spans only two failure domains only if three are not healthy. A domain is healthy if
 * the writer has reported no failure in it, and around the allocation each of its nodes has sent
 * the leader steady heartbeats, has had space and a working disk, and was not excluded or drained.
 */
public final class BlobsUseThreeHealthyDomains extends Invariant {
  /** Below the leader's timeout of a blob node. */
  private static final long MAX_HEARTBEAT_GAP_NANOS = Duration.ofSeconds(1).toNanos();

  /** Covers a period's first healthy heartbeat, and the leader's tick that applies it. */
  private static final long DETECTION_NANOS =
      MAX_HEARTBEAT_GAP_NANOS + Duration.ofMillis(200).toNanos();

  /** Lets the leader store an exclusion that it has already applied. */
  private static final Duration VERDICT_DELAY = Duration.ofSeconds(1);

  /** A time in which a node was healthy for one coordinator. */
  private record HealthyPeriod(long startNanos, long endNanos) {}

  private final Table<String, String, HealthyPeriod> periodsByServerAndNode =
      HashBasedTable.create();

  /** Creates the invariant. */
  public BlobsUseThreeHealthyDomains(World world) {
    super(world);
  }

  /** A drain or an exclusion can start and end between two heartbeats. */
  @Override
  public void observeAppliedCommand(Command command) {
    if (command.getDrainNode().getDraining()) {
      periodsByServerAndNode.column(command.getDrainNode().getNodeId()).clear();
    } else if (command.getSetNodeHealth().getExcluded()) {
      periodsByServerAndNode.column(command.getSetNodeHealth().getNodeId()).clear();
    }
  }

  @Override
  public void observeCall(FakeNode server, Request request, long arrivalNanos, Response response) {
    if (response.hasBlobHeartbeat()) {
      recordHeartbeat(server.getName(), request.getBlobHeartbeat());
    }
    long responseNanos = world.getCluster().getNanoTime();
    for (BlobPlacement blob : response.getAllocateBlobs().getBlobsList()) {
      if (blob.getReplicasList().stream().map(Replica::getFailureDomain).distinct().count()
          < BlobTable.REPLICA_COUNT) {
        List<BlobConstraint> constraints = request.getAllocateBlobs().getConstraintsList();
        world
            .getCluster()
            .schedule(
                VERDICT_DELAY,
                () ->
                    checkPlacement(
                        server.getName(), blob, constraints, arrivalNanos, responseNanos));
      }
    }
  }

  private void recordHeartbeat(String server, BlobHeartbeatRequest heartbeat) {
    String nodeId = heartbeat.getNode().getNodeId();
    long nowNanos = world.getCluster().getNanoTime();
    HealthyPeriod period = periodsByServerAndNode.get(server, nodeId);
    long startNanos =
        period != null
                && nowNanos - period.endNanos() <= MAX_HEARTBEAT_GAP_NANOS
                // A new leader, or a restarted node, starts with a full inventory.
                && !heartbeat.getFullInventory()
                && heartbeat.getDiskError().isEmpty()
                && heartbeat.getFreeBytes() > heartbeat.getUsedBytes()
                && !isWithdrawn(nodeId)
            ? period.startNanos()
            : nowNanos;
    periodsByServerAndNode.put(server, nodeId, new HealthyPeriod(startNanos, nowNanos));
  }

  private boolean isWithdrawn(String nodeId) {
    NodeHealthRecord health = world.getMetadata().getNodeHealth().get(nodeId);
    return world.getMetadata().isDraining(nodeId) || (health != null && health.getExcluded());
  }

  private void checkPlacement(
      String server,
      BlobPlacement blob,
      List<BlobConstraint> constraints,
      long arrivalNanos,
      long responseNanos) {
    Map<String, Boolean> healthByDomain = new HashMap<>();
    for (BlobNodeRecord node : world.getMetadata().getBlobNodes().values()) {
      String nodeId = node.getNode().getNodeId();
      HealthyPeriod period = periodsByServerAndNode.get(server, nodeId);
      boolean healthy =
          period != null
              && period.startNanos() < arrivalNanos - DETECTION_NANOS
              && period.endNanos() > responseNanos
              && !isWithdrawn(nodeId)
              && constraints.stream()
                  .noneMatch(constraint -> constraint.getFailedNodeIdsList().contains(nodeId));
      healthByDomain.merge(node.getFailureDomain(), healthy, Boolean::logicalAnd);
    }
    healthByDomain.values().removeIf(healthy -> !healthy);
    require(
        healthByDomain.size() < BlobTable.REPLICA_COUNT,
        "blob %d is on %s, although %d domains were healthy",
        blob.getBlobId(),
        blob.getReplicasList().stream().map(Replica::getNodeId).toList(),
        healthByDomain.size());
  }
}
