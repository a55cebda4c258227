package io.epochlog.coordinator.blobs;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.ReplaceReplica;
import io.epochlog.coordinator.state.BlobTable;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.RepairTask;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds blobs with missing replicas and has them copied, fewest copies first. It sweeps a bounded
 * number of blobs at each step, so its work does not grow with the backlog.
 *
 * <p>Only closed blobs are copied, so a checkpoint cannot outgrow a copy. A writer closes a blob
 * that has a failed replica.
 */
final class BlobRepairer {
  private static final int BLOBS_PER_SWEEP = 5_000;
  private static final int MAX_REPAIRS_PER_NODE = 4;

  /** A repair that makes no progress gives up its slot for as long as it held it. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(30);

  private static final long MIN_REPAIR_BYTES_PER_SECOND = 2L << 20;

  /** Copies a blob to {@code targetId}, in place of {@code replacedId}, which may be the same. */
  private record Repair(long blobId, String replacedId, String targetId, long startActiveNanos) {}

  private final Term term;
  private final BlobTable blobs;
  private final BlobNodeRegistry nodes;
  private final CommandQueue commands;

  /** By the number of complete replicas; the last set has those with one on a draining node. */
  private final List<SortedSet<Long>> degradedBlobIds =
      Stream.<SortedSet<Long>>generate(TreeSet::new).limit(BlobTable.REPLICA_COUNT + 1).toList();

  private final SortedMap<Long, Repair> repairs = new TreeMap<>();
  private final Set<Long> replacingBlobIds = new HashSet<>();
  private final Map<Long, Long> abandonedActiveNanos = new HashMap<>();
  private long lastSweptBlobId;

  BlobRepairer(Term term, BlobNodeRegistry nodes, CommandQueue commands) {
    this.term = term;
    this.nodes = nodes;
    this.commands = commands;
    blobs = term.getState().getBlobs();
  }

  void advanceRepairs() {
    sweepBlobs();
    repairs.values().removeIf(this::finishRepair);
    abandonedActiveNanos
        .values()
        .removeIf(activeNanos -> term.hasElapsed(activeNanos, REPAIR_TIMEOUT));
    Multiset<String> repairCounts =
        HashMultiset.create(Lists.transform(List.copyOf(repairs.values()), Repair::targetId));
    for (long blobId :
        ImmutableList.copyOf(Iterables.limit(Iterables.concat(degradedBlobIds), BLOBS_PER_SWEEP))) {
      BlobRecord blob = classifyBlob(blobId);
      boolean hasFreeSlot =
          repairs.size() < MAX_REPAIRS_PER_NODE * nodes.getPlaceableNodes().size();
      if (blob != null && hasFreeSlot && canStartRepair(blob)) {
        startRepair(blob, repairCounts);
      }
    }
  }

  List<RepairTask> getTasks(String nodeId) {
    List<RepairTask> tasks = new ArrayList<>();
    for (Repair repair : repairs.values()) {
      BlobRecord blob = repair.targetId().equals(nodeId) ? blobs.findBlob(repair.blobId()) : null;
      if (blob != null
          && nodes.getReportedLength(nodeId, blob.getBlobId()) < blob.getCommittedLength()) {
        tasks.add(
            RepairTask.newBuilder()
                .setBlobId(blob.getBlobId())
                .setLength(blob.getCommittedLength())
                .addAllSources(
                    nodes.getReplicas(blob).stream()
                        .filter(source -> !source.getNodeId().equals(nodeId))
                        // A copy would wait out a read timeout for each source that is down.
                        .filter(source -> nodes.isUp(source.getNodeId()))
                        .toList())
                .build());
      }
    }
    return tasks;
  }

  int countUnderReplicatedBlobs() {
    return degradedBlobIds.stream().limit(BlobTable.REPLICA_COUNT).mapToInt(Set::size).sum();
  }

  int countUnavailableBlobs() {
    return degradedBlobIds.getFirst().size();
  }

  private void sweepBlobs() {
    int sweptCount = 0;
    for (BlobRecord blob : Iterables.limit(blobs.getBlobsAfter(lastSweptBlobId), BLOBS_PER_SWEEP)) {
      classifyBlob(blob.getBlobId());
      lastSweptBlobId = blob.getBlobId();
      sweptCount++;
    }
    if (sweptCount < BLOBS_PER_SWEEP) {
      lastSweptBlobId = 0;
    }
  }

  /** Files a blob under its number of complete replicas, and returns it if it needs a repair. */
  private @Nullable BlobRecord classifyBlob(long blobId) {
    degradedBlobIds.forEach(blobIds -> blobIds.remove(blobId));
    BlobRecord blob = blobs.findBlob(blobId);
    if (blob == null || blob.getCommittedLength() == 0) {
      return null;
    }
    int completeCount = 0;
    boolean draining = false;
    for (String nodeId : blob.getNodeIdsList()) {
      completeCount += nodes.hasCompleteReplica(nodeId, blob) ? 1 : 0;
      draining |= term.getState().isDraining(nodeId);
    }
    if (completeCount == BlobTable.REPLICA_COUNT && !draining) {
      return null;
    }
    degradedBlobIds.get(completeCount).add(blobId);
    return blob;
  }

