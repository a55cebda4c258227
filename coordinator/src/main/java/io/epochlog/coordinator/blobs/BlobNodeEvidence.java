package io.epochlog.coordinator.blobs;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.epochlog.coordinator.health.NodeHealth;
import io.epochlog.coordinator.health.ProbeOutcome;
import io.epochlog.rpc.proto.BlobProbeResult;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.WorkerIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns what writers and probes have seen of blob nodes into the faults of {@link NodeHealth}. A
 * suspicion starts an <em>examination</em> by probes. A node is at fault if it fails that, or if it
 * is suspected or down far more often than its peers. Unless the cluster has only one observer,
 * either takes two processes, because the fault may be that of a writer or of its link to the node.
 */
final class BlobNodeEvidence {
  /** A probe fails if it takes twice as long as on the slower peer, and this much more. */
  private static final long PROBE_MARGIN_MICROS = 100_000;

  /** With peers this slow, a node that has appends or other probes to finish is not at fault. */
  private static final long SLOW_PEER_WRITE_MICROS = 100_000;

  private static final int MAX_FAILED_PROBE_COUNT = 5;
  private static final int CLEARING_PASS_COUNT = 3;

  /** Outlasts the detection of a crash, which is no reason for a probation. */
  private static final long MIN_EXAMINATION_NANOS = Duration.ofSeconds(3).toNanos();

  /** All writers of a node notice one stall of it at about the same time. */
  private static final long MIN_INCIDENT_GAP_NANOS = Duration.ofSeconds(2).toNanos();

  private static final double INCIDENT_HALF_LIFE_NANOS = Duration.ofSeconds(30).toNanos();
  private static final double MAX_SUSPICION_COUNT = 5;

  /** Reached by two outages within 15 s, or by one in every 35 s. */
  private static final double MAX_OUTAGE_COUNT = 1.7;

  private static final double PEER_FACTOR = 3;

  /** The others must carry the ingest, as they do without one of three zones. */
  private static final int NODES_PER_EXCLUSION = 3;

  private final NodeHealth health;
  private final LongSupplier clock;
  private final Supplier<Set<String>> nodeIds;
  private final Map<String, Examination> examinations = new HashMap<>();
  private final Map<String, IncidentCounter> suspicions = new TreeMap<>();
  private final Map<String, IncidentCounter> outages = new TreeMap<>();

  BlobNodeEvidence(NodeHealth health, LongSupplier clock, Supplier<Set<String>> nodeIds) {
    this.health = health;
    this.clock = clock;
    this.nodeIds = nodeIds;
  }

  /** Records that the writer on {@code reporter} has found a node slow, silent or unreachable. */
  void recordSuspicion(String nodeId, WorkerIdentity reporter, int minReporterCount) {
    if (health.isExcluded(nodeId)) {
      return;
    }
    examinations.computeIfAbsent(nodeId, _ -> new Examination(clock.getAsLong()));
    IncidentCounter counter = suspicions.computeIfAbsent(nodeId, _ -> new IncidentCounter());
    // Reporters must alternate, so the count cannot come from one of them.
    if ((minReporterCount == 1 || !reporter.equals(counter.lastReporter))
        && counter.addIncident()) {
      counter.lastReporter = reporter;
      if (isOutlier(counter)) {
        recordFault(nodeId, "writers find it slow or silent far more often than other nodes");
      }
    }
  }

  /** Records that a node has become silent. */
  void recordOutage(String nodeId) {
    health.recordDiskTime(nodeId, Duration.ZERO);
    examinations.remove(nodeId);
    outages.computeIfAbsent(nodeId, _ -> new IncidentCounter()).addIncident();
    health.recordProbeOutcome(nodeId, ProbeOutcome.FAILED, "the node was silent");
  }

  /** Judges a node that is up again, when it is known how many others were silent with it. */
  void recordReturn(String nodeId) {
    IncidentCounter counter = outages.get(nodeId);
    long flappingCount = outages.values().stream().filter(IncidentCounter::showsFlapping).count();
    if (counter != null && counter.showsFlapping() && 2 * flappingCount < nodeIds.get().size()) {
      recordFault(nodeId, "it has repeatedly been silent");
    }
  }

  /** A new process is not judged by the evidence against its predecessor. */
  void recordRestart(String nodeId) {
    examinations.remove(nodeId);
    suspicions.remove(nodeId);
    outages.remove(nodeId);
  }

