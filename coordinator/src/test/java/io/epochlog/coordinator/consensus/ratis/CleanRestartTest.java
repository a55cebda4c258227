package io.epochlog.coordinator.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that stop cleanly while so many others are down that a crashed one would wait. */
@Tag("slow")
class CleanRestartTest extends RaftClusterTestBase {
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void restartsEachMemberOfBareMajority(int memberCount) throws IOException {
    startCluster(memberCount);
    IntStream.range(0, memberCount / 2).forEach(cluster::stopMember);

    for (int index = memberCount / 2; index < memberCount; index++) {
      cluster.commitValues(2);
      cluster.waitForConvergence();
      cluster.stopMemberCleanly(index);
      cluster.startMember(index);
    }

    cluster.commitValues(1);
    cluster.waitForConvergence();
  }

  /** Both peers answer heartbeats, so several restarts give the hung one a chance to be first. */
  @Test
  void leavesFinalStateWithPeerWhoseDiskWorks() throws IOException {
    int hung = startCluster(3) == 0 ? 1 : 0;
    CompletableFuture<Void> release = cluster.hangDisk(hung);
    try {
      for (int count = 0; count < 4; count++) {
        int index = cluster.getOther(hung, 1 + count % 2);
        cluster.stopMemberCleanly(index);
        RaftCluster.Member restarted = cluster.startMember(index);
        RaftCluster.createWait()
            .until(() -> restarted.getStatuses().get(index).getState().equals("up"));
        cluster.commitValues(1);
      }
    } finally {
      release.complete(null);
    }
  }

  /** A marker of the clean stop on the member's disk would be in the backup too. */
  @Test
  void waitsAfterCrashOnBackupOfCleanlyStoppedDisk() throws IOException {
    startCluster(3);
    cluster.isolateMembers(2);
    cluster.stopMemberCleanly(0);
    cluster.copyDisk(0);
    RaftCluster.Member restarted = cluster.startMember(0);
    RaftCluster.createWait()
        .until(() -> restarted.getStatuses().getFirst().getState().equals("up"));
    cluster.isolateMembers(1);
    RaftCluster.createWait().until(() -> !cluster.getMember(1).state().isLeading());
    cluster.commitValues(3);
    cluster.stopMember(0);
    cluster.stopMember(2);
    cluster.rollBackDisk(0);
    cluster.isolateMembers();

    RaftCluster.Member returned = cluster.startMember(0);
    cluster.assertNoElection();
    assertThat(returned.getStatuses().getFirst().getError())
        .contains("no answer from [c2]", "force-join");

    cluster.startMember(2);
    cluster.commitValues(1);
    cluster.waitForConvergence();
  }
}
