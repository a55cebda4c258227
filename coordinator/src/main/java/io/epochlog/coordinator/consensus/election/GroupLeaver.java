package io.epochlog.coordinator.consensus.election;

import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.PeerClient;
import io.epochlog.coordinator.consensus.ratis.MemberContext;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.proto.RaftDeparture;
import io.epochlog.rpc.proto.RaftRequest;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Leaves a member's final state with its peers, so that its next boot can join while another member
 * is down (see {@link JoinRule}). A file would not do, because a restored disk has it too. Confined
 * to the loop.
 */
public final class GroupLeaver {
  /** For each of the two requests to a peer. */
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(1);

  private final PeerClient peers;
  private final RaftDeparture departure;
  private final int holderCount;
  private final CompletableFuture<Boolean> result = new CompletableFuture<>();
  private int sentCount;
  private int storedCount;

  private GroupLeaver(PeerClient peers, RaftDeparture departure, int holderCount) {
    this.peers = peers;
    this.departure = departure;
    this.holderCount = holderCount;
  }

  /**
   * Sends the departure of a member that will never vote or acknowledge an entry again.
   *
   * @param lastEntry the last entry that this boot may have acknowledged
   * @return whether enough peers have stored it
   */
  public static CompletableFuture<Boolean> leaveGroup(
      MemberContext context, Endpoint endpoint, long term, TermIndex lastEntry) {
    Membership membership = context.membership();
    RaftDeparture departure =
        RaftDeparture.newBuilder()
            .setBootId(context.bootId())
            .setTerm(term)
            .setLastEntry(
                MemberState.convertPosition(context.voteGuard().raiseToMinimumEntry(lastEntry)))
            .build();
    GroupLeaver leaver =
        new GroupLeaver(
            new PeerClient(context, endpoint), departure, membership.getMajorityCount() - 1);
    CompletableFuture.allOf(
            membership.getPeers().stream()
                .map(leaver::offerDeparture)
                .toArray(CompletableFuture<?>[]::new))
        .whenComplete((_, _) -> leaver.result.complete(leaver.holderCount == 0));
    return leaver.result;
  }

  /** A peer whose disk hangs could neither store nor return the departure, and must not get it. */
  private CompletableFuture<Void> offerDeparture(NodeId peer) {
    return peers
        .queryPeer(
            peer,
            peers.createRequest(RaftRequest.Kind.GET_TERM).setWaitForWrites(true),
            REQUEST_TIMEOUT)
        .thenCompose(response -> sendDeparture(peer, response.getVoteToken()));
  }

  private CompletableFuture<Void> sendDeparture(NodeId peer, long token) {
    // With more holders, two boots could each be the first to ask enough of them.
    if (++sentCount > holderCount) {
      return CompletableFuture.completedFuture(null);
    }
    RaftRequest.Builder request =
        peers
            .createRequest(RaftRequest.Kind.LEAVE_GROUP)
            .setDeparture(departure)
            .setVoteToken(token);
    return peers
        .queryPeer(peer, request, REQUEST_TIMEOUT)
        .thenRun(
            () -> {
              if (++storedCount == holderCount) {
                result.complete(true);
              }
            });
  }
}
