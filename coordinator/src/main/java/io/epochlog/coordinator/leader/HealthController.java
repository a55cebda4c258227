package io.epochlog.coordinator.leader;

import com.google.common.collect.Iterables;
import io.epochlog.coordinator.blobs.BlobNodeRegistry;
import io.epochlog.coordinator.health.ConnectorUse;
import io.epochlog.coordinator.health.NodeHealth;
import io.epochlog.coordinator.health.ProbeScheduler;
import io.epochlog.coordinator.health.TaskDelays;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.NodeHealthRecord;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.AssignmentPager;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollAssignmentsRequest;
import io.epochlog.rpc.proto.ProbeLoad;
import io.epochlog.rpc.proto.ProbeTask;
import io.epochlog.rpc.proto.Replica;
import io.epochlog.rpc.proto.WriterAssignment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Connects {@link NodeHealth} to the replicated state, and its probes to the workers' heartbeats.
 */
final class HealthController {
  /** A probe's round uploads this much of one worker's ingest, and encodes a second of it. */
  private static final double PAYLOAD_SECONDS = 0.25;

  private static final int MAX_PAYLOAD_BYTES = 512 << 10;
  private static final int MAX_ROW_COUNT = 20_000;
  private static final int MAX_SPARE_NODE_COUNT = 16;
  private static final int MAX_WARM_UP_JOB_COUNT = 2;

  private final Term term;
  private final NodeHealth health;
  private final WorkerRegistry workers;
  private final BlobNodeRegistry blobNodes;
  private final Collection<JobController> jobs;
  private final ProbeScheduler probes;
  private final TaskDelays taskDelays;
  private final CommandQueue commands;
  private final Map<String, ProbeTask> tasksByNodeId = new HashMap<>();
  private long storedVersion;
  private boolean storing;

  /** Continues from the stored verdicts. {@code jobs} is a live view. */
  HealthController(
      Term term,
      WorkerRegistry workers,
      BlobNodeRegistry blobNodes,
      Collection<JobController> jobs) {
    this.term = term;
    this.workers = workers;
    this.blobNodes = blobNodes;
    this.jobs = jobs;
    health = term.getHealth();
    probes = new ProbeScheduler(health, term.getRandom().nextLong(1, Long.MAX_VALUE / 2));
    taskDelays = new TaskDelays(health);
    commands = new CommandQueue(term);
    term.getState().getNodeHealth().values().forEach(health::restoreRecord);
  }

  void advanceState() {
    health.advanceState();
    probes.advanceState();
    if (storedVersion != health.getVersion() && !storing) {
      storeRecords();
    }
  }

  void recordHeartbeat(PollAssignmentsRequest poll) {
    String nodeId = poll.getWorker().getNodeId();
    if (workers.recordPoll(poll)) {
      probes.recordNewProcess(nodeId);
    }
    health.recordForeignCpuPercent(nodeId, poll.getForeignCpuPercent());
    taskDelays.recordDelay(nodeId, poll.getTaskDelayMs());
    if (poll.hasProbeResult()) {
      probes.recordResult(nodeId, poll.getProbeResult());
    }
  }

  /** Returns the probe that a worker should run, if any. */
  Optional<ProbeTask> findProbeTask(String nodeId) {
    ProbeScheduler.Probe probe = probes.findProbe(nodeId);
    if (probe == null) {
      tasksByNodeId.remove(nodeId);
      return Optional.empty();
    }
    ProbeTask task = tasksByNodeId.get(nodeId);
    if (task == null || task.getProbeId() != probe.id()) {
      task = createTask(probe);
      tasksByNodeId.put(nodeId, task);
    }
    return Optional.of(task);
  }

  private ProbeTask createTask(ProbeScheduler.Probe probe) {
    ProbeTask.Builder task = ProbeTask.newBuilder().setProbeId(probe.id());
    switch (probe.subject()) {
      case ProbeScheduler.Subject.Connector(ConnectorUse use) -> addConnector(task, use);
      case ProbeScheduler.Subject.Baseline _ -> task.setLoad(createLoad(""));
      case ProbeScheduler.Subject.Reach(String suspectId) ->
          task.setLoad(createLoad(findReadError(suspectId)));
      case ProbeScheduler.Subject.Load(boolean warmUp) -> {
        task.setLoad(createLoad(""));
        if (warmUp && task.getLoad().getBlobNodesCount() == BlobTable.REPLICA_COUNT) {
          addBusiestJobs(task);
        }
      }
    }
    return task.build();
  }

  private String findReadError(String workerId) {
    return health.getConnectors().listErrors(workerId).stream()
        .filter(error -> error.contains("cannot read blob"))
        .findFirst()
        .orElse("");
  }

