package io.epochlog.coordinator.health;

import static java.util.Objects.requireNonNull;

import io.epochlog.coordinator.proto.NodeHealthRecord;
import io.epochlog.rpc.proto.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The health of the workers and blob nodes. Confined to the coordinator thread.
 *
 * <ul>
 *   <li>healthy to degraded: a worker is slower than its peers, and cannot be spared. It keeps its
 *       work.
 *   <li>healthy or degraded to excluded: a node fails or is slower than its peers, or a new process
 *       joins running jobs. It gets no work, and is shown as probing while it passes probes.
 *   <li>excluded to degraded: the other workers cannot keep up without a slow one.
 *   <li>degraded or excluded to healthy: it has completed its {@link Probation}.
 * </ul>
 */
public final class NodeHealth {
  /** Fewer workers than this may well fail together, even if they are the majority. */
  public static final int MIN_MASS_LOSS_COUNT = 4;

  /** After this long, the leader accepts that most workers are gone. */
  public static final Duration MASS_LOSS_TIMEOUT = Duration.ofSeconds(6);

  private static final Duration OVERDUE_SILENCE = Duration.ofMillis(500);

  /** At most one in this many workers, and at least one, is excluded although it can work. */
  private static final int WORKERS_PER_EXCLUSION = 3;

  private static final int CONTENDED_CPU_PERCENT = 50;

  /** The second rollback gets the longest probation, so that a flapping node causes no third. */
  private static final int ROLLBACK_FACTOR =
      (int) (Probation.MAX_DURATION_NANOS / Probation.FIRST_DURATION_NANOS);

  /** How long a slow worker stays in use after the others could not keep up without it. */
  private static final long DEGRADED_NANOS = Duration.ofSeconds(60).toNanos();

  /** A record's weight for a worker that can work, by which 0.5.0 gives it a full share. */
  private static final int FULL_WEIGHT_PERCENT = 100;

  /** A node that is not healthy, or recently was not. */
  private static final class Entry {
    private @Nullable Probation probation;
    private boolean excluded;

    /** False for an excluded worker that has failed, and is not merely slow. */
    private boolean canWork = true;

    private String evidence = "";
    private String probeEvidence = "";
    private long lastProbationNanos;
    private long returnNanos;
  }

  private final LongSupplier clock;
  private final Consumer<String> eventListener;
  private final ConnectorHealth connectors;
  private final SuspectWorkers suspects = new SuspectWorkers(this);
  private final LeaderDelay leaderDelay = new LeaderDelay();
  private final SortedMap<String, Entry> entries = new TreeMap<>();
  private final Map<String, Long> heartbeatNanos = new HashMap<>();
  private final Map<String, Long> diskNanos = new HashMap<>();
  private final Map<String, Integer> foreignCpuPercents = new HashMap<>();
  private List<String> upWorkerIds = List.of();
  private long version;
  private boolean leaderCutOff;
  private long shortageEndNanos;
  private long firstHeartbeatNanos = Long.MAX_VALUE;

  /** Creates a model in which every node is healthy. {@code clock} omits the leader's pauses. */
  public NodeHealth(LongSupplier clock, Consumer<String> eventListener) {
    this.clock = clock;
    this.eventListener = eventListener;
    connectors = new ConnectorHealth(clock, this::recordChange, suspects);
  }

  public ConnectorHealth getConnectors() {
    return connectors;
  }

  public LeaderDelay getLeaderDelay() {
    return leaderDelay;
  }

  SuspectWorkers getSuspects() {
    return suspects;
  }

  /** Returns a value that changes with every verdict. */
  public long getVersion() {
    return version;
  }

  /** Records that a node is alive. */
  public void recordHeartbeat(String nodeId) {
    heartbeatNanos.put(nodeId, getNanoTime());
    if (!isExcluded(nodeId)) {
      firstHeartbeatNanos = Math.min(firstHeartbeatNanos, getNanoTime());
    }
  }

  /** Returns whether {@code duration} has passed since a node that is not excluded first polled. */
  public boolean hasElapsedSinceFirstHeartbeat(Duration duration) {
    return getNanoTime() - duration.toNanos() >= firstHeartbeatNanos;
  }

  /** Returns the time since a node's last heartbeat, or since the start of the term. */
  public Duration getSilence(String nodeId) {
    return Duration.ofNanos(getNanoTime() - heartbeatNanos.getOrDefault(nodeId, 0L));
  }

  /** Records how long a blob node's disk takes for a write and its fsync; zero if it is idle. */
  public void recordDiskTime(String nodeId, Duration duration) {
    if (duration.isZero()) {
      diskNanos.remove(nodeId);
    } else {
      diskNanos.put(nodeId, duration.toNanos());
    }
  }