  /** Records a probe, and returns whether it has passed. */
  boolean recordProbe(BlobProbeResult probe, WorkerIdentity reporter, int minReporterCount) {
    String nodeId = probe.getNodeId();
    Examination examination = examinations.get(nodeId);
    // An observer's own packet loss delays a different node in each probe.
    long peerMicros =
        examination == null
            ? probe.getPeerDurationMicros()
            : examination.maxPeerMicros.merge(reporter, probe.getPeerDurationMicros(), Math::max);
    boolean passed =
        // A timeout shows nothing beyond its duration, which slow peers may nearly have reached.
        (probe.getError().isEmpty() || probe.getError().equals(ErrorCode.TIMEOUT.name()))
            && probe.getDurationMicros() <= 2 * peerMicros + PROBE_MARGIN_MICROS;
    if (examination == null) {
      health.recordProbeResult(nodeId, passed);
      return passed;
    }
    passed |= probe.getPeerDurationMicros() > probe.getWriteCount() * SLOW_PEER_WRITE_MICROS;
    if (passed) {
      examination.passCount++;
    } else {
      examination.failedReporters.add(reporter);
    }
    int failureCount = examination.failedReporters.size();
    boolean hasQuorum = examination.failedReporters.elementSet().size() >= minReporterCount;
    if (examination.passCount
        >= CLEARING_PASS_COUNT + (hasQuorum ? failureCount : Math.min(2, failureCount))) {
      examinations.remove(nodeId);
    } else if (!passed
        && hasQuorum
        && failureCount >= MAX_FAILED_PROBE_COUNT
        && clock.getAsLong() - examination.startNanos >= MIN_EXAMINATION_NANOS) {
      recordFault(
          nodeId,
          "%d of %d probes failed; the last, from %s, %s, and took %d ms on other nodes"
              .formatted(
                  failureCount,
                  failureCount + examination.passCount,
                  reporter.getNodeId(),
                  probe.getError().isEmpty()
                      ? "took " + probe.getDurationMicros() / 1_000 + " ms"
                      : "ended with " + probe.getError(),
                  probe.getPeerDurationMicros() / 1_000));
    }
    return passed;
  }

  boolean isUnderExamination(String nodeId) {
    return examinations.containsKey(nodeId);
  }

  private void recordFault(String nodeId, String evidence) {
    examinations.remove(nodeId);
    suspicions.remove(nodeId);
    long excludedCount = nodeIds.get().stream().filter(health::isExcluded).count();
    if (excludedCount < nodeIds.get().size() / NODES_PER_EXCLUSION) {
      health.recordFault(nodeId, evidence);
    }
  }

  private boolean isOutlier(IncidentCounter counter) {
    double totalCount = suspicions.values().stream().mapToDouble(IncidentCounter::getCount).sum();
    double peerCount = (totalCount - counter.getCount()) / Math.max(1, nodeIds.get().size() - 1);
    return counter.getCount() >= MAX_SUSPICION_COUNT + PEER_FACTOR * peerCount;
  }

  private static final class Examination {
    final long startNanos;

    /** The process of each failed probe. */
    final Multiset<WorkerIdentity> failedReporters = HashMultiset.create();

    /** By observer, the longest time that a peer has taken for one of its probes. */
    final Map<WorkerIdentity, Long> maxPeerMicros = new HashMap<>();

    int passCount;

    Examination(long startNanos) {
      this.startNanos = startNanos;
    }
  }

  /** A count that decays exponentially. */
  private final class IncidentCounter {
    @Nullable WorkerIdentity lastReporter;
    private double lastCount;
    private long lastNanos;

    /** Returns false if the incident is part of the previous one. */
    boolean addIncident() {
      if (lastCount > 0 && clock.getAsLong() - lastNanos < MIN_INCIDENT_GAP_NANOS) {
        return false;
      }
      lastCount = getCount() + 1;
      lastNanos = clock.getAsLong();
      return true;
    }

    double getCount() {
      return lastCount
          * StrictMath.pow(0.5, (clock.getAsLong() - lastNanos) / INCIDENT_HALF_LIFE_NANOS);
    }

    boolean showsFlapping() {
      return lastCount >= MAX_OUTAGE_COUNT && getCount() >= MAX_OUTAGE_COUNT / 2;
    }
  }
}
