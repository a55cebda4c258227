package io.epochlog.benchmarks.kafka;

import io.epochlog.cli.bench.BenchReport;
import io.epochlog.cli.bench.BenchSink;
import io.epochlog.cli.bench.CommitTracker;
import io.epochlog.cli.bench.LoadOptions;
import io.epochlog.cli.bench.MeterReading;
import io.epochlog.cli.bench.Phase;
import io.epochlog.cli.bench.ProcessMeter;
import io.epochlog.cli.bench.StoreFigures;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.InputRows;
import io.epochlog.connector.generator.GeneratorSource;
import io.epochlog.jobs.common.CommandException;
import io.epochlog.jobs.common.Formats;
import io.epochlog.jobs.common.Polling;
import io.epochlog.testing.KafkaCluster;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;

/** One run, with the steps and the measured window of {@code epochlog bench}. */
final class KafkaRun {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(5);

  private final LoadOptions load;
  private final Workload workload;
  private final ClientGroup clients;
  private final Consumer<String> notices;
  private final List<ProcessMeter.MeteredProcess> processes = new ArrayList<>();
  private final ProcessMeter meter;
  private final GeneratorSource source;
  private final CommitTracker commits;
  private final RunProgress progress;
  private final TopicSegments segments;
  private final NavigableMap<Phase, Long> phaseStartMillis = new TreeMap<>();
  private @Nullable Double catchUpSeconds;
  private long nextNoticeMillis;

  KafkaRun(
      LoadOptions load,
      Workload workload,
      KafkaCluster cluster,
      Admin admin,
      ClientGroup clients,
      Consumer<String> notices) {
    this.load = load;
    this.workload = workload;
    this.clients = clients;
    this.notices = notices;
    for (int broker = 0; broker < KafkaOptions.BROKER_COUNT; broker++) {
      processes.add(
          new ProcessMeter.MeteredProcess(
              KafkaCluster.getBrokerName(broker), "broker", cluster.getBrokerProcess(broker)));
    }
    processes.addAll(clients.getProcesses());
    meter = new ProcessMeter(processes);
    source = Workload.createSource(workload.generatorOptions(), workload.vnodeCount());
    commits = new CommitTracker(source.getSchedule(), workload.vnodeCount());
    progress = new RunProgress(workload, source.getSchedule(), commits);
    segments = new TopicSegments(cluster, workload, admin);
    nextNoticeMillis = workload.startMillis() + PROGRESS_INTERVAL.toMillis();
  }

  BenchReport runBenchmark(BenchSink sink) throws IOException, SQLException {
    clients.setListener(progress::recordEvent);
    clients.sendToAll(workload);
    MeterReading start;
    MeterReading end;
    try (ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor()) {
      // Deletions fall midway between barriers, where they delay a commit the least.
      long intervalMillis = Workload.BARRIER_INTERVAL.toMillis();
      executor.scheduleAtFixedRate(
          () -> segments.deleteConsumedSegments(progress.getConsumedOffsets()),
          workload.getDueMillis(1) + intervalMillis / 2 - System.currentTimeMillis(),
          intervalMillis,
          TimeUnit.MILLISECONDS);
      waitUntilTime("warm-up", workload.startMillis() + load.warmUp.toMillis());
      start = takeAlignedReading("warm-up");
      progress.setRecordingSaves(true);
      runPhases(start.timeMillis());
      if (load.pauseSource) {
        end = MeterReading.readAfterLastRow(commits, meter);
      } else {
        end = takeAlignedReading("last epoch");
        waitForCheckpointAfter(end.timeMillis());
      }
      progress.setRecordingSaves(false);
    }
    clients.sendToAll(LoadState.DRAINING);
    waitUntil("drain", progress::isDrained);
    clients.sendToAll(LoadState.FINISHED);
    waitUntil("drain", () -> load.isKeyed() || progress.hasAllDigests());
    notices.accept(
        "Checking %s rows against the regenerated input"
            .formatted(Formats.formatCount(commits.getRowCount())));
    CheckResult check =
        load.isKeyed()
            ? sink.checkOutput(
                InputRows.ofGenerator(source.getGenerator()), progress.getSavedRowCounts())
            : progress.checkDigests(source.getGenerator());
    return new BenchReport(
        load.seed,
        check.problems(),
        check.rowCount(),
        start.measureWindowUntil(end),
        (double) segments.measureStoredBytes() / Math.max(1, check.rowCount()),
        load.isPaced() ? progress.computeMaxSaveDelayMillis() : null,
        commits.getFreshness().isEmpty() ? null : commits.getFreshness().computeSummary(),
        catchUpSeconds,
        commits.getCatchUpRowCount(),
        progress.summarizeCheckpoints(phaseStartMillis, end.timeMillis()),
        meter.readPeakMemoryBytes(),
        StoreFigures.NONE);
  }

