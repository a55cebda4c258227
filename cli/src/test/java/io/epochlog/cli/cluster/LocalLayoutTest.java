package io.epochlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LocalLayoutTest {
  private final LocalLayout layout =
      LocalLayout.createLayout(new LocalClusterOptions().setBasePort(7400));

  @TempDir Path directory;

  @Test
  void defaultsToTenNodesWithTls() {
    assertThat(layout.isPlaintext()).isFalse();
    assertThat(layout.defineNodes(directory))
        .extracting(node -> node.id().value())
        .containsExactly(
            "coordinator-0 coordinator-1 coordinator-2 blob-0 blob-1 blob-2 blob-3 worker-0 worker-1 worker-2"
                .split(" "));
  }

  @Test
  void keepsStoredPortsWhenNodesAreAdded() throws IOException {
    Path file = directory.resolve("layout");
    layout.writeFile(file);

    List<NodeDefinition> nodes =
        LocalLayout.readFile(file)
            .applyOptions(
                new LocalClusterOptions().setNodeCount(Role.BLOB, 6).setNodeCount(Role.WORKER, 11))
            .defineNodes(directory);

    assertThat(nodes.subList(0, 10)).isEqualTo(layout.defineNodes(directory));
    assertThat(nodes).extracting(NodeDefinition::id).hasSize(20).doesNotHaveDuplicates();
    assertThat(nodes.getLast().firstPort() + NodeDefinition.PORT_COUNT).isLessThanOrEqualTo(7500);
  }

  @Test
  void keepsNodesWhenACountIsLowered() {
    assertThat(layout.applyOptions(new LocalClusterOptions().setNodeCount(Role.WORKER, 1)))
        .isEqualTo(layout);
  }

  @Test
  void refusesToChangeCoordinatorsPortsOrTls() {
    assertThatThrownBy(
            () -> layout.applyOptions(new LocalClusterOptions().setNodeCount(Role.COORDINATOR, 5)))
        .hasMessageContaining("coordinator count of the existing cluster is 3");
    assertThatThrownBy(() -> layout.applyOptions(new LocalClusterOptions().setBasePort(8000)))
        .hasMessageContaining("base port of the existing cluster is 7400");
    assertThatThrownBy(() -> layout.applyOptions(new LocalClusterOptions().setPlaintext(true)))
        .hasMessageContaining("plaintext");
  }

  @Test
  void refusesFewerBlobNodesThanReplicas() {
    assertThatThrownBy(
            () -> LocalLayout.createLayout(new LocalClusterOptions().setNodeCount(Role.BLOB, 2)))
        .hasMessageContaining("blob nodes must be 3 to");
  }
}
