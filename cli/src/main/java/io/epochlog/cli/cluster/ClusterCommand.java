package io.epochlog.cli.cluster;

import io.epochlog.cli.common.ClientCommand;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.coordinator.CoordinatorNode;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.rpc.config.NodeConfig;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochlog cluster}. */
@Command(
    name = "cluster",
    description = "Run a local cluster, configure a deployment, or finalize an upgrade.")
public final class ClusterCommand extends ClientCommand {
  private static final int DEFAULT_BASE_PORT = 7400;
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(3);
  private static final String DIRECTORY_DESCRIPTION = "The directory of the local cluster.";
  private static final String REPLACE_DESCRIPTION =
      "Create a new certificate authority, and new credentials for every node and client.";

  @Command(
      name = "up",
      description = {
        "Start or restart all nodes in the background, and return when they are ready.",
        "An existing cluster keeps its layout; a higher count adds blob nodes or workers."
      })
  void startCluster(
      @Option(
              names = "--dir",
              paramLabel = "DIR",
              required = true,
              description = DIRECTORY_DESCRIPTION)
          Path directory,
      @Option(names = "--coordinators", paramLabel = "N", description = "Default: 3.")
          @Nullable Integer coordinatorCount,
      @Option(names = "--blob-nodes", paramLabel = "N", description = "Default: 4.")
          @Nullable Integer blobNodeCount,
      @Option(names = "--workers", paramLabel = "N", description = "Default: 3.")
          @Nullable Integer workerCount,
      @Option(
              names = "--base-port",
              paramLabel = "PORT",
              description =
                  "Each node takes 2 ports from here on. Default: " + DEFAULT_BASE_PORT + ".")
          @Nullable Integer basePort,
      @Option(names = "--plaintext", description = "Create the cluster without TLS.")
          boolean plaintext,
      @Option(names = CredentialIssuer.REPLACE_OPTION, description = REPLACE_DESCRIPTION)
          boolean replacesAuthority)
      throws IOException {
    LocalClusterOptions options =
        new LocalClusterOptions()
            .setDetached(true)
            .setPlaintext(plaintext)
            .setReplacesAuthority(replacesAuthority);
    setNodeCount(options, Role.COORDINATOR, coordinatorCount);
    setNodeCount(options, Role.BLOB, blobNodeCount);
    setNodeCount(options, Role.WORKER, workerCount);
    if (basePort != null || !LocalCluster.isClusterDirectory(directory)) {
      options.setBasePort(Optional.ofNullable(basePort).orElse(DEFAULT_BASE_PORT));
    }
    LocalCluster cluster = LocalCluster.start(directory, options);
    for (Role role : NodeDefinition.NODE_ROLES) {
      int nodeCount = cluster.getNodes(role).size();
      if (options.findNodeCount(role).orElse(nodeCount) < nodeCount) {
        printNotice(
            "The cluster keeps its %s %s nodes; a lower count removes none."
                .formatted(nodeCount, role.getName()));
      }
    }
    printLine(
        "The cluster is ready: %s coordinators, %s blob nodes, %s workers. To use it:"
            .formatted(
                cluster.getNodes(Role.COORDINATOR).size(),
                cluster.getNodes(Role.BLOB).size(),
                cluster.getNodes(Role.WORKER).size()));
    printLine(
        "export EPOCHLOG_CONFIG='%s'"
            .formatted(cluster.getClientConfigFile().toString().replace("'", "'\\''")));
  }

  private static void setNodeCount(
      LocalClusterOptions options, Role role, @Nullable Integer nodeCount) {
    if (nodeCount != null) {
      options.setNodeCount(role, nodeCount);
    }
  }

  @Command(name = "start-node", description = "Start one stopped node again.")
  void startNode(
      @Option(
              names = "--dir",
              paramLabel = "DIR",
              required = true,
              description = DIRECTORY_DESCRIPTION)
          Path directory,
      @Parameters(paramLabel = "NODE_ID", description = "Such as blob-0.") String nodeId)
      throws IOException {
    LocalCluster cluster = LocalCluster.open(directory);
    LocalNode node = cluster.getNode(nodeId);
    if (!node.launchProcess()) {
      printLine(nodeId + " is already running.");
      return;
    }
    node.waitUntilStarted();
    // No failure: a cluster that is started node by node has no leader at first.
    cluster
        .waitUntilUp(List.of(node), REJOIN_TIMEOUT)
        .ifPresent(problem -> printNotice(nodeId + " has not rejoined yet: " + problem));
    printLine("Started " + nodeId + ".");
  }

