package io.epochlog.coordinator.health;

import static java.util.Objects.requireNonNull;

import com.google.common.primitives.Longs;
import io.epochlog.core.id.VnodeRange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Turns the reports of one log's writers into the deadline of the open phase, and into evidence for
 * {@link NodeHealth}. Confined to the coordinator thread.
 */
public final class WriterMonitor {
  /** Leaves over half of a checkpoint's 3 s for recovery. */
  private static final long MIN_DEADLINE_NANOS = Duration.ofMillis(1200).toNanos();

  /** While reports keep arriving, the missing ones are only the last of a queue. */
  private static final long MIN_REPORT_GAP_NANOS = Duration.ofMillis(350).toNanos();

  /** Two heartbeat periods. It applies only to a worker whose report is also missing. */
  private static final long MAX_SILENCE_NANOS = Duration.ofMillis(750).toNanos();

  private static final long MIN_PHASE_NANOS = Duration.ofMillis(400).toNanos();

  /** How long after a verdict its slowness may appear on another worker. */
  private static final long MOVE_NANOS = Duration.ofSeconds(30).toNanos();

  private static final long SLOW_DATA_EXPIRY_NANOS = Duration.ofMinutes(2).toNanos();

  /** Workers whose missing writers must be replaced. */
  public record Timeout(List<String> nodeIds, String cause) {}

  private record Verdict(String nodeId, List<VnodeRange> vnodes, long timeNanos) {}

  /** Vnodes that have been slow on two workers. Their writer may take twice {@code delayNanos}. */
  private record SlowData(VnodeRange vnodes, long delayNanos, long lastSeenNanos) {}

  private final NodeHealth health;
  private final long maxPhaseNanos;
  private final SlownessScores scores;
  private final IngestCapacity capacity = new IngestCapacity();
  private final Map<String, WriterSample> samples = new LinkedHashMap<>();
  private final List<Verdict> verdicts = new ArrayList<>();
  private final List<SlowData> slowData = new ArrayList<>();
  private Map<String, List<VnodeRange>> writers = Map.of();
  private long checkpointCount;
  private long phaseStartNanos;
  private long lastBlockedNanos;
  private long epochNanos;
  private long peerDelayNanos;

  /**
   * The longest report of the recent checkpoints, which counts a tenth less with each further one.
   */
  private long recentDelayNanos;

  private int consecutiveMissCount;

  /** Creates a monitor whose deadlines are at most {@code maxPhaseDuration}. */
  public WriterMonitor(NodeHealth health, Duration maxPhaseDuration) {
    this.health = health;
    this.scores = new SlownessScores(health);
    this.maxPhaseNanos = maxPhaseDuration.toNanos();
  }

  /** Opens the start phase of new groups, with the vnodes of each worker by node id. */
  public void startGeneration(Map<String, List<VnodeRange>> plannedWriters) {
    writers = plannedWriters;
    checkpointCount = 0;
    samples.clear();
    phaseStartNanos = health.getNanoTime();
  }

  /**
   * Opens a checkpoint whose barrier follows the previous one by {@code sincePreviousNanos}, and
   * whose deadline counts from {@code startNanos} of the health model's clock.
   */
  public void openCheckpoint(long sincePreviousNanos, long startNanos) {
    checkpointCount++;
    samples.clear();
    phaseStartNanos = startNanos;
    epochNanos = Math.max(1, sincePreviousNanos);
  }

  /** Adds an accepted report. The last one of a checkpoint may lead to verdicts. */
  public void recordReport(WriterSample sample) {
    if (samples.put(sample.nodeId(), sample) != null
        || samples.size() < writers.size()
        || checkpointCount == 0) {
      return;
    }
    consecutiveMissCount = 0;
    recentDelayNanos =
        samples.values().stream()
            .mapToLong(WriterSample::delayNanos)
            .reduce(recentDelayNanos / 10 * 9, Math::max);
    // A generation's first segment also waits for new blobs, connections and source readers.
    if (checkpointCount > 1) {
      judgeCheckpoint(List.copyOf(samples.values()));
    }
  }

