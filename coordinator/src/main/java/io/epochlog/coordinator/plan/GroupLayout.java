package io.epochlog.coordinator.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A writer plan that is being changed. It counts in <em>units</em>, the vnode ranges of the splits,
 * and names workers by their index. A worker's <em>utilization</em> is its load divided by its
 * speed.
 */
final class GroupLayout {
  /** A group with the units from {@code start} to {@code end}. Actors beyond the units are idle. */
  record Group(int start, int end, int actorCount, int workerIndex) {
    int countUnits() {
      return end - start;
    }

    /** Returns a group on this one's worker that also has the units and actors of {@code other}. */
    Group joinNeighbor(Group other) {
      return new Group(
          Math.min(start, other.start),
          Math.max(end, other.end),
          actorCount + other.actorCount,
          workerIndex);
    }

    Group withActorCount(int count) {
      return new Group(start, end, count, workerIndex);
    }
  }

  static final int NO_WORKER = -1;

  /**
   * A new group has at least about this part of a worker's load, since each needs its own blobs.
   */
  private static final double MIN_GROUP_FRACTION = 1.0 / 6;

  /**
   * A split restarts a running group, so it needs a utilization outside these parts of the mean.
   */
  private static final double MIN_UTILIZATION = 0.75;

  private static final double MAX_UTILIZATION = 1.1;

  /** A merge may raise a worker's utilization to this multiple of the mean. */
  private static final double MAX_MERGED_UTILIZATION = 1.25;

  /** A move must lower the higher of its two workers' utilizations by this part of the mean. */
  private static final double MIN_GAIN = 0.03;

  private final double[] loadBefore;
  private final double[] speeds;
  private final double[] workerLoads;
  private final double meanUtilization;
  private final NavigableMap<Integer, Group> groupsByStart = new TreeMap<>();
  private final Map<Group, Long> runningGenerations = new HashMap<>();

  /**
   * Creates an empty layout.
   *
   * @param loadBefore for each unit and for the end, the sum of the preceding units' loads
   * @param speeds one for each worker
   */
  GroupLayout(double[] loadBefore, double[] speeds) {
    this.loadBefore = loadBefore;
    this.speeds = speeds;
    workerLoads = new double[speeds.length];
    meanUtilization = loadBefore[loadBefore.length - 1] / Arrays.stream(speeds).sum();
  }

  /** Adds a group that continues unless a later step changes it. */
  void addRunningGroup(Group group, long generation) {
    runningGenerations.put(group, generation);
    addGroup(group);
  }

  void addGroup(Group group) {
    groupsByStart.put(group.start(), group);
    if (group.workerIndex() != NO_WORKER) {
      workerLoads[group.workerIndex()] += getLoad(group);
    }
  }

  /** Returns the groups that do not run yet, after merging the adjacent ones of each worker. */
  List<Group> listNewGroups() {
    mergeNewGroups();
    return groupsByStart.values().stream().filter(this::isNew).toList();
  }

  double findMaxUtilization() {
    return IntStream.range(0, speeds.length).mapToDouble(this::getUtilization).max().orElseThrow();
  }

  /** Divides the groups that have {@link #NO_WORKER} among the least utilized workers. */
  void assignWorkers() {
    mergeNewGroups();
    groupsByStart.values().stream()
        .filter(group -> group.workerIndex() == NO_WORKER)
        .sorted(Comparator.comparingDouble(this::getLoad).reversed())
        .toList()
        .forEach(this::divideAmongWorkers);
  }

  int countGroups() {
    return groupsByStart.size();
  }

  /** Makes the groups with any of {@code units} start again on their workers. */
  void restartGroups(BitSet units) {
    runningGenerations.keySet().removeIf(group -> !units.get(group.start(), group.end()).isEmpty());
  }

