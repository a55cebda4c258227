package io.epochlog.connector.flink;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.client.embedded.VnodeMapper;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.rpc.proto.JobStatus;
import io.epochlog.testing.KeyedTables.Mode;
import io.epochlog.testing.RandomChangelog;
import io.epochlog.testing.RandomChangelog.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Changelogs of embedded writers, compared with the same model as those of Flink. */
@Timeout(300)
class EmbeddedWriterIT extends ChangelogFixture {
  private Checkpoint storedCheckpoint;
  private int storedIndex;

  static LongStream listSeeds() {
    return RandomChangelog.listSeeds(2);
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tablesMatchTheModelThroughCrashesAndChangesOfTheRanges(long seed) throws Exception {
    runWithCrashes(seed, /* changesMapping= */ false);

    assertThat(hasUnprovenKeyMapping()).isFalse();
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void tablesMatchTheModelThroughCrashesAndChangesOfTheMapping(long seed) throws Exception {
    runWithCrashes(seed, /* changesMapping= */ true);
  }

  private void runWithCrashes(long seed, boolean changesMapping) throws Exception {
    submitJob(
        seed, RandomChangelog.generateWithRetractions(seed, 9000, Operation.DELETE), Mode.values());
    SplittableRandom random = new SplittableRandom(seed);

    while (storedIndex < changes.size()) {
      List<LogWriter> writers = new ArrayList<>();
      try (LogClient log = LogClient.connect(Path.of(fixture.getConfigFile()), jobName, "store")) {
        storedCheckpoint = storedIndex == 0 ? log.getInitialCheckpoint() : storedCheckpoint;
        log.restoreCheckpoint(storedCheckpoint);
        for (int writerCount = random.nextInt(1, 4); writers.size() < writerCount; ) {
          writers.add(log.openWriter(log.getVnodes().getPart(writers.size(), writerCount)));
        }
        writeUntilCrash(log, writers, random, !changesMapping || random.nextBoolean());
        writers.forEach(LogWriter::close);
      }
    }

    assertTablesMatchModel();
  }

  /** Ends before a checkpoint is stored, before one is committed, or at the end of the input. */
  private void writeUntilCrash(
      LogClient log, List<LogWriter> writers, SplittableRandom random, boolean usesVnodeMapper)
      throws IOException, InterruptedException {

    VnodeMapper vnodeMapper = log.createVnodeMapper();
    Set<Long> openIds = new HashSet<>();
    for (int index = storedIndex; index < changes.size(); index++) {
      Change change = changes.get(index);
      if (usesVnodeMapper) {
        long[] record = {index};
        routeRow(
            vnodeMapper,
            writers,
            change.operation(),
            row -> new ChangeMapper().setColumns(record, row));
      } else {
        writeChanges(writers.get((int) change.id() % writers.size()), index);
      }
      openIds.remove(change.id());
      if (change.operation() == Operation.UPDATE_BEFORE) {
        openIds.add(change.id());
      }
      if (index + 1 < changes.size() && random.nextInt(openIds.isEmpty() ? 20 : 200) > 0) {
        continue;
      }
      if (!openIds.isEmpty()) {
        assertThatThrownBy(() -> stageCuts(writers)).hasMessageContaining("write its UPDATE_AFTER");
        continue;
      }
      Checkpoint checkpoint = log.createCheckpoint(storedCheckpoint, stageCuts(writers));
      int crashStep = random.nextInt(6);
      if (crashStep == 0) {
        return;
      }
      storedCheckpoint = checkpoint;
      storedIndex = index + 1;
      if (crashStep == 1 && storedIndex < changes.size()) {
        return;
      }
      log.commitCheckpoint(checkpoint);
    }
  }

  private static void routeRow(
      VnodeMapper vnodeMapper,
      List<LogWriter> writers,
      Operation operation,
      Consumer<RowBuilder> columns)
      throws InterruptedException {
    int vnode = vnodeMapper.computeVnode(columns);
    for (LogWriter writer : writers) {
      if (writer.getVnodes().contains(vnode)) {
        writer.writeRow(operation, vnode, columns);
      }
    }
  }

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
      commitSegments(log, log.getInitialCheckpoint(), writer);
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
        assertThatThrownBy(() -> commitSegments(log, log.getInitialCheckpoint(), first, second))
            .hasMessageContaining("write its UPDATE_AFTER");
      }
      writeChanges(first, 3, 4);
      writeChanges(second, 5);
      commitSegments(log, log.getInitialCheckpoint(), first, second);
    }

