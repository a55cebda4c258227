package io.epochlog.worker.sink;

import static com.google.common.base.Preconditions.checkState;

import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.stream.SinkTaskFailure;
import io.epochlog.client.stream.StreamRange;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.proto.ClaimReport;
import io.epochlog.rpc.proto.ClaimVerdict;
import io.epochlog.rpc.proto.ReportSinkTaskRequest;
import io.epochlog.rpc.proto.ReportSinkTaskResponse;
import io.epochlog.rpc.proto.SinkTaskState;
import io.epochlog.rpc.proto.TruncationPoints;
import io.epochlog.worker.shuffle.ShuffleTransport;
import io.epochlog.worker.sink.backlog.CombinerPool;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a sink task's sink connections. It retries every failure until it is closed.
 * Confined to the reader loop.
 *
 * <p>The cycle is disconnected, claiming, awaiting the verdict, delivering, draining, closing. A
 * failure, a pause and fencing all lead to draining, and drop what was prefetched. The next
 * connection starts from the truncation points and the sink's own progress, so there is one
 * recovery path.
 *
 * <p>Delivery starts only when the coordinator has accepted the claim. A sink that may hold rows is
 * therefore never taken for a new one, even if its first commit was not reported, and no row goes
 * to a store that was replaced. After each step of the sink's retention clock, the sink task
 * confirms that the store still has its progress.
 */
