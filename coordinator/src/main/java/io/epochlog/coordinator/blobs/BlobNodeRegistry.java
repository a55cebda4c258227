package io.epochlog.coordinator.blobs;

import static io.epochlog.coordinator.state.Refusals.require;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.epochlog.coordinator.health.NodeHealth;
import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.ClusterState;
import io.epochlog.coordinator.state.blob.BlobTable;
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
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** What the blob nodes hold and how much room they have. {@link NodeHealth} says which work. */
public final class BlobNodeRegistry {
  /** After this long, a node's heartbeats are expected to show a committed length. */
  static final Duration MAX_INVENTORY_LAG = Duration.ofSeconds(5);

  /** Exceeds the longest interval between heartbeats. A new leader lowers no spread before. */
  private static final Duration MAX_HEARTBEAT_GAP = Duration.ofMillis(700);

  private final Term term;
  private final BlobNodeEvidence evidence;
  private final MetadataLossDetector guard;
  private final CommandQueue commands;
  private final NavigableMap<String, BlobNodeSession> sessions = new TreeMap<>();
  private final Set<String> upNodeIds = new HashSet<>();
  private final Set<String> registeringNodeIds = new HashSet<>();
  private final RecentGrowth growth;
  private final Multiset<String> domainSizes = TreeMultiset.create();
  private PlacementTargets targets = PlacementTargets.NONE;
  private List<String> unusableNodeIds = List.of();
  private List<StorageNode> upNodes = List.of();
  private DiskSpace space = new DiskSpace(0, 0, 0, 0, 0, 0, 0);
  private boolean spaceKnown;
  private boolean allowsReducedSpread;

  /** Creates a registry that has heard from no node. */
  BlobNodeRegistry(Term term, BlobNodeEvidence evidence, MetadataLossDetector guard) {
    this.guard = guard;
    this.evidence = evidence;
    this.term = term;
    commands = new CommandQueue(term);
    growth = new RecentGrowth(term);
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
    if (!guard.checkMetadataId(heartbeat)) {
      return response;
    }
    BlobNodeSession session = sessions.get(nodeId);
    if (session == null
        || session.getLastHeartbeat().getIncarnation() != heartbeat.getIncarnation()) {
      session = createSession(heartbeat, term.getActiveNanos());
      sessions.put(nodeId, session);
      evidence.recordRestart(nodeId);
    }
    term.getHealth().recordHeartbeat(nodeId);
    if (session.recordHeartbeat(heartbeat, term.getActiveNanos(), state.getBlobs())) {
      registerNode(heartbeat);
      term.getHealth().recordDiskTime(nodeId, Duration.ofNanos(heartbeat.getDiskMicros() * 1_000));
    }
    guard.checkDisk(nodeId, session.getHighestBlobId(), heartbeat.getCheckpointWatermark());
    guard
        .findWatermark(heartbeat.getCheckpointWatermark())
        .ifPresent(response::setCheckpointWatermark);
    if (!guard.hasError()) {
      // An unchecked node may show that these bytes belong to lost checkpoints.
      if (guard.canSaveCheckpoints()) {
        response.addAllDeleteBlobIds(session.getDeletions());
        response.addAllTruncations(session.getTruncations());
      }
      session.offerFirstNewBlobId().ifPresent(response::setFirstNewBlobId);
    }
    return response
        .setSendFullInventory(
            !session.hasInventory() && !(session.canDeferInventory() && term.isTakingOver()))
        .setInventoryToken(session.getToken().getValue());
  }

  /**
   * Records a node's answer to a writer's ping, in place of its overdue heartbeat. It must come
   * from the known disk and process, because the replicas that it acknowledges count as complete.
   */
  void recordRelayedStatus(BlobHeartbeatRequest status) {
    String nodeId = status.getNode().getNodeId();
    BlobNodeRecord stored = term.getState().getBlobNodes().get(nodeId);
    if (stored == null
        || !stored.getDiskId().equals(status.getDiskId())
        || !isHeartbeatOverdue(nodeId)
        || !status.getReplicasList().stream()
            .allMatch(newest -> term.getState().getBlobs().isAllocated(newest.getBlobId()))) {
      return;
    }
    BlobNodeSession session = sessions.computeIfAbsent(nodeId, _ -> createSession(status, 0));
    if (session.getLastHeartbeat().getIncarnation() == status.getIncarnation()) {
      session.recordRelayedStatus(status);
      guard.checkDisk(nodeId, status.getHighestBlobId(), status.getCheckpointWatermark());
      term.getHealth().recordHeartbeat(nodeId);
    }
  }

