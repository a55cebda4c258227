package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * With a {@code max_barrier_wait} and one faulty worker, every epoch has segments of the other
 * workers, and commits soon after that wait.
 */
public final class FaultsDelayNoOtherGroup extends Invariant {
  /**
   * For a healthy group's upload and report, the commit, and one replacement of groups before it.
   */
  private static final Duration MARGIN = Duration.ofMillis(50);

  private final List<WorkerIdentity> healthyWorkers;
  private final Duration maxLatency;
  private final LongSupplier wallClock;
  private boolean active = true;

  /** Creates the invariant for the only job, whose worker {@code faultyNodeId} is about to fail. */
  public FaultsDelayNoOtherGroup(World world, String faultyNodeId, LongSupplier wallClock) {
    super(world);
    this.wallClock = wallClock;
    maxLatency = world.findMaxBarrierWait().orElseThrow().plus(MARGIN);
    healthyWorkers =
        world.getJobs().getFirst().getLog().getWriters().getPlan().getGroupsList().stream()
            .map(ActorGroup::getWorker)
            .filter(worker -> !worker.getNodeId().equals(faultyNodeId))
            .toList();
  }

  /** Ends the checks, before a fault that concerns all groups. */
  public void stopChecks() {
    active = false;
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (!active || !command.hasCommitCheckpoint()) {
      return;
    }
    CommitCheckpoint commit = command.getCommitCheckpoint();
    long epoch = commit.getPhase().getEpoch();
    long latencyMillis = wallClock.getAsLong() - commit.getDueAtMs();
    require(
        latencyMillis <= maxLatency.toMillis(),
        "epoch %d was committed %d ms after its barrier",
        epoch,
        latencyMillis);
    for (WorkerIdentity worker : healthyWorkers) {
      require(
          commit.getReportsList().stream()
              .anyMatch(
                  report ->
                      report.getWorker().equals(worker) && report.getPhase().getEpoch() == epoch),
          "epoch %d lacks the segment of the healthy %s",
          epoch,
          worker.getNodeId());
    }
  }
}
