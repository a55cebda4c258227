package io.epochlog.coordinator.write;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.plan.AvailableWorker;
import io.epochlog.coordinator.plan.Overload;
import io.epochlog.coordinator.plan.Planner;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** Decides which groups of one log run where, and replicates each change. */
final class GroupPlacement {
  /** At this many groups for each worker, they are merged after the next checkpoint. */
  private static final int MAX_GROUPS_PER_WORKER = 6;

  /** A smaller surplus than this, or than half of the workers, is not worth any restart. */
  private static final int MAX_SURPLUS_GROUP_COUNT = 6;

  /** Returning workers take most surplus groups back, so a larger surplus is merged only later. */
  private static final Duration MERGE_DELAY = Duration.ofMinutes(2);

  /** Outlasts a catch-up, during which saved bytes show capacity and not input. */
  private static final Duration LOAD_PERIOD = Duration.ofSeconds(60);

  private final Term term;
  private final LogState log;
  private final WriterGroups groups;
  private final WorkerRegistry workers;
  private final VnodeLoadMeter storedBytes;
  private final OverloadDetector overloads;

  /** The workers for which the plan was last balanced. */
  private final Set<WorkerIdentity> balancedWorkers = new HashSet<>();

  /** The available workers, if they are known to call for no change of the plan. */
  private List<AvailableWorker> checkedWorkers = List.of();

  private Overload overload = Overload.NONE;
  private boolean hasGainfulMove;
  private long lastChangeActiveNanos;

  GroupPlacement(Term term, LogState log, WriterGroups groups, WorkerRegistry workers) {
    this.term = term;
    this.log = log;
    this.groups = groups;
    this.workers = workers;
    storedBytes =
        new VnodeLoadMeter(
            term,
            log.getSpec().getVnodeCount(),
            LOAD_PERIOD,
            vnode -> log.getSaved().getStoredBytes(vnode));
    overloads = new OverloadDetector(term, log, groups);
    getPlan().getGroupsList().forEach(group -> balancedWorkers.add(group.getWorker()));
  }

  /** Measures the load for the next plan. */
  void recordEpoch(List<EpochCommitter.Contribution> epoch) {
    storedBytes.sampleTotals();
    Overload detected = overloads.recordEpoch(epoch, listAvailableWorkers().size());
    overload = detected.isEmpty() ? overload : detected;
  }

  boolean hasAvailableWorker() {
    return !workers.getAvailableWorkers().isEmpty();
  }

  /** Returns whether groups can be planned now. */
  boolean canPlanGroups() {
    return !log.hasInputEnded() && hasAvailableWorker() && !workers.isWaitingForWorkers(getPlan());
  }

  /** Returns whether the groups of the plan have the log's present splits and columns. */
  boolean coversSplitsAndColumns() {
    return coversColumns() && getPlan().getSplitCount() == log.getSplits().getSplitCount();
  }

  boolean coversColumns() {
    return getPlan().getColumnCount() == log.getSpec().getSchema().getColumnsCount();
  }

  /** Returns whether some groups can go on while others are replaced. */
  boolean canContinueGroups() {
    return term.getState().getFeatureLevel().isAtLeast(FeatureLevel.V0_6)
        && groups.isPlanCurrent()
        && coversColumns();
  }

  /** Returns whether {@link #planRescale} should follow the next checkpoint. */
  boolean needsRescale() {
    List<AvailableWorker> available = listAvailableWorkers();
    if (getPlan().getParallelism() != log.getSpec().getParallelism()
        || !coversSplitsAndColumns()
        || hasTooManyGroups(available.size())) {
      return canPlanGroups();
    }
    if ((available.equals(checkedWorkers) && overload.isEmpty()) || !canPlanGroups()) {
      return false;
    }
    Set<WorkerIdentity> identities =
        available.stream().map(AvailableWorker::identity).collect(Collectors.toSet());
    if (getPlan().getGroupsList().stream()
        .anyMatch(group -> !identities.contains(group.getWorker()))) {
      return true;
    }
    boolean hasDonor = !findDonors(available).isEmpty();
    if (!hasDonor && !workers.areWorkersStable()) {
      return false;
    }
    hasGainfulMove =
        hasGainfulMove
            || ((hasDonor || !findReceivers(available).isEmpty()) && !planMoves().isEmpty());
    if (!hasGainfulMove) {
      recordBalance();
    }
    return hasGainfulMove
        && (hasDonor || workers.tryAcquireRebalancePermit(log.getId().toString()));
  }

  /** Plans the successors of the fenced groups, and moves no other group if it can. */
  Plan planRecovery() {
    if (!groups.hasLiveGroup()) {
      return planAllGroups();
    }
    balancedWorkers.retainAll(
        listAvailableWorkers().stream().map(AvailableWorker::identity).collect(Collectors.toSet()));
    return describeChanges(
        getPlan().getParallelism(),
        getPlan().getSplitCount(),
        createPlanner(Overload.NONE)
            .replaceGroups(
                getPlan(),
                group -> groups.findOwner(PhasePlan.getGroupRange(group).start()) == null));
  }

  /** Plans the groups that replace running ones. There are none if no move gains anything now. */
  Plan planRescale() {
    if (!canContinueGroups()) {
      return planAllGroups();
    }
    int workerCount = listAvailableWorkers().size();
    if (hasTooManyGroups(workerCount)) {
      lastChangeActiveNanos = term.getActiveNanos();
      return describeChanges(
          getPlan().getParallelism(),
          getPlan().getSplitCount(),
          createPlanner(Overload.NONE)
              .mergeGroups(
                  getPlan(), MAX_GROUPS_PER_WORKER / 2 * workerCount + MAX_SURPLUS_GROUP_COUNT));
    }
    Plan changes =
        describeChanges(
            log.getSpec().getParallelism(), log.getSplits().getSplitCount(), planMoves());
    recordBalance();
    return changes;
  }

