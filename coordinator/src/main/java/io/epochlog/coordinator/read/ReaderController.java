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
import io.epochlog.coordinator.plan.PlannedLane;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.StartGeneration;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.PlanState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.AssignmentPager;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.CommitTask;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.LaneId;
import io.epochlog.rpc.proto.LaneState;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PhaseKind;
import io.epochlog.rpc.proto.PollCommitTaskRequest;
import io.epochlog.rpc.proto.PollLogRequest;
import io.epochlog.rpc.proto.ReportLaneRequest;
import io.epochlog.rpc.proto.ReportLaneResponse;
import io.epochlog.rpc.proto.ReportLanesRequest;
import io.epochlog.rpc.proto.ReportLanesResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.SinkStatus;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Drives the lanes of one sink. Each owns a vnode range from the generation in which it started,
 * and outlives later generations that move other ranges. It also outlives a change of leader,
 * because lanes act only on committed state.
 */
public final class ReaderController {
  /** The states of lanes, in the order in which they decide the state of the sink. */
  private static final List<LaneState> STATES_BY_SEVERITY =
      List.of(LaneState.LANE_STOPPED, LaneState.LANE_RETRYING, LaneState.LANE_STARTING);

  private static final ReportLaneResponse FENCED =
      ReportLaneResponse.newBuilder().setFenced(true).build();

  private final Term term;
  private final LogState log;
  private final SinkState sink;
  private final WorkerRegistry workers;
  private final CommandQueue backgroundCommands;
  private final ClaimRecorder claims;
  private final RetentionController retention;
  private final LaneScheduler scheduler;
  private final ReadBudgetScheduler readBudget;
  private NavigableMap<Integer, LaneSession> lanesByFirstVnode = new TreeMap<>();
  private List<LaneSession> lanes = List.of();
  private ListMultimap<WorkerIdentity, LaneSession> lanesByWorker = ArrayListMultimap.create();
  private List<FormerSinkMessage> formerSinks = List.of();
  private long generation;

  /** Present while a coordinated sink has lanes. */
  private @Nullable SinkCommitController commits;

  private PhaseKind nextStartKind = PhaseKind.RECOVERY;
  private boolean commandInFlight;
  private boolean delivered;
  private boolean needsReaders = true;

  /** Adopts the sink's current lanes. */
  public ReaderController(
      Term term,
      LogState log,
      SinkState sink,
      WorkerRegistry workers,
      CommandQueue backgroundCommands,
      ReadBudgetScheduler readBudget) {
    this.term = term;
    this.log = log;
    this.sink = sink;
    this.workers = workers;
    this.backgroundCommands = backgroundCommands;
    claims = new ClaimRecorder(term, log, sink, new CommandQueue(term));
    retention = new RetentionController(term, log, sink, backgroundCommands);
    this.readBudget = readBudget;
    scheduler = new LaneScheduler(term, log, sink, workers.getLaneMemoryShares(), readBudget);
    adoptPlan(/* tracksStart= */ false);
  }

