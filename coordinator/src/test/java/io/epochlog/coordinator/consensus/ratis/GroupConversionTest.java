package io.epochlog.coordinator.consensus.ratis;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("slow")
class GroupConversionTest extends RaftClusterTestBase {
  private void convertFormerMembers() throws IOException {
    for (int index = 0; index < 3; index++) {
      assertThat(cluster.convertMember(index)).isTrue();
      assertThat(cluster.convertMember(index)).isFalse();
    }
  }

  private Path getGroupDirectory(int index) {
    return cluster.findFiles(index, "commit-marker").getFirst().resolve("..").normalize();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsEveryCommitAndOutlastsTwoFormerMembers(boolean hasSnapshots) throws IOException {
    startCluster(3, hasSnapshots ? RaftCluster.SNAPSHOT_OPTIONS : RaftCluster.OPTIONS);
    // This member and the new ones are a majority that lacks the following commits.
    cluster.stopMember(0);
    cluster.commitValues(35);
    cluster.stopAll();
    cluster.growGroup(5);
    convertFormerMembers();

    cluster.startMember(0);
    cluster.startMember(3);
    cluster.startMember(4);
    cluster.assertNoElection();
    cluster.startMember(1);
    cluster.startMember(2);
    cluster.commitValues(2);
    cluster.waitForConvergence();

    cluster.stopMember(1);
    cluster.stopMember(2);
    cluster.commitValues(2);
    cluster.startMember(2);
    cluster.waitForConvergence();
  }

  @Test
  void interruptedConversionRefusesAStartAndCanBeRepeated() throws IOException {
    startCluster(3);
    cluster.stopAll();
    cluster.growGroup(5);
    Path incompleteDirectory = Path.of(getGroupDirectory(0) + ".converting");
    cluster.convertMember(0);
    Files.move(getGroupDirectory(0), incompleteDirectory);
    Files.writeString(incompleteDirectory.resolve("segment.tmp"), "torn");

    assertThatThrownBy(() -> cluster.startMember(0)).hasMessageContaining("was interrupted");
    assertThatThrownBy(() -> cluster.startMember(1)).hasMessageContaining("convert-coordinator");

    convertFormerMembers();
    cluster.startAll();
    cluster.commitValues(2);
    cluster.waitForConvergence();
  }
}
