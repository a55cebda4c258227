package io.epochlog.simulation.invariant;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.state.SinkState;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.simulation.model.World;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** A lane never asks for an epoch that was truncated when its generation started. */
public final class ReadersResumeAtTruncation extends Invariant {
  private record LaneKey(String sinkId, long generation, int laneIndex) {}

  private final Map<LaneKey, Long> startEpochs = new HashMap<>();

  /** Creates the invariant. */
  public ReadersResumeAtTruncation(World world) {
    super(world);
  }

  @Override
  public void observeAppliedCommand(Command command) {
    StartGeneration start = command.getStartGeneration();
    if (start.getSinkId().isEmpty()) {
      return;
    }
    SinkState sink =
        Objects.requireNonNull(world.getJob(start.getLogId()).getLog().findSink(start.getSinkId()));
    for (int index = 0; index < start.getPlan().getGroupsCount(); index++) {
      startEpochs.put(
          new LaneKey(start.getSinkId(), start.getGeneration(), index),
          sink.getTruncatedEpoch(PhasePlan.getGroupRange(start.getPlan().getGroups(index)))
              .value());
    }
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    if (response.hasPollLog()) {
      LaneId lane = request.getPollLog().getLane();
      long startEpoch =
          startEpochs.getOrDefault(
              new LaneKey(lane.getSinkId(), lane.getGeneration(), lane.getLaneIndex()), 0L);
      require(
          request.getPollLog().getAfterEpoch() >= startEpoch,
          "lane %d of generation %d polled after epoch %d; its truncation point is epoch %d",
          lane.getLaneIndex(),
          lane.getGeneration(),
          request.getPollLog().getAfterEpoch(),
          startEpoch);
    }
  }
}
