package io.epochlog.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import io.epochlog.coordinator.consensus.election.StopGuard;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.storage.DurableFiles;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Plugins;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.tls.Role;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One node of a {@link LocalCluster}, which may have been started by another process. */
public final class LocalNode {
  static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  static final Duration START_TIMEOUT = Duration.ofMinutes(2);
  private static final Duration STOP_TIMEOUT = StopGuard.TIMEOUT.plusSeconds(15);
  private static final Duration PORT_RELEASE_TIMEOUT = Duration.ofSeconds(2);
  private static final Path SETSID = Path.of("/usr/bin/setsid");
  private static final int LOG_TAIL_BYTES = 2000;

  private final NodeDefinition definition;
  private final Path directory;
  private final Path configFile;
  private final LocalClusterOptions options;
  private volatile @Nullable Process childProcess;

  LocalNode(NodeDefinition definition, ClusterFiles files, LocalClusterOptions options) {
    this.definition = definition;
    this.directory = files.directory().resolve(definition.id().value());
    this.configFile = files.getNodeConfigFile(definition.id());
    this.options = options;
  }

  /** Returns the node's id, such as {@code blob-0}. */
  public NodeId getId() {
    return definition.id();
  }

  /** Returns the node's role. */
  public Role getRole() {
    return definition.role();
  }

  /** Returns the directory that holds all durable state of the node. */
  public Path getDataDirectory() {
    return definition.dataDirectory();
  }

  /** Returns the file to which every run of the node appends its output. */
  public Path getLogFile() {
    return directory.resolve("node.log");
  }

  /** Reads the node's addresses and credentials. */
  public NodeConfig readConfig() {
    return NodeConfig.readFile(configFile);
  }

