package io.epochlog.coordinator.plan;

import io.epochlog.core.id.VnodeRange;
import io.epochlog.rpc.proto.WorkerIdentity;

/**
 * A vnode range and the worker that delivers it.
 *
 * @param generation the generation in which the lane started, or 0 if it is new
 */
public record PlannedLane(
    VnodeRange vnodes, int shardIndex, WorkerIdentity worker, long generation) {
  /** Returns a new lane of the same shard. */
  PlannedLane createSuccessor(VnodeRange newVnodes, WorkerIdentity newWorker) {
    return new PlannedLane(newVnodes, shardIndex, newWorker, 0);
  }
}
