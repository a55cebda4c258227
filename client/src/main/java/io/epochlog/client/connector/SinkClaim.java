package io.epochlog.client.connector;

import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import java.util.List;

/**
 * The vnodes of one shard that a reader of {@code generation} owns.
 *
 * @param formerSinks the sinks that this one has replaced, newest first, and then removed ones
 */
public record SinkClaim(
    SinkId sinkId,
    Generation generation,
    int shardIndex,
    VnodeRange vnodes,
    List<FormerSink> formerSinks) {
  /** Creates the claim of a sink that follows no other. */
  public SinkClaim(SinkId sinkId, Generation generation, int shardIndex, VnodeRange vnodes) {
    this(sinkId, generation, shardIndex, vnodes, List.of());
  }
}
