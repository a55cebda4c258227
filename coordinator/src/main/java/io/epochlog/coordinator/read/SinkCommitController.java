package io.epochlog.coordinator.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.LongPolls;
import io.epochlog.coordinator.term.PhaseReports;
import io.epochlog.coordinator.term.Term;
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
import java.util.Collections;
import java.util.concurrent.CompletableFuture;

/**
 * Drives the commits of a coordinated sink for one reader generation and one term.
 *
 * <p>The cycle is idle, staging, committing, truncating. Nothing but the truncation is replicated:
 * a new controller, and one whose commit was refused, reads the table's progress and continues from
 * there. If the table is ahead of the truncation point, the lanes only count its rows. An idle
 * controller reads the progress after each step of the retention clock, which confirms the table's
 * rows.
 */
final class SinkCommitController {
  private static final int COMMITTER_LANE_INDEX = 0;
  private static final Duration STOPPED_RETRY_DELAY = Duration.ofSeconds(2);

  /**
   * A table without retained rows is read too, so that status shows a rollback while it is idle.
   */
  private static final Duration MAX_READ_INTERVAL = Duration.ofSeconds(30);

  private sealed interface Step {}

  /** The committer reads the table's progress, at {@code retentionTimeMillis} or later. */
  private record Reading(CommitTask task, long retentionTimeMillis) implements Step {}

  /** The table is at {@code progress}, and so is the truncation point. */
  private record Idle(TableProgressMessage progress) implements Step {}

  private record Staging(TableProgressMessage progress, StagePhase phase) implements Step {}

  private record Committing(CommitTask task, StagePhase phase) implements Step {}

  /** A truncation or a rewind is being replicated. */
  private record Replicating() implements Step {}

  /** The table contradicts the log, and is read again after a delay. */
  private record Stopped(long startActiveNanos) implements Step {}

  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final PhaseId startPhase;
  private final CommandQueue commands;
  private final ClaimRecorder claims;
  private final RetentionController retention;
  private final CommitRangePolicy ranges;
  private final LongPolls polls;

