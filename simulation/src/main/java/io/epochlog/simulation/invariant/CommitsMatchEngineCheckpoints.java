package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;

/** After a commit of an outside engine, the log has exactly the rows that its checkpoints cover. */
public final class CommitsMatchEngineCheckpoints extends Invariant {
  /** Creates the invariant. */
  public CommitsMatchEngineCheckpoints(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasCommitCuts()) {
      SimulatedJob job = world.getJob(command.getCommitCuts().getCheckpoint().getLogId());
      long epoch = job.getLog().getCommittedEpoch().value();
      for (int vnode = 0; vnode < job.getVnodeCount(); vnode++) {
        long expected = job.getSavedRows().countRowsThrough(vnode, epoch);
        long actual = job.getLog().getSaved().getSequence(vnode);
        require(
            actual == expected,
            "epoch %d ends vnode %d at sequence %d; the engine's offsets cover %d rows",
            epoch,
            vnode,
            actual,
            expected);
      }
    }
  }
}
