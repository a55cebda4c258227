package io.epochlog.coordinator.blobs;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.blobs.DegradedBlobs.Defect;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.ReplaceReplica;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RepairPriority;
import io.epochlog.rpc.proto.RepairTask;
import io.epochlog.rpc.proto.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Has {@link DegradedBlobs} copied, most urgent first, and runs the moves of the balancer.
 *
 * <p>Only closed blobs are copied, so a checkpoint cannot outgrow a copy. A writer closes a blob
 * that has a failed replica. A copy takes only shared space, and never a node's reserve.
 */
final class BlobRepairer {
  /** An attempt looks at every node, and no checkpoint should wait for many of them. */
  private static final int NODE_VISITS_PER_STEP = 8192;

  private static final int MAX_ATTEMPTS_PER_STEP = 256;

  /** Includes the blobs that need no attempt, such as those with a running copy. */
  private static final int MAX_BLOB_VISITS_PER_STEP = 2048;

  /** A repair that makes no progress gives up its slot for as long as it held it. */
  private static final Duration REPAIR_TIMEOUT = Duration.ofSeconds(30);

  /** A node whose copy has failed is the last choice for this long, or until a copy succeeds. */
  private static final Duration FAILURE_EXPIRY = Duration.ofMinutes(10);

  /** Copies a blob to {@code targetId}, in place of {@code replacedId}, which may be the same. */
  private record Repair(
      long blobId,
      long length,
      String replacedId,
      String targetId,
      RepairPriority priority,
      int minDomainCount,
      long startActiveNanos,
      boolean adoptsCopy) {}

  private final Term term;
  private final BlobTable blobs;
  private final BlobNodeRegistry nodes;
  private final CommandQueue commands;

  private final DegradedBlobs degraded;
  private final SortedMap<Long, Repair> repairs = new TreeMap<>();

  /** Finished copies whose new replica is being recorded. */
  private final Map<Long, Repair> replacements = new HashMap<>();

  private RepairLoad load = new RepairLoad();

  /** Blobs that need a copy for which no node has space. */
  private final Set<Long> blockedBlobIds = new HashSet<>();

  private final Map<Long, Long> abandonedActiveNanos = new HashMap<>();

  /** When a copy last failed on each target. */
  private final Map<String, Long> failureActiveNanos = new HashMap<>();

  BlobRepairer(Term term, BlobNodeRegistry nodes, DegradedBlobs degraded, CommandQueue commands) {
    this.degraded = degraded;
    this.term = term;
    this.nodes = nodes;
    this.commands = commands;
    blobs = term.getState().getBlobs();
  }

  void advanceRepairs() {
    boolean wasBlocked = !blockedBlobIds.isEmpty();
    blockedBlobIds.removeIf(blobId -> !degraded.needsNewReplica(blobId));
    repairs.values().removeIf(this::finishRepair);
    abandonedActiveNanos
        .values()
        .removeIf(activeNanos -> term.hasElapsed(activeNanos, REPAIR_TIMEOUT));
    failureActiveNanos
        .values()
        .removeIf(activeNanos -> term.hasElapsed(activeNanos, FAILURE_EXPIRY));
    load = new RepairLoad();
    repairs.values().forEach(this::countRepair);
    replacements
        .values()
        .forEach(repair -> load.addOutgoingBytes(repair.replacedId(), repair.length()));
    for (Defect defect : Defect.values()) {
      startCopies(defect);
    }
    if (!wasBlocked && !blockedBlobIds.isEmpty()) {
      term.recordEvent(getError());
    }
  }

  /** Returns why blobs that need a copy get none, or an empty string. */
  String getError() {
    return blockedBlobIds.isEmpty()
        ? describeFailingTargets()
        : "disk full: no blob node has space above its reserve for a new replica of %d blobs; add a blob node or let the sinks catch up"
            .formatted(blockedBlobIds.size());
  }

  private String describeFailingTargets() {
    return failureActiveNanos.isEmpty() || degraded.countUnderReplicatedBlobs() == 0
        ? ""
        : "copies have failed on %s; check their disks, and their links to the other blob nodes"
            .formatted(new TreeSet<>(failureActiveNanos.keySet()));
  }

