package io.epochlog.coordinator.read;

import static io.epochlog.coordinator.state.Refusals.createError;
import static io.epochlog.coordinator.state.Refusals.require;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.plan.LaneLimit;
import io.epochlog.coordinator.plan.Planner;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.Plan;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.coordinator.state.Retention;
import io.epochlog.coordinator.state.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.PhaseReports;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.LaneState;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportLaneRequest;
import io.epochlog.rpc.proto.ReportLaneResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives the readers of one sink. A reader generation outlives a change of leader, because readers
 * act only on committed state, so a failover does not make them reconnect.
 */
public final class ReaderController {
  /** The states of lanes, in the order in which they decide the state of the sink. */
  private static final List<LaneState> STATES_BY_SEVERITY =
      List.of(LaneState.LANE_STOPPED, LaneState.LANE_RETRYING, LaneState.LANE_STARTING);

  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final WorkerRegistry workers;
  private final LaneLimit laneLimit;
  private final CommandQueue commands;
  private final CommandQueue backgroundCommands;
  private final ClaimRecorder claims;
  private final RetentionController retention;
  private final ListMultimap<WorkerIdentity, Integer> laneIndexesByWorker =
      ArrayListMultimap.create();
  private List<LaneSession> lanes = List.of();
  private PhaseId startPhase = PhaseId.getDefaultInstance();

  /** Absent for a generation that an earlier leader started, whose reports went to that leader. */
  private @Nullable PhaseTracker startTracker;

  /** Present while a coordinated sink has lanes. */
  private @Nullable SinkCommitController commits;

  private PhaseKind nextStartKind = PhaseKind.RECOVERY;
  private boolean commandInFlight;
  private boolean delivered;
  private boolean needsReaders = true;

