package io.epochlog.coordinator.read;

import static io.epochlog.coordinator.state.Refusals.require;

import io.epochlog.coordinator.health.ConnectorUse;
import io.epochlog.coordinator.phase.PhasePlan;
import io.epochlog.coordinator.phase.PhaseTracker;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.plan.PlannedSinkTask;
import io.epochlog.coordinator.proto.ActorGroup;
import io.epochlog.coordinator.proto.Truncate;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.StageTimes;
import io.epochlog.coordinator.term.Term;
import io.epochlog.core.feature.FeatureLevel;
import io.epochlog.core.id.ActorId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.AssignmentPager;
import io.epochlog.rpc.VnodeRanges;
import io.epochlog.rpc.proto.Actor;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.FormerSinkMessage;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.ReaderAssignment;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.SinkTaskProgress;
import io.epochlog.rpc.proto.SinkTaskState;
import java.time.Duration;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What one sink task last said, and its truncation on the way into the replicated state. */
final class SinkTaskSession {
  /** A few stale polls may be delayed ones. A sink task with a stale position sends no others. */
  private static final int MAX_STALE_POLL_COUNT = 5;

  /** A little more than the longest transaction that a sink task chooses. */
  private static final long MAX_DISCARDED_WORK_MILLIS = 5000;

  private final Term term;
  private final SinkState sink;
  private final PlannedSinkTask sinkTask;

  /** The sink task's actors in the generation in which this leader first saw it. */
  private final List<Actor> actors;

  private final PhaseId startPhase;

  /** Absent for a sink task that an earlier leader started, whose report went to that leader. */
  private final @Nullable PhaseTracker startTracker;

  private final long startActiveNanos;
  private SinkTaskProgress progress = SinkTaskProgress.getDefaultInstance();
  private double utilization;
  private OptionalDouble demandedRowsPerSecond = OptionalDouble.empty();
  private SinkTaskState state = SinkTaskState.SINK_TASK_STARTING;
  private @Nullable ClaimReport lastClaim;
  private String error = "";
  private String truncationError = "";
  private long lastReportActiveNanos;
  private @Nullable Truncate waitingTruncation;
  private boolean truncationInFlight;
  private boolean connectionFailed;
  private boolean pauseConfirmed;
  private boolean isFailoverSuspected;
  private boolean areCommitsSettled;
  private boolean hasMissingCheckpoint;
  private int stalePollCount;

  /** Empty until {@link ClaimAdmission} lets the sink task connect. */
  private OptionalLong admissionActiveNanos = OptionalLong.empty();

  private boolean hasAttemptedClaim;
  private boolean hasReportedAttempt;
  private OptionalLong lastSentAtNanos = OptionalLong.empty();

  SinkTaskSession(
      Term term,
      SinkState sink,
      ActorGroup group,
      PhaseId startPhase,
      @Nullable PhaseTracker startTracker) {
    this.term = term;
    this.sink = sink;
    this.startPhase = startPhase;
    this.startTracker = startTracker;
    sinkTask =
        new PlannedSinkTask(
            PhasePlan.getGroupRange(group),
            group.getShardIndex(),
            group.getWorker(),
            startPhase.getGeneration());
    actors = group.getActorsList();
    startActiveNanos = term.getActiveNanos();
    lastReportActiveNanos = startActiveNanos;
    hasAttemptedClaim = !sink.getClaims().encodeClaimedVnodes(sinkTask.vnodes()).isEmpty();
  }

  PlannedSinkTask getSinkTask() {
    return sinkTask;
  }

  VnodeRange getRange() {
    return sinkTask.vnodes();
  }

  SinkTaskProgress getProgress() {
    return progress;
  }

  /** Returns the sink task's assignment, from the current truncation points. */
  AssignmentPager.Reader describeReader(
      LogState log, List<FormerSinkMessage> formerSinks, FeatureLevel featureLevel) {
    return new AssignmentPager.Reader(
        startPhase, actors, () -> createAssignment(log, formerSinks, featureLevel));
  }

  private ReaderAssignment createAssignment(
      LogState log, List<FormerSinkMessage> formerSinks, FeatureLevel featureLevel) {
    ReaderAssignment.Builder assignment =
        ReaderAssignment.newBuilder()
            .setStartPhase(startPhase)
            .setJob(log.getSpec())
            .setSplitCount(log.getSplits().getSplitCount())
            .setAdoption(sink.getAdoption())
            .setSink(sink.getSpec())
            .setShardIndex(sinkTask.shardIndex())
            .addAllActors(actors)
            .setTruncation(sink.getTruncationPoints(getRange()))
            .addAllStartingSequences(sink.listInitialProgress(getRange()))
            .setClaimedVnodes(sink.getClaims().encodeClaimedVnodes(getRange()))
            .setStore(sink.getClaims().getStore(getRange()))
            .addAllFormerSinks(formerSinks)
            .setAcceptedOrderEpoch(sink.getAcceptedOrderEpoch())
            .setLastUncheckedUpdateEpoch(log.findLastUncheckedUpdateEpoch(sink.getSpec()))
            .setHistoryId(term.getState().getBlobs().getHistoryId())
            .setFeatureLevel(featureLevel.getNumber())
            .setRewound(sink.getClaims().getRewindCount() > 0)
            .setRewindPending(sink.getClaims().isRewindRequested(getRange()));
    sink.applyFormerOptions(getRange(), assignment);
    return assignment.build();
  }

