package io.epochlog.coordinator.consensus.election;

import io.epochlog.coordinator.state.blob.BlobTable;
import io.epochlog.rpc.proto.DelaySummary;
import io.epochlog.rpc.proto.LeadershipMove;
import io.epochlog.rpc.proto.MemberReport;
import io.epochlog.rpc.proto.NodeCounts;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;

/**
 * Decides which coordinator should lead, from the reports of the members that are connected. It
 * does no I/O and reads no clock. It only chooses candidates, so safety rests on Raft alone.
 *
 * <p>A member is degraded only in comparison with another. Leadership cannot pass back and forth:
 * every leader computes the same coverage from a survey, and moves only to a clearly higher one;
 * and a delay that follows the leadership to the successor is attributed to the load.
 */
final class LeadershipPolicy {
  /** The shortest delay that is evidence against a member. */
  static final int MIN_DELAY_MILLIS = 60;

  /** While a delay exceeds the minimum by this much, checkpoints leave no gap to wait for. */
  private static final int STALL_MILLIS = 240;

  /** Lets the followers report a stall that began at the same time. */
  static final Duration STALL_CONFIRMATION = Duration.ofMillis(700);

  /** Lets the followers measure their processors under load. */
  static final Duration DELAY_CONFIRMATION = Duration.ofSeconds(1);

  static final int BUSY_CPU_PERCENT = 15;

  /** After this time, a new leader's {@code cpu_percent} shows whether it is busy. */
  private static final Duration MIN_RECOVERY_DURATION = Duration.ofSeconds(5);

  /** For this long, a new leader that is busy attributes its delays to the recovery. */
  private static final Duration SETTLING_DURATION = Duration.ofSeconds(20);

  /** What each percent of a member's own processor load adds to {@link #MIN_DELAY_MILLIS}. */
  private static final int MILLIS_PER_CPU_PERCENT = 2;

  /** The default election timeout, after which a silent leader is replaced too. */
  private static final int STALLED_LINK_MILLIS = 500;

  private static final int DELAY_FACTOR = 3;

  /** One sample varies more than a sustained delay, above all when every machine is overloaded. */
  private static final int STALL_FACTOR = 5;

  private static final int FLAPPING_OUTAGE_COUNT = 3;

  /** Below one zone of three. */
  private static final double COVERAGE_MARGIN = 0.3;

  private static final Comparator<MemberReport> PREFERENCE =
      Comparator.comparing(MemberReport::getDegraded)
          .thenComparing(MemberReport::getUnstable)
          .thenComparingInt(MemberReport::getOutageCount)
          .thenComparing(MemberReport::getMemberId);

  private enum Resource {
    NETWORK("round trips to other coordinators"),
    DISK("Raft log writes"),
    CPU("waits for a processor");

    private final String description;

    Resource(String description) {
      this.description = description;
    }

    DelaySummary getDelay(MemberReport member) {
      return switch (this) {
        case NETWORK -> member.getNetworkDelay();
        case DISK -> member.getDiskDelay();
        case CPU -> member.getCpuDelay();
      };
    }
  }

  private enum NodeRole {
    WORKER("workers"),
    BLOB("blob nodes");

    private final String description;

    NodeRole(String description) {
      this.description = description;
    }

    int getCount(NodeCounts counts) {
      return this == WORKER ? counts.getWorkerCount() : counts.getBlobNodeCount();
    }

    int getHighestCount(List<MemberReport> survey) {
      return survey.stream().mapToInt(member -> getCount(member.getReachedNodes())).max().orElse(0);
    }
  }

  private record Delay(Resource resource, int millis) {}

  private final long termStartNanos;
  private int inheritedDelayMillis;
  private long lastUnstalledNanos;
  private long lastUndelayedNanos;

  /**
   * Creates the policy of one term of leadership.
   *
   * @param inheritedDelayMillis the delay for which the predecessor moved the leadership, or 0
   */
  LeadershipPolicy(long nowNanos, int inheritedDelayMillis) {
    this.inheritedDelayMillis = inheritedDelayMillis;
    termStartNanos = nowNanos;
    lastUnstalledNanos = nowNanos;
    lastUndelayedNanos = nowNanos;
  }