  /** Adopts the sink's current generation. */
  public ReaderController(
      Term term,
      LogState log,
      SinkState sink,
      WorkerRegistry workers,
      CommandQueue backgroundCommands) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.workers = workers;
    laneLimit = new LaneLimit(workers.getLaneMemoryShares(), sink.getId().toString());
    this.backgroundCommands = backgroundCommands;
    commands = new CommandQueue(term);
    claims = new ClaimRecorder(term, log, sink, commands);
    retention = new RetentionController(term, log, sink, backgroundCommands);
    adoptGeneration();
    startTracker = null;
  }

  /**
   * Starts a new generation if the current one has failed or no longer fits. Called on each tick.
   */
  public void advanceState() {
    advanceCommits();
    retention.advanceState();
    if (!delivered && log.isDelivered(sink)) {
      term.recordEvent(describeSink() + " has committed all rows");
    }
    delivered = log.isDelivered(sink);
    if (needsReaders != log.needsReaders(sink)) {
      needsReaders = !needsReaders;
      term.invalidateAssignments();
    }
    Plan plan = sink.getReaders().getPlan();
    if (!needsReaders
        || commandInFlight
        || workers.getAvailableWorkers().isEmpty()
        || workers.isWaitingForWorkers(plan)) {
      return;
    }
    Planner planner =
        new Planner(
            workers.getAvailableWorkers(), log.getSpec().getVnodeCount(), sink.getId().toString());
    laneLimit.updateLimit(
        planner, getPlannedParallelism(), sink.getSpec(), lanes.size(), term.getActiveNanos());
    if (lanes.isEmpty()
        || workers.findFailedWorker(plan).isPresent()
        || hasSilentLane()
        || lanes.stream().anyMatch(LaneSession::hasStalePosition)) {
      startGeneration(planner, PhaseKind.RECOVERY);
    } else if (plan.getParallelism() != getPlannedParallelism()
        || laneLimit.needsReplan(term.getActiveNanos())
        || workers.needsRebalance(
            plan,
            planner.countReaderWorkers(
                getPlannedParallelism(), laneLimit.applyLimit(sink.getSpec())))) {
      startGeneration(planner, PhaseKind.RESCALE);
    }
  }

  /** A sink that has all rows only confirms them, which takes one lane for each shard. */
  private int getPlannedParallelism() {
    return delivered ? 1 : sink.getParallelism();
  }

  /**
   * Releases retained rows early, until this sink has released {@code targetReleasedBytes} in all.
   *
   * @param includeDefault whether running lanes also give up rows within the default retention
   * @param onRelease runs if rows were released
   */
  public void shortenRetention(
      long targetReleasedBytes, boolean includeDefault, Runnable onRelease) {
    followGeneration();
    if (includeDefault
        || !Retention.getDuration(log.getSpec())
            .equals(Retention.getGuaranteedDuration(log.getSpec()))) {
      // A table's progress is one epoch, so its vnodes are released together.
      boolean releasesDefault =
          includeDefault && (commits == null || lanes.stream().allMatch(this::isHealthy));
      retention.releaseEarly(
          targetReleasedBytes,
          lanes.stream()
              .filter(lane -> releasesDefault && isHealthy(lane))
              .map(LaneSession::getRange)
              .toList(),
          onRelease);
    }
  }

  private boolean isHealthy(LaneSession lane) {
    return !sink.isPaused()
        && (lane.getState() == LaneState.LANE_RUNNING || isBetweenConfirmations(lane));
  }

  /** The lane of a sink that has all rows holds a connection only while a confirmation is due. */
  private boolean isBetweenConfirmations(LaneSession lane) {
    return delivered && retention.isConfirmed(lane.getRange());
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
              : createError(
                  ErrorCode.FENCED, "generation %d has ended", startPhase.getGeneration()));
    }
  }

  /** Answers the long poll of a coordinated sink's lane. */
  public CompletableFuture<CommitTask> pollCommitTask(PollCommitTaskRequest poll) {
    getLane(poll.getLane());
    if (commits == null) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "%s is not coordinated", describeSink());
    }
    return commits.pollTask(poll);
  }

  /** Returns the lanes that {@code worker} should run, from the current truncation points. */
  public List<ReaderAssignment> getAssignments(WorkerIdentity worker) {
    followGeneration();
    if (!needsReaders) {
      return List.of();
    }
    List<ReaderAssignment> assignments = new ArrayList<>();
    for (int i : laneIndexesByWorker.get(worker)) {
      LaneSession lane = lanes.get(i);
      assignments.add(
          ReaderAssignment.newBuilder()
              .setStartPhase(startPhase)
              .setJob(log.getSpec())
              .setSink(sink.getSpec())
              .setLaneIndex(i)
              .setShardIndex(lane.getGroup().getShardIndex())
              .addAllActors(lane.getGroup().getActorsList())
              .setTruncation(sink.getTruncationPoints(lane.getRange()))
              .addAllStartingSequences(sink.getStartingSequences(lane.getRange()))
              .setClaimedVnodes(sink.getClaims().encodeClaimedVnodes(lane.getRange()))
              .setStore(sink.getClaims().getStore(lane.getRange()))
              .build());
    }
    return assignments;
  }

  /** Counts a report of this sink's readers. */
  public ReportResult recordReport(ReportPhaseRequest report) {
    followGeneration();
    if (report.getPhase().getKind() == PhaseKind.SINK_COMMIT) {
      return commits == null
          ? new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE)
          : commits.recordReport(report);
    }
    if (startTracker == null && report.getPhase().getGeneration() == startPhase.getGeneration()) {
      return new ReportResult.Duplicate();
    }
    return PhaseReports.recordReport(startTracker, report);
  }

  /** Records a lane's state, claim and truncation points, and answers with the sink's settings. */
  public CompletableFuture<ReportLaneResponse> reportLane(ReportLaneRequest report) {
    LaneSession lane = getLane(report.getLane());
    laneLimit.recordLaneBytes(report.getMinMemoryBytes());
    lane.recordReport(report, term.getActiveNanos(), backgroundCommands);
    retention.recordConfirmation(lane.getRange(), report.getConfirmedTimeMs());
    if (!report.hasClaim()) {
      return CompletableFuture.completedFuture(createLaneResponse(lane).build());
    }
    return claims
        .reviewClaim(lane.getRange(), report.getClaim())
        .thenApply(
            verdict ->
                createLaneResponse(getLane(report.getLane())).setClaimVerdict(verdict).build());
  }

  private ReportLaneResponse.Builder createLaneResponse(LaneSession lane) {
    return ReportLaneResponse.newBuilder()
        .setClaimRecorded(sink.getClaims().isAccepted(lane.getRange()))
        .setRetentionTimeMs(sink.getRetention().getTimeMillis())
        .setTruncatedEpoch(sink.getTruncatedEpoch(lane.getRange()).value())
        .setPaused(sink.isPaused() || isBetweenConfirmations(lane))
        .setMinReportIntervalMs(
            term.getOptions().pollTimeouts().getLaneReportInterval(lanes.size()).toMillis())
        .setRowsPerSecond(sink.getSpec().getRowsPerSecond() * computeRateShare(lane.getRange()));
  }

  /** Returns the vnodes of a running lane, and refuses any other caller. */
  public VnodeRange getLaneRange(LaneId lane) {
    return getLane(lane).getRange();
  }

  /**
   * Refuses a poll for truncated epochs, whose blobs may be deleted. It is a delayed request, or
   * comes from a lane that was started with a deposed leader's truncation points.
   */
  void checkPosition(PollLogRequest poll) {
    LaneSession lane = getLane(poll.getLane());
    Epoch truncated = sink.getTruncatedEpoch(lane.getRange());
    boolean stale = poll.getAfterEpoch() < truncated.value();
    lane.recordPoll(stale);
    require(
        !stale,
        ErrorCode.FAILED_PRECONDITION,
        "the lane asks for epochs after %d, but its vnodes are truncated at epoch %s",
        poll.getAfterEpoch(),
        truncated);
  }

  /** Adds the state of the lanes to {@code status}. */
  public void describeLanes(SinkStatus.Builder status) {
    if (log.isDelivered(sink)) {
      status.setState("finished");
      return;
    }
    status
        .setLaneCount(lanes.size())
        .addAllWaitingFor(PhaseReports.describeMissingActors(startTracker, "reader"));
    status.setState(lanes.isEmpty() ? "starting" : "running");
    STATES_BY_SEVERITY.stream()
        .flatMap(state -> lanes.stream().filter(lane -> lane.getState() == state))
        .findFirst()
        .ifPresent(
            lane ->
                status
                    .setState(lane.getState().name().replace("LANE_", "").toLowerCase(Locale.ROOT))
                    .setLastError(lane.getError()));
    if (commits != null) {
      commits.describeCommit(status);
    }
    if (sink.isPaused()) {
      status.setState("paused");
    }
  }

  private LaneSession getLane(LaneId id) {
    followGeneration();
    boolean current =
        id.getGeneration() == startPhase.getGeneration()
            && id.getLaneIndex() >= 0
            && id.getLaneIndex() < lanes.size();
    if (!current || !lanes.get(id.getLaneIndex()).getGroup().getWorker().equals(id.getWorker())) {
      throw Term.createStaleCallerError(id.getGeneration(), sink.getReaders().getGeneration());
    }
    return lanes.get(id.getLaneIndex());
  }

  /**
   * Shares the sink's rate by waiting rows, so that all lanes catch up together. A second of the
   * rate is shared by lane, so that the shares are steady at the head.
   */
  private double computeRateShare(VnodeRange range) {
    double smoothingRows = Math.max(1, sink.getSpec().getRowsPerSecond());
    double backlogRows =
        IntStream.range(range.start(), range.end())
            .mapToLong(
                vnode -> log.getSaved().getSequence(vnode) - sink.getTruncated().getSequence(vnode))
            .sum();
    return (backlogRows + smoothingRows / lanes.size())
        / (log.getBacklogRows(sink) + smoothingRows);
  }

  private boolean hasSilentLane() {
    return lanes.stream()
        .anyMatch(
            lane ->
                term.hasElapsed(
                    lane.getLastReportActiveNanos(), term.getOptions().sessionTimeout()));
  }

  private void startGeneration(Planner planner, PhaseKind kind) {
    long[] loads = new long[log.getSpec().getVnodeCount()];
    // The backlog is the work to be done, and the total stands for the rows still to come.
    Arrays.setAll(
        loads,
        vnode ->
            2 * log.getSaved().getStoredBytes(vnode) - sink.getTruncated().getStoredBytes(vnode));
    StartGeneration.Builder command =
        StartGeneration.newBuilder()
            .setLogId(log.getId().toString())
            .setSinkId(sink.getId().toString())
            .setGeneration(sink.getReaders().getGeneration().value() + 1)
            .setPlan(
                planner.planReaders(
                    getPlannedParallelism(), laneLimit.applyLimit(sink.getSpec()), loads));
    nextStartKind = kind;
    commandInFlight = true;
    commands
        .submitCommand(Command.newBuilder().setStartGeneration(command))
        .whenComplete(
            (_, _) -> {
              commandInFlight = false;
              followGeneration();
            });
  }

  /** The replicated generation is the truth, whichever command changed it. */
  private void followGeneration() {
    if (startPhase.getGeneration() != sink.getReaders().getGeneration().value()) {
      adoptGeneration();
      term.invalidateAssignments();
      term.recordEvent(
          describeSink()
              + ": generation "
              + startPhase.getGeneration()
              + " has "
              + sink.getReaders().getPlan().getParallelism()
              + " readers in "
              + lanes.size()
              + " lanes");
    }
  }

  private void adoptGeneration() {
    stop();
    retention.clearConfirmations();
    PlanState readers = sink.getReaders();
    startPhase =
        PhaseId.newBuilder()
            .setLogId(log.getId().toString())
            .setSinkId(sink.getId().toString())
            .setKind(nextStartKind)
            .setGeneration(readers.getGeneration().value())
            .build();
    lanes =
        readers.getPlan().getGroupsList().stream()
            .map(group -> new LaneSession(group, term.getActiveNanos()))
            .toList();
    laneIndexesByWorker.clear();
    for (int i = 0; i < lanes.size(); i++) {
      laneIndexesByWorker.put(lanes.get(i).getGroup().getWorker(), i);
    }
    startTracker = lanes.isEmpty() ? null : readers.createTracker(startPhase);
    commits =
        lanes.isEmpty() || !sink.getSpec().getCoordinated()
            ? null
            : new SinkCommitController(
                term, log, sink, startPhase, backgroundCommands, claims, retention);
  }

  private String describeSink() {
    return "sink " + sink.getSpec().getName() + " of job " + log.getSpec().getName();
  }
}
