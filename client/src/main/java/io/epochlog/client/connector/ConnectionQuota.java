package io.epochlog.client.connector;

/**
 * The connections that all sinks of a cluster may hold to one server together.
 *
 * @param serverId equal for the sinks that share the quota
 */
public record ConnectionQuota(String serverId, int connectionCount) {}
