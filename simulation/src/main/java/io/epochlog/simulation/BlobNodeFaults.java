package io.epochlog.simulation;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Multiset;
import com.google.common.collect.TreeMultiset;
import io.epochlog.client.writer.BufferOptions;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.fake.FakeCluster;
import io.epochlog.fake.FakeNetwork.LinkConditions;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.WriterId;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import io.epochlog.worker.WorkerOptions;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The scenario for a lost zone and for degraded blob nodes. One lasting fault strikes a job with a
 * backlog and production timeouts, and its checkpoints are held to deadlines.
 */
final class BlobNodeFaults implements Observer {

  private enum Kind {
    ZONE_LOST,
    BLOB_NODES_OF_ZONE_LOST,
    ONE_ZONE_LEFT,
    FROZEN,
    THROTTLED,
    DELAYED,
    LOSSY,
    STARVED,
    SLOW_DISK,
    FLAPPING,
    CUT_FROM_WRITERS,
    CUT_FROM_COORDINATORS,
    SLOW_WRITER,
    EVERY_DISK_SLOW
  }

  private static final Logger LOG = LoggerFactory.getLogger(BlobNodeFaults.class);
  private static final Duration SETTLING_TIME = Duration.ofSeconds(10);
  private static final Duration RETURN_TIMEOUT = Duration.ofMinutes(2);

  /** From the first suspicion of a node until its exclusion, which takes five slow probes. */
  private static final Duration EXAMINATION_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** The healthy maximum of a few tiny checkpoints is too low a base by itself. */
  private static final long SETTLED_MARGIN_MILLIS = 25;

  private static final int MAX_BLOBS_PER_MINUTE = 7;
  private static final long MAX_CHECKPOINT_MILLIS = 3_000;

  /** Only an append reveals these faults. */
  private static final Set<Kind> HIDDEN_KINDS =
      EnumSet.of(
          Kind.THROTTLED,
          Kind.DELAYED,
          Kind.LOSSY,
          Kind.STARVED,
          Kind.SLOW_DISK,
          Kind.CUT_FROM_WRITERS);

  private final World world;
  private final Draws draws;
  private final FakeCluster clock;
  private final SimulatedCluster cluster;
  private final Administrator admin;
  private final RecoveryCheck recovery;
  private final Kind kind;
  private final LastingFaults faults;
  private final Multiset<String> appendCounts = TreeMultiset.create();
  private final Set<String> excludedNodeIds = new TreeSet<>();
  private final Map<String, Long> firstSuspicionNanos = new HashMap<>();
  private final Set<WriterId> writerIds = new HashSet<>();
  private GetStatusResponse status = GetStatusResponse.getDefaultInstance();
  private List<String> unusableNodeIds = List.of();
  private OptionalLong firstAppendMillis = OptionalLong.empty();
  private boolean settled;
  private long maxLatencyMillis;
  private int checkpointCount;
  private int openedReplicaCount;
  private int replacementCount;

  /** Consecutive seeds have consecutive kinds of fault. */
  BlobNodeFaults(
      long seed,
      World world,
      SimulatedCluster cluster,
      Administrator admin,
      RecoveryCheck recovery) {
    this.world = world;
    this.cluster = cluster;
    this.admin = admin;
    this.recovery = recovery;
    draws = world.getDraws();
    clock = world.getCluster();
    faults = new LastingFaults(world);
    kind = Kind.values()[Math.floorMod(seed, Kind.values().length)];
    world.addObserver(this);
  }

  static SimulatedCluster createCluster(World world) {
    WorkerOptions drawn = NodeSettings.drawSettings(world.getDraws()).worker();
    return new SimulatedCluster(
        world,
        NodeSettings.createWithProductionTimeouts(
            drawn.sources(), BufferOptions.DEFAULT, 4096, drawn.readers()),
        BlobNodeFaults::drawDomains);
  }