  /** Counts a start report for the sink task's vnodes. */
  ReportResult recordStart(ReportPhaseRequest report) {
    if (report.getPhase().getGeneration() != sinkTask.generation()) {
      return new ReportResult.Rejected(RejectionReason.WRONG_GENERATION);
    }
    return startTracker == null ? new ReportResult.Duplicate() : startTracker.recordReport(report);
  }

  /** Names the sink task's actors that have not reported their start. */
  Stream<String> describeMissingActors() {
    return actors.stream()
        .map(Actor::getActorId)
        .filter(id -> startTracker != null && !startTracker.hasReported(new ActorId(id)))
        .map(id -> "reader " + id + " on " + sinkTask.worker().getNodeId());
  }

  SinkTaskState getState() {
    return truncationError.isEmpty() ? state : SinkTaskState.SINK_TASK_STOPPED;
  }

  String getError() {
    return truncationError.isEmpty() ? error : truncationError;
  }

  boolean isFailoverSuspected() {
    return isFailoverSuspected;
  }

  /** Returns whether the sink task is paused, and no commit of its vnodes is in flight. */
  boolean areCommitsSettled() {
    return pauseConfirmed && areCommitsSettled;
  }

  /** Returns whether the connector has stopped at the claim, which then gets no review. */
  boolean hasRefusedTarget() {
    return connectionFailed && state == SinkTaskState.SINK_TASK_STOPPED;
  }

  /** Returns whether this leader knows that the sink task reaches its store. */
  boolean hasReachedStore() {
    return hasReportedAttempt && !hasConnectionFailed() && !hasFailed();
  }

  boolean hasConnectionFailed() {
    return connectionFailed && state == SinkTaskState.SINK_TASK_RETRYING;
  }

  /**
   * Returns whether the sink task has closed the target, and has not been told to open it since.
   */
  boolean isPauseConfirmed() {
    return pauseConfirmed;
  }

  /** Records the answer to the sink task's last report. */
  void recordDirective(boolean isPaused) {
    pauseConfirmed = isPaused && state == SinkTaskState.SINK_TASK_PAUSED;
  }

  boolean isAdmitted() {
    return hasAttemptedClaim || admissionActiveNanos.isPresent();
  }

  void recordAdmission() {
    admissionActiveNanos = OptionalLong.of(term.getActiveNanos());
  }

  /** Returns whether a claim of its vnodes has succeeded, failed or exceeded {@code timeout}. */
  boolean hasFirstClaimEnded(Duration timeout) {
    return hasAttemptedClaim
        || (admissionActiveNanos.isPresent()
            && term.hasElapsed(admissionActiveNanos.getAsLong(), timeout));
  }

  void recordPoll(boolean stale) {
    stalePollCount = stale ? stalePollCount + 1 : 0;
  }

  /** Records that the sink task may hold rows that a restore of the cluster has discarded. */
  void recordMissingCheckpoint() {
    hasMissingCheckpoint = true;
  }

  /**
   * Returns whether the sink task must be replaced, because it is silent, reads from a stale
   * position or may hold discarded rows.
   */
  boolean hasFailed() {
    return hasMissingCheckpoint
        || stalePollCount > MAX_STALE_POLL_COUNT
        || term.hasElapsed(lastReportActiveNanos, term.getOptions().sessionTimeout());
  }

  boolean isOlderThan(Duration age) {
    return term.hasElapsed(startActiveNanos, age);
  }

  boolean hasCaughtUp() {
    return getState() == SinkTaskState.SINK_TASK_RUNNING && progress.getCaughtUp();
  }

  /** Returns the reported utilization, or 1 if a backlog is growing or being delivered. */
  double getUtilization() {
    return hasCaughtUp() || !isOlderThan(Duration.ofSeconds(2)) ? utilization : 1;
  }

  OptionalDouble getDemandedRowsPerSecond() {
    return demandedRowsPerSecond;
  }

  boolean isCatchingUp() {
    return !progress.getCaughtUp() && progress.getRowsPerSecond() > 0;
  }

