package io.epochlog.coordinator.consensus.election;

import io.epochlog.rpc.proto.RaftLogPosition;
import io.epochlog.rpc.proto.RaftMemberState;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * What a member reports to one that has restarted.
 *
 * @param caughtUp the log holds every entry that the member may have acknowledged before its start
 * @param committedEntry an entry known to be committed; beyond {@code lastEntry} after disk damage
 */
public record MemberState(
    long term, boolean leader, boolean caughtUp, TermIndex lastEntry, TermIndex committedEntry) {
  static MemberState fromMessage(RaftMemberState message) {
    return new MemberState(
        message.getTerm(),
        message.getLeader(),
        message.getCaughtUp(),
        convertPosition(message.getLastEntry()),
        convertPosition(message.getCommittedEntry()));
  }

  /** Returns the state as it is sent. */
  public RaftMemberState toMessage() {
    return RaftMemberState.newBuilder()
        .setTerm(term)
        .setLeader(leader)
        .setCaughtUp(caughtUp)
        .setLastEntry(convertPosition(lastEntry))
        .setCommittedEntry(convertPosition(committedEntry))
        .build();
  }

  static TermIndex convertPosition(RaftLogPosition position) {
    return TermIndex.valueOf(position.getTerm(), position.getIndex());
  }

  static RaftLogPosition convertPosition(TermIndex position) {
    return RaftLogPosition.newBuilder()
        .setTerm(position.getTerm())
        .setIndex(position.getIndex())
        .build();
  }
}