  /**
   * Returns the workers that the open phase should wait for no longer, and excludes those that are
   * to blame.
   *
   * @param canUpload false if a new generation would wait for blob nodes just as long
   */
  public Optional<Timeout> checkDeadline(boolean canUpload) {
    long elapsedNanos = health.getNanoTime() - phaseStartNanos;
    lastBlockedNanos = canUpload ? lastBlockedNanos : health.getNanoTime();
    if (samples.size() == writers.size()
        || elapsedNanos < MIN_PHASE_NANOS
        || (health.isLeaderCutOff() && elapsedNanos <= maxPhaseNanos)) {
      return Optional.empty();
    }
    List<String> missingIds =
        writers.keySet().stream().filter(id -> !samples.containsKey(id)).toList();
    List<WriterSample> peers =
        samples.values().stream()
            .filter(sample -> checkpointCount == 0 || sample.storedBytes() > 0)
            .toList();
    peerDelayNanos = Quantiles.findUpperValue(peers.stream().mapToLong(WriterSample::delayNanos));
    List<String> silentIds = new ArrayList<>();
    for (String nodeId : missingIds) {
      if (health.getSilence(nodeId).toNanos() > MAX_SILENCE_NANOS + peerDelayNanos
          && health.hasAlternativeTo(nodeId)
          && health.recordSilentWorker(nodeId)) {
        silentIds.add(nodeId);
      }
    }
    if (!silentIds.isEmpty()) {
      return Optional.of(new Timeout(silentIds, silentIds + " sent no report and no heartbeat"));
    }
    // No writer is to blame for the time without blob nodes.
    long uploadNanos = Math.min(elapsedNanos, health.getNanoTime() - lastBlockedNanos);
    if (uploadNanos > 2 * MIN_DEADLINE_NANOS && peers.isEmpty() && !health.isLeaderCutOff()) {
      missingIds.forEach(
          id -> health.getSuspects().recordSuspicion(id, "its writer does not report"));
      if (!health.hasAlternativeTo(missingIds.getFirst())) {
        health.readmitPassingWorkers("the only other worker's writer does not report");
      }
      if (missingIds.stream()
          .allMatch(id -> health.isExcluded(id) && health.hasAlternativeTo(id))) {
        return Optional.of(
            new Timeout(missingIds, missingIds + " did not report, and are excluded"));
      }
    }
    if (uploadNanos <= computeDeadlineNanos(missingIds, peers.size())) {
      return Optional.empty();
    }
    boolean blamed =
        !health.isLeaderCutOff()
            && (!peers.isEmpty()
                || (missingIds.size() == 1 && health.hasAlternativeTo(missingIds.getFirst())));
    if (blamed && missingIds.size() == 1 && attributeToData(missingIds.getFirst(), elapsedNanos)) {
      return Optional.empty();
    }
    String cause = "did not report within " + TimeUnit.NANOSECONDS.toMillis(elapsedNanos) + " ms";
    if (blamed) {
      String comparison =
          peers.isEmpty()
              ? ""
              : ", against " + TimeUnit.NANOSECONDS.toMillis(peerDelayNanos) + " ms on its peers";
      for (String nodeId : missingIds) {
        rememberVerdict(nodeId);
        health.recordFailedWorker(nodeId, "its writer " + cause + comparison);
      }
    }
    consecutiveMissCount++;
    return Optional.of(new Timeout(missingIds, missingIds + " " + cause));
  }

  /**
   * Slow peers predict a slow recovery, so the deadline stays close to them while a recovery can
   * still meet 3 s, and then grows fast. It also grows with the doubt: if no peer has uploaded, if
   * many are missing, and with each recovery that did not help. If most are missing, a recovery is
   * unlikely to help at all.
   */
  private long computeDeadlineNanos(List<String> missingIds, int peerCount) {
    if (missingIds.size() > Math.max(1, peerCount)
        || !health.hasAlternativeTo(missingIds.getFirst())) {
      return maxPhaseNanos;
    }
    double doubt =
        1 + consecutiveMissCount + (peerCount == 0 ? 0.5 : (missingIds.size() - 1.0) / peerCount);
    if (checkpointCount <= 1 && health.areMostWorkersContended()) {
      // A new writer may still have to load and compile its code.
      doubt += 2;
    }
    long lastReportNanos =
        samples.values().stream().mapToLong(WriterSample::delayNanos).max().orElse(0);
    long expectedNanos =
        Longs.max(
            MIN_DEADLINE_NANOS + SlownessScores.SYNCS_PER_SEGMENT * health.estimateDiskNanos(),
            lastReportNanos + MIN_REPORT_GAP_NANOS,
            // On slow links, a barrier and a report may each wait a round trip for an exchange.
            2 * Math.min(peerDelayNanos, recentDelayNanos),
            3 * peerDelayNanos - MIN_DEADLINE_NANOS);
    long dataNanos = missingIds.stream().mapToLong(this::findDataDelayNanos).min().orElse(0);
    long otherNanos = 2 * dataNanos + health.getLeaderDelay().estimateReportDelayNanos();
    return Math.min(maxPhaseNanos, (long) (doubt * (double) expectedNanos) + otherNanos);
  }

