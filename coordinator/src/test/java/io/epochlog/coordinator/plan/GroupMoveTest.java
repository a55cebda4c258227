package io.epochlog.coordinator.plan;

import static io.epochlog.coordinator.plan.PlannerTest.createWorkers;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class GroupMoveTest {
  private static final int VNODE_COUNT = 4000;
  private static final int SPLIT_COUNT = 400;

  private final List<AvailableWorker> workers = new ArrayList<>(createWorkers(10));
  private final long[] loads = LongStream.generate(() -> 1000).limit(VNODE_COUNT).toArray();
  private int splitCount = SPLIT_COUNT;
  private Plan plan = Plan.getDefaultInstance();
  private final Map<String, Double> speeds = new HashMap<>();
  private long generation;

  @Test
  void dividesALostWorkerAmongSeveralAndGivesItBackOneRange() {
    applyChanges(400, createPlanner().planAllGroups(400));
    Plan original = plan;
    AvailableWorker lost = workers.remove(3);

    List<ActorGroup> adopted = replaceGroupsOf(lost);
    assertThat(adopted).map(ActorGroup::getWorker).doesNotHaveDuplicates().hasSizeBetween(4, 6);
    assertThat(adopted).flatMap(ActorGroup::getActorsList).hasSize(40);

    workers.add(3, lost);
    assertThat(rebalanceGroups(400, Set.of(), Set.of(lost.identity()))).hasSize(1);
    assertThat(plan.getGroupsList())
        .map(group -> group.toBuilder().clearGeneration().build())
        .isEqualTo(
            original.getGroupsList().stream()
                .map(group -> group.toBuilder().clearGeneration().build())
                .toList());
  }

  @Test
  void restartsFewGroupsForAWorkerThatJoinsManyOthers() {
    workers.clear();
    workers.addAll(createWorkers(121));
    AvailableWorker joining = workers.removeLast();
    applyChanges(400, createPlanner().planAllGroups(400));
    workers.add(joining);

    List<ActorGroup> changes = rebalanceGroups(400, Set.of(), Set.of(joining.identity()));

    assertThat(changes).flatMap(ActorGroup::getActorsList).hasSizeLessThanOrEqualTo(12);
    assertThat(changes)
        .filteredOn(group -> group.getWorker().equals(joining.identity()))
        .flatMap(ActorGroup::getActorsList)
        .hasSize(3);
  }

  @Test
  void restartsOnlyTheGroupsWhoseActorCountChanges() {
    applyChanges(40, createPlanner().planAllGroups(40));

    assertThat(rebalanceGroups(42, Set.of(), Set.of())).hasSize(2);
    assertThat(rebalanceGroups(39, Set.of(), Set.of())).hasSizeBetween(2, 3);
  }

  @Test
  void restartsOnlyTheGroupsThatGetAddedSplits() {
    applyChanges(400, createPlanner().planAllGroups(400));

    assertThat(createPlanner().rebalanceGroups(plan, 400, SPLIT_COUNT + 41, Set.of(), Set.of()))
        .map(PhasePlan::getGroupRange)
        .containsExactly(new VnodeRange(0, 400), new VnodeRange(400, 800));
  }

  @Test
  void mergesSmallGroupsWithoutRestartingDistantOnesOrOverloadingAWorker() {
    workers.clear();
    workers.addAll(createWorkers(40));
    applyChanges(400, createPlanner().planAllGroups(400));
    for (int count = 0; count < 8; count++) {
      replaceGroupsOf(workers.remove(3 * count));
    }
    List<ActorGroup> former = plan.getGroupsList();

    applyChanges(400, createPlanner().mergeGroups(plan, 100));

    assertThat(plan.getGroupsCount()).isLessThan(former.size() - 10);
    assertThat(plan.getGroupsList()).filteredOn(former::contains).hasSizeGreaterThan(10);
    assertThat(workers)
        .allMatch(worker -> countActors(worker.identity()) <= 1.25 * 400 / workers.size());
  }

  @Test
  void leavesASlowWorkerWhatItsMeasuredSpeedAllows() {
    applyChanges(400, createPlanner().planAllGroups(400));
    WorkerIdentity slow = plan.getGroups(4).getWorker();
    Overload overload = new Overload(Set.of(slow.getNodeId()), Map.of(slow.getNodeId(), 0.25));

    List<ActorGroup> changes =
        new Planner(workers, "log", splitCount, loads, overload)
            .rebalanceGroups(plan, 400, splitCount, Set.of(slow), Set.of());

    applyChanges(400, changes);
    assertThat(changes).flatMap(ActorGroup::getActorsList).hasSize(40);
    assertThat(countActors(slow)).isBetween(8, 12);
  }

  @Test
  void leavesAHotSplitAloneOnItsWorker() {
    applyChanges(400, createPlanner().planAllGroups(400));
    ActorGroup hot = plan.getGroups(4);
    int hotVnode = hot.getActors(20).getVnodes().getStart();
    loads[hotVnode] = 1000 * VNODE_COUNT / 5;

    rebalanceGroups(400, Set.of(hot.getWorker()), Set.of());

    WorkerIdentity owner =
        plan.getGroupsList().stream()
            .filter(group -> PhasePlan.getGroupRange(group).contains(hotVnode))
            .findFirst()
            .orElseThrow()
            .getWorker();
    assertThat(plan.getGroupsList())
        .filteredOn(group -> group.getWorker().equals(owner))
        .flatMap(ActorGroup::getActorsList)
        .hasSizeLessThanOrEqualTo(2);
  }

  @Test
  void keepsEveryVnodeAndActorThroughRandomChanges() {
    SplittableRandom random = new SplittableRandom(1);
    List<AvailableWorker> absent = new ArrayList<>();
    for (int step = 0; step < 3000; step++) {
      if (step % 30 == 0) {
        splitCount = random.nextInt(1, 60);
        Arrays.setAll(loads, _ -> 1L << random.nextInt(random.nextInt(1, 24)));
        int parallelism = random.nextInt(1, 80);
        applyChanges(parallelism, createPlanner().planAllGroups(parallelism));
      }
      if (workers.size() > 1 && random.nextInt(3) == 0) {
        AvailableWorker lost = workers.remove(random.nextInt(workers.size()));
        absent.add(lost);
        List<ActorGroup> others =
            plan.getGroupsList().stream()
                .filter(group -> !group.getWorker().equals(lost.identity()))
                .toList();
        replaceGroupsOf(lost);
        assertThat(plan.getGroupsList()).containsAll(others);
      } else if (!absent.isEmpty() && random.nextBoolean()) {
        WorkerIdentity returning = absent.removeLast().identity();
        workers.add(new AvailableWorker(returning, 1, 0));
        speeds.put(returning.getNodeId(), random.nextBoolean() ? 1 : random.nextDouble(0.1, 1));
        rebalanceGroups(plan.getParallelism(), Set.of(), Set.of(returning));
      } else if (random.nextInt(4) == 0) {
        applyChanges(plan.getParallelism(), createPlanner().mergeGroups(plan, 20));
      } else {
        rebalanceGroups(random.nextInt(1, 80), Set.of(workers.getFirst().identity()), Set.of());
      }

      assertThat(new PhasePlan(plan, VNODE_COUNT).getActorCount()).isEqualTo(plan.getParallelism());
      assertThat(plan.getGroupsList())
          .allMatch(
              group ->
                  workers.stream().anyMatch(worker -> worker.identity().equals(group.getWorker())))
          .flatMap(ActorGroup::getActorsList)
          .filteredOn(actor -> actor.getVnodes().getStart() < actor.getVnodes().getEnd())
          .hasSize(Math.min(plan.getParallelism(), splitCount));
    }
  }

  private int countActors(WorkerIdentity worker) {
    return plan.getGroupsList().stream()
        .filter(group -> group.getWorker().equals(worker))
        .mapToInt(ActorGroup::getActorsCount)
        .sum();
  }

  private List<ActorGroup> replaceGroupsOf(AvailableWorker lost) {
    return applyChanges(
        plan.getParallelism(),
        createPlanner().replaceGroups(plan, group -> group.getWorker().equals(lost.identity())));
  }

  private List<ActorGroup> rebalanceGroups(
      int parallelism, Set<WorkerIdentity> donors, Set<WorkerIdentity> receivers) {
    return applyChanges(
        parallelism,
        createPlanner().rebalanceGroups(plan, parallelism, splitCount, donors, receivers));
  }

  private List<ActorGroup> applyChanges(int parallelism, List<ActorGroup> changes) {
    Stream<ActorGroup> kept =
        plan.getGroupsList().stream()
            .filter(
                group ->
                    changes.stream()
                        .map(PhasePlan::getGroupRange)
                        .noneMatch(PhasePlan.getGroupRange(group)::overlaps));
    plan =
        Plan.newBuilder()
            .setParallelism(parallelism)
            .setSplitCount(splitCount)
            .addAllGroups(
                Stream.concat(
                        kept,
                        changes.stream()
                            .map(group -> group.toBuilder().setGeneration(++generation).build()))
                    .sorted(
                        Comparator.comparingInt(group -> PhasePlan.getGroupRange(group).start()))
                    .toList())
            .build();
    return changes;
  }

  private Planner createPlanner() {
    return new Planner(workers, "log", splitCount, loads, new Overload(Set.of(), speeds));
  }
}
