package io.epochlog.coordinator.consensus.election;

import com.google.common.collect.Comparators;
import io.epochlog.rpc.proto.MemberReport;
import java.time.Duration;
import java.util.List;

/**
 * Schedules one leader's surveys. During a survey, each worker and blob node that gets a response
 * from the leader probes every member twice. Nodes that get none are probing anyway, so at its end
 * each member has counted the nodes that it reaches. Between surveys, followers get no requests.
 */
final class ReachSurvey {
  /** Covers the longest heartbeat interval, two probes and a follower's report. */
  private static final Duration DURATION = Duration.ofMillis(750);

  /** The pause before a survey that no follower's report asks for. */
  private static final Duration ROUTINE_PAUSE = Duration.ofSeconds(30);

  private static final Duration FIRST_ROUTINE_PAUSE = Duration.ofSeconds(5);

  /** Lets the nodes find a new leader, and keeps the probes out of its recovery. */
  private static final Duration FIRST_PAUSE = Duration.ofMillis(1500);

  /** Packet loss at a survey's end delays the followers' counts, which then rule them all out. */
  private static final Duration CONFIRMATION_PAUSE = Duration.ofMillis(1500);

  /** Nodes also search while the leader is late, and a survey's probes would make it later. */
  private static final Duration OVERLOAD_PAUSE = Duration.ofSeconds(5);

  private long number;
  private boolean open;
  private boolean foundDifference;
  private Duration routinePause = FIRST_ROUTINE_PAUSE;
  private long lastChangeNanos;

  /** Doubles with each survey that nodes search through. */
  private Duration minPause = FIRST_PAUSE;

  private List<MemberReport> result = List.of();

  /** {@code firstNumber} is random, so that nodes do not mistake a survey for an earlier one. */
  ReachSurvey(long nowNanos, long firstNumber) {
    lastChangeNanos = nowNanos;
    number = firstNumber;
  }

  /**
   * Returns whether a survey has just ended, with {@code members} as its result. The leader is
   * first.
   */
  boolean advanceState(long nowNanos, List<MemberReport> members) {
    boolean needed =
        members.stream()
            .anyMatch(
                member ->
                    !member.getState().getLeader() && LeadershipPolicy.needsSurvey(member, result));
    if (!needed && !result.isEmpty()) {
      minPause = Duration.ZERO;
    }
    Duration pause = needed ? minPause : routinePause;
    if (members.getFirst().getLoopDelayed() && !members.getFirst().getWorkersSilent()) {
      pause = pause.plus(OVERLOAD_PAUSE);
    }
    if (nowNanos - lastChangeNanos < (open ? DURATION : pause).toNanos()) {
      return false;
    }
    lastChangeNanos = nowNanos;
    open = !open;
    if (open) {
      number++;
      minPause =
          needed
              ? Comparators.min(minPause.multipliedBy(2).plusMillis(100), FIRST_ROUTINE_PAUSE)
              : Duration.ZERO;
    } else {
      boolean hadDifference = foundDifference;
      result = members.stream().filter(MemberReport::hasReachedNodes).toList();
      foundDifference =
          result.stream()
              .anyMatch(
                  member ->
                      LeadershipPolicy.findMissingNodes(member.getMemberId(), result).isPresent());
      routinePause = chooseRoutinePause(hadDifference);
    }
    return !open;
  }

  private Duration chooseRoutinePause(boolean hadDifference) {
    if (foundDifference) {
      return hadDifference ? ROUTINE_PAUSE.dividedBy(3) : CONFIRMATION_PAUSE;
    }
    return result.isEmpty() ? FIRST_ROUTINE_PAUSE : ROUTINE_PAUSE;
  }

  /** Returns 0 between surveys. */
  long getOpenNumber() {
    return open ? number : 0;
  }

  /** Returns the reports at the end of the last survey. */
  List<MemberReport> getResult() {
    return result;
  }
}