  /**
   * Merges adjacent groups until {@code groupCount} are left, or until each further merge would
   * give a worker too much load.
   */
  void mergeGroups(int groupCount) {
    while (groupsByStart.size() > groupCount) {
      Group best = null;
      double bestUtilization = MAX_MERGED_UTILIZATION * meanUtilization;
      Group left = null;
      for (Group right : groupsByStart.values()) {
        for (Group absorbing : left == null ? List.<Group>of() : List.of(left, right)) {
          Group absorbed = absorbing.equals(right) ? requireNonNull(left) : right;
          int worker = absorbing.workerIndex();
          double utilization =
              absorbed.workerIndex() == worker
                  ? 0
                  : (workerLoads[worker] + getLoad(absorbed)) / speeds[worker];
          if (utilization < bestUtilization) {
            best = absorbing.joinNeighbor(absorbed);
            bestUtilization = utilization;
          }
        }
        left = right;
      }
      if (best == null) {
        return;
      }
      List.copyOf(groupsByStart.subMap(best.start(), best.end()).values())
          .forEach(this::removeGroup);
      addGroup(best);
    }
  }

  /** Adds or removes actors. Each group must be able to keep one. */
  void changeActorCount(int change) {
    List<Group> groups = new ArrayList<>(groupsByStart.values());
    if (change > 0) {
      addActors(groups, change);
    } else {
      removeActors(groups, -change);
    }
    groups.forEach(group -> groupsByStart.put(group.start(), group));
  }

  /**
   * Moves load from {@code donors} to {@code receivers}, in whole groups where that is enough. The
   * newest groups go first, so a worker keeps the range that it had before a fault of another.
   */
  void moveLoad(Set<Integer> donors, Set<Integer> receivers) {
    if (receivers.isEmpty()) {
      return;
    }
    for (int moveCount = 0; moveCount < speeds.length / MIN_GROUP_FRACTION; moveCount++) {
      int receiver = Collections.min(receivers, createUtilizationOrder());
      List<Group> candidates =
          groupsByStart.values().stream()
              .filter(group -> donors.contains(group.workerIndex()))
              .filter(group -> getUtilization(group.workerIndex()) > getUtilization(receiver))
              .sorted(
                  Comparator.comparing((Group group) -> !isBesideNewGroup(group, receiver))
                      .thenComparing(Group::workerIndex, createUtilizationOrder().reversed())
                      .thenComparingLong(
                          group -> -runningGenerations.getOrDefault(group, Long.MAX_VALUE)))
              .toList();
      if (!tryMoveSmallGroup(candidates, receiver) && !trySplitGroup(candidates, receiver)) {
        return;
      }
    }
  }

  private boolean tryMoveSmallGroup(List<Group> candidates, int receiver) {
    for (Group group : candidates) {
      if (getUtilization(group.workerIndex()) > meanUtilization
          && getLoad(group) <= 2 * computeMovedLoad(group.workerIndex(), receiver)
          && isGain(group, receiver)) {
        moveUnits(group, group, receiver);
        return true;
      }
    }
    return false;
  }

  /** Moves the units at one end of a group, from the most utilized donor that can spare some. */
  private boolean trySplitGroup(List<Group> candidates, int receiver) {
    ListMultimap<Integer, Group> groupsByDonor = Multimaps.index(candidates, Group::workerIndex);
    for (int donor :
        groupsByDonor.keySet().stream().sorted(createUtilizationOrder().reversed()).toList()) {
      if (getUtilization(receiver) >= MIN_UTILIZATION * meanUtilization
          && getUtilization(donor) <= MAX_UTILIZATION * meanUtilization) {
        return false;
      }
      double movedLoad = computeMovedLoad(donor, receiver);
      Optional<Group> best =
          groupsByDonor.get(donor).stream()
              .flatMap(group -> listEnds(group, movedLoad).stream())
              .filter(part -> isGain(part, receiver))
              .min(Comparator.comparingDouble(part -> Math.abs(getLoad(part) - movedLoad)));
      if (best.isPresent()) {
        Group part = best.orElseThrow();
        moveUnits(
            requireNonNull(groupsByStart.floorEntry(part.start())).getValue(), part, receiver);
        return true;
      }
    }
    return false;
  }

