package io.epochlog.client.connector;

import io.epochlog.client.ownership.OwnershipContext;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.LogId;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import java.util.List;
import java.util.Optional;

/**
 * The vnodes of one shard that a reader of {@code generation} owns.
 *
 * @param predecessors the sinks that this one has replaced, newest first, and then removed ones
 * @param addedColumnCount how many of the schema's last columns are known to have been added to the
 *     running job
 * @param wasRewound whether an administrator has rewound the sink, so that a restore may have left
 *     out some of its tables
 * @param ownershipContext absent in a claim that belongs to no sink task
 */
public record SinkClaim(
    LogId logId,
    SinkId sinkId,
    Generation generation,
    int shardIndex,
    VnodeRange vnodes,
    List<PredecessorSink> predecessors,
    int addedColumnCount,
    boolean wasRewound,
    Optional<OwnershipContext> ownershipContext) {
  /** Returns whether the sink has replaced {@code otherId}, directly or through other sinks. */
  public boolean hasReplaced(SinkId otherId) {
    return predecessors.stream()
        .anyMatch(other -> other.sinkId().equals(otherId) && other.kind().isReplaced());
  }

  /** Returns the predecessors in the form that plug-ins use. */
  public List<FormerSink> formerSinks() {
    return predecessors.stream().map(FormerSink::fromPredecessor).toList();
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
      List<PredecessorSink> predecessors) {
    this(sinkId, generation, shardIndex, vnodes, predecessors, 0, false);
  }

  /** Creates a claim without an {@link OwnershipContext}, in a log that has the id of its sink. */
  public SinkClaim(
      SinkId sinkId,
      Generation generation,
      int shardIndex,
      VnodeRange vnodes,
      List<PredecessorSink> predecessors,
      int addedColumnCount,
      boolean wasRewound) {
    this(
        new LogId(sinkId.value()),
        sinkId,
        generation,
        shardIndex,
        vnodes,
        predecessors,
        addedColumnCount,
        wasRewound,
        Optional.empty());
  }
}
