package io.epochlog.simulation;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.write.checkpoint.BarrierSchedule;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The scenario in which reports are slower than the interval, and then the leader fails. */
final class PlannedBarrierRaces implements WorkerFaults.Script {
  private static final Duration REPORT_DELAY = Duration.ofMillis(250);
  private static final long MAX_FOLLOWER_FAULT_MILLIS = 750;
  private static final Duration PERIOD = Duration.ofSeconds(4);

  @Override
  public void runFault(SimulatedCluster cluster, LastingFaults faults, SteadyLoad load) {
    new Races(cluster, faults, load).runRaces();
  }

  private static final class Races implements Observer {
    private final SimulatedCluster cluster;
    private final LastingFaults faults;
    private final SteadyLoad load;
    private final World world;
    private final SimulatedJob job;
    private long announcedEpoch;

    Races(SimulatedCluster cluster, LastingFaults faults, SteadyLoad load) {
      this.cluster = cluster;
      this.faults = faults;
      this.load = load;
      world = cluster.workers.getFirst().world;
      job = world.getJobs().getFirst();
    }

    void runRaces() {
      world.addObserver(this);
      long generation = getLog().getWriters().getGeneration().value();
      delayAllReports();
      failFollower();
      failLeaderWithAnsweredReports();
      failLeaderAfterRaisingInterval();
      require(
          getLog().getWriters().getGeneration().value() == generation,
          "LeaderChangesRestartNoWriter: generation %d was replaced".formatted(generation));
    }

    @Override
    public void observeResponse(FakeNode server, Request request, Response response) {
      if (!response.hasPollWriter() || world.getMetadata().findLog(job.getLogId()) == null) {
        return;
      }
      PollWriterResponse poll = response.getPollWriter();
      announcedEpoch = Math.max(announcedEpoch, poll.getBarrierEpoch());
      require(
          poll.getBarrierEpoch() - getCommittedEpoch() <= BarrierSchedule.MAX_OPEN_COUNT,
          "OpenBarriersAreBounded: barrier %d follows epoch %d"
              .formatted(poll.getBarrierEpoch(), getCommittedEpoch()));
    }

    private void delayAllReports() {
      delayReports(_ -> true);
      load.runFor(Duration.ofSeconds(1));
      long firstEpoch = getCommittedEpoch();
      load.runFor(PERIOD);
      long epochCount = getCommittedEpoch() - firstEpoch;
      require(
          epochCount >= PERIOD.toMillis() / getLog().getSpec().getCheckpointIntervalMs() - 2,
          "SlowReportsSkipNoBarrier: %d checkpoints in %s".formatted(epochCount, PERIOD));
    }

    /** In a large cluster, the follower relays for half of the nodes. */
    private void failFollower() {
      delayReports(_ -> false);
      load.runFor(Duration.ofSeconds(1));
      String leaderId = cluster.consensus.findLeader().orElseThrow().value();
      Map<Boolean, List<CoordinatorHost>> hosts =
          cluster.coordinators.stream()
              .collect(Collectors.partitioningBy(host -> host.getName().equals(leaderId)));
      List<CoordinatorHost> followers = requireNonNull(hosts.get(false));
      if (followers.isEmpty()) {
        return;
      }
      CoordinatorHost follower = world.getDraws().drawElement(followers);
      switch (world.getDraws().drawInt(0, 2)) {
        case 0 -> faults.freezeHost(follower);
        case 1 -> faults.cutOneWay(follower, cluster.workers);
        default -> faults.cutOneWay(follower, requireNonNull(hosts.get(true)));
      }
      SteadyLoad.Period period = load.runFor(PERIOD);
      require(
          period.maxCheckpointMillis() < MAX_FOLLOWER_FAULT_MILLIS
              && period.unhealthyWorkerIds().isEmpty(),
          "FollowerFaultsCostLittle: " + period);
      faults.endFaults();
    }

    /** Only the failed leader has the other workers' reports of several epochs. */
    private void failLeaderWithAnsweredReports() {
      String lateWorkerId = cluster.workers.getFirst().getName();
      delayReports(lateWorkerId::equals);
      load.runFor(Duration.ofSeconds(1));
      failLeader();
    }

    /** The next leader plans nothing ahead, so only the writers know of the later barriers. */
    private void failLeaderAfterRaisingInterval() {
      new Administrator(world, cluster.config)
          .updateJob(job, update -> update.setCheckpointIntervalMs(3000));
      world
          .getCluster()
          .runUntil(() -> getLog().getSpec().getCheckpointIntervalMs() == 3000, PERIOD);
      long plannedEpoch = announcedEpoch;
      failLeader();
      require(
          getCommittedEpoch() >= plannedEpoch,
          "PlannedBarriersSurviveTheirLeader: epoch %d is committed, and barrier %d was issued"
              .formatted(getCommittedEpoch(), plannedEpoch));
    }

    private void failLeader() {
      world.getCluster().runFor(world.getDraws().drawMillis(1, 120));
      LeaderOverload.failLeader(cluster, faults, world.getDraws(), () -> {});
      delayReports(_ -> false);
      load.runFor(PERIOD);
      faults.endFaults();
      load.runFor(Duration.ofSeconds(1));
    }

    private void delayReports(Predicate<String> isLateWorker) {
      cluster.setRequestDelay(
          request ->
              request.getReportPhase().hasSegment()
                      && isLateWorker.test(request.getReportPhase().getWorker().getNodeId())
                  ? REPORT_DELAY
                  : Duration.ZERO);
    }

    private LogState getLog() {
      return job.getLog();
    }

    private long getCommittedEpoch() {
      return getLog().getCommittedEpoch().value();
    }

    private void require(boolean condition, String violation) {
      if (!condition) {
        world.recordViolation(violation);
      }
    }
  }
}
