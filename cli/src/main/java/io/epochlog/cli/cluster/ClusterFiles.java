package io.epochlog.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.epochlog.cli.common.ClientCommand;
import io.epochlog.cli.common.CommandException;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.storage.DurableFiles;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.CoordinatorAddress;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.config.TlsFiles;
import io.epochlog.rpc.tls.CertificateAuthority;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The configuration and credential files of a cluster. Writing them again keeps the cluster id and
 * the existing credentials, so nodes can be added.
 *
 * <pre>
 * cluster-id
 * client.yaml, writer.yaml     for administrators, and for outside engines
 * inspector.yaml               for reading saved rows
 * credentials/                 their certificates and keys
 * authority/                   the key that signs certificates; no node needs it
 * nodes/NODE_ID/node.yaml      with that node's certificate and key beside it
 * </pre>
 */
record ClusterFiles(Path directory) {
  Path getClientConfigFile() {
    return directory.resolve("client.yaml");
  }

  Path getNodeConfigFile(NodeId nodeId) {
    return getNodeDirectory(nodeId).resolve("node.yaml");
  }

  Path getNodeDirectory(NodeId nodeId) {
    return directory.resolve("nodes").resolve(nodeId.value());
  }

  void writeFiles(List<NodeDefinition> nodes, boolean isPlaintext) throws IOException {
    List<CoordinatorAddress> coordinators =
        nodes.stream()
            .filter(node -> node.role() == Role.COORDINATOR)
            .map(node -> new CoordinatorAddress(node.id(), node.getRpcAddress()))
            .toList();
    checkCoordinatorsUnchanged(coordinators);
    ClusterConfig cluster = new ClusterConfig(readOrCreateClusterId(), coordinators, null);
    CertificateAuthority authority =
        isPlaintext
            ? null
            : CertificateAuthority.openOrCreate(
                directory.resolve("authority"), cluster.clusterId());
    for (NodeDefinition node : nodes) {
      writeNodeConfig(node, cluster, authority);
    }
    writeClientConfig(directory.resolve("writer.yaml"), Role.WRITER, cluster, authority);
    writeClientConfig(
        directory.resolve(ClientCommand.INSPECTOR_FILE_NAME), Role.INSPECTOR, cluster, authority);
    writeClientConfig(getClientConfigFile(), Role.ADMINISTRATOR, cluster, authority);
  }

  /** Two nodes with different member lists could each form a majority. */
  private void checkCoordinatorsUnchanged(List<CoordinatorAddress> coordinators) {
    if (!Files.exists(getClientConfigFile())) {
      return;
    }
    List<NodeId> storedIds = listIds(ClusterConfig.readFile(getClientConfigFile()).coordinators());
    if (!storedIds.equals(listIds(coordinators))) {
      throw new CommandException(
          "the cluster in %s has the coordinators %s, which cannot be changed to %s; keep them, or use another directory for a new cluster"
              .formatted(directory, storedIds, listIds(coordinators)));
    }
  }

  private static List<NodeId> listIds(List<CoordinatorAddress> coordinators) {
    return coordinators.stream().map(CoordinatorAddress::id).sorted().toList();
  }

  private String readOrCreateClusterId() throws IOException {
    Path file = directory.resolve("cluster-id");
    if (!Files.exists(file)) {
      DurableFiles.createDirectories(directory);
      DurableFiles.replaceFile(file, (UUID.randomUUID() + "\n").getBytes(UTF_8));
    }
    return Files.readString(file).strip();
  }

  private void writeNodeConfig(
      NodeDefinition node, ClusterConfig cluster, @Nullable CertificateAuthority authority)
      throws IOException {
    Path file = getNodeConfigFile(node.id());
    NodeConfig stored = Files.exists(file) ? NodeConfig.readFile(file) : null;
    TlsFiles credentials = stored == null ? null : stored.cluster().tls();
    if (credentials == null && authority != null) {
      credentials =
          authority.issueCredentials(getNodeDirectory(node.id()), node.id().value(), node.role());
    }
    NodeConfig config =
        new NodeConfig(
            node.id(),
            node.failureDomain(),
            node.getListenAddress(),
            node.getRpcAddress(),
            node.dataDirectory(),
            node.getHttpAddress(),
            cluster.withTls(credentials));
    if (!config.equals(stored)) {
      config.writeFile(file);
    }
  }

  private void writeClientConfig(
      Path file, Role role, ClusterConfig cluster, @Nullable CertificateAuthority authority)
      throws IOException {
    ClusterConfig stored = Files.exists(file) ? ClusterConfig.readFile(file) : null;
    TlsFiles credentials = stored == null ? null : stored.tls();
    if (credentials == null && authority != null) {
      credentials =
          authority.issueCredentials(directory.resolve("credentials"), role.getName(), role);
    }
    ClusterConfig config = cluster.withTls(credentials);
    if (!config.equals(stored)) {
      config.writeFile(file);
    }
  }
}
