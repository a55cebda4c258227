package io.epochlog.coordinator.plan;

import com.google.common.collect.Sets;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.plan.GroupLayout.Group;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Plans the writer groups of one log from the available workers and the measured load. Groups and
 * actors end only between the ranges of splits. Each method returns the groups to start, which
 * replace the ones that they overlap.
 */
public final class Planner {
  /** The part of the mean load that every vnode is assumed to have, since load moves. */
  private static final double BASE_LOAD_FRACTION = 0.1;

  /** Fewer actors than this allow only coarse moves. */
  private static final int MIN_ACTORS_PER_WORKER = 3;

  /** A new plan replaces such moves if it is better by this factor. */
  private static final double MIN_NEW_PLAN_GAIN = 1.25;

  private final List<AvailableWorker> workers;
  private final Map<WorkerIdentity, Integer> workerIndexes = new HashMap<>();

  /** The first vnode of each unit of the {@link GroupLayout}, and then the vnode count. */
  private final int[] boundaries;

  private final double[] loadBefore;
  private final Overload overload;

  /**
   * Creates a planner for one log.
   *
   * @param workers at least one, in a stable order
   * @param ownerId the log, which picks the first worker so that small jobs spread out
   */
  public Planner(
      List<AvailableWorker> workers, String ownerId, int splitRangeCount, long[] vnodeLoads) {
    this(workers, ownerId, splitRangeCount, vnodeLoads, Overload.NONE);
  }

  /** Creates a planner that also follows the measured speeds of {@code overload}. */
  public Planner(
      List<AvailableWorker> workers,
      String ownerId,
      int splitRangeCount,
      long[] vnodeLoads,
      Overload overload) {
    this.overload = overload;
    this.workers = new ArrayList<>(workers);
    Collections.rotate(this.workers, ownerId.hashCode());
    this.workers.forEach(worker -> workerIndexes.put(worker.identity(), workerIndexes.size()));
    VnodeRange allVnodes = new VnodeRange(0, vnodeLoads.length);
    double baseLoad = 1 + BASE_LOAD_FRACTION * Arrays.stream(vnodeLoads).average().orElse(0);
    boundaries = new int[splitRangeCount + 1];
    loadBefore = new double[splitRangeCount + 1];
    for (int unit = 0; unit < splitRangeCount; unit++) {
      VnodeRange vnodes = allVnodes.getPart(unit, splitRangeCount);
      boundaries[unit + 1] = vnodes.end();
      loadBefore[unit + 1] =
          loadBefore[unit]
              + (double) Arrays.stream(vnodeLoads, vnodes.start(), vnodes.end()).sum()
              + baseLoad * vnodes.getSize();
    }
  }

  /** Plans all vnodes anew, with at most one group on each worker. */
  public List<ActorGroup> planAllGroups(int parallelism) {
    return createGroups(layOutAllUnits(parallelism).listNewGroups(), Plan.getDefaultInstance());
  }

  /**
   * Divides the failed groups of {@code plan} among the least loaded workers, and moves no other.
   */
  public List<ActorGroup> replaceGroups(Plan plan, Predicate<ActorGroup> isFailed) {
    GroupLayout layout = createLayout();
    for (ActorGroup group : plan.getGroupsList()) {
      if (isFailed.test(group)) {
        layout.addGroup(convertGroup(group, GroupLayout.NO_WORKER));
      } else if (workerIndexes.containsKey(group.getWorker())) {
        addGroup(layout, group);
      }
    }
    layout.assignWorkers();
    return createGroups(layout.listNewGroups(), plan);
  }

  /**
   * Changes as few groups of {@code plan} as it can, so that they have {@code parallelism} actors
   * and run on available workers.
   *
   * @param splitCount the log's splits; the groups of those that {@code plan} lacks are restarted
   * @param donors workers that may have too much load
   * @param receivers workers that may have too little
   */
  public List<ActorGroup> rebalanceGroups(
      Plan plan,
      int parallelism,
      int splitCount,
      Set<WorkerIdentity> donors,
      Set<WorkerIdentity> receivers) {
    if (parallelism < plan.getGroupsCount()) {
      return planAllGroups(parallelism);
    }
    GroupLayout layout = createLayout();
    plan.getGroupsList().forEach(group -> addGroup(layout, group));
    BitSet changedUnits = new BitSet();
    IntStream.range(plan.getSplitCount(), splitCount)
        .forEach(splitIndex -> changedUnits.set(splitIndex % (boundaries.length - 1)));
    layout.restartGroups(changedUnits);
    layout.changeActorCount(parallelism - plan.getParallelism());
    layout.assignWorkers();
    layout.moveLoad(indexWorkers(workerIndexes.keySet()), indexWorkers(receivers));
    layout.moveLoad(
        indexWorkers(donors), indexWorkers(Sets.difference(workerIndexes.keySet(), donors)));
    List<Group> groups = layout.listNewGroups();

    boolean isTooCoarse =
        parallelism < MIN_ACTORS_PER_WORKER * workers.size()
            && !(donors.isEmpty() && receivers.isEmpty())
            && layout.findMaxUtilization()
                > MIN_NEW_PLAN_GAIN * layOutAllUnits(parallelism).findMaxUtilization();
    return hasAllUnits(groups) || isTooCoarse
        ? planAllGroups(parallelism)
        : createGroups(groups, plan);
  }