  RepairLoad getLoad() {
    return load;
  }

  boolean isCopying(long blobId) {
    return repairs.containsKey(blobId) || replacements.containsKey(blobId);
  }

  boolean canMoveBlob(BlobRecord blob) {
    return blob.getCommittedLength() > 0
        && canStartRepair(blob)
        && blob.getNodeIdsList().stream()
            .allMatch(nodeId -> nodes.hasCompleteReplica(nodeId, blob));
  }

  /** Starts to move the replica on {@code sourceId}, unless {@code target} cannot take it now. */
  boolean tryStartMove(BlobRecord blob, String sourceId, StorageNode target) {
    boolean accepted =
        hasFreeSlot(target)
            && !hasFailed(target)
            && countDomainsWith(nodes.listDomains(blob, sourceId), target)
                >= nodes.countDomains(blob)
            && isEligible(blob, sourceId, target)
            && hasSpace(target, blob);
    if (accepted) {
      addRepair(
          blob, sourceId, target.nodeId(), RepairPriority.MOVED_REPLICA, nodes.countDomains(blob));
    }
    return accepted;
  }

  /** Returns the copies that a node should make, most urgent first. */
  List<RepairTask> getTasks(String nodeId) {
    List<RepairTask> tasks = new ArrayList<>();
    if (load.countCopies(nodeId) == 0) {
      return tasks;
    }
    for (Repair repair : repairs.values()) {
      BlobRecord blob = repair.targetId().equals(nodeId) ? blobs.findBlob(repair.blobId()) : null;
      if (blob != null
          && !repair.adoptsCopy()
          && nodes.getReportedLength(nodeId, blob.getBlobId()) < blob.getCommittedLength()) {
        tasks.add(
            RepairTask.newBuilder()
                .setBlobId(blob.getBlobId())
                .setLength(blob.getCommittedLength())
                .addAllSources(listSources(blob, nodeId))
                .setPriority(repair.priority())
                .build());
      }
    }
    tasks.sort(Comparator.comparing(RepairTask::getPriority));
    return tasks;
  }

  /** A copy would wait out a read timeout for each source that is down. */
  private List<Replica> listSources(BlobRecord blob, String targetId) {
    List<Replica> sources = new ArrayList<>(nodes.getReplicas(blob));
    sources.removeIf(
        source -> source.getNodeId().equals(targetId) || !nodes.isUp(source.getNodeId()));
    Collections.rotate(sources, Long.hashCode(blob.getBlobId()));
    sources.sort(Comparator.comparing(Replica::getDegraded));
    return sources;
  }

  private boolean canStartRepair(BlobRecord blob) {
    long blobId = blob.getBlobId();
    return blob.getClosed()
        && !isCopying(blobId)
        && !abandonedActiveNanos.containsKey(blobId)
        && blob.getNodeIdsList().stream().anyMatch(nodes::isUp);
  }

  private void startCopies(Defect defect) {
    int attemptCount =
        Math.clamp(NODE_VISITS_PER_STEP / (nodes.getUpNodeCount() + 1), 1, MAX_ATTEMPTS_PER_STEP);
    int visitCount = Math.min(MAX_BLOB_VISITS_PER_STEP, degraded.countBlobs(defect));
    for (; visitCount > 0 && attemptCount > 0; visitCount--) {
      long blobId = degraded.takeNextBlobId(defect);
      if (!isCopying(blobId) && degraded.classifyBlob(blobId) == defect) {
        attemptCount--;
        startCopy(requireNonNull(blobs.findBlob(blobId)), defect);
      }
    }
  }

