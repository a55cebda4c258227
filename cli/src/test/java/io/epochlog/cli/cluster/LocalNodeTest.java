package io.epochlog.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs a real blob node, which starts without a coordinator. */
class LocalNodeTest {
  private ClusterFiles files;
  private NodeDefinition definition;
  private LocalNode node;
  private Path pidFile;

  @BeforeEach
  void configureNode(@TempDir Path parentDirectory) throws IOException {
    files = new ClusterFiles(parentDirectory.resolve("local \"cluster\""));
    int basePort = LocalPorts.findFreeRange(2 * NodeDefinition.PORT_COUNT);
    List<NodeDefinition> nodes =
        new LocalLayout(basePort, false, List.of(Role.COORDINATOR, Role.BLOB))
            .defineNodes(files.directory());
    files.writeFiles(nodes, false, false);
    definition = nodes.getLast();
    node = new LocalNode(definition, files, new LocalClusterOptions().setDetached(true));
    pidFile = files.directory().resolve("blob-0/pid");
  }

  @AfterEach
  void killNode() {
    node.killProcess();
  }

  @Test
  void restartsAfterAKillAndStopsCleanlyEvenIfFrozen() throws IOException {
    node.startProcess();
    node.killProcess();
    node.startProcess();
    LocalNode reopened = new LocalNode(definition, files, new LocalClusterOptions());

    ProcessHandle process = reopened.findProcess().orElseThrow();
    assertThat(pidFile).hasContent(Long.toString(process.pid()));
    assertThat(process.info().command().orElseThrow()).endsWith("java");
    assertThat(reopened.launchProcess()).isFalse();

    reopened.freezeProcess();
    reopened.stopProcess();

    assertThat(reopened.isRunning()).isFalse();
    assertThat(pidFile).doesNotExist();
    assertThat(node.getLogFile()).content().contains("Stopped").doesNotContain("WARNING:");
  }

  @Test
  void ignoresAPidThatBelongsToAnotherProcess() throws IOException {
    Files.createDirectories(pidFile.getParent());
    Files.writeString(pidFile, ProcessHandle.current().pid() + "\n");

    assertThat(node.findProcess()).isEmpty();
  }

  @Test
  void reportsTheErrorOfANodeThatCannotStart() throws IOException {
    Files.createDirectories(pidFile.getParent());
    Files.createFile(node.getDataDirectory());

    assertThatThrownBy(node::startProcess)
        .hasMessageStartingWith("blob-0 exited while starting")
        .hasMessageContaining("ends with: epochlog: " + node.getDataDirectory());
  }
}
