package io.epochlog.coordinator.consensus.election;

import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.core.id.NodeId;
import io.epochlog.core.runtime.EventLoop;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.ErrorCode;
import io.epochlog.rpc.proto.RaftResponse;
import io.epochlog.rpc.proto.RaftResponse.StopState;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delays a planned stop until the other members form a majority that is ready to lead. It affects
 * only availability. Confined to the loop.
 *
 * <p>A member enters {@code LEAVING} before it queries its peers, so of two members that stop
 * concurrently at least one sees the other. That one returns to {@code WAITING}, and retries after
 * a random delay.
 */
public final class StopGuard {
  /** With the stop itself, this fits into a service manager's stop timeout of 20 s. */
  public static final Duration TIMEOUT = Duration.ofSeconds(15);

  private static final Logger LOG = LoggerFactory.getLogger(StopGuard.class);

  /** A peer that has been down for longer is not being restarted, so no stop waits for it. */
  private static final Duration MAX_RESTART_DURATION = Duration.ofMinutes(1);

  private static final long MIN_RETRY_DELAY_MILLIS = 50;
  private static final long MAX_RETRY_DELAY_MILLIS = 250;

  /** The other members. */
  public interface Peers {
    /** Queries {@code peer} through the loop that applies its log, with a short timeout. */
    CompletableFuture<RaftResponse> queryPeer(NodeId peer);

    /** Returns the time since the last report of {@code peer}. */
    Duration getReportAge(NodeId peer);
  }

  private enum PeerState {
    READY,
    /** Ready, but its own stop is waiting. */
    WAITING,
    /** It lacks entries, or has yet to finish its warm-up. */
    CATCHING_UP,
    /** Leaving, or down for less than {@link #MAX_RESTART_DURATION}. */
    RESTARTING,
    DOWN
  }

  private final Membership membership;
  private final EventLoop loop;
  private final RandomGenerator random;
  private final Peers peers;
  private final CompletableFuture<Void> permission = new CompletableFuture<>();
  private StopState state = StopState.RUNNING;
  private boolean loggedWait;

  public StopGuard(Membership membership, EventLoop loop, RandomGenerator random, Peers peers) {
    this.membership = membership;
    this.loop = loop;
    this.random = random;
    this.peers = peers;
  }

  /** Returns the state that this member reports to its peers. */
  public StopState getState() {
    return state;
  }

  /** Completes when this member may stop, after {@link #TIMEOUT} at the latest. */
  public CompletableFuture<Void> requestStop() {
    if (state == StopState.RUNNING) {
      loop.schedule(TIMEOUT, this::expireWait);
      queryPeers();
    }
    return permission;
  }

  private void expireWait() {
    if (!permission.isDone()) {
      LOG.warn(
          "{} stops after {} s, although the other coordinators form no majority",
          membership.self(),
          TIMEOUT.toSeconds());
      state = StopState.LEAVING;
      permission.complete(null);
    }
  }

  private void queryPeers() {
    state = StopState.LEAVING;
    Map<NodeId, PeerState> peerStates = new TreeMap<>();
    CompletableFuture.allOf(
            membership.getPeers().stream()
                .map(peer -> queryState(peer).thenAccept(result -> peerStates.put(peer, result)))
                .toArray(CompletableFuture<?>[]::new))
        .thenRun(() -> finishRound(peerStates));
  }

  private CompletableFuture<PeerState> queryState(NodeId peer) {
    return peers
        .queryPeer(peer)
        .handle(
            (response, failure) ->
                failure == null ? classifyResponse(response) : classifyFailure(peer, failure));
  }

  private static PeerState classifyResponse(RaftResponse response) {
    if (response.getStopState() == StopState.LEAVING) {
      return PeerState.RESTARTING;
    }
    if (!response.getCaughtUp()) {
      return PeerState.CATCHING_UP;
    }
    if (response.getStopState() == StopState.WAITING) {
      return PeerState.WAITING;
    }
    return response.getWarmingUp() ? PeerState.CATCHING_UP : PeerState.READY;
  }

  /** A member that replays its log answers late. */
  private PeerState classifyFailure(NodeId peer, Throwable failure) {
    if (peers.getReportAge(peer).compareTo(MAX_RESTART_DURATION) > 0) {
      return PeerState.DOWN;
    }
    return RpcException.convertFailure(failure).getCode() == ErrorCode.TIMEOUT
        ? PeerState.CATCHING_UP
        : PeerState.RESTARTING;
  }

  private void finishRound(Map<NodeId, PeerState> peerStates) {
    if (permission.isDone() || !needsWait(peerStates.values())) {
      permission.complete(null);
      return;
    }
    if (!loggedWait) {
      loggedWait = true;
      LOG.warn(
          "{} delays its stop by up to {} s, until the other coordinators form a majority: {}",
          membership.self(),
          TIMEOUT.toSeconds(),
          peerStates);
    }
    state = StopState.WAITING;
    loop.schedule(
        Duration.ofMillis(random.nextLong(MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS)),
        this::queryPeers);
  }

  private boolean needsWait(Collection<PeerState> peerStates) {
    int majorityCount = membership.getMajorityCount();
    int readyCount =
        Collections.frequency(peerStates, PeerState.READY)
            + Collections.frequency(peerStates, PeerState.WAITING);
    int expectedCount = peerStates.size() - Collections.frequency(peerStates, PeerState.DOWN);
    boolean isGroupStopping =
        !peerStates.contains(PeerState.READY) && !peerStates.contains(PeerState.CATCHING_UP);
    return readyCount < majorityCount && expectedCount >= majorityCount && !isGroupStopping;
  }
}