    assertTablesMatchModel();
  }

  @Test
  void sinkStopsAtAKeyThatOneWriterGivesTwoVnodes() throws Exception {
    submitJob(0, List.of(), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogWriter writer = log.openWriter()) {
      writer.writeRow(Operation.INSERT, 3, row -> row.setLong(0, 1));
      writer.writeRow(Operation.INSERT, 4, row -> row.setLong(0, 1));
      commitSegments(log, log.getInitialCheckpoint(), writer);
    }

    assertSinksStop();
  }

  @Test
  void sinkStopsAtAKeyThatTwoClientsGiveTwoVnodes() throws Exception {
    submitJob(0, List.of(new Change(Operation.INSERT, 1, 1L, 5L, null)), Mode.UPSERT);

    try (LogClient log = connectClient();
        LogClient other = connectClient();
        LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
        LogWriter second = other.openWriter(log.getVnodes().getPart(1, 2))) {
      writeChanges(first, 0);
      writeChanges(second, 0);
      commitSegments(log, log.getInitialCheckpoint(), first, second);
    }

    assertSinksStop();
  }

  @Test
  void shardedSinkAcceptsOnlyTheVnodesOfTheLibrary() throws Exception {
    submitShardedJob();

    try (LogClient log = connectClient();
        LogClient other = connectClient()) {
      try (LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
          LogWriter second = other.openWriter(log.getVnodes().getPart(1, 2))) {
        first.writeRow(Operation.INSERT, row -> row.setLong(0, 1));
        second.writeRow(Operation.INSERT, row -> row.setLong(0, 1));
        assertThatThrownBy(() -> commitSegments(log, log.getInitialCheckpoint(), first, second))
            .hasMessageContaining("createVnodeMapper()");
      }
      try (LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
          LogWriter second = other.openWriter(log.getVnodes().getPart(1, 2))) {
        for (long id : LongStream.range(0, 100).toArray()) {
          routeRow(
              log.createVnodeMapper(),
              List.of(first, second),
              Operation.INSERT,
              row -> row.setLong(0, id));
        }
        commitSegments(log, log.getInitialCheckpoint(), first, second);
      }
    }

    fixture.waitForJob(jobName, job -> job.getSinks(0).getCommittedRows() == 100);
    assertThat(hasUnprovenKeyMapping()).isFalse();
  }

  @Test
  void singleWriterContinuesTheVnodesOfTheLibraryUnderShards() throws Exception {
    submitShardedJob();

    try (LogClient log = connectClient()) {
      try (LogWriter first = log.openWriter(log.getVnodes().getPart(0, 2));
          LogWriter second = log.openWriter(log.getVnodes().getPart(1, 2))) {
        routeRow(
            log.createVnodeMapper(),
            List.of(first, second),
            Operation.INSERT,
            row -> row.setLong(0, 1));
        storedCheckpoint =
            log.createCheckpoint(log.getInitialCheckpoint(), stageCuts(List.of(first, second)));
      }
      log.restoreCheckpoint(storedCheckpoint);
      try (LogWriter writer = log.openWriter()) {
        writer.writeRow(Operation.INSERT, row -> row.setLong(0, 1));
        commitSegments(log, storedCheckpoint, writer);
      }
    }

    assertThat(fixture.getJob(jobName).getSavedRows()).isEqualTo(2);
  }

  @Test
  void keysMayMoveAtAChangeOfTheRangesWhoseFirstCheckpointIsEmpty() throws Exception {
    submitJob(
        0,
        List.of(
            new Change(Operation.INSERT, 1, 0L, 5L, null),
            new Change(Operation.INSERT, 1, 1L, 6L, null)),
        Mode.UPSERT);

    try (LogClient log = connectClient()) {
      storedCheckpoint = log.getInitialCheckpoint();
      for (int index = 0; index < changes.size(); index++) {
        List<LogWriter> writers = new ArrayList<>();
        while (writers.size() < index + 3) {
          writers.add(log.openWriter(log.getVnodes().getPart(writers.size(), index + 3)));
        }
        Checkpoint empty = log.createCheckpoint(storedCheckpoint, stageCuts(writers));
        log.commitCheckpoint(empty);
        writeChanges(writers.get(2 * index), index);
        storedCheckpoint = log.createCheckpoint(empty, stageCuts(writers));
        log.commitCheckpoint(storedCheckpoint);
        writers.forEach(LogWriter::close);
      }
    }

    assertTablesMatchModel();
  }

  private void assertSinksStop() {
    JobStatus stopped =
        fixture.waitForJob(
            jobName,
            job ->
                job.getSinksList().stream()
                    .allMatch(sink -> sink.getLastError().contains("accept-order")));
    assertThat(stopped.getSinksList())
        .allMatch(sink -> sink.getCommittedRows() < stopped.getSavedRows());
  }
}
