package io.epochlog.coordinator.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PlannerTest {
  private static final int VNODE_COUNT = 4096;

  @Test
  void givesASlowWorkerLoadAndActorsByItsSpeed() {
    List<AvailableWorker> workers = new ArrayList<>(createWorkers(3));
    Overload overload = new Overload(Set.of(), Map.of(workers.get(1).identity().getNodeId(), 0.5));

    Plan plan =
        planAllGroups(
            new Planner(workers, "log", VNODE_COUNT, new long[VNODE_COUNT], overload), 100);

    assertThat(plan.getGroupsList())
        .filteredOn(group -> group.getWorker().equals(workers.get(1).identity()))
        .singleElement()
        .satisfies(
            group -> {
              assertThat(group.getActorsCount()).isEqualTo(20);
              assertThat(PhasePlan.getGroupRange(group).getSize())
                  .isBetween(VNODE_COUNT / 5 - 20, VNODE_COUNT / 5 + 20);
            });
  }

  @Test
  void balancesWorkersByMeasuredLoad() {
    long[] loads = new long[VNODE_COUNT];
    Arrays.setAll(loads, vnode -> vnode < 512 ? 10_000 : 1_000);

    Plan plan = planAllGroups(new Planner(createWorkers(7), "log", VNODE_COUNT, loads), 400);

    assertThat(new PhasePlan(plan, VNODE_COUNT).getActorCount()).isEqualTo(400);
    double meanLoad = Arrays.stream(loads).sum() / 7.0;
    assertThat(plan.getGroupsList())
        .hasSize(7)
        .map(PhasePlan::getGroupRange)
        .allSatisfy(
            range ->
                assertThat((double) Arrays.stream(loads, range.start(), range.end()).sum())
                    .isBetween(0.85 * meanLoad, 1.15 * meanLoad));
  }

  @Test
  void cutsWritersOnlyBetweenSplitsAndIdlesTheSurplus() {
    Plan plan = planAllGroups(new Planner(createWorkers(2), "log", 3, new long[VNODE_COUNT]), 8);

    List<VnodeRange> ranges =
        plan.getGroupsList().stream()
            .flatMap(group -> group.getActorsList().stream())
            .map(actor -> VnodeRanges.fromMessage(actor.getVnodes()))
            .toList();
    VnodeRange allVnodes = new VnodeRange(0, VNODE_COUNT);
    assertThat(ranges)
        .hasSize(8)
        .filteredOn(range -> !range.isEmpty())
        .containsExactly(allVnodes.getPart(0, 3), allVnodes.getPart(1, 3), allVnodes.getPart(2, 3));
  }

  @Test
  void keepsSinkTasksWithinTheirShardAndItsConnectionLimit() {
    SinkSpec sink = SinkSpec.newBuilder().setShardCount(3).setMaxConnections(5).build();

    Plan plan = planReaders(createWorkers(60), 400, sink, new long[VNODE_COUNT]);

    assertThat(new PhasePlan(plan, VNODE_COUNT).getActorCount()).isEqualTo(400);
    assertThat(plan.getGroupsList())
        .hasSize(15)
        .allMatch(
            sinkTask -> {
              VnodeRange shard =
                  new VnodeRange(0, VNODE_COUNT).getPart(sinkTask.getShardIndex(), 3);
              VnodeRange vnodes = PhasePlan.getGroupRange(sinkTask);
              return vnodes.start() >= shard.start() && vnodes.end() <= shard.end();
            });
  }

  @Test
  void coversEveryVnodeAndUsesThePredictedWorkersForAnySizes() {
    SplittableRandom random = new SplittableRandom(1);
    for (int i = 0; i < 2_000; i++) {
      int vnodeCount = random.nextInt(1, 40);
      int parallelism = random.nextInt(1, 60);
      int splitRangeCount = random.nextInt(1, vnodeCount + 1);
      long[] loads = random.longs(vnodeCount, 0, 40).map(exponent -> 1L << exponent).toArray();
      SinkSpec sink =
          SinkSpec.newBuilder()
              .setShardCount(random.nextInt(1, vnodeCount + 1))
              .setMaxConnections(random.nextInt(1, 9))
              .build();
      List<AvailableWorker> workers = createWorkers(random.nextInt(1, 12));
      Planner planner = new Planner(workers, "log-" + i, splitRangeCount, loads);

      Plan writers = planAllGroups(planner, parallelism);
      Plan readers = planReaders(workers, parallelism, sink, loads);

      assertThat(new PhasePlan(writers, vnodeCount).getActorCount()).isEqualTo(parallelism);
      assertThat(new PhasePlan(readers, vnodeCount).getActorCount())
          .isEqualTo(Math.max(parallelism, sink.getShardCount()));
      assertThat(writers.getGroupsList())
          .map(ActorGroup::getWorker)
          .doesNotHaveDuplicates()
          .hasSize(Math.min(workers.size(), Math.min(parallelism, splitRangeCount)));
      assertThat(readers.getGroupsList().stream().map(ActorGroup::getWorker).distinct())
          .hasSize(Math.min(workers.size(), readers.getGroupsCount()));
      assertThat(Iterables.concat(writers.getGroupsList(), readers.getGroupsList()))
          .noneMatch(group -> PhasePlan.getGroupRange(group).isEmpty());
    }
  }

  private static Plan planReaders(
      List<AvailableWorker> workers, int parallelism, SinkSpec sink, long[] loads) {
    SinkTaskPlanner planner = new SinkTaskPlanner(workers, loads.length, "sink", parallelism);
    return planner
        .createPlan(
            sink,
            planner.planSinkTasks(sink, new VnodeLoads(loads.length, vnode -> 1.0 + loads[vnode])))
        .build();
  }

  private static Plan planAllGroups(Planner planner, int parallelism) {
    return Plan.newBuilder().addAllGroups(planner.planAllGroups(parallelism)).build();
  }

  static List<AvailableWorker> createWorkers(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            i ->
                new AvailableWorker(
                    WorkerIdentity.newBuilder().setNodeId("worker-" + i).build(), 1, 0))
        .toList();
  }
}
