package io.epochlog.coordinator.health;

import io.epochlog.core.id.VnodeRange;

/**
 * One worker's use of a source or of a sink's shard.
 *
 * @param ownerId the log id for a source, and the sink id for a sink
 */
public record ConnectorUse(String ownerId, int shardIndex, String nodeId, VnodeRange vnodes) {}
