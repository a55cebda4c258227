package io.epochlog.simulation.invariant;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.ReplaceReplica;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.RepairPriority;
import io.epochlog.rpc.proto.RepairTask;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.World;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Without faults of blob nodes, no replica moves back to a node that it has left. */
public final class ReplicasDoNotOscillate extends Invariant {
  private final SetMultimap<Long, String> formerNodeIds = HashMultimap.create();
  private final Set<Long> movedBlobIds = new HashSet<>();

  /** Creates the invariant. */
  public ReplicasDoNotOscillate(World world) {
    super(world);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    if (!command.hasReplaceReplica()) {
      return;
    }
    ReplaceReplica move = command.getReplaceReplica();
    // The command does nothing if the blob has been deleted since its copy.
    BlobRecord blob = world.getMetadata().getBlobs().findBlob(move.getBlobId());
    if (movedBlobIds.remove(move.getBlobId()) && blob != null && !raisesSpread(blob, move)) {
      require(
          !formerNodeIds.containsEntry(move.getBlobId(), move.getNewNodeId()),
          "blob %d moved from %s back to %s",
          move.getBlobId(),
          move.getOldNodeId(),
          move.getNewNodeId());
      formerNodeIds.put(move.getBlobId(), move.getOldNodeId());
    }
  }

  /** A move that restores a blob's spread is not the balancer's. */
  private boolean raisesSpread(BlobRecord blob, ReplaceReplica move) {
    List<String> nodeIds = blob.getNodeIdsList();
    return countDomains(
            Lists.transform(
                nodeIds, id -> id.equals(move.getOldNodeId()) ? move.getNewNodeId() : id))
        > countDomains(nodeIds);
  }

  private long countDomains(List<String> nodeIds) {
    return world.getMetadata().getBlobNodes().values().stream()
        .filter(node -> nodeIds.contains(node.getNode().getNodeId()))
        .map(BlobNodeRecord::getFailureDomain)
        .distinct()
        .count();
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    for (RepairTask task : response.getBlobHeartbeat().getRepairsList()) {
      if (task.getPriority() == RepairPriority.MOVED_REPLICA) {
        movedBlobIds.add(task.getBlobId());
      } else {
        movedBlobIds.remove(task.getBlobId());
      }
    }
  }
}
