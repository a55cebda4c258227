package io.epochlog.client.reader;

import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.Backoff;
import io.epochlog.rpc.proto.LaneState;
import io.epochlog.rpc.proto.ReportLaneRequest;
import io.epochlog.rpc.proto.ReportLaneResponse;
import io.epochlog.rpc.proto.TruncationPoints;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The life cycle of a lane's sink connections. Confined to the reader loop.
 *
 * <p>The cycle is disconnected, claiming, writing, closing, disconnected. A failure, a pause and
 * fencing all close the connection and drop what was prefetched. The next connection starts from
 * the truncation points and the sink's own progress, so there is one recovery path.
 *
 * <p>Writing starts only when the coordinator has recorded the claim. A sink that may hold rows is
 * therefore never taken for a new one, even if its first commit was not reported.
 */
final class LaneController implements LaneReporter.Listener, TransactionWriter.Listener {
  private static final Logger LOG = LoggerFactory.getLogger(LaneController.class);

  private final Lane lane;
  private final LaneReporter reporter;
  private final Backoff backoff;
  private final CompletableFuture<Void> termination;
  private @Nullable SinkCaller sink;
  private @Nullable LaneWriter writer;
  private @Nullable ScheduledTask retryTimer;

  /** Shown until the operation that failed succeeds, so that the state does not alternate. */
  private @Nullable LaneFailure lastFailure;

  private boolean lastFailureWasClaim;
  private long claimStartNanos;
  private boolean admitted;
  private boolean paused;
  private boolean disconnecting;
  private boolean closed;

  LaneController(Lane lane, TruncationPoints truncation, CompletableFuture<Void> termination) {
    this.lane = lane;
    this.termination = termination;
    this.backoff = lane.context.createBackoff();
    this.reporter = new LaneReporter(lane, truncation, this);
  }

  void startLane() {
    lane.context.getMemory().addLane(lane.sinkId);
    reporter.startReports();
  }

  void closeLane() {
    closed = true;
    reporter.close();
    if (sink != null && sink.isBusy()) {
      sink.abortTask();
    }
    advanceState();
  }

  @Override
  public ReportLaneRequest.Builder createReport() {
    ReportLaneRequest.Builder report =
        ReportLaneRequest.newBuilder().setRecordClaim(writer != null && !lane.isClaimRecorded);
    if (paused && sink == null) {
      return report.setState(LaneState.LANE_PAUSED);
    }
    return Stream.of(
            writer == null ? null : writer.getReadFailure(),
            lastFailure,
            sink == null ? null : sink.getSlowCallFailure())
        .filter(Objects::nonNull)
        .findFirst()
        .map(failure -> report.setState(failure.getState()).setError(failure.getMessage()))
        .orElseGet(
            () ->
                report.setState(writer == null ? LaneState.LANE_STARTING : LaneState.LANE_RUNNING));
  }

  @Override
  public void handleResponse(ReportLaneResponse response) {
    admitted = true;
    paused = response.getPaused();
    if (response.getClaimRecorded()) {
      lane.isClaimRecorded = true;
    }
    lane.rateLimiter.setRowsPerSecond(response.getRowsPerSecond());
    advanceState();
  }

  @Override
  public void handleFencing() {
    admitted = false;
    advanceState();
  }

  @Override
  public void handleProgress(TruncationPoints points, boolean hasNewRows) {
    reporter.setTruncation(points);
    clearFailure();
    if (hasNewRows) {
      reporter.requestReport();
    }
  }

  @Override
  public void handleFailure(LaneFailure failure, boolean retrySoon) {
    if (!closed && (lastFailure == null || lastFailure.getState() != failure.getState())) {
      LOG.warn("{} of vnodes {}: {}", lane.name, lane.vnodes, failure.getMessage());
    }
    lastFailure = failure;
    lastFailureWasClaim = writer == null;
    retryTimer =
        lane.loop.schedule(
            drawRetryDelay(failure, retrySoon),
            () -> {
              retryTimer = null;
              advanceState();
            });
    advanceState();
  }

  @Override
  public void handleIdleSink() {
    advanceState();
  }

  /**
   * A claim that blocked has served its delay, and the next one may block until the sink is back.
   */
  private Duration drawRetryDelay(LaneFailure failure, boolean retrySoon) {
    if (!retrySoon && failure.getState() == LaneState.LANE_STOPPED) {
      return lane.context.drawStoppedRetryDelay();
    }
    long claimNanos = lastFailureWasClaim ? lane.loop.getNanoTime() - claimStartNanos : 0;
    return Duration.ofNanos(Math.max(0, backoff.drawDelay().toNanos() - claimNanos));
  }

  private void advanceState() {
    boolean shouldRun = admitted && !paused && !closed && retryTimer == null;
    if (sink != null) {
      if (!shouldRun || disconnecting) {
        disconnectSink(sink);
      } else if (writer != null && lane.isClaimRecorded) {
        writer.advanceState();
      }
    } else if (shouldRun) {
      connectSink();
    } else if (closed && !termination.isDone()) {
      lane.context.getMemory().removeLane(lane.sinkId);
      lane.executor.close();
      termination.complete(null);
    }
  }

  private void connectSink() {
    SinkCaller caller = new SinkCaller(lane);
    sink = caller;
    claimStartNanos = lane.loop.getNanoTime();
    caller
        .claimVnodes()
        .thenAccept(progress -> createWriter(caller, progress))
        .whenComplete(
            lane.context.guardCallback(
                (result, failure) -> {
                  if (failure == null) {
                    advanceState();
                  } else {
                    handleFailure(
                        caller.convertFailure(failure, "the claim of vnodes " + lane.vnodes),
                        false);
                  }
                }));
  }

  private void createWriter(SinkCaller caller, List<VnodeProgress> progress) {
    writer =
        lane.coordinated
            ? new CoordinatedWriter(lane, caller, this, this::clearFailure)
            : new TransactionWriter(
                lane, caller, reporter.getTruncation(), progress, ScanRange.UNBOUNDED, this);
    if (lastFailureWasClaim) {
      clearFailure();
    }
    reporter.requestReport();
  }

  private void clearFailure() {
    if (lastFailure != null) {
      LOG.info("{} of vnodes {} has resumed", lane.name, lane.vnodes);
    }
    lastFailure = null;
    backoff.resetDelay();
  }

  /** Waits for the running task, because it may be reading the prefetched frames. */
  private void disconnectSink(SinkCaller caller) {
    disconnecting = true;
    if (writer != null) {
      writer.stopWriting();
    }
    if (caller.isBusy()) {
      return;
    }
    if (writer != null) {
      writer.releaseFrames();
      writer = null;
    }
    caller
        .closeConnection()
        .whenComplete(
            lane.context.guardCallback(
                (result, failure) -> {
                  if (failure != null) {
                    LOG.debug("{}: closing the sink connection failed", lane.name, failure);
                  }
                  sink = null;
                  disconnecting = false;
                  advanceState();
                }));
  }
}
