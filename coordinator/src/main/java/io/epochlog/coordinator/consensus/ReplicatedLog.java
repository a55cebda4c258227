package io.epochlog.coordinator.consensus;

import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.NodeStatus;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A consensus log. Called on the coordinator's loop, where its futures also complete. */
public interface ReplicatedLog {
  /**
   * Appends a command on this node, if it leads; it is never forwarded to another node.
   *
   * @return the result of {@link ReplicatedStateMachine#applyCommand}, after it has run on this
   *     node. A failure leaves the outcome unknown.
   */
  CompletableFuture<byte[]> appendCommand(byte[] command);

  /** Completes once this node has confirmed that it leads and has applied every commit. */
  CompletableFuture<Void> confirmLeadership();

  /** Returns the leader, as far as this node knows. */
  Optional<NodeId> findLeader();

  /** Returns whether {@link #findLeader} names another member that keeps up with its requests. */
  default boolean hasResponsiveLeader() {
    return findLeader().isPresent();
  }

  /** Describes each member of the group, as the leader sees it. */
  List<NodeStatus> getMemberStatuses();

  /** Returns why this member takes no part in commits yet, and what the operator can do. */
  default Optional<String> findWaitReason() {
    return Optional.empty();
  }

  /**
   * Returns whether the operator has accepted a loss of commits since this member started. Called
   * only while a loss is evident.
   */
  default boolean isLossAccepted() {
    return false;
  }

  /**
   * Returns the index of the last entry that this leader has applied, or 0 if it has no indexes.
   */
  default long getAppliedIndex() {
    return 0;
  }

  /** Returns why the previous leader passed its leadership on, if it was degraded. */
  default Optional<String> describeMove() {
    return Optional.empty();
  }
}
