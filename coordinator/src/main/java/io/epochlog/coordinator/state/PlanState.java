package io.epochlog.coordinator.state;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.Generation;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseId;
import org.jspecify.annotations.Nullable;

/** The current generation of a log's writers or of a sink's readers. */
public final class PlanState {
  private final int vnodeCount;
  private long generation;
  private Plan plan = Plan.getDefaultInstance();
  private @Nullable PhasePlan phasePlan;

  PlanState(int vnodeCount, long generation, Plan plan) {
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
    setPlan(next, nextPlan);
  }

  /** Fences the current actors without naming their successors. */
  void endGeneration() {
    setPlan(generation + 1, Plan.getDefaultInstance());
  }

  private void setPlan(long next, Plan nextPlan) {
    try {
      phasePlan = nextPlan.getGroupsCount() == 0 ? null : new PhasePlan(nextPlan, vnodeCount);
    } catch (IllegalArgumentException invalid) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "invalid plan: %s", invalid);
    }
    generation = next;
    plan = nextPlan;
  }
}
