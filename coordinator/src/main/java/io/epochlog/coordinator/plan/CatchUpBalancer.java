package io.epochlog.coordinator.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.math.Quantiles;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.DoublePredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Moves vnodes from the sink tasks that will finish their backlog last to the workers that will
 * finish first. Confined to the coordinator thread. See journal/decisions/lane-balancing.md.
 *
 * <p>A sink task needs its remaining rows divided by its speed. A worker needs the sum of that over
 * its sink tasks, divided by its processors. A step splits or moves the last sink task, and merges
 * two adjacent sink tasks if the shard has no spare connection. It is taken only if it gains
 * clearly more than the restarts cost.
 */
public final class CatchUpBalancer {
  /** The time that a new sink task needs to connect and to fetch its first blocks. */
  private static final double RESTART_SECONDS = 0.6;

  private static final double MIN_GAIN_SECONDS = 0.7;

  /**
   * Speeds are measured over a few seconds, so a sink task that is less late than this, relative to
   * the mean, may not be.
   */
  private static final double MIN_LATENESS = 1.3;

  private static final double MIN_RELATIVE_GAIN = 0.1;

  /**
   * The delay of its other vnodes for which a hot vnode's sink task is restarted, even if it
   * finishes no sooner.
   */
  private static final double MIN_ISOLATION_SECONDS = 4;

  /**
   * For this many rounds after a worker's sink tasks change, their rates still reflect the former
   * ones.
   */
  private static final int SETTLING_ROUND_COUNT = 6;

  /** A shorter catch-up, as after a fault of the writers, is left alone. */
  private static final double MIN_CATCH_UP_SECONDS = 5;

  private static final int MAX_STEP_COUNT = 256;

  /**
   * What a running sink task has reported.
   *
   * @param remainingRows 0 if it has caught up. Unlike the backlog, it leaves out uncommitted work.
   * @param rowsPerSecond 0 if that is not known
   */
  public record MeasuredSinkTask(
      PlannedSinkTask sinkTask, double remainingRows, double rowsPerSecond, boolean movable) {
    /** Returns a copy that also counts the work for other vnodes in the sink task's blocks. */
    private MeasuredSinkTask addSharedRows(VnodeLoads loads) {
      double factor = loads.getSinkTaskLoad(sinkTask.vnodes()) / loads.getLoad(sinkTask.vnodes());
      return new MeasuredSinkTask(
          sinkTask,
          factor * remainingRows,
          (remainingRows > 0 ? factor : 1) * rowsPerSecond,
          movable);
    }
  }

  /** A sink task of the model. {@code speed} is its rows per second with a processor to itself. */
  private record Task(
      PlannedSinkTask sinkTask, int workerIndex, double seconds, double speed, boolean movable) {}

  /** The sink tasks after a step, and when the last of those that it affects will finish. */
  private record Step(List<Task> tasks, double finishSeconds) {}

  /**
   * The last measured speed of a sink task on each worker, which outlasts that worker's backlog.
   */
  private final Map<WorkerIdentity, Double> speedsByWorker = new HashMap<>();

  private final Multiset<WorkerIdentity> settlingRounds = HashMultiset.create();
  private boolean hasMovedSinkTasks;

  /** Forgets the speeds of a catch-up that has ended. */
  public void clearSpeeds() {
    speedsByWorker.clear();
    settlingRounds.clear();
    hasMovedSinkTasks = false;
  }