  /** Records the part of a worker's processors that other processes take. */
  public void recordForeignCpuPercent(String nodeId, int percent) {
    foreignCpuPercents.put(nodeId, percent);
  }

  /** Sets the workers that send heartbeats and are not draining. */
  public void setUpWorkerIds(List<String> nodeIds) {
    upWorkerIds = nodeIds;
  }

  /** Excludes a node, unless it is excluded already. */
  public void recordFault(String nodeId, String evidence) {
    excludeNode(nodeId, Probation.BACKOFF_FACTOR, /* canWork= */ false, evidence);
  }

  /** Excludes a worker that has crashed or has missed a deadline, which costs a rollback. */
  public void recordFailedWorker(String nodeId, String evidence) {
    if (isExcluded(nodeId)) {
      getEntry(nodeId).canWork = false;
      recordProbeOutcome(nodeId, ProbeOutcome.FAILED, "");
    }
    excludeNode(nodeId, ROLLBACK_FACTOR, /* canWork= */ false, evidence);
  }

  /**
   * Excludes a worker for its missing heartbeats, and returns true, unless those of most workers
   * are overdue. It is then the leader that is slow or cut off.
   */
  public boolean recordSilentWorker(String nodeId) {
    Duration silence = getSilence(nodeId);
    Duration overdue = silence.multipliedBy(3).dividedBy(5);
    long silentCount =
        upWorkerIds.stream().filter(id -> getSilence(id).compareTo(overdue) > 0).count();
    if (2 * silentCount > upWorkerIds.size()) {
      return false;
    }
    recordFailedWorker(nodeId, "no heartbeat for " + silence.toMillis() + " ms");
    return true;
  }

  /** Excludes a worker that is slower than its peers, unless the cluster cannot spare it. */
  void recordSlowWorker(String nodeId, String evidence) {
    if (countExcludedWorkers() < getMaxExcludedCount() && getNanoTime() >= shortageEndNanos) {
      excludeNode(nodeId, Probation.BACKOFF_FACTOR, /* canWork= */ true, evidence);
    } else if (isHealthy(nodeId)) {
      Entry entry = getEntry(nodeId);
      entry.evidence = evidence;
      degradeWorker(nodeId, entry);
    }
  }

  /**
   * Records a worker's new process. A restart counts as a repair, unless the fault is a repeated
   * one and another worker can take the work.
   *
   * @param needsWarmUp whether it gets no work until it has passed one probe
   */
  public void recordNewProcess(String nodeId, boolean needsWarmUp) {
    if (isExcluded(nodeId)
        && getEntry(nodeId).lastProbationNanos > Probation.FIRST_DURATION_NANOS
        && hasAlternativeTo(nodeId)) {
      return;
    }
    if (needsWarmUp) {
      Entry entry = getEntry(nodeId);
      entry.excluded = true;
      entry.canWork = false;
      entry.evidence = "";
      entry.probeEvidence = "";
      entry.probation = new Probation(0, getNanoTime());
      version++;
    } else if (!isHealthy(nodeId)) {
      readmitNode(nodeId, "it has restarted");
    }
  }

  /** Withdraws a verdict, because the slowness has followed the data. One probe must confirm it. */
  void clearWorker(String nodeId, String reason) {
    Entry entry = getEntry(nodeId);
    entry.lastProbationNanos = 0;
    if (entry.probation != null) {
      entry.probation = new Probation(0, getNanoTime());
      recordChange(nodeId + " is cleared: " + reason);
    }
  }

  /** Gives work to the excluded workers that can do any, because the others cannot keep up. */
  void recordCapacityShortage() {
    shortageEndNanos = getNanoTime() + DEGRADED_NANOS;
    for (String nodeId : upWorkerIds) {
      Entry entry = entries.get(nodeId);
      if (entry == null || !entry.excluded) {
        continue;
      }
      if (isPassingProbes(nodeId)) {
        readmitNode(nodeId, "it passes probes, and the other workers cannot keep up");
      } else if (entry.canWork) {
        entry.evidence += "; the other workers cannot keep up without it";
        degradeWorker(nodeId, entry);
      }
    }
  }

  /** Ends the probation of every worker that passes its probes. */
  void readmitPassingWorkers(String reason) {
    listPassingWorkerIds().forEach(id -> readmitNode(id, "it passes probes, and " + reason));
  }

  /** Returns the excluded workers that pass their probes, and so can serve for a comparison. */
  List<String> listPassingWorkerIds() {
    return upWorkerIds.stream().filter(this::isPassingProbes).toList();
  }

  private boolean isPassingProbes(String nodeId) {
    return isExcluded(nodeId) && requireNonNull(findProbation(nodeId)).isPassing();
  }

