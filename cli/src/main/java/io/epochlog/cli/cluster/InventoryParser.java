package io.epochlog.cli.cluster;

import com.google.common.net.InetAddresses;
import com.google.common.net.InternetDomainName;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.text.Suggestions;
import io.epochlog.jobs.common.YamlValue;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.tls.Role;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Reads the list of a deployment's nodes. */
final class InventoryParser {
  private static final int FIRST_DEFAULT_PORT = 7400;
  private static final int REPLICA_COUNT = 3;
  private static final Path DEFAULT_DATA_ROOT = Path.of("/var/lib/epochlog");

  private InventoryParser() {}

  static List<NodeDefinition> parseFile(Path file) {
    YamlValue root = YamlValue.readFile(file);
    root.rejectUnknownKeys("nodes");
    YamlValue entries = root.getField("nodes");
    List<NodeDefinition> nodes = new ArrayList<>();
    for (YamlValue entry : entries.getElements()) {
      NodeDefinition node = parseNode(entry);
      nodes.forEach(other -> checkNoConflict(entry, node, other));
      nodes.add(node);
    }
    if (nodes.stream().noneMatch(node -> node.role() == Role.COORDINATOR)) {
      throw entries.createError("no node has the role coordinator; add 3 or 5");
    }
    long domainCount =
        nodes.stream()
            .filter(node -> node.role() == Role.BLOB)
            .map(NodeDefinition::failureDomain)
            .distinct()
            .count();
    if (domainCount < REPLICA_COUNT) {
      throw entries.createError(
          "the blob nodes span %s failure domains, but %s replicas need at least %s; add hosts or set failure_domain"
              .formatted(domainCount, REPLICA_COUNT, REPLICA_COUNT));
    }
    return nodes;
  }

  private static NodeDefinition parseNode(YamlValue entry) {
    entry.rejectUnknownKeys(
        "id",
        "role",
        "host",
        "listen_host",
        "http_host",
        "port",
        "failure_domain",
        "data_directory");
    String id = entry.getField("id").getName();
    Role role = entry.getField("role").parseText(InventoryParser::parseRole);
    String host = entry.getField("host").parseText(InventoryParser::parseHost);
    boolean isLoopback =
        InetAddresses.isInetAddress(host) && InetAddresses.forString(host).isLoopbackAddress();
    int maxPort = NodeDefinition.MAX_PORT + 1 - NodeDefinition.PORT_COUNT;
    int defaultPort =
        FIRST_DEFAULT_PORT + NodeDefinition.NODE_ROLES.indexOf(role) * NodeDefinition.PORT_COUNT;
    return new NodeDefinition(
        new NodeId(id),
        role,
        entry.findField("failure_domain").map(YamlValue::getText).orElse(host),
        host,
        getHost(entry, "listen_host", host),
        getHost(entry, "http_host", isLoopback ? host : LocalPorts.HOST),
        entry.findField("port").map(value -> value.getInt(1, maxPort)).orElse(defaultPort),
        entry
            .findField("data_directory")
            .map(value -> value.parseText(InventoryParser::parseAbsolutePath))
            .orElse(DEFAULT_DATA_ROOT.resolve(id)));
  }

  private static String getHost(YamlValue entry, String key, String defaultHost) {
    return entry
        .findField(key)
        .map(value -> value.parseText(InventoryParser::parseHost))
        .orElse(defaultHost);
  }

  private static void checkNoConflict(YamlValue entry, NodeDefinition node, NodeDefinition other) {
    if (node.id().equals(other.id())) {
      throw entry.getField("id").createError("node " + node.id() + " is listed twice");
    }
    if (node.host().equals(other.host())
        && Math.abs(node.firstPort() - other.firstPort()) < NodeDefinition.PORT_COUNT) {
      throw entry.createError(
          "the ports of %s overlap those of %s on %s; set port, and leave %s ports for each node"
              .formatted(node.id(), other.id(), node.host(), NodeDefinition.PORT_COUNT));
    }
  }

  private static Role parseRole(String text) {
    List<String> roleNames = NodeDefinition.NODE_ROLES.stream().map(Role::getName).toList();
    int index = roleNames.indexOf(text.toLowerCase(Locale.ROOT));
    if (index < 0) {
      throw new IllegalArgumentException(Suggestions.describeUnknown("role", text, roleNames));
    }
    return NodeDefinition.NODE_ROLES.get(index);
  }

  private static String parseHost(String text) {
    if (!InetAddresses.isInetAddress(text) && !InternetDomainName.isValid(text)) {
      throw new IllegalArgumentException(
          "expected a host name or an IP address without a port, but got \"" + text + "\"");
    }
    return text;
  }

  private static Path parseAbsolutePath(String text) {
    if (!Path.of(text).isAbsolute()) {
      throw new IllegalArgumentException(
          "expected an absolute path on the node's host, but got \"" + text + "\"");
    }
    return Path.of(text).normalize();
  }
}
