package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.CommitCheckpoint;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.SimulatedSource;
import io.epochlog.simulation.model.World;
import java.util.HashMap;
import java.util.Map;

/**
 * No checkpoint raises the backlog above the cap by more than a bounded overshoot. Credit outlives
 * a lowered cap, so the limit is the highest cap of the writers' generation. It also outlives a
 * rewind, which returns retained rows to the backlog until they are delivered again.
 */
public final class BacklogStaysWithinCap extends Invariant {
  /** Any positive credit admits one row for each actor, and a block adds its header. */
  private static final long MAX_OVERSHOOT_BYTES =
      SimulatedJob.MAX_PARALLELISM * (SimulatedSource.MAX_PADDING_BYTES + 200L);

  private final Map<String, Long> highestCapsByLogId = new HashMap<>();
  private final Map<String, Long> deliveredBytesBeforeRewindByLogId = new HashMap<>();
  private long previousBacklogBytes;

  /** Creates the invariant. */
  public BacklogStaysWithinCap(World world) {
    super(world);
  }

  @Override
  public void observeBeforeCommand(Command command) {
    LogState log = world.getMetadata().findLog(command.getRecordClaim().getLogId());
    previousBacklogBytes = log == null ? 0 : log.getBacklogBytes();
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasRecordClaim()) {
      String logId = command.getRecordClaim().getLogId();
      SimulatedJob job = world.getJob(logId);
      long rewoundBytes = job.getLog().getBacklogBytes() - previousBacklogBytes;
      require(
          rewoundBytes == 0
              || job.getSink(command.getRecordClaim().getSinkId()).getReplicas().hasLostCommits(),
          "a claim changed the backlog by %d bytes, and its sink has lost no commit",
          rewoundBytes);
      if (rewoundBytes > 0) {
        deliveredBytesBeforeRewindByLogId.merge(
            logId, getDeliveredBytes(job.getLog()) + rewoundBytes, Math::max);
      }
    }
    if (command.hasStartGeneration() && command.getStartGeneration().getSinkId().isEmpty()) {
      highestCapsByLogId.remove(command.getStartGeneration().getLogId());
      deliveredBytesBeforeRewindByLogId.remove(command.getStartGeneration().getLogId());
    }
    for (LogState log : world.getMetadata().getLogs()) {
      highestCapsByLogId.merge(
          log.getId().toString(), log.getSpec().getBacklogCapBytes(), Math::max);
    }
    CommitCheckpoint commit = command.getCommitCheckpoint();
    if (commit.getReportsList().stream()
        .anyMatch(report -> report.getSegment().getExtentsCount() > 0)) {
      String logId = commit.getPhase().getLogId();
      LogState log = world.getJob(logId).getLog();
      long backlogBytes = log.getBacklogBytes();
      long capBytes = highestCapsByLogId.getOrDefault(logId, 0L);
      long rewoundBytes =
          deliveredBytesBeforeRewindByLogId.getOrDefault(logId, 0L) - getDeliveredBytes(log);
      require(
          backlogBytes <= capBytes + MAX_OVERSHOOT_BYTES + Math.max(0, rewoundBytes),
          "epoch %d raised the backlog to %d bytes; the cap is %d",
          commit.getPhase().getEpoch(),
          backlogBytes,
          capBytes);
    }
  }

  private static long getDeliveredBytes(LogState log) {
    return log.getSaved().getTotalBytes() - log.getBacklogBytes();
  }
}
