package io.epochlog.simulation;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.fake.FakeNetwork;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Scripted changes of leader, each in one short interval of the protocol of a job's two writers.
 */
final class AdoptionRaces implements Observer {
  private final World world;
  private final SimulatedCluster cluster;
  private final SimulatedJob job;
  private final Consumer<Duration> load;
  private final LastingFaults faults;
  private final FakeNetwork network;
  private final Set<Long> undeliveredBlobIds = new TreeSet<>();
  private BiConsumer<Request, Response> responseListener = (_, _) -> {};

  /** {@code load} offers rows while it runs the cluster for the given time. */
  AdoptionRaces(World world, SimulatedCluster cluster, SimulatedJob job, Consumer<Duration> load) {
    this.world = world;
    this.cluster = cluster;
    this.job = job;
    this.load = load;
    faults = new LastingFaults(world);
    network = world.getCluster().getNetwork();
  }

  void runRaces() {
    world.addObserver(this);
    List<Runnable> races =
        List.of(
            this::delayFirstPoll,
            this::loseAllocationReply,
            this::delayBlobLengths,
            this::loseAbort);
    for (Runnable race : races) {
      race.run();
      responseListener = (_, _) -> {};
      network.setInterceptor(_ -> Duration.ZERO);
      cluster.setRequestDelay(_ -> Duration.ZERO);
      faults.endFaults();
      load.accept(Duration.ofSeconds(4));
    }
  }