  /** Returns whether a node should get no work. */
  public boolean isExcluded(String nodeId) {
    Entry entry = entries.get(nodeId);
    return entry != null && entry.excluded;
  }

  /** Returns whether a node that is not healthy should be probed now. */
  public boolean isProbeDue(String nodeId) {
    Probation probation = findProbation(nodeId);
    return probation != null && probation.isProbeDue(getNanoTime());
  }

  /** Records a probe, and readmits the node if that completes its probation. */
  public void recordProbeResult(String nodeId, boolean passed) {
    recordProbeOutcome(nodeId, passed ? ProbeOutcome.PASSED : ProbeOutcome.SLOW, "");
  }

  /** Like {@link #recordProbeResult}, with the text that the status shows. */
  public void recordProbeOutcome(String nodeId, ProbeOutcome outcome, String evidence) {
    Probation probation = findProbation(nodeId);
    if (probation == null) {
      return;
    }
    getEntry(nodeId).probeEvidence = evidence;
    if (probation.recordOutcome(outcome, getNanoTime())) {
      readmitNode(nodeId, "it has passed its probes");
    } else if (outcome == ProbeOutcome.PASSED
        && upWorkerIds.contains(nodeId)
        && countExcludedWorkers() > getMaxExcludedCount()) {
      readmitNode(nodeId, "it has passed a probe, and too many workers are excluded");
    }
  }

  /** Judges connector errors and expires the history of healthy nodes. Called on each tick. */
  public void advanceState() {
    detectMassLoss();
    connectors.advanceState();
    if (!entries.isEmpty()
        && connectors.failsOnAll(upWorkerIds.stream().filter(id -> !isExcluded(id)).toList())) {
      readmitPassingWorkers("a connector fails on all other workers");
    }
    if (entries
        .values()
        .removeIf(
            entry ->
                entry.probation == null
                    && (entry.lastProbationNanos == 0
                        || getNanoTime() - entry.returnNanos > Probation.HISTORY_NANOS))) {
      version++;
    }
  }

  /**
   * Returns whether most workers have fallen silent together. The fault is then probably the
   * leader's, which should neither blame them nor move their work to the rest.
   */
  public boolean isLeaderCutOff() {
    return leaderCutOff;
  }

  /** Workers that get no replies retry at growing intervals, so the state ends at a lower count. */
  private void detectMassLoss() {
    int overdueCount = 0;
    for (String nodeId : upWorkerIds) {
      long silenceNanos = getNanoTime() - heartbeatNanos.getOrDefault(nodeId, 0L);
      overdueCount +=
          silenceNanos > OVERDUE_SILENCE.toNanos() && silenceNanos < MASS_LOSS_TIMEOUT.toNanos()
              ? 1
              : 0;
    }
    boolean wasCutOff = leaderCutOff;
    leaderCutOff =
        overdueCount >= MIN_MASS_LOSS_COUNT
            && overdueCount > (wasCutOff ? 0.4 : 0.5) * upWorkerIds.size();
    if (wasCutOff && !leaderCutOff) {
      // The last workers to reconnect get a full timeout for it.
      upWorkerIds.stream()
          .filter(id -> getSilence(id).compareTo(MASS_LOSS_TIMEOUT) < 0)
          .forEach(this::recordHeartbeat);
    }
  }

  /** Forgets a node that has been removed from the cluster. */
  public void removeNode(String nodeId) {
    entries.remove(nodeId);
    heartbeatNanos.remove(nodeId);
    foreignCpuPercents.remove(nodeId);
    diskNanos.remove(nodeId);
    connectors.removeExclusions(use -> use.nodeId().equals(nodeId));
    version++;
  }

  /** Sets the health and the evidence of {@code status}, whose id and state are set. */
  public void describeNode(NodeStatus.Builder status) {
    List<String> evidence = new ArrayList<>();
    String health = "healthy";
    Entry entry = entries.get(status.getId());
    if (entry != null && entry.probation != null) {
      boolean isNew = entry.evidence.isEmpty();
      String inactive = isNew || entry.probation.isPassing() ? "probing" : "excluded";
      health = entry.excluded ? inactive : "degraded";
      evidence.add(isNew ? "a new process gets work once it has passed a probe" : entry.evidence);
      if (!entry.probeEvidence.isEmpty()) {
        evidence.add("last probe: " + entry.probeEvidence);
      }
    }
    if (evidence.addAll(connectors.listEvidence(status.getId())) && health.equals("healthy")) {
      health = "degraded";
    }
    if (status.getState().equals("down")) {
      status.setHealth("excluded").setEvidence("the leader receives no heartbeat");
    } else {
      status.setHealth(health).setEvidence(String.join("; ", evidence));
    }
  }