  private Step step;
  private String error = "";
  private long lastReadActiveNanos;
  private boolean closed;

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
    this.claims = claims;
    this.retention = retention;
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.startPhase = startPhase;
    this.commands = commands;
    ranges = new CommitRangePolicy(term, log, sink, sink.getReaders().getPlan().getGroupsCount());
    polls = new LongPolls(term.getLoop(), term.getOptions().readerPollTimeout());
    step = createReading();
  }

  /** Starts a range that is due, and answers polls that have timed out. Called on each tick. */
  void advanceState() {
    if (step instanceof Idle(TableProgressMessage progress) && !sink.isPaused()) {
      if (isProgressFresh
          || (retention.isConfirmed(log.getAllVnodes())
              && !term.hasElapsed(lastReadActiveNanos, MAX_READ_INTERVAL))) {
        isProgressFresh = false;
        ranges.startRange().ifPresent(lastEpoch -> startPhase(progress, lastEpoch, false));
      } else {
        enterStep(createReading());
      }
    } else if (step instanceof Stopped(long startActiveNanos)
        && term.hasElapsed(startActiveNanos, STOPPED_RETRY_DELAY)) {
      enterStep(createReading());
    }
    polls.releaseExpired();
  }

  /** Fails the waiting polls, because the generation or the term has ended. */
  void close(RpcException cause) {
    closed = true;
    polls.failAll(cause);
  }

  /** Takes the committer's result, and answers with the lane's task. */
  CompletableFuture<CommitTask> pollTask(PollCommitTaskRequest poll) {
    int laneIndex = poll.getLane().getLaneIndex();
    if (step instanceof Reading(CommitTask task, long timeMillis)
        && task.getTaskId() == poll.getFinishedTaskId()) {
      reviewProgress(poll.getProgress(), timeMillis);
    } else if (step instanceof Committing(CommitTask task, StagePhase phase)
        && task.getTaskId() == poll.getFinishedTaskId()) {
      if (poll.getProgress().equals(task.getCommit().getNext())) {
        ranges.recordCommit();
        truncateLog(phase, poll.getProgress());
      } else {
        reviewProgress(poll.getProgress(), /* retentionTimeMillis= */ 0);
      }
    }
    return polls
        .answerPoll(findTask(laneIndex).getTaskId() != 0, () -> findTask(laneIndex))
        .thenCompose(this::confirmTask);
  }

  ReportResult recordReport(ReportPhaseRequest report) {
    if (!(step instanceof Staging(TableProgressMessage progress, StagePhase phase))) {
      return new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE);
    }
    ReportResult result = phase.recordReport(report);
    if (phase.getTracker().isComplete()) {
      finishPhase(progress, phase);
    }
    return result;
  }

  /** Adds the missing readers and a contradiction between table and log to {@code status}. */
  void describeCommit(SinkStatus.Builder status) {
    if (step instanceof Staging(_, StagePhase phase) && status.getWaitingForCount() == 0) {
      status.addAllWaitingFor(PhaseReports.describeMissingActors(phase.getTracker(), "reader"));
    }
    if (!error.isEmpty()) {
      status.setState("stopped").setLastError(error);
    }
  }

  private CommitTask findTask(int laneIndex) {
    return switch (step) {
      case Staging(_, StagePhase phase) ->
          phase.createTask(sink.getReaders().getPlan().getGroups(laneIndex));
      case Reading(CommitTask task, _) when laneIndex == COMMITTER_LANE_INDEX -> task;
      case Committing(CommitTask task, _) when laneIndex == COMMITTER_LANE_INDEX -> task;
      default -> CommitTask.getDefaultInstance();
    };
  }

  /** A deposed leader could send a lane to epochs that its successor has reclaimed. */
  private CompletableFuture<CommitTask> confirmTask(CommitTask task) {
    return task.hasStage() ? term.readLinearizably(() -> task) : completedFuture(task);
  }

  private void reviewProgress(TableProgressMessage progress, long retentionTimeMillis) {
    enterStep(new Replicating());
    claims
        .reviewClaim(
            log.getAllVnodes(),
            ClaimReport.newBuilder().setTableRowCount(progress.getRowCount()).build())
        .whenComplete(
            (verdict, failure) -> {
              if (closed) {
                return;
              }
              if (failure == null && verdict.hasSkipTo()) {
                commitGap(progress, verdict.getSkipTo());
              } else if (failure == null && verdict.hasAccepted()) {
                retention.recordConfirmation(log.getAllVnodes(), retentionTimeMillis);
                isProgressFresh = true;
                lastReadActiveNanos = term.getActiveNanos();
                resumeAtProgress(progress);
              } else {
                stopCommits(failure == null ? verdict.getStopReason() : "");
              }
            });
  }

  /**
   * Moves the table's progress over an accepted gap by compare-and-set, so that a commit which has
   * been in flight since before the restore fails. The resulting progress is reviewed like any
   * other.
   */
  private void commitGap(TableProgressMessage progress, TruncationPoints end) {
    CommitStagedTask.Builder commit =
        CommitStagedTask.newBuilder()
            .setExpected(progress)
            .setNext(sink.computeTableProgress(Collections.min(end.getEpochsList()), end));
    enterStep(
        new Reading(
            CommitTask.newBuilder().setTaskId(drawTaskId()).setCommit(commit).build(),
            /* retentionTimeMillis= */ 0));
  }

  /** Requires {@code progress} not to be behind the truncation point. */
  private void resumeAtProgress(TableProgressMessage progress) {
    if (progress.getRowCount() == sink.getCommittedRowCount()) {
      error = "";
      enterStep(new Idle(progress));
      advanceState();
    } else if (progress.getEpoch() > log.getCommittedEpoch().value()) {
      stopCommits(
          ("the sink is ahead of the log: the table holds epoch %d, but the last committed epoch is"
                  + " %s; restore the table")
              .formatted(progress.getEpoch(), log.getCommittedEpoch()));
    } else {
      startPhase(progress, progress.getEpoch(), true);
    }
  }

  private void startPhase(TableProgressMessage progress, long lastEpoch, boolean countOnly) {
    PhaseId phase =
        startPhase.toBuilder().setKind(PhaseKind.SINK_COMMIT).setEpoch(lastEpoch).build();
    enterStep(new Staging(progress, new StagePhase(drawTaskId(), sink, phase, countOnly)));
  }

  private void finishPhase(TableProgressMessage progress, StagePhase phase) {
    TableProgressMessage next = phase.computeProgress();
    if (next.getRowCount() == progress.getRowCount()) {
      // The range is empty, or the table holds it already.
      truncateLog(phase, progress);
    } else if (phase.isCountOnly()) {
      stopCommits(
          ("the sink's progress does not match the log: the table holds %d rows up to epoch %d, and"
                  + " the log has %d; restore the table")
              .formatted(progress.getRowCount(), progress.getEpoch(), next.getRowCount()));
    } else {
      CommitStagedTask.Builder commit =
          CommitStagedTask.newBuilder()
              .setExpected(progress)
              .setNext(next)
              .addAllDescriptions(phase.listDescriptions());
      enterStep(
          new Committing(
              CommitTask.newBuilder().setTaskId(drawTaskId()).setCommit(commit).build(), phase));
    }
  }

  private void truncateLog(StagePhase phase, TableProgressMessage progress) {
    enterStep(new Replicating());
    Truncate.Builder truncate =
        Truncate.newBuilder()
            .setLogId(startPhase.getLogId())
            .setSinkId(startPhase.getSinkId())
            .setGeneration(startPhase.getGeneration())
            .setPoints(phase.getEnd())
            .setRetainRows(true);
    commands
        .submitCommand(Command.newBuilder().setTruncate(truncate))
        .whenComplete(
            (_, failure) -> {
              if (closed) {
                return;
              }
              if (failure == null) {
                resumeAtProgress(progress);
                return;
              }
              RpcError refusal = RpcException.convertFailure(failure).getError();
              stopCommits(
                  refusal.getCode() == ErrorCode.INVALID_ARGUMENT ? refusal.getMessage() : "");
            });
  }

  private void stopCommits(String message) {
    if (!message.isEmpty() && !message.equals(error)) {
      term.recordEvent(
          "sink %s of job %s: %s"
              .formatted(sink.getSpec().getName(), log.getSpec().getName(), message));
    }
    error = message;
    enterStep(new Stopped(term.getActiveNanos()));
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
    if (next instanceof Reading || next instanceof Staging || next instanceof Committing) {
      polls.releaseAll();
    }
  }

  /** Random, so that the tasks of different leaders differ. */
  private long drawTaskId() {
    return term.getRandom().nextLong(1, Long.MAX_VALUE);
  }
}
