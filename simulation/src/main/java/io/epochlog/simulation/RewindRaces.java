package io.epochlog.simulation;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.rpc.proto.RewindSinkRequest;
import io.epochlog.simulation.model.Observer;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.List;
import java.util.Objects;

/** Restores and failovers alone, and a failover between a rewind and the claims that follow it. */
final class RewindRaces implements Observer {
  /** Covers all faults, and ends within a step of {@link RecoveryCheck}. */
  private static final Duration LONG_RETENTION = Duration.ofSeconds(40);

  private final World world;
  private final Administrator admin;
  private boolean injectsFaults = true;

  RewindRaces(World world, Administrator admin) {
    this.admin = admin;
    this.world = world;
  }

  /** Injects the faults for a random time. */
  void injectFaults() {
    world.addObserver(this);
    if (world.getDraws().drawChance(0.3)) {
      loseProgressAfterRestore();
    }
    FaultInjector injector = new FaultInjector(world, listFaults());
    injector.scheduleNextFault();
    runFor(world.getDraws().drawMillis(10_000, 15_000));
    injector.stopFaults();
    injectsFaults = false;
  }

  /** Only {@code --trust-target} continues the sink afterwards. */
  private void loseProgressAfterRestore() {
    SimulatedSink sink = drawSink();
    admin.updateJob(sink.getJob(), update -> update.setRetentionMs(LONG_RETENTION.toMillis()));
    runFor(Duration.ofSeconds(3));
    sink.getReplicas().restoreBackup(/* withinRetention= */ true);
    SinkState state =
        Objects.requireNonNull(world.findSink(sink.getJob().getLogId(), sink.getId()));
    world
        .getCluster()
        .runUntil(
            () -> state.getClaims().hasContradiction(sink.getJob().getLog().getAllVnodes()),
            Duration.ofSeconds(10));
    sink.getReplicas().promoteEmptyStandby();
    runFor(Duration.ofSeconds(8));
  }

  private void rewindTwice() {
    SimulatedSink sink = drawSink();
    if (sink.getReplicas().mayNeedOperator()) {
      admin.rewindSink(sink);
      admin.rewindSink(sink);
    }
  }

  private void runFor(Duration duration) {
    world.getCluster().runUntil(() -> world.getViolation() != null, duration);
  }

  private List<Fault> listFaults() {
    return List.of(
        Fault.createInstant("request two rewinds at once", this::rewindTwice),
        Fault.createInstant("promote a standby", () -> drawSink().getReplicas().promoteStandby()),
        Fault.createInstant(
            "restore a backup",
            () -> drawSink().getReplicas().restoreBackup(world.getDraws().drawChance(0.7))));
  }

  @Override
  public void observeAppliedCommand(Command command) {
    RewindSinkRequest rewind = command.getRewindSink();
    for (SimulatedJob job : world.getJobs()) {
      for (SimulatedSink sink : job.getSinks()) {
        if (injectsFaults
            && job.getName().equals(rewind.getJobName())
            && sink.getName().equals(rewind.getSinkName())
            && world.getDraws().drawChance(0.5)) {
          if (sink.getReplicas().lacksProgress()) {
            sink.getReplicas().promoteCurrentStandby();
          } else {
            sink.getReplicas().promoteStandby();
          }
        }
      }
    }
  }

  private SimulatedSink drawSink() {
    SimulatedJob job = world.getDraws().drawElement(world.getJobs());
    return world.getDraws().drawElement(job.getActiveSinks());
  }
}
