package io.epochlog.cli.admin;

import io.epochlog.cli.admin.StatusWaiter.Progress;
import io.epochlog.cli.status.StatusText;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.rpc.proto.GetStatusResponse;
import io.epochlog.rpc.proto.NodeStatus;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code epochlog node}. */
@Command(name = "node", description = "List, drain and remove nodes.")
public final class NodeCommand extends AdminCommand {
  private static final int MIN_DOMAIN_COUNT = 2;

  @Command(name = "list", description = "List the nodes.")
  void listNodes() {
    GetStatusResponse status = queryCluster(AdminClient::getStatus);
    printText(StatusText.createNodeTable(status.getNodesList()).formatRows(""));
  }

  @Command(
      name = "drain",
      description =
          "Move a worker's actors or a blob node's replicas elsewhere, and wait for that.")
  void drainNode(
      @Parameters(paramLabel = "NODE_ID") String nodeId,
      @Option(names = "--cancel", description = "Return the node to service.") boolean cancel,
      @Option(names = "--no-wait", description = "Return once the drain has started.")
          boolean noWait,
      @Option(
              names = "--timeout",
              paramLabel = "DURATION",
              defaultValue = DEFAULT_TIMEOUT,
              description = TIMEOUT_DESCRIPTION)
          Duration timeout) {
    changeCluster(
        admin -> admin.setNodeDraining(nodeId, !cancel),
        cancel ? "Returned " + nodeId + " to service." : "Draining " + nodeId + ".");
    if (!cancel && !noWait) {
      waitForGoal(admin -> measureDrain(admin.getStatus(), nodeId), timeout);
    }
  }

  @Command(name = "remove", description = "Forget a node that is stopped and that no blob needs.")
  void removeNode(@Parameters(paramLabel = "NODE_ID") String nodeId) {
    changeCluster(admin -> admin.removeNode(nodeId), "Removed " + nodeId + ".");
  }

  private static Progress measureDrain(GetStatusResponse status, String nodeId) {
    NodeStatus node =
        status.getNodesList().stream()
            .filter(candidate -> candidate.getId().equals(nodeId))
            .findFirst()
            .orElseThrow(() -> new CommandException(nodeId + " is no longer in the cluster"));
    String load =
        node.getRole().equals("blob")
            ? Formats.formatBytes(node.getUsedBytes()) + " on disk"
            : node.getActorCount() + " actors";
    boolean isDrained = node.getState().equals("drained");
    String description =
        isDrained
            ? nodeId + " is drained. Once it is stopped, node remove forgets it."
            : "%s is %s, with %s".formatted(nodeId, node.getState(), load);
    return new Progress(isDrained, description, findBlockingCause(status, node));
  }

  /** Returns why the node's load has nowhere to go, if that is so. */
  static Optional<String> findBlockingCause(GetStatusResponse status, NodeStatus node) {
    List<String> otherDomains =
        status.getNodesList().stream()
            .filter(
                other -> other.getRole().equals(node.getRole()) && other.getState().equals("up"))
            .map(NodeStatus::getFailureDomain)
            .toList();
    int domainCount = Set.copyOf(otherDomains).size();
    // A drain lowers no blob's spread, and blobs span two domains where there is no third.
    int requiredDomainCount =
        Math.clamp(
            domainCount + (otherDomains.contains(node.getFailureDomain()) ? 0 : 1),
            MIN_DOMAIN_COUNT,
            BlobTable.REPLICA_COUNT);
    boolean isBlobNode = node.getRole().equals("blob");
    if (isBlobNode
        ? otherDomains.size() >= BlobTable.REPLICA_COUNT && domainCount >= requiredDomainCount
        : !otherDomains.isEmpty()) {
      return Optional.empty();
    }
    String cause =
        isBlobNode
            ? "its replicas need %s other blob nodes in %s failure domains, and %s are up, in %s"
                .formatted(
                    BlobTable.REPLICA_COUNT, requiredDomainCount, otherDomains.size(), domainCount)
            : "no other worker is up";
    return Optional.of(
        "%s cannot finish draining: %s; start another node, or pass --cancel"
            .formatted(node.getId(), cause));
  }
}