  /** Returns, by node id, what the next leader needs to continue. */
  public SortedMap<String, NodeHealthRecord> createRecords() {
    SortedMap<String, NodeHealthRecord.Builder> records = new TreeMap<>();
    entries.forEach(
        (nodeId, entry) ->
            records.put(
                nodeId,
                NodeHealthRecord.newBuilder()
                    .setExcluded(entry.excluded)
                    .setWeightPercent(entry.canWork ? FULL_WEIGHT_PERCENT : 0)
                    .setEvidence(entry.evidence)
                    .setProbationMs(TimeUnit.NANOSECONDS.toMillis(entry.lastProbationNanos))));
    connectors.addRecords(records);
    SortedMap<String, NodeHealthRecord> built = new TreeMap<>();
    records.forEach((nodeId, record) -> built.put(nodeId, record.setNodeId(nodeId).build()));
    return built;
  }

  /** Continues from an earlier leader's record. The node's probation starts again. */
  public void restoreRecord(NodeHealthRecord record) {
    Entry entry = getEntry(record.getNodeId());
    entry.excluded = record.getExcluded();
    entry.evidence = record.getEvidence();
    entry.lastProbationNanos = TimeUnit.MILLISECONDS.toNanos(record.getProbationMs());
    if (entry.excluded || !entry.evidence.isEmpty()) {
      entry.canWork = record.getWeightPercent() > 0;
      entry.probation =
          entry.excluded
              ? new Probation(entry.lastProbationNanos, 0)
              : new Probation(0, DEGRADED_NANOS);
    }
    connectors.restoreRecord(record);
    version++;
  }

  long getNanoTime() {
    return clock.getAsLong();
  }

  List<String> getUpWorkerIds() {
    return upWorkerIds;
  }

  /** Returns the nodes that are not healthy, or recently were not. */
  Set<String> getTrackedNodeIds() {
    return entries.keySet();
  }

  boolean isHealthy(String nodeId) {
    return findProbation(nodeId) == null;
  }

  boolean hasLastProbeFailed(String nodeId) {
    Probation probation = findProbation(nodeId);
    return probation != null && probation.hasLastProbeFailed();
  }

  /** Returns whether most workers compete with other processes, as on one overloaded machine. */
  boolean areMostWorkersContended() {
    return Quantiles.findMedian(
            upWorkerIds.stream().mapToLong(id -> foreignCpuPercents.getOrDefault(id, 0)))
        >= CONTENDED_CPU_PERCENT;
  }

  /** Returns whether another worker could take over the work of {@code nodeId}. */
  boolean hasAlternativeTo(String nodeId) {
    return upWorkerIds.stream().anyMatch(id -> !id.equals(nodeId) && !isExcluded(id));
  }

  /**
   * Returns the time of a write and its fsync that most replica sets have on their slowest disk.
   */
  long estimateDiskNanos() {
    return Quantiles.findUpperValue(diskNanos.values().stream().mapToLong(Long::longValue));
  }

  private void excludeNode(String nodeId, int backoffFactor, boolean canWork, String evidence) {
    Entry entry = getEntry(nodeId);
    if (!entry.excluded) {
      entry.excluded = true;
      entry.canWork = canWork;
      entry.evidence = evidence;
      entry.lastProbationNanos = Probation.extendDuration(entry.lastProbationNanos, backoffFactor);
      entry.probation = new Probation(entry.lastProbationNanos, getNanoTime());
      recordChange(nodeId + " is excluded: " + evidence);
    }
  }

  private void degradeWorker(String nodeId, Entry entry) {
    entry.excluded = false;
    entry.probation = new Probation(0, getNanoTime() + DEGRADED_NANOS);
    recordChange(nodeId + " is degraded and keeps its work: " + entry.evidence);
  }

  private void readmitNode(String nodeId, String reason) {
    Entry entry = new Entry();
    entry.lastProbationNanos = getEntry(nodeId).lastProbationNanos;
    entry.returnNanos = getNanoTime();
    entries.put(nodeId, entry);
    recordChange(nodeId + " is healthy: " + reason);
  }

  private void recordChange(String message) {
    version++;
    eventListener.accept(message);
  }

  private Entry getEntry(String nodeId) {
    return entries.computeIfAbsent(nodeId, _ -> new Entry());
  }

  private @Nullable Probation findProbation(String nodeId) {
    Entry entry = entries.get(nodeId);
    return entry == null ? null : entry.probation;
  }

  /** A new process does not count, because no plan has relied on it. */
  private long countExcludedWorkers() {
    return upWorkerIds.stream()
        .filter(id -> isExcluded(id) && !getEntry(id).evidence.isEmpty())
        .count();
  }

  private int getMaxExcludedCount() {
    return Math.min(
        upWorkerIds.size() - 1, Math.max(1, upWorkerIds.size() / WORKERS_PER_EXCLUSION));
  }
}
