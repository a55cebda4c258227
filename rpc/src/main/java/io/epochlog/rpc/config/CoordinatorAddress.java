package io.epochlog.rpc.config;

import io.epochlog.core.id.NodeId;

/** Where one coordinator serves nodes, clients and its peers, as {@code host:port}. */
public record CoordinatorAddress(NodeId id, String rpcAddress) {}
