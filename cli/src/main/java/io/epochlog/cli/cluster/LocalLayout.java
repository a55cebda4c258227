package io.epochlog.cli.cluster;

import io.epochlog.core.id.NodeId;
import io.epochlog.core.storage.DurableFiles;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;

/**
 * The stored shape of a local cluster.
 *
 * @param nodeRoles in order of creation, which fixes each node's ports when nodes are added
 */
record LocalLayout(int basePort, boolean isPlaintext, List<Role> nodeRoles) {
  static final int MAX_NODE_COUNT = 1000;
  private static final Map<Role, Integer> DEFAULT_NODE_COUNTS =
      Map.of(Role.COORDINATOR, 3, Role.BLOB, 4, Role.WORKER, 3);

  /** A blob has three replicas, and locally each node is one failure domain. */
  private static final Map<Role, Integer> MIN_NODE_COUNTS =
      Map.of(Role.COORDINATOR, 1, Role.BLOB, 3, Role.WORKER, 0);

  LocalLayout {
    nodeRoles = List.copyOf(nodeRoles);
    int maxBasePort = NodeDefinition.MAX_PORT + 1 - nodeRoles.size() * NodeDefinition.PORT_COUNT;
    if (basePort < 1 || basePort > maxBasePort) {
      throw new CommandException(
          "the base port must be 1 to %s for %s nodes, but is %s"
              .formatted(maxBasePort, nodeRoles.size(), basePort));
    }
  }

  static LocalLayout createLayout(LocalClusterOptions options) {
    List<Role> roles = new ArrayList<>();
    for (Role role : NodeDefinition.NODE_ROLES) {
      int nodeCount = options.findNodeCount(role).orElse(DEFAULT_NODE_COUNTS.getOrDefault(role, 0));
      checkNodeCount(role, nodeCount);
      roles.addAll(Collections.nCopies(nodeCount, role));
    }
    int basePort =
        options
            .findBasePort()
            .orElseGet(() -> LocalPorts.findFreeRange(roles.size() * NodeDefinition.PORT_COUNT));
    return new LocalLayout(basePort, options.isPlaintext(), roles);
  }

  static LocalLayout readFile(Path file) throws IOException {
    List<String> values = DurableFiles.readValues(file);
    return new LocalLayout(
        Integer.parseInt(values.get(0)),
        Boolean.parseBoolean(values.get(1)),
        values.stream().skip(2).map(Role::valueOf).toList());
  }

  void writeFile(Path file) throws IOException {
    List<String> values = new ArrayList<>();
    values.add(Integer.toString(basePort));
    values.add(Boolean.toString(isPlaintext));
    nodeRoles.forEach(role -> values.add(role.name()));
    DurableFiles.writeValues(file, values);
  }

  /** Returns this layout with the blob nodes and workers that {@code options} add. */
  LocalLayout applyOptions(LocalClusterOptions options) {
    int coordinatorCount = countNodes(Role.COORDINATOR);
    checkUnchanged(
        "coordinator count",
        coordinatorCount,
        options.findNodeCount(Role.COORDINATOR).orElse(coordinatorCount));
    checkUnchanged("base port", basePort, options.findBasePort().orElse(basePort));
    checkUnchanged("plaintext setting", isPlaintext, isPlaintext || options.isPlaintext());
    List<Role> roles = new ArrayList<>(nodeRoles);
    for (Role role : NodeDefinition.NODE_ROLES) {
      int nodeCount = Math.max(countNodes(role), options.findNodeCount(role).orElse(0));
      checkNodeCount(role, nodeCount);
      roles.addAll(Collections.nCopies(nodeCount - countNodes(role), role));
    }
    return new LocalLayout(basePort, isPlaintext, roles);
  }

  List<NodeDefinition> defineNodes(Path clusterDirectory) {
    return defineNodes(clusterDirectory, 0);
  }

  /** With a {@code zoneCount} of 0, each node is its own failure domain. */
  List<NodeDefinition> defineNodes(Path clusterDirectory, int zoneCount) {
    List<NodeDefinition> nodes = new ArrayList<>();
    for (Role role : nodeRoles) {
      int number = Collections.frequency(nodeRoles.subList(0, nodes.size()), role);
      String id = role.getName() + "-" + number;
      nodes.add(
          new NodeDefinition(
              new NodeId(id),
              role,
              zoneCount == 0 ? id : "zone-" + number % zoneCount,
              LocalPorts.HOST,
              LocalPorts.HOST,
              LocalPorts.HOST,
              basePort + nodes.size() * NodeDefinition.PORT_COUNT,
              clusterDirectory.resolve(id).resolve("data")));
    }
    return nodes;
  }

  private int countNodes(Role role) {
    return Collections.frequency(nodeRoles, role);
  }

  private static void checkNodeCount(Role role, int nodeCount) {
    int minCount = MIN_NODE_COUNTS.getOrDefault(role, 0);
    if (nodeCount < minCount || nodeCount > MAX_NODE_COUNT) {
      throw new CommandException(
          "the number of %s nodes must be %s to %s, but is %s"
              .formatted(role.getName(), minCount, MAX_NODE_COUNT, nodeCount));
    }
  }

  private static void checkUnchanged(String setting, Object stored, Object requested) {
    if (!stored.equals(requested)) {
      throw new CommandException(
          "the %s of the existing cluster is %s and cannot become %s; omit the option, or use another directory"
              .formatted(setting, stored, requested));
    }
  }
}
