package io.epochlog.cli.bench;

import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.cli.verify.CheckResult;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.jobs.common.Formats;
import io.epochlog.rpc.proto.UpdateJobRequest;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One run: warm-up, the measured window (healthy, then outage and catch-up if requested), and the
 * check of every row.
 */
final class BenchRun {
  private static final Duration STEP_TIMEOUT = Duration.ofMinutes(2);

  /** How long an edge of the window waits for the sink to reach the head. */
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(5);

  private static final Duration MIN_DRAIN_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration OFFSET_REPORT_INTERVAL = Duration.ofSeconds(1);
  private static final int DRAIN_TIMEOUT_PER_OUTAGE = 10;

  private final LoadOptions load;
  private final LocalCluster cluster;
  private final AdminClient admin;
  private final BenchJob job;
  private final BenchSink sink;
  private final Consumer<String> notices;
  private final ProcessMeter meter;
  private final CommitTracker commits;
  private final JobMonitor monitor;
  private final NavigableMap<Phase, Long> phaseStartMillis = new TreeMap<>();
  private final CommitTracker onlineCommits;
  private final Map<Phase, Freshness.Summary> onlineFreshness = new EnumMap<>(Phase.class);
  private List<SinkObserver> observers = List.of();
  private @Nullable Double catchUpSeconds;
  private long nextOffsetReportMillis;
  private long gateEndMillis = Long.MAX_VALUE;

  BenchRun(
      LoadOptions load,
      LocalCluster cluster,
      AdminClient admin,
      BenchJob job,
      Consumer<String> notices) {
    this.load = load;
    this.cluster = cluster;
    this.admin = admin;
    this.job = job;
    this.sink = job.sink();
    this.notices = notices;
    meter = new ProcessMeter(cluster.getNodes().stream().map(BenchRun::describeProcess).toList());
    commits = new CommitTracker(job.source().getSchedule(), job.getSplitCount());
    onlineCommits = new CommitTracker(job.source().getSchedule(), job.getSplitCount());
    monitor = new JobMonitor(admin, job, this::checkHealth, notices);
  }

  BenchReport runBenchmark(long loadStartMillis) throws IOException, SQLException {
    monitor.waitUntilTime("warm-up", loadStartMillis);
    monitor.waitUntil(
        "warm-up",
        STEP_TIMEOUT,
        JobMonitor.SLOW_POLL,
        () -> monitor.getSinkStatus().getTruncatedEpoch() > 0);
    MeterReading start;
    MeterReading end;
    StoreFigures stores;
    SqlProgress progress = new SqlProgress(sink.database(), sink.getProgressTable());
    try (SinkObserver started =
            new SinkObserver(progress, job.getRows(), commits, load.vnodeCount);
        SinkObserver online =
            job.valkey() == null
                ? null
                : new SinkObserver(
                    job.valkey().getStore().openProgress(monitor.getStatus()),
                    job.getRows(),
                    onlineCommits,
                    load.vnodeCount)) {
      observers = online == null ? List.of(started) : List.of(started, online);
      monitor.waitUntilTime("warm-up", loadStartMillis + load.warmUp.toMillis());
      start = takeAlignedReading("warm-up");
      StoreFigures storesAtStart = readStores(progress);
      monitor.setRecordingSaves(true);
      runPhases(start.timeMillis());
      recordOnlineFreshness();
      end =
          load.pauseSource
              ? MeterReading.readAfterLastRow(commits, meter)
              : takeAlignedReading("last epoch");
      stores = readStores(progress).subtractCounters(storesAtStart);
      observers = List.of();
    }
    // The rows and barriers that were due in the window's last moment count too.
    waitForCheckpointAfter(end.timeMillis());
    monitor.setRecordingSaves(false);
    return createReport(start, end, stores, drainAndCheck());
  }

