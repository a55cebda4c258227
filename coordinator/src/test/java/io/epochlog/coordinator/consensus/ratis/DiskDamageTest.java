package io.epochlog.coordinator.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import io.epochlog.coordinator.consensus.Membership;
import io.epochlog.coordinator.consensus.RaftOptions;
import io.epochlog.coordinator.consensus.election.MemberState;
import io.epochlog.coordinator.consensus.storage.FileRewriter;
import io.epochlog.coordinator.consensus.storage.RaftDirectory;
import io.epochlog.core.frame.CorruptDataException;
import io.epochlog.core.id.NodeId;
import io.epochlog.rpc.proto.RaftRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose files are corrupt, torn or unwritable. */
@Tag("slow")
class DiskDamageTest extends RaftClusterTestBase {
  @ParameterizedTest
  @CsvSource({"log_, value-24", "snapshot., value-1", "raft-meta, term=", "log_, RaftLog1"})
  void setsCorruptFileAsideAndRefills(String filePrefix, String text) throws IOException {
    startCluster(3, filePrefix.equals("log_") ? RaftCluster.OPTIONS : RaftCluster.SNAPSHOT_OPTIONS);
    cluster.commitValues(30);
    cluster.waitForConvergence();
    RaftCluster.createWait()
        .until(
            () ->
                !cluster.findFiles(0, filePrefix).isEmpty()
                    && cluster.findFiles(0, "snapshot.tmp").isEmpty());
    cluster.stopMember(0);
    cluster.corruptFile(0, filePrefix, text);
    cluster.startMember(0);
    cluster.commitValues(1);
    cluster.waitForConvergence();
    assertThat(cluster.getDirectory(0).resolve("damaged")).isNotEmptyDirectory();
  }

