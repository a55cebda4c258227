package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SourceRow;
import io.epochlog.simulation.model.World;
import java.util.List;

/**
 * An unsharded sink gets no row after an order barrier before it has committed all earlier rows.
 */
public final class RowsFollowOrderBarriers extends Invariant {
  /** Creates the invariant. */
  public RowsFollowOrderBarriers(World world) {
    super(world);
  }

  @Override
  public void observeBeforeSinkCommit(SimulatedSink sink, List<SourceRow> rows) {
    SimulatedJob job = sink.getJob();
    SinkState state = world.findSink(job.getLogId(), sink.getId());
    if (state == null || state.getSpec().getShardCount() > 1 || sink.isCoordinated()) {
      return;
    }
    long epoch =
        rows.stream().mapToLong(row -> job.getSavedRows().getPosition(row).epoch()).max().orElse(0);
    long barrierEpoch = job.findBarrierBefore(epoch);
    if (barrierEpoch == 0) {
      return;
    }
    List<Long> startingSequences = state.getStartingSequences(job.getLog().getAllVnodes());
    for (int vnode = 0; vnode < job.getVnodeCount(); vnode++) {
      require(
          Math.max(sink.getHighestRowEnd(vnode), startingSequences.get(vnode))
              >= job.getSavedRows().countRowsThrough(vnode, barrierEpoch),
          "%s commits epoch %d before the rows of vnode %d up to barrier %d",
          sink.getName(),
          epoch,
          vnode,
          barrierEpoch);
    }
  }
}