  @Command(name = "down", description = "Stop the nodes and keep their data.")
  void stopCluster(
      @Option(
              names = "--dir",
              paramLabel = "DIR",
              required = true,
              description = DIRECTORY_DESCRIPTION)
          Path directory)
      throws IOException {
    LocalCluster.open(directory).stopNodes();
    printLine("The cluster is stopped. Its data stays in " + directory + ".");
  }

  @Command(
      name = "finalize-upgrade",
      description = {
        "Raise the feature level, once every node runs this release.",
        "Afterwards no node can go back to the previous release."
      })
  void finalizeUpgrade() {
    changeCluster(
        AdminClient::finalizeUpgrade,
        "The cluster is at feature level " + FeatureLevel.LATEST + ".");
  }

  @Command(
      name = "convert-coordinator",
      description = {
        "Convert a stopped coordinator's data directory to a group with additional members.",
        "Run it for each former member. It can be repeated after an interruption."
      })
  void convertCoordinator(
      @Parameters(
              paramLabel = "NODE_FILE",
              description = "The node.yaml that lists the larger group.")
          Path nodeFile)
      throws IOException {
    NodeConfig config = NodeConfig.readFile(nodeFile);
    String outcome =
        CoordinatorNode.convertDirectory(config) ? "is converted to" : "needs no conversion for";
    printLine(
        "%s %s the group of %d coordinators, which starts once all of them run."
            .formatted(config.nodeId(), outcome, config.cluster().coordinators().size()));
  }

  @Command(
      name = "configure",
      description = {
        "Write credentials and node configurations for a deployment.",
        "Run it again with the same output directory to add nodes."
      })
  void configureDeployment(
      @Parameters(paramLabel = "INVENTORY", description = "A YAML file that lists the nodes.")
          Path inventoryFile,
      @Option(
              names = "--output",
              paramLabel = "DIR",
              required = true,
              description = "The output directory.")
          Path outputDirectory,
      @Option(
              names = "--add-coordinators",
              description =
                  "Accept further coordinators. The former ones then need 'cluster convert-coordinator'.")
          boolean addsCoordinators,
      @Option(names = CredentialIssuer.REPLACE_OPTION, description = REPLACE_DESCRIPTION)
          boolean replacesAuthority)
      throws IOException {
    List<NodeDefinition> nodes = InventoryParser.parseFile(inventoryFile);
    ClusterFiles files = new ClusterFiles(outputDirectory.toAbsolutePath().normalize());
    if (replacesAuthority) {
      files.replaceAuthority(nodes);
    }
    files.writeFiles(nodes, false, addsCoordinators);
    for (NodeDefinition node : nodes) {
      printLine(
          "Copy %s to %s, and run there: epochlog %s --config node.yaml"
              .formatted(files.getNodeDirectory(node.id()), node.host(), node.role().getName()));
    }
    printLine("Client commands take --config " + files.getClientConfigFile());
  }

  @Command(
      name = "create-credentials",
      description = {
        "Write one certificate for each role, for nodes whose configuration comes from a template.",
        "Run it again with the same output directory to replace missing or expired ones."
      })
  void createCredentials(
      @Parameters(paramLabel = "CLUSTER_ID", description = "A name that no other cluster has.")
          String clusterId,
      @Option(
              names = "--output",
              paramLabel = "DIR",
              required = true,
              description = "The output directory.")
          Path outputDirectory,
      @Option(names = CredentialIssuer.REPLACE_OPTION, description = REPLACE_DESCRIPTION)
          boolean replacesAuthority)
      throws IOException {
    if (clusterId.isBlank()) {
      throw new CommandException("CLUSTER_ID must not be empty");
    }
    RoleCredentials.writeFiles(outputDirectory, clusterId, replacesAuthority);
    printLine(
        "Each role has a directory in %s. No node needs the directory authority."
            .formatted(outputDirectory));
  }
}
