package io.epochlog.cli.cluster;

import static io.epochlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.epochlog.cli.CommandResult;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.tls.CertificateAuthority;
import io.epochlog.rpc.tls.Credentials;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DeploymentTest {
  private static final String INVENTORY =
      """
      nodes:
        - {id: coordinator-0, role: coordinator, host: a.example}
        - {id: blob-0, role: Blob, host: a.example, data_directory: /mnt/blobs}
        - {id: blob-1, role: blob, host: b.example, listen_host: 0.0.0.0}
        - {id: blob-2, role: blob, host: c.example, failure_domain: rack-c}
      """;
  private static final String WORKER_ENTRY = "  - {id: worker-0, role: worker, host: d.example}\n";

  @TempDir Path directory;

  @Test
  void writesNodeDirectoriesThatCanBeMoved() throws IOException {
    assertThat(configureCluster(INVENTORY).exitCode()).isZero();
    Path installed = Files.move(getNodeDirectory("blob-0"), directory.resolve("installed"));

    NodeConfig config = NodeConfig.readFile(installed.resolve("node.yaml"));

    assertThat(config.advertisedAddress()).isEqualTo("a.example:7402");
    assertThat(config.failureDomain()).isEqualTo("a.example");
    assertThat(config.dataDirectory()).isEqualTo(Path.of("/mnt/blobs"));
    assertThat(config.cluster().tls().keyFile()).hasParent(installed);
    assertThat(installed.resolve("authority.key")).doesNotExist();
  }

  @Test
  void keepsClusterIdAndCredentialsWhenANodeIsAdded() throws IOException {
    configureCluster(INVENTORY);
    NodeConfig before = readConfig("blob-1");
    byte[] key = Files.readAllBytes(before.cluster().tls().keyFile());

    configureCluster(INVENTORY + "  - {id: worker-0, role: worker, host: a.example}\n");

    assertThat(before.listenAddress()).isEqualTo("0.0.0.0:7402");
    assertThat(readConfig("blob-1")).isEqualTo(before);
    assertThat(before.cluster().tls().keyFile()).hasBinaryContent(key);
    assertThat(readConfig("worker-0").cluster().clusterId())
        .isEqualTo(before.cluster().clusterId());
  }

  @ParameterizedTest
  @ValueSource(strings = {"authority", "authority/authority.crt", "authority/authority.key"})
  void createsNoSecondAuthority(String missingPath) throws IOException {
    configureCluster(INVENTORY);
    Path original = directory.resolve("output").resolve(missingPath);
    Path moved = Files.move(original, directory.resolve("moved"));

    assertThat(configureCluster(INVENTORY).exitCode()).isZero();
    CommandResult result = configureCluster(INVENTORY + WORKER_ENTRY);
    assertThat(original).doesNotExist();
    assertThat(result.exitCode()).isNotZero();
    assertThat(result.errors()).contains("worker-0", "restore", "--replace-authority");
    assertThat(getNodeDirectory("worker-0")).doesNotExist();

    Files.move(moved, original);
    configureCluster(INVENTORY + WORKER_ENTRY);
    assertTrusted(readConfig("worker-0").cluster(), Role.WORKER);
  }

  @Test
  void refusesAuthorityThatTheNodesDoNotTrust() throws IOException {
    configureCluster(INVENTORY);
    Path authority = directory.resolve("output/authority");
    Files.move(authority, directory.resolve("moved"));
    CertificateAuthority.openOrCreate(authority, readConfig("blob-0").cluster().clusterId());

    assertThat(configureCluster(INVENTORY + WORKER_ENTRY).errors()).contains("does not trust");
    assertThat(getNodeDirectory("worker-0")).doesNotExist();
  }

  @Test
  void keepsAuthorityAndCredentialsIfTheirReplacementIsRefused() throws IOException {
    configureCluster(INVENTORY);
    Path output = directory.resolve("output");
    String authority = Files.readString(output.resolve("authority/authority.crt"));
    Path inventory =
        Files.writeString(
            directory.resolve("other.yaml"), INVENTORY.replace("coordinator-0", "coordinator-1"));

    CommandResult result =
        runCommand("cluster", "configure", inventory, "--output", output, "--replace-authority");

    assertThat(result.errors()).contains("cannot be changed");
    assertThat(output.resolve("authority/authority.crt")).hasContent(authority);
    assertTrusted(readConfig("blob-0").cluster(), Role.BLOB);
  }

  @Test
  void replacesAuthorityAndAllCredentialsOnRequest() throws IOException {
    configureCluster(INVENTORY);
    ClusterConfig before = readConfig("blob-0").cluster();
    String authority = Files.readString(before.tls().authorityFile());
    Path output = directory.resolve("output");

    Path inventory = directory.resolve("inventory.yaml");
    runCommand("cluster", "configure", inventory, "--output", output, "--replace-authority");

    assertThat(readConfig("blob-0").cluster()).isEqualTo(before);
    assertThat(before.tls().authorityFile()).content().isNotEqualTo(authority);
    assertTrusted(before, Role.BLOB);
    assertTrusted(ClusterConfig.readFile(output.resolve("client.yaml")), Role.ADMINISTRATOR);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "nodes/blob-0/blob-0.crt",
        "nodes/blob-0/blob-0.key",
        "nodes/blob-0/authority.crt",
        "credentials/administrator.crt",
        "cluster-id"
      })
  void restoresMissingOrEmptyFile(String path) throws IOException {
    configureCluster(INVENTORY);
    Path output = directory.resolve("output");
    Path otherKeyFile = readConfig("blob-1").cluster().tls().keyFile();
    byte[] otherKey = Files.readAllBytes(otherKeyFile);

    for (boolean isEmpty : new boolean[] {false, true}) {
      Files.delete(output.resolve(path));
      if (isEmpty) {
        Files.createFile(output.resolve(path));
      }
      assertThat(configureCluster(INVENTORY).exitCode()).isZero();
      assertTrusted(readConfig("blob-0").cluster(), Role.BLOB);
      assertTrusted(ClusterConfig.readFile(output.resolve("client.yaml")), Role.ADMINISTRATOR);
    }
    assertThat(otherKeyFile).hasBinaryContent(otherKey);
  }

  @Test
  void reissuesCertificateOfNodeWhoseRoleChanged() throws IOException {
    configureCluster(INVENTORY + WORKER_ENTRY);
    configureCluster(INVENTORY + WORKER_ENTRY.replace("role: worker", "role: blob"));

    assertTrusted(readConfig("worker-0").cluster(), Role.BLOB);
  }

  @Test
  void bindsHttpToLoopbackUnlessHttpHostIsSet() throws IOException {
    configureCluster(
        INVENTORY + "  - {id: worker-0, role: worker, host: a.example, http_host: 0.0.0.0}\n");

    assertThat(readConfig("blob-0").httpAddress()).isEqualTo("127.0.0.1:7403");
    assertThat(readConfig("blob-1").httpAddress()).isEqualTo("127.0.0.1:7403");
    assertThat(readConfig("worker-0").httpAddress()).isEqualTo("0.0.0.0:7405");
  }

  @Test
  void refusesToChangeTheCoordinators() throws IOException {
    configureCluster(INVENTORY);

    CommandResult result =
        configureCluster(INVENTORY + "  - {id: second, role: coordinator, host: b.example}\n");

    assertThat(result.errors()).contains("[coordinator-0], which cannot be changed");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          id: blob-1      | id: blob-0         | line 4: nodes[2].id: node blob-0 is listed twice
          id: blob-1      | id: ../blob        | line 4: nodes[2].id: expected a name
          role: Blob      | role: blobs        | line 3: nodes[1].role: unknown role "blobs"
          host: b.example | host: a.example    | line 4: nodes[2]: the ports of blob-1 overlap
          host: b.example | host: b.example:80 | line 4: nodes[2].host: expected a host name
          rack-c          | a.example          | line 1: nodes: the blob nodes span 2 failure domains
          /mnt/blobs      | blobs              | line 3: nodes[1].data_directory: expected an absolute
          """)
  void rejectsAnInvalidInventory(String original, String replacement, String expectedError)
      throws IOException {
    assertThat(configureCluster(INVENTORY.replace(original, replacement)).errors())
        .contains(expectedError);
    assertThat(directory.resolve("output")).doesNotExist();
  }

  private void assertTrusted(ClusterConfig holder, Role role) {
    ClusterConfig server = readConfig("coordinator-0").cluster();
    X509Certificate[] chain =
        Credentials.readFiles(holder.tls(), holder.clusterId())
            .getCertificateChain()
            .toArray(X509Certificate[]::new);
    assertThatCode(
            () ->
                Credentials.readFiles(server.tls(), server.clusterId())
                    .createTrustManager(Set.of(role))
                    .checkClientTrusted(chain, "EC"))
        .doesNotThrowAnyException();
  }

  @Test
  void issuesOnlyTheMissingCredentialsOfRoles() throws IOException {
    assertThat(
            runCommand("cluster", "create-credentials", "fraud", "--output", directory).exitCode())
        .isZero();
    byte[] key = Files.readAllBytes(directory.resolve("blob/blob.key"));
    Files.delete(directory.resolve("worker/worker.crt"));

    assertThat(
            runCommand("cluster", "create-credentials", "other", "--output", directory).exitCode())
        .isNotZero();
    assertThat(
            runCommand("cluster", "create-credentials", "fraud", "--output", directory).exitCode())
        .isZero();
    assertThat(directory.resolve("worker/worker.crt")).exists();
    assertThat(directory.resolve("blob/blob.key")).hasBinaryContent(key);

    runCommand(
        "cluster", "create-credentials", "fraud", "--output", directory, "--replace-authority");
    assertThat(directory.resolve("blob/blob.key")).binaryContent().isNotEqualTo(key);
    assertThat(directory.resolve("blob/authority.crt"))
        .hasSameTextualContentAs(directory.resolve("authority/authority.crt"));
  }

  private CommandResult configureCluster(String inventory) throws IOException {
    Path file = Files.writeString(directory.resolve("inventory.yaml"), inventory);
    return runCommand("cluster", "configure", file, "--output", directory.resolve("output"));
  }

  private Path getNodeDirectory(String nodeId) {
    return directory.resolve("output/nodes").resolve(nodeId);
  }

  private NodeConfig readConfig(String nodeId) {
    return NodeConfig.readFile(getNodeDirectory(nodeId).resolve("node.yaml"));
  }
}
