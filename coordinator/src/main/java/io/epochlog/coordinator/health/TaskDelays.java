package io.epochlog.coordinator.health;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Finds a worker whose threads wait for a processor far longer than those of its peers. */
public final class TaskDelays {
  /** Above the longest wait that a CPU quota with Linux's default period causes. */
  private static final int MIN_DELAY_MILLIS = 110;

  private static final int PEER_FACTOR = 5;

  /** Lets the peers' medians show a slowness that has begun at the same time. */
  private static final long CONFIRMATION_NANOS = Duration.ofMillis(1500).toNanos();

  private final NodeHealth health;
  private final Map<String, Integer> millisByNodeId = new HashMap<>();
  private final Map<String, Long> firstDelayNanos = new HashMap<>();

  /** Creates a detector that passes its verdicts to {@code health}. */
  public TaskDelays(NodeHealth health) {
    this.health = health;
  }

  /** Records the median delay in a worker's heartbeat. */
  public void recordDelay(String nodeId, int delayMillis) {
    millisByNodeId.put(nodeId, delayMillis);
    if (PEER_FACTOR * delayMillis <= MIN_DELAY_MILLIS || health.isExcluded(nodeId)) {
      firstDelayNanos.remove(nodeId);
    } else if (delayMillis >= MIN_DELAY_MILLIS) {
      compareWithPeers(nodeId, delayMillis);
    }
  }

  private void compareWithPeers(String nodeId, int delayMillis) {
    long peerMillis =
        Quantiles.findUpperValue(
            health.getUpWorkerIds().stream()
                .filter(id -> !id.equals(nodeId) && !health.isExcluded(id))
                .mapToLong(id -> millisByNodeId.getOrDefault(id, delayMillis)));
    long nowNanos = health.getNanoTime();
    if (PEER_FACTOR * peerMillis > MIN_DELAY_MILLIS
        || !health.hasAlternativeTo(nodeId)
        || health.areMostWorkersContended()) {
      firstDelayNanos.remove(nodeId);
    } else if (nowNanos - firstDelayNanos.computeIfAbsent(nodeId, _ -> nowNanos)
        >= CONFIRMATION_NANOS) {
      health.recordSlowWorker(
          nodeId,
          "its tasks wait %d ms for a processor, against %d ms on its peers"
              .formatted(delayMillis, peerMillis));
    }
  }
}
