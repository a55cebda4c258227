package io.epochlog.coordinator.consensus.ratis;

import static io.epochlog.testing.ExpectedFailure.assertFailsWith;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.storage.RaftDirectory;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.NodeRuntime;
import io.epochlog.rpc.RpcException;
import io.epochlog.rpc.config.ClusterConfig;
import io.epochlog.rpc.netty.NettyRuntime;
import io.epochlog.rpc.proto.ErrorCode;
import java.io.IOException;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.util.AutoCloseableLock;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class RatisLogTest extends RaftClusterTestBase {
  /** For tests that an election would fail: a busy machine stalls for less than this timeout. */
  private static final RaftOptions STABLE_LEADER_OPTIONS =
      new RaftOptions(Duration.ofSeconds(2), 64 << 20, 4 << 20);

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void keepsCommitsAcrossRestartOfAllMembers(int memberCount) throws IOException {
    startCluster(memberCount, RaftCluster.SNAPSHOT_OPTIONS);
    cluster.commitValues(35);
    cluster.stopAll();
    cluster.startAll();
    int leader = cluster.commitValues(1);
    cluster.waitForConvergence();
    cluster.getMember(leader).callLog(RatisLog::confirmLeadership).join();
    assertThat(cluster.getMember(leader).state().getRestoreCount()).isPositive();
  }

  /** While the old leader runs, its heartbeats rule out an ordinary election. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void transfersLeadershipToFollower(int memberCount) throws IOException {
    int leader = startCluster(memberCount);

    RaftCluster.createWait()
        .until(
            () -> {
              cluster.getMember(leader).log().transferLeadership();
              return cluster.waitForLeader() != leader;
            });
    cluster.commitValues(1);
    cluster.waitForConvergence();
  }

  @Test
  void commitsALargeEntryWhileEveryLinkDropsLargePackets() throws IOException {
    int leader = startCluster(3, STABLE_LEADER_OPTIONS);
    cluster.setMaxPayloadBytes(1400);

    CompletableFuture<byte[]> commit = cluster.getMember(leader).appendValue("x".repeat(4000));
    RaftCluster.createWait()
        .until(() -> commit.isDone() || cluster.getOversizedRequestCount() >= 10);
    Future.State stateDuringFault = commit.state();
    cluster.setMaxPayloadBytes(Integer.MAX_VALUE);
    cluster.commitValues(1);
    cluster.waitForConvergence();

    assertFailsWith(
        "commit of 4,000 bytes",
        () ->
            assertThat(stateDuringFault)
                .as("commit of 4,000 bytes")
                .isEqualTo(Future.State.SUCCESS));
  }

  /** The held read lock makes the eviction queue for the write lock behind the close. */
  @Test
  void releasesItsDirectoryIfACacheEvictionStartsDuringTheClose() throws Exception {
    startCluster(1, new RaftOptions(Duration.ofSeconds(2), 16 << 20, 256));
    cluster.commitValues(40);
    Field field = RatisLog.class.getDeclaredField("member");
    field.setAccessible(true);
    RaftMember member = (RaftMember) field.get(cluster.getMember(0).log());
    RaftLogBase log = (RaftLogBase) member.findDivision().orElseThrow().getRaftLog();
    Thread closer = cluster.getMemberThread(0);
    Thread stopper = new Thread(() -> cluster.stopMember(0));

    try (AutoCloseableLock _ = log.readLock()) {
      stopper.start();
      // An eviction that was running already blocks the close at its own thread.
      RaftCluster.createWait()
          .until(
              () ->
                  Arrays.toString(closer.getStackTrace())
                      .matches(".*(SegmentedRaftLog|AwaitToRun)\\.close.*"));
      for (int index = 1; index < 40; index++) {
        log.get(index);
        Thread.sleep(5);
      }
    }
    stopper.join();

    cluster.startMember(0);
    cluster.waitForConvergence();
  }

  @Test
  void warmUpCommitsInPrivateGroup() {
    try (NodeRuntime runtime = new NettyRuntime(new ClusterConfig("test", List.of(), null))) {
      assertThat(RaftWarmUp.commitCommands(runtime)).isTrue();
    }
  }

  @Test
  void appliesConcurrentCommandsInSubmissionOrder() throws IOException {
    RaftCluster.Member leader = startAndGetLeader(3, STABLE_LEADER_OPTIONS);
    int baseCount = leader.state().getValues().size();
    List<CompletableFuture<byte[]>> results =
        IntStream.range(0, 500).mapToObj(index -> leader.appendValue("burst-" + index)).toList();
    for (int index = 0; index < results.size(); index++) {
      assertThat(results.get(index).join()).asString(UTF_8).isEqualTo("" + (baseCount + index + 1));
    }
    cluster.waitForConvergence();
  }

  @Test
  void acceptsLargestCommandAndRejectsLargerOne() throws IOException {
    RaftCluster.Member leader = startAndGetLeader(3, STABLE_LEADER_OPTIONS);
    String largest = "large\n" + "x".repeat(RaftOptions.MAX_COMMAND_BYTES - 6);
    leader.appendValue(largest).join();
    assertFailure(leader.appendValue(largest + "x"), ErrorCode.INVALID_ARGUMENT);
    cluster.stopAll();
    cluster.startAll();
    cluster.waitForConvergence();
    assertThat(cluster.getMember(0).state().getValues()).contains("large");
  }

  @Test
  void followerRejectsCommandsAndNamesLeader() throws IOException {
    int leader = startCluster(3, STABLE_LEADER_OPTIONS);
    RaftCluster.Member follower = cluster.getMember(cluster.getOther(leader, 1));
    assertFailure(follower.appendValue("rejected"), ErrorCode.NOT_LEADER);
    assertFailure(follower.callLog(RatisLog::confirmLeadership), ErrorCode.NOT_LEADER);
    assertThat(follower.log().findLeader()).contains(new NodeId("c" + leader));
    assertThat(cluster.getMember(leader).log().hasResponsiveLeader()).isFalse();
  }

  @Test
  void isolatedLeaderConfirmsNothingAndStepsDownDespiteAppends() throws IOException {
    int leader = startCluster(3);
    RaftCluster.Member isolated = cluster.getMember(leader);
    isolated.callLog(RatisLog::confirmLeadership).join();
    cluster.isolateMembers(leader);
    assertFailure(isolated.callLog(RatisLog::confirmLeadership), ErrorCode.NOT_LEADER);
    List<CompletableFuture<byte[]>> results = new ArrayList<>();
    RaftCluster.createWait()
        .until(() -> results.add(isolated.appendValue("lost")) && !isolated.state().isLeading());
    results.forEach(
        result -> assertThatThrownBy(result::join).hasCauseInstanceOf(RpcException.class));
    cluster.commitValues(3);
    cluster.isolateMembers();
    cluster.waitForConvergence();
    assertThat(isolated.state().getValues()).doesNotContain("lost");
  }

  @Test
  void survivesRestartOfEachLeaderInTurn() throws IOException {
    int leader = startCluster(3, RaftCluster.SNAPSHOT_OPTIONS);
    for (int round = 0; round < 3; round++) {
      cluster.stopMember(leader);
      cluster.commitValues(8);
      cluster.startMember(leader);
      cluster.waitForConvergence();
      leader = cluster.waitForLeader();
    }
  }

  @Test
  void compactsLogAndSendsSnapshotToLaggingFollower() throws IOException {
    int leader = startCluster(3, RaftCluster.SNAPSHOT_OPTIONS);
    int follower = cluster.getOther(leader, 1);
    cluster.stopMember(follower);
    RaftCluster.createWait()
        .until(() -> cluster.findFiles(cluster.commitValues(20), "log_0-").isEmpty());
    cluster.commitValues(100);
    cluster.startMember(follower);
    cluster.waitForConvergence();
    assertThat(cluster.getMember(follower).state().getRestoreCount()).isPositive();
  }

  @Test
  void replacesMemberAtNewAddress() throws IOException {
    startCluster(3);
    cluster.stopMember(0);
    cluster.wipeDisk(0);
    cluster.commitValues(3);
    cluster.assignNewAddress(0);
    cluster.startMember(0);
    cluster.stopMember(1);
    cluster.stopMember(2);
    cluster.startMember(1);
    cluster.startMember(2);
    cluster.commitValues(1);
    cluster.waitForConvergence();
  }

  @Test
  void refusesDirectoryOfGroupWithOtherMembers() throws IOException {
    startCluster(1);
    cluster.stopAll();
    Membership changed =
        new Membership(
            new NodeId("c0"), ImmutableSortedMap.of(new NodeId("c0"), "", new NodeId("c1"), ""));
    assertThatThrownBy(() -> new RaftDirectory(changed, cluster.getDirectory(0)))
        .hasMessageContaining("members are not [c0, c1]");
  }

  private RaftCluster.Member startAndGetLeader(int memberCount, RaftOptions options)
      throws IOException {
    int leader = startCluster(memberCount, options);
    return cluster.getMember(leader);
  }

  private static void assertFailure(CompletableFuture<?> result, ErrorCode expectedCode) {
    assertThatThrownBy(result::join)
        .cause()
        .isInstanceOfSatisfying(
            RpcException.class, failure -> assertThat(failure.getCode()).isEqualTo(expectedCode));
  }
}