  /**
   * Returns the next sink tasks, which equal the present ones if no step pays.
   *
   * @param sinkTasks all sink tasks of the sink in vnode order, each on one of {@code workers}
   * @param backlogRows the rows that a new sink task has to deliver
   */
  public List<PlannedSinkTask> balanceSinkTasks(
      List<MeasuredSinkTask> sinkTasks,
      List<AvailableWorker> workers,
      VnodeLoads backlogRows,
      int[] maxSinkTasksByShard,
      int maxSinkTasksPerWorker) {
    Model model = new Model(workers, backlogRows, maxSinkTasksByShard, maxSinkTasksPerWorker);
    model.measureSinkTasks(
        sinkTasks.stream().map(sinkTask -> sinkTask.addSharedRows(backlogRows)).toList());
    double minSeconds =
        Math.max(
            hasMovedSinkTasks ? MIN_GAIN_SECONDS + RESTART_SECONDS : MIN_CATCH_UP_SECONDS,
            MIN_LATENESS * model.getMeanFinishSeconds());
    Set<VnodeRange> refused = new HashSet<>();
    for (int count = 0; count < MAX_STEP_COUNT; count++) {
      Optional<Task> last =
          model.tasks.stream()
              .filter(task -> task.movable() && !refused.contains(task.sinkTask().vnodes()))
              .max(
                  Comparator.<Task>comparingDouble(model::getFinishSeconds)
                      .thenComparingDouble(Task::seconds));
      if (last.isEmpty() || model.getFinishSeconds(last.get()) < minSeconds) {
        break;
      }
      if (!model.shortenTask(last.get())) {
        refused.add(last.get().sinkTask().vnodes());
      }
    }
    List<PlannedSinkTask> next = model.tasks.stream().map(Task::sinkTask).toList();
    workers.forEach(worker -> settlingRounds.remove(worker.identity()));
    for (PlannedSinkTask changed :
        Sets.symmetricDifference(
            Set.copyOf(next), Set.copyOf(Lists.transform(sinkTasks, MeasuredSinkTask::sinkTask)))) {
      settlingRounds.setCount(changed.worker(), SETTLING_ROUND_COUNT);
      hasMovedSinkTasks = true;
    }
    return next;
  }

  private static boolean isWorthwhile(double seconds, double newSeconds) {
    return seconds - newSeconds >= Math.max(MIN_GAIN_SECONDS, MIN_RELATIVE_GAIN * seconds);
  }

  private final class Model {
    private final List<AvailableWorker> workers;
    private final VnodeLoads backlogRows;
    private final int[] maxSinkTasksByShard;
    private final int maxSinkTasksPerWorker;

    /** 0 for a worker with a sink task that is not measured yet, which takes part in no step. */
    private final double[] speeds;

    private final double[] busySeconds;
    private final int[] sinkTaskCounts;
    private List<Task> tasks = List.of();

    Model(
        List<AvailableWorker> workers,
        VnodeLoads backlogRows,
        int[] maxSinkTasksByShard,
        int maxSinkTasksPerWorker) {
      this.workers = workers;
      this.backlogRows = backlogRows;
      this.maxSinkTasksByShard = maxSinkTasksByShard;
      this.maxSinkTasksPerWorker = maxSinkTasksPerWorker;
      speeds = new double[workers.size()];
      busySeconds = new double[workers.size()];
      sinkTaskCounts = new int[workers.size()];
    }

    void measureSinkTasks(List<MeasuredSinkTask> sinkTasks) {
      ListMultimap<WorkerIdentity, MeasuredSinkTask> sinkTasksByWorker =
          Multimaps.index(sinkTasks, sinkTask -> sinkTask.sinkTask().worker());
      List<Task> measured = new ArrayList<>();
      for (int index = 0; index < speeds.length; index++) {
        measureWorker(index, sinkTasksByWorker.get(workers.get(index).identity()));
      }
      double medianSpeed =
          speedsByWorker.isEmpty() ? 0 : Quantiles.median().compute(speedsByWorker.values());
      for (int index = 0; index < speeds.length; index++) {
        AvailableWorker worker = workers.get(index);
        List<MeasuredSinkTask> own = sinkTasksByWorker.get(worker.identity());
        boolean isMeasured =
            own.stream()
                .allMatch(
                    sinkTask -> sinkTask.remainingRows() == 0 || sinkTask.rowsPerSecond() > 0);
        boolean sharesProcessors = own.size() >= countProcessors(index);
        speeds[index] =
            isMeasured
                ? speedsByWorker.getOrDefault(worker.identity(), medianSpeed * worker.weight())
                : 0;
        for (MeasuredSinkTask sinkTask : own) {
          double speed =
              sharesProcessors || sinkTask.remainingRows() == 0
                  ? speeds[index]
                  : sinkTask.rowsPerSecond();
          measured.add(
              new Task(
                  sinkTask.sinkTask(),
                  index,
                  speed > 0 ? sinkTask.remainingRows() / speed : 0,
                  speed,
                  sinkTask.movable() && speeds[index] > 0));
        }
      }
      measured.sort(Comparator.comparingInt(task -> task.sinkTask().vnodes().start()));
      setTasks(measured);
    }

