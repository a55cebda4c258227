package io.epochlog.worker;

import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.core.block.ZstdLibrary;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.NodeStatus;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A worker on real threads and sockets. It has no durable state. */
public final class WorkerNode implements AutoCloseable {
  private static final long STOP_TIMEOUT_SECONDS = 3;

  private final NodeRuntime runtime;
  private final Worker worker;
  private boolean closed;

  private WorkerNode(NodeRuntime runtime, Worker worker) {
    this.runtime = runtime;
    this.worker = worker;
  }

  /** Starts a node. It registers with the coordinator in the background. */
  public static WorkerNode start(
      NodeConfig config, ConnectorRegistry connectors, WorkerOptions options) throws IOException {
    ZstdLibrary.loadLibrary();
    NodeRuntime runtime = new NettyRuntime(config.cluster());
    try {
      Worker worker = Worker.start(runtime, config, connectors, options);
      worker.reportForeignCpuPercent(new ForeignCpuMeter(Path.of("/proc"))::measurePercent);
      return new WorkerNode(runtime, worker);
    } catch (RuntimeException failure) {
      runtime.close();
      throw failure;
    }
  }

  /** See {@link Worker#getFailure}. */
  public CompletableFuture<Throwable> getFailure() {
    return worker.getFailure();
  }

  /** See {@link Worker#describeNode}. */
  public CompletableFuture<NodeStatus> describeNode() {
    return worker.describeNode();
  }

  /** Hands the actors to other workers, and closes the connections. */
  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    try (runtime) {
      // Nothing here is needed for safety, so a stuck sink need not delay the exit.
      worker.stop().completeOnTimeout(null, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
    }
  }
}
