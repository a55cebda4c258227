package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.EvictingQueue;
import io.epochlog.coordinator.proto.BlobNodeRecord;
import io.epochlog.coordinator.proto.NodeHealthRecord;
import io.epochlog.coordinator.proto.SnapshotHeader;
import io.epochlog.coordinator.proto.WorkerRecord;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.state.job.JobCatalog;
import io.epochlog.coordinator.state.sink.FormerTables;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.DrainNodeRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.GetJobCatalogRequest;
import io.epochlog.rpc.proto.GetJobCatalogResponse;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All replicated metadata. Only {@link MetadataStateMachine} changes it. */
public final class ClusterState {
  /** Far more than can be retired while one request is delayed or retried. */
  private static final int MAX_RETIRED_ID_COUNT = 1000;

  private final Queue<String> retiredIds = EvictingQueue.create(MAX_RETIRED_ID_COUNT);
  private final NavigableMap<String, LogState> logsById = new TreeMap<>();
  private final NavigableMap<String, BlobNodeRecord> blobNodes = new TreeMap<>();
  private final NavigableMap<String, WorkerRecord> workers = new TreeMap<>();
  private final SortedSet<String> drainingNodeIds = new TreeSet<>();
  private final NavigableMap<String, NodeHealthRecord> nodeHealth = new TreeMap<>();
  private final BlobTable blobs;
  private final JobCatalog catalog;
  private final CommandLedger ledger;
  private String metadataId;
  private FeatureLevel featureLevel;
  private long verifiedCommandCount;

  ClusterState(SnapshotHeader stored) {
    metadataId = stored.getMetadataId();
    featureLevel = FeatureLevel.fromNumber(stored.getFormatVersion());
    verifiedCommandCount = stored.getVerifiedCommandCount();
    blobs = new BlobTable(stored);
    catalog = new JobCatalog(stored);
    ledger = new CommandLedger(stored);
    stored.getBlobNodesList().forEach(this::putBlobNode);
    stored.getWorkersList().forEach(this::putWorker);
    stored.getNodeHealthList().forEach(this::putNodeHealth);
    retiredIds.addAll(stored.getRetiredIdsList());
    drainingNodeIds.addAll(stored.getDrainingNodeIdsList());
  }

  SnapshotHeader.Builder createHeader() {
    SnapshotHeader.Builder header =
        SnapshotHeader.newBuilder()
            .setFormatVersion(featureLevel.getNumber())
            .setMetadataId(metadataId)
            .setVerifiedCommandCount(verifiedCommandCount)
            .addAllBlobNodes(blobNodes.values())
            .addAllWorkers(workers.values())
            .addAllNodeHealth(nodeHealth.values())
            .addAllDrainingNodeIds(drainingNodeIds)
            .addAllRetiredIds(retiredIds)
            .setLogCount(logsById.size());
    blobs.writeTo(header);
    catalog.writeTo(header);
    ledger.writeTo(header);
    return header;
  }

  /** Returns the random identity of this metadata, or an empty string before it has one. */
  public String getMetadataId() {
    return metadataId;
  }

  /**
   * Returns the level after the last applied command. Every change of a command's effect checks it.
   */
  public FeatureLevel getFeatureLevel() {
    return featureLevel;
  }

  /** Refuses {@code feature} while the cluster is below the level {@code required}. */
  public void requireFeatureLevel(FeatureLevel required, String feature) {
    if (!featureLevel.isAtLeast(required)) {
      throw createError(ErrorCode.FAILED_PRECONDITION, "%s", required.describeRequirement(feature));
    }
  }

  void setFeatureLevel(FeatureLevel featureLevel) {
    this.featureLevel = featureLevel;
  }

  /** Returns the number of applied commands whose leader had ruled out a loss of metadata. */
  public long getVerifiedCommandCount() {
    return verifiedCommandCount;
  }

  void recordVerifiedCommand() {
    if (featureLevel.isAtLeast(FeatureLevel.V0_5)) {
      verifiedCommandCount++;
    }
  }

  public BlobTable getBlobs() {
    return blobs;
  }

  @StateMachineOnly
  public JobCatalog getCatalog() {
    return catalog;
  }

  public CommandLedger getLedger() {
    return ledger;
  }

  /** Describes the sources and targets of the present and the dropped jobs. */
  public GetJobCatalogResponse describeJobs(GetJobCatalogRequest request) {
    if (request.hasFormerTables()) {
      return GetJobCatalogResponse.newBuilder()
          .addAllFormerTables(FormerTables.listTables(this, request.getFormerTables()))
          .build();
    }
    GetJobCatalogResponse.Builder response = catalog.describeJobs(getLogs(), request);
    response.getJobsBuilderList().forEach(job -> job.setFeatureLevel(featureLevel.getNumber()));
    return response
        .setFeatureLevel(featureLevel.getNumber())
        .setCommandCount(ledger.getCommandCount())
        .build();
  }

