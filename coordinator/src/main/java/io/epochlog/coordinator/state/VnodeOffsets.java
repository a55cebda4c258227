package io.epochlog.coordinator.state;

import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.rpc.KeyOrderChecks;
import io.epochlog.rpc.KeyOrderChecks.Check;
import io.epochlog.rpc.proto.JobSpec;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SplitState;
import java.util.List;

/**
 * Makes a key's vnode identify its split. Added splits share the vnode ranges of the first ones, so
 * the Nth split of a range rotates each key's vnode by N within it. A key then has a different
 * vnode in each split, unless a job has more splits than vnodes.
 */
public final class VnodeOffsets {
  private VnodeOffsets() {}

  /** Returns {@code split} with its offset, for a writer. */
  public static SplitState addOffset(LogState log, SplitState split) {
    int offset = split.getSplitIndex() / log.getSplits().getRangeCount();
    return offset > 0 && log.getSpec().hasVnodeOffsetEpoch()
        ? split.toBuilder().setVnodeOffset(offset).build()
        : split;
  }

  /** Starts the offsets for good once a sink orders keys, unless a sink's keys must not move. */
  static void enableIfNeeded(LogState log) {
    JobSpec current = log.getSpec();
    List<SinkSpec> sinks = log.getSinks().stream().map(SinkState::getSpec).toList();
    if (!current.hasSource()
        || current.hasVnodeOffsetEpoch()
        || sinks.stream().anyMatch(KeyOrderChecks::requiresFixedVnodes)
        || sinks.stream()
            .allMatch(sink -> KeyOrderChecks.selectCheck(current, sink) == Check.NOT_NEEDED)) {
      return;
    }
    JobSpec.Builder spec = current.toBuilder().setVnodeOffsetEpoch(0);
    boolean changesVnodes =
        log.getSplits().getSplitCount() > log.getSplits().getRangeCount()
            && log.getWriters().getGeneration().value() > 0;
    if (changesVnodes) {
      OrderBarriers.appendBarrier(log, spec.setVnodeOffsetEpoch(log.getCommittedEpoch().value()));
      log.getWriters().endGeneration();
    }
    log.setSpec(spec.build());
  }
}