  /**
   * Returns a copy of the plan whose groups never run, but close the blobs of their predecessors.
   */
  Plan planClosure() {
    Plan.Builder plan = getPlan().toBuilder();
    plan.getGroupsBuilderList().forEach(ActorGroup.Builder::clearGeneration);
    return plan.build();
  }

  /**
   * Replicates {@code changes}, which closes the blobs of the groups that they replace. The groups
   * of a whole new plan are on different workers, and share one generation.
   *
   * @return the log's generation after the command
   */
  CompletableFuture<Long> submitChanges(Plan changes) {
    checkedWorkers = List.of();
    hasGainfulMove = false;
    lastChangeActiveNanos = term.getActiveNanos();
    String logId = log.getId().toString();
    long generation =
        groups.hasLiveGroup()
            ? groups.getPlanGeneration()
            : log.getWriters().getGeneration().value();
    Command.Builder command = Command.newBuilder();
    if (groups.hasLiveGroup()) {
      Plan.Builder numbered = changes.toBuilder();
      for (ActorGroup.Builder group : numbered.getGroupsBuilderList()) {
        group.setGeneration(++generation);
      }
      command.getReplaceGroupsBuilder().setLogId(logId).setChanges(numbered);
    } else {
      command
          .getStartGenerationBuilder()
          .setLogId(logId)
          .setGeneration(++generation)
          .setPlan(changes);
    }
    long lastGeneration = generation;
    return term.getSharedCommands().submitBatched(command).thenApply(_ -> lastGeneration);
  }

  private Plan planAllGroups() {
    int parallelism = log.getSpec().getParallelism();
    Plan plan =
        describeChanges(
            parallelism,
            log.getSplits().getSplitCount(),
            createPlanner(overload).planAllGroups(parallelism));
    recordBalance();
    return plan;
  }

  private List<ActorGroup> planMoves() {
    List<AvailableWorker> available = listAvailableWorkers();
    return createPlanner(overload)
        .rebalanceGroups(
            getPlan(),
            log.getSpec().getParallelism(),
            log.getSplits().getSplitCount(),
            findDonors(available),
            findReceivers(available));
  }

  /** Every group has its share of the first {@code splitCount} splits, and a new one of all. */
  private Plan describeChanges(int parallelism, int splitCount, List<ActorGroup> newGroups) {
    return Plan.newBuilder()
        .setParallelism(parallelism)
        .setColumnCount(log.getSpec().getSchema().getColumnsCount())
        .setSplitCount(splitCount)
        .addAllGroups(newGroups)
        .build();
  }

  private void recordBalance() {
    checkedWorkers = listAvailableWorkers();
    overload = Overload.NONE;
    hasGainfulMove = false;
    balancedWorkers.clear();
    checkedWorkers.forEach(worker -> balancedWorkers.add(worker.identity()));
  }

  /** Returns the workers of the plan that are overloaded. */
  private Set<WorkerIdentity> findDonors(List<AvailableWorker> available) {
    return selectWorkers(
        available,
        worker -> hasGroups(worker) && overload.nodeIds().contains(worker.identity().getNodeId()));
  }

  /** Returns the workers that have joined or returned, or that the plan could use in addition. */
  private Set<WorkerIdentity> findReceivers(List<AvailableWorker> available) {
    int parallelism = log.getSpec().getParallelism();
    boolean canUseMoreWorkers =
        available.stream().filter(this::hasGroups).count()
            < Math.min(parallelism, log.getSplits().getRangeCount());
    return selectWorkers(
        available,
        worker -> {
          boolean hasJoined = !balancedWorkers.contains(worker.identity());
          return hasGroups(worker)
              ? hasJoined
              : canUseMoreWorkers && (hasJoined || parallelism > getPlan().getParallelism());
        });
  }

  private static Set<WorkerIdentity> selectWorkers(
      List<AvailableWorker> available, Predicate<AvailableWorker> filter) {
    return available.stream()
        .filter(filter)
        .map(AvailableWorker::identity)
        .collect(Collectors.toSet());
  }

  private boolean hasGroups(AvailableWorker worker) {
    return !groups.listGroups(worker.identity().getNodeId()).isEmpty();
  }

  private boolean hasTooManyGroups(int workerCount) {
    int groupCount = getPlan().getGroupsCount();
    return groupCount > MAX_GROUPS_PER_WORKER * workerCount + MAX_SURPLUS_GROUP_COUNT
        || (groupCount > workerCount + Math.max(MAX_SURPLUS_GROUP_COUNT, workerCount / 2)
            && term.hasElapsed(lastChangeActiveNanos, MERGE_DELAY));
  }

  private List<AvailableWorker> listAvailableWorkers() {
    return workers.getAvailableWorkers(log.getId().toString());
  }

  private Plan getPlan() {
    return log.getWriters().getPlan();
  }

  private Planner createPlanner(Overload plannedOverload) {
    return new Planner(
        listAvailableWorkers(),
        log.getId().toString(),
        log.getSplits().getRangeCount(),
        plannedOverload.isEmpty() ? storedBytes.listLoads() : overloads.getLoads(),
        plannedOverload);
  }
}
