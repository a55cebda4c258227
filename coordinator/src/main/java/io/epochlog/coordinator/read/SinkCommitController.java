package io.epochlog.coordinator.read;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.protobuf.ByteString;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.LongPolls;
import io.epochlog.coordinator.term.PhaseReports;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.runtime.BatchSizer;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.CommitStagedTask;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.Empty;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.RpcError;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.TableProgressMessage;
import io.epochlog.rpc.proto.TruncationPoints;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Drives the commits of a coordinated sink, for one term and across moves of its sink tasks.
 *
 * <p>The table's cycle is idle, committing, replicating. The sink tasks stage the next range while
 * one commits. Nothing but the truncation is replicated: a new controller, and one whose commit was
 * refused, reads the table's progress and continues from there. If the table is ahead of the
 * truncation point, the sink tasks only count its rows. The progress is also read between commits
 * after each step of the retention clock, which confirms the table's rows.
 */
final class SinkCommitController {
  private static final Duration STOPPED_RETRY_DELAY = Duration.ofSeconds(2);

  /**
   * A table without retained rows is read too, so that status shows a rollback while it is idle.
   */
  private static final Duration MAX_READ_INTERVAL = Duration.ofSeconds(30);

  /**
   * A sink task that ends sooner after the start of its task says nothing about the size of tasks.
   */
  private static final long MIN_LOST_WORK_MILLIS = 500;

  /** What happens to the table. The sink task of vnode 0 runs these tasks. */
  private sealed interface Step {}

  /** The task returns the table's progress at {@code retentionTimeMillis} or later. */
  private record Reading(CommitTask task, long retentionTimeMillis) implements Step {}

  /** The table is at {@code progress}. */
  private record Idle(TableProgressMessage progress) implements Step {}

  /** The task commits the first range, which ends at {@code end}. */
  private record Committing(CommitTask task, CommitRangePolicy.Position end, long startActiveNanos)
      implements Step {}

  /** A truncation or a rewind is being replicated. */
  private record Replicating() implements Step {}

  /** The table contradicts the log, and is read again after a delay. */
  private record Stopped(long startActiveNanos) implements Step {}

  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final CommandQueue commands;
  private final ClaimRecorder claims;
  private final RetentionController retention;
  private final CommitRangePolicy policy;
  private final LongPolls polls;

  /** At most two consecutive ranges after the truncation point. Only the last may be incomplete. */
  private final Deque<StagePhase> ranges = new ArrayDeque<>();

  /** The first vnodes of the running sink tasks that have finished a stage task. */
  private final BitSet productiveSinkTasks = new BitSet();

  private PhaseId startPhase;
  private Step step;
  private String error = "";
  private long lastReadActiveNanos;
  private int maxTaskVnodeCount = VnodeRange.MAX_VNODE_COUNT;
  private boolean closed;

  /** The timeout that ended sink tasks have reached, until the next range is staged. */
  private long callTimeoutMillis;

  /** The retention clock at the last accepted read, which confirms nothing during a failover. */
  private long checkedTimeMillis;

  /** A range may follow a read at once, so that reads slower than the clock's steps starve none. */
  private boolean isProgressFresh;

