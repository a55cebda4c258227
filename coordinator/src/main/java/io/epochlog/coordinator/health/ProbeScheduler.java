package io.epochlog.coordinator.health;

import static java.util.Objects.requireNonNull;

import io.epochlog.rpc.proto.ProbeResult;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides which probe each worker runs, and judges the results. A worker runs one at a time. A load
 * probe that looks slow is compared with the same probe on a healthy worker. Confined to the
 * coordinator thread.
 */
public final class ProbeScheduler {
  /** What a probe is to show. */
  public sealed interface Subject {
    /**
     * The worker can encode and upload a share of the ingest.
     *
     * @param warmUp whether the process is new, so that it should also run the jobs' connectors
     */
    record Load(boolean warmUp) implements Subject {}

    /** How long a healthy worker takes for a load probe. */
    record Baseline() implements Subject {}

    /** The worker reaches the blob nodes, as a step in the examination of {@code suspectId}. */
    record Reach(String suspectId) implements Subject {}

    /** The worker can use a connector. */
    record Connector(ConnectorUse use) implements Subject {}
  }

  /** A probe that has been ordered. */
  public record Probe(long id, Subject subject, long startNanos) {}

  private static final long TIMEOUT_NANOS = Duration.ofSeconds(15).toNanos();
  private static final String TIMEOUT_ERROR = "no result";
  private static final long BASELINE_EXPIRY_NANOS = Duration.ofSeconds(30).toNanos();
  private static final int BASELINE_FACTOR = 3;
  private static final long MARGIN_MICROS = 40_000;

  /** A round that exceeds the limit by this much is no noise. */
  private static final long SEVERE_EXCESS_MICROS = 1_000_000;

  /** A round that exceeds its probe's median by this much has waited for a retransmission. */
  private static final long STALL_MICROS = 150_000;

  private final NodeHealth health;
  private final SortedMap<String, Probe> probesByNodeId = new TreeMap<>();
  private final Set<String> newProcessIds = new HashSet<>();
  private final Set<String> stalledNodeIds = new HashSet<>();
  private final Map<String, Long> failedBaselineNanos = new HashMap<>();
  private long lastProbeId;
  private long baselineMicros;
  private long nextBaselineNanos;

  /** Creates a scheduler whose probe ids follow {@code idOrigin}, which differs between terms. */
  public ProbeScheduler(NodeHealth health, long idOrigin) {
    this.health = health;
    lastProbeId = idOrigin;
  }

  /** Returns the probe that a worker should run, if any. */
  public @Nullable Probe findProbe(String nodeId) {
    return probesByNodeId.get(nodeId);
  }

  /** Makes a worker's next load probe a warm-up. */
  public void recordNewProcess(String nodeId) {
    probesByNodeId.remove(nodeId);
    if (!health.isHealthy(nodeId)) {
      newProcessIds.add(nodeId);
    }
  }

  /** Orders the probes that are due, and fails those without a result. Called on each tick. */
  public void advanceState() {
    for (String nodeId : List.copyOf(probesByNodeId.keySet())) {
      Probe probe = requireNonNull(probesByNodeId.get(nodeId));
      if (health.getNanoTime() - probe.startNanos() > TIMEOUT_NANOS) {
        recordResult(
            nodeId,
            ProbeResult.newBuilder().setProbeId(probe.id()).setError(TIMEOUT_ERROR).build());
      }
    }
    for (String nodeId : health.getTrackedNodeIds()) {
      if (health.isProbeDue(nodeId)) {
        startProbe(nodeId, new Subject.Load(newProcessIds.contains(nodeId)));
      }
    }
    health
        .getConnectors()
        .listDueProbes(
            () ->
                Stream.concat(
                        listHealthyWorkerIds().stream(), health.listPassingWorkerIds().stream())
                    .toList())
        .forEach(probe -> startProbe(probe.nodeId(), new Subject.Connector(probe.use())));
    health
        .getSuspects()
        .listDueSteps()
        .forEach(step -> startProbe(step.nodeId(), new Subject.Reach(step.suspectId())));
  }