  boolean isWaitingForSink() {
    return getState() == SinkTaskState.SINK_TASK_RETRYING
        || getState() == SinkTaskState.SINK_TASK_PAUSED;
  }

  boolean isCheapToRestart() {
    return lastSentAtNanos.isPresent() && progress.getUncommittedMs() < MAX_DISCARDED_WORK_MILLIS;
  }

  /**
   * Throws unless the sink task still waits for a verdict on {@code claim}, which it then repeats.
   */
  void checkClaimIsCurrent(ClaimReport claim) {
    requireNoLaterReport(claim.equals(lastClaim));
  }

  /**
   * A delayed claim would contradict the truncation points that its sink task has reported since.
   */
  private void requireNoLaterReport(boolean condition) {
    require(
        condition,
        ErrorCode.FAILED_PRECONDITION,
        "the sink task of vnodes %s has sent a later report",
        getRange());
  }

  /**
   * Returns whether {@code report} may precede truncations that an earlier leader has received. Its
   * claim gets no verdict, and a sink task that still waits for one repeats it.
   */
  boolean mayPrecedeTruncation(ReportSinkTaskRequest report) {
    if (startTracker != null || !report.hasAcknowledgedEpochSum()) {
      return false;
    }
    long epochSum = sink.sumTruncatedEpochs(getRange());
    return epochSum < report.getAcknowledgedEpochSum()
        || epochSum > Math.max(report.getAcknowledgedEpochSum(), sumReportedEpochs(report));
  }

  private static long sumReportedEpochs(ReportSinkTaskRequest report) {
    return report.getTruncation().getEpochsList().stream().mapToLong(Long::longValue).sum();
  }

  void recordReport(ReportSinkTaskRequest report, TruncationQueue truncations) {
    requireNoLaterReport(
        lastSentAtNanos.isEmpty() || report.getSentAtNanos() - lastSentAtNanos.getAsLong() >= 0);
    lastClaim = report.hasClaim() ? report.getClaim() : null;
    lastSentAtNanos = OptionalLong.of(report.getSentAtNanos());
    state = report.getState();
    connectionFailed = report.getConnectionFailed();
    hasReportedAttempt |=
        report.hasClaim()
            || connectionFailed
            || state == SinkTaskState.SINK_TASK_RUNNING
            || state == SinkTaskState.SINK_TASK_STOPPED;
    hasAttemptedClaim |= hasReportedAttempt;
    isFailoverSuspected = report.getFailoverSuspected();
    areCommitsSettled = report.getCommitsSettled();
    error =
        report.getError().isEmpty() ? "" : sinkTask.worker().getNodeId() + ": " + report.getError();
    if (state == SinkTaskState.SINK_TASK_RUNNING || report.getConnectionFailed()) {
      ConnectorUse use =
          new ConnectorUse(
              startPhase.getSinkId(),
              sinkTask.shardIndex(),
              sinkTask.worker().getNodeId(),
              getRange());
      term.getHealth().getConnectors().recordState(use, report.getError());
    }
    term.getStageTimes()
        .recordReport(
            new StageTimes.Owner(startPhase.getSinkId(), sinkTask.shardIndex()),
            sinkTask.worker().getNodeId(),
            report.getStagesList());
    progress = report.getProgress();
    utilization = report.getUtilization();
    demandedRowsPerSecond =
        report.hasDemandedRowsPerSecond()
            ? OptionalDouble.of(report.getDemandedRowsPerSecond())
            : OptionalDouble.empty();
    lastReportActiveNanos = term.getActiveNanos();
    if (sumReportedEpochs(report) > sink.sumTruncatedEpochs(getRange())) {
      require(
          report.getTruncation().getVnodes().equals(VnodeRanges.toMessage(getRange())),
          ErrorCode.INVALID_ARGUMENT,
          "the sink task may truncate only vnodes %s",
          getRange());
      waitingTruncation =
          Truncate.newBuilder()
              .setLogId(startPhase.getLogId())
              .setSinkId(startPhase.getSinkId())
              .setGeneration(sinkTask.generation())
              .setPoints(report.getTruncation())
              .setRetainRows(true)
              .build();
      submitTruncation(truncations);
    }
  }

  /** A sink task has one command in flight; later points replace each other while they wait. */
  private void submitTruncation(TruncationQueue truncations) {
    if (truncationInFlight || waitingTruncation == null) {
      return;
    }
    Truncate truncation = waitingTruncation;
    waitingTruncation = null;
    truncationInFlight = true;
    truncations
        .submitTruncation(truncation, /* isUrgent= */ false)
        .whenComplete(
            (_, failure) -> {
              truncationError = TruncationQueue.describeRefusal(failure);
              truncationInFlight = false;
              submitTruncation(truncations);
            });
  }
}
