package io.epochlog.coordinator.write;

import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.coordinator.blobs.DiskController;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.PhaseReports;
import io.epochlog.coordinator.term.StageTimes;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.coordinator.write.checkpoint.Barrier;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CheckpointRecord;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.VnodeRangeMessage;
import io.epochlog.rpc.proto.WorkerIdentity;
import io.epochlog.rpc.proto.WriterAssignment;
import io.epochlog.rpc.proto.WriterId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Drives the writer groups of one log. It issues barriers, commits epochs, and replaces groups: a
 * failed one at once, which drops its rows since the last checkpoint, and one that moves just after
 * a checkpoint. The other groups go on. One command is in flight at a time. See
 * journal/decisions/writer-groups.md.
 *
 * <p>A new leader adopts the groups that have a checkpoint. It opens the next checkpoint at once,
 * and any later one that they have heard of. Each either ends its segments or repeats its reports.
 * See journal/decisions/writer-adoption.md.
 */
public final class WriterController implements WriteProtocol {
  /**
   * The least time between a checkpoint and a barrier that only closes blobs or ends a pause's
   * wait.
   */
  private static final Duration EARLY_BARRIER_INTERVAL = Duration.ofSeconds(2);

  private final Term term;
  private final LogState log;
  private final WorkerRegistry workers;
  private final BlobService blobs;
  private final DiskController disks;
  private final Runnable onCheckpoint;
  private final WriterGroups groups;
  private final GroupPlacement placement;
  private final EpochCommitter committer;
  private final WriterPolls polls;
  private final WriterFailureDetector failureDetector;
  private long rollbackCount;
  private boolean isCommandPending;
  private boolean stopped;

  /**
   * Creates a controller that adopts the groups, or starts some on a later {@link #advanceState}.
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
    this.workers = workers;
    this.blobs = blobs;
    disks = blobs.getDisks();
    this.onCheckpoint = onCheckpoint;
    groups = new WriterGroups(term, log);
    placement = new GroupPlacement(term, log, groups, workers);
    committer =
        new EpochCommitter(
            term,
            log,
            groups,
            blobs.getNodes(),
            backgroundCommands,
            this::recordBarrier,
            this::advanceState);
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
    failureDetector = new WriterFailureDetector(term, log, groups, workers, blobs);
    if (term.getState().getFeatureLevel().canRunJobs() && placement.coversSplitsAndColumns()) {
      log.getHistory().findLastRecord().ifPresent(last -> groups.adoptGroups(last.getGeneration()));
    }
    if (groups.hasLiveGroup()) {
      failureDetector.recordNewPlan();
      polls.setCreditHolders(groups.listSessions());
      committer.issueInheritedBarriers();
    }
  }

  @Override
  public void advanceState() {
    if (stopped || term.isStopped()) {
      return;
    }
    if (!term.getState().getBlobs().getLossEvidence().isEmpty()) {
      stopWriters();
      return;
    }
    polls.releaseDuePolls();
    if (isCommandPending) {
      return;
    }
    if (groups.hasLiveGroup()) {
      failureDetector.detectFailure(committer.areReportsComplete()).ifPresent(this::failGroups);
    }
    if (groups.needsReplacement()) {
      replaceFencedGroups();
    } else if (!groups.isRunning()) {
      rescaleIfNeeded();
    } else {
      announceBarriers(() -> committer.issueBarriers(this::needsEarlyBarrier));
      if (blobs.canSaveCheckpoints()) {
        commitEpoch(committer.collectEpoch());
      }
    }
  }

  /** Until a barrier is due, writers with credit need only answers. */
  @Override
  public void advanceUnlessSteady() {
    if (log.hasInputEnded()
        || (isSteady() && getNanosUntilBarrier() > 0 && !polls.isBackpressured())) {
      polls.releaseExpired();
    } else {
      advanceState();
    }
  }

  @Override
  public void stop() {
    stopped = true;
    groups.fenceGroups(groups.listGroups());
    committer.cancelTimer();
    polls.failAll();
  }

