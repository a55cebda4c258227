package io.epochlog.worker.source;

import io.epochlog.client.stream.SegmentSchedule;
import io.epochlog.client.writer.ActorWriter;
import io.epochlog.client.writer.CoordinatorSession;
import io.epochlog.client.writer.SegmentWriter;
import io.epochlog.client.writer.WriterContext;
import io.epochlog.client.writer.WriterPlan;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.rpc.AnsweredReports;
import io.epochlog.rpc.BarrierTimer;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.StageTimer;
import io.epochlog.rpc.WriterPositionTracker;
import io.epochlog.rpc.proto.AddSplitsRequest;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.PhaseId;
import io.epochlog.rpc.proto.PollWriterRequest;
import io.epochlog.rpc.proto.PollWriterResponse;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Stage;
import io.epochlog.rpc.proto.WriterAssignment;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes one assignment's vnodes of a log, with barriers from the coordinator: it starts each
 * barrier when it is due, and reports each durable segment for its checkpoint. Confined to the
 * writers' loop.
 */
final class BarrierWriter implements AutoCloseable {
  /** Runs the writer's actors. Called on the loop, so no method may block. */
  interface Listener {
    /**
     * Every actor must call {@link ActorWriter#endSegment} until it has ended segment {@code
     * epoch}.
     *
     * @return whether this worker could not keep up with its sources during the segment
     */
    boolean handleBarrier(long epoch);

    /**
     * A barrier is close. Actors should call {@link ActorWriter#flushRows}, and the last of them
     * {@code onFlushed}, from any thread. Ignoring this only makes the checkpoint slower.
     */
    void prepareForBarrier(Runnable onFlushed);

    /** Actors that had no capacity may have some now. */
    void handleCapacity();

    /** Sets this writer's share of the job's {@code rows_per_second}, if the job has that limit. */
    void setRowRate(double rowsPerSecond);

    /** Returns the share of that limit that this writer could use, if it has been measured. */
    OptionalDouble measureRateDemand();

    /** Returns {@link PollWriterRequest#getUnreadRowCountsMap}. */
    Map<Integer, Long> countUnreadRows();

    /** Returns whether an actor would take rows if it had capacity. */
    boolean isWaitingForCapacity();

    InputStatus getInputStatus();

    /** The generation is over, and the writer has closed itself. */
    void handleFenced();
  }

  private static final Logger LOG = LoggerFactory.getLogger(BarrierWriter.class);

  /** Lets the changes of many actors share one poll. */
  private static final Duration STATUS_DELAY = Duration.ofMillis(10);

  private final CoordinatorSession session;
  private final WriterAssignment assignment;
  private final Listener listener;
  private final GuardedLoop loop;
  private final SegmentWriter segments;
  private final WriterPositionTracker position;
  private final BarrierTimer barriers;
  private final AnsweredReports answeredReports = new AnsweredReports();
  private final EarlyFlushTimer earlyFlush;
  private final StageTimer stages;

  /** When each segment has ended that is not durable yet, oldest first. */
  private final Queue<Long> segmentEndNanos = new ArrayDeque<>();

  private final SegmentSchedule.Entry schedule;
  private final AtomicBoolean statusCheckScheduled = new AtomicBoolean();
  private @Nullable InputStatus sentStatus;

  private boolean saturated;

  /** The report of a segment that has become durable ahead of its barrier. */
  private ReportPhaseRequest.@Nullable Builder earlyReport;

  /** Creates a writer that calls {@code listener} only from later tasks of the loop. */
  BarrierWriter(
      WriterContext context,
      WriterAssignment assignment,
      SegmentSchedule.Entry schedule,
      Listener listener) {
    this.schedule = schedule;

    this.assignment = assignment;
    this.listener = listener;
    position = new WriterPositionTracker(assignment);
    PhaseId phase = assignment.getStartPhase();
    session =
        new CoordinatorSession(context, WriterPlan.fromAssignment(assignment), new SessionDriver());
    segments = session.getSegments();
    loop = session.getLoop();
    stages = new StageTimer(loop::getNanoTime);
    Duration interval = Duration.ofMillis(assignment.getJob().getCheckpointIntervalMs());
    barriers = new BarrierTimer(loop, phase.getEpoch(), this::startBarrier);
    earlyFlush = new EarlyFlushTimer(loop, interval, this::startEarlyFlush);
    loop.execute(
        () ->
            sendReport(
                ReportPhaseRequest.newBuilder()
                    .setPhase(phase)
                    .setWorker(segments.getWriterId().getWorker())));
  }

  SegmentWriter getSegments() {
    return segments;
  }

  /**
   * Replaces the held poll if an error has appeared or cleared, or the input has ended.
   * Thread-safe.
   */
  void reportInputStatus() {
    if (statusCheckScheduled.compareAndSet(false, true)) {
      loop.schedule(STATUS_DELAY, this::checkInputStatus);
    }
  }

  /** See {@link EarlyFlushTimer#includePrefetch}. */
  void includePrefetchInLead() {
    earlyFlush.includePrefetch();
  }

  /**
   * Returns the next barrier if it has been announced, or 0. The actors may end its segment before
   * {@link Listener#handleBarrier}, and the report then waits for that call.
   */
  long getPendingEpoch() {
    return barriers.getPendingEpoch();
  }

