package io.epochlog.coordinator.consensus.election;

import java.util.concurrent.CompletableFuture;

/** Tells a process that waits for a processor from one that is busy with its own work. */
public interface CpuMeter {
  /** Returns the processor time of all threads of this process. */
  long getProcessNanos();

  /**
   * Computes on another thread for about as long as a leader does at a checkpoint. The future
   * completes on any thread, with the nanoseconds that this work waited for a processor.
   */
  CompletableFuture<Long> measureWaitNanos();
}
