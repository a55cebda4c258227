package io.epochlog.coordinator.plan;

import io.epochlog.rpc.proto.WorkerIdentity;

/** A worker that may be given actors. */
public record AvailableWorker(WorkerIdentity identity, int processorCount) {}
