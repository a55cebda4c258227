package io.epochlog.coordinator.read;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.plan.AvailableWorker;
import io.epochlog.coordinator.plan.PlannedSinkTask;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.AssignmentPager;
import io.epochlog.rpc.GroupSharding;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportReaderRequest;
import io.epochlog.rpc.proto.ReportReaderResponse;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.ReportSinkTasksRequest;
import io.epochlog.rpc.proto.ReportSinkTasksResponse;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Drives the sink tasks of one sink. Each owns a vnode range from the generation in which it
 * started, and outlives later generations that move other ranges. It also outlives a change of
 * leader, because sink tasks act only on committed state.
 */
public final class ReaderController {
  private static final ReportSinkTaskResponse FENCED =
      ReportSinkTaskResponse.newBuilder().setFenced(true).build();

  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final WorkerRegistry workers;
  private final CommandQueue backgroundCommands;
  private final TruncationQueue truncations;
  private final ClaimRecorder claims;
  private final RewindFlagWithdrawal flagWithdrawal;
  private final RetentionController retention;
  private final SinkTaskScheduler scheduler;
  private final DroppedRows droppedRows;
  private final ReadBudgetScheduler readBudget;
  private final ClaimAdmission admission;
  private final LogLocator locator;
  private final ConsumerController consumer;
  private final SinkRateShares rateShares;
  private final ShuffleLinks links;
  private NavigableMap<Integer, SinkTaskSession> sinkTasksByFirstVnode = new TreeMap<>();
  private List<SinkTaskSession> sinkTasks = List.of();
  private ListMultimap<WorkerIdentity, SinkTaskSession> sinkTasksByWorker =
      ArrayListMultimap.create();
  private List<FormerSinkMessage> formerSinks = List.of();
  private long generation;

  /** Present while a coordinated sink has sink tasks. */
  private @Nullable SinkCommitController commits;

  /** Present while a sink with {@code shard_by: group_key} has sink tasks. */
  private @Nullable BucketTracker buckets;

  private PhaseKind nextStartKind = PhaseKind.RECOVERY;
  private boolean commandInFlight;
  private boolean delivered;
  private boolean needsReaders = true;

