package io.epochlog.cli.cluster;

import io.epochlog.client.admin.AdminClient;
import io.epochlog.core.storage.DurableFiles;
import io.epochlog.core.text.Suggestions;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Polling;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.NodeStatus;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A cluster on this machine: one JVM for each node, on loopback, with this JVM's class path.
 * Nothing restarts a node by itself. Expected failures are {@link CommandException}s.
 */
public final class LocalCluster implements AutoCloseable {
  private static final String LAYOUT_FILE_NAME = "layout";
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration REAP_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration STATUS_INTERVAL = Duration.ofMillis(100);

  private final ClusterFiles files;
  private final List<LocalNode> nodes;
  private final Thread shutdownHook = new Thread(this::killNodes, "local-cluster-shutdown");

  private LocalCluster(Path directory, LocalLayout layout, LocalClusterOptions options) {
    ClusterFiles clusterFiles = new ClusterFiles(directory);
    this.files = clusterFiles;
    this.nodes =
        layout.defineNodes(directory).stream()
            .map(definition -> new LocalNode(definition, clusterFiles, options))
            .toList();
  }

  /**
   * Creates a cluster in {@code directory}, or opens the one that is there and adds nodes up to the
   * requested counts. Then calls {@link #startNodes}.
   */
  public static LocalCluster start(Path directory, LocalClusterOptions options) throws IOException {
    LocalLayout layout =
        isClusterDirectory(directory)
            ? LocalLayout.readFile(directory.resolve(LAYOUT_FILE_NAME)).applyOptions(options)
            : createCheckedLayout(options);
    DurableFiles.createDirectories(directory.toAbsolutePath());
    Path realDirectory = directory.toRealPath();
    LocalCluster cluster = new LocalCluster(realDirectory, layout, options);
    List<NodeDefinition> definitions = layout.defineNodes(realDirectory, options.getZoneCount());
    if (options.replacesAuthority() && !layout.isPlaintext()) {
      cluster.replaceAuthority(definitions);
    }
    // A node that cannot get a certificate must not enter the layout.
    cluster.files.writeFiles(
        definitions, layout.isPlaintext(), /* allowsAddedCoordinators= */ false);
    layout.writeFile(realDirectory.resolve(LAYOUT_FILE_NAME));
    if (!options.isDetached()) {
      Runtime.getRuntime().addShutdownHook(cluster.shutdownHook);
    }
    cluster.startNodes();
    return cluster;
  }

  /** Opens an existing cluster without starting a node. Nodes that it starts are detached. */
  public static LocalCluster open(Path directory) throws IOException {
    if (!isClusterDirectory(directory)) {
      throw new CommandException(
          "%s holds no cluster; create one with: epochlog cluster up --dir %s"
              .formatted(directory, directory));
    }
    return new LocalCluster(
        directory.toRealPath(),
        LocalLayout.readFile(directory.resolve(LAYOUT_FILE_NAME)),
        new LocalClusterOptions().setDetached(true));
  }

  static boolean isClusterDirectory(Path directory) {
    return Files.exists(directory.resolve(LAYOUT_FILE_NAME));
  }

  /** A layout is permanent, so a port conflict must be found before it is stored. */
  private static LocalLayout createCheckedLayout(LocalClusterOptions options) {
    LocalLayout layout = LocalLayout.createLayout(options);
    LocalPorts.findUsedPort(
            layout.basePort(), layout.nodeRoles().size() * NodeDefinition.PORT_COUNT)
        .ifPresent(
            port -> {
              throw new CommandException(
                  "cannot bind port %s; stop the process that uses it, or pass another --base-port"
                      .formatted(port));
            });
    return layout;
  }

  /** Returns the file that client commands take as {@code --config}. */
  public Path getClientConfigFile() {
    return files.getClientConfigFile();
  }

  /** Reads the cluster's addresses with an administrator's credentials. */
  public ClusterConfig readClientConfig() {
    return ClusterConfig.readFile(getClientConfigFile());
  }

  /** Creates a client, which the caller closes. */
  public AdminClient createAdminClient() {
    return AdminClient.create(readClientConfig());
  }

  /** Returns all nodes, running or not. */
  public List<LocalNode> getNodes() {
    return nodes;
  }

  /** Returns the nodes of one role, in order of their numbers. */
  public List<LocalNode> getNodes(Role role) {
    return nodes.stream().filter(node -> node.getRole() == role).toList();
  }

