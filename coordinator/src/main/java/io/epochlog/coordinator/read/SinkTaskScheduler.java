package io.epochlog.coordinator.read;

import com.google.common.collect.Lists;
import io.epochlog.coordinator.plan.AvailableWorker;
import io.epochlog.coordinator.plan.CatchUpBalancer;
import io.epochlog.coordinator.plan.ConnectionLimit;
import io.epochlog.coordinator.plan.ConnectionShares;
import io.epochlog.coordinator.plan.PlannedSinkTask;
import io.epochlog.coordinator.plan.SinkTaskLimit;
import io.epochlog.coordinator.plan.SinkTaskMemoryShares;
import io.epochlog.coordinator.plan.SinkTaskPlanner;
import io.epochlog.coordinator.plan.VnodeLoads;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.SinkSpec;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Decides when the sink tasks of one sink change, and how. A sink task that a change does not name
 * keeps running.
 *
 * <ol>
 *   <li>All sink tasks are planned when there are none, or when they exceed their memory or differ
 *       from their {@link ConnectionLimit}.
 *   <li>A change of the parallelism replaces those of the shards that get more or fewer.
 *   <li>A sink task whose worker is gone, or that has failed, moves at once.
 *   <li>During a catch-up, {@link CatchUpBalancer} moves vnodes away from the last sink tasks.
 *   <li>While no sink task would lose much work, all are planned again if that is clearly better:
 *       at once for many more sink tasks, and otherwise only while the sink is down or paused, and
 *       single sink tasks move to workers that have joined.
 * </ol>
 */
final class SinkTaskScheduler {
  private static final long MIN_REVIEW_INTERVAL_MILLIS = 450;

  /**
   * A plan and a generation cost the leader time for each sink task. A review that makes neither is
   * repeated sooner.
   */
  private static final long REVIEW_MILLIS_PER_SINK_TASK = 5;

  /** A review reads every vnode, and a busy leader is late with assignments and barriers. */
  private static final int VNODES_PER_REVIEW_MILLI = 20;

  /** Each review renews the sink's demand for memory, which expires after 2 s. */
  private static final long MAX_REVIEW_INTERVAL_MILLIS = 1500;

  /** Outlasts a burst of rows or of submissions, and the first reports that a new leader gets. */
  private static final Duration REPLAN_DELAY = Duration.ofSeconds(3);

  private static final Duration REPLAN_DELAY_AFTER_CHANGE = Duration.ofSeconds(30);

  /**
   * The part of the heaviest divisible sink task's load below which a new plan is clearly better.
   */
  private static final double MAX_LOAD_AFTER_REPLAN = 0.75;

  /** The same for the load of all sink tasks, which falls if they share fewer blocks. */
  private static final double MAX_TOTAL_LOAD_AFTER_REPLAN = 0.9;

  /**
   * The age at which a sink task may be balanced. It doubles with each move of its vnodes, which
   * may have been in vain.
   */
  private static final Duration MIN_SINK_TASK_AGE = Duration.ofMillis(1500);

  private static final int MAX_AGE_DOUBLINGS = 8;

  /** Plans are for the backlog and this many further epochs. */
  private static final double PLANNED_EPOCH_COUNT = 60;

  /** The part of the mean load that every vnode is assumed to have, since load moves. */
  private static final double BASE_LOAD_FRACTION = 0.02;

  /**
   * Sink tasks with fewer planned bytes than this count as equal, since they would all finish at
   * once.
   */
  private static final double MIN_UNEVEN_LOAD_BYTES = 64 << 10;

  /** A plan for the next generation. */
  record Change(Plan.Builder plan, PhaseKind kind) {}

  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final SinkTaskLimit sinkTaskLimit;
  private final ConnectionLimit connectionLimit;
  private final ReadBudgetScheduler readBudget;
  private final CatchUpBalancer balancer = new CatchUpBalancer();
  private final BacklogLayout layout;
  private final byte[] moveCounts;
  private Plan writers = Plan.getDefaultInstance();
  private List<AvailableWorker> workers = List.of();
  private long workersChangedActiveNanos;
  private boolean needsSpread;

  /** The part of the sink tasks' time that was not spent in the sink during the last catch-up. */
  private double readShare = 0.7;

  private long lastReviewActiveNanos;
  private long reviewIntervalMillis;
  private long replanActiveNanos = REPLAN_DELAY.toNanos();