  private void startCopy(BlobRecord blob, Defect defect) {
    if ((defect == Defect.NO_REPLICA && tryAdoptSurplusReplica(blob)) || !canStartRepair(blob)) {
      return;
    }
    switch (defect) {
      case NO_REPLICA, ONE_REPLICA ->
          startRepair(blob, term.getOptions().blobNodeTimeout(), RepairPriority.LAST_REPLICA);
      case TWO_REPLICAS, DRAINING_REPLICA ->
          startRepair(blob, term.getOptions().repairDelay(), RepairPriority.MISSING_REPLICA);
      case REDUCED_SPREAD -> restoreSpread(blob);
    }
  }

  /**
   * Records a complete replica that a move has left, or that lost commands have made, from which
   * the other replicas are then copied.
   */
  private boolean tryAdoptSurplusReplica(BlobRecord blob) {
    Optional<StorageNode> holder =
        nodes.getUpNodes().stream()
            .filter(
                node ->
                    nodes.canReceiveCopy(node.nodeId(), blob.getBlobId())
                        && nodes.getReportedLength(node.nodeId(), blob.getBlobId())
                            >= blob.getCommittedLength())
            .findFirst();
    if (!blob.getClosed() || holder.isEmpty()) {
      return false;
    }
    Optional<String> replacedId =
        blob.getNodeIdsList().stream()
            .max(
                Comparator.comparingInt(
                    nodeId -> countDomainsWith(nodes.listDomains(blob, nodeId), holder.get())))
            .filter(nodeId -> isLost(nodeId, blob, term.getOptions().blobNodeTimeout()));
    replacedId.ifPresent(
        nodeId ->
            addRepair(
                blob,
                nodeId,
                holder.get().nodeId(),
                RepairPriority.LAST_REPLICA,
                nodes.countDomains(blob)));
    return replacedId.isPresent();
  }

  private boolean isLost(String nodeId, BlobRecord blob, Duration delay) {
    return !nodes.hasCompleteReplica(nodeId, blob)
        && (nodes.hasInventory(nodeId) || nodes.hasSentNoHeartbeatFor(nodeId, delay));
  }

  private void startRepair(BlobRecord blob, Duration delay, RepairPriority priority) {
    blockedBlobIds.remove(blob.getBlobId());
    for (String nodeId : blob.getNodeIdsList()) {
      boolean complete = nodes.hasCompleteReplica(nodeId, blob);
      if (isLost(nodeId, blob, delay) || term.getState().isDraining(nodeId)) {
        // A third replica in a second domain is better than none, but a drain lowers no spread.
        int minDomainCount =
            Math.min(
                nodes.countDomains(blob),
                complete ? BlobTable.REPLICA_COUNT : nodes.getMinDomainCount());
        Optional<String> target = chooseTarget(blob, nodeId, minDomainCount);
        if (target.isPresent()) {
          addRepair(blob, nodeId, target.get(), priority, minDomainCount);
          return;
        }
        if (isBlockedBySpace(blob, nodeId, minDomainCount)) {
          blockedBlobIds.add(blob.getBlobId());
        }
      }
    }
  }

  /** Moves one of the two replicas that share a domain, unless copies of missing ones wait. */
  private void restoreSpread(BlobRecord blob) {
    if (nodes.getTargets().domainCount() < BlobTable.REPLICA_COUNT || load.isRestoringReplicas()) {
      return;
    }
    int domainCount = nodes.countDomains(blob);
    String sourceId =
        blob.getNodeIdsList().stream()
            .filter(nodeId -> nodes.listDomains(blob, nodeId).size() == domainCount)
            .max(Comparator.comparingInt(blobs::countReplicas))
            .orElseThrow();
    chooseTarget(blob, sourceId, domainCount + 1)
        .ifPresent(
            targetId ->
                addRepair(blob, sourceId, targetId, RepairPriority.MOVED_REPLICA, domainCount + 1));
  }

  private void addRepair(
      BlobRecord blob,
      String replacedId,
      String targetId,
      RepairPriority priority,
      int minDomainCount) {
    Repair repair =
        new Repair(
            blob.getBlobId(),
            blob.getCommittedLength(),
            replacedId,
            targetId,
            priority,
            minDomainCount,
            term.getActiveNanos(),
            nodes.getReportedLength(targetId, blob.getBlobId()) >= blob.getCommittedLength());
    repairs.put(blob.getBlobId(), repair);
    countRepair(repair);
  }

