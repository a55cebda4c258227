package io.epochlog.coordinator.leader;

import static io.epochlog.coordinator.state.Refusals.createError;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Comparators;
import io.epochlog.coordinator.blobs.BlobService;
import io.epochlog.coordinator.blobs.DiskController;
import io.epochlog.coordinator.blobs.DiskController.Shortage;
import io.epochlog.coordinator.phase.RejectionReason;
import io.epochlog.coordinator.phase.ReportResult;
import io.epochlog.coordinator.read.DefaultReadBudget;
import io.epochlog.coordinator.read.LogLocator;
import io.epochlog.coordinator.read.ReadBudgetScheduler;
import io.epochlog.coordinator.read.ReaderController;
import io.epochlog.coordinator.state.LogState;
import io.epochlog.coordinator.state.external.ExternalLog;
import io.epochlog.coordinator.state.sink.Retention;
import io.epochlog.coordinator.state.sink.SinkState;
import io.epochlog.coordinator.term.BacklogTrend;
import io.epochlog.coordinator.term.CatchUpEstimator;
import io.epochlog.coordinator.term.CommandQueue;
import io.epochlog.coordinator.term.RateMeter;
import io.epochlog.coordinator.term.Term;
import io.epochlog.coordinator.term.WorkerRegistry;
import io.epochlog.coordinator.write.WriteProtocol;
import io.epochlog.coordinator.write.WriterController;
import io.epochlog.coordinator.write.external.ExternalController;
import io.epochlog.rpc.AssignmentPager;
import io.epochlog.rpc.JobRetention;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.ReportPhaseRequest;
import io.epochlog.rpc.proto.ReportPhaseResponse;
import io.epochlog.rpc.proto.SinkTaskId;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/** The leader's components for one job. */
final class JobController implements DiskController.Job {
  /** A sink's controller and its measured rates. */
  record SinkEntry(ReaderController readers, RateMeter committedRows, CatchUpEstimator catchUp) {}

  private final Term term;
  private final LogState log;
  private final WorkerRegistry workers;
  private final BlobService blobs;
  private final CommandQueue backgroundCommands;
  private final ReadBudgetScheduler readBudget;
  private final WriteProtocol writers;
  private final LogLocator locator;
  private final SplitStatusTable splits;
  private final Map<String, SinkEntry> sinksById = new LinkedHashMap<>();
  private final RateMeter savedRows = new RateMeter();
  private final RateMeter savedBytes = new RateMeter();
  private final BacklogTrend backlogTrend = new BacklogTrend();
  private long lastTickNanos = Long.MIN_VALUE;
  private long rejectedReportCount;
  private String lastShorteningWarning = "";
  private OptionalLong lastShorteningActiveNanos = OptionalLong.empty();

  JobController(
      Term term,
      LogState log,
      WorkerRegistry workers,
      BlobService blobs,
      CommandQueue backgroundCommands,
      DefaultReadBudget defaultReadBudget) {
    this.term = term;
    this.log = log;
    this.workers = workers;
    this.blobs = blobs;
    splits = new SplitStatusTable(log, term.getLoop());
    this.backgroundCommands = backgroundCommands;
    readBudget = new ReadBudgetScheduler(term, log, defaultReadBudget);
    LogLocator logLocator = new LogLocator(term, log, blobs.getNodes());
    locator = logLocator;
    Runnable listener =
        () -> {
          blobs.recordCheckpoint(log);
          recordCheckpoint();
          logLocator.announceCheckpoint();
          sinksById.values().forEach(entry -> entry.readers().advanceCommits());
        };
    writers =
        log.getSpec().hasSource()
            ? new WriterController(term, log, workers, blobs, backgroundCommands, listener)
            : new ExternalController(term, log, blobs, listener);
  }

  /**
   * Checks everything once in each {@code checkInterval}, at an offset that differs between jobs.
   * The other ticks serve only polls and open phases.
   */
  void handleTick(Duration checkInterval) {
    long intervalNanos = checkInterval.toNanos();
    long previousNanos = lastTickNanos;
    lastTickNanos = term.getActiveNanos() + Integer.toUnsignedLong(log.getId().hashCode());
    if (checkInterval.compareTo(term.getOptions().tickInterval()) <= 0
        || previousNanos / intervalNanos != lastTickNanos / intervalNanos) {
      advanceState();
      return;
    }
    writers.advanceUnlessSteady();
    locator.releaseExpiredPolls();
    readBudget.advanceState();
    sinksById.values().forEach(entry -> entry.readers().advanceCommits());
  }

  private void advanceState() {
    writers.advanceState();
    locator.advanceState();
    readBudget.advanceState();
    sinksById.forEach(
        (sinkId, entry) -> {
          if (log.findSink(sinkId) == null) {
            entry.readers().stop();
          }
        });
    if (sinksById.keySet().removeIf(sinkId -> log.findSink(sinkId) == null)) {
      term.invalidateAssignments();
    }
    long nowNanos = term.getLoop().getNanoTime();
    for (SinkState sink : log.getSinks()) {
      SinkEntry entry = getSinkEntry(sink);
      if (blobs.canStartSinkTasks()) {
        entry.readers().advanceState();
      }
      entry.catchUp().recordBacklog(nowNanos, log.getBacklogRows(sink));
      entry
          .committedRows()
          .recordTotal(
              nowNanos,
              sink.getCommittedRowCount(),
              Comparators.max(writers.getCheckpointInterval(), getCommitInterval(sink)));
    }
    recordSavedTotals();
  }

