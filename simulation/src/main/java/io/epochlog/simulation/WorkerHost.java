package io.epochlog.simulation;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.simulation.model.SimulatedConnectors;
import io.epochlog.simulation.model.World;
import io.epochlog.worker.Worker;
import io.epochlog.worker.WorkerOptions;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Runs a {@link Worker} with the simulated connectors. */
final class WorkerHost extends SimulatedHost {
  private final WorkerOptions options;
  private @Nullable SimulatedConnectors connectors;
  private @Nullable Worker worker;

  WorkerHost(World world, NodeConfig config, WorkerOptions options) {
    super(world, config);
    this.options = options;
  }

  @Override
  void startRole(FakeNode node) {
    connectors = new SimulatedConnectors(world);
    ConnectorRegistry registry = new ConnectorRegistry(List.of(connectors), List.of(connectors));
    worker = Worker.start(node, config, registry, options);
    worker
        .getFailure()
        .thenAccept(
            failure ->
                world.recordViolation(
                    getName() + " failed: " + Throwables.getStackTraceAsString(failure)));
  }

  SimulatedConnectors getConnectors() {
    return Objects.requireNonNull(connectors);
  }

  /** Starts the stop that SIGTERM causes. */
  void leaveCluster() {
    Objects.requireNonNull(worker).stop().thenRun(getProcess()::close);
  }

  @Override
  String describeLeaks() {
    long connectionCount = Objects.requireNonNull(connectors).countOpenConnections();
    return super.describeLeaks()
        + (connectionCount == 0 ? "" : getName() + " holds " + connectionCount + " connections. ");
  }
}