  /** Returns the node's JVM if it is running or frozen. */
  public Optional<ProcessHandle> findProcess() {
    Process child = childProcess;
    if (child != null && child.isAlive()) {
      return Optional.of(child.toHandle());
    }
    try {
      // The pid may have been reused. A zombie has no arguments, so it does not match either.
      return ProcessHandle.of(Long.parseLong(Files.readString(getPidFile()).strip()))
          .filter(
              process ->
                  List.of(process.info().arguments().orElse(new String[0]))
                      .contains(configFile.toString()));
    } catch (IOException | NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** Returns whether the node's JVM is running or frozen. */
  public boolean isRunning() {
    return findProcess().isPresent();
  }

  /** Starts the node if it is not running, and waits until it serves. That needs no quorum. */
  public void startProcess() throws IOException {
    launchProcess();
    waitUntilStarted();
  }

  /** Sends SIGTERM, and SIGKILL if the node is still running after 15 s. Waits for the exit. */
  public void stopProcess() throws IOException {
    requestStop();
    waitUntilStopped();
  }

  /** Sends SIGKILL and waits for the exit. */
  public void killProcess() {
    findProcess().ifPresent(ProcessHandle::destroyForcibly);
    if (!Polling.waitUntil(STOP_TIMEOUT, POLL_INTERVAL, () -> !isRunning())) {
      throw new CommandException(getId() + " is still running after SIGKILL");
    }
  }

  /** Returns the heap in use after a full collection, which pauses the running node. */
  public long measureLiveHeapBytes() throws IOException {
    String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
    Process process =
        new ProcessBuilder(
                jcmd, Long.toString(findProcess().orElseThrow().pid()), "GC.class_histogram")
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    Matcher total = Pattern.compile("Total\\s+\\d+\\s+(\\d+)").matcher(output);
    if (!total.find()) {
      throw new IOException("jcmd printed no class histogram for " + getId() + ": " + output);
    }
    return Long.parseLong(total.group(1));
  }

  /** Sends SIGSTOP. */
  public void freezeProcess() throws IOException {
    sendSignal("STOP");
  }

  /** Sends SIGCONT. */
  public void resumeProcess() throws IOException {
    sendSignal("CONT");
  }

  /** Returns whether it started a process; false if the node is already running. */
  synchronized boolean launchProcess() throws IOException {
    Files.createDirectories(directory);
    try (FileChannel lockFile = FileChannel.open(directory.resolve("start.lock"), CREATE, WRITE)) {
      lockFile.lock();
      if (isRunning()) {
        return false;
      }
      checkPortsFree();
      Files.deleteIfExists(getReadyFile());
      ProcessBuilder builder =
          new ProcessBuilder(createCommand())
              .directory(directory.toFile())
              .redirectInput(new File("/dev/null"))
              .redirectOutput(Redirect.appendTo(getLogFile().toFile()))
              .redirectErrorStream(true);
      // The node has another working directory.
      Plugins.findDirectory()
          .ifPresent(
              plugins -> builder.environment().put(Plugins.DIRECTORY_VARIABLE, plugins.toString()));
      builder.environment().putAll(options.getEnvironment());
      Process process = builder.start();
      childProcess = process;
      DurableFiles.replaceFile(getPidFile(), (process.pid() + "\n").getBytes(UTF_8));
      return true;
    }
  }

  void waitUntilStarted() throws IOException {
    boolean hasResult =
        Polling.waitUntil(
            START_TIMEOUT, POLL_INTERVAL, () -> Files.exists(getReadyFile()) || !isRunning());
    checkRunning();
    if (!hasResult) {
      throw new CommandException(
          "%s did not start within %s s; see %s"
              .formatted(getId(), START_TIMEOUT.toSeconds(), getLogFile()));
    }
  }

  void checkRunning() throws IOException {
    if (!isRunning()) {
      long tailOffset = Math.max(0, Files.size(getLogFile()) - LOG_TAIL_BYTES);
      byte[] tail = MoreFiles.asByteSource(getLogFile()).slice(tailOffset, LOG_TAIL_BYTES).read();
      // The last line that is not part of a stack trace is the node's own error message.
      String lastLine =
          new String(tail, UTF_8)
              .lines()
              .filter(line -> !line.isBlank() && !line.startsWith("\t"))
              .reduce("", (_, later) -> later);
      throw new CommandException(
          "%s exited while starting; %s ends with: %s".formatted(getId(), getLogFile(), lastLine));
    }
  }

  void requestStop() throws IOException {
    findProcess().ifPresent(ProcessHandle::destroy);
    // A frozen process handles SIGTERM only once it runs again.
    resumeProcess();
  }

  void waitUntilStopped() throws IOException {
    Polling.waitUntil(STOP_TIMEOUT, POLL_INTERVAL, () -> !isRunning());
    killProcess();
    Files.deleteIfExists(getPidFile());
  }

  private Path getPidFile() {
    return directory.resolve("pid");
  }

  private Path getReadyFile() {
    return directory.resolve("ready");
  }

  private void sendSignal(String signalName) throws IOException {
    Optional<ProcessHandle> process = findProcess();
    if (process.isPresent()) {
      // The shell's built-in exists even where no kill program is installed.
      new ProcessBuilder("sh", "-c", "kill -s " + signalName + " " + process.get().pid())
          .redirectError(Redirect.DISCARD)
          .start()
          .onExit()
          .join();
    }
  }

  /** The threads of a killed JVM can hold its sockets for a moment after it looks dead. */
  private void checkPortsFree() {
    int firstPort = definition.firstPort();
    if (!Polling.waitUntil(
        PORT_RELEASE_TIMEOUT,
        POLL_INTERVAL,
        () -> LocalPorts.findUsedPort(firstPort, NodeDefinition.PORT_COUNT).isEmpty())) {
      throw new CommandException(
          "%s cannot bind port %s; stop the process that uses it, or create the cluster with another --base-port"
              .formatted(
                  getId(),
                  LocalPorts.findUsedPort(firstPort, NodeDefinition.PORT_COUNT).orElse(firstPort)));
    }
  }

  private List<String> createCommand() throws IOException {
    List<String> command = new ArrayList<>();
    if (options.isDetached() && Files.isExecutable(SETSID)) {
      // A child is no process group leader, so setsid execs without a fork and keeps the pid.
      command.add(SETSID.toString());
    }
    options
        .findCoreIndex(getId())
        .ifPresent(coreIndex -> command.addAll(List.of("taskset", "-c", coreIndex.toString())));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + writeArgumentFile());
    String aotCache = System.getProperty("epochlog.aotCache");
    if (aotCache != null) {
      command.add("-XX:AOTCache=" + aotCache);
    }
    Splitter.on(CharMatcher.whitespace())
        .omitEmptyStrings()
        .split(System.getenv().getOrDefault("EPOCHLOG_JAVA_OPTS", ""))
        .forEach(command::add);
    command.addAll(options.getJvmOptions(getRole()));
    command.addAll(List.of("io.epochlog.cli.Main", getRole().getName()));
    command.addAll(List.of("--config", configFile.toString()));
    command.addAll(List.of("--ready-file", getReadyFile().toString()));
    return command;
  }

  /** Keeps the class path off the command line, of which ProcessHandle reads only one page. */
  private Path writeArgumentFile() throws IOException {
    String classPath =
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
            .map(entry -> Path.of(entry).toAbsolutePath().toString())
            .collect(Collectors.joining(File.pathSeparator));
    return Files.writeString(
        directory.resolve("jvm.options"),
        "%s\n%s\n%s\n%s\n-cp \"%s\"\n"
            .formatted(
                readResource("common.options"),
                readResource("aot-cache.options"),
                readResource("node.options"),
                getRole() == Role.WORKER ? "" : readResource(getRole().getName() + ".options"),
                classPath.replace("\\", "\\\\").replace("\"", "\\\"")));
  }

  private static String readResource(String name) throws IOException {
    return Resources.toString(Resources.getResource(LocalNode.class, name), UTF_8);
  }
}