  private void recordCheckpoint() {
    recordSavedTotals();
    backlogTrend.recordBacklog(
        term.getLoop().getNanoTime(),
        log.getBacklogBytes() - log.getHistory().findLastRecord().orElseThrow().getStoredBytes(),
        Comparators.max(writers.getCheckpointInterval(), findLongestCommitInterval()));
  }

  private static Duration getCommitInterval(SinkState sink) {
    return Duration.ofMillis(sink.getSpec().getCommitIntervalMs());
  }

  private Duration findLongestCommitInterval() {
    return log.getSinks().stream()
        .map(JobController::getCommitInterval)
        .reduce(Duration.ZERO, Comparators::max);
  }

  private void recordSavedTotals() {
    long nowNanos = term.getLoop().getNanoTime();
    savedRows.recordTotal(nowNanos, log.getSaved().getTotalRows(), writers.getCheckpointInterval());
    savedBytes.recordTotal(
        nowNanos, log.getSaved().getTotalBytes(), writers.getCheckpointInterval());
  }

  void stop() {
    writers.stop();
    locator.stop();
    readBudget.stop();
    sinksById.values().forEach(entry -> entry.readers().stop());
  }

  /** Counts a report, or counts its rejection. A rejected report never affects a phase. */
  CompletableFuture<ReportPhaseResponse> recordReport(ReportPhaseRequest report) {
    String sinkId = report.getPhase().getSinkId();
    SinkState sink = log.findSink(sinkId);
    ReportResult result =
        sink == null
            ? writers.recordReport(report)
            : getSinkEntry(sink).readers().recordReport(report);
    if (result instanceof ReportResult.Rejected(RejectionReason reason)) {
      rejectedReportCount++;
      return completedFuture(
          ReportPhaseResponse.newBuilder().setRejectionReason(reason.name()).build());
    }
    return completedFuture(ReportPhaseResponse.getDefaultInstance());
  }

  @Override
  public long getGuaranteedBytes() {
    long releasableEndBytes =
        log.getSinks().stream()
            .mapToLong(sink -> getSinkEntry(sink).readers().getReleasableEndBytes())
            .min()
            .orElse(0);
    return Math.max(0, log.getRetainedBytes() + log.getReleasedBytes() - releasableEndBytes);
  }

  /**
   * Releases about {@code bytes} of the oldest rows beyond the default retention. It may be called
   * on each tick.
   */
  @Override
  public void shortenRetention(long bytes, Shortage shortage) {
    long targetReleasedBytes = log.getReleasedBytes() + Math.min(bytes, log.getRetainedBytes());
    for (SinkState sink : log.getSinks()) {
      ReaderController readers = getSinkEntry(sink).readers();
      readers.shortenRetention(
          targetReleasedBytes,
          () ->
              recordShortening(
                  shortage.describeShortening(JobRetention.getDuration(log.getSpec()))));
    }
  }

  /** Returns a warning if rows were released early within the last minute. */
  Optional<String> describeShortenedRetention() {
    return lastShorteningActiveNanos.isEmpty()
            || term.hasElapsed(lastShorteningActiveNanos.getAsLong(), Retention.DEFAULT_DURATION)
        ? Optional.empty()
        : Optional.of(lastShorteningWarning);
  }

  private void recordShortening(String warning) {
    lastShorteningWarning = warning;
    boolean isKnown = describeShortenedRetention().isPresent();
    lastShorteningActiveNanos = OptionalLong.of(term.getActiveNanos());
    if (!isKnown) {
      term.recordEvent(
          "job " + log.getSpec().getName() + ": " + describeShortenedRetention().orElseThrow());
    }
  }

  List<AssignmentPager.Reader> listReaders(WorkerIdentity worker) {
    if (blobs.hasMetadataLoss()) {
      // A running sink task may hold rows of the lost checkpoints, and must not commit them.
      return List.of();
    }
    return log.getSinks().stream()
        .flatMap(sink -> getSinkEntry(sink).readers().getAssignments(worker).stream())
        .toList();
  }

  ReaderController getReaders(SinkTaskId sinkTask) {
    SinkState sink = log.findSink(sinkTask.getSinkId());
    if (sink == null) {
      throw createError(ErrorCode.FENCED, "sink %s was removed", sinkTask.getSinkId());
    }
    return getSinkEntry(sink).readers();
  }

  SinkEntry getSinkEntry(SinkState sink) {
    return sinksById.computeIfAbsent(
        sink.getId().toString(),
        _ ->
            new SinkEntry(
                new ReaderController(
                    term, log, sink, workers, backgroundCommands, readBudget, locator),
                new RateMeter(),
                new CatchUpEstimator()));
  }

  SplitStatusTable getSplits() {
    return splits;
  }

  LogState getLog() {
    return log;
  }

  WriteProtocol getWriters() {
    return writers;
  }

  /** Refuses a job that has a source. */
  ExternalController getExternalWriters() {
    ExternalLog.requireExternal(log);
    return (ExternalController) writers;
  }

  ReadBudgetScheduler getReadBudget() {
    return readBudget;
  }

  LogLocator getLocator() {
    return locator;
  }

  double getSavedRowsPerSecond() {
    return savedRows.getRatePerSecond();
  }

  @Override
  public double getSavedBytesPerSecond() {
    return savedBytes.getRatePerSecond();
  }

  double getBacklogGrowthPerSecond() {
    return backlogTrend.computeGrowthPerSecond(
        getSavedBytesPerSecond(), findLongestCommitInterval());
  }

  long getRejectedReportCount() {
    return rejectedReportCount;
  }
}
