package io.epochlog.coordinator.plan;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.WorkerIdentity;

/**
 * A vnode range and the worker that delivers it.
 *
 * @param generation the generation in which the sink task started, or 0 if it is new
 */
public record PlannedSinkTask(
    VnodeRange vnodes, int shardIndex, WorkerIdentity worker, long generation) {
  /** Returns a new sink task of the same shard. */
  PlannedSinkTask createSuccessor(VnodeRange newVnodes, WorkerIdentity newWorker) {
    return new PlannedSinkTask(newVnodes, shardIndex, newWorker, 0);
  }
}
