package io.epochlog.coordinator.consensus;

import io.epochlog.core.id.NodeId;
import java.util.OptionalLong;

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

  /** Makes a leader pass its leadership to {@code successor}, between two checkpoints. */
  void transferLeadership(long term, NodeId successor);

  /** Makes a leader a follower. */
  void stepDown(long term);
}