  @Override
  public List<WriterAssignment> listAssignments(WorkerIdentity worker) {
    return groups.listGroups(worker.getNodeId()).stream()
        .filter(group -> !group.isFenced() && group.getWorker().equals(worker))
        .map(WriterGroup::getAssignment)
        .toList();
  }

  @Override
  public VnodeRangeMessage getVnodes(WriterId writer) {
    return getGroup(writer).getAssignment().getVnodes();
  }

  @Override
  public CompletableFuture<PollWriterResponse> pollWriter(PollWriterRequest poll) {
    WriterGroup group = getGroup(poll.getWriter());
    WriterSession session = group.getSession();
    term.getStageTimes()
        .recordReport(
            StageTimes.Owner.ofJob(poll.getWriter().getLogId()),
            poll.getWriter().getWorker().getNodeId(),
            poll.getStagesList());
    PollWriterRequest previous = session.getLastPoll();
    polls.recordPoll(session, poll);
    groups.countSplits(previous, session.getLastPoll());
    failureDetector.recordPoll(group);
    inheritBarriers(group, poll.getBarrierEpoch());
    boolean isFirstPoll = previous.getPollNumber() < 0;
    return polls.answerPoll(
        session,
        poll,
        () ->
            isFirstPoll
                || group.isFenced()
                || group.limitBarrier(committer.getBarrierEpoch()) > poll.getBarrierEpoch());
  }

  /** Replaces the closed group at once, and blames nobody. */
  @Override
  public void recordClosedWriter(WorkerIdentity worker, long generation) {
    WriterGroup group = groups.findGroup(worker, generation);
    if (group != null) {
      group.recordFailure("the writer on " + worker.getNodeId() + " has closed");
      advanceState();
    }
  }

