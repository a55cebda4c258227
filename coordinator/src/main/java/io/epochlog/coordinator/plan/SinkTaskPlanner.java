package io.epochlog.coordinator.plan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMultiset;
import com.google.common.collect.ListMultimap;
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

/** Divides a sink's vnodes into sink tasks, and assigns sink tasks to the available workers. */
public final class SinkTaskPlanner {
  /** More sink tasks only add connections and reads of blocks at range boundaries. */
  static final int MAX_SINK_TASKS_PER_WORKER = 16;

  /** A sink task often waits for its sink, so even one processor keeps two busy. */
  private static final int MIN_SINK_TASKS_PER_WORKER = 2;

  /**
   * A preferred way to cut sink tasks is used unless it takes this many times as long as the
   * fastest.
   */
  private static final double MAX_PREFERENCE_COST = 1.1;

  /**
   * A running sink task moves only if both workers then have at most this part of its worker's
   * load.
   */
  private static final double MAX_LOAD_AFTER_MOVE = 0.95;

  /** Vnodes of one shard that {@code sinkTaskCount} sink tasks share equally. */
  private record Segment(VnodeRange vnodes, int shardIndex, int sinkTaskCount) {}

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
  public SinkTaskPlanner(
      List<AvailableWorker> workers, int vnodeCount, String sinkId, int parallelism) {
    this.workers = new ArrayList<>(workers);
    Collections.rotate(this.workers, sinkId.hashCode());
    this.allVnodes = new VnodeRange(0, vnodeCount);
    this.parallelism = parallelism;
    slotCount = workers.stream().mapToInt(SinkTaskPlanner::countSlots).sum();
  }

  /** Returns the most sink tasks that each shard may have, also while a catch-up is balanced. */
  public int[] countMaxSinkTasks(SinkSpec sink) {
    return IntStream.range(0, sink.getShardCount())
        .map(shard -> countSinkTasks(sink, shard, 2 * slotCount))
        .toArray();
  }

  /**
   * Plans new sink tasks for all vnodes. Where that costs little, sink tasks end where writers do,
   * and a vnode or a writer with more than the mean load of a sink task gets its own.
   */
  public List<PlannedSinkTask> planSinkTasks(SinkSpec sink, VnodeLoads loads) {
    List<Segment> shards =
        IntStream.range(0, sink.getShardCount())
            .mapToObj(
                shard -> new Segment(allVnodes.getPart(shard, sink.getShardCount()), shard, 1))
            .toList();
    List<List<PlannedSinkTask>> candidates =
        Stream.of(
                isolateHotUnits(shards, sink, loads, true),
                isolateHotUnits(shards, sink, loads, false),
                divideSegments(shards, countSinkTasks(sink), sink, loads, false))
            .map(sinkTasks -> reassignSinkTasks(sinkTasks, _ -> true, loads))
            .toList();
    double minDuration =
        candidates.stream()
            .mapToDouble(sinkTasks -> estimateDuration(sinkTasks, loads))
            .min()
            .orElseThrow();
    return candidates.stream()
        .filter(
            sinkTasks -> estimateDuration(sinkTasks, loads) <= MAX_PREFERENCE_COST * minDuration)
        .findFirst()
        .map(sinkTasks -> colocateNeighbors(sinkTasks, loads, MAX_PREFERENCE_COST * minDuration))
        .orElseThrow();
  }

  /**
   * Follows a change from {@code formerParallelism}. Only a shard whose number of sink tasks has to
   * change gets new ones, and even there a sink task continues if its vnodes stay the same.
   */
  public List<PlannedSinkTask> rescaleSinkTasks(
      List<PlannedSinkTask> sinkTasks, int formerParallelism, SinkSpec sink, VnodeLoads loads) {
    SinkTaskPlanner former = new SinkTaskPlanner(workers, allVnodes.end(), "", formerParallelism);
    ListMultimap<Integer, PlannedSinkTask> running =
        Multimaps.index(sinkTasks, PlannedSinkTask::shardIndex);
    List<PlannedSinkTask> fresh = planSinkTasks(sink, loads);
    int[] maxCounts = countMaxSinkTasks(sink);
    List<PlannedSinkTask> next = new ArrayList<>();
    Multimaps.asMap(Multimaps.index(fresh, PlannedSinkTask::shardIndex))
        .forEach(
            (shard, planned) -> {
              if (running.get(shard).size() <= maxCounts[shard]
                  && countSinkTasks(sink, shard, slotCount)
                      == former.countSinkTasks(sink, shard, slotCount)) {
                next.addAll(running.get(shard));
              } else {
                Map<VnodeRange, PlannedSinkTask> byRange =
                    Maps.uniqueIndex(running.get(shard), PlannedSinkTask::vnodes);
                planned.forEach(
                    sinkTask -> next.add(byRange.getOrDefault(sinkTask.vnodes(), sinkTask)));
              }
            });
    return next.equals(fresh)
        ? fresh
        : reassignSinkTasks(next, sinkTask -> sinkTask.generation() == 0, loads);
  }

