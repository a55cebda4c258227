package io.epochlog.coordinator.consensus.election;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.proto.RaftDeparture;
import io.epochlog.rpc.proto.RaftRequest;
import java.util.SplittableRandom;
import org.apache.ratis.proto.RaftProtos.RequestVoteRequestProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.junit.jupiter.api.Test;

class VoteGuardTest {
  private static final NodeId PEER = new NodeId("c1");
  private static final RequestVoteRequestProto REQUEST =
      RequestVoteRequestProto.newBuilder()
          .setCandidateLastEntry(TermIndex.valueOf(2, 10).toProto())
          .build();

  private final VoteGuard voter = new VoteGuard(new SplittableRandom(1));
  private final VoteGuard candidate = new VoteGuard(new SplittableRandom(2));

  @Test
  void rejectsCandidateWhoseLogEndsBeforeMinimumEntry() {
    assertThat(voter.admitsCandidate(REQUEST, voter.getOwnToken())).isFalse();
    voter.lowerMinimumEntry(TermIndex.valueOf(2, 11));
    assertThat(voter.admitsCandidate(REQUEST, voter.getOwnToken())).isFalse();
    voter.lowerMinimumEntry(TermIndex.valueOf(2, 10));
    assertThat(voter.admitsCandidate(REQUEST, voter.getOwnToken())).isTrue();
  }

  @Test
  void servesDepartureToOneBootAndRefusesItsLateDuplicate() {
    RaftDeparture departure = RaftDeparture.newBuilder().setBootId(1).setTerm(4).build();
    RaftRequest request =
        RaftRequest.newBuilder()
            .setSenderId(PEER.value())
            .setDeparture(departure)
            .setVoteToken(voter.getOwnToken())
            .build();
    voter.recordDeparture(request);

    assertThat(voter.recordPeerStart(PEER, 2)).contains(departure);
    assertThat(voter.recordPeerStart(PEER, 2)).contains(departure);
    assertThatThrownBy(() -> voter.recordDeparture(request)).isInstanceOf(RpcException.class);
    assertThat(voter.recordPeerStart(PEER, 3)).isEmpty();
  }

  @Test
  void rejectsElectionThatBeganBeforeRestartOfAnotherMember() {
    voter.lowerMinimumEntry(TermIndex.INITIAL_VALUE);
    candidate.recordPeerToken(PEER, voter.getOwnToken());
    assertThat(voter.admitsCandidate(REQUEST, candidate.getElectionToken(PEER, 3))).isTrue();

    voter.recordPeerStart(new NodeId("c2"), 77);
    candidate.recordPeerToken(PEER, voter.getOwnToken());
    assertThat(voter.admitsCandidate(REQUEST, candidate.getElectionToken(PEER, 3))).isFalse();

    // Repeated polls of one boot do not disturb the next election.
    voter.recordPeerStart(new NodeId("c2"), 77);
    assertThat(voter.admitsCandidate(REQUEST, candidate.getElectionToken(PEER, 4))).isTrue();
  }
}