  /** Adopts the sink's current sink tasks. */
  public ReaderController(
      Term term,
      LogState log,
      SinkState sink,
      WorkerRegistry workers,
      CommandQueue backgroundCommands,
      ReadBudgetScheduler readBudget,
      LogLocator locator) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    droppedRows = new DroppedRows(term.getLoop());
    this.workers = workers;
    this.backgroundCommands = backgroundCommands;
    retention = new RetentionController(term, log, sink, backgroundCommands);
    claims = new ClaimRecorder(term, log, sink, new CommandQueue(term), retention);
    flagWithdrawal = new RewindFlagWithdrawal(term, log, sink, backgroundCommands);
    this.readBudget = readBudget;
    this.locator = locator;
    scheduler =
        new SinkTaskScheduler(
            term,
            log,
            sink,
            workers.getSinkTaskMemoryShares(),
            workers.getConnectionShares(),
            readBudget);
    admission = new ClaimAdmission(sink, scheduler);
    truncations = new TruncationQueue(log, sink, backgroundCommands, locator::announceCheckpoint);
    consumer = new ConsumerController(term, log, sink, backgroundCommands, truncations, readBudget);
    rateShares = new SinkRateShares(term, log, sink, () -> sinkTasks);
    links = new ShuffleLinks(term, describeSink());
    adoptPlan(/* tracksStart= */ false);
  }

  /** Starts a generation if sink tasks have to change. Called on each tick. */
  public void advanceState() {
    advanceCommits();
    if (sink.getSpec().getConsumer()) {
      // The replicated truncation points are the progress, so there is no store to confirm it.
      retention.recordConfirmation(
          log.getAllVnodes(), sink.getRetention().getTimeMillis(), /* isProvisional= */ false);
    }
    retention.advanceState();
    if (!delivered && log.isDelivered(sink)) {
      term.recordEvent(describeSink() + " has committed all rows");
    }
    delivered = log.isDelivered(sink);
    if (needsReaders != log.needsReaders(sink)) {
      needsReaders = !needsReaders;
      term.invalidateAssignments(
          sinkTasksByWorker.keySet().stream().map(WorkerIdentity::getNodeId).toList());
    }
    List<AvailableWorker> available =
        links.selectWorkers(workers.getAvailableWorkers(sink.getId().toString()));
    flagWithdrawal.advanceState(sinkTasks, !available.isEmpty());
    if (needsReaders
        && !sink.getSpec().getConsumer()
        && !commandInFlight
        && !available.isEmpty()
        && !workers.isWaitingForWorkers(sink.getReaders().getPlan())) {
      // A sink that has all rows only confirms them, which takes one sink task for each shard.
      scheduler
          .proposeChange(
              sinkTasks,
              available,
              delivered ? 1 : sink.getParallelism(),
              commits == null ? 0 : commits.getCommitShare())
          .ifPresent(this::startGeneration);
    }
  }

  /**
   * Releases retained rows early, until this sink has released {@code targetReleasedBytes} in all.
   *
   * @param onRelease runs if rows were released
   */
  public void shortenRetention(long targetReleasedBytes, Runnable onRelease) {
    followGeneration();
    retention.releaseEarly(targetReleasedBytes, onRelease);
  }

  /** Returns the stored bytes from the log's start that {@link #shortenRetention} can release. */
  public long getReleasableEndBytes() {
    return retention.getReleasableEndBytes();
  }

  /** Starts a coordinated sink's next range if it is due. Also called after each checkpoint. */
  public void advanceCommits() {
    followGeneration();
    if (commits != null) {
      commits.advanceState();
    }
  }

  /** Fails the waiting polls, because the term has ended or the sink was removed. */
  public void stop() {
    if (commits != null) {
      commits.close(
          term.isStopped()
              ? Term.createNotLeaderError()
              : createError(ErrorCode.FENCED, "generation %d has ended", generation));
    }
  }

  /** Answers the long poll of a coordinated sink's sink task. */
  public CompletableFuture<CommitTask> pollCommitTask(PollCommitTaskRequest poll) {
    getSinkTask(poll.getSinkTask());
    if (commits == null) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "%s is not coordinated", describeSink());
    }
    return commits.pollTask(poll, () -> getSinkTaskRange(poll.getSinkTask()));
  }

  /** Returns the sink tasks that {@code worker} should run. */
  public List<AssignmentPager.Reader> getAssignments(WorkerIdentity worker) {
    followGeneration();
    return needsReaders
        ? sinkTasksByWorker.get(worker).stream()
            .map(
                sinkTask ->
                    sinkTask.describeReader(log, formerSinks, term.getState().getFeatureLevel()))
            .toList()
        : List.of();
  }

  /** Counts a report of this sink's readers. */
  public ReportResult recordReport(ReportPhaseRequest report) {
    followGeneration();
    if (report.getPhase().getKind() == PhaseKind.SINK_COMMIT && commits != null) {
      return commits.recordReport(report);
    }
    Map.Entry<Integer, SinkTaskSession> owner =
        report.getActorsCount() == 0
            ? null
            : sinkTasksByFirstVnode.floorEntry(report.getActors(0).getVnodes().getStart());
    return owner == null
        ? new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE)
        : owner.getValue().recordStart(report);
  }

  /**
   * Records the sink tasks' states, claims and truncation points, and answers with the sink's
   * settings.
   */
  public CompletableFuture<ReportSinkTasksResponse> reportSinkTasks(
      ReportSinkTasksRequest request) {
    List<CompletableFuture<ReportSinkTaskResponse>> responses =
        request.getSinkTasksList().stream().map(this::reportSinkTask).toList();
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                ReportSinkTasksResponse.newBuilder()
                    .addAllSinkTasks(Lists.transform(responses, CompletableFuture::join))
                    .setMinReportIntervalMs(
                        term.getOptions()
                            .pollTimeouts()
                            .getSinkTaskReportInterval(term.getActorCounts().sinkTaskCount())
                            .toMillis())
                    .build());
  }

  /** Refuses a sink that is no consumer. */
  public ConsumerController getConsumer() {
    require(
        sink.getSpec().getConsumer(),
        ErrorCode.FAILED_PRECONDITION,
        "%s has the type %s; expected the type consumer",
        describeSink(),
        sink.getSpec().getConnector().getType());
    return consumer;
  }

  /** Answers the report of a consumer's reader. */
  public CompletableFuture<ReportReaderResponse> reportReader(ReportReaderRequest report) {
    locator.requireCheckpoints(report.getObservedCheckpointsList());
    return getConsumer().recordReport(report, getSinkTaskRange(report.getSinkTask()));
  }

  /** Returns the vnodes of a running sink task, and refuses any other caller. */
  public VnodeRange getSinkTaskRange(SinkTaskId sinkTask) {
    return getSinkTask(sinkTask).getRange();
  }

  /**
   * Refuses a poll for truncated epochs, whose blobs may be deleted. It is a delayed request, or
   * comes from a sink task that was started with a deposed leader's truncation points.
   */
  void checkPosition(PollLogRequest poll) {
    SinkTaskSession sinkTask = getSinkTask(poll.getSinkTask());
    Epoch truncated = sink.getTruncatedEpoch(sinkTask.getRange());
    boolean stale = poll.getAfterEpoch() < truncated.value();
    sinkTask.recordPoll(stale);
    require(
        !stale,
        ErrorCode.FAILED_PRECONDITION,
        "the sink task asks for epochs after %d, but its vnodes are truncated at epoch %s",
        poll.getAfterEpoch(),
        truncated);
  }

  /**
   * Returns the caller of {@code poll} and, if that is shared, the other sink tasks that could have
   * sent it.
   */
  List<PlannedSinkTask> listPollingSinkTasks(PollLogRequest poll) {
    PlannedSinkTask caller = getSinkTask(poll.getSinkTask()).getSinkTask();
    return sinkTasksByWorker.get(caller.worker()).stream()
        .map(SinkTaskSession::getSinkTask)
        .filter(
            sinkTask ->
                sinkTask.equals(caller)
                    || (poll.getShared()
                        && poll.getAfterEpoch()
                            >= sink.getTruncatedEpoch(sinkTask.vnodes()).value()))
        .toList();
  }

  /**
   * See {@link BucketTracker#getCommittedEpoch(VnodeRange)}. It is 0 for a sink without buckets.
   */
  public long getBucketEpoch(VnodeRange range) {
    return buckets == null ? 0 : buckets.getCommittedEpoch(range);
  }

  /** See {@link UnjudgedShards}. */
  public List<Integer> listUnjudgedShards() {
    followGeneration();
    return new UnjudgedShards(log, sink, sinkTasks).listIndexes();
  }

  /** Adds the state of the sink tasks to {@code status}. */
  public void describeSinkTasks(SinkStatus.Builder status) {
    followGeneration();
    droppedRows.describeCounts(status);
    if (sink.getSpec().getConsumer()) {
      status
          .setState(sink.isPaused() ? "paused" : "running")
          .setSinkTaskCount(consumer.countLiveReaders())
          .setCommitsSettled(sink.isPaused())
          .addAllWaitingFor(consumer.describeBarrierWaits());
    } else if (log.needsReaders(sink)) {
      describeRunningSinkTasks(status);
    }
    if (log.isDelivered(sink) && !isStopped()) {
      // The error remains, because retained rows are not released while it lasts.
      status.setState("finished").clearSinkTaskCount();
      if (!status.getPausePending()) {
        status.clearWaitingFor();
      }
    }
  }

  /** Returns whether a sink task needs an operator. The target may then lack committed rows. */
  public boolean isStopped() {
    followGeneration();
    return log.needsReaders(sink)
        && sinkTasks.stream()
            .anyMatch(sinkTask -> sinkTask.getState() == SinkTaskState.SINK_TASK_STOPPED);
  }

  private void describeRunningSinkTasks(SinkStatus.Builder status) {
    status.setSinkTaskCount(sinkTasks.size());
    status.setState(sinkTasks.isEmpty() ? "starting" : "running");
    sinkTasks.stream()
        .flatMap(SinkTaskSession::describeMissingActors)
        .forEach(status::addWaitingFor);
    status.setHostUnreachable(retention.hasUnreachableHost());
    status.setHostCheckPending(retention.isHostCheckPending());
    status.setFailoverSuspected(
        status.getHostUnreachable()
            || sinkTasks.stream().anyMatch(SinkTaskSession::isFailoverSuspected));
    status.setCommitsSettled(
        sink.isPaused()
            && !sinkTasks.isEmpty()
            && sinkTasks.stream().allMatch(SinkTaskSession::areCommitsSettled));
    SinkTaskStates.describeWorstState(sinkTasks, status);
    if (buckets != null) {
      buckets.describeBuckets(status);
    }
    if (!status.getLastError().isEmpty() && sink.getOptionHistory().isReplaying()) {
      status.setLastError(
          "%s; the sink is delivering lost rows with the options and columns of their first commit; if those no longer fit the target, run: epochlog sink rewind %s %s --current-options"
              .formatted(status.getLastError(), log.getSpec().getName(), sink.getSpec().getName()));
    }
    if (commits != null) {
      commits.describeCommit(status);
    }
    if (sink.isPaused()) {
      List<String> openSinkTasks =
          sinkTasks.stream()
              .filter(sinkTask -> !sinkTask.isPauseConfirmed())
              .map(sinkTask -> sinkTask.getSinkTask().worker().getNodeId() + " to close the target")
              .distinct()
              .toList();
      // Without sink tasks, those of the previous generation may still be running.
      status
          .setState("paused")
          .setPausePending(sinkTasks.isEmpty() || !openSinkTasks.isEmpty())
          .addAllWaitingFor(openSinkTasks);
    }
  }

  private CompletableFuture<ReportSinkTaskResponse> reportSinkTask(ReportSinkTaskRequest report) {
    return completedFuture(report)
        .thenCompose(this::recordSinkTaskReport)
        .exceptionallyCompose(
            failure ->
                RpcException.convertFailure(failure).getCode() == ErrorCode.FENCED
                    ? completedFuture(FENCED)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<ReportSinkTaskResponse> recordSinkTaskReport(
      ReportSinkTaskRequest report) {
    SinkTaskSession sinkTask = getSinkTask(report.getSinkTask());
    if (report.getObservedCheckpointsList().stream().anyMatch(locator::lacksCheckpoint)) {
      sinkTask.recordMissingCheckpoint();
      return completedFuture(FENCED.toBuilder().setCheckpointMissing(true).build());
    }
    scheduler.recordReport(sinkTask.getSinkTask().shardIndex(), report);
    sinkTask.recordReport(report, truncations);
    droppedRows.recordReport(report);
    if (!sink.getSpec().getCoordinated()) {
      retention.recordReport(sinkTask.getRange(), report);
    }
    if (buckets != null) {
      buckets.recordReport(report.getSinkTask(), report.getBuckets());
      links.recordReport(
          report.getSinkTask().getWorker().getNodeId(),
          report.getBuckets().getUnreachableNodeIdsList());
    }
    if (!report.hasClaim() || sinkTask.mayPrecedeTruncation(report)) {
      return completedFuture(createSinkTaskResponse(report).build());
    }
    return claims
        .reviewClaim(
            new Generation(sinkTask.getSinkTask().generation()),
            sinkTask.getRange(),
            report.getClaim(),
            () -> sinkTask.checkClaimIsCurrent(report.getClaim()))
        .thenApply(verdict -> createSinkTaskResponse(report).setClaimVerdict(verdict).build());
  }

  private ReportSinkTaskResponse.Builder createSinkTaskResponse(ReportSinkTaskRequest report) {
    SinkTaskSession sinkTask = getSinkTask(report.getSinkTask());
    boolean isPaused = sink.isPaused() || isBetweenConfirmations(sinkTask);
    sinkTask.recordDirective(isPaused);
    ReportSinkTaskResponse.Builder response = droppedRows.createResponse(log);
    if (buckets != null) {
      response.setBuckets(buckets.createDirective(report.getSinkTask(), report.getBuckets()));
    }
    if (scheduler.getConnectionShare() < 1) {
      response.setConnectionShare(scheduler.getConnectionShare());
    }
    return response
        .setClaimRecorded(sink.getClaims().isAccepted(sinkTask.getRange()))
        .setRetentionTimeMs(sink.getRetention().getTimeMillis())
        .setTruncatedEpochSum(sink.sumTruncatedEpochs(sinkTask.getRange()))
        .setPaused(isPaused)
        .setRunsEnabled(term.getState().getFeatureLevel().isAtLeast(FeatureLevel.V0_6))
        .setClaimDeferred(!isPaused && !admission.tryAdmit(sinkTask, sinkTasks))
        .setIdle(isPaused && !sink.isPaused())
        .setMaxHistoricalReadBytes(readBudget.getMaxReadBytes())
        .setRowsPerSecond(rateShares.grantRateLimit(sinkTask));
  }

  /**
   * The sink task of a sink that has all rows holds a connection only while a confirmation is due.
   */
  private boolean isBetweenConfirmations(SinkTaskSession sinkTask) {
    return delivered && retention.isConfirmed(sinkTask.getRange());
  }

  private SinkTaskSession getSinkTask(SinkTaskId id) {
    followGeneration();
    SinkTaskSession sinkTask = sinkTasksByFirstVnode.get(id.getFirstVnode());
    if (sinkTask == null
        || sinkTask.getSinkTask().generation() != id.getGeneration()
        || !sinkTask.getSinkTask().worker().equals(id.getWorker())) {
      // No assignment ends a consumer's reader that is ahead after a restore of the whole cluster.
      // AnswerGuard holds this answer until the leadership is confirmed.
      require(
          !sink.getSpec().getConsumer(),
          ErrorCode.FENCED,
          "the reader, of generation %d, is not running in the current generation %s",
          id.getGeneration(),
          sink.getReaders().getGeneration());
      throw Term.createStaleCallerError(id.getGeneration(), sink.getReaders().getGeneration());
    }
    return sinkTask;
  }

  /** The command follows the waiting truncations, which it would fence for the ranges that move. */
  private void startGeneration(SinkTaskScheduler.Change change) {
    StartGeneration.Builder command =
        StartGeneration.newBuilder()
            .setLogId(log.getId().toString())
            .setSinkId(sink.getId().toString())
            .setGeneration(generation + 1)
            .setPlan(change.plan());
    nextStartKind = change.kind();
    commandInFlight = true;
    backgroundCommands
        .submitCommand(Command.newBuilder().setStartGeneration(command))
        .whenComplete(
            (_, _) -> {
              commandInFlight = false;
              followGeneration();
            });
  }

  /** The replicated generation is the truth, whichever command changed it. */
  private void followGeneration() {
    if (generation != sink.getReaders().getGeneration().value()) {
      Set<SinkTaskSession> previous = Set.copyOf(sinkTasks);
      adoptPlan(/* tracksStart= */ true);
      term.invalidateAssignments(
          Sets.symmetricDifference(previous, Set.copyOf(sinkTasks)).stream()
              .map(sinkTask -> sinkTask.getSinkTask().worker().getNodeId())
              .toList());
      term.recordEvent(
          "%s: generation %d has %d readers in %d sink tasks, of which %d are new"
              .formatted(
                  describeSink(),
                  generation,
                  sink.getReaders().getPlan().getParallelism(),
                  sinkTasks.size(),
                  sinkTasks.stream()
                      .filter(sinkTask -> sinkTask.getSinkTask().generation() == generation)
                      .count()));
    }
  }

  private void adoptPlan(boolean tracksStart) {
    PlanState readers = sink.getReaders();
    // A rewind or a change of the sink or the schema leaves a generation without sink tasks, and
    // nothing
    // outlives that.
    boolean isMove =
        readers.getGeneration().value() == generation + 1 && readers.getPlan().getGroupsCount() > 0;
    generation = readers.getGeneration().value();
    PhaseId.Builder phase =
        PhaseId.newBuilder()
            .setLogId(log.getId().toString())
            .setSinkId(sink.getId().toString())
            .setKind(nextStartKind)
            .setGeneration(generation);
    PhaseTracker tracker =
        tracksStart && readers.getPlan().getGroupsCount() > 0
            ? readers.createTracker(phase.build())
            : null;
    NavigableMap<Integer, SinkTaskSession> ended = sinkTasksByFirstVnode;
    sinkTasksByFirstVnode = new TreeMap<>();
    for (ActorGroup group : readers.getPlan().getGroupsList()) {
      int firstVnode = PhasePlan.getGroupRange(group).start();
      SinkTaskSession continued =
          isMove && group.getGeneration() != 0 ? ended.remove(firstVnode) : null;
      sinkTasksByFirstVnode.put(
          firstVnode,
          continued != null
              ? continued
              : new SinkTaskSession(
                  term,
                  sink,
                  group,
                  phase.clone().setGeneration(readers.getGroupGeneration(group)).build(),
                  tracker));
    }
    sinkTasks = List.copyOf(sinkTasksByFirstVnode.values());
    buckets =
        GroupSharding.isEnabled(sink.getSpec()) && !sinkTasks.isEmpty()
            ? new BucketTracker(log, sink, truncations, sinkTasks)
            : null;
    formerSinks = term.getState().listFormerSinks(log, sink);
    sinkTasksByWorker = Multimaps.index(sinkTasks, sinkTask -> sinkTask.getSinkTask().worker());
    if (isMove && commits != null) {
      commits.adoptPlan(phase.build(), ended.values());
      return;
    }
    stop();
    retention.clearConfirmations();
    commits =
        sinkTasks.isEmpty() || !sink.getSpec().getCoordinated()
            ? null
            : new SinkCommitController(
                term, log, sink, phase.build(), backgroundCommands, claims, retention);
  }

  private String describeSink() {
    return "sink " + sink.getSpec().getName() + " of job " + log.getSpec().getName();
  }
}