  private void countRepair(Repair repair) {
    load.addCopy(repair.targetId(), repair.length(), repair.priority());
    load.addOutgoingBytes(repair.replacedId(), repair.length());
  }

  private boolean isBlockedBySpace(BlobRecord blob, String replacedId, int minDomainCount) {
    List<StorageNode> eligible =
        listEligibleNodes(nodes.getUpNodes(), blob, replacedId, minDomainCount);
    return !eligible.isEmpty()
        && eligible.stream()
            .allMatch(node -> nodes.reportsFullDisk(node) || !mayHaveSpace(node, blob));
  }

  private List<StorageNode> listEligibleNodes(
      List<StorageNode> candidates, BlobRecord blob, String replacedId, int minDomainCount) {
    Set<String> keptDomains = nodes.listDomains(blob, replacedId);
    return candidates.stream()
        .filter(node -> countDomainsWith(keptDomains, node) >= minDomainCount)
        .filter(node -> isEligible(blob, replacedId, node) && nodes.hasWorkingDisk(node))
        .toList();
  }

  private boolean isEligible(BlobRecord blob, String replacedId, StorageNode target) {
    return (target.nodeId().equals(replacedId) || !blob.getNodeIdsList().contains(target.nodeId()))
        && nodes.canReceiveCopy(target.nodeId(), blob.getBlobId())
        && !(term.getState().isDraining(target.nodeId())
            && nodes.hasCompleteReplica(replacedId, blob));
  }

  private static int countDomainsWith(Set<String> keptDomains, StorageNode target) {
    return keptDomains.size() + (keptDomains.contains(target.failureDomain()) ? 0 : 1);
  }

  private boolean hasFreeSlot(StorageNode node) {
    return load.hasFreeSlot(node.nodeId(), hasFailed(node));
  }

  private boolean hasFailed(StorageNode node) {
    return failureActiveNanos.containsKey(node.nodeId());
  }

  /** A node with running copies is not judged, because its free space may count them twice. */
  private boolean mayHaveSpace(StorageNode node, BlobRecord blob) {
    return load.countCopies(node.nodeId()) > 0 || hasSpace(node, blob);
  }

  private boolean hasSpace(StorageNode node, BlobRecord blob) {
    long length = blob.getCommittedLength();
    return node.getFreeSharedBytes() - load.getIncomingBytes(node.nodeId()) >= length
        || nodes.getReportedLength(node.nodeId(), blob.getBlobId()) >= length;
  }

  /**
   * Waits for a busy node in a third domain, if there is one, and for a busy node without a failed
   * copy. Prefers the oldest failure, then the node that holds most of the blob already, then the
   * replaced node, then free space.
   */
  private Optional<String> chooseTarget(BlobRecord blob, String replacedId, int minDomainCount) {
    PlacementTargets targets = nodes.getTargets();
    List<StorageNode> widest =
        listEligibleNodes(
            targets.nodes(), blob, replacedId, Math.max(minDomainCount, targets.domainCount()));
    List<StorageNode> eligible =
        widest.stream().anyMatch(node -> mayHaveSpace(node, blob) && !hasFailed(node))
            ? widest
            : listEligibleNodes(targets.nodes(), blob, replacedId, minDomainCount);
    boolean hasWorkingNode =
        eligible.stream().anyMatch(node -> mayHaveSpace(node, blob) && !hasFailed(node));
    return eligible.stream()
        .filter(node -> hasFreeSlot(node) && hasSpace(node, blob))
        .filter(node -> !hasWorkingNode || !hasFailed(node))
        .max(
            Comparator.<StorageNode>comparingLong(
                    node -> -failureActiveNanos.getOrDefault(node.nodeId(), 0L))
                .thenComparingLong(node -> nodes.getReportedLength(node.nodeId(), blob.getBlobId()))
                .thenComparing(node -> node.nodeId().equals(replacedId))
                .thenComparingLong(
                    node -> node.freeBytes() / (1 + load.countCopies(node.nodeId()))))
        .map(StorageNode::nodeId);
  }