  /** Returns the best of {@code voters}, which have no leader, that a majority would elect. */
  static Optional<String> chooseNominee(List<MemberReport> voters, int majorityCount) {
    List<String> successorIds =
        voters.stream().map(voter -> voter.getMove().getSuccessorId()).toList();
    return voters.stream()
        .filter(member -> member.getHeardIdsCount() + 1 >= majorityCount)
        .filter(member -> acceptsLog(member, member))
        .filter(
            member ->
                // Until a successor has nominated, its report may predate the last entry.
                (member.getNomineeId().isEmpty() && successorIds.contains(member.getMemberId()))
                    || voters.stream().filter(voter -> acceptsLog(voter, member)).count()
                        >= majorityCount)
        .min(
            Comparator.comparing((MemberReport member) -> !member.getCandidate())
                .thenComparing(member -> !successorIds.contains(member.getMemberId()))
                .thenComparing(PREFERENCE))
        .map(MemberReport::getMemberId);
  }

  /** Returns the follower that a leader which is about to stop should pass its leadership to. */
  static Optional<String> chooseSuccessor(List<MemberReport> followers) {
    return listSuccessors(followers).findFirst().map(MemberReport::getMemberId);
  }

  /** Returns a move if {@code leader} has been clearly slower than a follower for long enough. */
  Optional<LeadershipMove> checkDelays(
      long nowNanos, MemberReport leader, List<MemberReport> followers) {
    Delay current = findLongestDelay(leader, DelaySummary::getCurrentMs);
    Delay sustained = findLongestDelay(leader, DelaySummary::getSustainedMs);
    if (nowNanos - termStartNanos >= SETTLING_DURATION.toNanos() / 2
        && DELAY_FACTOR * sustained.millis() <= inheritedDelayMillis) {
      inheritedDelayMillis = 0;
    }
    boolean recovering = isRecovering(nowNanos, leader);
    Optional<LeadershipMove> urgentMove =
        current.millis()
                    < getMinDelayMillis(leader)
                        + STALL_MILLIS
                        + Math.min(inheritedDelayMillis, 2 * STALL_MILLIS)
                || (recovering && current.resource() != Resource.DISK)
            ? Optional.empty()
            : findFasterMember(
                    current,
                    listSuccessors(followers)
                        .filter(
                            follower -> current.millis() >= STALL_FACTOR * getPeakMillis(follower)))
                .map(move -> move.setUrgent(true).setDelayMs(current.millis()).build());
    Optional<LeadershipMove> plannedMove =
        sustained.millis()
                    < Math.max(getMinDelayMillis(leader), DELAY_FACTOR * inheritedDelayMillis)
                || (recovering && sustained.resource() != Resource.DISK)
            ? Optional.empty()
            : findFasterMember(
                    sustained,
                    listSuccessors(followers).filter(follower -> !follower.getUnstable()))
                .map(
                    move ->
                        move.setDelayMs(sustained.resource().getDelay(leader).getPeakMs()).build());
    lastUnstalledNanos = urgentMove.isEmpty() ? nowNanos : lastUnstalledNanos;
    lastUndelayedNanos = plannedMove.isEmpty() ? nowNanos : lastUndelayedNanos;
    if (nowNanos - lastUnstalledNanos >= STALL_CONFIRMATION.toNanos()) {
      return urgentMove;
    }
    return nowNanos - lastUndelayedNanos >= DELAY_CONFIRMATION.toNanos()
        ? plannedMove
        : Optional.empty();
  }

  /** Returns whether {@code leader} attributes its delays to the work of its takeover. */
  boolean isRecovering(long nowNanos, MemberReport leader) {
    Duration duration =
        leader.getCpuPercent() >= BUSY_CPU_PERCENT ? SETTLING_DURATION : MIN_RECOVERY_DURATION;
    return nowNanos - termStartNanos < duration.toNanos();
  }

  /**
   * Returns a move if, at the end of a survey, a follower reaches nodes that have no leader. An
   * overloaded leader stays unless it hears no node of a role, which its latency cannot explain.
   */
  static Optional<LeadershipMove> checkReach(MemberReport leader, List<MemberReport> survey) {
    if (leader.getLoopDelayed()
        && Stream.of(NodeRole.values())
            .allMatch(role -> role.getCount(leader.getReachedNodes()) > 0)) {
      return Optional.empty();
    }
    return listSuccessors(survey)
        .filter(follower -> needsSurvey(follower, survey))
        .sorted(Comparator.comparingDouble(follower -> -computeCoverage(follower, survey)))
        .flatMap(
            follower ->
                compareReach(leader, follower, survey).stream()
                    .map(reason -> createMove(follower, reason).setUrgent(true).build()))
        .findFirst();
  }

