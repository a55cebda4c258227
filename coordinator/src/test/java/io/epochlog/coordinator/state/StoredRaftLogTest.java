package io.epochlog.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.fail;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Multisets;
import com.google.protobuf.ByteString;
import io.epochlog.coordinator.proto.BlobRecord;
import io.epochlog.coordinator.proto.Command;
import io.epochlog.coordinator.proto.LogRecord;
import io.epochlog.coordinator.proto.SnapshotHeader;
import io.epochlog.coordinator.state.StoredRaftLog.Step;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Until the feature level is raised, this release and an earlier one apply the same log. A failure
 * means that a change of the state machine does not check {@link ClusterState#getFeatureLevel}.
 */
@ParameterizedClass
@CsvSource({"3, 31", "4, 32", "5, 34"})
class StoredRaftLogTest {
  private final List<StoredRaftLog> storedLogs;
  private final int commandKindCount;

  StoredRaftLogTest(int formatVersion, int commandKindCount) throws IOException {
    storedLogs =
        StoredRaftLog.readLogs(Path.of("stored-formats/version-" + formatVersion, "raft-logs.zst"));
    this.commandKindCount = commandKindCount;
  }

  @Test
  void computesTheResultAndSnapshotOfThePreviousReleaseAfterEachCommand() throws IOException {
    for (StoredRaftLog expected : storedLogs) {
      List<Command> commands = expected.steps().stream().map(Step::command).toList();
      StoredRaftLog actual = StoredRaftLog.replayCommands(commands);
      for (int index = 0; index < commands.size(); index++) {
        if (!actual.steps().get(index).equals(expected.steps().get(index))) {
          fail(describeDivergence(expected, actual, index));
        }
      }
    }
  }

  @Test
  void rewritesTheSnapshotsOfThePreviousReleaseUnchanged() throws IOException {
    for (StoredRaftLog log : storedLogs) {
      if (!log.steps().isEmpty()) {
        MetadataStateMachine machine = new MetadataStateMachine();
        machine.restoreSnapshot(log.finalSnapshot().newInput());
        assertThat(StateMachineFixture.writeSnapshot(machine))
            .isEqualTo(log.finalSnapshot().toByteArray());
      }
    }
  }

  @Test
  void storedLogsApplyEveryCommandKindOfThePreviousRelease() {
    assertThat(
            storedLogs.stream()
                .flatMap(log -> log.steps().stream())
                .filter(step -> !step.result().hasError())
                .map(step -> step.command().getBodyCase())
                .distinct())
        .hasSize(commandKindCount);
  }

  private String describeDivergence(StoredRaftLog expected, StoredRaftLog actual, int index)
      throws IOException {
    Multiset<String> expectedLines = formatSnapshot(expected.finalSnapshot());
    Multiset<String> actualLines = formatSnapshot(actual.finalSnapshot());
    return """
        log %d diverges at command %d: %s
        expected result: %s
        actual result: %s
        missing from the final snapshot: %s
        unexpected in the final snapshot: %s
        """
        .formatted(
            storedLogs.indexOf(expected),
            index,
            expected.steps().get(index).command(),
            expected.steps().get(index).result(),
            actual.steps().get(index).result(),
            Multisets.difference(expectedLines, actualLines),
            Multisets.difference(actualLines, expectedLines));
  }

  private static Multiset<String> formatSnapshot(ByteString snapshot) throws IOException {
    InputStream input = snapshot.newInput();
    SnapshotHeader header = SnapshotHeader.parseDelimitedFrom(input);
    StringBuilder text = new StringBuilder().append(header);
    for (int index = 0; index < header.getLogCount(); index++) {
      text.append(LogRecord.parseDelimitedFrom(input));
    }
    for (long index = 0; index < header.getBlobCount(); index++) {
      text.append(BlobRecord.parseDelimitedFrom(input));
    }
    return LinkedHashMultiset.create(text.toString().lines().map(String::strip).toList());
  }
}
