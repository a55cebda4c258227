package io.epochlog.testing;

import com.google.common.collect.MoreCollectors;
import io.epochlog.rpc.config.LocalPorts;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import redis.clients.jedis.Jedis;

/** A real Valkey or Redis server with an append-only file, on a free loopback port. */
public final class ValkeyServer implements AutoCloseable {
  private static final Duration START_TIMEOUT = Duration.ofMinutes(1);
  private static final Pattern READY_PATTERN =
      Pattern.compile("Ready to accept connections|Sentinel ID is");

  private int port = LocalPorts.findFreeRange(1);
  private final Path logFile;
  private final List<String> command = new ArrayList<>();
  private Process process;

  /**
   * Starts a server that keeps its data in {@code directory}.
   *
   * @param product {@code valkey} or {@code redis}
   * @param arguments further arguments of the server
   */
  public ValkeyServer(String product, Path directory, String... arguments) throws IOException {
    this(List.of(findProgram(product).toString()), directory, arguments);
  }

  private ValkeyServer(List<String> program, Path directory, String... arguments)
      throws IOException {
    logFile = Files.createDirectories(directory).resolve("server.log");
    command.addAll(program);
    Collections.addAll(
        command,
        "--bind",
        "127.0.0.1",
        "--port",
        Integer.toString(port),
        "--dir",
        directory.toString(),
        "--appendonly",
        "yes",
        "--save",
        "",
        "--repl-diskless-sync-delay",
        "0");
    Collections.addAll(command, arguments);
    process = startProcess(command, logFile);
  }

  /** Starts a Sentinel that monitors no server. */
  public static ValkeyServer startSentinel(String product, Path directory) throws IOException {
    Path file = Files.createFile(Files.createDirectories(directory).resolve("sentinel.conf"));
    return new ValkeyServer(
        List.of(findProgram(product).toString(), file.toString(), "--sentinel"), directory);
  }

  public int getPort() {
    return port;
  }

  /** Returns the value of a sink's option {@code url}. */
  public String getUrl() {
    return "redis://127.0.0.1:" + port;
  }

  /** Opens a connection, which the caller closes. */
  public Jedis openClient() {
    return new Jedis("127.0.0.1", port, (int) START_TIMEOUT.toMillis());
  }

  /** Starts the server again after {@link #stopImmediately}. */
  public void startAgain() throws IOException {
    process = startProcess(command, logFile);
  }

  /** Replicates the present data of {@code primary}, and none of its later writes. */
  public void copyDataFrom(ValkeyServer primary) throws IOException {
    try (Jedis client = openClient()) {
      client.replicaof("127.0.0.1", primary.port);
      waitForInfo(
          "master_link_status:up",
          "aof_enabled:1",
          "aof_rewrite_in_progress:0",
          "aof_rewrite_scheduled:0");
      client.replicaofNoOne();
    }
  }

  /** Kills {@code primary} and listens on its port, as when a failover moves an address. */
  public void replacePrimary(ValkeyServer primary) {
    primary.stopImmediately();
    try (Jedis client = openClient()) {
      client.configSet("port", Integer.toString(primary.port));
    }
    port = primary.port;
    command.set(command.indexOf("--port") + 1, Integer.toString(port));
  }

  /** Kills the server. */
  public void stopImmediately() {
    process.descendants().forEach(ProcessHandle::destroyForcibly);
    process.destroyForcibly().onExit().join();
  }

  /**
   * Notes the length of the append-only file. Closing the result restarts the server without the
   * later writes, as after a power loss.
   */
  public AutoCloseable createRestorePoint() throws IOException {
    // The server postpones its writes to the file while an fsync is running.
    waitForInfo("aof_buffer_length:0");
    try (Stream<Path> files = Files.list(logFile.resolveSibling("appendonlydir"))) {
      Path file =
          files
              .filter(path -> path.toString().endsWith(".incr.aof"))
              .collect(MoreCollectors.onlyElement());
      long length = Files.size(file);
      return () -> {
        stopImmediately();
        try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
          channel.truncate(length);
        }
        startAgain();
      };
    }
  }

  @Override
  public void close() {
    stopImmediately();
  }

  private void waitForInfo(String... lines) throws IOException {
    long startNanos = System.nanoTime();
    try (Jedis client = openClient()) {
      while (!client.info().lines().toList().containsAll(List.of(lines))) {
        if (System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
          throw new IOException(
              "INFO did not show %s within %s".formatted(List.of(lines), START_TIMEOUT));
        }
        LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
      }
    }
  }

  /** The server's own log shows that it, and no other process, listens on the port. */
  private static Process startProcess(List<String> command, Path logFile) throws IOException {
    Process started =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(logFile.toFile())
            .start();
    long startNanos = System.nanoTime();
    while (!READY_PATTERN.matcher(Files.readString(logFile)).find()) {
      if (!started.isAlive() || System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        started.destroyForcibly();
        throw new IOException(command.getFirst() + " did not start: " + Files.readString(logFile));
      }
      LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
    }
    return started;
  }

  private static Path findProgram(String product) throws IOException {
    Path installed = Path.of(System.getProperty("user.home"), ".cache", "epochlog", product, "bin");
    return Stream.of(
            (installed + File.pathSeparator + System.getenv("PATH")).split(File.pathSeparator, -1))
        .map(directory -> Path.of(directory, product + "-server"))
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new IOException(
                    "%s-server is neither on PATH nor in %s; bin/install-test-dependencies installs it"
                        .formatted(product, installed)));
  }
}
