package io.epochlog.coordinator.blobs;

import static io.epochlog.coordinator.state.Refusals.require;
import static java.util.Objects.requireNonNull;

import com.google.common.math.LongMath;
import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.BlobTable;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.rpc.proto.BlobExtent;
import io.epochlog.rpc.proto.BlobHeartbeatRequest;
import io.epochlog.rpc.proto.BlobHeartbeatResponse;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.Replica;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Which blob nodes are alive, what they hold and how much room they have. */
public final class BlobNodeRegistry {
  /** After this long, a node's heartbeats are expected to show a committed length. */
  private static final Duration MAX_INVENTORY_LAG = Duration.ofSeconds(5);

  private final Term term;
  private final CommandQueue commands;
  private final NavigableMap<String, BlobNodeSession> sessions = new TreeMap<>();
  private final Set<String> upNodeIds = new HashSet<>();
  private final Set<String> registeringNodeIds = new HashSet<>();
  private final LinkedHashMap<Long, Long> growthActiveNanos = new LinkedHashMap<>();
  private List<StorageNode> placeableNodes = List.of();
  private List<String> unusableNodeIds = List.of();
  private long availableBytesPerLog;
  private String metadataError = "";

  /** Creates a registry that has heard from no node. */
  public BlobNodeRegistry(Term term) {
    this.term = term;
    commands = new CommandQueue(term);
  }

  /** Records a heartbeat, and returns the reply without its repair tasks. */
  BlobHeartbeatResponse.Builder recordHeartbeat(BlobHeartbeatRequest heartbeat) {
    ClusterState state = term.getState();
    String nodeId = heartbeat.getNode().getNodeId();
    require(
        !state.getMetadataId().isEmpty(),
        ErrorCode.UNAVAILABLE,
        "the coordinator is initializing its metadata");
    BlobHeartbeatResponse.Builder response =
        BlobHeartbeatResponse.newBuilder().setMetadataId(state.getMetadataId());
    if (!heartbeat.getMetadataId().isEmpty()
        && !heartbeat.getMetadataId().equals(state.getMetadataId())) {
      recordMetadataError(
          nodeId
              + " holds blobs of metadata "
              + heartbeat.getMetadataId()
              + ", not "
              + state.getMetadataId());
      return response;
    }
    BlobNodeSession session = sessions.get(nodeId);
    if (session == null
        || session.getLastHeartbeat().getIncarnation() != heartbeat.getIncarnation()) {
      session = new BlobNodeSession(heartbeat, term.getActiveNanos());
      sessions.put(nodeId, session);
    }
    if (session.recordHeartbeat(heartbeat, term.getActiveNanos(), state.getBlobs())) {
      registerNode(heartbeat);
    }
    if (!state.getBlobs().isAllocated(session.getHighestBlobId())) {
      recordMetadataError(
          nodeId
              + " holds blob "
              + session.getHighestBlobId()
              + ", which is newer than the metadata");
    }
    if (metadataError.isEmpty()) {
      response.addAllDeleteBlobIds(session.getDeletions());
    }
    return response.setSendFullInventory(!session.hasInventory());
  }

  /** Marks silent nodes as down and recomputes where blobs may go. */
  void updateNodes() {
    List<StorageNode> writable = new ArrayList<>();
    sessions.forEach(
        (nodeId, session) -> {
          BlobHeartbeatRequest heartbeat = session.getLastHeartbeat();
          boolean up =
              term.getState().getBlobNodes().containsKey(nodeId)
                  && !term.hasElapsed(
                      session.getLastHeartbeatActiveNanos(), term.getOptions().blobNodeTimeout());
          if (up ? upNodeIds.add(nodeId) : upNodeIds.remove(nodeId)) {
            term.recordEvent(nodeId + (up ? " is up" : " is down"));
          }
          if (up
              && heartbeat.getDiskError().isEmpty()
              && heartbeat.getFreeBytes() > 0
              && metadataError.isEmpty()) {
            writable.add(
                new StorageNode(
                    nodeId,
                    heartbeat.getFailureDomain(),
                    heartbeat.getFreeBytes(),
                    session.getReserveBytes()));
          }
        });
    List<StorageNode> preferred =
        writable.stream()
            .filter(
                node ->
                    !term.getState().isDraining(node.nodeId())
                        && node.freeBytes() > node.reserveBytes() / 2)
            .toList();
    // Rows that already have credit must still be saved, so the reserve is used as a last resort.
    placeableNodes = hasEnoughDomains(preferred) ? preferred : writable;
    Set<String> placeableIds =
        placeableNodes.stream().map(StorageNode::nodeId).collect(Collectors.toSet());
    boolean allHadTimeToReport = term.hasElapsed(0, term.getOptions().blobNodeTimeout());
    unusableNodeIds =
        term.getState().getBlobNodes().keySet().stream()
            .filter(
                nodeId ->
                    !placeableIds.contains(nodeId)
                        && (allHadTimeToReport || sessions.containsKey(nodeId)))
            .toList();
    long writingLogCount =
        term.getState().getLogs().stream().filter(log -> !log.hasInputEnded()).count();
    availableBytesPerLog = computeAvailableBytes(placeableNodes) / Math.max(1, writingLogCount);
    while (!growthActiveNanos.isEmpty()
        && term.hasElapsed(growthActiveNanos.firstEntry().getValue(), MAX_INVENTORY_LAG)) {
      growthActiveNanos.pollFirstEntry();
    }
  }

