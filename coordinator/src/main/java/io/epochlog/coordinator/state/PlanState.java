package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.proto.ReplaceGroups;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The plan of a log's writers or of a sink's readers, and the highest generation that it has used.
 * A writer group or a sink task that does not move keeps its own, earlier generation.
 */
public final class PlanState {
  private static final long MAX_LOST_GENERATION_COUNT = 1_000_000;

  private final int vnodeCount;

  /** A phase of sink tasks has one generation, and one of writer groups has several. */
  private final boolean hasWriters;

  private long generation;
  private Plan plan = Plan.getDefaultInstance();
  private @Nullable PhasePlan phasePlan;
  private final Map<VnodeRange, ActorGroup> groupsByRange = new HashMap<>();

  @StateMachineOnly
  public PlanState(int vnodeCount, long generation, Plan plan) {
    this(vnodeCount, generation, plan, /* hasWriters= */ false);
  }

  PlanState(int vnodeCount, long generation, Plan plan, boolean hasWriters) {
    this.vnodeCount = vnodeCount;
    this.hasWriters = hasWriters;
    setPlan(generation, plan);
  }

  /** Returns the current generation, which is 0 before the first. */
  public Generation getGeneration() {
    return new Generation(generation);
  }

  /** Returns the plan, which has no groups if the generation has no actors. */
  public Plan getPlan() {
    return plan;
  }

  /** Opens a phase that waits for the actors of this generation, which must have some. */
  public PhaseTracker createTracker(PhaseId phase) {
    if (phasePlan == null) {
      throw createError(ErrorCode.FENCED, "generation %d has no actors", generation);
    }
    return new PhaseTracker(phase, phasePlan);
  }

  /** Returns the generation in which {@code group}, of the current plan, got its vnodes. */
  public long getGroupGeneration(ActorGroup group) {
    return group.getGeneration() == 0 ? generation : group.getGeneration();
  }

  /** Returns whether no generation after {@code claimed} has got any of {@code vnodes}. */
  public boolean isOwner(long claimed, VnodeRange vnodes) {
    ActorGroup group = groupsByRange.get(vnodes);
    return claimed == generation || (group != null && getGroupGeneration(group) == claimed);
  }

  @StateMachineOnly
  public void requireOwner(long claimed, VnodeRange vnodes) {
    if (!isOwner(claimed, vnodes)) {
      requireCurrent(claimed);
    }
  }

  /** Refuses a generation that is not the current one, unless a group of the plan has it. */
  void requireRunning(long claimed) {
    if (plan.getGroupsList().stream().noneMatch(group -> getGroupGeneration(group) == claimed)) {
      requireCurrent(claimed);
    }
  }

  void requireCurrent(long claimed) {
    require(
        claimed == generation,
        ErrorCode.FENCED,
        "generation %d is not the current generation %d",
        claimed,
        generation);
  }

  void startGeneration(long next, Plan nextPlan) {
    require(
        next == generation + 1,
        ErrorCode.FAILED_PRECONDITION,
        "generation %d does not follow generation %d",
        next,
        generation);
    for (ActorGroup group : nextPlan.getGroupsList()) {
      require(
          group.getGeneration() == 0 || isContinued(group),
          ErrorCode.INVALID_ARGUMENT,
          "the plan continues a sink task of generation %d that is not running",
          group.getGeneration());
    }
    setPlan(next, nextPlan);
  }

  /** Applies {@link ReplaceGroups#getChanges}, and returns the vnodes of the new groups. */
  RangeSet<Integer> replaceGroups(Plan changes) {
    long next = generation;
    RangeSet<Integer> changedVnodes = TreeRangeSet.create();
    for (ActorGroup group : changes.getGroupsList()) {
      require(
          group.getGeneration() == next + 1 && group.getActorsCount() > 0,
          ErrorCode.FAILED_PRECONDITION,
          "generation %d with %d actors cannot follow generation %d",
          group.getGeneration(),
          group.getActorsCount(),
          next);
      next++;
      VnodeRange vnodes = PhasePlan.getGroupRange(group);
      changedVnodes.add(Range.closedOpen(vnodes.start(), vnodes.end()));
    }
    List<ActorGroup> groups = new ArrayList<>(changes.getGroupsList());
    for (ActorGroup group : plan.getGroupsList()) {
      if (!changedVnodes.contains(PhasePlan.getGroupRange(group).start())) {
        groups.add(group.toBuilder().setGeneration(getGroupGeneration(group)).build());
      }
    }
    groups.sort(Comparator.comparingInt(group -> PhasePlan.getGroupRange(group).start()));
    setPlan(next, changes.toBuilder().clearGroups().addAllGroups(groups).build());
    return changedVnodes;
  }

  /** Fences the current actors without naming their successors. */
  @StateMachineOnly
  public void endGeneration() {
    setPlan(generation + 1, Plan.getDefaultInstance());
  }

  /**
   * Also fences the generations that lost commands have started, in workers and in targets. Those
   * may include an earlier skip, which only {@code nextBlobId} reflects.
   */
  void skipLostGenerations(long nextBlobId) {
    setPlan(
        Math.max(generation + MAX_LOST_GENERATION_COUNT, nextBlobId), Plan.getDefaultInstance());
  }

  private boolean isContinued(ActorGroup next) {
    ActorGroup current =
        next.getActorsCount() == 0 ? null : groupsByRange.get(PhasePlan.getGroupRange(next));
    return current != null
        && getGroupGeneration(current) == next.getGeneration()
        && current.getWorker().equals(next.getWorker());
  }

  private PhasePlan indexPlan(Plan next) {
    return hasWriters
        ? new PhasePlan(next.getGroupsList(), new VnodeRange(0, vnodeCount))
        : new PhasePlan(next, vnodeCount);
  }

  private void setPlan(long next, Plan nextPlan) {
    try {
      phasePlan = nextPlan.getGroupsCount() == 0 ? null : indexPlan(nextPlan);
    } catch (IllegalArgumentException invalid) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "invalid plan: %s", invalid);
    }
    generation = next;
    plan = nextPlan;
    groupsByRange.clear();
    plan.getGroupsList().forEach(group -> groupsByRange.put(PhasePlan.getGroupRange(group), group));
  }
}
