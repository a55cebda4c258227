package io.epochlog.cli.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.blob.BlobNode;
import io.epochlog.blob.BlobServerOptions;
import io.epochlog.cli.common.BaseCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.ErrorMessages;
import io.epochlog.cli.common.Logging;
import io.epochlog.coordinator.CoordinatorNode;
import io.epochlog.core.text.Quantities;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.worker.WorkerNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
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
      return new RunningNode(node, node.getFailure());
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
      // A blob node reports a disk failure to the coordinator and keeps serving reads.
      return new RunningNode(BlobNode.start(config, options), new CompletableFuture<>());
    }
  }

  /** {@code epochlog worker}. */
  @Command(name = "worker", description = "Run a worker in the foreground.")
  public static final class Worker extends ServerCommand {
    @Override
    RunningNode startNode(NodeConfig config) throws IOException {
      WorkerNode node = WorkerNode.start(config);
      return new RunningNode(node, node.getFailure());
    }
  }

  /** A started node, and the fatal error that stops it, if one occurs. */
  record RunningNode(AutoCloseable handle, CompletableFuture<Throwable> failure) {}

  abstract RunningNode startNode(NodeConfig config) throws IOException;

  @Override
  public final Void call() throws IOException {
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
    RunningNode node = startNode(config);
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> closeNode(node.handle(), log), "shutdown"));
    log.info("Started {} with pid {}", config.nodeId(), ProcessHandle.current().pid());
    if (readyFile != null) {
      Files.write(readyFile, new byte[0]);
    }
    Throwable failure = node.failure().join();
    log.error("Stopping after a fatal error", failure);
    throw new CommandException(
        config.nodeId() + " failed: " + ErrorMessages.describeFailure(failure), failure);
  }

  /** An exit without a completed close is a crash, which every role tolerates. */
  private static void closeNode(AutoCloseable node, Logger log) {
    log.info("Stopping");
    Runnable close =
        () -> {
          try {
            node.close();
            log.info("Stopped");
          } catch (Exception e) {
            log.error("Failed to stop cleanly", e);
          }
        };
    Thread closer = Thread.ofPlatform().name("close-node").daemon().start(close);
    Uninterruptibles.joinUninterruptibly(closer, CLOSE_TIMEOUT);
    if (closer.isAlive()) {
      log.warn("Exiting, although the node has not stopped within {} s", CLOSE_TIMEOUT.toSeconds());
    }
  }
}
