package io.epochlog.simulation;

import io.epochlog.client.stream.ReaderOptions;
import io.epochlog.client.writer.BufferOptions;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.SubmitJobRequest;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import io.epochlog.worker.source.SourceOptions;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Scripted faults of a job with few rows and fewer splits than workers, with production timeouts.
 * Most vnodes have no row in a cut, and a writer or sink task has no peer to be compared with.
 */
final class SparseJobFaults {

  private enum Kind {
    DEPOSED_LEADER,
    REPLACED_DISKS,
    WRITERS_CUT_FROM_BLOB_NODES,
    SINK_TASK_CUT_FROM_BLOB_NODES,
    WRITER_CUT_FROM_ONE_OF_THREE_BLOB_NODES,
    BLOB_OUTAGE,
    QUIET_VNODES_UNDER_LONG_RETENTION,
    SINK_REMOVED_UNDER_LATE_ASSIGNMENTS,
    LEADER_CHANGES
  }

  private static final Logger LOG = LoggerFactory.getLogger(SparseJobFaults.class);
  private static final int WORKER_COUNT = 6;
  private static final int VNODE_COUNT = 256;
  private static final Duration OFFER_INTERVAL = Duration.ofMillis(500);
  private static final Duration LONG_RETENTION = Duration.ofMinutes(3);

  /** Less than a writer stores before the last change of leader. */
  private static final long SMALL_CAP_BYTES = 4000;

  private final World world;
  private final Draws draws;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private final LastingFaults faults;
  private final Kind kind;
  private final SimulatedJob job;
  private final int splitCount;

  /** Consecutive seeds have consecutive kinds of fault. */
  SparseJobFaults(long seed, World world, SimulatedCluster cluster, Administrator admin) {
    this.world = world;
    this.cluster = cluster;
    this.admin = admin;
    draws = world.getDraws();
    faults = new LastingFaults(world);
    kind = getKind(seed);
    splitCount = kind == Kind.WRITERS_CUT_FROM_BLOB_NODES || kind == Kind.LEADER_CHANGES ? 2 : 1;
    job = new SimulatedJob(world, "sparse", () -> VNODE_COUNT, () -> splitCount);
  }

  static int getKindCount() {
    return Kind.values().length;
  }

  private static Kind getKind(long seed) {
    return Kind.values()[Math.floorMod(seed, Kind.values().length)];
  }

  static SimulatedCluster createCluster(World world, long seed) {
    int blobNodeCount = getKind(seed) == Kind.WRITER_CUT_FROM_ONE_OF_THREE_BLOB_NODES ? 3 : 4;
    SimulatedCluster cluster =
        new SimulatedCluster(
            world,
            NodeSettings.createWithProductionTimeouts(
                SourceOptions.DEFAULT, createBuffers(), 32 << 10, ReaderOptions.DEFAULT),
            /* coordinatorCount= */ 3,
            _ -> IntStream.range(0, blobNodeCount).mapToObj(index -> "zone-" + index).toList());
    while (cluster.workers.size() < WORKER_COUNT) {
      cluster.addWorker(world);
    }
    return cluster;
  }

  /** A few large rows fill a buffer, so that they are uploaded long before their barrier. */
  private static BufferOptions createBuffers() {
    return new BufferOptions(
        8 << 10, 1, 1 << 20, BufferOptions.DEFAULT.workingBytes(), 64 << 10, 2 << 20, 10_000);
  }

  /** Submits the job, runs the fault and the checks, and verifies the output. */
  void runScenario(RecoveryCheck recovery) {
    world.addJob(job);
    SubmitJobRequest.Builder submission = job.drawSubmission().toBuilder();
    submission
        .getJobBuilder()
        .setParallelism(splitCount)
        .setCheckpointIntervalMs(kind == Kind.REPLACED_DISKS ? 30_000 : 1000)
        .setBacklogCapBytes(
            kind == Kind.LEADER_CHANGES ? SMALL_CAP_BYTES : SimulatedJob.UNREACHABLE_CAP_BYTES)
        .getSourceBuilder()
        .clearRowsPerSecond();
    if (kind == Kind.QUIET_VNODES_UNDER_LONG_RETENTION) {
      submission.getJobBuilder().setRetentionMs(LONG_RETENTION.toMillis());
    }
    // A worker that joins later would cause a rescale.
    world.getCluster().runFor(Duration.ofSeconds(2));
    admin.sendRequest(Request.newBuilder().setSubmitJob(submission));
    recovery.waitUntil(
        "JobsAreAccepted", () -> world.getMetadata().getLogs().isEmpty() ? "no job" : "");
    runLoad(Duration.ofSeconds(5));
    LOG.info("FAULT {}", kind);
    switch (kind) {
      case DEPOSED_LEADER -> sendClientsToDeposedLeader();
      case REPLACED_DISKS -> replaceDisks();
      case WRITERS_CUT_FROM_BLOB_NODES -> cutFromBlobNodes(listWorkers(job.getLog().getWriters()));
      case SINK_TASK_CUT_FROM_BLOB_NODES ->
          cutFromBlobNodes(
              listWorkers(job.getLog().getSinks().iterator().next().getReaders()).subList(0, 1));
      case WRITER_CUT_FROM_ONE_OF_THREE_BLOB_NODES -> cutFromOneBlobNode();
      case BLOB_OUTAGE -> freezeBlobNodes();
      case QUIET_VNODES_UNDER_LONG_RETENTION -> checkLongRetention();
      case SINK_REMOVED_UNDER_LATE_ASSIGNMENTS -> replaceSinks();
      case LEADER_CHANGES -> changeLeaders();
    }
    faults.endFaults();
    recovery.checkRecovery(false);
  }

