package io.epochlog.coordinator.consensus.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.DelaySummary;
import io.epochlog.rpc.proto.LeadershipMove;
import io.epochlog.rpc.proto.MemberReport;
import io.epochlog.rpc.proto.NodeCounts;
import io.epochlog.rpc.proto.RaftLogPosition;
import io.epochlog.rpc.proto.RaftMemberState;
import io.epochlog.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class LeadershipPolicyTest {
  private static final long STEP_NANOS = Duration.ofMillis(50).toNanos();

  private long nowNanos;

  @Test
  void followerNominatesOnlyIfASettledLeadersLinkAloneIsStalled() {
    DelaySummary stalled = DelaySummary.newBuilder().setCurrentMs(600).setPeakMs(600).build();
    MemberReport healthy = MemberReport.getDefaultInstance();
    long settledNanos = Duration.ofMinutes(1).toNanos();

    assertThat(LeadershipPolicy.isLinkStalled(healthy, stalled, settledNanos)).isTrue();
    assertThat(LeadershipPolicy.isLinkStalled(healthy, stalled, 0)).isFalse();
    assertThat(
            LeadershipPolicy.isLinkStalled(
                healthy, stalled.toBuilder().setCurrentMs(2).build(), settledNanos))
        .isFalse();
    assertThat(
            List.of(
                healthy.toBuilder().setNetworkDelay(stalled).build(),
                healthy.toBuilder().setLoopDelayed(true).build()))
        .noneMatch(follower -> LeadershipPolicy.isLinkStalled(follower, stalled, settledNanos));
  }

  @Test
  void movesOnlyFromLeaderThatIsClearlySlowerThanStableFollower() {
    MemberReport leader = createMember("c0", 200).build();

    assertThat(checkDelays(0, leader, createMember("c1", 100))).isEmpty();
    assertThat(checkDelays(0, leader, createMember("c1", 2).setUnstable(true))).isEmpty();
    assertThat(checkDelays(0, createMember("c0", 40).build(), createMember("c1", 1))).isEmpty();
    assertThat(checkDelays(0, leader, createMember("c1", 2)).map(LeadershipMove::getReason))
        .contains("its Raft log writes take 200 ms, and the longest delay of c1 is 2 ms");
  }

  /** A checkpoint waits for that queue two or three times. */
  @Test
  void movesFromALeaderWhoseThrottledLinkHasAShortQueue() {
    DelaySummary queue = DelaySummary.newBuilder().setSustainedMs(55).setPeakMs(55).build();
    MemberReport.Builder leader = createMember("c0", 0).setNetworkDelay(queue);
    MemberReport.Builder follower = createMember("c1", 1).addHeardIds("c2");

    Optional<LeadershipMove> move = checkDelays(0, leader.build(), follower);

    leader.setNetworkDelay(queue.toBuilder().setSustainedMs(60));
    assertThat(checkDelays(0, leader.build(), follower)).isPresent();
    ExpectedFailure.assertFailsWith("move", () -> assertThat(move).as("move").isPresent());
  }

  @Test
  void keepsLeaderWhoseSlowLinkIsAlsoTheOnlyOneOfItsFollower() {
    MemberReport leader =
        createMember("c0", 0).setNetworkDelay(DelaySummary.newBuilder().setCurrentMs(1006)).build();

    assertThat(checkDelays(0, leader, createMember("c1", 49))).isEmpty();
    assertThat(checkDelays(0, leader, createMember("c1", 49).addHeardIds("c2"))).isPresent();
  }

  @Test
  void keepsBusyLeaderWhoseOwnLoadExplainsItsDelay() {
    MemberReport.Builder leader =
        createMember("c0", 0).setCpuDelay(DelaySummary.newBuilder().setSustainedMs(100));

    assertThat(checkDelays(0, leader.setCpuPercent(30).build(), createMember("c1", 19))).isEmpty();
    assertThat(checkDelays(0, leader.setCpuPercent(5).build(), createMember("c1", 19))).isPresent();
  }

  @Test
  void movesOnTheFirstProbesOfWorkersOnlyIfTheLeadersLoopIsPunctual() {
    MemberReport.Builder leader =
        createMember("c0", 0).setReachedNodes(createCounts(4, 4)).setWorkersSilent(true);
    MemberReport follower = createMember("c1", 0).setReachedNodes(createCounts(4, 4)).build();
    List<MemberReport> survey = List.of(leader.build(), follower);
    List<MemberReport> followers =
        List.of(follower.toBuilder().setProbingNodes(createCounts(4, 0)).build());

    assertThat(
            LeadershipPolicy.checkLostRole(leader.build(), followers, survey, createCounts(4, 4)))
        .isPresent();
    leader.setLoopDelayed(true);
    assertThat(
            LeadershipPolicy.checkLostRole(leader.build(), followers, survey, createCounts(4, 4)))
        .isEmpty();
  }

  @Test
  void attributesDelayThatFollowsLeadershipToLoad() {
    assertThat(checkDelays(200, createMember("c0", 250).build(), createMember("c1", 2))).isEmpty();
    assertThat(checkDelays(200, createMember("c0", 650).build(), createMember("c1", 2)))
        .isPresent();
  }

  @Test
  void movesFromStalledLeaderOnlyAfterFollowersCouldReportTheSameStall() {
    LeadershipPolicy policy = new LeadershipPolicy(0, 0);
    MemberReport leader =
        createMember("c0", 0).setDiskDelay(DelaySummary.newBuilder().setCurrentMs(900)).build();
    List<MemberReport> followers = List.of(createMember("c1", 2).setUnstable(true).build());

    assertThat(policy.checkDelays(STEP_NANOS, leader, followers)).isEmpty();
    assertThat(
            policy
                .checkDelays(LeadershipPolicy.STALL_CONFIRMATION.toNanos(), leader, followers)
                .map(LeadershipMove::getUrgent))
        .contains(true);
  }

  @Test
  void keepsLeaderWhenEachMemberReachesAnotherPart() {
    assertThat(checkReach(60, 110, 60, 110)).isEmpty();
    assertThat(checkReach(55, 110, 65, 110)).isEmpty();
    assertThat(checkReach(0, 110, 120, 0)).isEmpty();
  }

  @Test
  void movesToFollowerThatReachesClearlyMore() {
    assertThat(checkReach(80, 74, 120, 110)).contains("it reaches 80 workers, and c1 reaches 120");
    assertThat(checkReach(3, 0, 3, 4)).contains("it reaches 0 blob nodes, and c1 reaches 4");
    assertThat(checkReach(2, 4, 3, 4)).isEmpty();
  }

  @Test
  void movesForOneBlobNodeOnlyIfEveryBlobNeedsIt() {
    assertThat(checkReach(3, 2, 3, 3)).contains("it reaches 2 blob nodes, and c1 reaches 3");
    assertThat(checkReach(3, 3, 3, 4)).isEmpty();
  }

  @Test
  void keepsLeaderIfAFollowerReachesAnotherEqualPartOfTheRegisteredNodes() {
    assertThat(checkLostBlobNodes(/* reachedCount= */ 1, /* registeredCount= */ 3)).isEmpty();
    assertThat(checkLostBlobNodes(/* reachedCount= */ 55, /* registeredCount= */ 110)).isEmpty();
  }

  @Test
  void movesWithoutASurveyIfMostRegisteredNodesSearch() {
    assertThat(checkLostBlobNodes(/* reachedCount= */ 3, /* registeredCount= */ 3)).isPresent();
    assertThat(checkLostBlobNodes(/* reachedCount= */ 4, /* registeredCount= */ 6)).isPresent();
  }

  @Test
  void nominatesFlappingMemberOnlyIfNoOtherLogWouldWin() {
    MemberReport.Builder flapping = createMember("c0", 0).setOutageCount(3).setUnstable(true);
    MemberReport stable = createMember("c1", 0).build();
    assertThat(LeadershipPolicy.chooseNominee(List.of(flapping.build(), stable), 2)).contains("c1");

    RaftLogPosition laterEntry = RaftLogPosition.newBuilder().setIndex(1).build();
    flapping.setRequiredEntry(laterEntry).getStateBuilder().setLastEntry(laterEntry);
    assertThat(LeadershipPolicy.chooseNominee(List.of(flapping.build(), stable), 2)).contains("c0");
  }

  /** Returns the first move within a minute of constant reports. */
  private Optional<LeadershipMove> checkDelays(
      int inheritedDelayMillis, MemberReport leader, MemberReport.Builder follower) {
    LeadershipPolicy policy = new LeadershipPolicy(nowNanos, inheritedDelayMillis);
    Optional<LeadershipMove> move = Optional.empty();
    for (int step = 0; step < 1200 && move.isEmpty(); step++) {
      nowNanos += STEP_NANOS;
      move = policy.checkDelays(nowNanos, leader, List.of(follower.build()));
    }
    return move;
  }

  private static Optional<String> checkReach(
      int leaderWorkerCount,
      int leaderBlobNodeCount,
      int followerWorkerCount,
      int followerBlobNodeCount) {
    MemberReport leader =
        createMember("c0", 0)
            .setReachedNodes(createCounts(leaderWorkerCount, leaderBlobNodeCount))
            .build();
    MemberReport follower =
        createMember("c1", 0)
            .setReachedNodes(createCounts(followerWorkerCount, followerBlobNodeCount))
            .setSearchingNodes(createCounts(followerWorkerCount, followerBlobNodeCount))
            .build();
    return LeadershipPolicy.checkReach(leader, List.of(leader, follower))
        .map(LeadershipMove::getReason);
  }

  /** Both members reached {@code reachedCount} nodes, and as many now search at the follower. */
  private static Optional<LeadershipMove> checkLostBlobNodes(
      int reachedCount, int registeredCount) {
    MemberReport leader =
        createMember("c0", 0).setReachedNodes(createCounts(1, reachedCount)).build();
    MemberReport follower = leader.toBuilder().setMemberId("c1").build();
    return LeadershipPolicy.checkLostRole(
        leader,
        List.of(follower.toBuilder().setSearchingNodes(createCounts(0, reachedCount)).build()),
        List.of(leader, follower),
        createCounts(1, registeredCount));
  }

  private static NodeCounts createCounts(int workerCount, int blobNodeCount) {
    return NodeCounts.newBuilder()
        .setWorkerCount(workerCount)
        .setBlobNodeCount(blobNodeCount)
        .build();
  }

  private static MemberReport.Builder createMember(String id, int diskMillis) {
    return MemberReport.newBuilder()
        .setMemberId(id)
        .setState(RaftMemberState.newBuilder().setCaughtUp(true))
        .addHeardIds("peer")
        .setNetworkDelay(DelaySummary.getDefaultInstance())
        .setDiskDelay(DelaySummary.newBuilder().setSustainedMs(diskMillis).setPeakMs(diskMillis));
  }
}