  private void runPhases(long startMillis) throws IOException, SQLException {
    startPhase(Phase.HEALTHY, startMillis);
    commits.setMeasuringFreshness(load.isPaced());
    // Waiting for the next epoch's commit adds the other half.
    long alignmentMillis = load.hasOutage() ? 0 : getCheckpointInterval().toMillis() / 2;
    monitor.waitUntilTime("healthy", startMillis + load.duration.toMillis() - alignmentMillis);
    commits.setMeasuringFreshness(false);
    if (!load.hasOutage()) {
      return;
    }
    try (SinkDatabase.Outage _ =
        monitor.callWhilePolling(
            "outage", STEP_TIMEOUT, () -> sink.database().startOutage(sink.getProgressTable()))) {
      long outageMillis = System.currentTimeMillis();
      startPhase(Phase.OUTAGE, outageMillis);
      monitor.waitUntilTime("outage", outageMillis + load.outage.toMillis());
      if (load.pauseSource) {
        waitForCheckpointAfter(System.currentTimeMillis());
        // Rows that become due from now on may never be offered.
        monitor.setRecordingSaves(false);
        pauseSource();
        commits.setFinalRowCount(monitor.getStatus().getSavedRows());
      }
      if (load.dropPageCache) {
        monitor.callWhilePolling("outage", STEP_TIMEOUT, this::evictBlobs);
      }
      if (load.restartReaders) {
        killWorkers();
      }
      commits.startCatchUp();
    }
    long returnMillis = System.currentTimeMillis();
    startPhase(Phase.CATCH_UP, returnMillis);
    if (load.restartReaders) {
      monitor
          .callWhilePolling("restart", STEP_TIMEOUT, this::startWorkers)
          .forEach(worker -> meter.addProcess(describeProcess(worker)));
    }
    monitor.waitUntil(
        "catch-up",
        getDrainTimeout(),
        JobMonitor.SLOW_POLL,
        () -> commits.getCaughtUpMillis().isPresent());
    catchUpSeconds = Math.max(0, commits.getCaughtUpMillis().orElseThrow() - returnMillis) / 1e3;
  }

  private void startPhase(Phase phase, long startMillis) {
    recordOnlineFreshness();
    phaseStartMillis.put(phase, startMillis);
    onlineCommits.setMeasuringFreshness(load.isPaced());
  }

  /** Assigns the online store's commits since the previous call to the current phase. */
  private void recordOnlineFreshness() {
    Freshness freshness = onlineCommits.takeFreshness();
    if (!freshness.isEmpty()) {
      onlineFreshness.put(phaseStartMillis.lastKey(), freshness.computeSummary());
    }
  }

  /**
   * Reads the meters when the sink has just committed an epoch. Work comes in a burst around each
   * barrier, so a window with other edges could count an epoch's rows without its CPU time.
   */
  private MeterReading takeAlignedReading(String activity) {
    long epoch = JobMonitor.getSinkStatus(admin.getJobStatus(BenchJob.NAME)).getTruncatedEpoch();
    monitor.waitUntil(
        activity,
        STEP_TIMEOUT,
        JobMonitor.FAST_POLL,
        () -> monitor.getSinkStatus().getTruncatedEpoch() > epoch);
    long deadlineMillis = System.currentTimeMillis() + HEAD_TIMEOUT.toMillis();
    monitor.waitUntil(
        activity,
        STEP_TIMEOUT,
        JobMonitor.FAST_POLL,
        () ->
            !load.isPaced()
                || commits.getRowCount() >= monitor.getStatus().getSavedRows()
                || System.currentTimeMillis() > deadlineMillis);
    return new MeterReading(
        System.currentTimeMillis(),
        monitor.getStatus().getLastCheckpoint().getDueAtMs(),
        monitor.getStatus().getSavedRows(),
        commits.getRowCount(),
        meter.readCpuSeconds());
  }

  /** Workers host the writers too, so the gate's time limits end here. */
  private void killWorkers() throws IOException {
    gateEndMillis = System.currentTimeMillis();
    waitForCheckpointAfter(gateEndMillis);
    monitor.setRecordingSaves(false);
    meter.removeProcesses(Role.WORKER.getName());
    cluster.getNodes(Role.WORKER).forEach(LocalNode::killProcess);
  }

  private List<LocalNode> startWorkers() throws IOException {
    cluster.startNodes();
    return cluster.getNodes(Role.WORKER);
  }

  private @Nullable Void evictBlobs() throws IOException {
    for (LocalNode node : cluster.getNodes(Role.BLOB)) {
      PageCache.evictFiles(node.getDataDirectory());
    }
    return null;
  }

  private void waitForCheckpointAfter(long timeMillis) {
    monitor.waitUntil(
        "drain",
        STEP_TIMEOUT,
        JobMonitor.SLOW_POLL,
        () -> monitor.getStatus().getLastCheckpoint().getDueAtMs() >= timeMillis);
  }

