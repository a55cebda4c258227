package io.epochlog.coordinator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.List;
import org.junit.jupiter.api.Test;

class SinkTaskPlannerTest {
  @Test
  void plansAllSinkTasksWhenTheWritersAreNotKnown() {
    AvailableWorker worker = new AvailableWorker(WorkerIdentity.getDefaultInstance(), 1, 0);
    SinkSpec sink = SinkSpec.newBuilder().setShardCount(1).setMaxConnections(16).build();
    SinkTaskPlanner planner = new SinkTaskPlanner(List.of(worker), 4096, "sink", 400);

    assertThat(planner.planSinkTasks(sink, new VnodeLoads(4096, _ -> 1)))
        .extracting(PlannedSinkTask::vnodes)
        .containsExactly(new VnodeRange(0, 2048), new VnodeRange(2048, 4096));
  }

  @Test
  void replacesOnlyTheSinkTasksOfTheShardsThatARescaleWidens() {
    List<AvailableWorker> workers =
        List.of(new AvailableWorker(WorkerIdentity.getDefaultInstance(), 16, 0));
    SinkSpec sink = SinkSpec.newBuilder().setShardCount(4).setMaxConnections(3).build();
    VnodeLoads loads = new VnodeLoads(4096, _ -> 1);
    List<PlannedSinkTask> running =
        new SinkTaskPlanner(workers, 4096, "sink", 10)
            .planSinkTasks(sink, loads).stream()
                .map(
                    task -> new PlannedSinkTask(task.vnodes(), task.shardIndex(), task.worker(), 1))
                .toList();

    assertThat(
            new SinkTaskPlanner(workers, 4096, "sink", 400)
                .rescaleSinkTasks(running, 10, sink, loads))
        .hasSize(12)
        .filteredOn(task -> task.generation() == 0)
        .extracting(PlannedSinkTask::shardIndex)
        .containsExactly(2, 2, 2, 3, 3, 3);
  }
}
