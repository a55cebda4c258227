package io.epochlog.coordinator.consensus.election;

import io.epochlog.coordinator.consensus.ReplicatedStateMachine;
import io.epochlog.rpc.proto.NodeCounts;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * What {@link GroupMonitor} needs of a Raft implementation: Ratis, or the simulator's. Any thread
 * may call these methods, which do not wait for their effect. A method with a {@code term} has no
 * effect in another term.
 */
public interface RaftEngine {
  /** Returns the member's term, role and log position. */
  MemberState readState();

  /** Returns whether the member is asking for votes. */
  boolean isCandidate();

  /** Returns the longest time that a log write has taken since the last call, if there was one. */
  OptionalLong sampleWriteNanos();

  /** Makes a follower a candidate of the next term, without a pre-vote. */
  void startElection(long term);

  /** See {@link ReplicatedStateMachine#prepareHandover}. The future completes on any thread. */
  CompletableFuture<?> prepareHandover();

  /** See {@link ReplicatedStateMachine#getRegisteredNodeCounts}. */
  NodeCounts getRegisteredNodeCounts();

  /** Makes a leader a follower. */
  void stepDown(long term);
}