  private BlobNodeSession createSession(BlobHeartbeatRequest first, long activeNanos) {
    return new BlobNodeSession(
        first, activeNanos, new InventoryToken(term), term.getState().getBlobs());
  }

  @Nullable BlobNodeSession findSession(String nodeId) {
    return sessions.get(nodeId);
  }

  boolean isHeartbeatOverdue(String nodeId) {
    return hasSentNoHeartbeatFor(nodeId, MAX_HEARTBEAT_GAP);
  }

  /** Unlike {@link #hasBeenSilentFor}, does not count the statuses that writers relay. */
  boolean hasSentNoHeartbeatFor(String nodeId, Duration duration) {
    BlobNodeSession session = sessions.get(nodeId);
    return term.hasElapsed(session == null ? 0 : session.getLastHeartbeatActiveNanos(), duration);
  }

  /** Returns whether a node is up only by the account of writers, so that it gets no commands. */
  private boolean isRelayed(String nodeId) {
    return isUp(nodeId) && getSession(nodeId).isRelayed();
  }

  /** Marks silent nodes as down and recomputes where blobs may go. */
  void updateNodes() {
    Map<String, Long> unreportedBytes = growth.sumUnreportedBytes(this);
    List<StorageNode> known = new ArrayList<>();
    sessions.forEach(
        (nodeId, session) -> {
          boolean up =
              term.getState().getBlobNodes().containsKey(nodeId)
                  && !hasBeenSilentFor(nodeId, term.getOptions().blobNodeTimeout());
          if (up ? upNodeIds.add(nodeId) : upNodeIds.remove(nodeId)) {
            if (!up || term.hasElapsed(0, term.getOptions().blobNodeTimeout())) {
              term.recordEvent(nodeId + (up ? " is up" : " is down"));
            }
            if (up) {
              evidence.recordReturn(nodeId);
            } else {
              evidence.recordOutage(nodeId);
            }
          }
          if (term.getState().getBlobNodes().containsKey(nodeId)) {
            known.add(session.describeSpace(unreportedBytes.getOrDefault(nodeId, 0L)));
          }
        });
    upNodes = known.stream().filter(node -> isUp(node.nodeId())).toList();
    List<StorageNode> working = upNodes.stream().filter(this::hasWorkingDisk).toList();
    domainSizes.clear();
    term.getState()
        .getBlobNodes()
        .values()
        .forEach(node -> domainSizes.add(node.getFailureDomain()));
    allowsReducedSpread = term.hasElapsed(0, MAX_HEARTBEAT_GAP) && mayLackThirdDomain(working);
    targets = chooseTargets();
    Set<String> placeableIds =
        targets.nodes().stream().map(StorageNode::nodeId).collect(Collectors.toSet());
    boolean allHadTimeToReport = term.hasElapsed(0, term.getOptions().blobNodeTimeout());
    unusableNodeIds =
        term.getState().getBlobNodes().keySet().stream()
            .filter(
                nodeId ->
                    !placeableIds.contains(nodeId)
                        && (allHadTimeToReport || sessions.containsKey(nodeId)))
            .toList();
    space = measureSpace(known);
    spaceKnown =
        !guard.hasError()
            && (allHadTimeToReport || known.size() == term.getState().getBlobNodes().size())
            && PlacementTargets.canHoldBlob(working, getMinDomainCount());
    growth.removeExpiredGrowth();
  }