  @Override
  public ReportResult recordReport(ReportPhaseRequest report) {
    WriterGroup group =
        groups.findOwner(
            report.getActorsCount() == 0 ? 0 : report.getActors(0).getVnodes().getStart());
    if (group == null) {
      return new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE);
    }
    boolean hadStarted = group.hasStarted();
    long finishedNumber = group.getFinishedSegmentNumber();
    if (report.hasSegment()
        && report.getPhase().getGeneration() == group.getGeneration()
        && report.getWorker().equals(group.getWorker())) {
      inheritBarriers(group, report.getPhase().getEpoch());
    }
    ReportResult result = group.recordReport(report, committer.getBarrierEpoch());
    for (WriterGroup.Segment segment : group.listFinishedSegments(finishedNumber)) {
      failureDetector.recordSegment(group, segment);
      committer.recordReport(group, segment.getNumber());
    }
    if (group.findFailureCause().isPresent()) {
      advanceState();
    } else if (!hadStarted && group.hasStarted()) {
      recordStart(group);
    } else if (group.getFinishedSegmentNumber() > finishedNumber
        && !isCommandPending
        && (committer.areReportsComplete() || !committer.isBarrierOpen())) {
      advanceState();
    }
    return result;
  }

  /** An adopted writer may know barriers that only an earlier leader has issued. */
  private void inheritBarriers(WriterGroup group, long epoch) {
    if (group.getAssignment().getAdopted() && epoch > committer.getBarrierEpoch()) {
      announceBarriers(() -> committer.inheritBarriers(epoch));
    }
  }

  private void recordStart(WriterGroup group) {
    failureDetector.recordStart(group);
    if (committer.isBarrierOpen()) {
      polls.releaseUpdated();
    }
    if (groups.haveAllStarted()) {
      workers.recordStartedWriters(log.getId().toString());
      advanceState();
    }
  }

  @Override
  public boolean isCheckpointOpen() {
    return committer.isBarrierOpen()
        && getNanosUntilBarrier() < term.getOptions().tickInterval().toNanos();
  }

  @Override
  public long getNanosUntilBarrier() {
    return groups.isRunning() ? committer.getNanosUntilBarrier() : Long.MAX_VALUE;
  }

  @Override
  public CheckpointRecord addCompletion(CheckpointRecord checkpoint) {
    return committer.addCompletion(checkpoint);
  }

  @Override
  public Duration getCheckpointInterval() {
    return Duration.ofMillis(log.getSpec().getCheckpointIntervalMs());
  }

  @Override
  public String getStateName() {
    if (isSteady() && groups.haveAllStarted()) {
      return "running";
    }
    return log.getWriters().getGeneration().value() <= 1 && log.getCommittedEpoch().value() == 0
        ? "starting"
        : "recovering";
  }

  @Override
  public void describeWriters(JobStatus.Builder status) {
    status.setRollbackCount(rollbackCount).setPausePending(isPausePending());
    for (WriterGroup group : groups.listGroups()) {
      if (!group.isFenced()) {
        status.addAllWaitingFor(
            PhaseReports.describeMissingActors(
                group.findOpenPhase(
                    Math.min(committer.getBarrierEpoch(), log.getNextEpoch().value())),
                "writer"));
        group.getSession().describeWriter(status);
      }
    }
  }

  private boolean isSteady() {
    return groups.isRunning() && !groups.needsReplacement();
  }

  private WriterGroup getGroup(WriterId id) {
    WriterGroup group = groups.findGroup(id.getWorker(), id.getGeneration());
    if (group == null) {
      throw Term.createStaleCallerError(id.getGeneration(), log.getWriters().getGeneration());
    }
    return group;
  }

  private void failGroups(WriterFailureDetector.Failure failure) {
    recordEvent("recovering from epoch " + log.getCommittedEpoch() + ": " + failure.cause());
    rollbackCount += failure.groups().stream().allMatch(WriterGroup::isFenced) ? 0 : 1;
    fenceGroups(failure.groups());
  }

  private void failAllGroups(String cause) {
    failGroups(new WriterFailureDetector.Failure(groups.listGroups(), cause));
    term.invalidateAssignments(groups.listNodeIds());
  }

  /** No checkpoint may complete during a loss of metadata, and no worker is to blame for that. */
  private void stopWriters() {
    if (groups.hasLiveGroup() && !isCommandPending) {
      endAllGroups();
    }
  }

  private void endAllGroups() {
    fenceGroups(groups.listGroups());
    term.invalidateAssignments(groups.listNodeIds());
  }

  /**
   * A fenced group keeps its credit until it is replaced, because the next leader may still adopt
   * it.
   */
  private void fenceGroups(Collection<WriterGroup> fenced) {
    groups.fenceGroups(placement.canContinueGroups() ? fenced : groups.listGroups());
    committer.followGroups();
    if (!groups.hasLiveGroup()) {
      polls.setCreditHolders(List.of());
    }
    polls.releaseUpdated();
  }

  private void replaceFencedGroups() {
    if (placement.canPlanGroups()) {
      fenceGroups(List.of());
      startGroups(placement.planRecovery(), PhaseKind.RECOVERY);
    } else if (!groups.hasLiveGroup()
        && !placement.hasAvailableWorker()
        && blobs.hasDegradedOpenBlob(log)) {
      awaitCommand(placement.submitChanges(placement.planClosure()), _ -> {});
    }
  }

  private void rescaleIfNeeded() {
    if (!placement.needsRescale()) {
      return;
    }
    Plan changes = placement.planRescale();
    if (changes.getGroupsCount() > 0) {
      fenceGroups(
          changes.getGroupsList().stream()
              .flatMap(
                  group -> groups.listOverlappingGroups(PhasePlan.getGroupRange(group)).stream())
              .toList());
      startGroups(changes, PhaseKind.RESCALE);
    }
  }

  private void startGroups(Plan changes, PhaseKind kind) {
    awaitCommand(
        placement.submitChanges(changes),
        generation -> {
          boolean isNewPlan = !groups.hasLiveGroup();
          if (log.getWriters().getGeneration().value() != generation
              || !(isNewPlan || placement.coversColumns())) {
            failAllGroups("a change of the job replaced the generation");
            return;
          }
          List<WriterGroup> changed = new ArrayList<>(groups.listGroups());
          changed.removeIf(group -> !group.isFenced());
          List<WriterGroup> added = groups.startGroups(kind);
          changed.addAll(added);
          committer.followGroups();
          polls.setCreditHolders(groups.listSessions());
          if (isNewPlan) {
            failureDetector.recordNewPlan();
          } else {
            failureDetector.recordReplacement();
          }
          term.invalidateAssignments(changed.stream().map(WriterGroup::getNodeId).toList());
          recordEvent(
              "generation %d %s %d writers on %d workers"
                  .formatted(
                      generation,
                      isNewPlan ? "has" : "restarts",
                      changes.getGroupsList().stream().mapToInt(ActorGroup::getActorsCount).sum(),
                      added.stream().map(WriterGroup::getNodeId).distinct().count()));
        });
  }

  /** Answers the polls once, however many barriers {@code issueBarriers} opens. */
  private void announceBarriers(Runnable issueBarriers) {
    long previousEpoch = committer.getBarrierEpoch();
    issueBarriers.run();
    if (committer.getBarrierEpoch() > previousEpoch) {
      polls.releaseAll();
    }
  }

  private void recordBarrier(Barrier barrier) {
    failureDetector.recordBarrier(barrier.getEpoch(), barrier.getSegmentEndNanos());
  }

  /**
   * A rescale and the end of the input do not wait for the rest of the interval. Only a segment
   * closes a blob, and only a closed blob is repaired or moved. A pause waits for one.
   */
  private boolean needsEarlyBarrier() {
    return committer.needsFinalBarrier()
        || placement.needsRescale()
        || (term.getLoop().getNanoTime() - committer.getSegmentEndNanos()
                > EARLY_BARRIER_INTERVAL.toNanos()
            && (blobs.hasDegradedOpenBlob(log) || isPausePending()));
  }

  private boolean isPausePending() {
    return log.isPaused() && polls.hasOutstandingBytes();
  }

  private void commitEpoch(List<EpochCommitter.Contribution> epoch) {
    if (!epoch.isEmpty()) {
      awaitCommand(committer.submitEpoch(epoch), _ -> completeEpoch(epoch));
    }
  }

  /** Moves the epoch's bytes from the credit to the backlog. */
  private void completeEpoch(List<EpochCommitter.Contribution> epoch) {
    committer.recordCommit(epoch);
    for (EpochCommitter.Contribution contribution : epoch) {
      for (WriterGroup.Segment segment : contribution.segments()) {
        polls.recordEpochBytes(contribution.group().getSession(), segment.getStoredBytes());
      }
    }
    placement.recordEpoch(epoch);
    onCheckpoint.run();
    if (log.hasInputEnded()) {
      recordEvent("the input ended in epoch " + log.getCommittedEpoch());
      endAllGroups();
    } else if (groups.isPlanCurrent()) {
      rescaleIfNeeded();
    }
  }

  /** A failed command may still be applied, so only a replacement of all groups follows it. */
  private <T> void awaitCommand(CompletableFuture<T> result, Consumer<T> onApplied) {
    isCommandPending = true;
    result.whenComplete(
        (value, failure) -> {
          if (stopped || log.isDropped()) {
            return;
          }
          isCommandPending = false;
          if (failure == null) {
            onApplied.accept(value);
            advanceState();
          } else {
            failAllGroups(RpcException.convertFailure(failure).getError().getMessage());
          }
        });
  }

  private void recordEvent(String message) {
    term.recordEvent("job " + log.getSpec().getName() + ": " + message);
  }

  private final class PollDriver implements WriterPolls.Driver {
    @Override
    public WriterSession getSession(WriterId writer) {
      return getGroup(writer).getSession();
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
      WriterGroup group = getGroup(session.getId());
      committer.describeBarriers(group, response);
      committer.findBlobToEnd(group).ifPresent(response::addDegradedBlobIds);
      response.setRowsPerSecond(
          log.getSpec().getSource().getRowsPerSecond() * groups.getSourceShare(session));
    }
  }
}
