package io.epochlog.worker.source;

import io.epochlog.client.assignment.JobSources;
import io.epochlog.client.connector.SourceMonitor;
import io.epochlog.client.connector.Split;
import io.epochlog.client.connector.SplitProgress;
import io.epochlog.client.isolation.ConnectorFailures;
import io.epochlog.client.isolation.DeadLetterCounter;
import io.epochlog.client.writer.WriterContext;
import io.epochlog.core.runtime.GuardedLoop;
import io.epochlog.core.runtime.ScheduledTask;
import io.epochlog.rpc.CoordinatorCaller;
import io.epochlog.rpc.proto.ReportSplitsRequest;
import io.epochlog.rpc.proto.ReportSplitsResponse;
import io.epochlog.rpc.proto.Request;
import io.epochlog.rpc.proto.Response;
import io.epochlog.rpc.proto.SplitMeasurement;
import io.epochlog.rpc.proto.SplitStatus;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/**
 * Gives a {@link SourceMonitor} the checkpointed offsets, and the coordinator its results. It
 * outlives its writer by one round, for the offsets at the end of the input. Confined to the
 * writers' loop.
 */
final class SplitReporter {
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** Keeps the first round out of the recovery. */
  private static final Duration START_DELAY = Duration.ofSeconds(1);

  private final GuardedLoop loop;
  private final CoordinatorCaller coordinator;
  private final SourceCaller caller;
  private final SourceMonitor monitor;
  private final String logId;
  private final Duration interval;
  private final DeadLetterCounter deadLetters;

  /** Null during a round. */
  private @Nullable ScheduledTask timer;

  private boolean writerClosed;

  SplitReporter(
      WriterContext context, JobResources resources, SourceMonitor monitor, Duration interval) {
    this.monitor = monitor;
    this.interval = interval;
    loop = context.createGuardedLoop();
    coordinator = context.getCoordinator();
    caller = new SourceCaller(loop, resources, "source-monitor");
    logId = resources.logId();
    deadLetters = new DeadLetterCounter(loop::getNanoTime);
  }

  void startReports() {
    timer = loop.schedule(START_DELAY, this::startRound);
  }

  void stopReports() {
    writerClosed = true;
    if (timer != null) {
      timer.cancel();
      startRound();
    }
  }

  private void startRound() {
    timer = null;
    boolean isLast = writerClosed;
    loop.handleOutcome(
        sendReport(ReportSplitsRequest.newBuilder()),
        response -> {
          ReportSplitsResponse checkpoint = response.getReportSplits();
          if (isLast && !checkpoint.getInputEnded()) {
            finishRound(isLast);
          } else {
            caller.callSource(
                () -> measureSplits(checkpoint),
                measurement -> sendMeasurement(measurement, isLast),
                failure ->
                    sendMeasurement(
                        SplitMeasurement.newBuilder()
                            .setEpoch(checkpoint.getEpoch())
                            .addWarnings("the source's lag is unknown: " + failure)
                            .build(),
                        isLast));
          }
        },
        _ -> finishRound(isLast));
  }

  private void sendMeasurement(SplitMeasurement measurement, boolean isLast) {
    loop.handleOutcome(
        sendReport(ReportSplitsRequest.newBuilder().setMeasurement(measurement)),
        _ -> finishRound(isLast),
        _ -> finishRound(isLast));
  }

  private void finishRound(boolean isLast) {
    if (isLast) {
      loop.close();
    } else {
      timer = loop.schedule(writerClosed ? Duration.ZERO : interval, this::startRound);
    }
  }

  private CompletableFuture<Response> sendReport(ReportSplitsRequest.Builder report) {
    return coordinator.poll(
        Request.newBuilder().setReportSplits(report.setLogId(logId)).build(), CALL_TIMEOUT);
  }

  /** Runs on the caller's thread. */
  private SplitMeasurement measureSplits(ReportSplitsResponse checkpoint) {
    List<Split> splits = checkpoint.getSplitsList().stream().map(JobSources::createSplit).toList();
    monitor.setDeadLetterListener(deadLetters);
    Queue<String> warnings = new ConcurrentLinkedQueue<>();
    SplitMeasurement.Builder measurement =
        SplitMeasurement.newBuilder().setEpoch(checkpoint.getEpoch());
    for (SplitProgress progress : monitor.handleCheckpoint(splits, warnings::add)) {
      SplitStatus.Builder split =
          measurement
              .addSplitsBuilder()
              .setSplitId(progress.splitId())
              .setName(progress.name())
              .setOffset(progress.offset());
      SplitProgress.Lag lag = progress.lag();
      if (lag != null) {
        Duration age = lag.age();
        boolean isRetentionUnknown = Double.isNaN(lag.retentionUsed());
        split
            .getLagBuilder()
            .setRecordCount(lag.recordCount())
            .setAgeUnknown(age == null)
            .setAgeMs(age == null ? 0 : age.toMillis())
            .setRetentionUnknown(isRetentionUnknown)
            .setRetentionUsed(isRetentionUnknown ? 0 : lag.retentionUsed());
      }
    }
    warnings.forEach(
        warning -> measurement.addWarnings(ConnectorFailures.truncateMessage(warning)));
    deadLetters.findCount().ifPresent(measurement::setDeadLetters);
    return measurement.build();
  }
}