  /** Rows that have credit must be saved, so excluded nodes and the reserve are a last resort. */
  private PlacementTargets chooseTargets() {
    List<StorageNode> writable =
        upNodes.stream()
            .filter(
                node ->
                    getHeartbeat(node).getDiskError().isEmpty()
                        && node.freeBytes() > 0
                        && !guard.hasError())
            .toList();
    List<StorageNode> preferred = writable.stream().filter(this::acceptsReplicas).toList();
    List<StorageNode> healthy =
        preferred.stream().filter(node -> !isExcluded(node.nodeId())).toList();
    return PlacementTargets.chooseTargets(
        List.of(healthy, preferred, writable), domainSizes, allowsReducedSpread);
  }

  /**
   * A domain can fill up while a node is missing, and must not stop every job when that returns.
   */
  private boolean mayLackThirdDomain(List<StorageNode> working) {
    return working.stream().filter(node -> !isExcluded(node.nodeId())).count() < domainSizes.size()
        || !PlacementTargets.canHoldBlob(
            working.stream().filter(node -> node.getFreeBytesAboveReserve() > 0).toList(),
            BlobTable.REPLICA_COUNT);
  }

  private boolean acceptsReplicas(StorageNode node) {
    return !term.getState().isDraining(node.nodeId()) && node.getFreeBytesAboveReserve() > 0;
  }

  private boolean isExcluded(String nodeId) {
    return term.getHealth().isExcluded(nodeId);
  }

  /** Returns the fewest domains that a blob may span: two, unless three are fully usable. */
  int getMinDomainCount() {
    return allowsReducedSpread ? PlacementTargets.MIN_DOMAIN_COUNT : BlobTable.REPLICA_COUNT;
  }

  /** A node that is draining or stays down counts only while no other can take its replicas. */
  private DiskSpace measureSpace(List<StorageNode> known) {
    List<StorageNode> members =
        removeDrainingNodes(
            filterIfEnoughRemain(
                known,
                getMinDomainCount(),
                node ->
                    !hasBeenSilentFor(node.nodeId(), term.getOptions().repairDelay())
                        || isUp(node.nodeId())));
    return DiskSpace.measureNodes(
        members,
        filterIfEnoughRemain(members, getMinDomainCount(), node -> isUp(node.nodeId())),
        targets.nodes(),
        getMinDomainCount(),
        allowsReducedSpread && known.size() == domainSizes.size()
            ? DiskSpace.computeCapacityBytes(known, PlacementTargets.countDomains(known))
            : Long.MAX_VALUE,
        upNodeIds.stream().map(sessions::get).mapToLong(BlobNodeSession::getDeletedBytes).sum());
  }

  private List<StorageNode> removeDrainingNodes(List<StorageNode> nodes) {
    return filterIfEnoughRemain(
        nodes,
        PlacementTargets.countDomains(nodes),
        node -> !term.getState().isDraining(node.nodeId()));
  }

  private BlobHeartbeatRequest getHeartbeat(StorageNode node) {
    return getSession(node.nodeId()).getLastHeartbeat();
  }

  private BlobNodeSession getSession(String nodeId) {
    return requireNonNull(sessions.get(nodeId));
  }

  /** Returns whether a node could take writes if it had space. */
  boolean hasWorkingDisk(StorageNode node) {
    return getHeartbeat(node).getDiskError().isEmpty() || reportsFullDisk(node);
  }

  /** Returns whether a node has refused an append, and takes no replica whatever its free space. */
  boolean reportsFullDisk(StorageNode node) {
    return getHeartbeat(node).getDiskFull();
  }

  /** Notes that the committed lengths of these blobs may now exceed the reported ones. */
  void recordGrowth(List<BlobExtent> extents) {
    growth.recordGrowth(extents);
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
    return targets.domainCount() > 0;
  }

  /** Returns whether only a lack of space prevents new blobs. */
  public boolean areDisksFull() {
    return spaceKnown && !canPlaceBlobs();
  }

  /** Returns why no blob can be placed, or an empty string if one can. */
  public String getPlacementError() {
    if (guard.hasError() || canPlaceBlobs()) {
      return guard.getError();
    }
    return (areDisksFull() ? "disk full: " : "")
        + "%d blob nodes in %d failure domains are needed, but only %s are up and have free space"
            .formatted(
                BlobTable.REPLICA_COUNT,
                getMinDomainCount(),
                Lists.transform(targets.nodes(), StorageNode::nodeId));
  }

