package io.epochlog.coordinator.consensus;

import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.RaftRequest;
import java.time.Duration;
import java.util.Comparator;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Passes the leadership to a follower without an election timeout. Confined to the loop. */
final class LeadershipTransfer {
  static final Duration TIMEOUT = Duration.ofSeconds(1);

  /** A peer that is frozen delays the transfer by this much. */
  private static final Duration TOKEN_TIMEOUT = Duration.ofMillis(200);

  private final Membership membership;
  private final RatisTransport transport;
  private final PeerClient peers;
  private final VoteGuard voteGuard;

  LeadershipTransfer(
      Membership membership, RatisTransport transport, PeerClient peers, VoteGuard voteGuard) {
    this.membership = membership;
    this.transport = transport;
    this.peers = peers;
    this.voteGuard = voteGuard;
  }

  /** Returns the follower with the longest log among those that answered within {@code timeout}. */
  Optional<NodeId> findSuccessor(Duration timeout) {
    return membership.getPeers().stream()
        .filter(peer -> transport.getLink(peer).hasResponded(timeout))
        .filter(peer -> transport.getLink(peer).isCaughtUp())
        .max(Comparator.comparingLong(peer -> transport.getLink(peer).getMatchIndex()));
  }

  /**
   * Asks the peers for their vote tokens. A candidate otherwise learns them in the pre-vote, which
   * the successor skips. The future completes normally even if a peer does not answer.
   */
  CompletableFuture<Void> fetchVoteTokens() {
    return CompletableFuture.allOf(
            membership.getPeers().stream()
                .map(
                    peer ->
                        peers
                            .queryPeer(peer, RaftRequest.Kind.GET_TERM, TOKEN_TIMEOUT)
                            .thenAccept(
                                reply -> voteGuard.recordPeerToken(peer, reply.getVoteToken())))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(_ -> null);
  }
}
