package io.epochlog.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ImmutableMap;
import com.google.common.io.MoreFiles;
import io.epochlog.cli.common.ClientCommand;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.storage.DurableFiles;
import io.epochlog.jobs.common.CommandException;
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
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration and credential files of a cluster. Writing them again keeps the cluster id and
 * the usable credentials, so nodes can be added and lost files replaced.
 *
 * <pre>
 * cluster-id
 * client.yaml, writer.yaml     for administrators, and for outside engines
 * inspector.yaml               for reading saved rows
 * consumer.yaml                for the readers of consumers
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

  void writeFiles(List<NodeDefinition> nodes, boolean isPlaintext, boolean allowsAddedCoordinators)
      throws IOException {
    List<CoordinatorAddress> coordinators = listCoordinators(nodes);
    List<ClusterConfig> stored = readStoredConfigs();
    checkCoordinatorIds(stored, coordinators, allowsAddedCoordinators);
    List<TlsFiles> credentials =
        stored.stream().flatMap(config -> Stream.ofNullable(config.tls())).toList();
    Optional<String> storedId = findClusterId(stored);
    String clusterId = storedId.orElseGet(() -> UUID.randomUUID().toString());
    boolean wasPlaintext = !stored.isEmpty() && credentials.isEmpty();
    if (!isPlaintext && (storedId.isEmpty() || wasPlaintext)) {
      CertificateAuthority.openOrCreate(getAuthorityDirectory(), clusterId);
    }
    // From here on the directory counts as an existing cluster, so its authority comes first.
    if (readClusterIdFile().isEmpty()) {
      DurableFiles.createDirectories(directory);
      DurableFiles.replaceFile(getClusterIdFile(), (clusterId + "\n").getBytes(UTF_8));
    }
    ClusterConfig cluster = new ClusterConfig(clusterId, coordinators, null);
    CredentialIssuer issuer =
        isPlaintext ? null : new CredentialIssuer(getAuthorityDirectory(), clusterId, credentials);
    for (NodeDefinition node : nodes) {
      writeNodeConfig(node, cluster, issuer);
    }
    for (Map.Entry<Role, Path> client : getClientConfigFiles().entrySet()) {
      writeClientConfig(client.getValue(), client.getKey(), cluster, issuer);
    }
  }

  /** Creates a new authority, and deletes the certificates that {@link #writeFiles} then issues. */
  void replaceAuthority(List<NodeDefinition> nodes) throws IOException {
    List<ClusterConfig> stored = readStoredConfigs();
    checkCoordinatorIds(stored, listCoordinators(nodes), /* allowsAddedCoordinators= */ false);
    Optional<String> clusterId = findClusterId(stored);
    if (clusterId.isEmpty()) {
      return;
    }
    for (Path nodeDirectory : listNodeDirectories()) {
      deleteCertificate(nodeDirectory, String.valueOf(nodeDirectory.getFileName()));
    }
    for (Role role : getClientConfigFiles().keySet()) {
      deleteCertificate(getCredentialsDirectory(), role.getName());
    }
    CertificateAuthority.createFiles(getAuthorityDirectory(), clusterId.get());
  }

  private static void deleteCertificate(Path holderDirectory, String name) throws IOException {
    Files.deleteIfExists(
        CertificateAuthority.locateCredentials(holderDirectory, name).certificateFile());
  }

  private Path getAuthorityDirectory() {
    return directory.resolve("authority");
  }

  private Path getCredentialsDirectory() {
    return directory.resolve("credentials");
  }

  private Path getClusterIdFile() {
    return directory.resolve("cluster-id");
  }

  private ImmutableMap<Role, Path> getClientConfigFiles() {
    return ImmutableMap.of(
        Role.WRITER, directory.resolve("writer.yaml"),
        Role.INSPECTOR, directory.resolve(ClientCommand.INSPECTOR_FILE_NAME),
        Role.CONSUMER, directory.resolve(ClientCommand.CONSUMER_FILE_NAME),
        Role.ADMINISTRATOR, getClientConfigFile());
  }

  private List<Path> listNodeDirectories() throws IOException {
    Path parent = directory.resolve("nodes");
    return Files.isDirectory(parent)
        ? MoreFiles.listFiles(parent).stream().filter(Files::isDirectory).sorted().toList()
        : List.of();
  }

  private List<ClusterConfig> readStoredConfigs() throws IOException {
    return Stream.concat(
            getClientConfigFiles().values().stream()
                .filter(Files::exists)
                .map(ClusterConfig::readFile),
            listNodeDirectories().stream()
                .map(nodeDirectory -> nodeDirectory.resolve("node.yaml"))
                .filter(Files::exists)
                .map(file -> NodeConfig.readFile(file).cluster()))
        .toList();
  }

  /** Two nodes with different member lists could each form a majority. */
  private void checkCoordinatorIds(
      List<ClusterConfig> stored,
      List<CoordinatorAddress> coordinators,
      boolean allowsAddedCoordinators) {
    if (stored.isEmpty()) {
      return;
    }
    List<NodeId> storedIds = listIds(stored.getFirst().coordinators());
    List<NodeId> newIds = listIds(coordinators);
    if (allowsAddedCoordinators ? !newIds.containsAll(storedIds) : !newIds.equals(storedIds)) {
      throw new CommandException(
          "the cluster in %s has the coordinators %s, which cannot be changed to %s; keep them, or use another directory for a new cluster. A deployment gets further ones with 'cluster configure --add-coordinators' (docs/runbook.md)"
              .formatted(directory, storedIds, newIds));
    }
  }

  private static List<CoordinatorAddress> listCoordinators(List<NodeDefinition> nodes) {
    return nodes.stream()
        .filter(node -> node.role() == Role.COORDINATOR)
        .map(node -> new CoordinatorAddress(node.id(), node.getRpcAddress()))
        .toList();
  }

  private static List<NodeId> listIds(List<CoordinatorAddress> coordinators) {
    return coordinators.stream().map(CoordinatorAddress::id).sorted().toList();
  }

  private Optional<String> findClusterId(List<ClusterConfig> stored) throws IOException {
    return readClusterIdFile().or(() -> stored.stream().map(ClusterConfig::clusterId).findFirst());
  }

  private Optional<String> readClusterIdFile() throws IOException {
    return Files.exists(getClusterIdFile())
        ? Optional.of(Files.readString(getClusterIdFile()).strip()).filter(id -> !id.isEmpty())
        : Optional.empty();
  }

  private void writeNodeConfig(
      NodeDefinition node, ClusterConfig cluster, @Nullable CredentialIssuer issuer)
      throws IOException {
    Path file = getNodeConfigFile(node.id());
    NodeConfig stored = Files.exists(file) ? NodeConfig.readFile(file) : null;
    TlsFiles credentials = stored == null ? null : stored.cluster().tls();
    if (issuer != null) {
      credentials =
          issuer.provideCredentials(
              credentials, getNodeDirectory(node.id()), node.id().value(), node.role());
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
      Path file, Role role, ClusterConfig cluster, @Nullable CredentialIssuer issuer)
      throws IOException {
    ClusterConfig stored = Files.exists(file) ? ClusterConfig.readFile(file) : null;
    if (stored == null && role == Role.CONSUMER && issuer != null && !issuer.hasAuthority()) {
      // The directory of an earlier release lacks this role, and may keep its authority elsewhere.
      return;
    }
    TlsFiles credentials = stored == null ? null : stored.tls();
    if (issuer != null) {
      credentials =
          issuer.provideCredentials(credentials, getCredentialsDirectory(), role.getName(), role);
    }
    ClusterConfig config = cluster.withTls(credentials);
    if (!config.equals(stored)) {
      config.writeFile(file);
    }
  }
}
