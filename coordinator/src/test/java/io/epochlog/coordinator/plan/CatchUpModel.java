package io.epochlog.coordinator.plan;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.primitives.Doubles;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/**
 * A catch-up in continuous quantities. A worker's sink tasks share its processors, its speed varies
 * by 20% from second to second, each sink task decodes a block's rows of other vnodes too, and a
 * new sink task loses time to connect and to repeat its predecessor's open transaction.
 */
final class CatchUpModel {
  private static final double TICK_SECONDS = 0.1;
  private static final double RESTART_SECONDS = 0.5;
  private static final double READ_SHARE = 0.8;
  private static final int TICKS_PER_SECOND = 10;
  private static final int MIN_MEASURED_TICKS = 15;
  private static final int MAX_MEASURED_TICKS = 30;

  private final List<AvailableWorker> workers;
  private final double[] speeds;
  private final double[] backlogRows;
  private final double[] shares;
  private final double[] finishSeconds;
  private final int[] moveCounts;
  private final Plan writers;
  private final VnodeLoads initialRows;
  private final SinkSpec sink;
  private final SinkTaskPlanner planner;
  private final CatchUpBalancer balancer = new CatchUpBalancer();
  private List<RunningSinkTask> sinkTasks = List.of();
  private int tick;
  private int reviewTick;
  private int generation;
  private int restartCount;

  private final class RunningSinkTask {
    private final PlannedSinkTask sinkTask;
    private final int startTick = tick;
    private final List<Double> rowsByTick = new ArrayList<>();
    private double uncommittedRows;

    RunningSinkTask(PlannedSinkTask planned) {
      sinkTask =
          new PlannedSinkTask(planned.vnodes(), planned.shardIndex(), planned.worker(), generation);
    }

    double getRemainingRows() {
      return Math.max(
          0,
          Arrays.stream(backlogRows, sinkTask.vnodes().start(), sinkTask.vnodes().end()).sum()
              - uncommittedRows);
    }

    /** Returns the part of the decoded rows that belongs to this sink task. */
    double getUsefulShare() {
      return initialRows.getLoad(sinkTask.vnodes())
          / initialRows.getSinkTaskLoad(sinkTask.vnodes());
    }

    boolean isWriting() {
      return getRemainingRows() > 0 && (tick - startTick) * TICK_SECONDS >= RESTART_SECONDS;
    }

    void writeRows(double rowCount) {
      rowsByTick.add(rowCount);
      uncommittedRows += rowCount;
      double remainingRows = getRemainingRows();
      if (rowCount > 0 && (remainingRows == 0 || rowsByTick.size() % TICKS_PER_SECOND == 0)) {
        for (int vnode = sinkTask.vnodes().start(); vnode < sinkTask.vnodes().end(); vnode++) {
          finishSeconds[vnode] =
              backlogRows[vnode] > 0 ? tick * TICK_SECONDS : finishSeconds[vnode];
          backlogRows[vnode] *= remainingRows / (remainingRows + uncommittedRows);
        }
        uncommittedRows = 0;
      }
    }

    CatchUpBalancer.MeasuredSinkTask measureSinkTask() {
      int count = rowsByTick.size();
      double rowsPerTick =
          rowsByTick.subList(Math.max(0, count - MAX_MEASURED_TICKS), count).stream()
              .mapToDouble(Double::doubleValue)
              .average()
              .orElse(0);
      return new CatchUpBalancer.MeasuredSinkTask(
          sinkTask,
          getRemainingRows(),
          count < MIN_MEASURED_TICKS ? 0 : rowsPerTick / TICK_SECONDS,
          (count % TICKS_PER_SECOND) * TICK_SECONDS,
          getRemainingRows() == 0
              || tick - startTick
                  >= MIN_MEASURED_TICKS * Math.pow(2, moveCounts[sinkTask.vnodes().start()]));
    }
  }