  /**
   * Returns a move without a new survey, if most {@code registeredNodes} of a role have no leader
   * and reach a follower that had all nodes in the last one.
   */
  static Optional<LeadershipMove> checkLostRole(
      MemberReport leader,
      List<MemberReport> followers,
      List<MemberReport> lastSurvey,
      NodeCounts registeredNodes) {
    // A survey that already included searching nodes has decided against a move.
    if (lastSurvey.stream().anyMatch(member -> needsSurvey(member, lastSurvey))) {
      return Optional.empty();
    }
    for (MemberReport follower : listSuccessors(followers).toList()) {
      for (NodeRole role : NodeRole.values()) {
        int searchingCount = countLostNodes(role, leader, follower);
        // A survey alone understates the role if each member reaches another part of it.
        int roleCount = Math.max(role.getCount(registeredNodes), role.getHighestCount(lastSurvey));
        if (searchingCount > roleCount * (1 + COVERAGE_MARGIN) / 2
            && lastSurvey.stream()
                .anyMatch(
                    member ->
                        member.getMemberId().equals(follower.getMemberId())
                            && role.getCount(member.getReachedNodes()) > 0
                            && computeCoverage(member, lastSurvey) > 1 - COVERAGE_MARGIN / 2)) {
          String reason =
              "it does not reach %d %s that %s reaches"
                  .formatted(searchingCount, role.description, follower.getMemberId());
          return Optional.of(createMove(follower, reason).setUrgent(true).build());
        }
      }
    }
    return Optional.empty();
  }

  /**
   * Returns whether {@code follower} nominates a successor without the leader's resignation, which
   * would arrive late over {@code leaderLink}. A new leader is exempt, because its own load may
   * cause the delay.
   */
  static boolean isLinkStalled(MemberReport follower, DelaySummary leaderLink, long termAgeNanos) {
    return termAgeNanos >= SETTLING_DURATION.toNanos()
        && !follower.getLoopDelayed()
        && leaderLink.getCurrentMs()
            >= Math.max(STALLED_LINK_MILLIS, STALL_FACTOR * getPeakMillis(follower));
  }

  /** Returns the shortest delay that the load of {@code member} does not explain. */
  static int getMinDelayMillis(MemberReport member) {
    return MIN_DELAY_MILLIS + MILLIS_PER_CPU_PERCENT * member.getCpuPercent();
  }

  /** Returns whether so many nodes probe {@code follower} that a survey could cause a move. */
  static boolean needsSurvey(MemberReport follower, List<MemberReport> lastSurvey) {
    for (NodeRole role : NodeRole.values()) {
      if (role.getCount(follower.getSearchingNodes())
          > role.getHighestCount(lastSurvey) * COVERAGE_MARGIN / 2) {
        return true;
      }
    }
    return false;
  }

  /** Returns why {@code member}, one of {@code members}, is degraded, if it is. */
  static Optional<String> findEvidence(
      MemberReport member, List<MemberReport> members, List<MemberReport> lastSurvey) {
    if (member.getUnstable() && member.getOutageCount() >= FLAPPING_OUTAGE_COUNT) {
      return Optional.of(
          "it was paused or disconnected %d times".formatted(member.getOutageCount()));
    }
    Delay sustained = findLongestDelay(member, DelaySummary::getSustainedMs);
    return findFasterMember(sustained, members.stream())
        .filter(_ -> sustained.millis() >= getMinDelayMillis(member))
        .map(LeadershipMove.Builder::getReason)
        .or(() -> findMissingNodes(member.getMemberId(), lastSurvey));
  }

  /** Describes the nodes that {@code memberId} lacks, if another member reaches clearly more. */
  static Optional<String> findMissingNodes(String memberId, List<MemberReport> survey) {
    if (survey.stream()
        .anyMatch(
            member ->
                member.getState().getLeader()
                    && Math.max(
                            member.getNetworkDelay().getPeakMs(), member.getCpuDelay().getPeakMs())
                        >= 2 * MIN_DELAY_MILLIS)) {
      // That leader had outdated counts of its followers.
      return Optional.empty();
    }
    return survey.stream()
        .filter(member -> member.getMemberId().equals(memberId))
        .flatMap(
            member ->
                survey.stream().flatMap(other -> compareReach(member, other, survey).stream()))
        .findFirst();
  }

