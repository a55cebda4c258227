package io.epochlog.rpc.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.id.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConfigFileTest {
  private static final String CLIENT_YAML =
      """
      format_version: 1
      cluster_id: 42
      plaintext: true
      coordinators:
        - {id: coordinator-0, rpc_address: "localhost:7400"}
      """;

  @TempDir private Path directory;

  @Test
  void keepsPathsRelativeWhenDirectoryMoves() throws IOException {
    Path first = directory.resolve("first");
    createNodeConfig(first).writeFile(first.resolve("node.yaml"));

    Path second = Files.move(first, directory.resolve("second"));

    assertThat(NodeConfig.readFile(second.resolve("node.yaml")))
        .isEqualTo(createNodeConfig(second));
  }

  @Test
  void readsFileWithByteOrderMarkAndWindowsLineEnds() throws IOException {
    Path file = directory.resolve("client.yaml");
    Files.writeString(file, "\uFEFF" + CLIENT_YAML.replace("\n", "\r\n"));

    ClusterConfig config = ClusterConfig.readFile(file);

    assertThat(config.clusterId()).isEqualTo("42");
    assertThat(config.tls()).isNull();
  }

  @Test
  void defaultsOptionalNodeFields() throws IOException {
    String yaml = "node_id: a\nlisten_address: localhost:1\ndata_directory: data\ncluster:\n";
    Path file = Files.writeString(directory.resolve("node.yaml"), yaml + CLIENT_YAML.indent(2));

    NodeConfig config = NodeConfig.readFile(file);

    assertThat(config.failureDomain()).isEqualTo("a");
    assertThat(config.advertisedAddress()).isEqualTo("localhost:1");
    assertThat(config.httpAddress()).isNull();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          cluster_id: 42    | clusterid: 42     | clusterid: unknown field
          cluster_id: 42    | cluster_id:       | cluster_id: required field is missing
          plaintext: true   | plaintext: false  | tls: expected either
          localhost:7400    | localhost         | coordinators[0].rpc_address: expected host:port
          format_version: 1 | format_version: 2 | format_version: expected 1, got 2
          coordinators:     | coordinators: [   | invalid YAML
          """)
  void namesFileAndFieldOfError(String original, String replacement, String expected)
      throws IOException {
    Path file = directory.resolve("client.yaml");
    Files.writeString(file, CLIENT_YAML.replace(original, replacement));

    assertThatThrownBy(() -> ClusterConfig.readFile(file))
        .isInstanceOf(ConfigException.class)
        .hasMessageStartingWith(file + ": " + expected);
  }

  private static NodeConfig createNodeConfig(Path root) {
    TlsFiles tls =
        new TlsFiles(root.resolve("a.crt"), root.resolve("b.crt"), root.resolve("b.key"));
    CoordinatorAddress coordinator = new CoordinatorAddress(new NodeId("c"), "[::1]:2");
    return new NodeConfig(
        new NodeId("blob-0"),
        "rack-1",
        "0.0.0.0:3",
        "host:3",
        root.resolve("blob-0/data"),
        "host:4",
        new ClusterConfig("007", List.of(coordinator), tls));
  }
}
