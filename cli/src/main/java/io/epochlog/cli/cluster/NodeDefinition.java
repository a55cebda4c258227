package io.epochlog.cli.cluster;

import com.google.common.net.HostAndPort;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.tls.Role;
import java.nio.file.Path;
import java.util.List;

/**
 * Where one node runs.
 *
 * @param host the name or address at which other nodes reach it
 * @param listenHost the address that it binds for RPC
 * @param httpHost the address that it binds for HTTP, which has no authentication
 * @param firstPort the RPC port; the HTTP port follows it
 */
record NodeDefinition(
    NodeId id,
    Role role,
    String failureDomain,
    String host,
    String listenHost,
    String httpHost,
    int firstPort,
    Path dataDirectory) {
  static final List<Role> NODE_ROLES = List.of(Role.COORDINATOR, Role.BLOB, Role.WORKER);
  static final int PORT_COUNT = 2;
  static final int MAX_PORT = 65_535;

  String getRpcAddress() {
    return formatAddress(host, firstPort);
  }

  String getListenAddress() {
    return formatAddress(listenHost, firstPort);
  }

  String getHttpAddress() {
    return formatAddress(httpHost, firstPort + 1);
  }

  private static String formatAddress(String host, int port) {
    return HostAndPort.fromParts(host, port).toString();
  }
}
