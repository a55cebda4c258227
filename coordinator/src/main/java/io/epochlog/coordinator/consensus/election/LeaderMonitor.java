package io.epochlog.coordinator.consensus.election;

import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.LeadershipMove;
import io.epochlog.rpc.proto.MemberReport;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Applies {@link LeadershipPolicy} to one term's leader. Guarded by its {@link GroupMonitor}. */
final class LeaderMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(LeaderMonitor.class);

  private static final long MAX_HANDOVER_WAIT_NANOS = Duration.ofMillis(1500).toNanos();

  /** Lets the last entry reach the successor ahead of the resignation. */
  private static final long LAST_ENTRY_NANOS = Duration.ofMillis(30).toNanos();

  private static final long FAST_SAMPLING_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long EVIDENCE_INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

  private final RaftEngine engine;
  private final MemberSampler sampler;
  private final LeadershipPolicy policy;
  private final ReachSurvey survey;
  private final SortedMap<String, String> evidenceByMemberId = new TreeMap<>();
  private @Nullable LeadershipMove move;
  private CompletableFuture<?> handover = new CompletableFuture<>();
  private long moveDeadlineNanos;
  private long fastSamplingEndNanos;
  private long nextEvidenceNanos;

  LeaderMonitor(
      RaftEngine engine, MemberSampler sampler, int inheritedDelayMillis, RandomGenerator random) {

    this.engine = engine;
    this.sampler = sampler;
    policy = new LeadershipPolicy(sampler.getRunningNanos(), inheritedDelayMillis);
    survey = new ReachSurvey(sampler.getActiveNanos(), random.nextLong(Long.MAX_VALUE / 2));
  }

  /** Returns whether this leader's report, the first of {@code members}, needs to be renewed. */
  boolean checkMembers(List<MemberReport> members) {
    MemberReport leader = members.getFirst();
    long nowNanos = sampler.getRunningNanos();
    // A survey takes active time, because a leader whose loop is busy counts its probes late.
    boolean surveyEnded = survey.advanceState(sampler.getActiveNanos(), members);
    if (move == null) {
      List<MemberReport> followers = members.subList(1, members.size());
      policy
          .checkDelays(nowNanos, leader, followers)
          .or(
              () ->
                  LeadershipPolicy.checkLostRole(
                      leader, followers, survey.getResult(), engine.getRegisteredNodeCounts()))
          .or(
              () ->
                  surveyEnded
                      ? LeadershipPolicy.checkReach(leader, survey.getResult())
                      : Optional.empty())
          .ifPresent(decided -> startMove(leader, decided));
    }
    if (nowNanos >= nextEvidenceNanos) {
      nextEvidenceNanos = nowNanos + EVIDENCE_INTERVAL_NANOS;
      updateEvidence(members);
    }
    return move != null || survey.getOpenNumber() != leader.getSurveyNumber();
  }

  private void updateEvidence(List<MemberReport> members) {
    Set<String> previousIds = Set.copyOf(evidenceByMemberId.keySet());
    evidenceByMemberId.clear();
    for (MemberReport member : members) {
      Optional<String> evidence =
          LeadershipPolicy.findEvidence(member, members, survey.getResult());
      evidence.ifPresent(text -> evidenceByMemberId.put(member.getMemberId(), text));
      if (evidence.isPresent() && !previousIds.contains(member.getMemberId())) {
        LOG.info("{} is degraded: {}", member.getMemberId(), evidence.get());
      }
    }
  }

  private void startMove(MemberReport leader, LeadershipMove decided) {
    LOG.warn(
        "{} passes its leadership to {}: {}",
        leader.getMemberId(),
        decided.getSuccessorId(),
        decided.getReason());
    move = decided;
    moveDeadlineNanos = sampler.getRunningNanos();
    sampler.recordOutage(true);
    if (!decided.getUrgent()) {
      moveDeadlineNanos += MAX_HANDOVER_WAIT_NANOS;
      handover = engine.prepareHandover();
    }
  }

  /** Raft's own transfer would take three trips over a degraded link, so the leader resigns. */
  boolean shouldResign() {
    if (handover.isDone()) {
      moveDeadlineNanos = Math.min(moveDeadlineNanos, sampler.getRunningNanos() + LAST_ENTRY_NANOS);
    }
    return move != null && sampler.getRunningNanos() >= moveDeadlineNanos;
  }

  /**
   * Packet loss and short bursts escape a few samples a second, so a long delay raises the rate. A
   * busy leader causes such delays itself, and further samples would add to its load.
   */
  void recordRoundTrips(MemberReport leader, int longestMillis) {
    if (longestMillis >= LeadershipPolicy.getMinDelayMillis(leader)
        && !leader.getLoopDelayed()
        && !policy.isRecovering(sampler.getRunningNanos(), leader)) {
      fastSamplingEndNanos = sampler.getRunningNanos() + FAST_SAMPLING_NANOS;
    }
  }

  Optional<String> findEvidence(NodeId member) {
    return Optional.ofNullable(evidenceByMemberId.get(member.value()));
  }

  void describeLeader(MemberReport.Builder report) {
    report
        .addAllDegradedIds(evidenceByMemberId.keySet())
        .setSurveyNumber(survey.getOpenNumber())
        .setFastSampling(sampler.getRunningNanos() < fastSamplingEndNanos);
    if (move != null) {
      report.setMove(move);
    }
  }
}