  @Override
  public void observeAppliedCommand(Command command) {
    long nextBlobId = world.getMetadata().getBlobs().getNextBlobId();
    for (int count = command.getAllocateBlobs().getReplicaSetsCount(); count > 0; count--) {
      undeliveredBlobIds.add(nextBlobId - count);
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    responseListener.accept(request, response);
  }

  /** The delayed writer may hold all credit that the cap leaves. */
  private void delayFirstPoll() {
    String lateWorkerId = getWriterId(0);
    killLeader();
    cluster.setRequestDelay(
        request ->
            request.getPollWriter().getWriter().getWorker().getNodeId().equals(lateWorkerId)
                ? Duration.ofMillis(400)
                : Duration.ZERO);
    Set<String> pollerIds = new HashSet<>();
    responseListener =
        (request, response) -> {
          PollWriterRequest poll = request.getPollWriter();
          if (response.hasPollWriter()) {
            pollerIds.add(poll.getWriter().getWorker().getNodeId());
            require(
                pollerIds.contains(lateWorkerId)
                    || response.getPollWriter().getCreditLimitBytes() <= poll.getHeldCreditBytes(),
                "CreditWaitsForAllWriters: a limit has risen before the first poll of "
                    + lateWorkerId);
          }
        };
    load.accept(Duration.ofSeconds(4));
  }

  private void loseAllocationReply() {
    undeliveredBlobIds.clear();
    network.setInterceptor(
        message ->
            message.request().hasAllocateBlobs() && message.isReply()
                ? Duration.ofMinutes(1)
                : Duration.ZERO);
    for (int step = 0; step < 1000 && undeliveredBlobIds.isEmpty(); step++) {
      job.getSource().offerRows(0, 1);
      world.getCluster().runUntil(() -> !undeliveredBlobIds.isEmpty(), Duration.ofMillis(500));
    }
    Set<Long> lostBlobIds = new TreeSet<>(undeliveredBlobIds);
    require(!lostBlobIds.isEmpty(), "LeaderChangesLeaveNoOrphans: no blob was allocated");
    killLeader();
    network.setInterceptor(_ -> Duration.ZERO);
    responseListener =
        (_, response) ->
            response
                .getAllocateBlobs()
                .getBlobsList()
                .forEach(blob -> lostBlobIds.remove(blob.getBlobId()));
    load.accept(Duration.ofSeconds(8));
    require(
        lostBlobIds.isEmpty(),
        "LeaderChangesLeaveNoOrphans: no writer has received the blobs " + lostBlobIds);
  }

  /** The reported extents exceed every length that the new leader receives from the blob nodes. */
  private void delayBlobLengths() {
    killLeader();
    world.getCluster().runFor(Duration.ofSeconds(5));
    waitForCheckpoint(Duration.ofSeconds(3));
    world.getCluster().runFor(Duration.ofMillis(800));
    long savedRowCount = job.getSavedRows().getRowCount();
    network.setInterceptor(
        message ->
            message.request().hasBlobHeartbeat() && !message.isReply()
                ? Duration.ofMillis(700)
                : Duration.ZERO);
    job.getSource().offerRows(0, 1);
    world.getCluster().runFor(Duration.ofMillis(650));
    require(
        job.getSavedRows().getRowCount() > savedRowCount,
        "AdoptedBlobsAreTrusted: the checkpoint waits for a blob node's heartbeat");
  }

  /**
   * The leader closes a writer as in an abort, by a refused poll or by withdrawing its assignment,
   * and fails before it commits the next generation.
   */
  private void loseAbort() {
    String workerId = getWriterId(1);
    long generation = job.getLog().getWriters().getGeneration().value();
    boolean refusesPoll = world.getDraws().drawChance(0.5);
    AtomicBoolean closed = new AtomicBoolean();
    CoordinatorHost leader = getLeader();
    leader.setScriptedAnswer(
        request -> {
          if (refusesPoll
              && request.getPollWriter().getWriter().getWorker().getNodeId().equals(workerId)) {
            closed.set(true);
            throw new RpcException(ErrorCode.FENCED, "generation " + generation + " is aborted");
          }
          if (refusesPoll || !isHeartbeatOf(request, workerId)) {
            return Optional.empty();
          }
          closed.set(true);
          Response.Builder withdrawal = Response.newBuilder();
          withdrawal
              .getPollAssignmentsBuilder()
              .setVersion(request.getPollAssignments().getVersion() + 1)
              .getIndexBuilder();
          return Optional.of(withdrawal.build());
        });
    world.getCluster().runUntil(closed::get, Duration.ofSeconds(5));
    world.getCluster().runFor(Duration.ofMillis(20));
    killLeader();
    leader.setScriptedAnswer(_ -> Optional.empty());
    AtomicBoolean assigned = new AtomicBoolean();
    responseListener =
        (request, response) -> {
          if (response.hasPollAssignments() && isHeartbeatOf(request, workerId)) {
            assigned.set(true);
          }
          PollWriterRequest poll = request.getPollWriter();
          require(
              poll.getWriter().getGeneration() != generation || poll.getPollNumber() > 1,
              "WritersStartOnce: "
                  + workerId
                  + " has started a second writer in generation "
                  + generation);
        };
    world.getCluster().runUntil(assigned::get, Duration.ofSeconds(15));
    load.accept(Duration.ofSeconds(1));
    require(
        job.getLog().getWriters().getGeneration().value() > generation,
        "ClosedWritersEndTheirGeneration: no new generation 1 s after the heartbeat of "
            + workerId);
  }

  private static boolean isHeartbeatOf(Request request, String workerId) {
    return request.getPollAssignments().getWorker().getNodeId().equals(workerId);
  }

  private boolean waitForCheckpoint(Duration timeout) {
    long epoch = job.getLog().getCommittedEpoch().value();
    return world
        .getCluster()
        .runUntil(() -> job.getLog().getCommittedEpoch().value() > epoch, timeout);
  }

  private String getWriterId(int index) {
    return job.getLog().getWriters().getPlan().getGroups(index).getWorker().getNodeId();
  }

  private CoordinatorHost getLeader() {
    String leaderId = cluster.consensus.findLeader().orElseThrow().value();
    return cluster.coordinators.stream()
        .filter(host -> host.getName().equals(leaderId))
        .findFirst()
        .orElseThrow();
  }

  private void killLeader() {
    CoordinatorHost leader = getLeader();
    leader.losePower();
    faults.addEnd(leader::startIfStopped);
  }

  private void require(boolean condition, String violation) {
    if (!condition) {
      world.recordViolation(violation);
    }
  }
}
