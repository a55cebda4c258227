package io.epochlog.coordinator.write;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.coordinator.blobs.DiskController;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.CommandResult;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.LongPolls;
import io.epochlog.coordinator.term.PhaseReports;
import io.epochlog.coordinator.term.PollTimeouts;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportPhaseResponse;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Drives the writers of one log. With no generation it starts one; with a generation it issues
 * barriers and commits checkpoints. A failure drops the generation, which aborts its open epochs; a
 * rescale drops it just after a checkpoint. {@link WriterState} lists the transitions.
 *
 * <p>A new leader adopts a generation that has a checkpoint. It opens the next checkpoint at once,
 * and each writer either cuts or repeats its report. See journal/decisions/writer-adoption.md.
 */
public final class WriterController implements WriteProtocol {
  /**
   * The least time between a checkpoint and a barrier that only closes blobs or ends a pause's
   * wait.
   */
  private static final Duration EARLY_BARRIER_INTERVAL = Duration.ofSeconds(2);

  private final Term term;
  private final LogState log;
  private final BlobService blobs;
  private final DiskController disks;
  private final Runnable onCheckpoint;
  private final WriterGroupManager group;
  private final CheckpointPipeline checkpoints;
  private final WriterPolls polls;
  private final WriterFailureDetector failureDetector;
  private final LongPolls reportReplies;
  private WriterState state = new WriterState.Idle();
  private Plan assignedPlan;
  private long rollbackCount;
  private boolean deadlineStarted;

  /**
   * Creates a controller that adopts the generation, or starts one on a later {@link
   * #advanceState}.
   */
  public WriterController(
      Term term,
      LogState log,
      WorkerRegistry workers,
      BlobService blobs,
      CommandQueue backgroundCommands,
      Runnable onCheckpoint) {
    this.term = term;
    this.log = log;
    this.blobs = blobs;
    disks = blobs.getDisks();
    this.onCheckpoint = onCheckpoint;
    assignedPlan = log.getWriters().getPlan();
    group = new WriterGroupManager(term, log, workers);
    checkpoints =
        new CheckpointPipeline(term, log, blobs.getNodes(), backgroundCommands, this::advanceState);
    polls =
        new WriterPolls(
            term,
            log,
            blobs,
            () ->
                term.getOptions()
                    .pollTimeouts()
                    .getWriterTimeout(term.getActorCounts().writerCount()),
            new PollDriver());
    reportReplies = new LongPolls(term.getLoop(), PollTimeouts.SHORT_TIMEOUT);
    failureDetector = new WriterFailureDetector(term, log, workers, blobs);
    if (group.canAdoptWriters()) {
      WriterGeneration adopted = WriterGeneration.adoptGeneration(term, log);
      changeState(new WriterState.Running(adopted));
      polls.setCreditHolders(adopted.getSessions().listSessions());
      issueBarrierWhenDue(adopted);
    }
  }

  @Override
  public void advanceState() {
    if (term.isStopped()) {
      return;
    }
    if (!term.getState().getBlobs().getLossEvidence().isEmpty()) {
      stopWriters();
      return;
    }
    polls.releaseDuePolls();
    reportReplies.releaseExpired();
    group.sampleLoads();
    if (getNanosUntilBarrier() == 0) {
      startDeadline();
    }
    if (state instanceof WriterState.Active active && !(state instanceof WriterState.Committing)) {
      failureDetector
          .detectFailure(active.generation(), group.isWaitingForWorkers(active.generation()))
          .ifPresent(this::abortGeneration);
    }
    if (state instanceof WriterState.Starting(WriterGeneration current) && current.hasStarted()) {
      group.recordStartedWriters();
      changeState(new WriterState.Running(current));
    }
    switch (state) {
      case WriterState.Idle _ when !group.hasAvailableWorker() && blobs.hasDegradedOpenBlob(log) ->
          closeOpenBlobs();
      case WriterState.Idle _ -> startGeneration(PhaseKind.RECOVERY);
      case WriterState.Starting(WriterGeneration current) when group.needsRescale(current) ->
          startGeneration(PhaseKind.RESCALE);
      case WriterState.Running(WriterGeneration current) -> issueBarrierWhenDue(current);
      case WriterState.Collecting(WriterGeneration current)
          when current.areReportsComplete() && blobs.canSaveCheckpoints() ->
          commitCheckpoint(current);
      default -> {}
    }
  }

