package io.epochlog.coordinator.consensus.election;

import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.PeerClient;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RaftRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms the leadership of one term for linearizable reads. Confined to the loop.
 *
 * <p>Ratis's own read index skips the heartbeat if the commit index has been confirmed before, so
 * an idle leader that has been replaced would still answer. Here each call waits for a round that
 * began after it, in which a majority reports no higher term. Calls that arrive during a round
 * share the next one.
 */
public final class LeadershipConfirmer {
  private static final Duration ROUND_TIMEOUT = Duration.ofSeconds(2);

  private final class Round {
    final List<CompletableFuture<Void>> results;
    final long commitIndex = commitIndexSupplier.getAsLong();
    int confirmationCount = 1;
    int unansweredCount = membership.getPeers().size();

    Round(List<CompletableFuture<Void>> results) {
      this.results = results;
    }
  }

  private final long term;
  private final Membership membership;
  private final PeerClient peers;
  private final LongSupplier commitIndexSupplier;
  private List<CompletableFuture<Void>> waitingResults = new ArrayList<>();
  private @Nullable Round round;
  private long appliedIndex;

  public LeadershipConfirmer(
      long term,
      long appliedIndex,
      Membership membership,
      PeerClient peers,
      LongSupplier commitIndexSupplier) {
    this.term = term;
    this.appliedIndex = appliedIndex;
    this.membership = membership;
    this.peers = peers;
    this.commitIndexSupplier = commitIndexSupplier;
  }

  public CompletableFuture<Void> confirmLeadership() {
    CompletableFuture<Void> result = new CompletableFuture<>();
    waitingResults.add(result);
    startRound();
    return result;
  }

  public void recordAppliedIndex(long index) {
    appliedIndex = index;
    finishRound();
  }

  public void failPendingCalls(RpcException failure) {
    List<CompletableFuture<Void>> results = waitingResults;
    waitingResults = new ArrayList<>();
    if (round != null) {
      results.addAll(round.results);
      round = null;
    }
    results.forEach(result -> result.completeExceptionally(failure));
  }

  private void startRound() {
    if (round != null || waitingResults.isEmpty()) {
      return;
    }
    Round started = new Round(waitingResults);
    round = started;
    waitingResults = new ArrayList<>();
    for (NodeId peer : membership.getPeers()) {
      peers
          .queryPeer(peer, RaftRequest.Kind.GET_TERM, ROUND_TIMEOUT)
          .whenComplete(
              (response, failure) -> {
                started.unansweredCount--;
                if (failure == null && response.getTerm() <= term) {
                  started.confirmationCount++;
                }
                finishRound();
              });
    }
    finishRound();
  }

  private void finishRound() {
    Round current = round;
    if (current == null) {
      return;
    }
    int majorityCount = membership.getMajorityCount();
    if (current.confirmationCount + current.unansweredCount < majorityCount) {
      failPendingCalls(
          new RpcException(
              ErrorCode.NOT_LEADER, "no majority confirms the leadership of term " + term));
    } else if (current.confirmationCount >= majorityCount && appliedIndex >= current.commitIndex) {
      round = null;
      current.results.forEach(result -> result.complete(null));
      startRound();
    }
  }
}