  @Test
  void refillsAfterLossOfSegmentInMiddleOfLog() throws IOException {
    startCluster(3, new RaftOptions(RaftCluster.OPTIONS.electionTimeout(), 16 << 20, 256));
    cluster.commitValues(30);
    cluster.waitForConvergence();
    cluster.stopMember(0);
    Files.delete(cluster.findFiles(0, "log_").get(1));
    cluster.startMember(0);
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void recoversFromTornTailOnEveryMember(int memberCount) throws IOException {
    startCluster(memberCount);
    cluster.stopAll();
    // The start of an entry, a sector that was not written, and a later one that was.
    byte[] tornTail = new byte[1500];
    tornTail[0] = 100;
    Arrays.fill(tornTail, 1024, 1200, (byte) 7);
    for (int index = 0; index < memberCount; index++) {
      Path segment = cluster.findFiles(index, "log_inprogress").getFirst();
      Files.write(segment, tornTail, StandardOpenOption.APPEND);
    }
    cluster.startAll();
    cluster.commitValues(1);
    cluster.waitForConvergence();
  }

  /**
   * After a failed fsync, Linux serves the new bytes from clean pages until it evicts them. Zeroing
   * the file's inode after a restart stands for that eviction.
   */
  @ParameterizedTest
  @ValueSource(strings = {"log_inprogress", "snapshot."})
  void reliesOnNoByteThatAnEarlierProcessWrote(String filePrefix) throws IOException {
    startCluster(
        1, filePrefix.startsWith("log_") ? RaftCluster.OPTIONS : RaftCluster.SNAPSHOT_OPTIONS);
    cluster.commitValues(30);
    RaftCluster.createWait()
        .until(
            () ->
                !cluster.findFiles(0, filePrefix).isEmpty()
                    && cluster.findFiles(0, "snapshot.tmp").isEmpty());
    cluster.stopAll();
    Path file = cluster.findFiles(0, filePrefix).getFirst();
    Path cachedInode = Files.createLink(root.resolve("cached-inode"), file);
    Membership membership =
        new Membership(new NodeId("c0"), ImmutableSortedMap.of(new NodeId("c0"), ""));
    MemberState restarted;
    try (RaftDirectory directory = new RaftDirectory(membership, cluster.getDirectory(0))) {
      restarted = directory.getInitialState();
    }

    Files.write(cachedInode, new byte[(int) Files.size(cachedInode)]);

    try (RaftDirectory directory = new RaftDirectory(membership, cluster.getDirectory(0))) {
      assertThat(directory.getInitialState().lastEntry()).isEqualTo(restarted.lastEntry());
    }
  }

  @Test
  void leavesNoPartialCopyAfterAFailedRewrite() throws IOException {
    Path temporaryFile = root.resolve("rewrite.tmp");
    Path unreadable = Files.createDirectory(root.resolve("log_0-1"));

    assertThatThrownBy(() -> new FileRewriter(temporaryFile).rewriteFile(unreadable))
        .hasMessageContaining("cannot rewrite " + unreadable);
    assertThat(temporaryFile).doesNotExist();
  }

  @Test
  void refillsTwoCorruptMembersFromThird() throws IOException {
    startCluster(3);
    cluster.stopAll();
    cluster.corruptFile(0, "log_", "value-1");
    cluster.corruptFile(1, "log_", "value-2");
    cluster.startAll();
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void waitsForOperatorWhenEveryCopyOfCommitIsCorrupt(int memberCount) throws IOException {
    startCluster(memberCount);
    cluster.stopAll();
    for (int index = 0; index < memberCount; index++) {
      cluster.corruptFile(index, "log_", "value-2");
    }
    // The second start finds repaired files, and must still know of the loss.
    cluster.startAll();
    cluster.stopAll();
    cluster.startAll();
    cluster.assertNoElection();
    assertThat(cluster.getMember(0).getStatuses().getFirst().getError()).contains("was committed");
    for (int index = 0; index < memberCount; index++) {
      Files.createFile(cluster.getDirectory(index).resolve("force-join"));
    }
    RaftCluster.Member leader = cluster.getMember(cluster.waitForLeader());
    assertThat(leader.state().getValues()).contains("value-1").doesNotContain("value-2");
    assertThat(leader.log().isLossAccepted()).isTrue();
  }

  @Test
  void acceptsALossWhileLeadingOnlyOnceTheOperatorCreatesTheFile() throws IOException {
    int leader = startCluster(1);
    assertThat(cluster.getMember(leader).log().isLossAccepted()).isFalse();

    Path file = Files.createFile(cluster.getDirectory(leader).resolve("force-join"));

    assertThat(cluster.getMember(leader).log().isLossAccepted()).isTrue();
    assertThat(file).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void stopsMemberWhoseLogCannotBeWritten(int distanceFromLeader) throws IOException {
    RaftOptions options = new RaftOptions(RaftCluster.OPTIONS.electionTimeout(), 16 << 20, 256);
    int leader = startCluster(3, options);
    int failing = cluster.getOther(leader, distanceFromLeader);
    Path logDirectory = cluster.findFiles(failing, "current").getFirst();
    Path movedDirectory = Files.move(logDirectory, root.resolve("moved"));
    RaftCluster.Member member = cluster.getMember(failing);
    cluster.commitValues(20);
    assertThat(member.log().getFailure()).succeedsWithin(RaftCluster.TIMEOUT);
    RaftCluster.createWait().until(() -> !member.state().isLeading());
    cluster.commitValues(1);
    cluster.stopMember(failing);
    Files.move(movedDirectory, logDirectory);
    cluster.startMember(failing);
    cluster.waitForConvergence();
  }

  @Test
  void stopsLeaderThatCannotReadTheEntriesThatAFollowerLacks() throws IOException {
    int leader = startCluster(3, new RaftOptions(Duration.ofSeconds(2), 16 << 20, 256));
    int follower = cluster.getOther(leader, 1);
    cluster.stopMember(follower);
    cluster.wipeDisk(follower);
    int sender = cluster.commitValues(100);
    cluster.dropRequests(
        (candidate, voter, kind) -> candidate != sender && kind == RaftRequest.Kind.REQUEST_VOTE);
    cluster.corruptFile(sender, "log_", "value-24");

    cluster.startMember(follower);

    assertThat(cluster.getMember(sender).log().getFailure()).succeedsWithin(RaftCluster.TIMEOUT);
    cluster.isolateMembers();
    cluster.stopMember(sender);
    cluster.startMember(sender);
    cluster.waitForConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsLeaderInsteadOfSendingCorruptSnapshot(boolean truncated) throws IOException {
    // An election appends an entry, which could cause a new snapshot in place of the corrupt one.
    int leader = startCluster(3, new RaftOptions(Duration.ofSeconds(2), 10_000, 512));
    int follower = cluster.getOther(leader, 1);
    cluster.stopMember(follower);
    cluster.wipeDisk(follower);
    int sender = cluster.commitValues(100);
    // After a stall of this machine the other member could win an election, and send its own
    // snapshot.
    cluster.dropRequests(
        (candidate, voter, kind) -> candidate != sender && kind == RaftRequest.Kind.REQUEST_VOTE);
    RaftCluster.createWait()
        .during(Duration.ofMillis(500))
        .until(() -> cluster.findFiles(sender, "snapshot.").size() == 1);
    if (truncated) {
      Files.write(cluster.findFiles(sender, "snapshot.").getFirst(), new byte[10]);
    } else {
      cluster.corruptFile(sender, "snapshot.", "value-1");
    }
    cluster.startMember(follower);
    assertThat(cluster.getMember(sender).log().getFailure())
        .succeedsWithin(RaftCluster.TIMEOUT)
        .isInstanceOf(CorruptDataException.class);
    cluster.isolateMembers();
    cluster.stopMember(sender);
    cluster.startMember(sender);
    cluster.waitForConvergence();
  }
}