  /** Returns the node with an id such as {@code worker-1}. */
  public LocalNode getNode(String nodeId) {
    List<String> nodeIds = nodes.stream().map(node -> node.getId().value()).toList();
    if (!nodeIds.contains(nodeId)) {
      throw new CommandException(Suggestions.describeUnknown("node", nodeId, nodeIds));
    }
    return nodes.get(nodeIds.indexOf(nodeId));
  }

  /**
   * Starts every node that is not running, and waits until the leader reports all nodes as up. If
   * that fails, it kills the nodes that it started.
   */
  public void startNodes() throws IOException {
    List<LocalNode> launchedNodes = new ArrayList<>();
    try {
      for (LocalNode node : nodes) {
        if (node.launchProcess()) {
          launchedNodes.add(node);
        }
      }
      for (LocalNode node : nodes) {
        node.waitUntilStarted();
      }
      Optional<String> problem = waitUntilUp(nodes, LocalNode.START_TIMEOUT);
      if (problem.isPresent()) {
        throw new CommandException(
            "the cluster is not ready after %s s: %s; see %s"
                .formatted(
                    LocalNode.START_TIMEOUT.toSeconds(),
                    problem.get(),
                    files.directory().resolve("*/node.log")));
      }
    } catch (IOException | RuntimeException e) {
      launchedNodes.forEach(LocalNode::killProcess);
      throw e;
    }
  }

  /** Sends SIGKILL to all nodes at once, and waits for their exits. */
  public void killNodes() {
    nodes.forEach(node -> node.findProcess().ifPresent(ProcessHandle::destroyForcibly));
    nodes.forEach(LocalNode::killProcess);
  }

  /** Stops all nodes with SIGTERM and keeps their data. Workers stop first, coordinators last. */
  public void stopNodes() throws IOException {
    List<ProcessHandle> processes =
        nodes.stream().flatMap(node -> node.findProcess().stream()).toList();
    for (Role role : NodeDefinition.NODE_ROLES.reversed()) {
      for (LocalNode node : getNodes(role)) {
        node.requestStop();
      }
      for (LocalNode node : getNodes(role)) {
        node.waitUntilStopped();
      }
    }
    // An exiting JVM stops counting as a node before its last thread ends. The wait is short,
    // because a zombie counts as alive for as long as its parent does not reap it.
    Polling.waitUntil(
        REAP_TIMEOUT,
        LocalNode.POLL_INTERVAL,
        () -> processes.stream().noneMatch(ProcessHandle::isAlive));
  }

  /** Calls {@link #stopNodes}. The directory stays. */
  @Override
  public void close() throws IOException {
    stopNodes();
    try {
      Runtime.getRuntime().removeShutdownHook(shutdownHook);
    } catch (IllegalStateException _) {
      // The JVM is shutting down, and the hook finds no running node.
    }
  }

  /** Waits until the leader reports {@code expectedNodes}, and returns the reason if it has not. */
  Optional<String> waitUntilUp(List<LocalNode> expectedNodes, Duration timeout) throws IOException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    try (AdminClient admin = AdminClient.create(readClientConfig(), STATUS_TIMEOUT)) {
      while (true) {
        for (LocalNode node : expectedNodes) {
          node.checkRunning();
        }
        Optional<String> problem = findReadinessProblem(admin, expectedNodes);
        if (problem.isEmpty() || System.nanoTime() - deadlineNanos >= 0) {
          return problem;
        }
        Polling.sleepFor(STATUS_INTERVAL);
      }
    }
  }

  private void replaceAuthority(List<NodeDefinition> definitions) throws IOException {
    if (nodes.stream().anyMatch(node -> node.findProcess().isPresent())) {
      throw new CommandException(
          "running nodes would not trust a new authority; first run: epochlog cluster down --dir "
              + files.directory());
    }
    files.replaceAuthority(definitions);
  }

  private static Optional<String> findReadinessProblem(
      AdminClient admin, List<LocalNode> expectedNodes) {
    try {
      List<String> reportedIds =
          admin.getStatus().getNodesList().stream()
              .filter(node -> !node.getState().equals("down"))
              .map(NodeStatus::getId)
              .toList();
      List<String> missingIds =
          expectedNodes.stream()
              .map(node -> node.getId().value())
              .filter(id -> !reportedIds.contains(id))
              .toList();
      return missingIds.isEmpty()
          ? Optional.empty()
          : Optional.of("the leader does not report " + String.join(", ", missingIds) + " as up");
    } catch (RpcException e) {
      if (e.getCode() != ErrorCode.TIMEOUT) {
        throw e;
      }
      return Optional.of(e.getError().getMessage());
    }
  }
}