  private void judgeCheckpoint(List<WriterSample> reported) {
    slowData.removeIf(data -> health.getNanoTime() - data.lastSeenNanos() > SLOW_DATA_EXPIRY_NANOS);
    double seconds = (double) epochNanos / 1e9;
    if (capacity.addCheckpoint(reported, seconds)) {
      health.recordCapacityShortage();
    }
    scores
        .addCheckpoint(
            reported, Math.min(1, seconds), health.estimateDiskNanos(), this::confirmSlowData)
        .forEach(this::applyFinding);
  }

  private void applyFinding(SlownessScores.Finding finding) {
    String nodeId = finding.sample().nodeId();
    if (health.hasAlternativeTo(nodeId)
        && !attributeToData(nodeId, finding.sample().delayNanos())) {
      rememberVerdict(nodeId);
      health.recordSlowWorker(nodeId, finding.evidence());
    }
  }

  private void rememberVerdict(String nodeId) {
    verdicts.removeIf(verdict -> verdict.nodeId().equals(nodeId));
    verdicts.add(new Verdict(nodeId, getVnodes(nodeId), health.getNanoTime()));
  }

  /**
   * Clears the worker that was blamed for some of the same vnodes, and returns true, unless there
   * is none or its probes confirm that verdict.
   */
  private boolean attributeToData(String nodeId, long delayNanos) {
    for (Verdict earlier : verdicts) {
      Optional<VnodeRange> shared =
          earlier.vnodes().stream()
              .flatMap(vnodes -> findSharedVnodes(nodeId, vnodes).stream())
              .findFirst();
      if (!earlier.nodeId().equals(nodeId)
          && shared.isPresent()
          && health.getNanoTime() - earlier.timeNanos() < MOVE_NANOS
          && !health.hasLastProbeFailed(earlier.nodeId())) {
        slowData.add(new SlowData(shared.orElseThrow(), delayNanos, health.getNanoTime()));
        verdicts.remove(earlier);
        health.clearWorker(
            earlier.nodeId(), "vnodes " + shared.orElseThrow() + " are also slow on " + nodeId);
        return true;
      }
    }
    return false;
  }

  /** Returns whether slow data explains {@code sample}, and postpones its expiry if so. */
  private boolean confirmSlowData(WriterSample sample) {
    if (sample.delayNanos() >= 2 * findDataDelayNanos(sample.nodeId())) {
      return false;
    }
    slowData.replaceAll(
        data ->
            findSharedVnodes(sample.nodeId(), data.vnodes()).isPresent()
                ? new SlowData(data.vnodes(), data.delayNanos(), health.getNanoTime())
                : data);
    return true;
  }

  private long findDataDelayNanos(String nodeId) {
    return slowData.stream()
        .filter(data -> findSharedVnodes(nodeId, data.vnodes()).isPresent())
        .mapToLong(SlowData::delayNanos)
        .max()
        .orElse(0);
  }

  /** Returns a part of {@code vnodes} that the worker {@code nodeId} writes. */
  private Optional<VnodeRange> findSharedVnodes(String nodeId, VnodeRange vnodes) {
    return getVnodes(nodeId).stream()
        .filter(vnodes::overlaps)
        .map(
            own ->
                new VnodeRange(
                    Math.max(own.start(), vnodes.start()), Math.min(own.end(), vnodes.end())))
        .findFirst();
  }

  private List<VnodeRange> getVnodes(String nodeId) {
    return requireNonNull(writers.get(nodeId));
  }
}