  private void sendClientsToDeposedLeader() {
    StaleAnswerFaults staleAnswers = new StaleAnswerFaults(world, cluster);
    faults.addEnd(staleAnswers.deposeLeader());
    runLoad(draws.drawMillis(5000, 8000));
    long generation = job.getLog().getWriters().getGeneration().value();
    faults.addEnd(staleAnswers.resetConnections());
    // The former leader steps down before a heartbeat is missed, so no rollback hides a restart.
    world.getCluster().schedule(draws.drawMillis(250, 350), faults::endFaults);
    runLoad(Duration.ofSeconds(8));
    long laterGeneration = job.getLog().getWriters().getGeneration().value();
    require(
        "StaleAnswersChangeNothing",
        laterGeneration == generation,
        "generation " + generation + " was replaced");
  }

  /** Each leader loses power or freezes, at any time in the checkpoint interval. */
  private void changeLeaders() {
    Generation generation = job.getLog().getWriters().getGeneration();
    for (int count = 0; count < 8; count++) {
      // One late report makes it likely that the leader fails after it has answered the other.
      WorkerIdentity lateWorker =
          job.getLog().getWriters().getPlan().getGroups(count % 2).getWorker();
      cluster.setRequestDelay(
          request ->
              request.getReportPhase().getWorker().equals(lateWorker)
                  ? Duration.ofMillis(300)
                  : Duration.ZERO);
      world.getCluster().runFor(Duration.ofMillis(draws.drawInt(0, 1000)));
      cluster.setRequestDelay(_ -> Duration.ZERO);
      NodeId leaderId = cluster.consensus.findLeader().orElseThrow();
      CoordinatorHost leader =
          cluster.coordinators.stream()
              .filter(host -> host.config.nodeId().equals(leaderId))
              .findFirst()
              .orElseThrow();
      if (count % 2 == 0) {
        leader.losePower();
        faults.addEnd(leader::startIfStopped);
      } else {
        faults.freezeHost(leader);
      }
      long offeredRowCount = job.getSource().getOfferedRowCount();
      runLoad(Duration.ofSeconds(4));
      require(
          "WritersOutliveTheirLeader",
          job.getLog().getWriters().getGeneration().equals(generation)
              && job.getSavedRows().getRowCount() > offeredRowCount,
          "generation " + generation + " was replaced or has saved no further row");
      requireUnhealthyWorkers(List.of());
      faults.endFaults();
      runLoad(Duration.ofSeconds(3));
    }
    new AdoptionRaces(world, cluster, job, this::runLoad).runRaces();
  }

  /** One disk at a time, each while no saved row lacks a replica. */
  private void replaceDisks() {
    job.getSource().setFixedPaddingBytes(2000);
    job.getSource().offerRows(0, 40);
    runLoad(Duration.ofSeconds(1));
    BlobRecord blob = world.getMetadata().getBlobs().listOpenBlobs(job.getLog()).getFirst();
    for (BlobHost host : cluster.blobNodes) {
      if (blob.getNodeIdsList().contains(host.getName())) {
        host.losePower();
        host.getDisk().wipeDisk();
        world.getCluster().schedule(draws.drawMillis(100, 3000), host::startIfStopped);
        runLoad(Duration.ofSeconds(5));
        for (int count = 0; count < 60 && fetchStatus().getUnderReplicatedBlobs() > 0; count++) {
          runLoad(Duration.ofSeconds(1));
        }
      }
    }
  }

  private void cutFromBlobNodes(List<WorkerHost> workers) {
    workers.forEach(worker -> faults.cutOneWay(worker, cluster.blobNodes));
    long offeredRowCount = job.getSource().getOfferedRowCount() + 4;
    // The simulated network closes no dead connection, so a sink task reports after two read
    // timeouts.
    runLoad(Duration.ofSeconds(kind == Kind.SINK_TASK_CUT_FROM_BLOB_NODES ? 50 : 30));
    long deliveredRowCount = job.getSavedRows().getRowCount() - job.getLog().getBacklogRows();
    require(
        "WorkLeavesAHalfConnectedWorker",
        deliveredRowCount > offeredRowCount,
        "the sinks have only " + deliveredRowCount + " rows");
    requireUnhealthyWorkers(workers);
  }

