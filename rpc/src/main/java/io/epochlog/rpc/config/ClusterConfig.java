package io.epochlog.rpc.config;

import com.google.common.base.Preconditions;
import com.google.common.collect.ImmutableMap;
import io.epochlog.core.id.NodeId;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How one node or client finds a cluster and identifies itself. As a file, this is {@code
 * client.yaml}.
 *
 * @param tls the holder's credentials, or null for plaintext, which works on loopback only
 */
public record ClusterConfig(
    String clusterId, List<CoordinatorAddress> coordinators, @Nullable TlsFiles tls) {
  /** Copies the coordinator list. */
  public ClusterConfig {
    Preconditions.checkArgument(!clusterId.isBlank(), "clusterId must not be blank");
    coordinators = List.copyOf(coordinators);
  }

  /**
   * Reads a YAML file. Paths in it are relative to its directory.
   *
   * @throws ConfigException if the file is missing or invalid
   */
  public static ClusterConfig readFile(Path file) {
    return readSection(ConfigSection.readFile(file));
  }

  /** Writes this configuration as YAML, with paths relative to the file's directory. */
  public void writeFile(Path file) throws IOException {
    ConfigSection.writeFile(file, formatFields(file));
  }

  /** Returns the same cluster with another holder's credentials. */
  public ClusterConfig withTls(@Nullable TlsFiles holderFiles) {
    return new ClusterConfig(clusterId, coordinators, holderFiles);
  }

  static ClusterConfig readSection(ConfigSection section) {
    section.rejectUnknownFields(
        ConfigSection.VERSION_FIELD, "cluster_id", "coordinators", "tls", "plaintext");
    String clusterId = section.getText("cluster_id");
    List<CoordinatorAddress> coordinators = new ArrayList<>();
    for (ConfigSection entry : section.getSections("coordinators")) {
      entry.rejectUnknownFields("id", "rpc_address");
      NodeId id = new NodeId(entry.getText("id"));
      if (coordinators.stream().anyMatch(other -> other.id().equals(id))) {
        throw entry.createError("id", "'" + id + "' is listed twice");
      }
      coordinators.add(new CoordinatorAddress(id, entry.getAddress("rpc_address")));
    }
    return new ClusterConfig(clusterId, coordinators, readTls(section));
  }

  private static @Nullable TlsFiles readTls(ConfigSection section) {
    boolean plaintext = section.getFlag("plaintext");
    if (plaintext == section.hasField("tls")) {
      throw section.createError("tls", "expected either a 'tls' section or 'plaintext: true'");
    }
    if (plaintext) {
      return null;
    }
    ConfigSection tls = section.getSection("tls");
    tls.rejectUnknownFields("authority_file", "certificate_file", "key_file");
    return new TlsFiles(
        tls.getPath("authority_file"), tls.getPath("certificate_file"), tls.getPath("key_file"));
  }

  Map<String, Object> formatFields(Path file) {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("cluster_id", clusterId);
    fields.put(
        "coordinators", coordinators.stream().map(ClusterConfig::formatCoordinator).toList());
    if (tls == null) {
      fields.put("plaintext", true);
    } else {
      fields.put(
          "tls",
          ImmutableMap.of(
              "authority_file", ConfigSection.formatPath(file, tls.authorityFile()),
              "certificate_file", ConfigSection.formatPath(file, tls.certificateFile()),
              "key_file", ConfigSection.formatPath(file, tls.keyFile())));
    }
    return fields;
  }

  private static Map<String, String> formatCoordinator(CoordinatorAddress coordinator) {
    return ImmutableMap.of(
        "id", coordinator.id().value(),
        "rpc_address", coordinator.rpcAddress());
  }

  /** Initializes the YAML parser, so that a later {@link #readFile} is faster. */
  public static void loadParser() {
    ConfigSection.loadParser();
  }
}