  /**
   * Gives each worker as many sink tasks as it has, but adjacent ones, unless that takes longer
   * than {@code maxDuration}. A worker fetches the frames that its sink tasks share only once.
   */
  private List<PlannedSinkTask> colocateNeighbors(
      List<PlannedSinkTask> sinkTasks, VnodeLoads loads, double maxDuration) {
    List<PlannedSinkTask> colocated = new ArrayList<>();
    for (WorkerIdentity worker :
        ImmutableMultiset.copyOf(Lists.transform(sinkTasks, PlannedSinkTask::worker))) {
      PlannedSinkTask sinkTask = sinkTasks.get(colocated.size());
      colocated.add(sinkTask.createSuccessor(sinkTask.vnodes(), worker));
    }
    return estimateDuration(colocated, loads) <= maxDuration ? colocated : sinkTasks;
  }

  /**
   * Replaces the sink tasks that are {@code lost}, heaviest first, by new ones on the least loaded
   * workers.
   */
  public List<PlannedSinkTask> reassignSinkTasks(
      List<PlannedSinkTask> sinkTasks, Predicate<PlannedSinkTask> lost, VnodeLoads loads) {
    WorkerLoads workerLoads = new WorkerLoads(sinkTasks.size(), loads);
    sinkTasks.stream()
        .filter(lost.negate())
        .forEach(sinkTask -> workerLoads.addSinkTask(sinkTask, 1));
    List<PlannedSinkTask> result = new ArrayList<>(sinkTasks);
    IntStream.range(0, sinkTasks.size())
        .filter(index -> lost.test(sinkTasks.get(index)))
        .boxed()
        .sorted(
            Comparator.comparingDouble(
                index -> -loads.getSinkTaskLoad(sinkTasks.get(index).vnodes())))
        .forEachOrdered(
            index -> {
              result.set(index, workerLoads.assignSinkTask(sinkTasks.get(index)));
              workerLoads.addSinkTask(result.get(index), 1);
            });
    return result;
  }

  /**
   * Moves {@code movable} sink tasks, the newest first, from the most loaded workers to those with
   * clearly less.
   */
  public List<PlannedSinkTask> spreadSinkTasks(
      List<PlannedSinkTask> sinkTasks, Predicate<PlannedSinkTask> movable, VnodeLoads loads) {
    WorkerLoads workerLoads = new WorkerLoads(sinkTasks.size(), loads);
    sinkTasks.forEach(sinkTask -> workerLoads.addSinkTask(sinkTask, 1));
    List<PlannedSinkTask> result = new ArrayList<>(sinkTasks);
    List<PlannedSinkTask> candidates = new ArrayList<>(sinkTasks.stream().filter(movable).toList());
    Comparator<PlannedSinkTask> priority =
        Comparator.<PlannedSinkTask>comparingDouble(
                sinkTask -> workerLoads.getLoad(sinkTask.worker()))
            .thenComparingLong(PlannedSinkTask::generation);
    for (int refusalCount = 0;
        !candidates.isEmpty() && refusalCount < 4 * MAX_SINK_TASKS_PER_WORKER; ) {
      PlannedSinkTask sinkTask = Collections.max(candidates, priority);
      candidates.remove(sinkTask);
      PlannedSinkTask moved = workerLoads.assignSinkTask(sinkTask);
      if (workerLoads.getLoad(moved.worker()) + loads.getSinkTaskLoad(sinkTask.vnodes())
          > MAX_LOAD_AFTER_MOVE * workerLoads.getLoad(sinkTask.worker())) {
        refusalCount++;
      } else {
        workerLoads.addSinkTask(sinkTask, -1);
        workerLoads.addSinkTask(moved, 1);
        result.set(result.indexOf(sinkTask), moved);
      }
    }
    return result;
  }

