package io.epochlog.simulation.raft;

import io.epochlog.fake.FakeNetwork;
import io.epochlog.rpc.proto.RaftRequest;
import java.time.Duration;
import java.util.List;

/** Sequences around a restart that have too many steps for random faults to produce them. */
final class RestartRaces {
  private final RaftGroupModel group;
  private final FakeNetwork network;
  private final RaftHost leader;
  private final List<RaftHost> followers;

  RestartRaces(RaftGroupModel group) {
    this.group = group;
    network = group.world.getCluster().getNetwork();
    leader = group.getLeader();
    followers = group.hosts.stream().filter(host -> !host.equals(leader)).toList();
  }

  /**
   * A member's departure arrives before or after its next boot. That boot acknowledges commits that
   * one peer lacks, and a third boot on an older disk hears only from that peer.
   */
  void restartTwiceAfterDeparture() {
    RaftHost member = followers.getFirst();
    RaftHost laggingPeer = group.world.getDraws().drawChance(0.5) ? leader : followers.getLast();
    Duration delay = Duration.ofSeconds(group.world.getDraws().drawChance(0.5) ? 3 : 0);
    network.setInterceptor(
        message -> hasKind(message, RaftRequest.Kind.LEAVE_GROUP) ? delay : Duration.ZERO);
    member.getProcess().leaveGroup();
    runForMillis(1500);
    member.takeBackup();
    member.startIfStopped();
    runForMillis(2000);
    network.setInterceptor(message -> involvesHost(message, laggingPeer) ? null : Duration.ZERO);
    runForMillis(2000);
    network.setInterceptor(
        message ->
            involvesHost(message, laggingPeer) && involvesHost(message, member)
                ? Duration.ZERO
                : null);
    restartOnBackup(member);
    runForMillis(3000);
  }

  /**
   * In a group of five, a member votes, forgets it, and joins on the answers of three peers. It
   * then votes again in that term, before the first candidate's request reaches its third voter.
   */
  void restartDuringElection() {
    RaftHost member = followers.get(0);
    RaftHost candidate = followers.get(1);
    RaftHost lateVoter = followers.get(2);
    // A slow disk lengthens the candidate's wait for votes.
    candidate.writeDelay = Duration.ofMillis(900);
    runForMillis(3000);
    candidate.writeDelay = RaftHost.HEALTHY_WRITE_DELAY;
    runForMillis(1000);
    network.setInterceptor(
        message -> {
          if (!hasKind(message, RaftRequest.Kind.REQUEST_VOTE)) {
            return involvesHost(message, candidate)
                    || hasKind(message, RaftRequest.Kind.APPEND_ENTRIES)
                ? null
                : Duration.ZERO;
          } else if (involvesHost(message, lateVoter)) {
            return involvesHost(message, candidate)
                ? Duration.ofSeconds(message.isReply() ? 0 : 2)
                : null;
          }
          return involvesHost(message, candidate) && !involvesHost(message, member)
              ? null
              : Duration.ZERO;
        });
    candidate.getProcess().startElection();
    runForMillis(20);
    restartOnBackup(member);
    runForMillis(1500);
    leader.getProcess().startElection();
    runForMillis(1000);
  }

  private void restartOnBackup(RaftHost host) {
    host.restoreBackup(group.world.getDraws());
    host.startIfStopped();
  }

  private void runForMillis(int millis) {
    group.world.getCluster().runUntil(() -> false, Duration.ofMillis(millis));
  }

  private static boolean hasKind(FakeNetwork.Message message, RaftRequest.Kind kind) {
    return message.request().getRaft().getKind() == kind;
  }

  private static boolean involvesHost(FakeNetwork.Message message, RaftHost host) {
    return message.sender().equals(host.id.value()) || message.receiver().equals(host.id.value());
  }
}
