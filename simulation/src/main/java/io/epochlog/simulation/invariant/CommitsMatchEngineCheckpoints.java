package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.external.ExternalLog;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ExternalCheckpoint;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.util.stream.IntStream;

/**
 * After a commit of an outside engine, the log has exactly the rows that its checkpoints cover.
 * While a stored checkpoint is not committed, no other run can continue from its predecessor.
 */
public final class CommitsMatchEngineCheckpoints extends Invariant {

  /** Creates the invariant. */
  public CommitsMatchEngineCheckpoints(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasPrepareCheckpoint()) {
      SimulatedJob job = world.getJob(command.getPrepareCheckpoint().getLogId());
      require(
          !hasUncommittedSavedRows(job) || isOtherRunRefused(job),
          "another run can replace the stored checkpoint after epoch %d",
          job.getLog().getCommittedEpoch().value());
    }
    if (command.hasCommitSegments()) {
      SimulatedJob job = world.getJob(command.getCommitSegments().getCheckpoint().getLogId());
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

  private static boolean hasUncommittedSavedRows(SimulatedJob job) {
    return IntStream.range(0, job.getVnodeCount())
        .anyMatch(
            vnode ->
                job.getSavedRows().countRowsThrough(vnode, Long.MAX_VALUE)
                    > job.getLog().getSaved().getSequence(vnode));
  }

  private boolean isOtherRunRefused(SimulatedJob job) {
    ExternalLog log = new ExternalLog(job.getLog(), world.getMetadata());
    try {
      log.verifyRestore(
          ExternalCheckpoint.newBuilder().setId(log.describeLog(0).getHead()).build());
      return false;
    } catch (RpcException _) {
      return true;
    }
  }
}
