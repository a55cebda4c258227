package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.SplitState;
import io.epochlog.simulation.model.SavedRows;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSource;
import io.epochlog.simulation.model.SourceRow;
import io.epochlog.simulation.model.World;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A checkpoint continues each split from its saved offset, and counts exactly the rows between the
 * offsets. This class also maintains {@link SavedRows}, so it precedes the other invariants.
 */
public final class CheckpointsMatchSource extends Invariant {
  private final Map<String, Integer> lastRowIdsBySplit = new HashMap<>();

  /** Creates the invariant. */
  public CheckpointsMatchSource(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (!command.hasCommitCheckpoint()) {
      return;
    }
    PhaseId phase = command.getCommitCheckpoint().getPhase();
    SimulatedJob job = world.getJob(phase.getLogId());
    List<SourceRow> newRows = new ArrayList<>();
    for (SplitState split : job.getLog().getSplits().getSplits()) {
      collectRows(job, split, newRows);
    }
    newRows.sort(Comparator.comparingInt(SourceRow::id));
    newRows.forEach(row -> job.getSavedRows().addRow(row, phase.getEpoch()));
    for (int vnode = 0; vnode < job.getVnodeCount(); vnode++) {
      long expected = job.getSavedRows().countRowsThrough(vnode, phase.getEpoch());
      long actual = job.getLog().getSaved().getSequence(vnode);
      require(
          actual == expected,
          "epoch %d ends vnode %d at sequence %d; its offsets cover %d rows",
          phase.getEpoch(),
          vnode,
          actual,
          expected);
    }
  }

  @Override
  public void observeAcceptedLoss() {
    lastRowIdsBySplit.clear();
    for (SimulatedJob job : world.getJobs()) {
      for (SplitState split : job.getLog().getSplits().getSplits()) {
        lastRowIdsBySplit.put(
            job.getName() + "/" + split.getSplitId(),
            SimulatedSource.parseOffset(split.getOffset()));
      }
      for (int vnode = 0; vnode < job.getVnodeCount(); vnode++) {
        job.getSavedRows().removeRows(vnode, job.getLog().getSaved().getSequence(vnode));
      }
    }
  }

  private void collectRows(SimulatedJob job, SplitState split, List<SourceRow> output) {
    String key = job.getName() + "/" + split.getSplitId();
    int savedRowId = lastRowIdsBySplit.getOrDefault(key, SourceRow.NONE);
    int rowId = SimulatedSource.parseOffset(split.getOffset());
    lastRowIdsBySplit.put(key, rowId);
    while (rowId > savedRowId) {
      output.add(job.getSource().getProducedRows().get(rowId));
      rowId = output.getLast().previousId();
    }
    require(rowId == savedRowId, "split %s does not continue from saved row %d", key, savedRowId);
  }
}
