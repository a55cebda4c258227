package io.epochlog.coordinator.plan;

import io.epochlog.rpc.proto.WorkerIdentity;

/**
 * A worker that may be given actors.
 *
 * @param sinkTaskMemoryBytes the heap that plans may fill with sink connections; 0 for no limit
 */
public record AvailableWorker(
    WorkerIdentity identity, int processorCount, long sinkTaskMemoryBytes) {}
