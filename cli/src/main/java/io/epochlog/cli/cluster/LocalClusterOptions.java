package io.epochlog.cli.cluster;

import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.tls.Role;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Settings of a {@link LocalCluster}. A layout setting that is left unset keeps its stored value. A
 * new cluster has 3 coordinators, 4 blob nodes, 3 workers, TLS and a free range of ports.
 */
public final class LocalClusterOptions {
  private final Map<Role, Integer> nodeCounts = new EnumMap<>(Role.class);
  private final Map<Role, List<String>> jvmOptions = new EnumMap<>(Role.class);
  private final Map<String, String> environment = new LinkedHashMap<>();
  private final Map<NodeId, Integer> coreIndexes = new LinkedHashMap<>();
  private @Nullable Integer basePort;
  private int zoneCount;
  private boolean plaintext;
  private boolean detached;
  private boolean replacesAuthority;

  /** Sets the number of coordinators, blob nodes or workers. */
  public LocalClusterOptions setNodeCount(Role role, int nodeCount) {
    nodeCounts.put(role, nodeCount);
    return this;
  }

  /** Sets the lowest port. Each node takes two consecutive ports. */
  public LocalClusterOptions setBasePort(int basePort) {
    this.basePort = basePort;
    return this;
  }

  /** Makes node number i of each role part of the failure domain {@code zone-(i % zoneCount)}. */
  public LocalClusterOptions setZoneCount(int zoneCount) {
    this.zoneCount = zoneCount;
    return this;
  }

  /** Turns TLS off for a new cluster. */
  public LocalClusterOptions setPlaintext(boolean plaintext) {
    this.plaintext = plaintext;
    return this;
  }

  /**
   * Lets the nodes outlive this process and its terminal. By default they are killed when this JVM
   * shuts down.
   */
  public LocalClusterOptions setDetached(boolean detached) {
    this.detached = detached;
    return this;
  }

  /** Gives an existing, stopped cluster a new certificate authority and new credentials. */
  public LocalClusterOptions setReplacesAuthority(boolean replacesAuthority) {
    this.replacesAuthority = replacesAuthority;
    return this;
  }

  /** Adds JVM options that override the defaults of 1 GiB of heap and 512 MiB of direct memory. */
  public LocalClusterOptions addJvmOptions(Role role, String... options) {
    jvmOptions.computeIfAbsent(role, _ -> new ArrayList<>()).addAll(List.of(options));
    return this;
  }

  /** Starts the node {@code nodeId} with {@code taskset}, on the core {@code coreIndex} only. */
  public LocalClusterOptions pinNode(NodeId nodeId, int coreIndex) {
    coreIndexes.put(nodeId, coreIndex);
    return this;
  }

  /** Adds a variable to the environment that the nodes inherit. */
  public LocalClusterOptions setEnvironmentVariable(String name, String value) {
    environment.put(name, value);
    return this;
  }

  Optional<Integer> findNodeCount(Role role) {
    return Optional.ofNullable(nodeCounts.get(role));
  }

  Optional<Integer> findCoreIndex(NodeId nodeId) {
    return Optional.ofNullable(coreIndexes.get(nodeId));
  }

  Optional<Integer> findBasePort() {
    return Optional.ofNullable(basePort);
  }

  /** Returns 0 if each node is its own failure domain. */
  int getZoneCount() {
    return zoneCount;
  }

  boolean isPlaintext() {
    return plaintext;
  }

  boolean replacesAuthority() {
    return replacesAuthority;
  }

  boolean isDetached() {
    return detached;
  }

  List<String> getJvmOptions(Role role) {
    return jvmOptions.getOrDefault(role, List.of());
  }

  Map<String, String> getEnvironment() {
    return environment;
  }
}