    /**
     * A sink task with a processor to itself may be slow because of its rows, so there the fastest
     * counts.
     */
    private void measureWorker(int index, List<MeasuredSinkTask> own) {
      DoubleSummaryStatistics lagging =
          own.stream()
              .filter(sinkTask -> sinkTask.remainingRows() > 0)
              .mapToDouble(MeasuredSinkTask::rowsPerSecond)
              .summaryStatistics();
      if (lagging.getCount() == 0 || lagging.getMin() == 0) {
        return;
      }
      WorkerIdentity worker = workers.get(index).identity();
      double speed =
          own.size() > countProcessors(index)
              ? own.stream().mapToDouble(MeasuredSinkTask::rowsPerSecond).sum()
                  / Math.min(lagging.getCount(), countProcessors(index))
              : lagging.getMax();
      if (settlingRounds.contains(worker)) {
        speedsByWorker.putIfAbsent(worker, speed);
      } else if (lagging.getCount() >= Math.min(own.size(), countProcessors(index))) {
        speedsByWorker.put(worker, speed);
      } else {
        speedsByWorker.merge(worker, speed, Math::max);
      }
    }

    double getMeanFinishSeconds() {
      return tasks.stream()
          .filter(task -> speeds[task.workerIndex()] > 0)
          .mapToDouble(this::getFinishSeconds)
          .average()
          .orElse(0);
    }

    double getFinishSeconds(Task task) {
      return getFinishSeconds(task.workerIndex(), task.seconds(), task.seconds());
    }

    /**
     * Returns when a task of {@code seconds} finishes if it replaces {@code replacedSeconds} of a
     * worker's work.
     */
    private double getFinishSeconds(int workerIndex, double seconds, double replacedSeconds) {
      return Math.max(
          seconds,
          (busySeconds[workerIndex] + seconds - replacedSeconds) / countProcessors(workerIndex));
    }

    /** Takes the best step for {@code last}, and returns false if none pays. */
    boolean shortenTask(Task last) {
      double seconds = getFinishSeconds(last);
      Optional<Step> step =
          findRecipient(last)
              .flatMap(
                  recipient ->
                      Stream.of(true, false)
                          .flatMap(
                              givesStart ->
                                  splitTask(last, recipient, givesStart, seconds).stream())
                          .min(Comparator.comparingDouble(Step::finishSeconds)))
              .or(() -> moveHotSinkTask(last));
      step.ifPresent(best -> setTasks(best.tasks()));
      return step.isPresent();
    }

    /**
     * A sink task that cannot be divided goes to the fastest worker. Later steps move that worker's
     * other sink tasks.
     */
    private Optional<Step> moveHotSinkTask(Task last) {
      if (last.seconds() < MIN_LATENESS * getMeanFinishSeconds()) {
        return Optional.empty();
      }
      Set<Integer> pinnedWorkers =
          tasks.stream()
              .filter(
                  task ->
                      !task.movable()
                          || task.seconds() * task.speed()
                              > last.seconds() * last.speed() / MIN_LATENESS)
              .map(Task::workerIndex)
              .collect(Collectors.toSet());
      return streamRecipients()
          .filter(index -> !pinnedWorkers.contains(index))
          .map(index -> createTask(last, last.sinkTask().vnodes(), index))
          .min(Comparator.comparingDouble(Task::seconds))
          .filter(moved -> isWorthwhile(last.seconds(), moved.seconds() / (1 - MIN_RELATIVE_GAIN)))
          .map(
              moved ->
                  new Step(
                      replaceTasks(tasks, tasks.indexOf(last), 1, List.of(moved)),
                      moved.seconds()));
    }