  /** Judges a result. One that is repeated or obsolete is ignored. */
  public void recordResult(String nodeId, ProbeResult result) {
    Probe probe = probesByNodeId.get(nodeId);
    if (probe == null || probe.id() != result.getProbeId()) {
      return;
    }
    probesByNodeId.remove(nodeId);
    switch (probe.subject()) {
      case Subject.Connector(ConnectorUse use) ->
          health
              .getConnectors()
              .recordProbeResult(
                  new ConnectorHealth.ConnectorProbe(nodeId, use), result.getError().isEmpty());
      case Subject.Reach(String suspectId) ->
          health
              .getSuspects()
              .recordResult(new SuspectWorkers.Step(suspectId, nodeId), result.getError());
      case Subject.Baseline _ -> recordBaseline(nodeId, result);
      case Subject.Load _ -> {
        newProcessIds.remove(nodeId);
        judgeLoadProbe(nodeId, result);
      }
    }
  }

  /** A worker that fails the probe itself sets no limit for others, and another one is asked. */
  private void recordBaseline(String nodeId, ProbeResult result) {
    if (result.getError().isEmpty()) {
      baselineMicros = Quantiles.findMedian(streamRounds(result));
    } else if (!result.getError().equals(TIMEOUT_ERROR)) {
      failedBaselineNanos.put(nodeId, health.getNanoTime());
      nextBaselineNanos = health.getNanoTime();
    }
  }

  private void judgeLoadProbe(String nodeId, ProbeResult result) {
    if (!result.getError().isEmpty()) {
      health.recordProbeOutcome(nodeId, ProbeOutcome.FAILED, result.getError());
      return;
    }
    failedBaselineNanos
        .values()
        .removeIf(nanos -> health.getNanoTime() - nanos > BASELINE_EXPIRY_NANOS);
    List<String> peerIds =
        listHealthyWorkerIds().stream().filter(id -> !failedBaselineNanos.containsKey(id)).toList();
    long limitMicros =
        peerIds.isEmpty() ? SEVERE_EXCESS_MICROS : MARGIN_MICROS + BASELINE_FACTOR * baselineMicros;

    long slowestMicros = streamRounds(result).max().orElse(0);
    boolean severe = slowestMicros > limitMicros + SEVERE_EXCESS_MICROS;
    boolean stalled =
        slowestMicros
            > Math.max(limitMicros, Quantiles.findMedian(streamRounds(result)) + STALL_MICROS);
    boolean stalledBefore = stalled ? !stalledNodeIds.add(nodeId) : stalledNodeIds.remove(nodeId);
    // One slow round is noise, unless the previous probe had one too.
    long roundMicros =
        severe || (stalled && stalledBefore)
            ? slowestMicros
            : Quantiles.findUpperValue(streamRounds(result));
    if (roundMicros <= limitMicros) {
      health.recordProbeOutcome(nodeId, ProbeOutcome.PASSED, "");
      return;
    }
    health.recordProbeOutcome(
        nodeId,
        severe ? ProbeOutcome.FAILED : ProbeOutcome.SLOW,
        "encoding and uploading a segment took %d ms, and the limit is %d ms"
            .formatted(roundMicros / 1000, limitMicros / 1000));
    if (!peerIds.isEmpty() && health.getNanoTime() >= nextBaselineNanos) {
      nextBaselineNanos = health.getNanoTime() + BASELINE_EXPIRY_NANOS;
      startProbe(peerIds.get(Math.floorMod(lastProbeId, peerIds.size())), new Subject.Baseline());
    }
  }

  private void startProbe(String nodeId, Subject subject) {
    if (!probesByNodeId.containsKey(nodeId) && health.getUpWorkerIds().contains(nodeId)) {
      probesByNodeId.put(nodeId, new Probe(++lastProbeId, subject, health.getNanoTime()));
    }
  }

  private List<String> listHealthyWorkerIds() {
    return health.getUpWorkerIds().stream().filter(health::isHealthy).toList();
  }

  private static LongStream streamRounds(ProbeResult result) {
    return result.getRoundMicrosList().stream().mapToLong(Long::longValue);
  }
}