  /** Returns why new blobs span only two failure domains, or an empty string. */
  String getSpreadWarning() {
    if (targets.domainCount() != PlacementTargets.MIN_DOMAIN_COUNT) {
      return "";
    }
    Set<String> unusable = new TreeSet<>(domainSizes.elementSet());
    PlacementTargets.listUsableDomains(targets.nodes(), domainSizes).forEach(unusable::remove);
    return "new blobs have 3 replicas in only 2 failure domains; "
        + (unusable.isEmpty()
            ? "add blob nodes in a third domain"
            : "too few blob nodes of " + unusable + " are usable; start or replace them");
  }

  /** Returns the nodes to which writers should stop appending. */
  public List<String> getUnusableNodeIds() {
    return unusableNodeIds;
  }

  DiskSpace getSpace() {
    return space;
  }

  /** Returns false while nodes are missing, when {@link #getSpace} shows no real shortage. */
  boolean isSpaceKnown() {
    return spaceKnown;
  }

  List<StorageNode> getUpNodes() {
    return upNodes;
  }

  public int getUpNodeCount() {
    return upNodeIds.size();
  }

  /** Returns the replicas of {@code blob}, with the degraded ones marked and last. */
  public List<Replica> getReplicas(BlobRecord blob) {
    return blob.getNodeIdsList().stream()
        .map(
            nodeId ->
                describeReplica(nodeId)
                    .setDegraded(!hasCompleteReplica(nodeId, blob) || isExcluded(nodeId))
                    .build())
        .sorted(Comparator.comparing(Replica::getDegraded))
        .toList();
  }

  Replica.Builder describeReplica(String nodeId) {
    BlobNodeRecord node = getRecord(nodeId);
    return node.getNode().toBuilder().setFailureDomain(node.getFailureDomain());
  }

  /** Returns the domains of the replicas of {@code blob}, apart from that on {@code omittedId}. */
  Set<String> listDomains(BlobRecord blob, String omittedId) {
    Set<String> domains = new HashSet<>();
    for (String nodeId : blob.getNodeIdsList()) {
      if (!nodeId.equals(omittedId)) {
        domains.add(getRecord(nodeId).getFailureDomain());
      }
    }
    return domains;
  }

  int countDomains(BlobRecord blob) {
    return listDomains(blob, "").size();
  }

  private BlobNodeRecord getRecord(String nodeId) {
    return requireNonNull(term.getState().getBlobNodes().get(nodeId));
  }

  PlacementTargets getTargets() {
    return targets;
  }

  /** Returns whether a blob node named {@code nodeId} is up. */
  public boolean isUp(String nodeId) {
    return upNodeIds.contains(nodeId);
  }

  /** Returns whether a node is up and its replicas are known. */
  boolean hasInventory(String nodeId) {
    return isUp(nodeId) && getSession(nodeId).hasInventory();
  }

  /** Returns whether a new leader has the inventory of each node that sends it heartbeats. */
  boolean haveInventoriesArrived() {
    return term.hasElapsed(0, MAX_INVENTORY_LAG)
        || term.getState().getBlobNodes().keySet().stream()
            .allMatch(nodeId -> hasInventory(nodeId) || isHeartbeatOverdue(nodeId));
  }

  /** Returns whether a node's inventory also reflects every deletion by an earlier leader. */
  boolean hasCurrentInventory(String nodeId) {
    return hasInventory(nodeId) && getSession(nodeId).getToken().isEchoed();
  }

  /** Returns whether a node that is up can receive a copy of a blob, given the space. */
  boolean canReceiveCopy(String nodeId, long blobId) {
    return hasInventory(nodeId) && !getSession(nodeId).isEvicted(blobId);
  }

  /** Returns whether a node that is up had no space for its last copy of a blob. */
  boolean hasRefusedCopy(String nodeId, long blobId) {
    return getSession(nodeId).getLastHeartbeat().getDiskFullBlobIdsList().contains(blobId);
  }

  /** Returns whether a node's copy of a blob has failed, or all its copies have stalled. */
  boolean isCopyStuck(String nodeId, long blobId, Duration stallTimeout) {
    return hasFailedCopy(nodeId, blobId)
        || term.hasElapsed(getSession(nodeId).getCopyProgressActiveNanos(), stallTimeout);
  }

