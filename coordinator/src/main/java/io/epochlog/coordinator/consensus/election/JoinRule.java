package io.epochlog.coordinator.consensus.election;

import com.google.common.collect.Comparators;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.RaftDeparture;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.apache.ratis.server.protocol.TermIndex;

/**
 * Decides when a member that has started may take part in Raft.
 *
 * <p>A member cannot tell from its disk that the disk was rolled back, so every start is treated as
 * a possible loss of state. The member learns from its peers upper bounds for the term in which it
 * may have voted and for the entry that it may have acknowledged, and from then on acts as if it
 * had. The bounds are valid if
 *
 * <ul>
 *   <li>every peer has answered: then no surviving copy of a commit is missed; or
 *   <li>caught-up peers have answered that intersect every majority containing this member, and the
 *       leader of the highest term is among them: it alone knows the uncommitted entries that this
 *       member has acknowledged; or
 *   <li>the member's previous boot left its final state with one peer fewer than a majority, and
 *       all of them have returned that departure. Any join in between would have asked one of them.
 * </ul>
 */
public final class JoinRule {
  /** Either {@link Join} or {@link Wait}. */
  public sealed interface Decision {}

  /**
   * The member rejects leaders of terms below {@code term}, casts no further vote in that term, and
   * helps elect no candidate, itself included, whose log ends before {@code minimumEntry}.
   */
  public record Join(long term, TermIndex minimumEntry, boolean forced) implements Decision {}

  /** The member takes no part in Raft yet. */
  public record Wait(String reason) implements Decision {}

  private JoinRule() {}

  /**
   * Applies the rule to answers that were all given after this member started.
   *
   * @param departures those that came with the answers
   * @param forced the operator accepts the loss of commits that no answering member holds
   */
  public static Decision decideJoin(
      Membership membership,
      MemberState own,
      Map<NodeId, MemberState> answers,
      List<RaftDeparture> departures,
      boolean forced) {
    List<MemberState> states = new ArrayList<>(answers.values());
    states.add(own);
    long term = 0;
    TermIndex lastEntry = TermIndex.INITIAL_VALUE;
    TermIndex committedEntry = TermIndex.INITIAL_VALUE;
    for (MemberState state : states) {
      term = Math.max(term, state.term());
      lastEntry = Comparators.max(lastEntry, state.lastEntry());
      committedEntry = Comparators.max(committedEntry, state.committedEntry());
    }
    List<NodeId> silentPeers =
        membership.getPeers().stream().filter(peer -> !answers.containsKey(peer)).toList();
    boolean hasBounds = silentPeers.isEmpty() || hasCaughtUpQuorum(membership, answers.values());
    for (RaftDeparture departure : departures) {
      // If no log reaches the departure's entry, only a silent peer can supply it.
      if (Collections.frequency(departures, departure) >= membership.getMajorityCount() - 1
          && lastEntry.compareTo(MemberState.convertPosition(departure.getLastEntry())) >= 0) {
        hasBounds = true;
        term = Math.max(term, departure.getTerm());
      }
    }
    String reason;
    if (!hasBounds) {
      reason =
          "no answer from %s, which may hold commits that this member's disk has lost"
              .formatted(silentPeers);
    } else if (lastEntry.compareTo(committedEntry) < 0) {
      reason =
          "entry %d was committed, but disk damage has left no log that extends beyond entry %d"
              .formatted(committedEntry.getIndex(), lastEntry.getIndex());
    } else {
      return new Join(term, lastEntry, false);
    }
    return forced && states.size() >= membership.getMajorityCount()
        ? new Join(term, lastEntry, true)
        : new Wait(reason);
  }

  private static boolean hasCaughtUpQuorum(Membership membership, Collection<MemberState> answers) {
    long highestTerm = answers.stream().mapToLong(MemberState::term).max().orElse(0);
    long caughtUpCount = answers.stream().filter(MemberState::caughtUp).count();
    return caughtUpCount > membership.addresses().size() - membership.getMajorityCount()
        && answers.stream().anyMatch(answer -> answer.leader() && answer.term() == highestTerm);
  }
}
