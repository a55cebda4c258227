package io.epochlog.testing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.row.Operation;
import io.epochlog.testing.FakeCatalog.FakeJob;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;

/**
 * Passes one versioned table through random sinks, jobs, clusters, names and copies. The table must
 * always have each key's highest version, an ended reader must not commit, repeated input must stop
 * its sink, and only a copy may need {@code sink adopt}.
 */
final class OwnershipModel {
  private static final int STEP_COUNT = 25;
  private static final int KEY_COUNT = 8;

  private record Change(int version, boolean isDelete) {}

  private enum Step {
    RECONNECT,
    ADD_INPUT,
    REPLACE,
    REMOVE_AND_ADD,
    NEXT_JOB,
    REPEAT_INPUT,
    RENAME,
    REPLACE_INTO_COPY
  }

  private final SqlOwnershipContract contract;
  private final Random random;
  private final List<FakeCatalog> clusters = List.of(new FakeCatalog(), new FakeCatalog());
  private final Map<Integer, Change> changesByKey = new TreeMap<>();
  private final List<String> splitIds = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final long[] sequences = new long[SinkContract.ALL_VNODES.end()];
  private String table = "events";
  private String spareTable = "spare";
  private String progressTable = "epochlog_progress";
  private int changeCount;
  private FakeJob job;

  OwnershipModel(SqlOwnershipContract contract, int seed) {
    this.contract = contract;
    random = new Random(seed);
    splitIds.add("split0");
    job = contract.submitVersionedJob(clusters.getFirst(), splitIds.getFirst());
  }

  void runSteps() throws SQLException, SinkException {
    SinkDriver previous = openReader();
    try {
      // This key is never deleted, so that the table is not taken for one that was emptied.
      previous.addRow(0, KEY_COUNT, 1, "");
      changesByKey.put(KEY_COUNT, new Change(1, false));
      for (int index = 0; index < STEP_COUNT; index++) {
        commitChanges(previous);
        steps.add(Step.values()[random.nextInt(Step.values().length)]);
        applyStep(steps.getLast());
        try (SinkDriver ended = previous) {
          previous = openReader();
          assertThatExceptionOfType(SinkException.class)
              .as("a late commit after %s", steps)
              .isThrownBy(ended.addRow(0, -1, 1, "")::commitRows);
        }
      }
    } finally {
      previous.close();
    }
  }

  private void applyStep(Step step) throws SQLException {
    switch (step) {
      case RECONNECT -> {}
      case ADD_INPUT -> job.addSplit(createSplitId());
      case REPLACE ->
          job.replaceSink(
              drawOptions(),
              random.nextBoolean() ? ReplacementKind.INHERITED : ReplacementKind.REPLACED);
      case REMOVE_AND_ADD -> {
        job.removeSink();
        job.addSink(drawOptions());
      }
      case NEXT_JOB -> {
        job.dropJob();
        job = submitJob(createSplitId());
        Arrays.fill(sequences, 0);
      }
      case REPEAT_INPUT -> {
        String ownProgressTable = progressTable;
        FakeJob repeating = submitJob(splitIds.get(random.nextInt(splitIds.size())));
        SqlOwnershipContract.assertStops(repeating).as("%s", steps).contains("would replay split");
        repeating.dropJob();
        progressTable = ownProgressTable;
      }
      case RENAME -> {
        String name = "renamed_" + steps.size();
        contract.executeSql("ALTER TABLE %s RENAME TO %s".formatted(table, name));
        table = name;
        job.updateSink(createOptions());
      }
      case REPLACE_INTO_COPY -> {
        String source = table;
        String keyTable = job.getKeyTableName();
        table = spareTable;
        spareTable = source;
        contract.copyRows(source, table);
        job.replaceSink(drawOptions(), ReplacementKind.REPLACED);
        try (SinkDriver stopped = job.createDriver(0)) {
          SinkContract.assertFailure(
                  SinkException.Kind.REJECTED,
                  () -> stopped.claimVnodesFrom(vnode -> sequences[vnode]))
              .as("%s", steps)
              .contains("--key-table", keyTable);
        }
        job.chooseKeyTable(keyTable);
      }
    }
  }

  private FakeJob submitJob(String splitId) {
    return clusters
        .get(random.nextInt(clusters.size()))
        .submitJob(SqlUpsertContract.VERSIONED_SCHEMA, splitId)
        .addSink(drawOptions());
  }

  private SinkDriver openReader() {
    SinkDriver driver = job.createDriver(0);
    assertThatCode(() -> driver.claimVnodesFrom(vnode -> sequences[vnode]))
        .as("the claim after %s", steps)
        .doesNotThrowAnyException();
    return driver;
  }

  /** Versions are unique, and many are below those that earlier sinks have written. */
  private void commitChanges(SinkDriver driver) throws SQLException, SinkException {
    for (int index = 0; index < KEY_COUNT; index++) {
      int key = random.nextInt(KEY_COUNT);
      Change change =
          new Change(
              1000 * (steps.size() + random.nextInt(10)) + changeCount++, random.nextBoolean());
      driver.addChange(
          change.isDelete() ? Operation.DELETE : Operation.INSERT,
          random.nextInt(sequences.length),
          key,
          change.version(),
          "");
      changesByKey.merge(
          key, change, (stored, added) -> added.version() > stored.version() ? added : stored);
    }
    driver.commitRows();
    Arrays.setAll(sequences, driver::getCommittedSequence);
    assertThat(contract.queryText("SELECT id, version FROM %s ORDER BY id".formatted(table)))
        .as("the rows after %s", steps)
        .isEqualTo(
            changesByKey.entrySet().stream()
                .filter(entry -> !entry.getValue().isDelete())
                .map(entry -> entry.getKey() + "|" + entry.getValue().version())
                .toList());
  }

  private String createSplitId() {
    splitIds.add("split" + splitIds.size());
    return splitIds.getLast();
  }

  private ConnectorOptions drawOptions() {
    progressTable = random.nextBoolean() ? "epochlog_progress" : "other_progress";
    return createOptions();
  }

  private ConnectorOptions createOptions() {
    return contract
        .createVersionedOptions(table)
        .withOption("progress_table", progressTable)
        .withOption("deleted_keys", "keep");
  }
}
