package io.epochlog.coordinator.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Ints;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Divides a sink's vnodes into lanes, and assigns lanes to the available workers. */
public final class LanePlanner {
  /** More lanes only add connections and reads of blocks at range boundaries. */
  static final int MAX_LANES_PER_WORKER = 16;

  /** A lane often waits for its sink, so even one processor keeps two busy. */
  private static final int MIN_LANES_PER_WORKER = 2;

  /**
   * A preferred way to cut lanes is used unless it takes this many times as long as the fastest.
   */
  private static final double MAX_PREFERENCE_COST = 1.1;

  /** A running lane moves only if both workers then have at most this part of its worker's load. */
  private static final double MAX_LOAD_AFTER_MOVE = 0.95;

  /** Vnodes of one shard that {@code laneCount} lanes share equally. */
  private record Segment(VnodeRange vnodes, int shardIndex, int laneCount) {}

  private final List<AvailableWorker> workers;
  private final VnodeRange allVnodes;
  private final int parallelism;
  private final int slotCount;

  /**
   * Creates a planner for one sink.
   *
   * @param workers at least one, in a stable order
   * @param sinkId picks the first worker, so that small sinks spread out
   */
  public LanePlanner(
      List<AvailableWorker> workers, int vnodeCount, String sinkId, int parallelism) {
    this.workers = new ArrayList<>(workers);
    Collections.rotate(this.workers, sinkId.hashCode());
    this.allVnodes = new VnodeRange(0, vnodeCount);
    this.parallelism = parallelism;
    slotCount = workers.stream().mapToInt(LanePlanner::countSlots).sum();
  }

  /** Returns the most lanes that each shard may have, also while a catch-up is balanced. */
  public int[] countMaxLanes(SinkSpec sink) {
    return IntStream.range(0, sink.getShardCount())
        .map(shard -> countLanes(sink, shard, 2 * slotCount))
        .toArray();
  }

