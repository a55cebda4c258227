package io.epochlog.rpc.config;

import io.epochlog.core.id.NodeId;

/**
 * Where one coordinator is reached, as {@code host:port}.
 *
 * @param rpcAddress serves nodes and clients
 * @param raftAddress serves the other coordinators
 */
public record CoordinatorAddress(NodeId id, String rpcAddress, String raftAddress) {}