  private boolean canStartRepair(BlobRecord blob) {
    long blobId = blob.getBlobId();
    return blob.getClosed()
        && !repairs.containsKey(blobId)
        && !replacingBlobIds.contains(blobId)
        && !abandonedActiveNanos.containsKey(blobId)
        && blob.getNodeIdsList().stream().anyMatch(nodes::isUp);
  }

  private void startRepair(BlobRecord blob, Multiset<String> repairCounts) {
    boolean isLastCopy =
        blob.getNodeIdsList().stream()
                .filter(nodeId -> nodes.hasCompleteReplica(nodeId, blob))
                .count()
            <= 1;
    Duration delay =
        isLastCopy ? term.getOptions().blobNodeTimeout() : term.getOptions().repairDelay();
    for (String nodeId : blob.getNodeIdsList()) {
      boolean damaged = nodes.hasInventory(nodeId) && !nodes.hasCompleteReplica(nodeId, blob);
      if (damaged || nodes.hasBeenSilentFor(nodeId, delay) || term.getState().isDraining(nodeId)) {
        Optional<String> target = chooseTarget(blob, nodeId, repairCounts);
        if (target.isPresent()) {
          repairs.put(
              blob.getBlobId(),
              new Repair(blob.getBlobId(), nodeId, target.get(), term.getActiveNanos()));
          repairCounts.add(target.get());
          return;
        }
      }
    }
  }

  /**
   * Prefers the node that holds most of the blob already, then the replaced node, then free space.
   */
  private Optional<String> chooseTarget(
      BlobRecord blob, String replacedId, Multiset<String> repairCounts) {
    List<String> keptNodeIds =
        blob.getNodeIdsList().stream().filter(nodeId -> !nodeId.equals(replacedId)).toList();
    List<String> keptDomains =
        keptNodeIds.stream()
            .map(
                nodeId ->
                    requireNonNull(term.getState().getBlobNodes().get(nodeId)).getFailureDomain())
            .toList();
    boolean replacedIsComplete = nodes.hasCompleteReplica(replacedId, blob);
    return nodes.getPlaceableNodes().stream()
        .filter(
            node ->
                repairCounts.count(node.nodeId()) < MAX_REPAIRS_PER_NODE
                    && nodes.hasInventory(node.nodeId()))
        .filter(
            node ->
                !keptNodeIds.contains(node.nodeId()) && !keptDomains.contains(node.failureDomain()))
        .filter(node -> !(replacedIsComplete && term.getState().isDraining(node.nodeId())))
        .filter(
            node ->
                node.freeBytes() >= blob.getCommittedLength()
                    || nodes.getReportedLength(node.nodeId(), blob.getBlobId())
                        >= blob.getCommittedLength())
        .max(
            Comparator.<StorageNode>comparingLong(
                    node -> nodes.getReportedLength(node.nodeId(), blob.getBlobId()))
                .thenComparing(node -> node.nodeId().equals(replacedId))
                .thenComparingLong(
                    node -> node.freeBytes() / (1 + repairCounts.count(node.nodeId()))))
        .map(StorageNode::nodeId);
  }

  /** Returns whether {@code repair} is over, and records its new replica if it succeeded. */
  private boolean finishRepair(Repair repair) {
    BlobRecord blob = blobs.findBlob(repair.blobId());
    if (blob == null || !nodes.isUp(repair.targetId())) {
      return true;
    }
    if (nodes.getReportedLength(repair.targetId(), repair.blobId()) >= blob.getCommittedLength()) {
      if (!repair.targetId().equals(repair.replacedId())) {
        replacingBlobIds.add(repair.blobId());
        ReplaceReplica.Builder replace =
            ReplaceReplica.newBuilder()
                .setBlobId(repair.blobId())
                .setOldNodeId(repair.replacedId())
                .setNewNodeId(repair.targetId());
        commands
            .deferCommand(Command.newBuilder().setReplaceReplica(replace))
            .whenComplete((_, _) -> replacingBlobIds.remove(repair.blobId()));
      }
      return true;
    }
    if (term.hasElapsed(
        repair.startActiveNanos(),
        REPAIR_TIMEOUT.plusSeconds(blob.getCommittedLength() / MIN_REPAIR_BYTES_PER_SECOND))) {
      abandonedActiveNanos.put(repair.blobId(), term.getActiveNanos());
      term.recordEvent(
          "blob "
              + repair.blobId()
              + ": the repair on "
              + repair.targetId()
              + " timed out and will be retried");
      return true;
    }
    return false;
  }
}