  /** Starts a generation if lanes have to change. Called on each tick. */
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
    List<AvailableWorker> available = workers.getAvailableWorkers(sink.getId().toString());
    if (needsReaders
        && !commandInFlight
        && !available.isEmpty()
        && !workers.isWaitingForWorkers(sink.getReaders().getPlan())) {
      // A sink that has all rows only confirms them, which takes one lane for each shard.
      scheduler
          .proposeChange(
              lanes,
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

  /** Answers the long poll of a coordinated sink's lane. */
  public CompletableFuture<CommitTask> pollCommitTask(PollCommitTaskRequest poll) {
    getLane(poll.getLane());
    if (commits == null) {
      throw createError(ErrorCode.INVALID_ARGUMENT, "%s is not coordinated", describeSink());
    }
    return commits.pollTask(poll, () -> getLaneRange(poll.getLane()));
  }

  /** Returns the lanes that {@code worker} should run. */
  public List<AssignmentPager.Reader> getAssignments(WorkerIdentity worker) {
    followGeneration();
    return needsReaders
        ? lanesByWorker.get(worker).stream()
            .map(lane -> lane.describeReader(log.getSpec(), formerSinks))
            .toList()
        : List.of();
  }

  /** Counts a report of this sink's readers. */
  public ReportResult recordReport(ReportPhaseRequest report) {
    followGeneration();
    if (report.getPhase().getKind() == PhaseKind.SINK_COMMIT && commits != null) {
      return commits.recordReport(report);
    }
    Map.Entry<Integer, LaneSession> owner =
        report.getActorsCount() == 0
            ? null
            : lanesByFirstVnode.floorEntry(report.getActors(0).getVnodes().getStart());
    return owner == null
        ? new ReportResult.Rejected(RejectionReason.NO_OPEN_PHASE)
        : owner.getValue().recordStart(report);
  }

  /**
   * Records the lanes' states, claims and truncation points, and answers with the sink's settings.
   */
  public CompletableFuture<ReportLanesResponse> reportLanes(ReportLanesRequest request) {
    List<CompletableFuture<ReportLaneResponse>> responses =
        request.getLanesList().stream().map(this::reportLane).toList();
    return CompletableFuture.allOf(responses.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            _ ->
                ReportLanesResponse.newBuilder()
                    .addAllLanes(Lists.transform(responses, CompletableFuture::join))
                    .setMinReportIntervalMs(
                        term.getOptions()
                            .pollTimeouts()
                            .getLaneReportInterval(lanes.size())
                            .toMillis())
                    .build());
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

  /**
   * Returns the caller of {@code poll} and, if that is shared, the other lanes that could have sent
   * it.
   */
  List<PlannedLane> listPollingLanes(PollLogRequest poll) {
    PlannedLane caller = getLane(poll.getLane()).getLane();
    return lanesByWorker.get(caller.worker()).stream()
        .map(LaneSession::getLane)
        .filter(
            lane ->
                lane.equals(caller)
                    || (poll.getShared()
                        && poll.getAfterEpoch() >= sink.getTruncatedEpoch(lane.vnodes()).value()))
        .toList();
  }

  /**
   * Returns the shards whose state an administrator cannot have judged, so that the flags of a
   * rewind must not apply to them. If any shard has stopped the sink, the flags answer that stop.
   * Otherwise they are for the shards that follow the rewind at once, or for the only one.
   */
  public List<Integer> listUnjudgedShards() {
    followGeneration();
    int shardCount = sink.getSpec().getShardCount();
    IntPredicate isJudged =
        sink.getClaims().hasContradiction(log.getAllVnodes())
            ? index ->
                sink.getClaims().hasContradiction(log.getAllVnodes().getPart(index, shardCount))
            : _ -> shardCount == 1 || !sink.isPaused();
    return IntStream.range(0, shardCount)
        .filter(index -> !isJudged.test(index) || isUnreachable(index))
        .boxed()
        .toList();
  }

  private boolean isUnreachable(int shardIndex) {
    List<LaneSession> shardLanes =
        lanes.stream().filter(lane -> lane.getLane().shardIndex() == shardIndex).toList();
    return log.needsReaders(sink)
        && !shardLanes.isEmpty()
        && shardLanes.stream().allMatch(LaneSession::hasConnectionFailed);
  }

  /** Adds the state of the lanes to {@code status}. */
  public void describeLanes(SinkStatus.Builder status) {
    followGeneration();
    if (log.needsReaders(sink)) {
      describeRunningLanes(status);
    }
    if (log.isDelivered(sink)) {
      // The error remains, because retained rows are not released while it lasts.
      status.setState("finished").clearLaneCount();
      if (!status.getPausePending()) {
        status.clearWaitingFor();
      }
    }
  }

  private void describeRunningLanes(SinkStatus.Builder status) {
    status.setLaneCount(lanes.size()).setState(lanes.isEmpty() ? "starting" : "running");
    lanes.stream().flatMap(LaneSession::describeMissingActors).forEach(status::addWaitingFor);
    status.setFailoverSuspected(lanes.stream().anyMatch(LaneSession::isFailoverSuspected));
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
      List<String> openLanes =
          lanes.stream()
              .filter(lane -> !lane.isPauseConfirmed())
              .map(lane -> lane.getLane().worker().getNodeId() + " to close the target")
              .distinct()
              .toList();
      // Without lanes, those of the previous generation may still be running.
      status
          .setState("paused")
          .setPausePending(lanes.isEmpty() || !openLanes.isEmpty())
          .addAllWaitingFor(openLanes);
    }
  }

  private CompletableFuture<ReportLaneResponse> reportLane(ReportLaneRequest report) {
    return completedFuture(report)
        .thenCompose(this::recordLaneReport)
        .exceptionallyCompose(
            failure ->
                RpcException.convertFailure(failure).getCode() == ErrorCode.FENCED
                    ? completedFuture(FENCED)
                    : CompletableFuture.failedFuture(failure));
  }

  private CompletableFuture<ReportLaneResponse> recordLaneReport(ReportLaneRequest report) {
    LaneSession lane = getLane(report.getLane());
    scheduler.recordLaneBytes(report.getMinMemoryBytes());
    lane.recordReport(report, backgroundCommands);
    retention.recordConfirmation(lane.getRange(), report.getConfirmedTimeMs());
    if (!report.hasClaim()) {
      return completedFuture(createLaneResponse(lane).build());
    }
    return claims
        .reviewClaim(
            new Generation(lane.getLane().generation()),
            lane.getRange(),
            report.getClaim(),
            () -> lane.checkClaimIsCurrent(report.getClaim()))
        .thenApply(
            verdict ->
                createLaneResponse(getLane(report.getLane())).setClaimVerdict(verdict).build());
  }

  private ReportLaneResponse.Builder createLaneResponse(LaneSession lane) {
    boolean isPaused = sink.isPaused() || isBetweenConfirmations(lane);
    lane.recordDirective(isPaused);
    return ReportLaneResponse.newBuilder()
        .setClaimRecorded(sink.getClaims().isAccepted(lane.getRange()))
        .setRetentionTimeMs(sink.getRetention().getTimeMillis())
        .setTruncatedEpochSum(sink.sumTruncatedEpochs(lane.getRange()))
        .setPaused(isPaused)
        .setIdle(isPaused && !sink.isPaused())
        .setMaxHistoricalReadBytes(readBudget.getMaxReadBytes())
        .setRowsPerSecond(computeRateLimit(lane.getRange()));
  }

  /** The lane of a sink that has all rows holds a connection only while a confirmation is due. */
  private boolean isBetweenConfirmations(LaneSession lane) {
    return delivered && retention.isConfirmed(lane.getRange());
  }

  private LaneSession getLane(LaneId id) {
    followGeneration();
    LaneSession lane = lanesByFirstVnode.get(id.getFirstVnode());
    if (lane == null
        || lane.getLane().generation() != id.getGeneration()
        || !lane.getLane().worker().equals(id.getWorker())) {
      throw Term.createStaleCallerError(id.getGeneration(), sink.getReaders().getGeneration());
    }
    return lane;
  }

  /**
   * Shares the sink's rate by waiting rows, so that all lanes catch up together. A second of the
   * rate is shared by lane, so that the shares are steady at the head.
   */
  private double computeRateLimit(VnodeRange range) {
    double rowsPerSecond = (double) sink.getSpec().getRowsPerSecond();
    if (rowsPerSecond == 0) {
      return 0;
    }
    long backlogRows =
        IntStream.range(range.start(), range.end())
            .mapToLong(
                vnode -> log.getSaved().getSequence(vnode) - sink.getTruncated().getSequence(vnode))
            .sum();
    return rowsPerSecond
        * (backlogRows + rowsPerSecond / lanes.size())
        / (log.getBacklogRows(sink) + rowsPerSecond);
  }

  /** The command follows the waiting truncations, which it would fence for the ranges that move. */
  private void startGeneration(LaneScheduler.Change change) {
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
      Set<LaneSession> previous = Set.copyOf(lanes);
      adoptPlan(/* tracksStart= */ true);
      term.invalidateAssignments(
          Sets.symmetricDifference(previous, Set.copyOf(lanes)).stream()
              .map(lane -> lane.getLane().worker().getNodeId())
              .toList());
      term.recordEvent(
          "%s: generation %d has %d readers in %d lanes, of which %d are new"
              .formatted(
                  describeSink(),
                  generation,
                  sink.getReaders().getPlan().getParallelism(),
                  lanes.size(),
                  lanes.stream()
                      .filter(lane -> lane.getLane().generation() == generation)
                      .count()));
    }
  }

  private void adoptPlan(boolean tracksStart) {
    PlanState readers = sink.getReaders();
    // A rewind or a change of the sink or the schema leaves a generation without lanes, and nothing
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
    NavigableMap<Integer, LaneSession> ended = lanesByFirstVnode;
    lanesByFirstVnode = new TreeMap<>();
    for (ActorGroup group : readers.getPlan().getGroupsList()) {
      int firstVnode = PhasePlan.getGroupRange(group).start();
      LaneSession continued =
          isMove && group.getGeneration() != 0 ? ended.remove(firstVnode) : null;
      lanesByFirstVnode.put(
          firstVnode,
          continued != null
              ? continued
              : new LaneSession(
                  term,
                  sink,
                  group,
                  phase.clone().setGeneration(readers.getGroupGeneration(group)).build(),
                  tracker));
    }
    lanes = List.copyOf(lanesByFirstVnode.values());
    formerSinks = term.getState().listFormerSinks(log, sink);
    lanesByWorker = Multimaps.index(lanes, lane -> lane.getLane().worker());
    if (isMove && commits != null) {
      commits.adoptPlan(phase.build(), ended.values());
      return;
    }
    stop();
    retention.clearConfirmations();
    commits =
        lanes.isEmpty() || !sink.getSpec().getCoordinated()
            ? null
            : new SinkCommitController(
                term, log, sink, phase.build(), backgroundCommands, claims, retention);
  }

  private String describeSink() {
    return "sink " + sink.getSpec().getName() + " of job " + log.getSpec().getName();
  }
}