  /** Tells the coordinator of the source's splits, and runs {@code onAccepted} once it has them. */
  void addSplits(List<String> splitIds, Runnable onAccepted) {
    AddSplitsRequest.Builder request =
        AddSplitsRequest.newBuilder().setWriter(segments.getWriterId()).addAllSplitIds(splitIds);
    session.tryCallCoordinator(
        Request.newBuilder().setAddSplits(request).build(), _ -> onAccepted.run());
  }

  /** Drops every row that is not part of a reported checkpoint. */
  @Override
  public void close() {
    session.close();
    schedule.close();
  }

  private void checkInputStatus() {
    statusCheckScheduled.set(false);
    InputStatus status = listener.getInputStatus();
    if (sentStatus != null
        && (status.error().isEmpty() != sentStatus.error().isEmpty()
            || (status.unfinishedSplitCount() == 0 && sentStatus.unfinishedSplitCount() > 0))) {
      session.pollCoordinator();
    }
  }

  private void announceBarrier() {
    Duration delay = barriers.getNextBarrierDelay();
    earlyFlush.announceBarrier(delay);
    if (delay.isPositive()) {
      schedule.announceBarrier(loop.getNanoTime() + delay.toNanos());
    }
  }

  private void startBarrier(long epoch) {
    schedule.startSegment(loop.getNanoTime());
    segmentEndNanos.add(loop.getNanoTime());
    earlyFlush.recordBarrier();
    saturated = listener.handleBarrier(epoch);
    if (earlyReport != null) {
      reportSegment(earlyReport);
      earlyReport = null;
    }
    announceBarrier();
  }

  private void startEarlyFlush() {
    long previousEpoch = barriers.getStartedEpoch();
    Runnable onDurable =
        () -> {
          if (barriers.getStartedEpoch() == previousEpoch) {
            earlyFlush.finishFlush();
          }
        };
    listener.prepareForBarrier(() -> loop.execute(() -> segments.flushBlocks(onDurable)));
  }

  private void reportSegment(ReportPhaseRequest.Builder report) {
    Long endNanos = segmentEndNanos.poll();
    if (endNanos != null) {
      stages.recordStage(Stage.STAGE_SEGMENT_UPLOAD, endNanos);
    }
    sendReport(
        report
            .setSaturated(saturated)
            .setStartPosition(position.advancePosition(report.getSegment())));
  }

  private void sendReport(ReportPhaseRequest.Builder report) {
    sendReport(report.clearActors().addAllActors(assignment.getActorsList()).build());
  }

  private void sendReport(ReportPhaseRequest report) {
    session.callCoordinator(
        Request.newBuilder().setReportPhase(report).build(),
        response -> {
          if (report.getPhase().getEpoch() == barriers.getStartedEpoch() && report.hasSegment()) {
            schedule.finishSegment();
          }
          answeredReports.addReport(report);
          String reason = response.getReportPhase().getRejectionReason();
          if (!reason.isEmpty()) {
            PhaseId phase = report.getPhase();
            LOG.info("{}: {} report was rejected: {}", describeWriter(), phase.getKind(), reason);
          }
        });
  }

  private String describeWriter() {
    return "Writer of job %s, generation %d"
        .formatted(assignment.getJob().getName(), assignment.getStartPhase().getGeneration());
  }

  private final class SessionDriver implements CoordinatorSession.Driver {
    @Override
    public boolean isWaitingForCapacity() {
      return listener.isWaitingForCapacity();
    }

    @Override
    public void completePoll(PollWriterRequest.Builder poll) {
      InputStatus input = listener.getInputStatus();
      sentStatus = input;
      String separator = poll.getError().isEmpty() || input.error().isEmpty() ? "" : "; ";
      poll.setBarrierEpoch(barriers.getAnnouncedEpoch())
          .setError(input.error() + separator + poll.getError())
          .setStartStoredBytes(assignment.getStartStoredBytes())
          .addAllStages(stages.takeDueTimes())
          .setInputRejected(input.inputRejected())
          .putAllUnreadRowCounts(listener.countUnreadRows())
          .setUnfinishedSplitCount(input.unfinishedSplitCount());
      listener.measureRateDemand().ifPresent(poll::setDemandedRowsPerSecond);
    }

    @Override
    public void handlePollResponse(PollWriterResponse response) {
      barriers.applyResponse(response);
      answeredReports.takeMissingReports(response).forEach(BarrierWriter.this::sendReport);
      listener.setRowRate(response.getRowsPerSecond());
      announceBarrier();
    }

    @Override
    public void handleDurableSegment(ReportPhaseRequest.Builder report) {
      if (report.getPhase().getEpoch() > barriers.getStartedEpoch()) {
        earlyFlush.finishFlush();
        earlyReport = report;
      } else {
        reportSegment(report);
      }
    }

    @Override
    public void handleCapacity() {
      listener.handleCapacity();
    }

    @Override
    public void handleRetry(RpcException failure) {
      LOG.debug("{}: a request failed and is repeated", describeWriter(), failure);
    }

    @Override
    public void handleRefusal(RpcException refusal) {
      if (refusal.getCode() == ErrorCode.FENCED) {
        LOG.info("{}: the generation is over", describeWriter());
      } else {
        LOG.warn(
            "{}: the coordinator refused a request: {}", describeWriter(), refusal.getMessage());
      }
      schedule.close();
      listener.handleFenced();
    }
  }
}
