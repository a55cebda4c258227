package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseId;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The current generation of a log's writers or of a sink's readers. A sink task whose vnodes and
 * worker stay the same keeps its own, earlier generation.
 */
public final class PlanState {
  private static final long MAX_LOST_GENERATION_COUNT = 1_000_000;

  private final int vnodeCount;
  private long generation;
  private Plan plan = Plan.getDefaultInstance();
  private @Nullable PhasePlan phasePlan;
  private final Map<VnodeRange, ActorGroup> groupsByRange = new HashMap<>();

  @StateMachineOnly
  public PlanState(int vnodeCount, long generation, Plan plan) {
    this.vnodeCount = vnodeCount;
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

  private void setPlan(long next, Plan nextPlan) {
    try {
      phasePlan = nextPlan.getGroupsCount() == 0 ? null : new PhasePlan(nextPlan, vnodeCount);
    } catch (IllegalArgumentException invalid) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "invalid plan: %s", invalid);
    }
    generation = next;
    plan = nextPlan;
    groupsByRange.clear();
    plan.getGroupsList().forEach(group -> groupsByRange.put(PhasePlan.getGroupRange(group), group));
  }
}
