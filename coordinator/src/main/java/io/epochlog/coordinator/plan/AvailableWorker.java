package io.epochlog.coordinator.plan;

import io.epochlog.rpc.proto.WorkerIdentity;

/**
 * A worker that may be given actors.
 *
 * @param sinkTaskMemoryBytes the heap that plans may fill with sink connections; 0 for no limit
 * @param weight the measured capacity as a part of a healthy worker's, above 0 and at most 1
 */
public record AvailableWorker(
    WorkerIdentity identity, int processorCount, long sinkTaskMemoryBytes, double weight) {
  /** Describes a healthy worker. */
  public AvailableWorker(WorkerIdentity identity, int processorCount, long sinkTaskMemoryBytes) {
    this(identity, processorCount, sinkTaskMemoryBytes, 1);
  }
}
