package io.epochlog.simulation.invariant;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.SourceRow;
import io.epochlog.simulation.model.World;
import java.util.List;

/** A vnode of a sink that holds rows of lost checkpoints gets no further row. */
public final class SinksWithLostRowsStayStopped extends Invariant {
  private final SetMultimap<String, Integer> vnodesBySinkId = HashMultimap.create();

  /** Creates the invariant. */
  public SinksWithLostRowsStayStopped(World world) {
    super(world);
  }

  /** Returns whether {@code sink} was ahead of the log when the loss was accepted. */
  public boolean hasLostRows(SimulatedSink sink) {
    return vnodesBySinkId.containsKey(sink.getId());
  }

  @Override
  public void observeAcceptedLoss() {
    for (SimulatedJob job : world.getJobs()) {
      for (SimulatedSink sink : job.getActiveSinks()) {
        for (int vnode = 0; vnode < job.getVnodeCount(); vnode++) {
          if (sink.getRowEnd(vnode) > job.getLog().getSaved().getSequence(vnode)) {
            vnodesBySinkId.put(sink.getId(), vnode);
          }
        }
      }
    }
  }

  @Override
  public void observeBeforeSinkCommit(SimulatedSink sink, List<SourceRow> rows) {
    for (SourceRow row : rows) {
      require(
          !vnodesBySinkId.containsEntry(sink.getId(), row.vnode()),
          "%s commits a row of vnode %d after rows of lost checkpoints",
          sink.getName(),
          row.vnode());
    }
  }
}
