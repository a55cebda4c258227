package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.simulation.model.Coverage;
import io.epochlog.simulation.model.World;
import java.util.HashMap;
import java.util.Map;

/**
 * No administrative command takes effect after a later one. The administrator only ever raises a
 * checkpoint interval, so that never falls.
 */
public final class CommandsKeepTheirOrder extends Invariant {
  private final Map<String, Long> intervalsByLogId = new HashMap<>();

  /** Creates the invariant. */
  public CommandsKeepTheirOrder(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    if (command.hasUpdateJob()) {
      for (LogState log : world.getMetadata().getLogs()) {
        long interval = log.getSpec().getCheckpointIntervalMs();
        Long previous = intervalsByLogId.put(log.getId().toString(), interval);
        require(
            previous == null || previous <= interval,
            "a delayed command has set the checkpoint interval back from %d to %d ms",
            previous,
            interval);
      }
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    UpdateJobRequest update = request.getUpdateJob();
    if (update.hasCheckpointIntervalMs()
        && update.getCheckpointIntervalMs()
            < intervalsByLogId.getOrDefault(world.getJobs().getFirst().getLogId(), 0L)) {
      world.recordCoverage(Coverage.OVERTAKEN_COMMAND_ARRIVED);
    }
  }
}