    private Optional<Integer> findRecipient(Task last) {
      double halfSeconds = last.seconds() * speeds[last.workerIndex()] / 2;
      return streamRecipients()
          .min(
              Comparator.<Integer>comparingDouble(
                      index -> getFinishSeconds(index, halfSeconds / speeds[index], 0))
                  .thenComparingDouble(index -> busySeconds[index]));
    }

    private Stream<Integer> streamRecipients() {
      return IntStream.range(0, speeds.length)
          .filter(index -> speeds[index] > 0 && sinkTaskCounts[index] < maxSinkTasksPerWorker)
          .boxed();
    }

    /**
     * Gives the start or the end of a sink task, or all of it, to {@code recipient}, so that both
     * finish together.
     */
    private Optional<Step> splitTask(Task last, int recipient, boolean givesStart, double seconds) {
      VnodeRange vnodes = last.sinkTask().vnodes();
      Step best = new Step(List.of(), Double.MAX_VALUE);
      for (int givenCount = 1; givenCount <= vnodes.getSize(); givenCount++) {
        int boundary = givesStart ? vnodes.start() + givenCount : vnodes.end() - givenCount;
        Task lower =
            createTask(
                last,
                new VnodeRange(vnodes.start(), boundary),
                givesStart ? recipient : last.workerIndex());
        Task upper =
            createTask(
                last,
                new VnodeRange(boundary, vnodes.end()),
                givesStart ? last.workerIndex() : recipient);
        double finishSeconds = computeFinishSeconds(List.of(last), List.of(lower, upper));

        best =
            finishSeconds < best.finishSeconds()
                ? new Step(List.of(lower, upper), finishSeconds)
                : best;
      }
      boolean isolates = isolatesHotVnode(last, best.tasks().get(givesStart ? 0 : 1), seconds);
      DoublePredicate pays =
          finishSeconds ->
              isWorthwhile(seconds, finishSeconds)
                  || (isolates && finishSeconds < seconds + MIN_ISOLATION_SECONDS);
      return pays.test(best.finishSeconds())
          ? fitConnectionLimit(last, best).filter(step -> pays.test(step.finishSeconds()))
          : Optional.empty();
    }

    private boolean isolatesHotVnode(Task last, Task given, double seconds) {
      VnodeRange givenVnodes = given.sinkTask().vnodes();
      return backlogRows.findHotVnode(last.sinkTask().vnodes()).stream()
              .anyMatch(hot -> hot == givenVnodes.end() || hot + 1 == givenVnodes.start())
          && backlogRows.getLoad(givenVnodes) >= 1
          && 2 * getFinishSeconds(given.workerIndex(), given.seconds(), 0) + MIN_ISOLATION_SECONDS
              < seconds;
    }

    /**
     * Replaces {@code last} by its parts, and merges the cheapest two adjacent sink tasks if the
     * shard then has too many.
     */
    private Optional<Step> fitConnectionLimit(Task last, Step split) {
      int shard = last.sinkTask().shardIndex();
      List<Task> parts =
          split.tasks().stream().filter(part -> !part.sinkTask().vnodes().isEmpty()).toList();
      List<Task> next = replaceTasks(tasks, tasks.indexOf(last), 1, parts);
      if (next.stream().filter(task -> task.sinkTask().shardIndex() == shard).count()
              <= maxSinkTasksByShard[shard]
          || parts.size() == 1) {
        return Optional.of(new Step(next, split.finishSeconds()));
      }
      Optional<Step> best = Optional.empty();
      double bestSeconds = getFinishSeconds(last) - MIN_GAIN_SECONDS;
      for (int index = 0; index + 1 < next.size(); index++) {
        List<Task> pair = next.subList(index, index + 2);
        if (pair.equals(parts)
            || !pair.stream()
                .allMatch(task -> task.movable() && task.sinkTask().shardIndex() == shard)) {
          continue;
        }
        VnodeRange union =
            new VnodeRange(
                pair.getFirst().sinkTask().vnodes().start(),
                pair.getLast().sinkTask().vnodes().end());
        for (Task host : pair) {
          Task merged = mergeTasks(pair, union, host.workerIndex());
          double mergeSeconds = computeFinishSeconds(pair, List.of(merged));
          if (mergeSeconds < bestSeconds && !joinsHotVnode(merged)) {
            bestSeconds = mergeSeconds;
            double finishSeconds =
                computeFinishSeconds(
                    List.of(last, pair.getFirst(), pair.getLast()),
                    List.of(split.tasks().getFirst(), split.tasks().getLast(), merged));
            best =
                Optional.of(new Step(replaceTasks(next, index, 2, List.of(merged)), finishSeconds));
          }
        }
      }
      return best;
    }