  private boolean hasReplicaReturned(Repair repair, BlobRecord blob) {
    return repair.priority() != RepairPriority.MOVED_REPLICA
        && !term.getState().isDraining(repair.replacedId())
        && nodes.hasCompleteReplica(repair.replacedId(), blob);
  }

  /** Returns whether {@code repair} is over, and records its new replica if it succeeded. */
  private boolean finishRepair(Repair repair) {
    BlobRecord blob = blobs.findBlob(repair.blobId());
    if (blob == null || !nodes.isUp(repair.targetId()) || hasReplicaReturned(repair, blob)) {
      return true;
    }
    boolean isCopied =
        nodes.getReportedLength(repair.targetId(), repair.blobId()) >= blob.getCommittedLength();
    if (repair.adoptsCopy() && !isCopied) {
      // The target was chosen for a copy that has proved damaged, and may have no space for
      // another.
      return true;
    }
    if (isCopied) {
      failureActiveNanos.remove(repair.targetId());
      if (!repair.targetId().equals(repair.replacedId())) {
        replacements.put(repair.blobId(), repair);
        submitReplacement(repair);
      }
      return true;
    }
    return tryAbandonRepair(repair, blob);
  }

  /**
   * Repeats the command until its outcome is known. The copy would otherwise count as surplus, and
   * could be deleted after an earlier attempt has committed.
   */
  private void submitReplacement(Repair repair) {
    ReplaceReplica.Builder replace =
        ReplaceReplica.newBuilder()
            .setBlobId(repair.blobId())
            .setOldNodeId(repair.replacedId())
            .setNewNodeId(repair.targetId());
    commands
        .deferCommand(Command.newBuilder().setReplaceReplica(replace))
        .whenComplete(
            (_, failure) -> {
              if (failure != null
                  && RpcException.convertFailure(failure).getCode() == ErrorCode.NOT_LEADER
                  && !term.isStopped()) {
                submitReplacement(repair);
                return;
              }
              replacements.remove(repair.blobId());
              nodes.classifyReplicas(List.of(repair.blobId()));
              degraded.classifyBlob(repair.blobId());
            });
  }

  /**
   * A failed copy moves to another target at once, and so do the copies that are queued behind it.
   * Without one, its node retries for a while.
   */
  private boolean tryAbandonRepair(Repair repair, BlobRecord blob) {
    String targetId = repair.targetId();
    boolean diskFull = nodes.hasRefusedCopy(targetId, repair.blobId());
    boolean timedOut =
        term.hasElapsed(repair.startActiveNanos(), REPAIR_TIMEOUT)
            && nodes.isCopyStuck(targetId, repair.blobId(), REPAIR_TIMEOUT);
    boolean hasCopyFailed = timedOut || nodes.hasFailedCopy(targetId, repair.blobId());
    if (!diskFull && hasCopyFailed) {
      if (failureActiveNanos.put(targetId, term.getActiveNanos()) == null) {
        term.recordEvent(
            "blob %d: the repair on %s has failed, so other nodes are preferred"
                .formatted(repair.blobId(), targetId));
      }
    }
    if (!diskFull
        && failureActiveNanos.getOrDefault(targetId, 0L) > repair.startActiveNanos()
        && chooseTarget(blob, repair.replacedId(), repair.minDomainCount())
            .filter(otherId -> !otherId.equals(targetId))
            .filter(otherId -> !nodes.hasFailedCopy(otherId, repair.blobId()))
            .filter(otherId -> hasCopyFailed || !failureActiveNanos.containsKey(otherId))
            .isPresent()) {
      return true;
    }
    if (diskFull || timedOut) {
      abandonedActiveNanos.put(repair.blobId(), term.getActiveNanos());
      term.recordEvent(
          "blob "
              + repair.blobId()
              + ": the repair on "
              + repair.targetId()
              + (diskFull ? " found the disk full" : " timed out")
              + " and will be retried");
      return true;
    }
    return false;
  }
}
