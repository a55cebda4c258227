package io.epochlog.simulation;

import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.simulation.model.EngineStore;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import io.epochlog.worker.WorkerOptions;
import org.jspecify.annotations.Nullable;

/** Runs an outside engine, which writes one job and takes its own checkpoints. */
final class EngineHost extends SimulatedHost {
  final WorkerOptions options;
  final SimulatedJob job;
  final EngineStore store;

  /** Whether a barrier waits behind only one small batch of each writer. */
  boolean hasBoundedBuffers;

  /** Whether the engine has stopped declining and aborting checkpoints. */
  boolean completesEveryCheckpoint;

  /** False for a client of an earlier release, which stores a checkpoint without a request. */
  final boolean preparesCheckpoints;

  private @Nullable EngineRun currentRun;

  EngineHost(World world, NodeConfig config, WorkerOptions options, SimulatedJob job) {
    super(world, config);
    this.options = options;
    this.job = job;
    preparesCheckpoints = world.getDraws().drawChance(0.75);
    store = new EngineStore(job);
  }

  @Override
  void startRole(FakeNode node) {
    restartRun();
  }

  /** Restores the last checkpoint at a new parallelism. The old run goes on for a while. */
  void restartRun() {
    if (!getProcess().isStopped()) {
      currentRun = new EngineRun(this, getProcess());
    }
  }

  /** Returns whether {@code run} may complete checkpoints. */
  boolean isCurrent(EngineRun run) {
    return run.equals(currentRun);
  }
}