  private void pauseSource() {
    admin.updateJob(
        UpdateJobRequest.newBuilder().setJobName(BenchJob.NAME).setPaused(true).build());
    if (job.kafka() != null) {
      job.kafka().stopProducer();
    }
    // By then every writer has polled, and so has learned of the pause.
    waitForCheckpointAfter(System.currentTimeMillis() + getCheckpointInterval().toMillis());
    monitor.waitUntil(
        "pause",
        STEP_TIMEOUT,
        JobMonitor.SLOW_POLL,
        () -> monitor.getStatus().getLastCheckpoint().getRowCount() == 0);
  }

  private CheckResult drainAndCheck() throws SQLException {
    if (!load.pauseSource) {
      pauseSource();
    }
    monitor.waitUntil(
        "drain",
        getDrainTimeout(),
        JobMonitor.SLOW_POLL,
        () -> monitor.getStatus().getBacklogRows() == 0);
    notices.accept(
        "Checking %s rows against the regenerated input"
            .formatted(Formats.formatCount(monitor.getStatus().getSavedRows())));
    long[] rowCounts = monitor.fetchSavedRowCounts();
    CheckResult result = sink.checkOutput(job.getRows(), rowCounts);
    List<String> problems = new ArrayList<>(result.problems());
    if (job.valkey() != null) {
      OnlineStore store = job.valkey().getStore();
      for (int shard = 0; shard < store.urls().size(); shard++) {
        for (String problem :
            store
                .checkShard(shard, job.getRows(), job.getRows().sumBySplit(rowCounts))
                .problems()) {
          problems.add("Valkey shard " + shard + ": " + problem);
        }
      }
    }
    return new CheckResult(result.rowCount(), problems);
  }

  private BenchReport createReport(
      MeterReading start, MeterReading end, StoreFigures stores, CheckResult check)
      throws IOException {
    CheckpointHistory history = monitor.fetchHistory();
    List<String> problems = new ArrayList<>(check.problems());
    if (load.isPaced() && monitor.wasBackpressured()) {
      problems.add("the backlog reached its cap; raise --backlog-cap, or free some disk space");
    }
    return new BenchReport(
        load.seed,
        problems,
        check.rowCount(),
        start.measureWindowUntil(end),
        history.computeStoredBytesPerRow(),
        load.isPaced()
            ? monitor.getSaveDelays().computeMaxDelayMillis(history::getCompletionMillis)
            : null,
        commits.getFreshness().isEmpty() ? null : commits.getFreshness().computeSummary(),
        catchUpSeconds,
        commits.getCatchUpRowCount(),
        history.summarizePhases(
            phaseStartMillis, Math.min(gateEndMillis, end.timeMillis()), getCheckpointInterval()),
        meter.readPeakMemoryBytes(),
        stores);
  }

  private StoreFigures readStores(SqlProgress progress) throws SQLException {
    Map<String, Double> cpuSeconds = new LinkedHashMap<>();
    progress
        .readDatabaseCpuSeconds()
        .ifPresent(seconds -> cpuSeconds.put(StoreFigures.POSTGRES, seconds));
    if (job.valkey() != null) {
      cpuSeconds.put("valkey", job.valkey().readCpuSeconds());
    }
    long changedKeyCount =
        load.isKeyed() && sink.type() == BenchSink.Type.POSTGRES
            ? PostgresMeter.countChangedKeys(sink.database(), sink.table())
            : 0;
    return new StoreFigures(
        cpuSeconds,
        changedKeyCount,
        onlineFreshness,
        job.valkey() == null ? OptionalLong.empty() : job.valkey().readBytesPerKey());
  }

  private void checkHealth() {
    if (job.kafka() != null && System.currentTimeMillis() >= nextOffsetReportMillis) {
      nextOffsetReportMillis = System.currentTimeMillis() + OFFSET_REPORT_INTERVAL.toMillis();
      job.kafka().recordSavedOffsets(job.getRows().sumBySplit(monitor.fetchSavedRowCounts()));
    }
    meter.checkAlive();
    observers.forEach(SinkObserver::checkPolling);
  }

  private Duration getCheckpointInterval() {
    return Duration.ofMillis(monitor.getStatus().getSpec().getCheckpointIntervalMs());
  }

  private Duration getDrainTimeout() {
    return MIN_DRAIN_TIMEOUT.plus(load.outage.multipliedBy(DRAIN_TIMEOUT_PER_OUTAGE));
  }

  private static ProcessMeter.MeteredProcess describeProcess(LocalNode node) {
    return new ProcessMeter.MeteredProcess(
        node.getId().value(), node.getRole().getName(), node.findProcess().orElseThrow());
  }
}