final class SinkTaskController implements SinkTaskReporter.Member, Committer.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(SinkTaskController.class);

  /**
   * A sink without retained rows is checked too, so that status shows a restore while it is idle.
   */
  private static final long MAX_CHECK_INTERVAL_NANOS = Duration.ofSeconds(30).toNanos();

  /** What the coordinator or the worker last asked of the sink task. */
  private enum Directive {
    /** The coordinator does not know the sink task, or has deferred its first claim. */
    WAIT,
    RUN,
    PAUSE,
    TERMINATE
  }

  private sealed interface State {}

  private record Disconnected() implements State {}

  private sealed interface Connected extends State {
    SinkCaller caller();
  }

  private record Claiming(SinkCaller caller) implements Connected {}

  private record Pausing(SinkCaller caller) implements Connected {}

  /** The claim, which started at {@code retentionTimeMillis}, has found {@code store}. */
  private record AwaitingVerdict(
      SinkCaller caller, StoreState store, ClaimReport claim, long retentionTimeMillis)
      implements Connected {}

  private record Delivering(SinkCaller caller, StoreIdentity store) implements Connected {}

  /** Waits for the running call, because it may be reading the prefetched frames. */
  private record Draining(SinkCaller caller) implements Connected {}

  private record Closing() implements State {}

  /**
   * It is shown until the kind of call that failed succeeds, so that the state does not alternate.
   */
  private record ShownFailure(SinkTaskFailure failure, Source source) {}

  /** What a failure came from. */
  private enum Source {
    /** Creating the sink, connecting or claiming, which may work on another worker. */
    CONNECTION,
    /** The store's progress. */
    REVIEW,
    ROWS
  }

  private final SinkTask sinkTask;
  private final GuardedLoop loop;
  private final TaskSink sink;
  private final SinkTaskReporter reporter;
  private final RowRateLimiter rateLimiter;
  private final CommitterFactory committers;
  private final Backoff backoff;
  private final Backoff stoppedBackoff;
  private final CompletableFuture<Void> termination = new CompletableFuture<>();
  private Committer committer;
  private Directive directive = Directive.WAIT;
  private State state = new Disconnected();
  private @Nullable ShownFailure shownFailure;

  /**
   * Absent until the sink task has made progress, so that it never reports points from before a
   * rewind.
   */
  private @Nullable TruncationPoints committedPoints;

  /** Whether the target was left ready for a restore, and has not been opened since. */
  private boolean isTargetClosed;

  /**
   * Whether {@link #shownFailure} is from {@link #closeTarget}. It delays only a requested pause.
   */
  private boolean hasClosingFailed;

  /** Whether the last connection was closed only for the sake of other sinks. */
  private boolean hasYieldedConnection;

  private boolean isPauseRequested;

  private long acknowledgedEpochSum;
  private long retryNanos;

  /** When the last claim or confirmation started. */
  private long checkStartNanos;

  private long retentionTimeMillis;
  private long confirmedTimeMillis;

  /** Later than {@link #confirmedTimeMillis} while the sink suspects a failover. */
  private long checkedTimeMillis;

  /** The result of the last check. A suspected failover also leaves an earlier one in force. */
  private boolean hasUnreachableHost;

  SinkTaskController(
      SinkTask sinkTask,
      TaskSink sink,
      SinkTaskReporter reporter,
      CombinerPool combiners,
      ShuffleTransport transport) {
    this.sinkTask = sinkTask;
    this.sink = sink;
    this.reporter = reporter;
    loop = sinkTask.getLoop();
    rateLimiter = new RowRateLimiter(loop);
    committers = new CommitterFactory(sinkTask, sink, combiners, transport, rateLimiter);
    committer = committers.createCommitter(this);
    backoff = sinkTask.context().createBackoff();
    Duration stoppedDelay = sinkTask.getOptions().stoppedRetryDelay();
    stoppedBackoff = new Backoff(stoppedDelay, stoppedDelay, sinkTask.context().random());
    retryNanos = loop.getNanoTime();
  }

  void startSinkTask() {
    sinkTask.reportStartPhase(
        sinkTask.context().createBackoff(), () -> directive == Directive.TERMINATE);
    reporter.addMember(this);
  }

  /** Aborts a running sink call and rolls back an open transaction. */
  void closeSinkTask() {
    directive = Directive.TERMINATE;
    reporter.removeMember(this);
    committer.closeCommitter();
    if (state instanceof Connected connected && connected.caller().isBusy()) {
      connected.caller().abortTask();
    }
    advanceState();
  }

  /**
   * Returns a future that completes after {@link #closeSinkTask}, once the sink connection is
   * closed.
   */
  CompletableFuture<Void> getTermination() {
    return termination;
  }

  @Override
  public ReportSinkTaskRequest createReport() {
    ReportSinkTaskRequest.Builder report =
        ReportSinkTaskRequest.newBuilder()
            .setSinkTask(sinkTask.id())
            .setSentAtNanos(loop.getNanoTime())
            .setConfirmedTimeMs(confirmedTimeMillis)
            .setFailoverSuspected(checkedTimeMillis > confirmedTimeMillis)
            .setHostUnreachable(hasUnreachableHost)
            .setMinMemoryBytes(sink.getMinLeaseBytes())
            .setCommitsSettled(sink.areCommitsSettled())
            .addAllObservedCheckpoints(sinkTask.log().getObservedCheckpoints().listCheckpoints())
            .addAllStages(sinkTask.log().getStages().takeDueTimes())
            .setProgress(committer.measureProgress());
    rateLimiter.measureDemand().ifPresent(report::setDemandedRowsPerSecond);
    sink.getDeadLetters().findCount().ifPresent(report::setDeadLetters);
    sink.getExpiry().completeReport(report);
    sink.getUsage().completeReport(report);
    if (state instanceof AwaitingVerdict awaiting) {
      report.setClaim(awaiting.claim());
      report.setAcknowledgedEpochSum(acknowledgedEpochSum);
    }
    if (committedPoints != null
        && committedPoints.getEpochsList().stream().mapToLong(Long::longValue).sum()
            > acknowledgedEpochSum) {
      report.setTruncation(committedPoints);
    }
    ShownFailure shown = findShownFailure();
    if (directive == Directive.PAUSE && state instanceof Disconnected && hasClosedTarget()) {
      report.setState(SinkTaskState.SINK_TASK_PAUSED);
    } else if (shown != null) {
      report
          .setState(shown.failure().getState())
          .setError(shown.failure().getMessage())
          .setConnectionFailed(shown.source() == Source.CONNECTION);
    } else {
      report.setState(
          state instanceof Delivering || hasYieldedConnection
              ? SinkTaskState.SINK_TASK_RUNNING
              : SinkTaskState.SINK_TASK_STARTING);
    }
    committer.completeReport(report);
    return report.build();
  }

  @Override
  public void handleResponse(ReportSinkTaskRequest report, ReportSinkTaskResponse response) {
    if (response.getClaimDeferred()) {
      directive = Directive.WAIT;
    } else {
      directive = response.getPaused() ? Directive.PAUSE : Directive.RUN;
    }
    isPauseRequested = response.getPaused() && !response.getIdle();
    retentionTimeMillis = response.getRetentionTimeMs();
    sink.getExpiry().recordTime(response.getLogTime(), committedPoints);
    acknowledgedEpochSum = response.getTruncatedEpochSum();
    sink.getUsage()
        .setConnectionShare(response.hasConnectionShare() ? response.getConnectionShare() : 1);
    sinkTask.log().getObservedCheckpoints().confirmCheckpoints(report.getObservedCheckpointsList());
    committers.combiners().setRunsEnabled(response.getRunsEnabled());
    committer.applyResponse(response);
    rateLimiter.setRowsPerSecond(response.getRowsPerSecond());
    sinkTask.log().setMaxHistoricalReadBytes(response.getMaxHistoricalReadBytes());
    if (state instanceof Delivering
        && !(committer instanceof CoordinatedCommitter)
        && !response.getClaimRecorded()) {
      disconnectSink();
    } else if (state instanceof AwaitingVerdict awaiting
        && report.hasClaim()
        && report.getClaim().equals(awaiting.claim())) {
      applyVerdict(awaiting, response.getClaimVerdict());
    }
    advanceState();
  }

  @Override
  public void handleFencing() {
    directive = Directive.WAIT;
    advanceState();
  }

  @Override
  public void handleMissingCheckpoint() {
    sinkTask.log().discardObservedCheckpoints();
  }

  @Override
  public void handleProgress(TruncationPoints points) {
    boolean hasNewRows =
        committedPoints == null
            || !committedPoints.getNextSequencesList().equals(points.getNextSequencesList());
    boolean hasReachedBarrier =
        sinkTask.log().isHeldAtBarrier()
            && !points.equals(committedPoints)
            && Collections.min(points.getEpochsList())
                >= sinkTask.log().findLastReadableEpoch().orElseThrow();
    committedPoints = points;
    handleSuccess();
    if (hasReachedBarrier) {
      // Every sink task waits for this report.
      reporter.reportNow(this);
    } else if (hasNewRows) {
      reporter.reportSoon(this);
    }
  }

  @Override
  public void handleSuccess() {
    if (shownFailure != null) {
      LOG.info("{} of vnodes {} has resumed", sinkTask.name(), sinkTask.vnodes());
    }
    shownFailure = null;
    hasClosingFailed = false;
    backoff.resetDelay();
  }

  @Override
  public void handleFailure(SinkTaskFailure failure, boolean retrySoon) {
    failConnection(new ShownFailure(failure, Source.ROWS), retrySoon);
  }

  @Override
  public void handleIdleSink() {
    advanceState();
  }

  private @Nullable ShownFailure findShownFailure() {
    SinkTaskFailure leak =
        state instanceof Claiming(SinkCaller caller) ? caller.getLeakFailure() : null;
    if (leak != null) {
      return new ShownFailure(leak, Source.CONNECTION);
    }
    SinkTaskFailure readFailure = committer.getReadFailure();
    if (readFailure != null) {
      return new ShownFailure(
          readFailure,
          readFailure.getState() == SinkTaskState.SINK_TASK_RETRYING
              ? Source.CONNECTION
              : Source.ROWS);
    }
    SinkTaskFailure slowCall =
        state instanceof Connected connected ? connected.caller().getSlowCallFailure() : null;
    if (hasClosingFailed && !isPauseRequested) {
      return null;
    }
    return shownFailure != null || slowCall == null
        ? shownFailure
        : new ShownFailure(slowCall, Source.ROWS);
  }

  private void advanceState() {
    if (directive != Directive.TERMINATE) {
      committer = committers.followRule(committer, state instanceof AwaitingVerdict, this);
    }
    yieldConnection();
    boolean isRetryDue = loop.getNanoTime() - retryNanos >= 0;
    boolean shouldRun = directive == Directive.RUN && isRetryDue;
    if ((!shouldRun && !(state instanceof Pausing && directive != Directive.TERMINATE))
        || (state instanceof Delivering delivering
            && committer.canYield()
            && delivering.caller().tryYieldMemory())) {
      disconnectSink();
    }
    switch (state) {
      case Disconnected _ when shouldRun -> connectSink();
      case Disconnected _ when directive == Directive.PAUSE && !hasClosedTarget() && isRetryDue ->
          closeTarget();
      case Disconnected _ when directive == Directive.TERMINATE -> termination.complete(null);
      case Delivering delivering when !delivering.caller().isBusy() -> confirmProgress(delivering);
      case Draining(SinkCaller caller) when !caller.isBusy() -> closeConnection(caller);
      default -> {}
    }
    committer.advanceState();
  }

  /** Disconnects for a while if the server has fewer connections than sinks. */
  private void yieldConnection() {
    long delayNanos = sink.getUsage().computeDisconnectedNanos(loop.getNanoTime());
    if (delayNanos > 0 && state instanceof Delivering && committer.canYield()) {
      hasYieldedConnection = true;
      reconnectAfter(delayNanos);
    }
  }

  private void reconnectAfter(long delayNanos) {
    retryNanos = loop.getNanoTime() + delayNanos;
    loop.schedule(Duration.ofNanos(delayNanos), this::advanceState);
    disconnectSink();
  }

  /** A sink that cannot be created has never opened the target. */
  private boolean hasClosedTarget() {
    return isTargetClosed || (shownFailure != null && !sink.isCreated());
  }

  /** This also creates the sink, so that a sink task that starts paused may combine rows. */
  private void closeTarget() {
    SinkCaller caller = new SinkCaller(sinkTask, sink);
    state = new Pausing(caller);
    checkStartNanos = loop.getNanoTime();
    handleCall(
        caller,
        caller.prepareForRestore(),
        _ -> {
          isTargetClosed = true;
          disconnectSink();
          reporter.reportSoon(this);
        });
  }

  private void connectSink() {
    isTargetClosed = false;
    SinkCaller caller = new SinkCaller(sinkTask, sink);
    state = new Claiming(caller);
    sink.getUsage().recordConnect(loop.getNanoTime());
    checkStartNanos = loop.getNanoTime();
    long startTimeMillis = retentionTimeMillis;
    handleCall(
        caller,
        caller.reserveMemory().thenCompose(_ -> caller.claimVnodes()),
        store -> {
          if (state instanceof Claiming) {
            state =
                new AwaitingVerdict(
                    caller,
                    store,
                    store.toReport(
                        committer instanceof CoordinatedCommitter, sink.requiresKeyOrder()),
                    startTimeMillis);
            reporter.reportNow(this);
          }
        });
  }

  private void applyVerdict(AwaitingVerdict claim, ClaimVerdict verdict) {
    sink.recordVerdict(verdict);
    switch (verdict.getVerdictCase()) {
      case ACCEPTED -> startDelivery(claim, verdict);
      case SKIP_TO -> skipGap(claim, verdict.getSkipTo());
      case STOP_REASON -> failReview(SinkTaskFailure.createStopped(verdict.getStopReason()));
      case RETRY_REASON -> failReview(SinkTaskFailure.createRetrying(verdict.getRetryReason()));
      case VERDICT_NOT_SET -> {}
    }
  }

  /**
   * Starts at the coordinator's points, which a rewind lowers, unless the sink task has later ones.
   */
  private void startDelivery(AwaitingVerdict accepted, ClaimVerdict verdict) {
    TruncationPoints start = Objects.requireNonNullElse(committedPoints, verdict.getAccepted());
    List<VnodeProgress> progress = accepted.store().progress();
    try {
      if (committer instanceof TransactionalCommitter transactional) {
        transactional.attachSink(
            accepted.caller(),
            new StreamRange(start, progress, Long.MAX_VALUE, false, verdict.getEndSequencesList()));
      } else {
        committer.attachSink(accepted.caller(), start, progress);
      }
    } catch (SinkTaskFailure contradiction) {
      failReview(contradiction);
      return;
    }
    hasYieldedConnection = false;
    state = new Delivering(accepted.caller(), accepted.store().identity());
    if (!(committer instanceof CoordinatedCommitter)) {
      recordCheck(accepted.store(), accepted.retentionTimeMillis());
    }
    if (shownFailure != null && shownFailure.source() != Source.ROWS) {
      handleSuccess();
    }
    reporter.reportSoon(this);
  }

  /** Moves the store's progress over rows that the log has released, and claims again. */
  private void skipGap(AwaitingVerdict claim, TruncationPoints end) {
    List<ProgressUpdate> updates = Committer.listUpdates(claim.store().getNextSequences(), end);
    LOG.warn(
        "{} of vnodes {} skips an accepted gap of {} rows",
        sinkTask.name(),
        sinkTask.vnodes(),
        Committer.countRows(updates));
    handleCall(claim.caller(), claim.caller().commitGap(updates), _ -> {});
    disconnectSink();
  }

  /** A store that has changed is claimed again, so that the coordinator decides what follows. */
  private void confirmProgress(Delivering delivering) {
    long startTimeMillis = retentionTimeMillis;
    boolean isDue =
        startTimeMillis > checkedTimeMillis
            || loop.getNanoTime() - checkStartNanos > MAX_CHECK_INTERVAL_NANOS;
    long[] committedSequences = isDue ? committer.findCommittedSequences() : null;
    if (committedSequences == null) {
      return;
    }
    checkStartNanos = loop.getNanoTime();
    handleCall(
        delivering.caller(),
        delivering.caller().readStore(),
        store -> {
          if (store.identity().equals(delivering.store())
              && Arrays.equals(store.getNextSequences(), committedSequences)) {
            recordCheck(store, startTimeMillis);
          } else {
            disconnectSink();
          }
        });
  }

  private void recordCheck(StoreState store, long startTimeMillis) {
    checkedTimeMillis = startTimeMillis;
    hasUnreachableHost =
        store.hasUnreachableHost() || (hasUnreachableHost && store.isFailoverSuspected());
    if (!store.isFailoverSuspected()) {
      confirmedTimeMillis = startTimeMillis;
    }
  }

  /** Handles a call without rows, whose failure the next accepted claim therefore ends. */
  private <T> void handleCall(SinkCaller caller, CompletableFuture<T> call, Consumer<T> onSuccess) {
    loop.handleOutcome(
        call,
        onSuccess.andThen(_ -> advanceState()),
        failure ->
            failConnection(
                new ShownFailure(
                    caller.convertFailure(failure, "the claim of vnodes " + sinkTask.vnodes()),
                    Source.CONNECTION),
                false));
  }

  private void failReview(SinkTaskFailure failure) {
    failConnection(new ShownFailure(failure, Source.REVIEW), false);
  }

  private void failConnection(ShownFailure shown, boolean retrySoon) {
    SinkTaskFailure failure = shown.failure();
    if (directive != Directive.TERMINATE
        && (shownFailure == null || shownFailure.failure().getState() != failure.getState())) {
      LOG.warn("{} of vnodes {}: {}", sinkTask.name(), sinkTask.vnodes(), failure.getMessage());
    }
    shownFailure = shown;
    if (shown.source() == Source.CONNECTION) {
      committer.recordOutage();
    }
    hasClosingFailed = state instanceof Pausing && sink.isCreated();
    // A claim that blocked has served its delay, and the next one may block until the sink is back.
    long claimNanos = shown.source() == Source.ROWS ? 0 : loop.getNanoTime() - checkStartNanos;
    long delayNanos =
        !retrySoon && failure.getState() == SinkTaskState.SINK_TASK_STOPPED
            ? stoppedBackoff.drawDelay().toNanos()
            : Math.max(0, backoff.drawDelay().toNanos() - claimNanos);
    reconnectAfter(delayNanos);
    advanceState();
  }

  private void disconnectSink() {
    if (state instanceof Connected connected) {
      committer.stopDelivery();
      state = new Draining(connected.caller());
    }
  }

  private void closeConnection(SinkCaller caller) {
    committer.detachSink();
    state = new Closing();
    caller
        .closeConnection()
        .whenComplete(
            sinkTask
                .context()
                .guardCallback(
                    (_, failure) -> {
                      if (failure != null) {
                        LOG.debug(
                            "{}: closing the sink connection failed", sinkTask.name(), failure);
                      }
                      checkState(
                          state instanceof Closing,
                          "%s is in state %s after a close",
                          sinkTask.name(),
                          state);
                      state = new Disconnected();
                      advanceState();
                    }));
  }
}
