package io.epochlog.coordinator.consensus.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.rpc.proto.RaftRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that return with an empty or an older disk. */
@Tag("slow")
class DiskLossTest extends RaftClusterTestBase {
  enum DiskLoss {
    WIPED,
    ROLLED_BACK
  }

  private void loseDisk(int index, DiskLoss loss) throws IOException {
    switch (loss) {
      case WIPED -> cluster.wipeDisk(index);
      case ROLLED_BACK -> cluster.rollBackDisk(index);
    }
  }

  /** Leaves commits on the returned leader and on member 0 only. Member 0 has an older backup. */
  private int commitWithoutThirdMember() throws IOException {
    startCluster(3);
    cluster.backUpDisk(0);
    while (cluster.waitForLeader() == 0) {
      cluster.isolateMembers(0);
      RaftCluster.createWait().until(() -> !cluster.getMember(0).state().isLeading());
      cluster.commitValues(1);
    }
    int leader = cluster.waitForLeader();
    cluster.isolateMembers(3 - leader);
    cluster.commitValues(5);
    return leader;
  }

  @ParameterizedTest
  @EnumSource
  void electsNoLeaderWhileOnlyHolderOfCommitsIsDown(DiskLoss loss) throws IOException {
    int holder = commitWithoutThirdMember();
    cluster.stopMember(0);
    cluster.stopMember(holder);
    loseDisk(0, loss);
    cluster.isolateMembers();
    RaftCluster.Member returned = cluster.startMember(0);
    cluster.assertNoElection();
    assertThat(returned.getStatuses().getFirst().getError()).contains("no answer from [c" + holder);
    cluster.startMember(holder);
    cluster.commitValues(1);
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @EnumSource
  void electsNoLeaderWhenHolderStopsBetweenJoinAndRefill(DiskLoss loss) throws IOException {
    int holder = commitWithoutThirdMember();
    cluster.stopMember(0);
    loseDisk(0, loss);
    cluster.dropRequests(
        (sender, receiver, kind) -> sender == holder && kind != RaftRequest.Kind.GET_MEMBER_STATE);
    RaftCluster.Member returned = cluster.startMember(0);
    RaftCluster.createWait()
        .until(() -> returned.getStatuses().getFirst().getError().startsWith("catching up"));
    cluster.stopMember(holder);
    cluster.assertNoElection();
    cluster.isolateMembers();
    cluster.startMember(holder);
    cluster.commitValues(1);
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refillsFollowerThatIsWipedTwiceUnderOneLeader(boolean withSnapshots) throws IOException {
    int leader =
        startCluster(3, withSnapshots ? RaftCluster.SNAPSHOT_OPTIONS : RaftCluster.OPTIONS);
    int follower = cluster.getOther(leader, 1);
    cluster.commitValues(40);
    for (int round = 0; round < 2; round++) {
      cluster.waitForConvergence();
      cluster.stopMember(follower);
      cluster.wipeDisk(follower);
      cluster.startMember(follower);
    }
    cluster.waitForConvergence();
  }

  @Test
  void electsNoLeaderAfterCleanRestartOnOlderDiskWhileOnlyHolderIsDown() throws IOException {
    int holder = commitWithoutThirdMember();
    cluster.stopMember(holder);
    cluster.dropRequests((sender, receiver, kind) -> kind == RaftRequest.Kind.REQUEST_VOTE);
    cluster.stopMemberCleanly(0);
    cluster.rollBackDisk(0);
    cluster.isolateMembers();

    cluster.startMember(0);
    cluster.assertNoElection();

    cluster.startMember(holder);
    cluster.commitValues(1);
    cluster.waitForConvergence();
  }

  @Test
  void refillsTwoWipedMembersFromThird() throws IOException {
    startCluster(3, RaftCluster.SNAPSHOT_OPTIONS);
    cluster.commitValues(30);
    cluster.waitForConvergence();
    for (int index : List.of(0, 1)) {
      cluster.stopMember(index);
      cluster.wipeDisk(index);
    }
    cluster.startMember(0);
    cluster.startMember(1);
    cluster.waitForConvergence();
  }

  @Test
  void ignoresAcknowledgementOfFollowerThatLostItsDisk() throws IOException {
    // The long timeout keeps the leader in office while it has no majority.
    int leader = startCluster(5, new RaftOptions(Duration.ofSeconds(3), 16 << 20, 16 << 10));
    int first = cluster.getOther(leader, 1);
    int second = cluster.getOther(leader, 2);
    replicateOnlyTo(first);
    CompletableFuture<byte[]> result = cluster.getMember(leader).appendValue("pending");
    RaftCluster.createWait().until(() -> hasEntry(first, "pending"));
    replicateOnlyTo(-1);
    cluster.stopMember(first);
    cluster.wipeDisk(first);
    RaftCluster.Member returned = cluster.startMember(first);
    RaftCluster.createWait()
        .until(() -> returned.getStatuses().get(first).getError().startsWith("catching up"));
    replicateOnlyTo(second);
    RaftCluster.createWait().until(() -> hasEntry(second, "pending"));
    // Three members have acknowledged the entry, but only two hold it.
    RaftCluster.createWait()
        .during(Duration.ofMillis(500))
        .until(() -> !cluster.getMember(leader).state().getValues().contains("pending"));
    cluster.isolateMembers();
    RaftCluster.createWait().until(result::isDone);
    cluster.waitForConvergence();
  }

  private void replicateOnlyTo(int follower) {
    cluster.dropRequests(
        (sender, receiver, kind) ->
            receiver != follower && kind == RaftRequest.Kind.APPEND_ENTRIES);
  }

  private boolean hasEntry(int index, String value) throws IOException {
    Path segment = cluster.findFiles(index, "log_inprogress").getFirst();
    return new String(Files.readAllBytes(segment), UTF_8).contains(value);
  }

  @Test
  void rejoinsGroupOfFiveWhileOneMemberIsDown() throws IOException {
    int leader = startCluster(5);
    int returning = cluster.getOther(leader, 1);
    cluster.stopMember(cluster.getOther(leader, 2));
    cluster.stopMember(returning);
    cluster.wipeDisk(returning);
    cluster.startMember(returning);
    cluster.waitForConvergence();
    cluster.stopMember(cluster.waitForLeader());
    cluster.commitValues(1);
    cluster.waitForConvergence();
  }

  @Test
  void continuesWithoutLostMemberOnlyWhenForced() throws IOException {
    startCluster(3);
    cluster.stopAll();
    // An override that predates the start has no effect.
    Files.createFile(cluster.getDirectory(0).resolve("force-join"));
    Files.createFile(cluster.getDirectory(1).resolve("force-join"));
    cluster.startMember(0);
    cluster.startMember(1);
    cluster.assertNoElection();
    Path firstOverride = Files.createFile(cluster.getDirectory(0).resolve("force-join"));
    Files.createFile(cluster.getDirectory(1).resolve("force-join"));
    cluster.commitValues(1);
    cluster.waitForConvergence();
    assertThat(firstOverride).doesNotExist();
  }
}
