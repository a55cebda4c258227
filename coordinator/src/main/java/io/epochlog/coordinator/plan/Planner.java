package io.epochlog.coordinator.plan;

import com.google.common.primitives.Ints;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.SinkSpec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** Makes the plan of a generation from the available workers and the measured load. */
public final class Planner {
  /** A lane mostly waits for its sink, so even one processor keeps two busy. */
  private static final int MIN_LANES_PER_WORKER = 2;

  /** More lanes only add connections and reads of blocks at range boundaries. */
  private static final int MAX_LANES_PER_WORKER = 16;

  /** The part of the mean load that every vnode is assumed to have, since load moves. */
  private static final double BASE_LOAD_FRACTION = 0.1;

  private final List<AvailableWorker> workers;
  private final int vnodeCount;

  /**
   * Creates a planner for one log.
   *
   * @param workers at least one, in a stable order
   * @param ownerId the log or sink, which picks the first worker so that small jobs spread out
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
            boundaries, computeWeights(vnodeLoads), parallelism, computeCapacities(groupCount)),
        0);
    return assignWorkers(plan);
  }

  /** Returns the number of workers that {@link #planReaders} uses. */
  public int countReaderWorkers(int parallelism, SinkSpec sink) {
    return Math.min(workers.size(), countReaderLanes(parallelism, sink));
  }

  int countReaderLanes(int parallelism, SinkSpec sink) {
    return IntStream.range(0, sink.getShardCount())
        .map(shard -> countLanes(parallelism, sink, shard))
        .sum();
  }

  int getWorkerCount() {
    return workers.size();
  }

  /** Lanes are spread evenly, so the smallest worker decides. Returns 0 for no limit. */
  long getLaneMemoryBytes() {
    return workers.size()
        * workers.stream().mapToLong(AvailableWorker::laneMemoryBytes).min().orElse(0);
  }

  /** Plans lanes within the sink's connection limit. Every shard gets at least one actor. */
  public Plan.Builder planReaders(int parallelism, SinkSpec sink, long[] vnodeLoads) {
    double[] weights = computeWeights(vnodeLoads);
    double[] capacities = computeCapacities(countReaderLanes(parallelism, sink));
    Plan.Builder plan = Plan.newBuilder().setParallelism(parallelism);
    for (int shard = 0; shard < sink.getShardCount(); shard++) {
      VnodeRange range = getShardRange(sink, shard);
      int[] boundaries = IntStream.rangeClosed(range.start(), range.end()).toArray();
      addGroups(
          plan,
          RangeBalancer.divideUnits(
              boundaries,
              weights,
              countActors(parallelism, sink, shard),
              Arrays.copyOfRange(
                  capacities,
                  plan.getGroupsCount(),
                  plan.getGroupsCount() + countLanes(parallelism, sink, shard))),
          shard);
    }
    return assignWorkers(plan);
  }

  private VnodeRange getShardRange(SinkSpec sink, int shard) {
    return new VnodeRange(0, vnodeCount).getPart(shard, sink.getShardCount());
  }

  private static int countActors(int parallelism, SinkSpec sink, int shard) {
    return Math.max(1, RangeBalancer.getPartSize(parallelism, shard, sink.getShardCount()));
  }

  private int countLanes(int parallelism, SinkSpec sink, int shard) {
    int slotCount = 0;
    for (AvailableWorker worker : workers) {
      slotCount += Math.clamp(worker.processorCount(), MIN_LANES_PER_WORKER, MAX_LANES_PER_WORKER);
    }
    return Ints.min(
        countActors(parallelism, sink, shard),
        getShardRange(sink, shard).getSize(),
        sink.getMaxConnections(),
        Math.ceilDiv(slotCount, sink.getShardCount()));
  }

  private static double[] computeWeights(long[] vnodeLoads) {
    double baseLoad = 1 + BASE_LOAD_FRACTION * Arrays.stream(vnodeLoads).average().orElse(0);
    return Arrays.stream(vnodeLoads).mapToDouble(load -> load + baseLoad).toArray();
  }

  private static void addGroups(Plan.Builder plan, List<List<VnodeRange>> groups, int shard) {
    int actorId =
        plan.getGroupsCount() == 0
            ? 0
            : plan.getGroups(plan.getGroupsCount() - 1).getActorsList().getLast().getActorId() + 1;
    for (List<VnodeRange> ranges : groups) {
      ActorGroup.Builder group = ActorGroup.newBuilder().setShardIndex(shard);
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
