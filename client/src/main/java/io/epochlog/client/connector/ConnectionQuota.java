package io.epochlog.client.connector;

import java.util.List;

/**
 * The connections that all sinks of a cluster may hold to one server together.
 *
 * @param serverId equal for the sinks that share the quota
 * @param widerQuotas the other limits on these connections, such as a server's beside a role's
 */
public record ConnectionQuota(
    String serverId, int connectionCount, List<ConnectionQuota> widerQuotas) {
  /** Creates the only quota of a connection. */
  public ConnectionQuota(String serverId, int connectionCount) {
    this(serverId, connectionCount, List.of());
  }
}
