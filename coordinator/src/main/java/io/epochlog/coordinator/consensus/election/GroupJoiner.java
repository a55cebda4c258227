package io.epochlog.coordinator.consensus.election;

import com.google.common.collect.Maps;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.PeerClient;
import io.epochlog.coordinator.consensus.ratis.MemberContext;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.Endpoint;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RaftDeparture;
import io.epochlog.rpc.proto.RaftRequest;
import io.epochlog.rpc.proto.RaftResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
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
public final class GroupJoiner {
  private static final Logger LOG = LoggerFactory.getLogger(GroupJoiner.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration POLL_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration FIRST_REPORT_DELAY = Duration.ofSeconds(3);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(10);

  /** The member that joins. */
  public interface Member {
    /** Returns whether the member has failed or is closed. */
    boolean isStopped();

    /** See {@link MemberState#caughtUp}. */
    boolean isCaughtUp();

    /** Applies {@link JoinRule} and acts on its decision. The future completes on the loop. */
    CompletableFuture<JoinRule.Decision> evaluateAnswers(
        Map<NodeId, MemberState> answers, List<RaftDeparture> departures);
  }

  private final Membership membership;
  private final EventLoop loop;
  private final PeerClient peers;
  private final Member member;
  private final Path forceJoinFile;
  private final CompletableFuture<Void> joined = new CompletableFuture<>();
  private long nextReportNanos;
  private String waitReason = "starting";

  /** Creates a joiner that runs {@code onJoined} once, on the loop. */
  public GroupJoiner(
      MemberContext context,
      Endpoint endpoint,
      Member member,
      Path forceJoinFile,
      Runnable onJoined) {
    this.member = member;
    this.forceJoinFile = forceJoinFile;
    membership = context.membership();
    loop = context.loop();
    peers = new PeerClient(context, endpoint);
    joined.thenRun(onJoined);
    nextReportNanos = loop.getNanoTime() + FIRST_REPORT_DELAY.toNanos();
  }

  /** Returns why the member has not caught up, if it has not. */
  public Optional<String> findWaitReason() {
    return member.isCaughtUp() ? Optional.empty() : Optional.of(waitReason);
  }

  /** Polls until the member has caught up or stopped. */
  public void pollPeers() {
    if (member.isStopped() || member.isCaughtUp()) {
      return;
    }
    Map<NodeId, RaftResponse> answers = new TreeMap<>();
    Map<NodeId, RpcException> errors = new TreeMap<>();
    CompletableFuture<?>[] calls =
        membership.getPeers().stream()
            .map(peer -> pollPeer(peer, answers, errors))
            .toArray(CompletableFuture<?>[]::new);
    CompletableFuture.allOf(calls)
        .thenCompose(ignored -> evaluateAnswers(answers))
        .thenAccept(
            decision -> {
              recordDecision(decision, errors);
              loop.schedule(POLL_INTERVAL, this::pollPeers);
            });
  }

  private CompletableFuture<JoinRule.Decision> evaluateAnswers(Map<NodeId, RaftResponse> answers) {
    return member.evaluateAnswers(
        Maps.transformValues(answers, answer -> MemberState.fromMessage(answer.getMemberState())),
        answers.values().stream()
            .filter(RaftResponse::hasDeparture)
            .map(RaftResponse::getDeparture)
            .toList());
  }

  private CompletableFuture<?> pollPeer(
      NodeId peer, Map<NodeId, RaftResponse> answers, Map<NodeId, RpcException> errors) {
    return peers
        .queryPeer(peer, RaftRequest.Kind.GET_MEMBER_STATE, POLL_TIMEOUT)
        .handle(
            (response, failure) ->
                failure == null
                    ? answers.put(peer, response)
                    : errors.put(peer, RpcException.convertFailure(failure)));
  }

  private void recordDecision(JoinRule.Decision decision, Map<NodeId, RpcException> errors) {
    if (decision instanceof JoinRule.Join) {
      joined.complete(null);
    }
    waitReason =
        switch (decision) {
          case JoinRule.Wait wait -> explainWait(wait.reason(), errors.values(), forceJoinFile);
          case JoinRule.Join join -> "catching up to entry " + join.minimumEntry().getIndex();
        };
    if (!member.isCaughtUp() && loop.getNanoTime() - nextReportNanos >= 0) {
      nextReportNanos = loop.getNanoTime() + REPORT_INTERVAL.toNanos();
      LOG.warn(
          "{} is waiting: {}. Peer errors: {}",
          membership.self(),
          waitReason,
          Maps.transformValues(errors, error -> String.valueOf(error.getMessage())));
    }
  }

  /** A peer that refuses this member, as one of another release does, has not lost its disk. */
  static String explainWait(
      String reason, Collection<RpcException> peerErrors, Path forceJoinFile) {
    return peerErrors.stream()
        .filter(error -> error.getCode() == ErrorCode.PERMISSION_DENIED)
        .findFirst()
        .map(refusal -> reason + ". " + refusal.getMessage())
        .orElseGet(
            () ->
                ("%s. Start every coordinator, on an empty disk if its own is lost. To continue"
                        + " with a majority instead, which may lose commits, create %s"
                        + " (docs/coordinator.md)")
                    .formatted(reason, forceJoinFile.toAbsolutePath()));
  }
}
