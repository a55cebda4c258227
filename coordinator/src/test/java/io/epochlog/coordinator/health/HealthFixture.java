package io.epochlog.coordinator.health;

import com.google.common.collect.Maps;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.NodeStatus;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A health model on a manual clock, with one log whose workers each own 100 vnodes. */
final class HealthFixture {
  static final long SEGMENT_BYTES = 1_000_000;

  final List<String> events = new ArrayList<>();
  final NodeHealth health;
  final WriterMonitor monitor;
  final List<String> workerIds;
  final Set<String> silentIds = new HashSet<>();
  private List<String> plannedIds = List.of();
  private long nowNanos;

  HealthFixture(int workerCount) {
    health = new NodeHealth(() -> nowNanos, events::add);
    monitor = new WriterMonitor(health, Duration.ofSeconds(10));
    workerIds = IntStream.range(0, workerCount).mapToObj(index -> "worker-" + index).toList();
    health.setUpWorkerIds(workerIds);
    startGeneration();
  }

  static WriterSample createSample(String nodeId, long delayMillis) {
    return new WriterSample(nodeId, delayMillis * 1_000_000, SEGMENT_BYTES, false);
  }

  static WriterSample createSaturatedSample(String nodeId, double relativeRate) {
    return new WriterSample(nodeId, 20_000_000, (long) (relativeRate * SEGMENT_BYTES), true);
  }

  /** Divides the vnodes among the workers that are not excluded, and completes one checkpoint. */
  void startGeneration() {
    plannedIds = workerIds.stream().filter(id -> !health.isExcluded(id)).toList();
    VnodeRange vnodes = new VnodeRange(0, 100 * workerIds.size());
    monitor.startGeneration(
        Maps.toMap(
            plannedIds, id -> List.of(vnodes.getPart(plannedIds.indexOf(id), plannedIds.size()))));
    runCheckpoints(1, id -> createSample(id, 20));
  }

  void runCheckpoints(int count, Function<String, WriterSample> sampler) {
    for (int index = 0; index < count; index++) {
      advanceTime(1000);
      monitor.openCheckpoint(1_000_000_000, nowNanos);
      plannedIds.stream().map(sampler).forEach(monitor::recordReport);
    }
  }

  /**
   * Returns the time after which a checkpoint without reports of {@code missingIds} is abandoned.
   */
  long measureDeadlineMillis(Set<String> missingIds, Function<String, WriterSample> sampler) {
    monitor.openCheckpoint(1_000_000_000, nowNanos);
    plannedIds.stream()
        .filter(id -> !missingIds.contains(id))
        .map(sampler)
        .forEach(monitor::recordReport);
    long elapsedMillis = 0;
    for (; monitor.checkDeadline(true).isEmpty(); elapsedMillis += 50) {
      advanceTime(50);
    }
    return elapsedMillis;
  }

  /** Returns the time for which a node must pass probes until it is healthy. */
  long measureProbationSeconds(String nodeId) {
    long startNanos = nowNanos;
    while (!health.isHealthy(nodeId)) {
      advanceTime(100);
      if (health.isProbeDue(nodeId)) {
        health.recordProbeOutcome(nodeId, ProbeOutcome.PASSED, "");
      }
    }
    return TimeUnit.NANOSECONDS.toSeconds(nowNanos - startNanos);
  }

  void advanceTime(long millis) {
    nowNanos += millis * 1_000_000;
    workerIds.stream().filter(id -> !silentIds.contains(id)).forEach(health::recordHeartbeat);
    health.advanceState();
  }

  NodeStatus describeNode(String nodeId) {
    NodeStatus.Builder status = NodeStatus.newBuilder().setId(nodeId).setState("up");
    health.describeNode(status);
    return status.build();
  }
}
