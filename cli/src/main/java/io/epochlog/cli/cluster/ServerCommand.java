package io.epochlog.cli.cluster;

import com.google.common.util.concurrent.Uninterruptibles;
import io.epochlog.blob.BlobNode;
import io.epochlog.blob.BlobServerOptions;
import io.epochlog.cli.common.BaseCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.cli.common.Logging;
import io.epochlog.core.text.Quantities;
import io.epochlog.rpc.config.NodeConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

/** Runs one node in the foreground until SIGTERM or SIGINT. */
public abstract class ServerCommand extends BaseCommand implements Callable<Integer> {
  private static final Duration CLOSE_TIMEOUT = Duration.ofSeconds(10);

  @Option(
      names = "--ready-file",
      paramLabel = "FILE",
      description = "Create this file once the node has started.")
  private @Nullable Path readyFile;

  /** {@code epochlog blob}. */
  @Command(name = "blob", description = "Run a blob node in the foreground.")
  public static final class Blob extends ServerCommand {
    @Option(
        names = "--capacity",
        paramLabel = "SIZE",
        description = "Store at most this much, such as 100GiB. Default: the disk's size.")
    private @Nullable String capacity;

    @Override
    AutoCloseable startNode(NodeConfig config) throws Exception {
      BlobServerOptions options = BlobServerOptions.DEFAULTS;
      if (capacity != null) {
        options =
            options.withCapacityBytes(
                parseOption("--capacity", capacity, Quantities::parseByteSize));
      }
      return BlobNode.start(config, options);
    }
  }

  abstract AutoCloseable startNode(NodeConfig config) throws Exception;

  @Override
  public final Integer call() throws Exception {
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
    AutoCloseable node = startNode(config);
    CountDownLatch stopped = new CountDownLatch(1);
    Runnable shutdown =
        () -> {
          closeNode(node, log);
          stopped.countDown();
        };
    Runtime.getRuntime().addShutdownHook(new Thread(shutdown, "shutdown"));
    log.info("Started {} with pid {}", config.nodeId(), ProcessHandle.current().pid());
    if (readyFile != null) {
      Files.write(readyFile, new byte[0]);
    }
    stopped.await();
    return ExitCode.OK;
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