    private boolean joinsHotVnode(Task merged) {
      return merged.seconds() > MIN_ISOLATION_SECONDS
          && backlogRows.findHotVnode(merged.sinkTask().vnodes()).isPresent();
    }

    /** Returns when the last of {@code added} finishes, if they replace {@code removed}. */
    private double computeFinishSeconds(List<Task> removed, List<Task> added) {
      double finishSeconds = 0;
      for (Task task : added) {
        double replacedSeconds =
            sumSeconds(removed, task.workerIndex())
                - sumSeconds(added, task.workerIndex())
                + task.seconds();
        finishSeconds =
            Math.max(
                finishSeconds,
                getFinishSeconds(task.workerIndex(), task.seconds(), replacedSeconds));
      }
      return finishSeconds;
    }

    /** Vnodes that were slower than their worker are expected to stay so on another. */
    private Task createTask(Task source, VnodeRange vnodes, int workerIndex) {
      double speed = source.speed() * speeds[workerIndex] / speeds[source.workerIndex()];
      double seconds =
          vnodes.isEmpty() ? 0 : RESTART_SECONDS + backlogRows.getSinkTaskLoad(vnodes) / speed;
      return new Task(
          source.sinkTask().createSuccessor(vnodes, workers.get(workerIndex).identity()),
          workerIndex,
          seconds,
          speed,
          true);
    }

    private Task mergeTasks(List<Task> pair, VnodeRange union, int workerIndex) {
      double seconds =
          pair.stream()
              .mapToDouble(
                  task ->
                      createTask(task, task.sinkTask().vnodes(), workerIndex).seconds()
                          - RESTART_SECONDS)
              .sum();
      PlannedSinkTask sinkTask =
          pair.getFirst().sinkTask().createSuccessor(union, workers.get(workerIndex).identity());
      return new Task(
          sinkTask,
          workerIndex,
          RESTART_SECONDS + seconds,
          seconds > 0 ? backlogRows.getSinkTaskLoad(union) / seconds : speeds[workerIndex],
          true);
    }

    private void setTasks(List<Task> next) {
      tasks = next;
      Arrays.fill(busySeconds, 0);
      Arrays.fill(sinkTaskCounts, 0);
      for (Task task : tasks) {
        busySeconds[task.workerIndex()] += task.seconds();
        sinkTaskCounts[task.workerIndex()]++;
      }
    }

    private int countProcessors(int workerIndex) {
      return Math.clamp(
          workers.get(workerIndex).processorCount(), 1, SinkTaskPlanner.MAX_SINK_TASKS_PER_WORKER);
    }
  }

  private static double sumSeconds(List<Task> tasks, int workerIndex) {
    double seconds = 0;
    for (Task task : tasks) {
      seconds += task.workerIndex() == workerIndex ? task.seconds() : 0;
    }
    return seconds;
  }

  private static List<Task> replaceTasks(
      List<Task> tasks, int index, int count, List<Task> replacement) {
    List<Task> result = new ArrayList<>(tasks);
    result.subList(index, index + count).clear();
    result.addAll(index, replacement);
    return result;
  }
}