  /**
   * Merges adjacent groups of {@code plan}, and restarts no other. It plans all groups anew if more
   * than {@code maxGroupCount} would be left.
   */
  public List<ActorGroup> mergeGroups(Plan plan, int maxGroupCount) {
    GroupLayout layout = createLayout();
    plan.getGroupsList().forEach(group -> addGroup(layout, group));
    layout.assignWorkers();
    layout.mergeGroups(workers.size());
    List<Group> groups = layout.listNewGroups();
    return hasAllUnits(groups) || layout.countGroups() > maxGroupCount
        ? planAllGroups(plan.getParallelism())
        : createGroups(groups, plan);
  }

  private boolean hasAllUnits(List<Group> groups) {
    return groups.stream().mapToInt(Group::countUnits).sum() == boundaries.length - 1;
  }

  private GroupLayout createLayout() {
    return new GroupLayout(
        loadBefore,
        workers.stream()
            .mapToDouble(worker -> overload.getSpeed(worker.identity().getNodeId()))
            .toArray());
  }

  private GroupLayout layOutAllUnits(int parallelism) {
    GroupLayout layout = createLayout();
    layout.addGroup(new Group(0, boundaries.length - 1, parallelism, GroupLayout.NO_WORKER));
    layout.assignWorkers();
    return layout;
  }

  private void addGroup(GroupLayout layout, ActorGroup group) {
    Integer workerIndex = workerIndexes.get(group.getWorker());
    if (workerIndex == null) {
      layout.addGroup(convertGroup(group, GroupLayout.NO_WORKER));
    } else {
      layout.addRunningGroup(convertGroup(group, workerIndex), group.getGeneration());
    }
  }

  private Set<Integer> indexWorkers(Set<WorkerIdentity> identities) {
    return identities.stream().map(workerIndexes::get).collect(Collectors.toSet());
  }

  private Group convertGroup(ActorGroup group, int workerIndex) {
    VnodeRange vnodes = PhasePlan.getGroupRange(group);
    return new Group(
        Arrays.binarySearch(boundaries, vnodes.start()),
        Arrays.binarySearch(boundaries, vnodes.end()),
        group.getActorsCount(),
        workerIndex);
  }

  /** The new actors get the lowest ids that no continuing actor of {@code plan} has. */
  private List<ActorGroup> createGroups(List<Group> groups, Plan plan) {
    BitSet changedVnodes = new BitSet();
    groups.forEach(group -> changedVnodes.set(boundaries[group.start()], boundaries[group.end()]));
    BitSet actorIds = new BitSet();
    plan.getGroupsList().stream()
        .filter(group -> !changedVnodes.get(PhasePlan.getGroupRange(group).start()))
        .flatMap(group -> group.getActorsList().stream())
        .forEach(actor -> actorIds.set(actor.getActorId()));
    return groups.stream().map(group -> createGroup(group, actorIds)).toList();
  }

  private ActorGroup createGroup(Group group, BitSet actorIds) {
    AvailableWorker worker = workers.get(group.workerIndex());
    ActorGroup.Builder message = ActorGroup.newBuilder().setWorker(worker.identity());

    double[] shares = new double[Math.min(group.actorCount(), group.countUnits())];
    Arrays.fill(shares, 1);
    int[] units = RangeBalancer.divideUnits(loadBefore, group.start(), group.end(), shares);
    for (int index = 0; index < group.actorCount(); index++) {
      int actorId = actorIds.nextClearBit(0);
      actorIds.set(actorId);
      VnodeRange vnodes =
          new VnodeRange(
              boundaries[units[Math.min(index, shares.length)]],
              boundaries[units[Math.min(index + 1, shares.length)]]);
      message.addActors(
          Actor.newBuilder().setActorId(actorId).setVnodes(VnodeRanges.toMessage(vnodes)));
    }
    return message.build();
  }
}
