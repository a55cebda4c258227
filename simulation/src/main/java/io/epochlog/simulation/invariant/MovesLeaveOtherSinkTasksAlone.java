package io.epochlog.simulation.invariant;

import io.epochlog.client.connector.SinkClaim;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.fake.FakeNode;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.simulation.model.SimulatedSink;
import io.epochlog.simulation.model.World;

/**
 * Neither the coordinator nor another sink task's claim fences a sink task that still owns its
 * vnodes.
 */
public final class MovesLeaveOtherSinkTasksAlone extends Invariant {
  /** Creates the invariant. */
  public MovesLeaveOtherSinkTasksAlone(World world) {
    super(world);
  }

  @Override
  public void observeEviction(SimulatedSink sink, SinkClaim claim) {
    checkEnded(
        sink.getJob().getLogId(), sink.getId(), claim.generation().value(), claim.vnodes().start());
  }

  @Override
  public void observeResponse(FakeNode server, Request request, Response response) {
    for (int index = 0; index < response.getReportSinkTasks().getSinkTasksCount(); index++) {
      SinkTaskId sinkTask = request.getReportSinkTasks().getSinkTasks(index).getSinkTask();
      if (response.getReportSinkTasks().getSinkTasks(index).getFenced()) {
        checkEnded(
            sinkTask.getLogId(),
            sinkTask.getSinkId(),
            sinkTask.getGeneration(),
            sinkTask.getFirstVnode());
      }
    }
  }

  private void checkEnded(String logId, String sinkId, long generation, int firstVnode) {
    SinkState sink = world.findSink(logId, sinkId);
    require(
        sink == null
            || sink.getReaders().getPlan().getGroupsList().stream()
                .noneMatch(
                    group ->
                        sink.getReaders().getGroupGeneration(group) == generation
                            && PhasePlan.getGroupRange(group).start() == firstVnode),
        "the sink task of vnode %d in generation %d was fenced, although its vnodes have not moved",
        firstVnode,
        generation);
  }
}