  /** If a leader with a punctual loop hears no worker, a first probe is evidence enough. */
  private static int countLostNodes(NodeRole role, MemberReport leader, MemberReport follower) {
    if (leader.getLoopDelayed()) {
      return 0;
    }
    int probingCount = role.getCount(follower.getProbingNodes());
    if (role == NodeRole.WORKER && leader.getWorkersSilent() && probingCount > 1) {
      return probingCount;
    }
    return role.getCount(follower.getSearchingNodes());
  }

  private static boolean acceptsLog(MemberReport voter, MemberReport candidate) {
    return MemberState.convertPosition(candidate.getState().getLastEntry())
            .compareTo(MemberState.convertPosition(voter.getRequiredEntry()))
        >= 0;
  }

  private static Stream<MemberReport> listSuccessors(List<MemberReport> members) {
    return members.stream().filter(member -> member.getState().getCaughtUp()).sorted(PREFERENCE);
  }

  private static Optional<LeadershipMove.Builder> findFasterMember(
      Delay delay, Stream<MemberReport> members) {
    return members
        .filter(member -> member.hasNetworkDelay() && !member.getDegraded())
        // A member with one link shares its delay, and a stall keeps it from reporting that.
        .filter(member -> delay.resource() != Resource.NETWORK || member.getHeardIdsCount() > 1)
        .filter(
            member ->
                delay.millis() >= Math.max(MIN_DELAY_MILLIS, DELAY_FACTOR * getPeakMillis(member)))
        .findFirst()
        .map(
            member ->
                createMove(
                    member,
                    "its %s take %d ms, and the longest delay of %s is %d ms"
                        .formatted(
                            delay.resource().description,
                            delay.millis(),
                            member.getMemberId(),
                            getPeakMillis(member))));
  }

  private static int getPeakMillis(MemberReport member) {
    return findLongestDelay(member, DelaySummary::getPeakMs).millis();
  }

  private static Delay findLongestDelay(MemberReport member, ToIntFunction<DelaySummary> measure) {
    Delay longest = new Delay(Resource.NETWORK, 0);
    for (Resource resource : Resource.values()) {
      int millis = measure.applyAsInt(resource.getDelay(member));
      longest = millis > longest.millis() ? new Delay(resource, millis) : longest;
    }
    return longest;
  }

  /** Describes the nodes that {@code member} lacks, if {@code other} reaches clearly more. */
  private static Optional<String> compareReach(
      MemberReport member, MemberReport other, List<MemberReport> survey) {
    if (computeCoverage(other, survey) - computeCoverage(member, survey) < COVERAGE_MARGIN) {
      return Optional.empty();
    }
    for (NodeRole role : NodeRole.values()) {
      int count = role.getCount(member.getReachedNodes());
      int otherCount = role.getCount(other.getReachedNodes());
      // The fault of a single node is more likely that node's own, so it counts only if the others
      // cannot do without it.
      boolean isEssential = count < (role == NodeRole.BLOB ? BlobTable.REPLICA_COUNT : 1);
      if (otherCount - count >= Math.max(isEssential ? 1 : 2, otherCount * COVERAGE_MARGIN)) {
        return Optional.of(
            "it reaches %d %s, and %s reaches %d"
                .formatted(count, role.description, other.getMemberId(), otherCount));
      }
    }
    return Optional.empty();
  }

  /** Returns the lowest fraction of a role's nodes that {@code member} reaches. */
  private static double computeCoverage(MemberReport member, List<MemberReport> survey) {
    double coverage = 1;
    for (NodeRole role : NodeRole.values()) {
      int highestCount = role.getHighestCount(survey);
      if (highestCount > 0) {
        coverage =
            Math.min(coverage, (double) role.getCount(member.getReachedNodes()) / highestCount);
      }
    }
    return coverage;
  }

  private static LeadershipMove.Builder createMove(MemberReport successor, String reason) {
    return LeadershipMove.newBuilder().setSuccessorId(successor.getMemberId()).setReason(reason);
  }
}