  /**
   * Returns whether {@code newCount} sink tasks are enough more than {@code count} to restart
   * those.
   */
  public boolean isClearlyWider(int count, int newCount) {
    return newCount > count && (count < workers.size() || 4 * count <= 3 * newCount);
  }

  /** Divides each shard's actors among its sink tasks. */
  public Plan.Builder createPlan(SinkSpec sink, List<PlannedSinkTask> sinkTasks) {
    Plan.Builder plan = Plan.newBuilder().setParallelism(parallelism);
    int actorId = 0;
    for (List<PlannedSinkTask> shardSinkTasks :
        Multimaps.asMap(Multimaps.index(sinkTasks, PlannedSinkTask::shardIndex)).values()) {
      for (int index = 0; index < shardSinkTasks.size(); index++) {
        PlannedSinkTask sinkTask = shardSinkTasks.get(index);
        ActorGroup.Builder group =
            plan.addGroupsBuilder()
                .setWorker(sinkTask.worker())
                .setShardIndex(sinkTask.shardIndex())
                .setGeneration(sinkTask.generation());
        int actorCount =
            RangeBalancer.getPartSize(
                countActors(sink, sinkTask.shardIndex()), index, shardSinkTasks.size());
        for (int actor = 0; actor < actorCount; actor++) {
          group
              .addActorsBuilder()
              .setActorId(actorId++)
              .setVnodes(VnodeRanges.toMessage(sinkTask.vnodes().getPart(actor, actorCount)));
        }
      }
    }
    return plan;
  }

  /** Returns the most sink tasks of a new plan. */
  public int countSinkTasks(SinkSpec sink) {
    return IntStream.range(0, sink.getShardCount())
        .map(shard -> countSinkTasks(sink, shard, slotCount))
        .sum();
  }

  private int countSinkTasks(SinkSpec sink, int shard, int totalCount) {
    return Ints.min(
        countActors(sink, shard),
        allVnodes.getPart(shard, sink.getShardCount()).getSize(),
        sink.getMaxConnections(),
        Math.ceilDiv(totalCount, sink.getShardCount()));
  }

  int getWorkerCount() {
    return workers.size();
  }

  /** Sink tasks are spread evenly, so the smallest worker decides. Returns 0 for no limit. */
  long getSinkTaskMemoryBytes() {
    return workers.size()
        * workers.stream().mapToLong(AvailableWorker::sinkTaskMemoryBytes).min().orElse(0);
  }