  /** Returns the sinks that {@code sink} has replaced, newest first, and then removed ones. */
  public List<FormerSinkMessage> listFormerSinks(LogState log, SinkState sink) {
    List<FormerSinkMessage> replaced = sink.getReplacedSinks();
    List<String> replacedIds = replaced.stream().map(FormerSinkMessage::getSinkId).toList();
    List<LogState> logs =
        catalog
            .streamLogIdsWithFormerTargets()
            .flatMap(id -> Stream.ofNullable(findLog(id)))
            .toList();
    return Stream.concat(
            replaced.stream().map(former -> catalog.addTableIds(log, former)),
            catalog.listRemovedSinks(logs, log, sink.getSpec()).stream()
                .filter(removed -> !replacedIds.contains(removed.getSinkId())))
        .toList();
  }

  /** Returns a view of the logs, in id order. */
  public Collection<LogState> getLogs() {
    return Collections.unmodifiableCollection(logsById.values());
  }

  /** Returns the log with {@code logId}, if there is one. */
  public @Nullable LogState findLog(String logId) {
    return logsById.get(logId);
  }

  /** Returns the log of the job named {@code name}, or fails with the names that exist. */
  public LogState getJob(String name) {
    return findJob(name)
        .orElseThrow(
            () ->
                createError(
                    ErrorCode.NOT_FOUND,
                    "there is no job named %s; the jobs are %s",
                    name,
                    getLogs().stream().map(log -> log.getSpec().getName()).sorted().toList()));
  }

  /** Returns the log of the job named {@code name}, if there is one. */
  public Optional<LogState> findJob(String name) {
    return getLogs().stream().filter(log -> log.getSpec().getName().equals(name)).findFirst();
  }

  /** Returns a view of the registered blob nodes, by node id. */
  public NavigableMap<String, BlobNodeRecord> getBlobNodes() {
    return Collections.unmodifiableNavigableMap(blobNodes);
  }

  /** Returns a view of the registered workers, by node id. */
  public NavigableMap<String, WorkerRecord> getWorkers() {
    return Collections.unmodifiableNavigableMap(workers);
  }

  /** Returns a view of the verdicts on nodes, by node id. */
  public NavigableMap<String, NodeHealthRecord> getNodeHealth() {
    return Collections.unmodifiableNavigableMap(nodeHealth);
  }

  /** Returns whether an administrator has taken a node out of service. */
  public boolean isDraining(String nodeId) {
    return drainingNodeIds.contains(nodeId);
  }

  /** Returns the blob nodes and workers that are out of service, in id order. */
  public List<String> getDrainingNodeIds() {
    return List.copyOf(drainingNodeIds);
  }

  void initializeMetadataId(String id) {
    if (metadataId.isEmpty()) {
      metadataId = id;
    }
  }

  @StateMachineOnly
  public void addLog(LogState log) {
    logsById.put(log.getId().toString(), log);
  }

  @StateMachineOnly
  public void removeLog(LogState log) {
    catalog.recordDrop(log);
    blobs.deleteBlobs(log);
    log.markDropped();
    logsById.remove(log.getId().toString());
    retiredIds.add(log.getId().toString());
  }

  @StateMachineOnly
  public void removeSink(LogState log, SinkState sink) {
    catalog.recordFormerTarget(log, sink);
    log.removeSink(sink);
    retiredIds.add(sink.getId().toString());
  }

  /**
   * Returns whether a log or a sink with {@code id} has existed. A repeated request must not create
   * it again, because sinks still store progress and generations under that id.
   */
  @StateMachineOnly
  public boolean isRetired(String id) {
    return retiredIds.contains(id);
  }

  /** Returns whether no command has ever submitted the log {@code logId}. */
  public boolean lacksLog(String logId) {
    return findLog(logId) == null && retiredIds.size() < MAX_RETIRED_ID_COUNT && !isRetired(logId);
  }

  void putBlobNode(BlobNodeRecord node) {
    blobNodes.put(node.getNode().getNodeId(), node);
  }

  void putWorker(WorkerRecord worker) {
    workers.put(worker.getNodeId(), worker);
  }

  void putNodeHealth(NodeHealthRecord record) {
    if (record.toBuilder().clearNodeId().build().getSerializedSize() == 0) {
      nodeHealth.remove(record.getNodeId());
    } else {
      nodeHealth.put(record.getNodeId(), record);
    }
  }

  void setDraining(DrainNodeRequest request) {
    if (request.getDraining()) {
      drainingNodeIds.add(request.getNodeId());
    } else {
      drainingNodeIds.remove(request.getNodeId());
    }
  }

  void removeNode(String nodeId) {
    require(
        blobs.countReplicas(nodeId) == 0,
        ErrorCode.FAILED_PRECONDITION,
        "%d blobs still have a replica on %s; drain the node and wait until its state is drained",
        blobs.countReplicas(nodeId),
        nodeId);
    blobNodes.remove(nodeId);
    workers.remove(nodeId);
    drainingNodeIds.remove(nodeId);
  }
}