  private void runPhases(long startMillis) throws IOException {
    phaseStartMillis.put(Phase.HEALTHY, startMillis);
    commits.setMeasuringFreshness(load.isPaced());
    long alignmentMillis = load.hasOutage() ? 0 : Workload.BARRIER_INTERVAL.toMillis() / 2;
    waitUntilTime("healthy", startMillis + load.duration.toMillis() - alignmentMillis);
    commits.setMeasuringFreshness(false);
    if (!load.hasOutage()) {
      return;
    }
    clients.sendToAll(LoadState.OUTAGE);
    long outageMillis = System.currentTimeMillis();
    phaseStartMillis.put(Phase.OUTAGE, outageMillis);
    waitUntilTime("outage", outageMillis + load.outage.toMillis());
    if (load.pauseSource) {
      waitForCheckpointAfter(System.currentTimeMillis());
      progress.setRecordingSaves(false);
      clients.sendToAll(LoadState.DRAINING);
      waitUntil("pause", progress::haveProducersStopped);
      commits.setFinalRowCount(Arrays.stream(progress.getSavedRowCounts()).sum());
    }
    if (load.dropPageCache) {
      segments.evictFromPageCache();
    }
    long backlogRowCount = progress.getCheckpointRowCount() - commits.getRowCount();
    long returnMillis = System.currentTimeMillis();
    phaseStartMillis.put(Phase.CATCH_UP, returnMillis);
    commits.startCatchUp();
    clients.sendToAll(load.restartReaders ? LoadState.RESTARTED : LoadState.RUNNING);
    notices.accept(
        "The outage lasted %d ms and left %s rows"
            .formatted(returnMillis - outageMillis, Formats.formatCount(backlogRowCount)));
    waitUntil("catch-up", () -> commits.getCaughtUpMillis().isPresent());
    catchUpSeconds = Math.max(0, commits.getCaughtUpMillis().orElseThrow() - returnMillis) / 1e3;
  }

  /** Reads the meters when the consumers have just read all rows of a new checkpoint. */
  private MeterReading takeAlignedReading(String activity) throws IOException {
    long dueMillis = progress.getCheckpointDueMillis();
    waitUntil(activity, () -> progress.getCheckpointDueMillis() > dueMillis);
    long deadlineMillis = System.currentTimeMillis() + HEAD_TIMEOUT.toMillis();
    waitUntil(
        activity,
        () ->
            commits.getRowCount() >= progress.getCheckpointRowCount()
                || System.currentTimeMillis() > deadlineMillis);
    return progress.takeReading(meter);
  }

  private void waitForCheckpointAfter(long timeMillis) throws IOException {
    waitUntil("drain", () -> progress.getCheckpointDueMillis() >= timeMillis);
  }

  private void waitUntilTime(String activity, long endMillis) throws IOException {
    while (System.currentTimeMillis() < endMillis) {
      pollOnce(activity);
    }
  }

  private void waitUntil(String activity, BooleanSupplier condition) throws IOException {
    Duration timeout = STEP_TIMEOUT.plus(load.outage.multipliedBy(10));
    long deadlineMillis = System.currentTimeMillis() + timeout.toMillis();
    while (!condition.getAsBoolean()) {
      if (System.currentTimeMillis() > deadlineMillis) {
        throw new CommandException(
            activity + " did not end within " + Formats.formatDuration(timeout));
      }
      pollOnce(activity);
    }
  }

  private void pollOnce(String activity) throws IOException {
    clients.checkAlive(processes);
    long nowMillis = System.currentTimeMillis();
    if (nowMillis >= nextNoticeMillis) {
      nextNoticeMillis = nowMillis + PROGRESS_INTERVAL.toMillis();
      notices.accept(
          "%4d s  %-9s %s rows saved, %s consumed"
              .formatted(
                  (nowMillis - workload.startMillis()) / 1000,
                  activity,
                  Formats.formatCount(progress.getCheckpointRowCount()),
                  Formats.formatCount(commits.getRowCount())));
    }
    Polling.sleepFor(POLL_INTERVAL);
  }
}
