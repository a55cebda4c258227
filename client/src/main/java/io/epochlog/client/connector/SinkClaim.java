package io.epochlog.client.connector;

import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.KeyVersions;
import java.util.List;

/**
 * The vnodes of one shard that a reader of {@code generation} owns.
 *
 * @param formerSinks the sinks that this one has replaced, newest first, and then removed ones
 * @param addedColumnCount how many of the schema's last columns are known to have been added to the
 *     running job
 * @param wasRewound whether an administrator has rewound the sink, so that a restore may have left
 *     out some of its tables
 */
public record SinkClaim(
    SinkId sinkId,
    Generation generation,
    int shardIndex,
    VnodeRange vnodes,
    List<FormerSink> formerSinks,
    int addedColumnCount,
    boolean wasRewound) {
  /** Returns whether {@link #formerSinks} is so long that earlier ones may have been left out. */
  public boolean mayOmitFormerSinks() {
    return formerSinks.size() >= KeyVersions.MAX_FORMER_SINK_COUNT;
  }

  /** Creates the claim of a sink that follows no other. */
  public SinkClaim(SinkId sinkId, Generation generation, int shardIndex, VnodeRange vnodes) {
    this(sinkId, generation, shardIndex, vnodes, List.of());
  }

  /** Creates a claim in a job that is not known to have gained a column. */
  public SinkClaim(
      SinkId sinkId,
      Generation generation,
      int shardIndex,
      VnodeRange vnodes,
      List<FormerSink> formerSinks) {
    this(sinkId, generation, shardIndex, vnodes, formerSinks, 0, false);
  }
}
