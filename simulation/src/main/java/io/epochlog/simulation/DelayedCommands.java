package io.epochlog.simulation;

import io.epochlog.fake.FakeNetwork;
import io.epochlog.rpc.proto.Request;
import io.epochlog.simulation.model.Draws;
import io.epochlog.simulation.model.SimulatedJob;
import io.epochlog.simulation.model.World;
import java.time.Duration;

/**
 * An administrator raises a job's checkpoint interval by 1 ms several times, each after the
 * previous command has returned, while the network delays copies of these commands for seconds.
 */
final class DelayedCommands {
  private static final int COMMAND_COUNT = 3;

  private final World world;
  private final Draws draws;
  private final Administrator admin;
  private long lastIntervalMillis;
  private boolean isRunning;

  DelayedCommands(World world, Administrator admin) {
    this.world = world;
    this.draws = world.getDraws();
    this.admin = admin;
  }

  Fault createFault() {
    return Fault.createInstant("delay administrative commands", this::startCommands);
  }

  /** Returns the additional delay of {@code message}. */
  Duration drawDelay(FakeNetwork.Message message) {
    return !message.isReply()
            && message.request().getUpdateJob().hasCheckpointIntervalMs()
            && draws.drawChance(0.5)
        ? draws.drawMillis(1000, 6000)
        : Duration.ZERO;
  }

  private void startCommands() {
    if (!isRunning) {
      isRunning = true;
      SimulatedJob job = world.getJobs().getFirst();
      lastIntervalMillis =
          Math.max(lastIntervalMillis, job.getLog().getSpec().getCheckpointIntervalMs());
      sendCommands(job, COMMAND_COUNT);
    }
  }

  private void sendCommands(SimulatedJob job, int remainingCount) {
    isRunning = remainingCount > 0;
    if (isRunning) {
      Request.Builder request = Request.newBuilder();
      request
          .getUpdateJobBuilder()
          .setJobName(job.getName())
          .setCheckpointIntervalMs(++lastIntervalMillis);
      admin.sendRequest(request).whenComplete((_, _) -> sendCommands(job, remainingCount - 1));
    }
  }
}