  boolean hasFailedCopy(String nodeId, long blobId) {
    return getSession(nodeId).getLastHeartbeat().getFailedBlobIdsList().contains(blobId);
  }

  long getPendingDeletionBytes(String nodeId) {
    return getSession(nodeId).getPendingDeletionBytes();
  }

  boolean hasBeenSilentFor(String nodeId, Duration duration) {
    return term.getHealth().getSilence(nodeId).compareTo(duration) > 0;
  }

  /** Returns the length that a node has reported for its replica, or 0 if the node is down. */
  long getReportedLength(String nodeId, long blobId) {
    return isUp(nodeId) ? getSession(nodeId).getLength(blobId) : 0;
  }

  /** A replica that acknowledged the last append counts until a later heartbeat contradicts it. */
  boolean hasCompleteReplica(String nodeId, BlobRecord blob) {
    if (getReportedLength(nodeId, blob.getBlobId()) >= blob.getCommittedLength()
        || (isRelayed(nodeId) && getSession(nodeId).holdsAcknowledgedBytes(blob.getBlobId()))) {
      return true;
    }
    return isUp(nodeId)
        && growth.hasGrownSince(blob.getBlobId(), getSession(nodeId).getInventoryActiveNanos());
  }

  /** Deletes surplus replicas whose blobs have three complete ones and are not {@code copying}. */
  void evictSurplusReplicas(LongPredicate copying) {
    Predicate<BlobRecord> safeElsewhere =
        blob ->
            !copying.test(blob.getBlobId())
                && blob.getNodeIdsList().stream()
                    .allMatch(
                        nodeId ->
                            hasCurrentInventory(nodeId)
                                && !term.getState().isDraining(nodeId)
                                && getReportedLength(nodeId, blob.getBlobId())
                                    >= blob.getCommittedLength());
    for (StorageNode node : upNodes) {
      getSession(node.nodeId())
          .evictSurplusReplicas(
              term.getState().getBlobs(), safeElsewhere.and(blob -> !canRestoreSpread(node, blob)));
    }
  }

  /** A returning domain still holds its replicas, so restoring their spread needs no copy. */
  private boolean canRestoreSpread(StorageNode node, BlobRecord blob) {
    Set<String> domains = listDomains(blob, "");
    return domains.size() < BlobTable.REPLICA_COUNT
        && !domains.contains(node.failureDomain())
        && acceptsReplicas(node)
        && getReportedLength(node.nodeId(), blob.getBlobId()) >= blob.getCommittedLength();
  }

  /** Finds the replicas that a deletion or a move of {@code blobIds} has made unnecessary. */
  void classifyReplicas(List<Long> blobIds) {
    sessions
        .values()
        .forEach(
            session ->
                blobIds.forEach(
                    blobId -> session.classifyReplica(blobId, term.getState().getBlobs())));
  }

  /** Finds the replicas of blobs that were deleted with their log. */
  public void findDeletions() {
    sessions.values().forEach(BlobNodeSession::startFastScan);
  }

  /** Returns whether a node is out of service, or has reported a loss since {@code activeNanos}. */
  boolean mayHaveLostReplicasSince(long activeNanos) {
    return !unusableNodeIds.isEmpty()
        || sessions.values().stream()
            .anyMatch(session -> session.getLastLossActiveNanos() >= activeNanos);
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
                    .setError(
                        heartbeat.getDiskError().isEmpty()
                                && isRelayed(nodeId)
                                && term.hasElapsed(
                                    session.getLastHeartbeatActiveNanos(),
                                    term.getOptions().blobNodeTimeout())
                            ? "writers reach it, but the leader gets no heartbeat, so it deletes and repairs nothing"
                            : heartbeat.getDiskError());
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

  private static List<StorageNode> filterIfEnoughRemain(
      List<StorageNode> nodes, int domainCount, Predicate<StorageNode> filter) {
    List<StorageNode> remaining = nodes.stream().filter(filter).toList();
    return PlacementTargets.canHoldBlob(remaining, domainCount) ? remaining : nodes;
  }
}