  /** Between checkpoints a timer issues the barrier, so writers with credit need only answers. */
  @Override
  public void advanceUnlessSteady() {
    if (log.hasInputEnded() || (state instanceof WriterState.Running && !polls.isBackpressured())) {
      polls.releaseExpired();
    } else {
      advanceState();
    }
  }

  @Override
  public void stop() {
    changeState(new WriterState.Stopped());
    polls.failAll();
    reportReplies.failAll();
  }

  @Override
  public List<WriterAssignment> listAssignments(WorkerIdentity worker) {
    return Optional.ofNullable(findGeneration())
        .map(current -> current.getSessions().findWriter(worker))
        .map(WriterSessions.Writer::assignment)
        .stream()
        .toList();
  }

  @Override
  public VnodeRangeMessage getVnodes(WriterId writer) {
    return getWriter(writer).assignment().getVnodes();
  }

  @Override
  public CompletableFuture<PollWriterResponse> pollWriter(PollWriterRequest poll) {
    WriterSession session = getWriter(poll.getWriter()).session();
    WriterGeneration current = requireNonNull(findGeneration());
    PollWriterRequest previous = session.getLastPoll();
    polls.recordPoll(session, poll);
    current.getSessions().countSplits(previous, session.getLastPoll());
    failureDetector.recordPoll(session.getLastPoll());
    boolean isFirstPoll = previous.getPollNumber() < 0;
    return polls.answerPoll(
        session, poll, isFirstPoll || current.getBarrierEpoch() > poll.getBarrierEpoch());
  }

  /**
   * Recovers at once, and blames nobody, if the closed writer belongs to the current generation.
   */
  @Override
  public void recordClosedWriter(WorkerIdentity worker, long generation) {
    if (state instanceof WriterState.Active active
        && !(state instanceof WriterState.Committing)
        && active.generation().getNumber() == generation
        && active.generation().getSessions().findWriter(worker) != null) {
      abortGeneration("the writer on " + worker.getNodeId() + " has closed");
      advanceState();
    }
  }