  /** Notes that all replicas of these blobs have just acknowledged more bytes. */
  public void recordGrowth(List<BlobExtent> extents) {
    extents.forEach(extent -> growthActiveNanos.putLast(extent.getBlobId(), term.getActiveNanos()));
  }

  /**
   * Returns whether {@code nodeId} is the only registered node without a heartbeat in this term.
   */
  public boolean isLastUnknownNode(String nodeId) {
    return !sessions.containsKey(nodeId)
        && sessions.size() + 1 == term.getState().getBlobNodes().size();
  }

  /** Returns whether nodes in enough failure domains can take a new blob. */
  public boolean canPlaceBlobs() {
    return hasEnoughDomains(placeableNodes);
  }

  /** Returns why no blob can be placed, or an empty string if one can. */
  public String getPlacementError() {
    if (!metadataError.isEmpty() || canPlaceBlobs()) {
      return metadataError;
    }
    return "blob nodes in "
        + BlobTable.REPLICA_COUNT
        + " failure domains are needed, but only "
        + placeableNodes.stream().map(StorageNode::nodeId).toList()
        + " are up and have free space";
  }

  /** Returns the nodes to which writers should stop appending. */
  public List<String> getUnusableNodeIds() {
    return unusableNodeIds;
  }

  /** Returns the stored bytes, for one replica, that the disks have room for in each log. */
  public long getAvailableBytesPerLog() {
    return availableBytesPerLog;
  }

  public int getUpNodeCount() {
    return upNodeIds.size();
  }

  /** Returns the longest time that a tail read has recently waited on any node. */
  public Duration getMaxTailReadWait() {
    return Duration.ofMillis(
        upNodeIds.stream()
            .map(sessions::get)
            .mapToLong(session -> session.getLastHeartbeat().getMaxTailReadWaitMs())
            .max()
            .orElse(0));
  }

  /** Returns the replicas of {@code blob}, with the complete ones first. */
  public List<Replica> getReplicas(BlobRecord blob) {
    return blob.getNodeIdsList().stream()
        .sorted(Comparator.comparing(nodeId -> !hasCompleteReplica(nodeId, blob)))
        .map(this::getReplica)
        .toList();
  }

  Replica getReplica(String nodeId) {
    return requireNonNull(term.getState().getBlobNodes().get(nodeId)).getNode();
  }

  List<StorageNode> getPlaceableNodes() {
    return placeableNodes;
  }

  /** Returns whether a blob node named {@code nodeId} is up. */
  public boolean isUp(String nodeId) {
    return upNodeIds.contains(nodeId);
  }

  /** Returns whether a node is up and its replicas are known. */
  boolean hasInventory(String nodeId) {
    return isUp(nodeId) && requireNonNull(sessions.get(nodeId)).hasInventory();
  }

  boolean hasBeenSilentFor(String nodeId, Duration duration) {
    BlobNodeSession session = sessions.get(nodeId);
    return term.hasElapsed(session == null ? 0 : session.getLastHeartbeatActiveNanos(), duration);
  }

  /** Returns the length that a node has reported for its replica, or 0 if the node is down. */
  long getReportedLength(String nodeId, long blobId) {
    return isUp(nodeId) ? requireNonNull(sessions.get(nodeId)).getLength(blobId) : 0;
  }

