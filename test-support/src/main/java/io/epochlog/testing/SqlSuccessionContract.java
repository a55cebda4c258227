package io.epochlog.testing;

import static io.epochlog.core.row.Operation.DELETE;
import static io.epochlog.core.row.Operation.INSERT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.PredecessorSink;
import io.epochlog.client.connector.ReplacementKind;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.StoreIdentity;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds the tests of a sink that takes over the table of a removed or replaced one. */
public abstract class SqlSuccessionContract extends SqlUpsertContract {
  private static final SinkId FORMER_ID = new SinkId(new UUID(1, 1));
  private static final Map<String, String> KEEPING =
      Map.of("mode", "upsert", "version_column", "version", "deleted_keys", "keep");

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "OTHER_SCHEMA")
  void keepsTheVersionsOfKeysThatAReplacedSinkHasDeleted(ReplacementKind succession)
      throws Exception {
    try (SinkDriver former = openFormerSink(VERSIONED_SCHEMA, VERSIONED)) {
      former
          .addRow(0, 2, 1, "old")
          .addRow(0, 1, 1, "a")
          .addChange(DELETE, 0, 1, 3, "a")
          .commitRows();
    }

    try (SinkDriver successor =
        openSuccessor(
            VERSIONED_SCHEMA,
            succession == ReplacementKind.OTHER_JOB ? KEEPING : VERSIONED,
            succession)) {
      successor.addRow(0, 1, 2, "late").addRow(0, 2, 2, "new").commitRows();
    }

    assertThat(queryText("SELECT name FROM events")).containsExactly("new");
  }

  /** Each job writes a lower vnode and an earlier epoch than its predecessor. */
  @Test
  void usesOnlyTheDeletedVersionsOfEarlierJobs() throws Exception {
    List<PredecessorSink> dropped = new ArrayList<>();
    for (int index = 0; index < 3; index++) {
      SinkId id = new SinkId(new UUID(5, index));
      try (SinkDriver job =
          claimVnodes(createDriver(VERSIONED_SCHEMA, KEEPING, id, List.copyOf(dropped)))) {
        int vnode = 2 - index;
        job.addRow(vnode, 1, 5, "job " + index).addRow(vnode, 2, 1, "late");
        job.addRow(vnode, 3, 4 + 2 * index, "inserted again").commitRows();
        if (index == 0) {
          job.addChange(DELETE, vnode, 2, 3, "").commitRows();
        }
        assertThat(queryText("SELECT name FROM events ORDER BY id"))
            .containsExactly("job " + index, "inserted again");
        job.addChange(DELETE, vnode, 3, 5 + 2 * index, "").commitRows();
        job.addRow(3, 3, 4 + 2 * index, "late").commitRows();
        assertThat(readIds()).containsExactly(1L);
      }
      dropped.addFirst(
          new PredecessorSink(id, createFormerOptions(VERSIONED), ReplacementKind.OTHER_JOB));
      SinkId otherDatabaseId = new SinkId(new UUID(6, index));
      dropped.addFirst(
          new PredecessorSink(
              otherDatabaseId, createFormerOptions(VERSIONED), ReplacementKind.OTHER_JOB));
    }
  }

  /** The replay guard does not demand {@code deleted_keys} for an empty table. */
  @ParameterizedTest
  @ValueSource(strings = {"keep", "forget"})
  void keepsTheVersionsOfAJobThatHasDeletedEveryKey(String choice) throws Exception {
    try (SinkDriver former = openFormerSink(VERSIONED_SCHEMA, VERSIONED)) {
      former.addRow(0, 1, 1, "a").commitRows();
      former.addChange(DELETE, 0, 1, 3, "").commitRows();
    }
    assertThat(createSink(VERSIONED_SCHEMA, VERSIONED).isTargetEmpty()).isTrue();
    assertFailure(
            SinkException.Kind.REJECTED,
            () -> openSuccessor(VERSIONED_SCHEMA, VERSIONED, ReplacementKind.OTHER_JOB))
        .contains("deleted_keys: keep");

    Map<String, String> options = withOption(VERSIONED, "deleted_keys", choice);
    try (SinkDriver successor =
        openSuccessor(VERSIONED_SCHEMA, options, ReplacementKind.OTHER_JOB)) {
      successor.addRow(0, 1, 2, "late").commitRows();
    }

    assertThat(readIds()).isEqualTo(choice.equals("keep") ? List.of() : List.of(1L));
  }

  /** The first job's key table is taken over, so the second's histories have a tag. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheVersionsOfARemovedSinkOnlyIfItsDeletesHaveEmptiedTheTable(boolean isEmptiedBySink)
      throws Exception {
    PredecessorSink first =
        runSink(1, VERSIONED, ReplacementKind.OTHER_JOB, List.of(), DELETE, 1, 3);
    PredecessorSink removed =
        runSink(
            2,
            KEEPING,
            ReplacementKind.REMOVED,
            List.of(first),
            isEmptiedBySink ? DELETE : INSERT,
            2,
            3);
    executeSql("DELETE FROM events");

    runSink(3, VERSIONED, ReplacementKind.REMOVED, List.of(removed, first), INSERT, 2, 2);

    assertThat(readIds()).isEqualTo(isEmptiedBySink ? List.of() : List.of(2L));
  }

  @Test
  void ignoresTheVersionsOfAnotherJobOnlyIfItIsToForgetThem() throws Exception {
    try (SinkDriver former = openFormerSink(VERSIONED_SCHEMA, VERSIONED)) {
      former.addRow(0, 2, 1, "old").addChange(DELETE, 0, 1, 3, "").commitRows();
    }

    assertFailure(
        SinkException.Kind.REJECTED,
        () -> openSuccessor(VERSIONED_SCHEMA, VERSIONED, ReplacementKind.OTHER_JOB));
    try (SinkDriver successor =
        openSuccessor(
            VERSIONED_SCHEMA,
            withOption(VERSIONED, "deleted_keys", "forget"),
            ReplacementKind.OTHER_JOB)) {
      successor.addRow(0, 1, 1, "new").commitRows();
    }

    assertThat(readIds()).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void stopsUntilAnUncertainKeyTableIsChosen(boolean isFormerRecorded) throws Exception {
    try (SinkDriver former = openFormerSink(VERSIONED_SCHEMA, VERSIONED)) {
      former.addRow(0, 2, 1, "old").addChange(DELETE, 0, 1, 3, "").commitRows();
    }
    SinkId id = new SinkId(new UUID(2, 2));
    List<PredecessorSink> formers =
        isFormerRecorded
            ? List.of(
                new PredecessorSink(
                    FORMER_ID, createFormerOptions(VERSIONED), ReplacementKind.OTHER_SCHEMA))
            : List.of();
    String chosenName = "epochlog_keys_" + id.toString().replace("-", "") + "_previous";
    assertFailure(
            SinkException.Kind.REJECTED,
            () -> claimVnodes(createDriver(VERSIONED_SCHEMA, KEEPING, id, formers)))
        .contains(chosenName);

    chooseKeyTable(FORMER_ID, id);
    try (SinkDriver successor = claimVnodes(createDriver(VERSIONED_SCHEMA, KEEPING, id, formers))) {
      successor.addRow(0, 1, 2, "late").commitRows();
    }
    assertThat(readIds()).containsExactly(2L);
  }

  @ParameterizedTest
  @EnumSource(names = {"REMOVED", "OTHER_JOB"})
  void forgetsTheVersionsOfARemovedSinkWhoseTableWasEmptied(ReplacementKind succession)
      throws Exception {
    try (SinkDriver former = openFormerSink(VERSIONED_SCHEMA, VERSIONED)) {
      former.addRow(0, 1, 9, "old").addChange(DELETE, 0, 2, 9, "").commitRows();
    }
    executeSql("DELETE FROM events");

    try (SinkDriver successor = openSuccessor(VERSIONED_SCHEMA, VERSIONED, succession)) {
      successor.addRow(0, 1, 1, "new").addRow(0, 2, 1, "new").commitRows();
    }

    assertThat(queryText("SELECT name FROM events")).containsExactly("new", "new");
  }

  @Test
  void refusesTheCommitOfAnEndedSinkOnceItIsFenced() throws Exception {
    try (SinkDriver ended = openFormerSink(SCHEMA, Map.of())) {
      ended.addRow(0, 1, "late");
      if (canEvictLockHolder()) {
        ended.writeRows();
      }
      createSink(SCHEMA)
          .fenceReaders(
              new PredecessorSink(
                  FORMER_ID, createFormerOptions(Map.of()), ReplacementKind.REMOVED),
              0);

      assertThatExceptionOfType(SinkException.class).isThrownBy(ended::commitRows);
    }
    assertThat(readIds()).isEmpty();
  }

  @Test
  void skipsTheDeadLettersOfTheSinkWhoseProgressItContinues() throws Exception {
    Map<String, String> options = Map.of("dead_letter_table", "rejects");
    executeSql("CREATE TABLE events (id bigint CHECK (id > 0), name text)");
    try (SinkDriver former = openFormerSink(SCHEMA, options)) {
      former.addRow(0, -1, "a").commitRows();
    }
    executeSql("DELETE FROM epochlog_progress");

    try (SinkDriver successor = openSuccessor(SCHEMA, options, ReplacementKind.INHERITED)) {
      successor.addRow(0, -1, "a").commitRows();
    }

    assertThat(queryText("SELECT _seq FROM rejects")).containsExactly("0");
  }

  @Test
  void continuesFromTheProgressOfAReplacedSinkUntilItHasItsOwn() throws Exception {
    try (SinkDriver former = openFormerSink(SCHEMA, Map.of())) {
      former.addRow(1, 1, "a").addRow(1, 2, "b").commitRows();
    }

    try (SinkDriver successor = openSuccessor(SCHEMA, Map.of(), ReplacementKind.INHERITED)) {
      assertThat(successor.getCommittedSequence(1)).isEqualTo(2);
      successor.addRow(1, 3, "c").commitRows();
      try (SinkDriver restarted = openSuccessor(SCHEMA, Map.of(), ReplacementKind.INHERITED)) {
        assertThat(restarted.getCommittedSequence(1)).isEqualTo(3);
      }
    }
  }

  @Test
  void standsInForMissingProgressOnlyInACopyThatTheSuccessorHasNotClaimed() throws Exception {
    try (SinkDriver former = openFormerSink(SCHEMA, Map.of())) {
      former.addRow(0, 1, "a").commitRows();
    }
    List<VnodeProgress> missing =
        IntStream.range(0, ALL_VNODES.end()).mapToObj(VnodeProgress::createMissing).toList();
    try (SinkDriver successor = createSuccessor(SCHEMA, Map.of(), ReplacementKind.INHERITED)) {
      assertThat(successor.getConnection().claimVnodes(missing))
          .noneMatch(VnodeProgress::isMissing);
    }

    executeSql("DROP TABLE " + createSuccessorProgressName());

    try (SinkDriver successor = createSuccessor(SCHEMA, Map.of(), ReplacementKind.INHERITED)) {
      assertThat(successor.getConnection().claimVnodes(missing)).isEqualTo(missing);
    }
  }

  @Test
  void startsEveryReaderAnewIfOnlySupersededProgressIsLeft() throws Exception {
    try (SinkDriver former = openFormerSink(SCHEMA, Map.of())) {
      former.addRow(0, 1, "a").addRow(1, 2, "b").commitRows();
    }
    openSuccessor(SCHEMA, Map.of(), ReplacementKind.INHERITED).close();
    executeSql("DROP TABLE " + createSuccessorProgressName());
    executeSql("DROP TABLE events");

    List<PredecessorSink> replaced =
        List.of(
            new PredecessorSink(
                FORMER_ID, createFormerOptions(Map.of()), ReplacementKind.INHERITED));
    Sink sink = createSink(SCHEMA, Map.of("progress_table", createSuccessorProgressName()));
    for (int vnode = 0; vnode < 2; vnode++) {
      SinkClaim claim =
          new SinkClaim(
              new SinkId(new UUID(2, 2)),
              new Generation(2),
              0,
              new VnodeRange(vnode, vnode + 1),
              replaced);
      try (SinkDriver reader = claimVnodes(new SinkDriver(sink, SCHEMA, claim))) {
        assertThat(reader.getCommittedSequence(vnode)).isZero();
      }
    }
  }

  @Test
  void fencesAFrozenReaderOfARemovedSink() throws Exception {
    try (SinkDriver frozen = openFormerSink(SCHEMA, UPSERT)) {
      frozen.addRow(0, 1, "old");
      if (canEvictLockHolder()) {
        frozen.writeRows();
      }

      try (SinkDriver successor = openSuccessor(SCHEMA, UPSERT, ReplacementKind.REMOVED)) {
        successor.addRow(0, 1, "new").commitRows();
      }

      assertThatExceptionOfType(SinkException.class).isThrownBy(frozen::commitRows);
    }
    assertFailure(SinkException.Kind.FENCED, () -> openFormerSink(SCHEMA, UPSERT));
    assertThat(queryText("SELECT name FROM events")).containsExactly("new");
  }

  @Test
  void keepsTheVersionsInAChosenKeyTableOfAnotherColumnOrder() throws Exception {
    Schema reordered =
        new Schema(
            List.of(
                VERSIONED_SCHEMA.getColumn(0),
                VERSIONED_SCHEMA.getColumn(2),
                VERSIONED_SCHEMA.getColumn(1)),
            List.of("id"));
    try (SinkDriver former = openFormerSink(reordered, VERSIONED)) {
      former.addRow(0, 2, "old", 1).addChange(DELETE, 0, 1, "", 3).commitRows();
    }
    SinkId id = new SinkId(new UUID(2, 2));
    chooseKeyTable(FORMER_ID, id);

    try (SinkDriver successor =
        claimVnodes(createDriver(VERSIONED_SCHEMA, KEEPING, id, List.of()))) {
      successor.addRow(0, 1, 2, "late").commitRows();
    }
    assertThat(readIds()).containsExactly(2L);
  }

  @Test
  void asksForTheKeyTableIfAnotherJobHasWrittenBesideItsRemovedSink() throws Exception {
    try (SinkDriver removed = openFormerSink(VERSIONED_SCHEMA, VERSIONED)) {
      removed.addRow(0, 2, 1, "old").commitRows();
    }
    SinkId otherId = new SinkId(new UUID(3, 3));
    try (SinkDriver other =
        claimVnodes(createDriver(VERSIONED_SCHEMA, VERSIONED, otherId, List.of()))) {
      other.addChange(DELETE, 0, 1, 3, "").commitRows();
    }
    SinkId id = new SinkId(new UUID(2, 2));
    List<PredecessorSink> formers =
        List.of(
            new PredecessorSink(FORMER_ID, createFormerOptions(VERSIONED), ReplacementKind.REMOVED),
            new PredecessorSink(
                otherId, createFormerOptions(VERSIONED), ReplacementKind.OTHER_JOB));
    assertFailure(
            SinkException.Kind.REJECTED,
            () -> claimVnodes(createDriver(VERSIONED_SCHEMA, KEEPING, id, formers)))
        .contains("_previous");

    chooseKeyTable(otherId, id);
    try (SinkDriver successor = claimVnodes(createDriver(VERSIONED_SCHEMA, KEEPING, id, formers))) {
      successor.addRow(0, 1, 2, "late").commitRows();
    }
    assertThat(readIds()).containsExactly(2L);
  }

  @ParameterizedTest
  @EnumSource(names = {"REMOVED", "OTHER_JOB"})
  void ignoresTheKeyTableOfATableThatAnotherHasReplaced(ReplacementKind succession)
      throws Exception {
    Map<String, String> reload = withOption(VERSIONED, "table", "reloaded");
    PredecessorSink reloader = runSink(1, reload, succession, List.of(), DELETE, 2, 3);
    PredecessorSink former = runSink(2, VERSIONED, succession, List.of(), DELETE, 1, 3);
    executeSql("INSERT INTO reloaded (id, version) VALUES (3, 1)");
    executeSql("DROP TABLE events");
    executeSql("ALTER TABLE reloaded RENAME TO events");
    assertFailure(
            SinkException.Kind.REJECTED,
            () -> runSink(3, KEEPING, succession, List.of(former), INSERT, 1, 2))
        .contains("replaced");

    for (int id = 1; id <= 2; id++) {
      runSink(3, KEEPING, succession, List.of(former, reloader), INSERT, id, 2);
    }

    assertThat(readIds()).containsExactly(1L, 3L);
  }

  @ParameterizedTest
  @EnumSource(names = {"REMOVED", "REPLACED", "OTHER_JOB"})
  void keepsTheDeletedVersionsOfARenamedTable(ReplacementKind succession) throws Exception {
    Map<String, String> options = withOption(VERSIONED, "table", "former");
    PredecessorSink former = runSink(1, options, succession, List.of(), DELETE, 1, 3);
    executeSql("INSERT INTO former (id, version) VALUES (2, 1)");
    executeSql("ALTER TABLE former RENAME TO events");

    runSink(
        2,
        succession == ReplacementKind.OTHER_JOB ? KEEPING : VERSIONED,
        succession,
        List.of(former),
        INSERT,
        1,
        2);

    assertThat(readIds()).containsExactly(2L);
  }

  @ParameterizedTest
  @CsvSource({"true,true", "true,false", "false,true", "false,false"})
  void asksForTheKeyTableOfAReplacedSinkOnlyIfItsTableMayBeACopy(
      boolean isCopy, boolean isFormerTableDropped) throws Exception {
    Map<String, String> options = withOption(VERSIONED, "table", "former");
    runSink(1, options, ReplacementKind.REPLACED, List.of(), INSERT, 2, 1);
    PredecessorSink former = runSink(1, options, ReplacementKind.REPLACED, List.of(), DELETE, 1, 3);
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, version bigint, name text)");
    executeSql("INSERT INTO events SELECT id, version, name FROM former WHERE " + isCopy);
    if (isFormerTableDropped) {
      executeSql("DROP TABLE former");
    }
    if (isCopy) {
      assertFailure(
              SinkException.Kind.REJECTED,
              () -> runSink(2, VERSIONED, ReplacementKind.REPLACED, List.of(former), INSERT, 1, 2))
          .contains("--key-table", getKeyTableName(former.sinkId()));
      executeSql(
          "ALTER TABLE %s RENAME TO %s"
              .formatted(
                  getKeyTableName(former.sinkId()), getKeyTableName(new SinkId(new UUID(7, 2)))));
    }

    runSink(2, VERSIONED, ReplacementKind.REPLACED, List.of(former), INSERT, 1, 2);

    assertThat(readIds()).containsExactly(isCopy ? 2L : 1L);
  }

  @Test
  void asksForTheKeyTableOfASinkThatHasMovedOnToAnotherTable() throws Exception {
    PredecessorSink former =
        runSink(1, VERSIONED, ReplacementKind.OTHER_JOB, List.of(), INSERT, 1, 1);
    executeSql("CREATE TABLE other (id bigint PRIMARY KEY, version bigint, name text)");
    Map<String, String> options = withOption(VERSIONED, "table", "other");
    PredecessorSink updated =
        runSink(1, options, ReplacementKind.OTHER_JOB, List.of(), DELETE, 1, 3);

    assertFailure(
            SinkException.Kind.REJECTED,
            () ->
                runSink(
                    2, KEEPING, ReplacementKind.OTHER_JOB, List.of(updated, former), INSERT, 1, 2))
        .contains("_previous");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void asksForItsOwnKeyTableOnlyAfterALaterJob(boolean isOtherJobLater) throws Exception {
    PredecessorSink removed =
        runSink(1, VERSIONED, ReplacementKind.REMOVED, List.of(), DELETE, 1, 3);
    PredecessorSink other =
        runSink(2, VERSIONED, ReplacementKind.OTHER_JOB, List.of(), INSERT, 2, 1);
    List<PredecessorSink> formers =
        isOtherJobLater ? List.of(other, removed) : List.of(removed, other);
    Map<String, String> options = withOption(VERSIONED, "deleted_keys", "forget");
    if (isOtherJobLater) {
      assertFailure(
              SinkException.Kind.REJECTED,
              () -> runSink(3, options, ReplacementKind.REMOVED, formers, INSERT, 1, 2))
          .contains(getKeyTableName(removed.sinkId()), "--forget-deleted-keys");
      executeSql("DROP TABLE " + getKeyTableName(removed.sinkId()));
    }

    runSink(3, options, ReplacementKind.REMOVED, formers, INSERT, 1, 2);

    assertThat(readIds()).isEqualTo(isOtherJobLater ? List.of(1L, 2L) : List.of(2L));
  }

  /** The successor's key table outlives a restore of the tables from before the replacement. */
  @Test
  void usesThePredecessorsKeyTableAfterARestoreOfSingleTables() throws Exception {
    PredecessorSink former =
        runSink(1, VERSIONED, ReplacementKind.INHERITED, List.of(), INSERT, 1, 1);
    String keyTable = getKeyTableName(former.sinkId());
    executeSql("CREATE TABLE saved_keys AS SELECT * FROM " + keyTable);
    executeSql("CREATE TABLE saved_progress AS SELECT * FROM epochlog_progress");
    runSink(2, VERSIONED, ReplacementKind.REMOVED, List.of(former), INSERT, 1, 9);
    executeSql("CREATE UNIQUE INDEX saved_index ON saved_keys (key_1)");
    executeSql("ALTER TABLE saved_keys RENAME TO " + keyTable);
    executeSql("DELETE FROM epochlog_progress");
    executeSql("INSERT INTO epochlog_progress SELECT * FROM saved_progress");
    executeSql("UPDATE events SET version = 1");

    runSink(2, VERSIONED, ReplacementKind.REMOVED, List.of(former), INSERT, 1, 2);

    assertThat(queryText("SELECT version FROM events")).containsExactly("2");
  }

  /** Commits one change through the sink of {@code index}, and describes that as a former one. */
  private PredecessorSink runSink(
      int index,
      Map<String, String> options,
      ReplacementKind succession,
      List<PredecessorSink> formers,
      Operation operation,
      int id,
      int version)
      throws SinkException {
    SinkId sinkId = new SinkId(new UUID(7, index));
    try (SinkDriver driver =
        claimVnodes(createDriver(VERSIONED_SCHEMA, options, sinkId, formers))) {
      StoreIdentity store = driver.getConnection().identifyStore();
      driver.addChange(operation, 0, id, version, "").commitRows();
      return new PredecessorSink(
          sinkId,
          createFormerOptions(options),
          succession,
          List.of(store.systemId() + "/" + store.tableId()));
    }
  }

  private static Map<String, String> withOption(
      Map<String, String> options, String key, String value) {
    Map<String, String> changed = new HashMap<>(options);
    changed.put(key, value);
    return changed;
  }

  private static String getKeyTableName(SinkId sinkId) {
    return "epochlog_keys_" + sinkId.toString().replace("-", "");
  }

  private void chooseKeyTable(SinkId ownerId, SinkId successorId) throws SQLException {
    executeSql(
        "ALTER TABLE epochlog_keys_%s RENAME TO epochlog_keys_%s_previous"
            .formatted(
                ownerId.toString().replace("-", ""), successorId.toString().replace("-", "")));
  }

  private SinkDriver openFormerSink(Schema schema, Map<String, String> options)
      throws SinkException {
    return claimVnodes(createDriver(schema, options, FORMER_ID, List.of()));
  }

  private SinkDriver openSuccessor(
      Schema schema, Map<String, String> options, ReplacementKind succession)
      throws SinkException, SQLException {
    return claimVnodes(createSuccessor(schema, options, succession));
  }

  /** The successor differs from the former sink only in its progress table. */
  private SinkDriver createSuccessor(
      Schema schema, Map<String, String> options, ReplacementKind succession) throws SQLException {
    Map<String, String> nextOptions = new HashMap<>(options);
    nextOptions.put("progress_table", createSuccessorProgressName());
    return createDriver(
        schema,
        nextOptions,
        new SinkId(new UUID(2, 2)),
        List.of(new PredecessorSink(FORMER_ID, createFormerOptions(options), succession)));
  }

  private ConnectorOptions createFormerOptions(Map<String, String> options) {
    ConnectorOptions formerOptions = getConnectionOptions().withOption("table", "events");
    for (Map.Entry<String, String> option : options.entrySet()) {
      formerOptions = formerOptions.withOption(option.getKey(), option.getValue());
    }
    return formerOptions;
  }

  /** Returns the successor's {@code progress_table}, in another schema if the database has any. */
  protected String createSuccessorProgressName() throws SQLException {
    return "next_progress";
  }

  /** Creates an unopened driver. */
  protected SinkDriver createDriver(
      Schema schema,
      Map<String, String> options,
      SinkId sinkId,
      List<PredecessorSink> predecessors) {
    SinkClaim claim = new SinkClaim(sinkId, new Generation(1), 0, ALL_VNODES, predecessors);
    return closeAfterTest(new SinkDriver(createSink(schema, options), schema, claim));
  }

  private static SinkDriver claimVnodes(SinkDriver driver) throws SinkException {
    driver.claimVnodes();
    return driver;
  }
}