  /** Draws three equal zones, or the four blob nodes of a local cluster. */
  private static List<String> drawDomains(Draws draws) {
    int nodeCount = draws.drawElement(List.of(4, 6, 9, 15));
    return IntStream.range(0, nodeCount)
        .mapToObj(index -> "zone-" + index % (nodeCount == 4 ? 4 : 3))
        .toList();
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasCommitCheckpoint()) {
      recordCheckpoint(admin.getWallTimeMillis() - command.getCommitCheckpoint().getDueAtMs());
    }
    replacementCount += command.hasReplaceReplica() ? 1 : 0;
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    if (request.hasStageCut()) {
      recordCheckpoint(request.getStageCut().getUploadMicros() / 1_000);
    }
    for (String nodeId : request.getReportBlobNodes().getSuspectedNodeIdsList()) {
      firstSuspicionNanos.putIfAbsent(nodeId, clock.getNanoTime());
    }
    if (response.hasPollWriter()) {
      writerIds.add(request.getPollWriter().getWriter());
      unusableNodeIds = response.getPollWriter().getUnusableNodeIdsList();
    }
    if (response.hasAppendBlob()) {
      appendCounts.add(server.getName());
      openedReplicaCount += request.getAppendBlob().getOffset() == 0 ? 1 : 0;
    }
  }

  /** Runs the fault and the checks, and ends the fault. */
  void runScenario() {
    runLoadFor(SETTLING_TIME);
    long healthyMillis = measureCheckpoints("HealthyCheckpoints", SETTLING_TIME, 3_000);
    require("BlobsSpanThreeUsableDomains", status.getReducedSpreadBlobs() == 0, "some span two");
    BlobHost node =
        Collections.max(
            cluster.blobNodes, Comparator.comparingInt(host -> appendCounts.count(host.getName())));
    LOG.info("FAULT {} of {}", kind, node.getName());
    startFault(node);
    if (HIDDEN_KINDS.contains(kind)) {
      watchFirstAppend(node);
    }
    if (kind == Kind.SLOW_WRITER || kind == Kind.EVERY_DISK_SLOW) {
      checkCommonCause();
    } else if (kind == Kind.ONE_ZONE_LEFT) {
      runLoadFor(SETTLING_TIME.multipliedBy(2));
      String error = status.getJobs(0).getLastError();
      require("StatusExplainsTheWait", error.contains("2 failure domains"), error);
    } else {
      long maxMillis =
          switch (kind) {
            case FROZEN -> 500;
            case BLOB_NODES_OF_ZONE_LOST -> 1_000;
            default -> MAX_CHECKPOINT_MILLIS;
          };
      measureCheckpoints("CheckpointsSurviveTheFault", SETTLING_TIME, maxMillis);
      settled = true;
      measureCheckpoints(
          "CheckpointsSettle",
          SETTLING_TIME.multipliedBy(3),
          2 * healthyMillis + SETTLED_MARGIN_MILLIS);
      checkVerdict(node);
    }
    faults.endFaults();
    checkReturn(node);
  }

  /** The writers may have left the node just before its fault, and return much later. */
  private void watchFirstAppend(BlobHost node) {
    clock
        .getNetwork()
        .setInterceptor(
            message -> {
              if (firstAppendMillis.isEmpty()
                  && message.request().hasAppendBlob()
                  && message.receiver().equals(node.getName())) {
                firstAppendMillis = OptionalLong.of(admin.getWallTimeMillis());
              }
              return Duration.ZERO;
            });
  }

  private void checkCommonCause() {
    openedReplicaCount = 0;
    writerIds.clear();
    runLoadFor(Duration.ofMinutes(1));
    // A writer's blobs end every 30 s, and it tries three nodes before it blames none.
    int blobCount = openedReplicaCount / BlobTable.REPLICA_COUNT;
    require(
        "WritersKeepTheirBlobs",
        blobCount <= MAX_BLOBS_PER_MINUTE * writerIds.size(),
        "%d writers opened %d blobs in a minute".formatted(writerIds.size(), blobCount));
    require("NoBlobNodeIsBlamed", excludedNodeIds.isEmpty(), excludedNodeIds + " were excluded");
  }

  private void checkVerdict(BlobHost node) {
    Set<String> expectedNodeIds = Set.of();
    switch (kind) {
      case ZONE_LOST, BLOB_NODES_OF_ZONE_LOST, FROZEN -> {
        runLoadUntil("LostReplicasAreRepaired", () -> status.getUnderReplicatedBlobs() == 0);
        boolean lacksThirdZone = kind != Kind.FROZEN && cluster.blobNodes.size() > 4;
        require(
            "StatusShowsTheSpread",
            lacksThirdZone == (status.getReducedSpreadBlobs() > 0)
                && lacksThirdZone
                    == status.getSpreadWarning().contains(node.config.failureDomain()),
            status.getReducedSpreadBlobs() + " blobs; " + status.getSpreadWarning());
      }
      case CUT_FROM_COORDINATORS -> {
        waitForAppend("ReachableNodeStaysInUse", node);
        require(
            "ReachableNodeKeepsItsReplicas",
            replacementCount == 0 && status.getUnderReplicatedBlobs() == 0,
            replacementCount + " were replaced");
      }
      case FLAPPING -> expectedNodeIds = Set.of(node.getName());
      // The writers may have left the node before they could notice its fault.
      default -> {
        Long suspicionNanos = firstSuspicionNanos.get(node.getName());
        if (suspicionNanos != null) {
          expectedNodeIds = Set.of(node.getName());
          runLoad(
              EXAMINATION_TIMEOUT.minusNanos(clock.getNanoTime() - suspicionNanos),
              () -> !excludedNodeIds.isEmpty());
        }
      }
    }
    require(
        "OnlyDegradedNodeIsExcluded",
        excludedNodeIds.equals(expectedNodeIds),
        excludedNodeIds + " were excluded");
  }

  private void checkReturn(BlobHost node) {
    runLoadUntil(
        "RepairedNodeReturns",
        () ->
            status.getNodesList().stream()
                .anyMatch(
                    other ->
                        other.getId().equals(node.getName())
                            && other.getHealth().equals("healthy")));
    waitForAppend("RepairedNodeIsUsed", node);
    runLoadUntil(
        "SpreadIsRestored",
        () ->
            status.getReducedSpreadBlobs() + status.getUnderReplicatedBlobs() == 0
                && status.getSpreadWarning().isEmpty());
  }

  /** A few writers on many nodes may not choose a usable node for minutes. */
  private void waitForAppend(String name, BlobHost node) {
    appendCounts.clear();
    runLoadUntil(
        name,
        () ->
            appendCounts.contains(node.getName())
                || (cluster.blobNodes.size() > 4 && !unusableNodeIds.contains(node.getName())));
  }

  private void startFault(BlobHost node) {
    List<SimulatedHost> writers =
        ImmutableList.copyOf(Iterables.concat(cluster.engines, cluster.workers));
    List<SimulatedHost> zone = new ArrayList<>(cluster.blobNodes);
    zone.removeIf(host -> !host.config.failureDomain().equals(node.config.failureDomain()));
    switch (kind) {
      case ZONE_LOST -> {
        Stream.of(cluster.workers, cluster.coordinators)
            .filter(hosts -> hosts.size() >= 3)
            .forEach(hosts -> zone.add(draws.drawElement(hosts)));
        zone.forEach(faults::freezeHost);
      }
      case BLOB_NODES_OF_ZONE_LOST -> zone.forEach(faults::freezeHost);
      case ONE_ZONE_LEFT ->
          cluster.blobNodes.stream()
              .filter(host -> !zone.contains(host))
              .forEach(faults::freezeHost);
      case FROZEN -> faults.freezeHost(node);
      case THROTTLED ->
          faults.degradeLink(
              node, new LinkConditions(draws.drawInt(1_000, 5_000), Duration.ZERO, 0));
      case DELAYED ->
          faults.degradeLink(
              node, new LinkConditions(Long.MAX_VALUE, draws.drawMillis(40, 600), 0));
      case LOSSY ->
          faults.degradeLink(node, new LinkConditions(Long.MAX_VALUE, Duration.ZERO, 0.3));
      case STARVED -> faults.repeatFreezes(node, Duration.ofMillis(190), Duration.ofMillis(2));
      case FLAPPING ->
          faults.repeatFreezes(node, Duration.ofSeconds(3), draws.drawMillis(1_000, 4_000));
      case SLOW_DISK -> faults.slowDisk(node);
      case CUT_FROM_WRITERS -> faults.cutOneWay(node, writers);
      case CUT_FROM_COORDINATORS -> faults.cutOneWay(node, cluster.coordinators);
      case SLOW_WRITER ->
          faults.degradeLink(
              writers.getFirst(),
              new LinkConditions(
                  draws.drawInt(1_000_000, 4_000_000), draws.drawMillis(1, 200), 0.1));
      case EVERY_DISK_SLOW -> cluster.blobNodes.forEach(faults::slowDisk);
    }
  }

  /** Returns the longest checkpoint that completes within {@code duration}. */
  private long measureCheckpoints(String name, Duration duration, long maxMillis) {
    maxLatencyMillis = 0;
    checkpointCount = 0;
    appendCounts.clear();
    runLoadFor(duration);
    require(
        name,
        checkpointCount > 0 && maxLatencyMillis <= maxMillis && !appendCounts.isEmpty(),
        "%d checkpoints with %d appends took up to %d ms; the limit is %d ms"
            .formatted(checkpointCount, appendCounts.size(), maxLatencyMillis, maxMillis));
    return maxLatencyMillis;
  }

  private void recordCheckpoint(long latencyMillis) {
    checkpointCount++;
    if (settled
        && firstAppendMillis.isPresent()
        && admin.getWallTimeMillis() - firstAppendMillis.getAsLong() <= MAX_CHECKPOINT_MILLIS) {
      require(
          "CheckpointsSurviveTheFault",
          latencyMillis <= MAX_CHECKPOINT_MILLIS,
          latencyMillis + " ms");
      return;
    }
    maxLatencyMillis = Math.max(maxLatencyMillis, latencyMillis);
  }

  private void runLoadFor(Duration duration) {
    runLoad(duration, () -> false);
  }

  private void runLoadUntil(String name, BooleanSupplier condition) {
    runLoad(RETURN_TIMEOUT, condition);
    require(name, condition.getAsBoolean(), "not within " + RETURN_TIMEOUT.toSeconds() + " s");
  }

  private void runLoad(Duration timeout, BooleanSupplier endCondition) {
    long endNanos = clock.getNanoTime() + timeout.toNanos();
    while (world.getViolation() == null
        && clock.getNanoTime() < endNanos
        && !endCondition.getAsBoolean()) {
      for (SimulatedJob job : world.getJobs()) {
        recovery.removeLimits(job, SimulatedJob.UNREACHABLE_CAP_BYTES);
        job.getSinks().forEach(sink -> sink.setMode(SimulatedSink.Mode.REFUSING));
        IntStream.range(0, 4).forEach(_ -> job.getSource().offerRows(1));
      }
      cluster.engines.forEach(engine -> engine.completesEveryCheckpoint = true);
      admin.fetchStatus().thenAccept(this::recordStatus);
      clock.runFor(POLL_INTERVAL);
    }
  }

  private void recordStatus(GetStatusResponse fetched) {
    status = fetched;
    for (NodeStatus node : status.getNodesList()) {
      if (node.getRole().equals("blob")
          && node.getState().equals("up")
          && Set.of("excluded", "probing").contains(node.getHealth())) {
        excludedNodeIds.add(node.getId());
      }
    }
  }

  private void require(String name, boolean condition, String details) {
    if (!condition) {
      world.recordViolation("%s: %s, with the fault %s".formatted(name, details, kind));
    }
  }
}
