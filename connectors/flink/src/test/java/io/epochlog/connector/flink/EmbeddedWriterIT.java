package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.KeyedTables.Mode;
import io.epochlog.testing.RandomChangelog.Change;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Changelogs of embedded writers, compared with the same model as those of Flink. */
@Timeout(300)
class EmbeddedWriterIT extends ChangelogFixture {

  @Test
  void embeddedWriterRefusesACutWithinAnUpdateAndRemainsUsable() throws Exception {
    submitJob(
        0,
        List.of(
            new Change(Operation.UPDATE_BEFORE, 1, 0L, 0L, null),
            new Change(Operation.UPDATE_AFTER, 1, 1L, 5L, null)),
        Mode.UPSERT);
    ChangeMapper mapper = new ChangeMapper();

    try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName);
        LogWriter writer = log.openWriter()) {
      writer.writeRow(Operation.UPDATE_BEFORE, row -> mapper.setColumns(new long[] {0}, row));
      assertThatThrownBy(writer::stageCut).hasMessageContaining("write its UPDATE_AFTER");
      writer.writeRow(Operation.UPDATE_AFTER, row -> mapper.setColumns(new long[] {1}, row));
      Checkpoint checkpoint =
          log.createCheckpoint(log.getInitialCheckpoint(), List.of(writer.stageCut()));
      log.commitCheckpoint(checkpoint);
    }

    assertTablesMatchModel();
  }

  @Test
  void embeddedWriterRefusesACutBetweenInterleavedUpdates() throws Exception {
    submitJob(0, createUpdatesWithDeletedOldKey(), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogWriter writer = log.openWriter()) {
      writeChanges(writer, 0, 1, 2);
      assertThatThrownBy(writer::stageCut).hasMessageContaining("write its UPDATE_AFTER");
      writeChanges(writer, 3, 4, 5);
      commitCuts(log, log.getInitialCheckpoint(), writer);
    }

    assertTablesMatchModel();
  }

  @Test
  void checkpointOfSeveralWritersRefusesAnOpenUpdateAndAcceptsAKeyChange() throws Exception {
    submitJob(0, createUpdatesWithDeletedOldKey(), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
        LogWriter second = log.openWriter(log.getVnodes().getPart(1, 2))) {
      writeChanges(first, 0, 1, 2);
      for (int attempt = 0; attempt < 2; attempt++) {
        assertThatThrownBy(() -> commitCuts(log, log.getInitialCheckpoint(), first, second))
            .hasMessageContaining("write its UPDATE_AFTER");
      }
      writeChanges(first, 3, 4);
      writeChanges(second, 5);
      commitCuts(log, log.getInitialCheckpoint(), first, second);
    }

    assertTablesMatchModel();
  }

  @Test
  void embeddedWritersRefuseAKeyInTwoVnodes() throws Exception {
    submitJob(0, List.of(new Change(Operation.INSERT, 1, 1L, 5L, null)), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogWriter writer = log.openWriter()) {
      writer.writeRow(Operation.INSERT, 3, row -> row.setLong(0, 1));
      writer.writeRow(Operation.INSERT, 4, row -> row.setLong(0, 1));
      assertThatThrownBy(writer::stageCut).hasMessageContaining("several vnodes");
    }
    try (LogClient log = connectClient();
        LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
        LogWriter second = log.openWriter(log.getVnodes().getPart(1, 2))) {
      writeChanges(first, 0);
      writeChanges(second, 0);
      assertThatThrownBy(() -> commitCuts(log, log.getInitialCheckpoint(), first, second))
          .hasMessageContaining("several vnodes");
    }
  }

  @Test
  void writersOfTwoClientsRefuseAKeyInTwoVnodes() throws Exception {
    submitJob(0, List.of(new Change(Operation.INSERT, 1, 1L, 5L, null)), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogClient other = connectClient();
        LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
        LogWriter second = other.openWriter(log.getVnodes().getPart(1, 2))) {
      writeChanges(first, 0);
      writeChanges(second, 0);
      ExpectedFailure.assertFailsWith(
          "Expecting code to raise a throwable",
          () ->
              assertThatThrownBy(() -> commitCuts(log, log.getInitialCheckpoint(), first, second))
                  .hasMessageContaining("several vnodes"));
    }
  }

  @Test
  void embeddedWriterRefusesToHashKeysIntoAChangedRange() throws Exception {
    submitJob(
        0,
        List.of(
            new Change(Operation.INSERT, 1, 1L, 5L, null),
            new Change(Operation.INSERT, 1, 2L, 6L, null)),
        Mode.UPSERT);
    Checkpoint stored;
    try (LogClient log = connectClient();
        LogWriter writer = log.openWriter()) {
      writeChanges(writer, 0);
      stored = commitCuts(log, log.getInitialCheckpoint(), writer);
    }

    try (LogClient log = connectClient()) {
      log.restoreCheckpoint(stored);
      try (LogWriter writer = log.openWriter(log.getVnodes().getPart(0, 2))) {
        assertThatThrownBy(() -> writeChanges(writer, 0))
            .hasMessageContaining("pass each key's vnode");
      }
      try (LogWriter writer = log.openWriter()) {
        writeChanges(writer, 1);
        commitCuts(log, stored, writer);
      }
    }

    assertTablesMatchModel();
  }
}
