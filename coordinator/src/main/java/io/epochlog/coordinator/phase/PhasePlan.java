package io.epochlog.coordinator.phase;

import static com.google.common.base.Preconditions.checkArgument;

import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.ActorId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.List;

/** The actors of one generation, whose ranges are disjoint and cover every vnode. Immutable. */
public final class PhasePlan {
  /** Where an actor runs and what it owns. */
  public record PlannedActor(WorkerIdentity worker, VnodeRangeMessage vnodes) {}

  private final List<PlannedActor> actors = new ArrayList<>();

  /**
   * Indexes {@code plan}.
   *
   * @throws IllegalArgumentException unless actor ids count from 0, and their ranges are adjacent
   *     and cover {@code vnodeCount} vnodes
   */
  public PhasePlan(Plan plan, int vnodeCount) {
    int nextVnode = 0;
    for (ActorGroup group : plan.getGroupsList()) {
      checkArgument(
          group.getActorsCount() > 0, "a group on %s is empty", group.getWorker().getNodeId());
      for (Actor actor : group.getActorsList()) {
        VnodeRange range = VnodeRanges.fromMessage(actor.getVnodes());
        checkArgument(
            actor.getActorId() == actors.size()
                && range.start() == nextVnode
                && range.end() <= vnodeCount,
            "actor %s owns %s; expected actor %s, starting at vnode %s",
            actor.getActorId(),
            range,
            actors.size(),
            nextVnode);
        actors.add(new PlannedActor(group.getWorker(), actor.getVnodes()));
        nextVnode = range.end();
      }
    }
    checkArgument(
        nextVnode == vnodeCount, "the plan covers %s of %s vnodes", nextVnode, vnodeCount);
  }

  /** Returns the union of the ranges of a group's actors. */
  public static VnodeRange getGroupRange(ActorGroup group) {
    return new VnodeRange(
        group.getActorsList().getFirst().getVnodes().getStart(),
        group.getActorsList().getLast().getVnodes().getEnd());
  }

  /** Returns the number of actors, idle ones included. */
  public int getActorCount() {
    return actors.size();
  }

  /** Returns a planned actor. */
  public PlannedActor getActor(ActorId id) {
    return actors.get(id.value());
  }
}
