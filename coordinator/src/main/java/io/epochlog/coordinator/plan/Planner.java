package io.epochlog.coordinator.plan;

import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Makes the plan of a writer generation from the available workers and the measured load. */
public final class Planner {
  /** The part of the mean load that every vnode is assumed to have, since load moves. */
  private static final double BASE_LOAD_FRACTION = 0.1;

  private final List<AvailableWorker> workers;
  private final int vnodeCount;

  /**
   * Creates a planner for one log.
   *
   * @param workers at least one, in a stable order
   * @param ownerId the log, which picks the first worker so that small jobs spread out
   */
  public Planner(List<AvailableWorker> workers, int vnodeCount, String ownerId) {
    this.workers = new ArrayList<>(workers);
    Collections.rotate(this.workers, ownerId.hashCode());
    this.vnodeCount = vnodeCount;
  }

  /** Returns the number of workers that {@link #planWriters} uses. */
  public int countWriterWorkers(int parallelism, int splitRangeCount) {
    return Math.min(workers.size(), Math.min(parallelism, splitRangeCount));
  }

  /** Plans one group on each worker. Ranges are cut only between the ranges of splits. */
  public Plan.Builder planWriters(int parallelism, int splitRangeCount, long[] vnodeLoads) {
    VnodeRange allVnodes = new VnodeRange(0, vnodeCount);
    int[] boundaries = new int[splitRangeCount + 1];
    for (int i = 0; i < splitRangeCount; i++) {
      boundaries[i + 1] = allVnodes.getPart(i, splitRangeCount).end();
    }
    Plan.Builder plan = Plan.newBuilder().setParallelism(parallelism);
    int groupCount = countWriterWorkers(parallelism, splitRangeCount);
    addGroups(
        plan,
        RangeBalancer.divideUnits(
            boundaries, computeWeights(vnodeLoads), parallelism, computeCapacities(groupCount)));
    return assignWorkers(plan);
  }

  private static double[] computeWeights(long[] vnodeLoads) {
    double baseLoad = 1 + BASE_LOAD_FRACTION * Arrays.stream(vnodeLoads).average().orElse(0);
    return Arrays.stream(vnodeLoads).mapToDouble(load -> load + baseLoad).toArray();
  }

  private static void addGroups(Plan.Builder plan, List<List<VnodeRange>> groups) {
    int actorId = 0;
    for (List<VnodeRange> ranges : groups) {
      ActorGroup.Builder group = ActorGroup.newBuilder();
      for (VnodeRange range : ranges) {
        group.addActors(
            Actor.newBuilder().setActorId(actorId++).setVnodes(VnodeRanges.toMessage(range)));
      }
      plan.addGroups(group);
    }
  }

  private double[] computeCapacities(int groupCount) {
    return IntStream.range(0, groupCount)
        .mapToDouble(index -> getWorker(index, groupCount).weight())
        .toArray();
  }

  /** Adjacent groups share a worker, so that a worker's vnodes form one range. */
  private AvailableWorker getWorker(int groupIndex, int groupCount) {
    return workers.get((int) ((long) groupIndex * workers.size() / groupCount));
  }

  private Plan.Builder assignWorkers(Plan.Builder plan) {
    int groupCount = plan.getGroupsCount();
    for (int i = 0; i < groupCount; i++) {
      AvailableWorker worker = getWorker(i, groupCount);
      plan.getGroupsBuilder(i).setWorker(worker.identity());
      if (worker.weight() < 1) {
        plan.getGroupsBuilder(i).setWeight(worker.weight());
      }
    }
    return plan;
  }
}
