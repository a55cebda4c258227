package io.epochlog.rpc.config;

import com.google.common.net.HostAndPort;
import java.net.InetSocketAddress;

/** Parses and checks {@code host:port} addresses. */
public final class Addresses {
  private Addresses() {}

  /**
   * Parses an address without resolving its host.
   *
   * @throws IllegalArgumentException if it is not {@code host:port}
   */
  public static InetSocketAddress parseAddress(String address) {
    try {
      HostAndPort parsed = HostAndPort.fromString(address);
      if (parsed.hasPort() && !parsed.getHost().isEmpty()) {
        return InetSocketAddress.createUnresolved(parsed.getHost(), parsed.getPort());
      }
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(describeInvalidAddress(address), e);
    }
    throw new IllegalArgumentException(describeInvalidAddress(address));
  }

  /**
   * Resolves an address, which may block, and checks that {@code cluster} may use it.
   *
   * @throws ConfigException if the host is unknown, or if the cluster uses plaintext and the host
   *     is not a loopback address
   */
  public static InetSocketAddress resolveAddress(String address, ClusterConfig cluster) {
    InetSocketAddress parsed = parseAddress(address);
    InetSocketAddress resolved = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (resolved.isUnresolved()) {
      throw new ConfigException("cannot resolve the host of " + address);
    }
    if (cluster.tls() == null && !resolved.getAddress().isLoopbackAddress()) {
      throw new ConfigException(
          "plaintext is allowed on loopback addresses only, and "
              + address
              + " is not one; replace 'plaintext: true' with a 'tls' section");
    }
    return resolved;
  }

  private static String describeInvalidAddress(String address) {
    return "expected host:port with a port up to 65535, got '" + address + "'";
  }
}
