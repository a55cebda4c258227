package io.epochlog.coordinator.consensus.election;

import com.google.common.collect.Comparators;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RaftDeparture;
import io.epochlog.rpc.proto.RaftRequest;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.random.RandomGenerator;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.jspecify.annotations.Nullable;

/**
 * The conditions on an election that make up for state that a restarted member may have lost.
 * Thread-safe.
 *
 * <p>The minimum entry stands in for lost log entries (see {@link JoinRule}). Vote tokens cover a
 * lost vote. With five members, a candidate can hold the vote of a member that then restarts,
 * forgets it, and joins on the answers of three peers that have not yet heard from the candidate.
 * Those peers change their tokens when they answer, and a vote is granted only against a token that
 * the candidate knew before its election began, so that election can no longer succeed.
 *
 * <p>A departure describes a member only until its next boot joins, so it is served to one boot.
 */
public final class VoteGuard {
  private final RandomGenerator random;
  private final Map<NodeId, Long> peerBootIds = new HashMap<>();
  private final Map<NodeId, Long> peerTokens = new HashMap<>();
  private final Map<NodeId, RaftDeparture> departures = new HashMap<>();
  private final Map<NodeId, Long> successorBootIds = new HashMap<>();
  private Map<NodeId, Long> electionTokens = Map.of();
  private long electionTerm = -1;
  private long ownToken;
  private @Nullable TermIndex minimumEntry;

  public VoteGuard(RandomGenerator random) {
    this.random = random;
    ownToken = random.nextLong();
  }

  /** Sets the minimum entry. Each value is a valid bound, so the lowest one stays. */
  public synchronized void lowerMinimumEntry(TermIndex entry) {
    minimumEntry = minimumEntry == null ? entry : Comparators.min(minimumEntry, entry);
  }

  /** Returns whether a log that ends at {@code lastEntry} is complete enough to lead. */
  public synchronized boolean reachesMinimumEntry(TermIndex lastEntry) {
    return minimumEntry != null && lastEntry.compareTo(minimumEntry) >= 0;
  }

  /** Returns the later of {@code lastEntry} and the minimum entry. */
  synchronized TermIndex raiseToMinimumEntry(TermIndex lastEntry) {
    return minimumEntry == null ? lastEntry : Comparators.max(minimumEntry, lastEntry);
  }

  /** Returns whether Ratis may consider {@code request}, which carried {@code token}. */
  public synchronized boolean admitsCandidate(RequestVoteRequestProto request, long token) {
    return reachesMinimumEntry(TermIndex.valueOf(request.getCandidateLastEntry()))
        && (request.getPreVote() || token == ownToken);
  }

  /**
   * Invalidates the elections and departures in progress, if {@code bootId} is new for {@code
   * peer}.
   *
   * @return the departure of {@code peer}, unless another boot has asked for it first
   */
  public synchronized Optional<RaftDeparture> recordPeerStart(NodeId peer, long bootId) {
    if (!Objects.equals(peerBootIds.put(peer, bootId), bootId)) {
      ownToken = random.nextLong();
    }
    RaftDeparture departure = departures.get(peer);
    if (departure == null || departure.getBootId() == bootId) {
      return Optional.empty();
    }
    long successorBootId = successorBootIds.computeIfAbsent(peer, _ -> bootId);
    return successorBootId == bootId ? Optional.of(departure) : Optional.empty();
  }

  /** Stores the departure in {@code request}, unless a restart has overtaken it. */
  public synchronized void recordDeparture(RaftRequest request) {
    if (request.getVoteToken() != ownToken) {
      throw new RpcException(
          ErrorCode.FAILED_PRECONDITION,
          "a member has restarted since " + request.getSenderId() + " left");
    }
    NodeId peer = new NodeId(request.getSenderId());
    departures.put(peer, request.getDeparture());
    successorBootIds.remove(peer);
  }

  /** Returns the token that a request for this member's vote must carry. */
  public synchronized long getOwnToken() {
    return ownToken;
  }

  /** Records a token from any message of {@code peer}. */
  public synchronized void recordPeerToken(NodeId peer, long token) {
    peerTokens.put(peer, token);
  }

  /** Returns the token of {@code peer} as it was known at the first call for {@code term}. */
  public synchronized long getElectionToken(NodeId peer, long term) {
    if (term > electionTerm) {
      electionTerm = term;
      electionTokens = Map.copyOf(peerTokens);
    }
    return term == electionTerm ? electionTokens.getOrDefault(peer, 0L) : 0;
  }
}