  private List<PlannedSinkTask> isolateHotUnits(
      List<Segment> shards, SinkSpec sink, VnodeLoads loads, boolean betweenWriters) {
    int sinkTaskCount = countSinkTasks(sink);
    int[] maxCounts = countMaxSinkTasks(sink);
    double meanLoad = loads.getLoad(allVnodes) / sinkTaskCount;
    boolean sharesProcessors =
        slotCount > workers.stream().mapToInt(AvailableWorker::processorCount).sum();
    List<Segment> segments = new ArrayList<>();
    Deque<Segment> unchecked = new ArrayDeque<>(shards);
    while (!unchecked.isEmpty()) {
      Segment segment = unchecked.remove();
      VnodeRange hot =
          loads.findHeaviestUnit(loads.listBoundaries(segment.vnodes(), betweenWriters));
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
          || segmentCount > sinkTaskCount
          || parts.size() > maxCounts[segment.shardIndex()]) {
        segments.add(segment);
        continue;
      }
      maxCounts[segment.shardIndex()] -= parts.size() - 1;
      parts.forEach(part -> unchecked.add(new Segment(part, segment.shardIndex(), 1)));
      // A sink task with the load of two needs its processor for itself.
      sinkTaskCount -= sharesProcessors && Math.round(loads.getLoad(hot) / meanLoad) > 1 ? 1 : 0;
    }
    return divideSegments(segments, sinkTaskCount, sink, loads, betweenWriters);
  }

  /**
   * Gives each further sink task to the segment whose sink tasks are heaviest. The sink tasks have
   * no proper worker yet.
   */
  private List<PlannedSinkTask> divideSegments(
      List<Segment> segments,
      int sinkTaskCount,
      SinkSpec sink,
      VnodeLoads loads,
      boolean betweenWriters) {
    int[] spareCounts = countMaxSinkTasks(sink);
    segments.forEach(segment -> spareCounts[segment.shardIndex()]--);
    PriorityQueue<Segment> growing =
        new PriorityQueue<>(
            Comparator.comparingDouble(
                segment -> -loads.getLoad(segment.vnodes()) / segment.sinkTaskCount()));
    growing.addAll(segments);
    Map<VnodeRange, int[]> boundariesByRange =
        Maps.toMap(
            Lists.transform(segments, Segment::vnodes),
            vnodes -> loads.listBoundaries(vnodes, betweenWriters));
    List<Segment> finished = new ArrayList<>();
    for (int count = segments.size(); count < sinkTaskCount && !growing.isEmpty(); ) {
      Segment next = growing.remove();
      if (spareCounts[next.shardIndex()] == 0
          || next.sinkTaskCount() + 1
              == requireNonNull(boundariesByRange.get(next.vnodes())).length) {
        finished.add(next);
      } else {
        spareCounts[next.shardIndex()]--;
        count++;
        growing.add(new Segment(next.vnodes(), next.shardIndex(), next.sinkTaskCount() + 1));
      }
    }
    WorkerIdentity unassigned = WorkerIdentity.getDefaultInstance();
    return Stream.concat(finished.stream(), growing.stream())
        .sorted(Comparator.comparingInt(segment -> segment.vnodes().start()))
        .flatMap(
            segment ->
                loads
                    .divideRange(
                        requireNonNull(boundariesByRange.get(segment.vnodes())),
                        segment.sinkTaskCount())
                    .stream()
                    .map(part -> new PlannedSinkTask(part, segment.shardIndex(), unassigned, 0)))
        .toList();
  }

  private int countActors(SinkSpec sink, int shard) {
    return Math.max(1, RangeBalancer.getPartSize(parallelism, shard, sink.getShardCount()));
  }

  private static int countSlots(AvailableWorker worker) {
    return Math.clamp(
        worker.processorCount(), MIN_SINK_TASKS_PER_WORKER, MAX_SINK_TASKS_PER_WORKER);
  }

  /** Returns the load of the busiest processor. */
  private double estimateDuration(List<PlannedSinkTask> sinkTasks, VnodeLoads loads) {
    Map<WorkerIdentity, DoubleSummaryStatistics> loadsByWorker =
        sinkTasks.stream()
            .collect(
                Collectors.groupingBy(
                    PlannedSinkTask::worker,
                    Collectors.summarizingDouble(
                        sinkTask -> loads.getSinkTaskLoad(sinkTask.vnodes()))));
    double duration = 0;
    for (AvailableWorker worker : workers) {
      DoubleSummaryStatistics own =
          loadsByWorker.getOrDefault(worker.identity(), new DoubleSummaryStatistics());
      duration =
          Math.max(
              duration,
              Math.max(own.getMax(), own.getSum() / Math.max(1, worker.processorCount())));
    }
    return duration;
  }

  /** The load and the number of sink tasks on each worker. */
  private final class WorkerLoads {
    private final VnodeLoads vnodeLoads;
    private final Map<WorkerIdentity, Integer> indexesByWorker = new HashMap<>();
    private final double[] loads = new double[workers.size()];
    private final int[] spareCounts = new int[workers.size()];

    /**
     * A worker gets at most its share of {@code sinkTaskCount}, because every sink task takes
     * memory.
     */
    WorkerLoads(int sinkTaskCount, VnodeLoads vnodeLoads) {
      this.vnodeLoads = vnodeLoads;

      for (int index = 0; index < workers.size(); index++) {
        indexesByWorker.put(workers.get(index).identity(), index);
        spareCounts[index] = Math.ceilDiv(sinkTaskCount, workers.size());
      }
    }

    void addSinkTask(PlannedSinkTask sinkTask, int count) {
      int index = requireNonNull(indexesByWorker.get(sinkTask.worker()));
      loads[index] += count * vnodeLoads.getSinkTaskLoad(sinkTask.vnodes());
      spareCounts[index] -= count;
    }

    double getLoad(WorkerIdentity worker) {
      return loads[requireNonNull(indexesByWorker.get(worker))];
    }

    /** Returns a successor of {@code sinkTask} on the worker with the least load. */
    PlannedSinkTask assignSinkTask(PlannedSinkTask sinkTask) {
      int best = 0;
      for (int index = 1; index < loads.length; index++) {
        if (spareCounts[best] <= 0 || (spareCounts[index] > 0 && loads[index] < loads[best])) {
          best = index;
        }
      }
      return sinkTask.createSuccessor(
          sinkTask.vnodes(),
          spareCounts[best] > 0 ? workers.get(best).identity() : sinkTask.worker());
    }
  }
}