  /** Returns {@code group}, and its first and its last units that have about {@code load}. */
  private List<Group> listEnds(Group group, double load) {
    if (Math.min(group.actorCount(), group.countUnits()) == 1) {
      return List.of(group);
    }
    int start = group.start();
    int end = group.end();
    int headEnd =
        RangeBalancer.findNearestEnd(loadBefore, start + 1, end - 1, loadBefore[start] + load);
    int tailStart =
        RangeBalancer.findNearestEnd(loadBefore, start + 1, end - 1, loadBefore[end] - load);
    return List.of(
        group,
        new Group(tailStart, end, 1, group.workerIndex()),
        new Group(start, headEnd, 1, group.workerIndex()));
  }

  private void moveUnits(Group group, Group part, int receiver) {
    List<Group> parts =
        Stream.of(
                new Group(group.start(), part.start(), 1, group.workerIndex()),
                new Group(part.start(), part.end(), 1, receiver),
                new Group(part.end(), group.end(), 1, group.workerIndex()))
            .filter(candidate -> candidate.countUnits() > 0)
            .toList();
    replaceGroup(group, parts);
  }

  /** Returns the load that brings one of the two to the mean, within the limits of a move. */
  private double computeMovedLoad(int donor, int receiver) {
    double excess = workerLoads[donor] - meanUtilization * speeds[donor];
    double shortage = meanUtilization * speeds[receiver] - workerLoads[receiver];
    double equalizingLoad =
        (getUtilization(donor) - getUtilization(receiver))
            / (1 / speeds[donor] + 1 / speeds[receiver]);
    return Math.min(
        equalizingLoad, Math.max(MIN_GROUP_FRACTION * meanUtilization, Math.min(excess, shortage)));
  }

  private boolean isGain(Group part, int receiver) {
    double minGain = MIN_GAIN * meanUtilization;
    return getLoad(part) / speeds[part.workerIndex()] > minGain
        && (workerLoads[receiver] + getLoad(part)) / speeds[receiver]
            < getUtilization(part.workerIndex()) - minGain;
  }

  /** Such a group merges with its neighbor, so a returning worker gets back one range. */
  private boolean isBesideNewGroup(Group group, int workerIndex) {
    return Stream.of(
            groupsByStart.lowerEntry(group.start()), groupsByStart.higherEntry(group.start()))
        .filter(Objects::nonNull)
        .map(Map.Entry::getValue)
        .anyMatch(neighbor -> neighbor.workerIndex() == workerIndex && isNew(neighbor));
  }

  private void divideAmongWorkers(Group group) {
    double minLoad = MIN_GROUP_FRACTION * meanUtilization;
    long maxCount =
        Math.clamp(
            Math.round(getLoad(group) / minLoad),
            1,
            Math.min(group.actorCount(), group.countUnits()));
    List<Integer> receivers = new ArrayList<>();
    double load = getLoad(group);
    double speed = 0;
    for (int worker :
        IntStream.range(0, speeds.length).boxed().sorted(createUtilizationOrder()).toList()) {
      double utilization = (load + workerLoads[worker]) / (speed + speeds[worker]);
      boolean getsTooLittle =
          workerLoads[worker] > 0
              && utilization * speeds[worker] - workerLoads[worker] < minLoad / 2;
      if (receivers.size() == maxCount || (getsTooLittle && !receivers.isEmpty())) {
        break;
      }
      receivers.add(worker);
      load += workerLoads[worker];
      speed += speeds[worker];
    }
    Collections.sort(receivers);
    double utilization = load / speed;
    int[] boundaries =
        RangeBalancer.divideUnits(
            loadBefore,
            group.start(),
            group.end(),
            receivers.stream()
                .mapToDouble(worker -> utilization * speeds[worker] - workerLoads[worker])
                .toArray());
    replaceGroup(
        group,
        IntStream.range(0, receivers.size())
            .mapToObj(
                index ->
                    new Group(boundaries[index], boundaries[index + 1], 1, receivers.get(index)))
            .toList());
  }

