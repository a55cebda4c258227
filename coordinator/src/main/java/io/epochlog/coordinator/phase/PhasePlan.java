package io.epochlog.coordinator.phase;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The actors that a phase waits for, with distinct ids and disjoint ranges. Immutable. */
public final class PhasePlan {
  /**
   * Where an actor runs and what it owns.
   *
   * @param generation the generation that it reports in, or 0 for that of the phase
   */
  record PlannedActor(WorkerIdentity worker, VnodeRangeMessage vnodes, long generation) {}

  private final Map<Integer, PlannedActor> actorsById = new HashMap<>();

  /**
   * Indexes {@code plan}, all of whose actors report in the generation of the phase.
   *
   * @throws IllegalArgumentException unless actor ids are distinct, and their ranges are adjacent
   *     and cover {@code vnodeCount} vnodes
   */
  public PhasePlan(Plan plan, int vnodeCount) {
    this(plan.getGroupsList(), new VnodeRange(0, vnodeCount), _ -> 0);
  }

  /** Indexes {@code groups}, which cover {@code vnodes} and report in their own generations. */
  public PhasePlan(List<ActorGroup> groups, VnodeRange vnodes) {
    this(groups, vnodes, ActorGroup::getGeneration);
  }

  private PhasePlan(
      List<ActorGroup> groups, VnodeRange vnodes, ToLongFunction<ActorGroup> getGeneration) {
    int nextVnode = vnodes.start();
    for (ActorGroup group : groups) {
      checkArgument(
          group.getActorsCount() > 0, "a group on %s is empty", group.getWorker().getNodeId());
      for (Actor actor : group.getActorsList()) {
        VnodeRange range = VnodeRanges.fromMessage(actor.getVnodes());
        checkArgument(
            actor.getActorId() >= 0
                && !actorsById.containsKey(actor.getActorId())
                && range.start() == nextVnode
                && range.end() <= vnodes.end(),
            "actor %s owns %s; expected an unused actor id, starting at vnode %s",
            actor.getActorId(),
            range,
            nextVnode);
        actorsById.put(
            actor.getActorId(),
            new PlannedActor(
                group.getWorker(), actor.getVnodes(), getGeneration.applyAsLong(group)));
        nextVnode = range.end();
      }
    }
    checkArgument(
        nextVnode == vnodes.end(), "the plan covers %s of %s vnodes", nextVnode, vnodes.end());
  }

  /** Returns the union of the ranges of a group's actors. */
  public static VnodeRange getGroupRange(ActorGroup group) {
    return new VnodeRange(
        group.getActorsList().getFirst().getVnodes().getStart(),
        group.getActorsList().getLast().getVnodes().getEnd());
  }

  /** Returns the number of actors, idle ones included. */
  public int getActorCount() {
    return actorsById.size();
  }

  Map<Integer, PlannedActor> getActorsById() {
    return Collections.unmodifiableMap(actorsById);
  }

  @Nullable PlannedActor findActor(int actorId) {
    return actorsById.get(actorId);
  }
}