  /** {@code speeds} are the rows per second of one processor of each worker. */
  CatchUpModel(
      double[] speeds,
      int processorCount,
      double[] backlogRows,
      int shardCount,
      int maxConnections) {
    this.speeds = speeds.clone();
    shares = backlogRows.clone();
    this.backlogRows = backlogRows.clone();

    finishSeconds = new double[backlogRows.length];
    moveCounts = new int[backlogRows.length];
    workers =
        IntStream.range(0, speeds.length)
            .mapToObj(
                index ->
                    new AvailableWorker(
                        WorkerIdentity.newBuilder().setIncarnation(index).build(),
                        processorCount,
                        0))
            .toList();
    long[] loads = Arrays.stream(backlogRows).mapToLong(Math::round).toArray();
    writers =
        Plan.newBuilder()
            .addAllGroups(new Planner(workers, "log", loads.length, loads).planAllGroups(400))
            .build();
    initialRows =
        new VnodeLoads(
            backlogRows.length,
            vnode -> backlogRows[vnode],
            vnode -> shares[vnode],
            writers,
            READ_SHARE);
    sink =
        SinkSpec.newBuilder().setShardCount(shardCount).setMaxConnections(maxConnections).build();
    planner = new SinkTaskPlanner(workers, backlogRows.length, "sink", 400);
    planSinkTasks(vnode -> backlogRows[vnode]);
  }

  /** Replaces the first plan, which is for the backlog. */
  void planSinkTasks(IntToDoubleFunction load) {
    adoptSinkTasks(
        planner.planSinkTasks(
            sink,
            new VnodeLoads(backlogRows.length, load, vnode -> shares[vnode], writers, READ_SHARE)));
  }

  /** Returns when the last vnode has finished. */
  double runCatchUp(boolean balances) {
    for (; sinkTasks.stream().anyMatch(sinkTask -> sinkTask.getRemainingRows() > 0); tick++) {
      Multimaps.index(sinkTasks, sinkTask -> (int) sinkTask.sinkTask.worker().getIncarnation())
          .asMap()
          .forEach(this::runWorker);
      if (balances && tick >= reviewTick) {
        List<PlannedSinkTask> next =
            balancer.balanceSinkTasks(
                sinkTasks.stream().map(RunningSinkTask::measureSinkTask).toList(),
                workers,
                new VnodeLoads(
                    backlogRows.length,
                    vnode -> backlogRows[vnode] + 1e-5,
                    vnode -> shares[vnode],
                    writers,
                    READ_SHARE),
                planner.countMaxSinkTasks(sink),
                Integer.MAX_VALUE);
        next.stream()
            .filter(sinkTask -> sinkTask.generation() == 0)
            .map(PlannedSinkTask::vnodes)
            .forEach(
                vnodes -> {
                  restartCount++;
                  Arrays.fill(
                      moveCounts, vnodes.start(), vnodes.end(), moveCounts[vnodes.start()] + 1);
                });
        reviewTick =
            tick
                + (next.stream().anyMatch(sinkTask -> sinkTask.generation() == 0)
                    ? Math.clamp(sinkTasks.size() / 20, 5, 15)
                    : 5);
        adoptSinkTasks(next);
      }
    }
    return Doubles.max(finishSeconds);
  }

  double[] getFinishSeconds() {
    return finishSeconds.clone();
  }

  int getRestartCount() {
    return restartCount;
  }

  private void runWorker(int index, Collection<RunningSinkTask> own) {
    double noise =
        new SplittableRandom(index * 1000L + tick / TICKS_PER_SECOND).nextDouble(0.8, 1.2);
    List<RunningSinkTask> writing = own.stream().filter(RunningSinkTask::isWriting).toList();
    double share = Math.min(1, (double) workers.get(index).processorCount() / writing.size());
    for (RunningSinkTask sinkTask : own) {
      if (writing.contains(sinkTask) || !sinkTask.rowsByTick.isEmpty()) {
        sinkTask.writeRows(
            writing.contains(sinkTask)
                ? speeds[index] * noise * share * sinkTask.getUsefulShare() * TICK_SECONDS
                : 0);
      }
    }
  }

  private void adoptSinkTasks(List<PlannedSinkTask> next) {
    assertThat(
            new PhasePlan(planner.createPlan(sink, next).build(), backlogRows.length)
                .getActorCount())
        .isEqualTo(400);
    assertThat(Multimaps.index(next, PlannedSinkTask::shardIndex).asMap().values())
        .allMatch(shard -> shard.size() <= sink.getMaxConnections());
    generation++;
    Map<PlannedSinkTask, RunningSinkTask> running =
        Maps.uniqueIndex(sinkTasks, sinkTask -> sinkTask.sinkTask);
    sinkTasks =
        next.stream()
            .map(
                sinkTask ->
                    sinkTask.generation() == 0
                        ? new RunningSinkTask(sinkTask)
                        : requireNonNull(running.get(sinkTask)))
            .toList();
  }
}
