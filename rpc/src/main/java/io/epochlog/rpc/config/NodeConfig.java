package io.epochlog.rpc.config;

import io.epochlog.core.id.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one coordinator, blob node or worker. Addresses are {@code host:port}.
 *
 * @param failureDomain shared by nodes that can fail together; defaults to the node id
 * @param advertisedAddress where others reach {@code listenAddress}; defaults to that address
 * @param httpAddress where metrics and health are served, or null for nowhere
 * @param cluster the cluster, with this node's own credentials
 */
public record NodeConfig(
    NodeId nodeId,
    String failureDomain,
    String listenAddress,
    String advertisedAddress,
    Path dataDirectory,
    @Nullable String httpAddress,
    ClusterConfig cluster) {
  /**
   * Reads a YAML file. Paths in it are relative to its directory.
   *
   * @throws ConfigException if the file is missing or invalid
   */
  public static NodeConfig readFile(Path file) {
    ConfigSection root = ConfigSection.readFile(file);
    root.rejectUnknownFields(
        ConfigSection.VERSION_FIELD,
        "node_id",
        "failure_domain",
        "listen_address",
        "advertised_address",
        "data_directory",
        "http_address",
        "cluster");
    String nodeId = root.getText("node_id");
    String listenAddress = root.getAddress("listen_address");
    return new NodeConfig(
        new NodeId(nodeId),
        root.hasField("failure_domain") ? root.getText("failure_domain") : nodeId,
        listenAddress,
        root.hasField("advertised_address") ? root.getAddress("advertised_address") : listenAddress,
        root.getPath("data_directory"),
        root.hasField("http_address") ? root.getAddress("http_address") : null,
        ClusterConfig.readSection(root.getSection("cluster")));
  }

  /** Writes this configuration as YAML, with paths relative to the file's directory. */
  public void writeFile(Path file) throws IOException {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("node_id", nodeId.value());
    fields.put("failure_domain", failureDomain);
    fields.put("listen_address", listenAddress);
    fields.put("advertised_address", advertisedAddress);
    fields.put("data_directory", ConfigSection.formatPath(file, dataDirectory));
    if (httpAddress != null) {
      fields.put("http_address", httpAddress);
    }
    fields.put("cluster", cluster.formatFields(file));
    ConfigSection.writeFile(file, fields);
  }
}
