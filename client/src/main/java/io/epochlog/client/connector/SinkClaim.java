package io.epochlog.client.connector;

import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;

/** The vnodes of one shard that a reader of {@code generation} owns. */
public record SinkClaim(SinkId sinkId, Generation generation, int shardIndex, VnodeRange vnodes) {}