  private void cutFromOneBlobNode() {
    List<WorkerHost> workers = listWorkers(job.getLog().getWriters());
    faults.cutOneWay(workers.getFirst(), List.of(draws.drawElement(cluster.blobNodes)));
    runLoad(Duration.ofSeconds(5));
    for (int count = 0; count < 6; count++) {
      runLoad(Duration.ofSeconds(5));
      requireUnhealthyWorkers(workers);
    }
  }

  private void freezeBlobNodes() {
    for (int count = 0; count < 3; count++) {
      cluster.blobNodes.subList(0, 2).forEach(faults::freezeHost);
      runLoad(draws.drawMillis(4000, 9000));
      faults.endFaults();
      runLoad(Duration.ofSeconds(4));
      requireUnhealthyWorkers(List.of());
      runLoad(Duration.ofSeconds(20));
    }
  }

  /**
   * A vnode gets a row every two minutes on average, so many have one released and one retained
   * row. Each sink then fails over to a standby that lags by less than the retention.
   */
  private void checkLongRetention() {
    runLoad(Duration.ofSeconds(40));
    long epoch = job.getLog().getCommittedEpoch().value();
    List<Long> closedBlobIds =
        world.getMetadata().getBlobs().getBlobsAfter(0).stream()
            .filter(blob -> blob.getClosed() && blob.getCommittedLength() > 0)
            .map(BlobRecord::getBlobId)
            .toList();
    require("BlobsRotate", !closedBlobIds.isEmpty(), "no blob is closed at epoch " + epoch);
    runLoad(LONG_RETENTION.minusSeconds(50));
    require(
        "RetentionKeepsBlobs",
        closedBlobIds.stream().noneMatch(world.getMetadata().getBlobs()::isDeleted),
        "one of the blobs " + closedBlobIds + " is deleted");
    runLoad(Duration.ofSeconds(100));
    require(
        "QuietVnodesKeepNoBlob",
        closedBlobIds.stream().allMatch(world.getMetadata().getBlobs()::isDeleted),
        "one of the blobs " + closedBlobIds + " is not deleted");
    for (SimulatedSink sink : job.getSinks()) {
      sink.getReplicas().promoteStandby();
      sink.getReplicas().stopFormerPrimary();
    }
    runLoad(LONG_RETENTION.dividedBy(6));
    // The deadline of the recovery is shorter than the retention.
    world.getCluster().runFor(LONG_RETENTION);
  }

  /**
   * The sink tasks of each removed sink run on, with a held poll, until after the next checkpoint.
   */
  private void replaceSinks() {
    for (CoordinatorHost host : cluster.coordinators) {
      host.setAnswerDelay(
          request -> request.hasPollAssignments() ? Duration.ofMillis(800) : Duration.ZERO);
      faults.addEnd(() -> host.setAnswerDelay(_ -> Duration.ZERO));
    }
    for (int count = 0; count < 8; count++) {
      Request.Builder addition = Request.newBuilder();
      addition.getAddSinkBuilder().setJobName(job.getName()).setSink(job.drawSink());
      Request.Builder removal = Request.newBuilder();
      removal
          .getRemoveSinkBuilder()
          .setJobName(job.getName())
          .setSinkName(draws.drawElement(job.getActiveSinks()).getName())
          .setDiscardUndelivered(true);
      admin.sendRequest(addition);
      world
          .getCluster()
          .schedule(Duration.ofMillis(draws.drawInt(1000, 2000)), () -> admin.sendRequest(removal));
      runLoad(Duration.ofSeconds(6));
    }
  }

  private void requireUnhealthyWorkers(List<WorkerHost> expected) {
    Set<String> unhealthyIds = new TreeSet<>();
    for (NodeStatus node : fetchStatus().getNodesList()) {
      if (node.getRole().equals("worker") && !node.getHealth().equals("healthy")) {
        unhealthyIds.add(node.getId());
      }
    }
    require(
        "StatusNamesOnlyTheDegradedWorker",
        unhealthyIds.equals(Set.copyOf(expected.stream().map(WorkerHost::getName).toList())),
        "the workers " + unhealthyIds + " are not healthy");
  }

  private List<WorkerHost> listWorkers(PlanState plan) {
    List<ActorGroup> groups = plan.getPlan().getGroupsList();
    return cluster.workers.stream()
        .filter(
            host ->
                groups.stream()
                    .anyMatch(group -> group.getWorker().getNodeId().equals(host.getName())))
        .toList();
  }

  private GetStatusResponse fetchStatus() {
    CompletableFuture<GetStatusResponse> status = admin.fetchStatus();
    world.getCluster().runUntil(status::isDone, Duration.ofSeconds(3));
    return status.join();
  }

  private void runLoad(Duration duration) {
    for (long step = 0; step < duration.dividedBy(OFFER_INTERVAL); step++) {
      IntStream.range(0, splitCount).forEach(split -> job.getSource().offerRows(split, 1));
      world.getCluster().runFor(OFFER_INTERVAL);
    }
  }

  private void require(String name, boolean condition, String description) {
    if (!condition) {
      world.recordViolation("%s: %s, with the fault %s".formatted(name, description, kind));
    }
  }
}