  /**
   * Plans new lanes for all vnodes. Where that costs little, lanes end where writers do, and a
   * vnode or a writer with more than the mean load of a lane gets its own.
   */
  public List<PlannedLane> planLanes(SinkSpec sink, VnodeLoads loads) {
    List<Segment> shards =
        IntStream.range(0, sink.getShardCount())
            .mapToObj(
                shard -> new Segment(allVnodes.getPart(shard, sink.getShardCount()), shard, 1))
            .toList();
    List<List<PlannedLane>> candidates =
        Stream.of(
                isolateHotUnits(shards, sink, loads, true),
                isolateHotUnits(shards, sink, loads, false),
                divideSegments(shards, countLanes(sink), sink, loads, false))
            .map(lanes -> reassignLanes(lanes, _ -> true, loads))
            .toList();
    double minDuration =
        candidates.stream()
            .mapToDouble(lanes -> estimateDuration(lanes, loads))
            .min()
            .orElseThrow();
    return candidates.stream()
        .filter(lanes -> estimateDuration(lanes, loads) <= MAX_PREFERENCE_COST * minDuration)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Replaces the lanes that are {@code lost}, heaviest first, by new ones on the least loaded
   * workers.
   */
  public List<PlannedLane> reassignLanes(
      List<PlannedLane> lanes, Predicate<PlannedLane> lost, VnodeLoads loads) {
    WorkerLoads workerLoads = new WorkerLoads(lanes.size(), loads);
    lanes.stream().filter(lost.negate()).forEach(lane -> workerLoads.addLane(lane, 1));
    List<PlannedLane> result = new ArrayList<>(lanes);
    IntStream.range(0, lanes.size())
        .filter(index -> lost.test(lanes.get(index)))
        .boxed()
        .sorted(Comparator.comparingDouble(index -> -loads.getLaneLoad(lanes.get(index).vnodes())))
        .forEachOrdered(
            index -> {
              result.set(index, workerLoads.assignLane(lanes.get(index)));
              workerLoads.addLane(result.get(index), 1);
            });
    return result;
  }

  /**
   * Moves {@code movable} lanes, the newest first, from the most loaded workers to those with
   * clearly less.
   */
  public List<PlannedLane> spreadLanes(
      List<PlannedLane> lanes, Predicate<PlannedLane> movable, VnodeLoads loads) {
    WorkerLoads workerLoads = new WorkerLoads(lanes.size(), loads);
    lanes.forEach(lane -> workerLoads.addLane(lane, 1));
    List<PlannedLane> result = new ArrayList<>(lanes);
    List<PlannedLane> candidates = new ArrayList<>(lanes.stream().filter(movable).toList());
    Comparator<PlannedLane> priority =
        Comparator.<PlannedLane>comparingDouble(lane -> workerLoads.getLoad(lane.worker(), 0))
            .thenComparingLong(PlannedLane::generation);
    for (int refusalCount = 0; !candidates.isEmpty() && refusalCount < 4 * MAX_LANES_PER_WORKER; ) {
      PlannedLane lane = Collections.max(candidates, priority);
      candidates.remove(lane);
      PlannedLane moved = workerLoads.assignLane(lane);
      if (workerLoads.getLoad(moved.worker(), loads.getLaneLoad(lane.vnodes()))
          > MAX_LOAD_AFTER_MOVE * workerLoads.getLoad(lane.worker(), 0)) {
        refusalCount++;
      } else {
        workerLoads.addLane(lane, -1);
        workerLoads.addLane(moved, 1);
        result.set(result.indexOf(lane), moved);
      }
    }
    return result;
  }

  /** Returns whether {@code newCount} lanes are enough more than {@code count} to restart those. */
  public boolean isClearlyWider(int count, int newCount) {
    return newCount > count && (count < workers.size() || 4 * count <= 3 * newCount);
  }

  /** Divides each shard's actors among its lanes. */
  public Plan.Builder createPlan(SinkSpec sink, List<PlannedLane> lanes) {
    Plan.Builder plan = Plan.newBuilder().setParallelism(parallelism);
    int actorId = 0;
    for (List<PlannedLane> shardLanes :
        Multimaps.asMap(Multimaps.index(lanes, PlannedLane::shardIndex)).values()) {
      for (int index = 0; index < shardLanes.size(); index++) {
        PlannedLane lane = shardLanes.get(index);
        ActorGroup.Builder group =
            plan.addGroupsBuilder()
                .setWorker(lane.worker())
                .setShardIndex(lane.shardIndex())
                .setGeneration(lane.generation());
        int actorCount =
            RangeBalancer.getPartSize(
                countActors(sink, lane.shardIndex()), index, shardLanes.size());
        for (int actor = 0; actor < actorCount; actor++) {
          group
              .addActorsBuilder()
              .setActorId(actorId++)
              .setVnodes(VnodeRanges.toMessage(lane.vnodes().getPart(actor, actorCount)));
        }
      }
    }
    return plan;
  }

  /** Returns the most lanes of a new plan. */
  public int countLanes(SinkSpec sink) {
    return IntStream.range(0, sink.getShardCount())
        .map(shard -> countLanes(sink, shard, slotCount))
        .sum();
  }

  private int countLanes(SinkSpec sink, int shard, int totalCount) {
    return Ints.min(
        countActors(sink, shard),
        allVnodes.getPart(shard, sink.getShardCount()).getSize(),
        sink.getMaxConnections(),
        Math.ceilDiv(totalCount, sink.getShardCount()));
  }

  int getWorkerCount() {
    return workers.size();
  }

  /** Lanes are spread evenly, so the smallest worker decides. Returns 0 for no limit. */
  long getLaneMemoryBytes() {
    return workers.size()
        * workers.stream().mapToLong(AvailableWorker::laneMemoryBytes).min().orElse(0);
  }

  private List<PlannedLane> isolateHotUnits(
      List<Segment> shards, SinkSpec sink, VnodeLoads loads, boolean betweenWriters) {
    int laneCount = countLanes(sink);
    int[] maxCounts = countMaxLanes(sink);
    double meanLoad = loads.getLoad(allVnodes) / laneCount;
    boolean sharesProcessors =
        slotCount > workers.stream().mapToInt(AvailableWorker::processorCount).sum();
    List<Segment> segments = new ArrayList<>();
    Deque<Segment> unchecked = new ArrayDeque<>(shards);
    while (!unchecked.isEmpty()) {
      Segment segment = unchecked.remove();
      VnodeRange hot = loads.findHeaviestUnit(loads.listCuts(segment.vnodes(), betweenWriters));
      List<VnodeRange> parts =
          Stream.of(
                  new VnodeRange(segment.vnodes().start(), hot.start()),
                  hot,
                  new VnodeRange(hot.end(), segment.vnodes().end()))
              .filter(part -> !part.isEmpty())
              .toList();
      int segmentCount = segments.size() + unchecked.size() + parts.size();
      if (parts.size() == 1
          || loads.getLoad(hot) <= meanLoad
          || segmentCount > laneCount
          || parts.size() > maxCounts[segment.shardIndex()]) {
        segments.add(segment);
        continue;
      }
      maxCounts[segment.shardIndex()] -= parts.size() - 1;
      parts.forEach(part -> unchecked.add(new Segment(part, segment.shardIndex(), 1)));
      // A lane with the load of two needs its processor for itself.
      laneCount -= sharesProcessors && Math.round(loads.getLoad(hot) / meanLoad) > 1 ? 1 : 0;
    }
    return divideSegments(segments, laneCount, sink, loads, betweenWriters);
  }

  /**
   * Gives each further lane to the segment whose lanes are heaviest. The lanes have no proper
   * worker yet.
   */
  private List<PlannedLane> divideSegments(
      List<Segment> segments,
      int laneCount,
      SinkSpec sink,
      VnodeLoads loads,
      boolean betweenWriters) {
    int[] spareCounts = countMaxLanes(sink);
    segments.forEach(segment -> spareCounts[segment.shardIndex()]--);
    PriorityQueue<Segment> growing =
        new PriorityQueue<>(
            Comparator.comparingDouble(
                segment -> -loads.getLoad(segment.vnodes()) / segment.laneCount()));
    growing.addAll(segments);
    Map<VnodeRange, int[]> cutsByRange =
        Maps.toMap(
            Lists.transform(segments, Segment::vnodes),
            vnodes -> loads.listCuts(vnodes, betweenWriters));
    List<Segment> finished = new ArrayList<>();
    for (int count = segments.size(); count < laneCount && !growing.isEmpty(); ) {
      Segment next = growing.remove();
      if (spareCounts[next.shardIndex()] == 0
          || next.laneCount() + 1 == requireNonNull(cutsByRange.get(next.vnodes())).length) {
        finished.add(next);
      } else {
        spareCounts[next.shardIndex()]--;
        count++;
        growing.add(new Segment(next.vnodes(), next.shardIndex(), next.laneCount() + 1));
      }
    }
    WorkerIdentity unassigned = WorkerIdentity.getDefaultInstance();
    return Stream.concat(finished.stream(), growing.stream())
        .sorted(Comparator.comparingInt(segment -> segment.vnodes().start()))
        .flatMap(
            segment ->
                loads
                    .divideRange(
                        requireNonNull(cutsByRange.get(segment.vnodes())), segment.laneCount())
                    .stream()
                    .map(part -> new PlannedLane(part, segment.shardIndex(), unassigned, 0)))
        .toList();
  }

  private int countActors(SinkSpec sink, int shard) {
    return Math.max(1, RangeBalancer.getPartSize(parallelism, shard, sink.getShardCount()));
  }

  private static int countSlots(AvailableWorker worker) {
    return Math.clamp(worker.processorCount(), MIN_LANES_PER_WORKER, MAX_LANES_PER_WORKER);
  }

  /** Returns the load of the busiest processor. */
  private double estimateDuration(List<PlannedLane> lanes, VnodeLoads loads) {
    Map<WorkerIdentity, DoubleSummaryStatistics> loadsByWorker =
        lanes.stream()
            .collect(
                Collectors.groupingBy(
                    PlannedLane::worker,
                    Collectors.summarizingDouble(lane -> loads.getLaneLoad(lane.vnodes()))));
    double duration = 0;
    for (AvailableWorker worker : workers) {
      DoubleSummaryStatistics own =
          loadsByWorker.getOrDefault(worker.identity(), new DoubleSummaryStatistics());
      duration =
          Math.max(
              duration,
              Math.max(own.getMax(), own.getSum() / Math.max(1, worker.processorCount()))
                  / worker.weight());
    }
    return duration;
  }

  /** The load and the number of lanes on each worker. */
  private final class WorkerLoads {
    private final VnodeLoads vnodeLoads;
    private final Map<WorkerIdentity, Integer> indexesByWorker = new HashMap<>();
    private final double[] loads = new double[workers.size()];
    private final int[] spareCounts = new int[workers.size()];

    /** A worker gets at most its share of {@code laneCount}, because every lane takes memory. */
    WorkerLoads(int laneCount, VnodeLoads vnodeLoads) {
      this.vnodeLoads = vnodeLoads;
      double totalWeight = workers.stream().mapToDouble(AvailableWorker::weight).sum();
      for (int index = 0; index < workers.size(); index++) {
        indexesByWorker.put(workers.get(index).identity(), index);
        spareCounts[index] = (int) Math.ceil(laneCount * workers.get(index).weight() / totalWeight);
      }
    }

    void addLane(PlannedLane lane, int count) {
      int index = requireNonNull(indexesByWorker.get(lane.worker()));
      loads[index] += count * vnodeLoads.getLaneLoad(lane.vnodes());
      spareCounts[index] -= count;
    }

    /** Returns the load of {@code worker} with {@code extraLoad}, relative to its weight. */
    double getLoad(WorkerIdentity worker, double extraLoad) {
      return getLoad(requireNonNull(indexesByWorker.get(worker)), extraLoad);
    }

    private double getLoad(int index, double extraLoad) {
      return (loads[index] + extraLoad) / workers.get(index).weight();
    }

    /** Returns a successor of {@code lane} on the worker that would then have the least load. */
    PlannedLane assignLane(PlannedLane lane) {
      double load = vnodeLoads.getLaneLoad(lane.vnodes());
      int best = 0;
      for (int index = 1; index < loads.length; index++) {
        if (spareCounts[best] <= 0
            || (spareCounts[index] > 0 && getLoad(index, load) < getLoad(best, load))) {
          best = index;
        }
      }
      return lane.createSuccessor(
          lane.vnodes(), spareCounts[best] > 0 ? workers.get(best).identity() : lane.worker());
    }
  }
}
