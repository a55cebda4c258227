package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.simulation.model.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A sink task never asks for an epoch that was truncated when its generation started. */
public final class ReadersResumeAtTruncation extends Invariant {
  private record SinkTaskKey(String sinkId, long generation, int firstVnode) {}

  private final Map<SinkTaskKey, Long> startEpochs = new HashMap<>();

  /** Creates the invariant. */
  public ReadersResumeAtTruncation(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    StartGeneration start = command.getStartGeneration();
    if (!start.getSinkId().isEmpty()) {
      lowerStartEpochs(start.getLogId(), start.getSinkId());
    } else if (command.hasRecordClaim()) {
      lowerStartEpochs(command.getRecordClaim().getLogId(), command.getRecordClaim().getSinkId());
    }
  }

  /**
   * A claim lowers the truncation points if it rewinds, which requires that the sink has lost rows.
   */
  private void lowerStartEpochs(String logId, String sinkId) {
    SinkState sink = Objects.requireNonNull(world.getJob(logId).getLog().findSink(sinkId));
    Plan plan = sink.getReaders().getPlan();
    boolean hasLostCommits = world.getJob(logId).getSink(sinkId).getReplicas().hasLostCommits();
    for (ActorGroup group : plan.getGroupsList()) {
      VnodeRange vnodes = PhasePlan.getGroupRange(group);
      startEpochs.merge(
          new SinkTaskKey(sinkId, sink.getReaders().getGroupGeneration(group), vnodes.start()),
          sink.getTruncatedEpoch(vnodes).value(),
          (first, current) -> hasLostCommits ? Long.valueOf(Math.min(first, current)) : first);
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    if (response.hasPollLog()) {
      SinkTaskId sinkTask = request.getPollLog().getSinkTask();
      long startEpoch =
          startEpochs.getOrDefault(
              new SinkTaskKey(
                  sinkTask.getSinkId(), sinkTask.getGeneration(), sinkTask.getFirstVnode()),
              0L);
      require(
          request.getPollLog().getAfterEpoch() >= startEpoch,
          "the sink task of vnode %d in generation %d polled after epoch %d; its truncation point is epoch %d",
          sinkTask.getFirstVnode(),
          sinkTask.getGeneration(),
          request.getPollLog().getAfterEpoch(),
          startEpoch);
    }
  }
}
