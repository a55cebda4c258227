package io.epochlog.coordinator.plan;

import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Predicate;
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
 * clearly more than the restarts cost. Before those steps, a hot vnode that delays the other vnodes
 * of its sink task gets a sink task of its own.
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

  /** An isolation that would discard more work than this waits for the next commit. */
  private static final double MAX_DISCARDED_SECONDS = 1.5;

  /** A shorter catch-up, as after a fault of the writers, is left alone. */
  private static final double MIN_CATCH_UP_SECONDS = 5;

  private static final int MAX_STEP_COUNT = 256;

  /**
   * What a running sink task has reported.
   *
   * @param remainingRows 0 if it has caught up. Unlike the backlog, it leaves out uncommitted work.
   * @param rowsPerSecond 0 if that is not known
   * @param uncommittedSeconds the work that a restart would discard
   */
  public record MeasuredSinkTask(
      PlannedSinkTask sinkTask,
      double remainingRows,
      double rowsPerSecond,
      double uncommittedSeconds,
      boolean movable) {
    /** Returns a copy that also counts the work for other vnodes in the sink task's blocks. */
    private MeasuredSinkTask addSharedRows(VnodeLoads loads) {
      double factor = loads.getSinkTaskLoad(sinkTask.vnodes()) / loads.getLoad(sinkTask.vnodes());
      return new MeasuredSinkTask(
          sinkTask,
          factor * remainingRows,
          (remainingRows > 0 ? factor : 1) * rowsPerSecond,
          uncommittedSeconds,
          movable);
    }
  }

  /** A sink task of the model. {@code speed} is its rows per second with a processor to itself. */
  private record Task(
      PlannedSinkTask sinkTask, int workerIndex, double seconds, double speed, boolean movable) {}

  /** The sink tasks after a step, and when the last of those that it affects will finish. */
  private record Step(List<Task> tasks, double finishSeconds) {}

  /** The replacement of two tasks of {@code before}, from {@code index} on, by {@code merged}. */
  private record Merge(List<Task> before, int index, Task merged, double finishSeconds) {
    List<Task> getPair() {
      return before.subList(index, index + 2);
    }

    List<Task> listTasks() {
      return replaceTasks(before, index, 2, List.of(merged));
    }
  }

  private final WorkerSpeeds workerSpeeds = new WorkerSpeeds();
  private boolean hasMovedSinkTasks;

  /** Forgets the speeds of a catch-up that has ended. */
  public void clearSpeeds() {
    workerSpeeds.clearSpeeds();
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
    for (MeasuredSinkTask measured : sinkTasks) {
      if (measured.remainingRows() > 0 && measured.uncommittedSeconds() <= MAX_DISCARDED_SECONDS) {
        model.isolateHotVnode(measured.sinkTask());
      }
    }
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
    workers.forEach(worker -> workerSpeeds.finishRound(worker.identity()));
    for (PlannedSinkTask changed :
        Sets.symmetricDifference(
            Set.copyOf(next), Set.copyOf(Lists.transform(sinkTasks, MeasuredSinkTask::sinkTask)))) {
      workerSpeeds.recordChange(changed.worker());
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
        WorkerIdentity worker = workers.get(index).identity();
        workerSpeeds.measureWorker(worker, countProcessors(index), sinkTasksByWorker.get(worker));
      }
      double medianSpeed = workerSpeeds.computeMedianSpeed();
      for (int index = 0; index < speeds.length; index++) {
        AvailableWorker worker = workers.get(index);
        List<MeasuredSinkTask> own = sinkTasksByWorker.get(worker.identity());
        boolean isMeasured =
            own.stream()
                .allMatch(
                    sinkTask -> sinkTask.remainingRows() == 0 || sinkTask.rowsPerSecond() > 0);
        boolean sharesProcessors = own.size() >= countProcessors(index);
        speeds[index] = isMeasured ? workerSpeeds.getSpeed(worker.identity(), medianSpeed) : 0;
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
      return isWorthwhile(seconds, best.finishSeconds())
          ? fitConnectionLimit(last, best)
              .filter(step -> isWorthwhile(seconds, step.finishSeconds()))
          : Optional.empty();
    }

    /**
     * Splits a late sink task on both sides of its hot vnode, or on one side if the connections
     * allow no more. The boundaries follow from the backlog alone, because they must not depend on
     * which worker seems faster. The present and the new sink tasks are all timed from the last
     * commit.
     */
    void isolateHotVnode(PlannedSinkTask sinkTask) {
      VnodeRange vnodes = sinkTask.vnodes();
      OptionalInt hotVnode = backlogRows.findHotVnode(vnodes);
      if (hotVnode.isEmpty()) {
        return;
      }
      int hot = hotVnode.getAsInt();
      List<VnodeRange> hotRanges =
          List.of(
              new VnodeRange(hot, hot + 1),
              new VnodeRange(hot, vnodes.end()),
              new VnodeRange(vnodes.start(), hot + 1));
      tasks.stream()
          .filter(task -> task.sinkTask().equals(sinkTask) && task.movable())
          .flatMap(task -> hotRanges.stream().flatMap(range -> splitAround(task, range).stream()))
          .findFirst()
          .ifPresent(this::setTasks);
    }

    /** Returns the tasks with {@code hotRange} as one of them, if the other vnodes gain clearly. */
    private Optional<List<Task>> splitAround(Task late, VnodeRange hotRange) {
      VnodeRange vnodes = late.sinkTask().vnodes();
      double seconds = backlogRows.getSinkTaskLoad(vnodes) / late.speed();
      List<Integer> recipients = listIdlestRecipients();
      if (seconds < MIN_LATENESS * getMeanFinishSeconds()
          || backlogRows.getLoad(vnodes) - backlogRows.getLoad(hotRange) < 1
          || recipients.isEmpty()) {
        return Optional.empty();
      }
      Task hot = createTask(late, hotRange, late.workerIndex());
      List<Task> parts =
          dropEmptyTasks(
              List.of(
                  createTask(
                      late,
                      new VnodeRange(vnodes.start(), hotRange.start()),
                      recipients.getFirst()),
                  hot,
                  createTask(
                      late, new VnodeRange(hotRange.end(), vnodes.end()), recipients.getLast())));
      if (parts.size() - 1 > recipients.size()) {
        return Optional.empty();
      }
      int shard = late.sinkTask().shardIndex();
      List<Task> next = replaceTasks(tasks, tasks.indexOf(late), 1, parts);
      while (exceedsConnectionLimit(next, shard)) {
        Optional<Merge> merge = findCheapestMerge(next, shard, pair -> !pair.contains(hot));
        if (merge.isEmpty()) {
          return Optional.empty();
        }
        next = merge.get().listTasks();
      }
      List<Task> others =
          next.stream().filter(task -> !task.equals(hot) && !tasks.contains(task)).toList();
      return 2 * computeFinishSeconds(List.of(), others) + MIN_ISOLATION_SECONDS < seconds
          ? Optional.of(next)
          : Optional.empty();
    }

    /** Returns the workers for up to two further sink tasks. Both may be the same. */
    private List<Integer> listIdlestRecipients() {
      return streamRecipients()
          .sorted(Comparator.comparingDouble(index -> getFinishSeconds(index, 0, 0)))
          .flatMap(
              index ->
                  Collections.nCopies(
                      Math.min(2, maxSinkTasksPerWorker - sinkTaskCounts[index]), index)
                      .stream())
          .limit(2)
          .toList();
    }

    /**
     * Replaces {@code last} by its parts, and merges the cheapest two adjacent sink tasks if the
     * shard then has too many.
     */
    private Optional<Step> fitConnectionLimit(Task last, Step split) {
      int shard = last.sinkTask().shardIndex();
      List<Task> parts = dropEmptyTasks(split.tasks());
      List<Task> next = replaceTasks(tasks, tasks.indexOf(last), 1, parts);
      if (!exceedsConnectionLimit(next, shard) || parts.size() == 1) {
        return Optional.of(new Step(next, split.finishSeconds()));
      }
      return findCheapestMerge(next, shard, pair -> !pair.equals(parts))
          .filter(merge -> merge.finishSeconds() < getFinishSeconds(last) - MIN_GAIN_SECONDS)
          .map(
              merge ->
                  new Step(
                      merge.listTasks(),
                      computeFinishSeconds(
                          List.of(last, merge.getPair().getFirst(), merge.getPair().getLast()),
                          List.of(
                              split.tasks().getFirst(), split.tasks().getLast(), merge.merged()))));
    }

    private boolean exceedsConnectionLimit(List<Task> next, int shard) {
      return next.stream().filter(task -> task.sinkTask().shardIndex() == shard).count()
          > maxSinkTasksByShard[shard];
    }

    /** Returns the merge of two adjacent tasks of {@code shard} that finishes first. */
    private Optional<Merge> findCheapestMerge(
        List<Task> next, int shard, Predicate<List<Task>> allowsPair) {
      List<Merge> merges = new ArrayList<>();
      for (int index = 0; index + 1 < next.size(); index++) {
        List<Task> pair = next.subList(index, index + 2);
        if (!allowsPair.test(pair)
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
          merges.add(new Merge(next, index, merged, computeFinishSeconds(pair, List.of(merged))));
        }
      }
      return merges.stream()
          .sorted(Comparator.comparingDouble(Merge::finishSeconds))
          .filter(merge -> !joinsHotVnode(merge.merged()))
          .findFirst();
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

  private static List<Task> dropEmptyTasks(List<Task> tasks) {
    return tasks.stream().filter(task -> !task.sinkTask().vnodes().isEmpty()).toList();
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