  /** A replica that acknowledged the last append counts until a later heartbeat contradicts it. */
  boolean hasCompleteReplica(String nodeId, BlobRecord blob) {
    if (getReportedLength(nodeId, blob.getBlobId()) >= blob.getCommittedLength()) {
      return true;
    }
    Long grownActiveNanos = growthActiveNanos.get(blob.getBlobId());
    return grownActiveNanos != null
        && isUp(nodeId)
        && requireNonNull(sessions.get(nodeId)).getInventoryActiveNanos() <= grownActiveNanos;
  }

  void recordDeletions(List<Long> blobIds) {
    sessions
        .values()
        .forEach(
            session ->
                blobIds.forEach(
                    blobId -> session.recordDeletion(blobId, term.getState().getBlobs())));
  }

  /** Finds the replicas of blobs that were deleted with their log. */
  public void findDeletions() {
    sessions.values().forEach(session -> session.findDeletions(term.getState().getBlobs()));
  }

  /** Describes each registered node. */
  public List<NodeStatus.Builder> describeNodes() {
    List<NodeStatus.Builder> statuses = new ArrayList<>();
    term.getState()
        .getBlobNodes()
        .forEach(
            (nodeId, node) -> {
              NodeStatus.Builder status =
                  NodeStatus.newBuilder()
                      .setId(nodeId)
                      .setRole("blob")
                      .setState(isUp(nodeId) ? "up" : "down");
              BlobNodeSession session = sessions.get(nodeId);
              if (session != null) {
                BlobHeartbeatRequest heartbeat = session.getLastHeartbeat();
                status
                    .setFreeBytes(heartbeat.getFreeBytes())
                    .setUsedBytes(heartbeat.getUsedBytes())
                    .setCounters(heartbeat.getCounters())
                    .setError(heartbeat.getDiskError());
              }
              statuses.add(
                  status
                      .setFailureDomain(node.getFailureDomain())
                      .setAddress(node.getNode().getAddress()));
            });
    return statuses;
  }

  private void registerNode(BlobHeartbeatRequest heartbeat) {
    String nodeId = heartbeat.getNode().getNodeId();
    BlobNodeRecord node =
        BlobNodeRecord.newBuilder()
            .setNode(heartbeat.getNode())
            .setFailureDomain(heartbeat.getFailureDomain())
            .setDiskId(heartbeat.getDiskId())
            .build();
    BlobNodeRecord stored = term.getState().getBlobNodes().get(nodeId);
    if (!node.equals(stored) && registeringNodeIds.add(nodeId)) {
      if (stored != null && !stored.getDiskId().equals(node.getDiskId())) {
        term.recordEvent(nodeId + " has a new disk; its replicas will be repaired");
      }
      commands
          .submitCommand(Command.newBuilder().setRegisterBlobNode(node))
          .whenComplete((_, _) -> registeringNodeIds.remove(nodeId));
    }
  }

  /**
   * Metadata that is older than the disks would reuse blob ids, so nothing is placed or deleted.
   */
  private void recordMetadataError(String cause) {
    if (metadataError.isEmpty()) {
      metadataError =
          cause
              + "; restore the coordinators' data directories, or stop that node and empty its data directory, then restart the leader";
      term.recordEvent(metadataError);
    }
  }

  private static boolean hasEnoughDomains(List<StorageNode> nodes) {
    return nodes.stream().map(StorageNode::failureDomain).distinct().count()
        >= BlobTable.REPLICA_COUNT;
  }

  /** No domain holds two replicas of a blob, so the largest domains cannot always be filled. */
  private static long computeAvailableBytes(List<StorageNode> nodes) {
    Map<String, Long> freeByDomain = new HashMap<>();
    nodes.forEach(
        node ->
            freeByDomain.merge(
                node.failureDomain(),
                Math.max(0, node.freeBytes() - node.reserveBytes()),
                LongMath::saturatedAdd));
    List<Long> largestFirst =
        freeByDomain.values().stream().sorted(Comparator.reverseOrder()).toList();
    long available = Long.MAX_VALUE;
    for (int skipped = 0; skipped < BlobTable.REPLICA_COUNT; skipped++) {
      long remaining = largestFirst.stream().skip(skipped).reduce(0L, LongMath::saturatedAdd);
      available = Math.min(available, remaining / (BlobTable.REPLICA_COUNT - skipped));
    }
    return available;
  }
}
