package io.epochlog.coordinator.write;

import io.epochlog.coordinator.state.LogState;
import java.time.Duration;

/** Learns of each checkpoint once it is durable. */
@FunctionalInterface
public interface CheckpointListener {
  /** Reports the last checkpoint of {@code log}, and the time from its barrier to its commit. */
  void recordCheckpoint(LogState log, Duration latency);
}
