package io.epochlog.cli.cluster;

import io.epochlog.blob.BlobNode;
import io.epochlog.blob.BlobServerOptions;
import io.epochlog.cli.common.BaseCommand;
import io.epochlog.cli.common.ClientWarmUp;
import io.epochlog.cli.common.Logging;
import io.epochlog.cli.metrics.MonitoredNode;
import io.epochlog.cli.metrics.MonitoringServer;
import io.epochlog.coordinator.CoordinatorNode;
import io.epochlog.core.text.Quantities;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.ErrorMessages;
import io.epochlog.jobs.common.Plugins;
import io.epochlog.rpc.config.Addresses;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.tls.Role;
import io.epochlog.worker.WorkerNode;
import io.epochlog.worker.WorkerOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until SIGTERM, SIGINT or a fatal error. */
public abstract class ServerCommand extends BaseCommand implements Callable<Void> {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--ready-file",
      paramLabel = "FILE",
      description = "Create this file once the node has started.")
  private @Nullable Path readyFile;

  /** {@code epochlog coordinator}. */
  @Command(name = "coordinator", description = "Run a coordinator in the foreground.")
  public static final class Coordinator extends ServerCommand {
    @Override
    RunningNode startNode(NodeConfig config) throws IOException {
      CoordinatorNode node = CoordinatorNode.start(config);
      return new RunningNode(
          node,
          node.getFailure(),
          new MonitoredNode(
              config.nodeId(),
              Role.COORDINATOR,
              node::describeNode,
              Optional.of(node::answerRequest)),
          node::prepareStop);
    }
  }

  /** {@code epochlog blob}. */
  @Command(name = "blob", description = "Run a blob node in the foreground.")
  public static final class Blob extends ServerCommand {
    @Option(
        names = "--capacity",
        paramLabel = "SIZE",
        description = "Store at most this much, such as 100GiB. Default: the disk's size.")
    private @Nullable String capacity;

    @Override
    RunningNode startNode(NodeConfig config) throws IOException {
      BlobServerOptions options = BlobServerOptions.DEFAULTS;
      if (capacity != null) {
        options =
            options.withCapacityBytes(
                parseOption("--capacity", capacity, Quantities::parseByteSize));
      }
      BlobNode node = BlobNode.start(config, options);
      // A blob node reports a disk failure to the coordinator and keeps serving reads.
      return new RunningNode(
          node,
          new CompletableFuture<>(),
          new MonitoredNode(config.nodeId(), Role.BLOB, node::describeNode, Optional.empty()));
    }
  }

  /** {@code epochlog worker}. */
  @Command(name = "worker", description = "Run a worker in the foreground.")
  public static final class Worker extends ServerCommand {
    @Override
    RunningNode startNode(NodeConfig config) throws IOException {
      WorkerNode node =
          WorkerNode.start(
              config,
              Plugins.loadConnectors(),
              WorkerOptions.fitHeap(Runtime.getRuntime().maxMemory()));
      return new RunningNode(
          node,
          node.getFailure(),
          new MonitoredNode(config.nodeId(), Role.WORKER, node::describeNode, Optional.empty()));
    }
  }

  /** A started node, and the fatal error that stops it, if one occurs. */
  record RunningNode(
      AutoCloseable handle,
      CompletableFuture<Throwable> failure,
      MonitoredNode queries,
      Supplier<CompletableFuture<?>> prepareStop) {
    RunningNode(AutoCloseable handle, CompletableFuture<Throwable> failure, MonitoredNode queries) {
      this(handle, failure, queries, () -> CompletableFuture.completedFuture(null));
    }
  }

  abstract RunningNode startNode(NodeConfig config) throws IOException;

  @Override
  public final Void call() throws IOException {
    ClientWarmUp.joinThreads();
    Logging.enableServerLog();
    Logger log = LoggerFactory.getLogger(ServerCommand.class);
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) ->
            log.error("Uncaught exception in thread {}", thread.getName(), failure));
    Path configFile =
        findConfigOption()
            .orElseThrow(
                () ->
                    new CommandException(
                        "pass --config with the node's node.yaml, which 'cluster configure' writes"));
    NodeConfig config = NodeConfig.readFile(configFile);
    CompletableFuture<Object> stopSignal = StopSignals.installHandlers();
    RunningNode node = startNode(config);
    boolean closed;
    try (MonitoringServer _ = startMonitoring(config, node)) {
      log.info("Started {} with pid {}", config.nodeId(), ProcessHandle.current().pid());
      if (readyFile != null) {
        Files.write(readyFile, new byte[0]);
      }
      CompletableFuture<?> stopPermission = stopSignal.thenCompose(_ -> node.prepareStop().get());
      if (CompletableFuture.anyOf(node.failure(), stopPermission).join()
          instanceof Throwable failure) {
        log.error("Stopping after a fatal error", failure);
        throw new CommandException(
            config.nodeId() + " failed: " + ErrorMessages.describeFailure(failure), failure);
      }
    } finally {
      closed = closeNode(node.handle(), log);
    }
    if (!closed) {
      throw new CommandException(
          config.nodeId()
              + " did not stop cleanly; it recovers at its next start, as after a crash");
    }
    return null;
  }

  private static @Nullable MonitoringServer startMonitoring(NodeConfig config, RunningNode node)
      throws IOException {
    String address = config.httpAddress();
    return address == null
        ? null
        : new MonitoringServer(Addresses.resolveAddress(address, config.cluster()), node.queries());
  }

  /**
   * Returns whether the node closed in time. Exiting without that is a crash, which every role
   * tolerates.
   */
  private static boolean closeNode(AutoCloseable node, Logger log) {
    log.info("Stopping");
    CompletableFuture<Boolean> closed = new CompletableFuture<>();
    Runnable close =
        () -> {
          try {
            node.close();
            log.info("Stopped");
            closed.complete(true);
          } catch (Exception e) {
            log.error("Failed to stop cleanly", e);
            closed.complete(false);
          }
        };
    Thread.ofPlatform().name("close-node").daemon().start(close);
    return closed.completeOnTimeout(false, CLOSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS).join();
  }
}
