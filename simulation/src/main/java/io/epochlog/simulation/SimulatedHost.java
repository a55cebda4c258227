package io.epochlog.simulation;

import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.simulation.model.World;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A machine, on which one role's process can be stopped and started again. */
abstract class SimulatedHost {
  final World world;
  final NodeConfig config;
  private @Nullable FakeNode process;

  SimulatedHost(World world, NodeConfig config) {
    this.world = world;
    this.config = config;
  }

  /** Starts the production code of the role on {@code node}. */
  abstract void startRole(FakeNode node);

  final String getName() {
    return config.nodeId().value();
  }

  /** Returns the current or last process. */
  final FakeNode getProcess() {
    return Objects.requireNonNull(process);
  }

  final boolean isRunning() {
    return !getProcess().isStopped() && !getProcess().isFrozen();
  }

  final void startIfStopped() {
    if (process == null || process.isStopped()) {
      process = world.getCluster().createNode(getName());
      process.setProcessorCount(world.getDraws().drawInt(1, 3));
      process.setMaxTaskDelay(world.getDraws().drawMillis(1, 30).dividedBy(10));
      startRole(process);
    }
  }

  void losePower() {
    getProcess().losePower();
  }

  /** Describes what an idle process should have released, or returns an empty string. */
  String describeLeaks() {
    int bufferCount = getProcess().getLiveBufferCount();
    return bufferCount == 0 ? "" : getName() + " holds " + bufferCount + " buffers. ";
  }
}
