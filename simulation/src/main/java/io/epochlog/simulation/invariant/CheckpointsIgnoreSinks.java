package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.simulation.model.World;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** While only sinks and settings misbehave, each checkpoint completes within 3 s of its barrier. */
public final class CheckpointsIgnoreSinks extends Invariant {
  private static final Duration MAX_LATENCY = Duration.ofSeconds(3);

  private final Map<String, ScheduledTask> deadlinesByLogId = new HashMap<>();

  /** Creates the invariant, for a simulation in which no node, disk or message fails. */
  public CheckpointsIgnoreSinks(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (!command.hasCommitCheckpoint()) {
      return;
    }
    PhaseId phase = command.getCommitCheckpoint().getPhase();
    LogState log = world.getJob(phase.getLogId()).getLog();
    Duration timeout = MAX_LATENCY.plusMillis(log.getSpec().getCheckpointIntervalMs());
    Runnable check =
        () ->
            require(
                log.hasInputEnded() || world.getMetadata().findLog(phase.getLogId()) == null,
                "no checkpoint followed epoch %d within %d ms",
                phase.getEpoch(),
                timeout.toMillis());
    ScheduledTask previous =
        deadlinesByLogId.put(phase.getLogId(), world.getCluster().schedule(timeout, check));
    if (previous != null) {
      previous.cancel();
    }
  }
}