  @Override
  public ReportResult recordReport(ReportPhaseRequest report) {
    WriterGeneration current = findGeneration();
    if (current == null) {
      return new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE);
    }
    ReportResult result = current.recordReport(report);
    if (result instanceof ReportResult.Accepted) {
      if (!current.tryAdvancePosition(report)) {
        abortGeneration(
            "the segment of %s does not start at the rows and offsets of the last checkpoint"
                .formatted(report.getWorker().getNodeId()));
        advanceState();
        return new ReportResult.Rejected(RejectionReason.WRONG_POSITION);
      }
      if (!(state instanceof WriterState.Collecting) || deadlineStarted) {
        failureDetector.recordReport(report);
      } else if (!current.isResuming()) {
        // After an adoption a tick does this, because the check reads the whole plan.
        startDeadline();
      }
      checkpoints.recordReport(report);
      if (current.findOpenPhase() == null || current.areReportsComplete()) {
        advanceState();
      }
    }
    return result;
  }

  /**
   * Answers a report that {@link #recordReport} has just accepted for the open checkpoint. In a
   * large cluster, the reply waits until that checkpoint has ended.
   */
  @Override
  public CompletableFuture<ReportPhaseResponse> answerAcceptedSegment() {
    return reportReplies.answerPoll(
        !term.getOptions().pollTimeouts().shouldHoldReportReplies(polls.getCreditHolders().size()),
        ReportPhaseResponse::getDefaultInstance);
  }

  @Override
  public boolean isCheckpointOpen() {
    return isBarrierIssued() && getNanosUntilBarrier() < term.getOptions().tickInterval().toNanos();
  }

  private boolean isBarrierIssued() {
    return state instanceof WriterState.Collecting || state instanceof WriterState.Committing;
  }

  @Override
  public boolean isSegmentEnding() {
    if (!isBarrierIssued()) {
      return false;
    }
    long elapsedNanos =
        term.getLoop().getNanoTime() - requireNonNull(findGeneration()).getSegmentEndNanos();
    long tickNanos = term.getOptions().tickInterval().toNanos();
    return elapsedNanos > -tickNanos / 4 && elapsedNanos < tickNanos;
  }

  @Override
  public long getNanosUntilBarrier() {
    if (!isRunning()) {
      return Long.MAX_VALUE;
    }
    return Math.max(
        0,
        isBarrierIssued()
            ? requireNonNull(findGeneration()).getSegmentEndNanos() - term.getLoop().getNanoTime()
            : checkpoints.getNanosUntilDue());
  }

  @Override
  public CheckpointRecord addCompletion(CheckpointRecord checkpoint) {
    return checkpoints.addCompletion(checkpoint);
  }

  @Override
  public Duration getCheckpointInterval() {
    return Duration.ofMillis(log.getSpec().getCheckpointIntervalMs());
  }

  @Override
  public String getStateName() {
    if (isRunning()) {
      return "running";
    }
    return log.getWriters().getGeneration().value() <= 1 && log.getCommittedEpoch().value() == 0
        ? "starting"
        : "recovering";
  }

  /** Returns whether the writers of a generation have all started. */
  private boolean isRunning() {
    return state instanceof WriterState.Running || isBarrierIssued();
  }

  @Override
  public void describeWriters(JobStatus.Builder status) {
    status.setRollbackCount(rollbackCount).setPausePending(isPausePending());
    if (state instanceof WriterState.Active active) {
      status.addAllWaitingFor(
          PhaseReports.describeMissingActors(active.generation().findOpenPhase(), "writer"));
      polls.getCreditHolders().forEach(session -> session.describeWriter(status));
    }
  }

  /**
   * A checkpoint's deadline counts from its segment, and not from its announcement. After an
   * adoption, it counts from the time at which the workers have found this leader.
   */
  private void startDeadline() {
    if (!deadlineStarted
        && state instanceof WriterState.Collecting(WriterGeneration current)
        && (current.areReportsComplete() || !group.isWaitingForWorkers(current))) {
      deadlineStarted = true;
      failureDetector.recordBarrier(
          current.isResuming() ? term.getLoop().getNanoTime() : current.getSegmentEndNanos());
      current.getOpenCheckpoint().getReports().forEach(failureDetector::recordReport);
    }
  }

  private void changeState(WriterState next) {
    checkState(
        state.canChangeTo(next),
        "job %s cannot change from %s to %s",
        log.getSpec().getName(),
        state,
        next);
    state = next;
    checkpoints.cancelBarrierTimer();
  }

  private @Nullable WriterGeneration findGeneration() {
    return state instanceof WriterState.Active active ? active.generation() : null;
  }

  private WriterSessions.Writer getWriter(WriterId id) {
    WriterGeneration current = findGeneration();
    WriterSessions.Writer writer =
        current != null && current.getNumber() == id.getGeneration()
            ? current.getSessions().findWriter(id.getWorker())
            : null;
    if (writer == null) {
      throw Term.createStaleCallerError(id.getGeneration(), log.getWriters().getGeneration());
    }
    return writer;
  }

  private void abortGeneration(String cause) {
    term.recordEvent(
        "job "
            + log.getSpec().getName()
            + ": recovering from epoch "
            + log.getCommittedEpoch()
            + ": "
            + cause);
    rollbackCount += state instanceof WriterState.Active ? 1 : 0;
    checkpoints.recordAbort();
    dropGeneration();
  }

  /** No checkpoint may complete during a loss of metadata, and no worker is to blame for that. */
  private void stopWriters() {
    if (state instanceof WriterState.Active && !(state instanceof WriterState.Committing)) {
      checkpoints.recordAbort();
      dropGeneration();
      invalidateAssignments();
    }
  }

  private void dropGeneration() {
    changeState(new WriterState.Idle());
    polls.setCreditHolders(List.of());
    polls.releaseAll();
    reportReplies.releaseAll();
  }

  private void startGeneration(PhaseKind kind) {
    if (!group.canPlanWriters()) {
      return;
    }
    if (state instanceof WriterState.Active) {
      dropGeneration();
    }
    Plan plan = group.planWriters();
    long number = log.getWriters().getGeneration().value() + 1;
    changeState(new WriterState.Planned());
    awaitCommand(
        group.submitGeneration(plan),
        () -> {
          if (log.getWriters().getGeneration().value() != number) {
            abortGeneration("a change of the job replaced the generation");
            return;
          }
          WriterGeneration started = WriterGeneration.startGeneration(term, log, kind);
          changeState(new WriterState.Starting(started));
          polls.setCreditHolders(started.getSessions().listSessions());
          invalidateAssignments();
          term.recordEvent(
              "job "
                  + log.getSpec().getName()
                  + ": generation "
                  + number
                  + " has "
                  + plan.getParallelism()
                  + " writers on "
                  + plan.getGroupsCount()
                  + " workers");
        });
  }

  /** Without a worker, a generation that never runs closes the blobs of its predecessor. */
  private void closeOpenBlobs() {
    changeState(new WriterState.Planned());
    awaitCommand(group.submitGeneration(log.getWriters().getPlan()), this::dropGeneration);
  }

  /** An adoption, a rescale and the end of the input do not wait for the rest of the interval. */
  private void issueBarrierWhenDue(WriterGeneration current) {
    if (checkpoints.tryOpenCheckpoint(
        current,
        () ->
            current.isResuming()
                || current.needsFinalBarrier()
                || group.needsRescale(current)
                || needsEarlyBarrier(current))) {
      deadlineStarted = false;
      changeState(new WriterState.Collecting(current));
      polls.releaseAll();
    }
  }

  /**
   * Only a segment closes a blob, and only a closed blob is repaired or moved. A pause waits for
   * one.
   */
  private boolean needsEarlyBarrier(WriterGeneration current) {
    return term.getLoop().getNanoTime() - current.getSegmentEndNanos()
            > EARLY_BARRIER_INTERVAL.toNanos()
        && (blobs.hasDegradedOpenBlob(log) || isPausePending());
  }

  private boolean isPausePending() {
    return log.isPaused() && polls.hasOutstandingBytes();
  }

  private void commitCheckpoint(WriterGeneration current) {
    changeState(new WriterState.Committing(current));
    awaitCommand(
        checkpoints.commitCheckpoint(current.getOpenCheckpoint()),
        () -> completeCheckpoint(current));
  }

  private void completeCheckpoint(WriterGeneration current) {
    checkpoints.recordCommit(current.getBarrierEpoch());
    current.closeCheckpoint(polls);
    changeState(new WriterState.Running(current));
    onCheckpoint.run();
    reportReplies.releaseAll();
    if (log.hasInputEnded()) {
      term.recordEvent(
          "job "
              + log.getSpec().getName()
              + ": the input ended in epoch "
              + log.getCommittedEpoch());
      dropGeneration();
      invalidateAssignments();
    } else if (group.needsRescale(current)) {
      startGeneration(PhaseKind.RESCALE);
    }
  }

  /** Concerns only the workers of the last assigned plan and of the current one. */
  private void invalidateAssignments() {
    Plan previous = assignedPlan;
    assignedPlan = log.getWriters().getPlan();
    term.invalidateAssignments(
        Stream.of(previous, assignedPlan)
            .flatMap(plan -> plan.getGroupsList().stream())
            .map(actors -> actors.getWorker().getNodeId())
            .toList());
  }

  private void awaitCommand(CompletableFuture<CommandResult> result, Runnable onApplied) {

    result.whenComplete(
        (_, failure) -> {
          if (state instanceof WriterState.Stopped || log.isDropped()) {
            return;
          }

          if (failure == null) {
            onApplied.run();
            advanceState();
          } else {
            abortGeneration(RpcException.convertFailure(failure).getError().getMessage());
            invalidateAssignments();
          }
        });
  }

  private final class PollDriver implements WriterPolls.Driver {
    @Override
    public WriterSession getSession(WriterId writer) {
      return getWriter(writer).session();
    }

    @Override
    public long getAvailableBytes() {
      return log.isPaused()
          ? 0
          : Math.min(
              log.getSpec().getBacklogCapBytes() - log.getBacklogBytes(),
              disks.getAvailableBytes(log));
    }

    @Override
    public void completeResponse(WriterSession session, PollWriterResponse.Builder response) {
      WriterGeneration current = requireNonNull(findGeneration());
      long barrierDelayNanos = current.getSegmentEndNanos() - term.getLoop().getNanoTime();
      response
          .setBarrierEpoch(current.getBarrierEpoch())
          .setNeedsReport(current.needsReport(getWriter(session.getId())))
          .setBarrierDelayUs(Math.max(0, Math.ceilDiv(barrierDelayNanos, 1_000)))
          .setNextBarrierInMs(
              Math.max(0, TimeUnit.NANOSECONDS.toMillis(checkpoints.getNanosUntilDue())))
          .setRowsPerSecond(
              log.getSpec().getSource().getRowsPerSecond()
                  * current.getSessions().getSourceShare(session));
    }
  }
}