  SinkCommitController(
      Term term,
      LogState log,
      SinkState sink,
      PhaseId startPhase,
      CommandQueue commands,
      ClaimRecorder claims,
      RetentionController retention) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.startPhase = startPhase;
    this.commands = commands;
    this.claims = claims;
    this.retention = retention;
    policy = new CommitRangePolicy(term, log, sink);
    polls = new LongPolls(term.getLoop(), term.getOptions().readerPollTimeout());
    step = createReading();
  }

  /**
   * Starts the range and the commit that are due, and answers polls that have timed out. Called on
   * each tick.
   */
  void advanceState() {
    switch (step) {
      case Stopped(long startActiveNanos)
          when term.hasElapsed(startActiveNanos, STOPPED_RETRY_DELAY) ->
          enterStep(createReading());
      case Idle(TableProgressMessage progress)
          when !ranges.isEmpty() && ranges.getFirst().isComplete() ->
          finishRange(progress, ranges.getFirst());
      case Idle _ when ranges.isEmpty() && !sink.isPaused() -> startFirstRange();
      case Committing(_, CommitRangePolicy.Position end, _)
          when ranges.size() == 1 && !sink.isPaused() ->
          policy
              .startRange(end)
              .ifPresent(lastEpoch -> addRange(ranges.getFirst().getEnd(), lastEpoch, false));
      default -> {}
    }
    polls.releaseExpired();
  }

  /**
   * Continues with the sink tasks of the next generation. If one of {@code endedSinkTasks} did not
   * live to finish a task, later tasks are narrower, so that every sink task makes progress.
   */
  void adoptPlan(PhaseId nextStartPhase, Collection<SinkTaskSession> endedSinkTasks) {
    startPhase = nextStartPhase;
    int previousCount = maxTaskVnodeCount;
    for (SinkTaskSession sinkTask : endedSinkTasks) {
      VnodeRange vnodes = sinkTask.getRange();
      if (!productiveSinkTasks.get(vnodes.start())
          && sinkTask.getProgress().getUncommittedMs() >= MIN_LOST_WORK_MILLIS) {
        maxTaskVnodeCount =
            Math.max(
                1,
                Math.min(
                        previousCount,
                        log.getSpec().getVnodeCount()
                            / sink.getReaders().getPlan().getGroupsCount())
                    / BatchSizer.FAILURE_DIVISOR);
      }
      callTimeoutMillis = Math.max(callTimeoutMillis, sinkTask.getProgress().getCallTimeoutMs());
      productiveSinkTasks.clear(vnodes.start());
    }
    ranges.forEach(StagePhase::adoptPlan);
    polls.releaseAll();
  }

  /** See {@link CommitRangePolicy#getCommitShare}. */
  double getCommitShare() {
    return policy.getCommitShare();
  }

  /** Fails the waiting polls, because the sink tasks or the term have ended. */
  void close(RpcException cause) {
    closed = true;
    polls.failAll(cause);
  }

  /**
   * Takes the result of a task on the table, and answers with the sink task's next task.
   *
   * @param sinkTaskRange returns the caller's vnodes, and throws once it is fenced
   */
  CompletableFuture<CommitTask> pollTask(
      PollCommitTaskRequest poll, Supplier<VnodeRange> sinkTaskRange) {
    if (step instanceof Reading(CommitTask task, long timeMillis)
        && task.getTaskId() == poll.getFinishedTaskId()) {
      reviewProgress(poll, timeMillis);
    } else if (step instanceof Committing(CommitTask task, _, long startActiveNanos)
        && task.getTaskId() == poll.getFinishedTaskId()) {
      if (poll.getProgress().equals(task.getCommit().getNext())) {
        policy.recordCommit(term.getActiveNanos() - startActiveNanos);
        truncateLog(ranges.getFirst(), poll.getProgress());
      } else {
        ranges.clear();
        reviewProgress(poll, /* retentionTimeMillis= */ 0);
      }
    }
    return polls
        .answerPoll(
            findTask(sinkTaskRange.get()).isPresent(),
            () ->
                findTask(sinkTaskRange.get())
                    .map(this::addSettings)
                    .orElse(CommitTask.getDefaultInstance()))
        .thenCompose(this::confirmTask);
  }

  ReportResult recordReport(ReportPhaseRequest report) {
    StagePhase range = ranges.peekLast();
    if (range == null || range.isComplete()) {
      return new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE);
    }
    ReportResult result = range.recordReport(report);
    if (result instanceof ReportResult.Accepted
        && report.getStaged().getEnd().getEpochsCount() > 0) {
      productiveSinkTasks.set(report.getActors(0).getVnodes().getStart());
    }
    if (range.isComplete() && !range.isCountOnly()) {
      policy.recordStaging(CommitRangePolicy.Position.sumPoints(range.getEnd()));
      callTimeoutMillis = 0;
      maxTaskVnodeCount = Math.min(2 * maxTaskVnodeCount, VnodeRange.MAX_VNODE_COUNT);
    }
    advanceState();
    return result;
  }

  /** Adds the missing readers and a contradiction between table and log to {@code status}. */
  void describeCommit(SinkStatus.Builder status) {
    if (!ranges.isEmpty() && status.getWaitingForCount() == 0) {
      status.addAllWaitingFor(
          PhaseReports.describeMissingActors(ranges.getFirst().getTracker(), "reader"));
    }
    if (!error.isEmpty()) {
      status.setState("stopped").setLastError(error);
    }
  }

  private Optional<CommitTask> findTask(VnodeRange vnodes) {
    return switch (step) {
      case Reading(CommitTask task, _) when vnodes.start() == 0 -> Optional.of(task);
      case Committing(CommitTask task, _, _) when vnodes.start() == 0 -> Optional.of(task);
      default ->
          sink.getReaders().getPlan().getGroupsList().stream()
              .filter(group -> !ranges.isEmpty() && PhasePlan.getGroupRange(group).equals(vnodes))
              .findFirst()
              .flatMap(group -> ranges.getLast().createTask(group, maxTaskVnodeCount));
    };
  }

  private CommitTask addSettings(CommitTask task) {
    return task.toBuilder()
        .setCallTimeoutMs(callTimeoutMillis)
        .setRetentionMs(
            TableRetention.computeRetention(
                    term.getState().getLogs(), sink.getSpec().getConnector())
                .toMillis())
        .build();
  }

  /** A deposed leader could send a sink task to epochs that its successor has reclaimed. */
  private CompletableFuture<CommitTask> confirmTask(CommitTask task) {
    return task.hasStage() ? term.readLinearizably(() -> task) : completedFuture(task);
  }

  private void startFirstRange() {
    if (!isProgressFresh && isReadDue()) {
      enterStep(createReading());
      return;
    }
    isProgressFresh = false;
    CommitRangePolicy.Position start =
        new CommitRangePolicy.Position(
            sink.getTruncatedEpoch(log.getAllVnodes()),
            sink.getTruncated().getTotalRows(),
            sink.getTruncated().getTotalBytes());
    policy
        .startRange(start)
        .ifPresent(lastEpoch -> addRange(getTruncationPoints(), lastEpoch, false));
  }

  private boolean isReadDue() {
    return checkedTimeMillis < sink.getRetention().getTimeMillis()
        || term.hasElapsed(lastReadActiveNanos, MAX_READ_INTERVAL);
  }

  private void reviewProgress(PollCommitTaskRequest poll, long retentionTimeMillis) {
    TableProgressMessage progress = poll.getProgress();
    ClaimReport claim = ClaimReport.newBuilder().setTableRowCount(progress.getRowCount()).build();
    awaitReplication(
        claims.reviewClaim(new Generation(startPhase.getGeneration()), log.getAllVnodes(), claim),
        verdict -> {
          if (verdict.hasSkipTo()) {
            commitGap(progress, verdict.getSkipTo());
          } else if (verdict.hasAccepted()) {
            if (!poll.getFailoverSuspected() || poll.getHostUnreachable()) {
              // A suspected failover confirms no time, not even provisionally.
              retention.recordConfirmation(
                  log.getAllVnodes(),
                  poll.getFailoverSuspected() ? 0 : retentionTimeMillis,
                  poll.getHostUnreachable());
            }
            checkedTimeMillis = Math.max(checkedTimeMillis, retentionTimeMillis);
            isProgressFresh = true;
            lastReadActiveNanos = term.getActiveNanos();
            resumeAtProgress(progress);
          } else {
            stopCommits(verdict.getStopReason());
          }
        });
  }

  /**
   * Moves the table's progress over an accepted gap by compare-and-set, so that a commit which has
   * been in flight since before the restore fails. The resulting progress is reviewed like any
   * other.
   */
  private void commitGap(TableProgressMessage progress, TruncationPoints end) {
    TableProgressMessage next =
        sink.computeTableProgress(Collections.min(end.getEpochsList()), end);
    enterStep(
        new Reading(createCommitTask(progress, next, List.of()), /* retentionTimeMillis= */ 0));
  }

  /** Requires {@code progress} not to be behind the truncation point. */
  private void resumeAtProgress(TableProgressMessage progress) {
    boolean isAtTruncation = progress.getRowCount() == sink.getCommittedRowCount();
    StagePhase first = ranges.peekFirst();
    if (first == null
        || first.isCountOnly()
        || !first.getStart().equals(getTruncationPoints())
        || !(isAtTruncation || (first.isComplete() && first.computeProgress().equals(progress)))) {
      ranges.clear();
    }
    if (!isAtTruncation && progress.getEpoch() > log.getCommittedEpoch().value()) {
      stopCommits(
          ("the sink is ahead of the log: the table holds epoch %d, but the last committed epoch is"
                  + " %s; restore the table")
              .formatted(progress.getEpoch(), log.getCommittedEpoch()));
      return;
    }
    if (isAtTruncation) {
      error = "";
    } else if (ranges.isEmpty()) {
      addRange(getTruncationPoints(), progress.getEpoch(), true);
    }
    enterStep(new Idle(progress));
    advanceState();
  }

  private void addRange(TruncationPoints start, long lastEpoch, boolean countOnly) {
    checkState(
        ranges.size() < 2 && ranges.stream().allMatch(StagePhase::isComplete),
        "a range up to epoch %s would follow %s others",
        lastEpoch,
        ranges.size());
    PhaseId phase =
        startPhase.toBuilder().setKind(PhaseKind.SINK_COMMIT).setEpoch(lastEpoch).build();
    ranges.add(new StagePhase(drawTaskId(), sink, phase, start, countOnly));
    polls.releaseAll();
  }

  private void finishRange(TableProgressMessage progress, StagePhase range) {
    TableProgressMessage next = range.computeProgress();
    if (next.getRowCount() == progress.getRowCount()) {
      // The range is empty, or the table holds it already.
      truncateLog(range, progress);
    } else if (range.isCountOnly()) {
      stopCommits(
          ("the sink's progress does not match the log: the table holds %d rows up to epoch %d, and"
                  + " the log has %d; restore the table")
              .formatted(progress.getRowCount(), progress.getEpoch(), next.getRowCount()));
    } else {
      enterStep(
          new Committing(
              createCommitTask(progress, next, range.listDescriptions()),
              CommitRangePolicy.Position.sumPoints(range.getEnd()),
              term.getActiveNanos()));
      advanceState();
    }
  }

  private void truncateLog(StagePhase range, TableProgressMessage progress) {
    Truncate.Builder truncate =
        Truncate.newBuilder()
            .setLogId(startPhase.getLogId())
            .setSinkId(startPhase.getSinkId())
            .setGeneration(startPhase.getGeneration())
            .setPoints(range.getEnd())
            .setRetainRows(true);
    awaitReplication(
        commands.submitCommand(Command.newBuilder().setTruncate(truncate)),
        _ -> {
          ranges.removeFirst();
          if (isReadDue()) {
            enterStep(createReading());
          } else {
            resumeAtProgress(progress);
          }
        });
  }

  /**
   * A change of generation may fence the command, so the controller then reads the progress again.
   */
  private <T> void awaitReplication(CompletableFuture<T> result, Consumer<T> onSuccess) {
    enterStep(new Replicating());
    result.whenComplete(
        (value, failure) -> {
          if (closed) {
            return;
          }
          RpcError refusal =
              failure == null ? null : RpcException.convertFailure(failure).getError();
          if (refusal == null
              && startPhase.getGeneration() == sink.getReaders().getGeneration().value()) {
            onSuccess.accept(value);
          } else if (refusal == null || refusal.getCode() == ErrorCode.FENCED) {
            enterStep(createReading());
          } else {
            stopCommits(
                refusal.getCode() == ErrorCode.INVALID_ARGUMENT ? refusal.getMessage() : "");
          }
        });
  }

  private void stopCommits(String message) {
    if (!message.isEmpty() && !message.equals(error)) {
      term.recordEvent(
          "sink %s of job %s: %s"
              .formatted(sink.getSpec().getName(), log.getSpec().getName(), message));
    }
    error = message;
    ranges.clear();
    enterStep(new Stopped(term.getActiveNanos()));
  }

  private TruncationPoints getTruncationPoints() {
    return sink.getTruncationPoints(log.getAllVnodes());
  }

  private CommitTask createCommitTask(
      TableProgressMessage expected, TableProgressMessage next, List<ByteString> descriptions) {
    CommitStagedTask.Builder commit =
        CommitStagedTask.newBuilder()
            .setExpected(expected)
            .setNext(next)
            .addAllDescriptions(descriptions);
    return CommitTask.newBuilder().setTaskId(drawTaskId()).setCommit(commit).build();
  }

  private Step createReading() {
    return new Reading(
        CommitTask.newBuilder()
            .setTaskId(drawTaskId())
            .setReadProgress(Empty.getDefaultInstance())
            .build(),
        sink.getRetention().getTimeMillis());
  }

  private void enterStep(Step next) {
    step = next;
    if (next instanceof Reading || next instanceof Committing) {
      polls.releaseAll();
    }
  }

  /** Random, so that the tasks of different leaders differ. */
  private long drawTaskId() {
    return term.getRandom().nextLong(1, Long.MAX_VALUE);
  }
}