  /** Divides the actors of {@code group} among its {@code parts}, which have one each so far. */
  private void replaceGroup(Group group, List<Group> parts) {
    removeGroup(group);
    List<Group> groups = new ArrayList<>(parts);
    addActors(groups, group.actorCount() - parts.size());
    groups.forEach(this::addGroup);
  }

  /**
   * Gives each actor to the group whose actors have the most load. Idle ones restart no further
   * group.
   */
  private void addActors(List<Group> groups, int count) {
    Queue<Integer> indexes =
        new PriorityQueue<>(
            Comparator.comparingDouble(
                    (Integer index) -> -getLoad(groups.get(index)) / groups.get(index).actorCount())
                .thenComparingInt(index -> index));
    IntPredicate hasSpareUnit =
        index -> groups.get(index).actorCount() < groups.get(index).countUnits();
    IntStream.range(0, groups.size()).filter(hasSpareUnit).forEach(indexes::add);
    int idleCount = count;
    for (; idleCount > 0 && !indexes.isEmpty(); idleCount--) {
      int index = indexes.remove();
      changeActorCount(groups, index, 1);
      if (hasSpareUnit.test(index)) {
        indexes.add(index);
      }
    }
    int[] newIndexes =
        IntStream.range(0, groups.size()).filter(index -> isNew(groups.get(index))).toArray();
    int[] idleIndexes = newIndexes.length == 0 ? new int[] {groups.size() - 1} : newIndexes;
    for (int part = 0; part < idleIndexes.length; part++) {
      changeActorCount(
          groups,
          idleIndexes[part],
          RangeBalancer.getPartSize(idleCount, part, idleIndexes.length));
    }
  }

  /** Removes idle actors first, and then those that leave the least load to each other actor. */
  private void removeActors(List<Group> groups, int count) {
    ToDoubleFunction<Group> computeCost =
        group ->
            group.actorCount() > group.countUnits()
                ? 0
                : getLoad(group) / (group.actorCount() - 1.0);
    Queue<Integer> indexes =
        new PriorityQueue<>(
            Comparator.comparingDouble(
                    (Integer index) -> computeCost.applyAsDouble(groups.get(index)))
                .thenComparingInt(index -> index));
    IntStream.range(0, groups.size()).forEach(indexes::add);
    for (int removedCount = 0; removedCount < count; removedCount++) {
      int index = indexes.remove();
      changeActorCount(groups, index, -1);
      indexes.add(index);
    }
  }

  private static void changeActorCount(List<Group> groups, int index, int change) {
    groups.set(index, groups.get(index).withActorCount(groups.get(index).actorCount() + change));
  }

  private void mergeNewGroups() {
    Group previous = null;
    for (Group group : List.copyOf(groupsByStart.values())) {
      if (previous != null
          && previous.end() == group.start()
          && previous.workerIndex() == group.workerIndex()
          && isNew(previous)
          && isNew(group)) {
        removeGroup(previous);
        removeGroup(group);
        previous = previous.joinNeighbor(group);
        addGroup(previous);
      } else {
        previous = group;
      }
    }
  }

  private void removeGroup(Group group) {
    groupsByStart.remove(group.start());
    if (group.workerIndex() != NO_WORKER) {
      workerLoads[group.workerIndex()] -= getLoad(group);
    }
  }

  /** Among idle workers, those with the highest speed come first. */
  private Comparator<Integer> createUtilizationOrder() {
    return Comparator.<Integer>comparingDouble(this::getUtilization)
        .thenComparingDouble(worker -> -speeds[worker])
        .thenComparingInt(worker -> worker);
  }

  private boolean isNew(Group group) {
    return !runningGenerations.containsKey(group);
  }

  private double getUtilization(int workerIndex) {
    return workerLoads[workerIndex] / speeds[workerIndex];
  }

  private double getLoad(Group group) {
    return loadBefore[group.end()] - loadBefore[group.start()];
  }
}