  /** Selects the blob nodes that {@code readError} names, and random ones for the rest. */
  private ProbeLoad.Builder createLoad(String readError) {
    int workerCount = Math.max(1, workers.getAvailableWorkers().size());
    double rowCount =
        jobs.stream().mapToDouble(JobController::getSavedRowsPerSecond).sum() / workerCount;
    double byteCount =
        jobs.stream().mapToDouble(JobController::getSavedBytesPerSecond).sum()
            / workerCount
            * PAYLOAD_SECONDS;
    List<Replica> candidates = new ArrayList<>();
    term.getState()
        .getBlobNodes()
        .forEach(
            (nodeId, node) -> {
              if (blobNodes.isUp(nodeId)
                  && (blobNodes.canPlaceBlobs()
                      ? !blobNodes.getUnusableNodeIds().contains(nodeId)
                      : !health.isExcluded(nodeId))) {
                candidates.add(
                    node.getNode().toBuilder().setFailureDomain(node.getFailureDomain()).build());
              }
            });
    Collections.shuffle(candidates, term.getRandom());
    candidates.sort(
        Comparator.comparing(node -> !readError.contains(" " + node.getNodeId() + ": ")));
    return ProbeLoad.newBuilder()
        .setRowCount(Math.clamp((long) rowCount, 1, MAX_ROW_COUNT))
        .setPayloadBytes(Math.clamp((long) byteCount, 1, MAX_PAYLOAD_BYTES))
        .addAllBlobNodes(candidates.stream().limit(BlobTable.REPLICA_COUNT).toList())
        .setNeedsReplicaSet(blobNodes.canPlaceBlobs())
        .addAllSpareBlobNodes(
            candidates.stream().skip(BlobTable.REPLICA_COUNT).limit(MAX_SPARE_NODE_COUNT).toList());
  }

  private void addBusiestJobs(ProbeTask.Builder task) {
    jobs.stream()
        .sorted(Comparator.comparingDouble(JobController::getSavedBytesPerSecond).reversed())
        .map(JobController::getLog)
        .filter(log -> !log.hasInputEnded())
        .limit(MAX_WARM_UP_JOB_COUNT)
        .forEach(
            log -> {
              for (ActorGroup group :
                  Iterables.limit(log.getWriters().getPlan().getGroupsList(), 1)) {
                VnodeRange vnodes = PhasePlan.getGroupRange(group);
                task.addWarmUpWriters(
                    describeSource(log, vnodes)
                        .addAllActors(group.getActorsList())
                        .addAllNextSequences(log.getSaved().getSequences(vnodes)));
              }
              log.getSinks().stream().limit(1).forEach(sink -> addSink(task, log, sink, 0));
            });
  }

  private void addConnector(ProbeTask.Builder task, ConnectorUse use) {
    for (LogState log : term.getState().getLogs()) {
      SinkState sink = log.findSink(use.ownerId());
      if (sink != null
          && log.needsReaders(sink)
          && use.shardIndex() < sink.getSpec().getShardCount()) {
        addSink(task, log, sink, use.shardIndex());
        return;
      }
      if (log.getId().toString().equals(use.ownerId()) && !log.hasInputEnded()) {
        task.addSources(describeSource(log, use.vnodes()));
        return;
      }
    }
    health.getConnectors().removeExclusions(other -> other.ownerId().equals(use.ownerId()));
  }

  private WriterAssignment.Builder describeSource(LogState log, VnodeRange vnodes) {
    return WriterAssignment.newBuilder()
        .setFeatureLevel(term.getState().getFeatureLevel().getNumber())
        .setStartPhase(
            PhaseId.newBuilder()
                .setLogId(log.getId().toString())
                .setKind(PhaseKind.RECOVERY)
                .setGeneration(1)
                .setEpoch(1))
        .setVnodes(VnodeRanges.toMessage(vnodes))
        .setJob(log.getSpec())
        .addAllSinks(log.getSinks().stream().map(SinkState::getSpec).toList())
        .addAllSplits(
            AssignmentPager.limitSplits(
                log.getSplits().getSplits().stream()
                    .filter(split -> vnodes.contains(split.getVnodes().getStart()))
                    .toList(),
                AssignmentPager.PAGE_BYTES));
  }

  private void addSink(ProbeTask.Builder task, LogState log, SinkState sink, int shardIndex) {
    task.addSinksBuilder()
        .setJob(log.getSpec())
        .setSink(sink.getSpec())
        .setShardIndex(shardIndex)
        .setFeatureLevel(term.getState().getFeatureLevel().getNumber());
  }

  private void storeRecords() {
    long version = health.getVersion();
    Map<String, NodeHealthRecord> stored = term.getState().getNodeHealth();
    SortedMap<String, NodeHealthRecord> records = health.createRecords();
    stored
        .keySet()
        .forEach(
            nodeId ->
                records.putIfAbsent(
                    nodeId, NodeHealthRecord.newBuilder().setNodeId(nodeId).build()));
    records.values().removeIf(record -> record.equals(stored.get(record.getNodeId())));
    storing = true;
    CompletableFuture.allOf(
            records.values().stream()
                .map(
                    record -> commands.submitCommand(Command.newBuilder().setSetNodeHealth(record)))
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete(
            (_, failure) -> {
              storing = false;
              storedVersion = failure == null ? version : storedVersion;
            });
  }
}
