package io.epochlog.coordinator.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.consensus.election.StopGuard;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

@Tag("slow")
class GuardedStopTest extends RaftClusterTestBase {
  private static final Duration BEFORE_GUARD_TIMEOUT = StopGuard.TIMEOUT.dividedBy(2);

  private CompletableFuture<Void> prepareStop(int index) {
    return cluster.getMember(index).log().prepareStop();
  }

  @Test
  void secondOfTwoConcurrentStopsServesUntilTheFirstMemberHasRestarted() throws IOException {
    startCluster(3);
    List<CompletableFuture<Void>> stops = List.of(prepareStop(0), prepareStop(1));
    CompletableFuture.anyOf(stops.get(0), stops.get(1)).join();
    int first = stops.get(0).isDone() ? 0 : 1;

    cluster.stopMemberCleanly(first);
    cluster.commitValues(3);
    assertThat(stops.get(1 - first)).isNotDone();

    cluster.startMember(first);
    assertThat(stops.get(1 - first)).succeedsWithin(BEFORE_GUARD_TIMEOUT);
    cluster.stopMemberCleanly(1 - first);
    cluster.commitValues(3);
    cluster.waitForConvergence();
  }

  @Test
  void waitsForTheWarmUpOfAMemberThatTheMajorityNeeds() throws IOException {
    int leader = startCluster(3);
    cluster.waitForConvergence();
    RatisLog coldMember = cluster.getMember(cluster.getOther(leader, 1)).log();
    coldMember.setWarmUpCheck(() -> true);

    CompletableFuture<Void> stop = prepareStop(leader);
    cluster.commitValues(20);
    assertThat(stop).isNotDone();

    coldMember.setWarmUpCheck(() -> false);
    assertThat(stop).succeedsWithin(BEFORE_GUARD_TIMEOUT);
  }

  @Test
  void stopsTheWholeGroupWithoutTheTimeout() throws IOException {
    startCluster(3);

    assertThat(CompletableFuture.allOf(prepareStop(0), prepareStop(1), prepareStop(2)))
        .succeedsWithin(BEFORE_GUARD_TIMEOUT);
  }

  @Test
  void stopsAtTheTimeoutIfAMemberDoesNotReturn() throws IOException {
    int leader = startCluster(3);
    cluster.stopMember(cluster.getOther(leader, 1));

    CompletableFuture<Void> stop = prepareStop(leader);
    cluster.commitValues(3);

    assertThat(stop).isNotDone().succeedsWithin(RaftCluster.TIMEOUT);
  }
}
