package io.epochlog.coordinator.consensus;

import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.RaftRequest;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Polls the peers after a start and applies {@link JoinRule}, until the member has caught up.
 * Polling continues after the join, because the only holder of the minimum entry may lose it, and
 * the group would then wait for an entry that no longer exists. Confined to the loop.
 */
final class GroupJoiner {
  private static final Logger LOG = LoggerFactory.getLogger(GroupJoiner.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration FIRST_REPORT_DELAY = Duration.ofSeconds(3);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  private final Membership membership;
  private final EventLoop loop;
  private final PeerClient peers;
  private final RaftMember member;
  private final RaftDirectory directory;
  private final CompletableFuture<Void> joined = new CompletableFuture<>();
  private long nextReportNanos;
  private String waitReason = "starting";

  GroupJoiner(
      Membership membership,
      EventLoop loop,
      PeerClient peers,
      RaftMember member,
      RaftDirectory directory,
      Runnable onJoined) {
    joined.thenRun(onJoined);
    this.membership = membership;
    this.loop = loop;
    this.peers = peers;
    this.member = member;
    this.directory = directory;
    nextReportNanos = loop.getNanoTime() + FIRST_REPORT_DELAY.toNanos();
  }

  /** Returns why the member has not caught up, if it has not. */
  Optional<String> findWaitReason() {
    return member.isCaughtUp() ? Optional.empty() : Optional.of(waitReason);
  }

  void pollPeers() {
    if (member.isStopped() || member.isCaughtUp()) {
      return;
    }
    Map<NodeId, MemberState> answers = new TreeMap<>();
    Map<NodeId, String> errors = new TreeMap<>();
    CompletableFuture<?>[] calls =
        membership.getPeers().stream()
            .map(peer -> pollPeer(peer, answers, errors))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls)
        .thenCompose(ignored -> member.evaluateAnswers(answers))
        .thenAccept(
            decision -> {
              recordDecision(decision, errors);
              loop.schedule(POLL_INTERVAL, this::pollPeers);
            });
  }

  private CompletableFuture<?> pollPeer(
      NodeId peer, Map<NodeId, MemberState> answers, Map<NodeId, String> errors) {
    return peers
        .queryPeer(peer, RaftRequest.Kind.GET_MEMBER_STATE, POLL_TIMEOUT)
        .handle(
            (response, failure) ->
                failure == null
                    ? answers.put(peer, MemberState.fromMessage(response.getMemberState()))
                    : errors.put(peer, RpcException.convertFailure(failure).getMessage()));
  }

  private void recordDecision(JoinRule.Decision decision, Map<NodeId, String> errors) {
    if (decision instanceof JoinRule.Join) {
      joined.complete(null);
    }
    waitReason =
        switch (decision) {
          case JoinRule.Wait wait -> wait.reason();
          case JoinRule.Join join -> "catching up to entry " + join.minimumEntry().getIndex();
        };
    if (!member.isCaughtUp() && loop.getNanoTime() - nextReportNanos >= 0) {
      nextReportNanos = loop.getNanoTime() + REPORT_INTERVAL.toNanos();
      LOG.warn(
          "{} is waiting: {}. Peer errors: {}. Start every coordinator. If one is lost for good,"
              + " create {} to continue with a majority, which may lose commits"
              + " (docs/coordinator.md).",
          membership.self(),
          waitReason,
          errors,
          directory.getForceJoinFile());
    }
  }
}