  SinkTaskScheduler(
      Term term,
      LogState log,
      SinkState sink,
      SinkTaskMemoryShares memory,
      ConnectionShares connections,
      ReadBudgetScheduler readBudget) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.readBudget = readBudget;
    layout = new BacklogLayout(log);
    sinkTaskLimit = new SinkTaskLimit(memory, sink.getId().toString());
    connectionLimit = new ConnectionLimit(connections, sink.getId().toString());
    moveCounts = new byte[log.getSpec().getVnodeCount()];
  }

  void recordReport(int shardIndex, ReportSinkTaskRequest report) {
    sinkTaskLimit.recordSinkTaskBytes(report.getMinMemoryBytes());
    connectionLimit.recordQuota(shardIndex, report);
  }

  /** Records that the admitted ones of {@code sessions} hold connections, unless they are idle. */
  void recordConnections(List<SinkTaskSession> sessions) {
    int[] countsByShard = new int[sink.getSpec().getShardCount()];
    for (SinkTaskSession session : sessions) {
      if (session.isAdmitted() && !session.isPauseConfirmed()) {
        countsByShard[session.getSinkTask().shardIndex()]++;
      }
    }
    connectionLimit.recordConnections(countsByShard, term.getActiveNanos());
  }

  /** See {@link ConnectionLimit#mayAddConnection}. */
  boolean mayAddConnection(List<SinkTaskSession> sessions, int shardIndex) {
    recordConnections(sessions);
    return connectionLimit.mayAddConnection(shardIndex, term.getActiveNanos());
  }

  /** See {@link ConnectionLimit#getConnectionShare}. */
  double getConnectionShare() {
    return connectionLimit.getConnectionShare();
  }

  /**
   * Returns the change that is due, if one is. Called on each tick.
   *
   * @param available at least one worker
   * @param commitShare the part of its time that the first sink task of a coordinated sink spends
   *     on commits
   */
  Optional<Change> proposeChange(
      List<SinkTaskSession> sessions,
      List<AvailableWorker> available,
      int parallelism,
      double commitShare) {
    boolean workersChanged = !available.equals(workers);
    if (workersChanged) {
      // A new leader leaves the sink tasks alone, unless a worker has none. So does a departure.
      needsSpread |=
          !Set.copyOf(workers).containsAll(available)
              && (sessions.stream()
                          .map(session -> session.getSinkTask().worker())
                          .distinct()
                          .count()
                      < available.size()
                  || term.hasElapsed(0, term.getOptions().workerTimeout()));
      workers = available;
      workersChangedActiveNanos = term.getActiveNanos();
    }
    boolean needsPlan = sessions.isEmpty();
    int formerParallelism = sink.getReaders().getPlan().getParallelism();
    if (!workersChanged
        && !needsPlan
        && formerParallelism == parallelism
        && sessions.stream().noneMatch(SinkTaskSession::hasFailed)
        && !term.hasElapsed(lastReviewActiveNanos, Duration.ofMillis(reviewIntervalMillis))) {
      return Optional.empty();
    }
    lastReviewActiveNanos = term.getActiveNanos();
    reviewIntervalMillis =
        Math.clamp(
            Math.max(
                REVIEW_MILLIS_PER_SINK_TASK * term.getActorCounts().sinkTaskCount(),
                moveCounts.length / VNODES_PER_REVIEW_MILLI),
            MIN_REVIEW_INTERVAL_MILLIS,
            MAX_REVIEW_INTERVAL_MILLIS);
    writers = layout.findWriters(sink.getTruncatedEpoch(log.getAllVnodes()));
    SinkTaskPlanner planner =
        new SinkTaskPlanner(
            workers, log.getSpec().getVnodeCount(), sink.getId().toString(), parallelism);
    sinkTaskLimit.updateLimit(planner, sink.getSpec(), sessions.size(), term.getActiveNanos());
    SinkSpec fullSpec = BucketTracker.limitSinkTasks(sinkTaskLimit.applyLimit(sink.getSpec()));
    needsPlan |=
        connectionLimit.updateLimit(
            listTaskLoads(sessions),
            fullSpec.getShardCount(),
            Math.ceilDiv(planner.countSinkTasks(fullSpec), fullSpec.getShardCount()),
            term.getActiveNanos());
    recordConnections(sessions);
    SinkSpec spec = connectionLimit.applyLimit(fullSpec);
    List<PlannedSinkTask> sinkTasks = Lists.transform(sessions, SinkTaskSession::getSinkTask);
    Set<WorkerIdentity> identities =
        workers.stream().map(AvailableWorker::identity).collect(Collectors.toSet());
    Set<PlannedSinkTask> lost =
        selectSinkTasks(
            sessions,
            session -> session.hasFailed() || !identities.contains(session.getSinkTask().worker()));
    List<PlannedSinkTask> next;
    if (needsPlan
        || sinkTaskLimit.needsReplan(term.getActiveNanos())
        || (formerParallelism != parallelism && !lost.isEmpty())) {
      next = planner.planSinkTasks(spec, estimateLoads(commitShare));
      needsSpread = false;
    } else if (formerParallelism != parallelism) {
      next =
          planner.rescaleSinkTasks(sinkTasks, formerParallelism, spec, estimateLoads(commitShare));
    } else if (!lost.isEmpty()) {
      next = planner.reassignSinkTasks(sinkTasks, lost::contains, estimateLoads(commitShare));
    } else {
      next =
          balanceCatchUp(sessions, planner, spec)
              .orElseGet(() -> improvePlan(sessions, planner, spec, commitShare));
    }
    PhaseKind kind = sessions.isEmpty() || !lost.isEmpty() ? PhaseKind.RECOVERY : PhaseKind.RESCALE;
    return next.equals(sinkTasks) && formerParallelism == parallelism
        ? Optional.empty()
        : Optional.of(new Change(planner.createPlan(spec, next), kind));
  }

  /**
   * Under a job's read ceiling, a sink task's speed is only its turn in the queue, and a move would
   * waste reads.
   */
  private Optional<List<PlannedSinkTask>> balanceCatchUp(
      List<SinkTaskSession> sessions, SinkTaskPlanner planner, SinkSpec spec) {
    if (sessions.stream().allMatch(SinkTaskSession::hasCaughtUp)) {
      Arrays.fill(moveCounts, (byte) 0);
      balancer.clearSpeeds();
    }
    if (sessions.stream().noneMatch(SinkTaskSession::isCatchingUp) || readBudget.isAtCeiling()) {
      return Optional.empty();
    }
    readShare =
        1
            - sessions.stream()
                .filter(SinkTaskSession::isCatchingUp)
                .mapToDouble(session -> session.getProgress().getSinkTimeShare())
                .average()
                .orElseThrow();
    VnodeLoads backlogRows =
        new VnodeLoads(
            moveCounts.length,
            vnode ->
                1.0 / (moveCounts.length + 1)
                    + (log.getSaved().getSequence(vnode) - sink.getTruncated().getSequence(vnode)),
            this::estimateShare,
            writers,
            readShare);
    List<PlannedSinkTask> next =
        balancer.balanceSinkTasks(
            sessions.stream().map(this::measureSinkTask).toList(),
            workers,
            backlogRows,
            planner.countMaxSinkTasks(spec),
            sinkTaskLimit.getMaxSinkTasksPerWorker());
    List<VnodeRange> moved =
        next.stream()
            .filter(sinkTask -> sinkTask.generation() == 0)
            .map(PlannedSinkTask::vnodes)
            .toList();
    for (VnodeRange vnodes : moved) {
      Arrays.fill(
          moveCounts,
          vnodes.start(),
          vnodes.end(),
          (byte) Math.min(MAX_AGE_DOUBLINGS, moveCounts[vnodes.start()] + 1));
      needsSpread = false;
      delayReplan(REPLAN_DELAY_AFTER_CHANGE);
    }
    if (moved.isEmpty()
        && (needsSpread || planner.isClearlyWider(sessions.size(), planner.countSinkTasks(spec)))) {
      return Optional.empty();
    }
    reviewIntervalMillis = moved.isEmpty() ? MIN_REVIEW_INTERVAL_MILLIS : reviewIntervalMillis;
    return Optional.of(next);
  }

  private CatchUpBalancer.MeasuredSinkTask measureSinkTask(SinkTaskSession session) {
    VnodeRange vnodes = session.getRange();
    long savedRows = log.getSaved().getSequences(vnodes).stream().mapToLong(Long::longValue).sum();
    boolean isRunning = session.getState() == SinkTaskState.SINK_TASK_RUNNING;
    return new CatchUpBalancer.MeasuredSinkTask(
        session.getSinkTask(),
        session.hasCaughtUp()
            ? 0
            : (double) Math.max(1, savedRows - session.getProgress().getPassedRows()),
        isRunning ? session.getProgress().getRowsPerSecond() : 0,
        session.getProgress().getUncommittedMs() / 1000.0,
        session.hasCaughtUp()
            || (isRunning
                && session.isOlderThan(
                    MIN_SINK_TASK_AGE.multipliedBy(1L << moveCounts[vnodes.start()]))));
  }

  private List<PlannedSinkTask> improvePlan(
      List<SinkTaskSession> sessions, SinkTaskPlanner planner, SinkSpec spec, double commitShare) {
    List<PlannedSinkTask> sinkTasks = Lists.transform(sessions, SinkTaskSession::getSinkTask);
    if (!mayReplan(sessions, planner, spec)) {
      return sinkTasks;
    }
    VnodeLoads loads = estimateLoads(commitShare);
    Set<PlannedSinkTask> movable = selectSinkTasks(sessions, SinkTaskSession::isCheapToRestart);
    List<PlannedSinkTask> fresh = planner.planSinkTasks(spec, loads);
    boolean isMoreEven =
        findMaxLoad(fresh, loads) < MAX_LOAD_AFTER_REPLAN * findMaxLoad(sinkTasks, loads);
    boolean helpsNow =
        planner.isClearlyWider(sinkTasks.size(), fresh.size())
            || (isMoreEven && sink.getSpec().getCoordinated());
    boolean helpsCatchUp =
        isMoreEven
            || sumLoads(fresh, loads) < MAX_TOTAL_LOAD_AFTER_REPLAN * sumLoads(sinkTasks, loads);
    if (!helpsNow && !helpsCatchUp) {
      delayReplan(REPLAN_DELAY);
    } else if (term.getActiveNanos() >= replanActiveNanos
        && movable.size() == sinkTasks.size()
        && (helpsNow || sessions.stream().allMatch(SinkTaskSession::isWaitingForSink))) {
      delayReplan(REPLAN_DELAY_AFTER_CHANGE);
      needsSpread = false;
      return fresh;
    }
    if (!needsSpread
        || !term.hasElapsed(workersChangedActiveNanos, term.getOptions().rebalanceDelay())) {
      return sinkTasks;
    }
    needsSpread = movable.size() < sinkTasks.size();
    // The backlogs of the others shrink meanwhile, so they would move the same sink tasks
    // repeatedly.
    return planner.spreadSinkTasks(
        sinkTasks,
        movable::contains,
        needsSpread
            ? new VnodeLoads(
                moveCounts.length, this::estimateShare, this::estimateShare, writers, readShare)
            : loads);
  }

  /** A trial plan reads every vnode, so it is computed only if it could be applied now. */
  private boolean mayReplan(
      List<SinkTaskSession> sessions, SinkTaskPlanner planner, SinkSpec spec) {
    if (needsSpread) {
      return true;
    }
    return term.getActiveNanos() >= replanActiveNanos
        && (spec.getCoordinated()
            || planner.isClearlyWider(sessions.size(), planner.countSinkTasks(spec))
            || sessions.stream().allMatch(SinkTaskSession::isWaitingForSink));
  }

  /** Omits the idle sink tasks of a sink that has all rows, which need no connection. */
  private List<ConnectionLimit.TaskLoad> listTaskLoads(List<SinkTaskSession> sessions) {
    return sessions.stream()
        .filter(session -> sink.isPaused() || session.getState() != SinkTaskState.SINK_TASK_PAUSED)
        .map(
            session ->
                new ConnectionLimit.TaskLoad(
                    session.getSinkTask().shardIndex(), session.getUtilization()))
        .toList();
  }

  private void delayReplan(Duration delay) {
    replanActiveNanos = Math.max(replanActiveNanos, term.getActiveNanos() + delay.toNanos());
  }

  /**
   * Commits count as load of the first vnode, so that its sink task stages less and the others
   * stage meanwhile.
   */
  private VnodeLoads estimateLoads(double commitShare) {
    double futureShare =
        Math.min(1, PLANNED_EPOCH_COUNT / Math.max(1, log.getCommittedEpoch().value()));
    double totalBytes = futureShare * log.getSaved().getTotalBytes() + log.getBacklogBytes(sink);
    double baseBytes = 1 + BASE_LOAD_FRACTION * totalBytes / moveCounts.length;
    double commitBytes =
        commitShare * totalBytes / Math.max(1, sink.getReaders().getPlan().getGroupsCount());
    return new VnodeLoads(
        moveCounts.length,
        vnode ->
            baseBytes
                + (vnode == 0 ? commitBytes : 0)
                + (1 + futureShare) * log.getSaved().getStoredBytes(vnode)
                - sink.getTruncated().getStoredBytes(vnode),
        this::estimateShare,
        writers,
        readShare);
  }

  private double estimateShare(int vnode) {
    return 1
        + BASE_LOAD_FRACTION * log.getSaved().getTotalBytes() / moveCounts.length
        + log.getSaved().getStoredBytes(vnode);
  }

  private static double findMaxLoad(List<PlannedSinkTask> sinkTasks, VnodeLoads loads) {
    return sinkTasks.stream()
        .map(PlannedSinkTask::vnodes)
        .filter(vnodes -> vnodes.getSize() > 1)
        .mapToDouble(loads::getSinkTaskLoad)
        .reduce(MIN_UNEVEN_LOAD_BYTES, Math::max);
  }

  private static double sumLoads(List<PlannedSinkTask> sinkTasks, VnodeLoads loads) {
    return MIN_UNEVEN_LOAD_BYTES
        + sinkTasks.stream().map(PlannedSinkTask::vnodes).mapToDouble(loads::getSinkTaskLoad).sum();
  }

  private static Set<PlannedSinkTask> selectSinkTasks(
      List<SinkTaskSession> sessions, Predicate<SinkTaskSession> filter) {
    return sessions.stream()
        .filter(filter)
        .map(SinkTaskSession::getSinkTask)
        .collect(Collectors.toSet());
  }
}
