package io.epochlog.coordinator.consensus.election;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.MemberReport;
import io.epochlog.rpc.proto.NodeCounts;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReachSurveyTest {
  private static final Duration TICK = Duration.ofMillis(50);

  private final ReachSurvey survey = new ReachSurvey(0, 1);
  private long nowNanos;

  /** A lost packet has delayed the followers' last counts beyond the end of the survey. */
  @Test
  void correctsOutdatedCountsOfTheFollowersWithinThreeSeconds() {
    runSurvey(5);
    runSurvey(3);
    assertThat(LeadershipPolicy.findMissingNodes("follower", survey.getResult())).isPresent();

    assertThat(runSurvey(5)).isLessThan(Duration.ofSeconds(3));
    assertThat(LeadershipPolicy.findMissingNodes("follower", survey.getResult())).isEmpty();
  }

  @Test
  void repeatsAConfirmedDifferenceOnlyEveryTenSeconds() {
    runSurvey(3);
    runSurvey(3);

    assertThat(runSurvey(3)).isGreaterThan(Duration.ofSeconds(10));
  }

  /** Returns the time until the next survey has ended. */
  private Duration runSurvey(int followerBlobNodeCount) {
    List<MemberReport> members =
        List.of(createReport("leader", 5), createReport("follower", followerBlobNodeCount));
    long startNanos = nowNanos;
    do {
      nowNanos += TICK.toNanos();
    } while (!survey.advanceState(nowNanos, members));
    return Duration.ofNanos(nowNanos - startNanos);
  }

  private static MemberReport createReport(String memberId, int blobNodeCount) {
    MemberReport.Builder report =
        MemberReport.newBuilder()
            .setMemberId(memberId)
            .setReachedNodes(NodeCounts.newBuilder().setBlobNodeCount(blobNodeCount));
    report.getStateBuilder().setLeader(memberId.equals("leader"));
    return report.build();
  }
}
