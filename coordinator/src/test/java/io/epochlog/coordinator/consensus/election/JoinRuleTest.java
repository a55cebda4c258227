package io.epochlog.coordinator.consensus.election;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.core.id.NodeId;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class JoinRuleTest {
  private static final MemberState EMPTY = createState(0, -1, false, false);

  @Test
  void firstBootWaitsForEveryMember() {
    assertThat(decideJoin(3, false, EMPTY)).isInstanceOf(JoinRule.Wait.class);
    assertThat(decideJoin(3, false, EMPTY, EMPTY))
        .isEqualTo(new JoinRule.Join(0, TermIndex.INITIAL_VALUE, false));
  }

  @Test
  void leaderAloneIsNotEnoughInGroupOfThree() {
    // The silent peer may have been elected with this member's forgotten vote.
    assertThat(decideJoin(3, false, createState(4, 9, true, true)))
        .isInstanceOf(JoinRule.Wait.class);
  }

  @Test
  void threeOfFourPeersAreEnoughOnlyIfCaughtUpAndWithCurrentLeader() {
    MemberState leader = createState(4, 9, true, true);
    MemberState follower = createState(4, 7, false, true);
    assertThat(decideJoin(5, false, leader, follower, follower))
        .isEqualTo(new JoinRule.Join(4, TermIndex.valueOf(4, 9), false));
    assertThat(
            List.of(
                decideJoin(5, false, follower, follower, follower),
                decideJoin(5, false, leader, follower, createState(4, 7, false, false)),
                decideJoin(5, false, leader, follower, createState(5, 10, false, true))))
        .hasOnlyElementsOfType(JoinRule.Wait.class);
  }

  @Test
  void forcedJoinStillNeedsMajority() {
    assertThat(decideJoin(3, true)).isInstanceOf(JoinRule.Wait.class);
    assertThat(decideJoin(3, true, createState(2, 5, false, false)))
        .isEqualTo(new JoinRule.Join(2, TermIndex.valueOf(2, 5), true));
  }

  private static MemberState createState(long term, long index, boolean leader, boolean caughtUp) {
    return new MemberState(
        term, leader, caughtUp, TermIndex.valueOf(term, index), TermIndex.INITIAL_VALUE);
  }

  /** Decides for member c0, whose disk is empty. */
  private static JoinRule.Decision decideJoin(
      int memberCount, boolean forced, MemberState... peers) {
    Map<NodeId, String> addresses = new TreeMap<>();
    IntStream.range(0, memberCount).forEach(index -> addresses.put(new NodeId("c" + index), ""));
    Map<NodeId, MemberState> answers = new TreeMap<>();
    for (MemberState peer : peers) {
      answers.put(new NodeId("c" + (answers.size() + 1)), peer);
    }
    Membership membership = new Membership(new NodeId("c0"), ImmutableSortedMap.copyOf(addresses));
    return JoinRule.decideJoin(membership, EMPTY, answers, List.of(), forced);
  }
}
