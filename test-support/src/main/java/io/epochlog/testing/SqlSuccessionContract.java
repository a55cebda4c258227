package io.epochlog.testing;

import static io.epochlog.core.row.Operation.DELETE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.FormerSink;
import io.epochlog.client.connector.FormerSink.Succession;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.TargetHistory;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.schema.Schema;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Adds the tests of a sink that takes over the table of a removed or replaced one. */
public abstract class SqlSuccessionContract extends SqlUpsertContract {
  private static final SinkId FORMER_ID = new SinkId(new UUID(1, 1));

  @ParameterizedTest
  @EnumSource
  void keepsTheVersionsOfKeysThatAReplacedSinkHasDeleted(Succession succession) throws Throwable {
    try (SinkDriver former = openFormerSink(VERSIONED_SCHEMA, VERSIONED)) {
      former
          .addRow(0, 2, 1, "old")
          .addRow(0, 1, 1, "a")
          .addChange(DELETE, 0, 1, 3, "a")
          .commitRows();
    }

    try (SinkDriver successor = openSuccessor(VERSIONED_SCHEMA, VERSIONED, succession)) {
      successor.addRow(0, 1, 2, "late").addRow(0, 2, 2, "new").commitRows();
    }

    Executable check =
        () -> assertThat(queryText("SELECT name FROM events")).containsExactly("new");
    if (succession == Succession.OTHER_JOB) {
      ExpectedFailure.assertFailsWith("late", check);
    } else {
      check.execute();
    }
  }

  @Test
  void forgetsTheVersionsOfARemovedSinkWhoseTableWasEmptied() throws Exception {
    try (SinkDriver former = openFormerSink(VERSIONED_SCHEMA, VERSIONED)) {
      former.addRow(0, 1, 9, "old").commitRows();
    }
    executeSql("DELETE FROM events");

    try (SinkDriver successor = openSuccessor(VERSIONED_SCHEMA, VERSIONED, Succession.REMOVED)) {
      successor.addRow(0, 1, 1, "new").commitRows();
    }

    assertThat(queryText("SELECT name FROM events")).containsExactly("new");
  }

  @Test
  void findsTheProgressOfAnotherSinkInThatSinksProgressTable() throws Exception {
    try (SinkDriver former = openFormerSink(SCHEMA, Map.of("progress_table", "mover"))) {
      assertThat(createSink(SCHEMA).inspectTarget(List.of()).hasLoggedRows()).isFalse();
      former.addRow(0, 1, "a").commitRows();
    }
    ConnectorOptions formerOptions =
        getConnectionOptions().withOption("table", "events").withOption("progress_table", "mover");

    assertThat(createSink(SCHEMA).inspectTarget(List.of(formerOptions)))
        .isEqualTo(new TargetHistory(Set.of(FORMER_ID), true));
  }

  @Test
  void recognizesTheRowsOfAnUnknownSinkInATableWithoutLogPositions() throws Exception {
    executeSql("CREATE TABLE events (id bigint, name text)");
    try (SinkDriver former = openFormerSink(SCHEMA, Map.of())) {
      former.addRow(0, 1, "a").commitRows();
    }

    TargetHistory history = createSink(SCHEMA).inspectTarget(List.of());

    ExpectedFailure.assertFailsWith(
        "hasLoggedRows", () -> assertThat(history.hasLoggedRows()).as("hasLoggedRows").isTrue());
  }

  @Test
  void continuesFromTheProgressOfAReplacedSinkUntilItHasItsOwn() throws Exception {
    try (SinkDriver former = openFormerSink(SCHEMA, Map.of())) {
      former.addRow(1, 1, "a").addRow(1, 2, "b").commitRows();
    }

    try (SinkDriver successor = openSuccessor(SCHEMA, Map.of(), Succession.INHERITED)) {
      assertThat(successor.getCommittedSequence(1)).isEqualTo(2);
      successor.addRow(1, 3, "c").commitRows();
      try (SinkDriver restarted = openSuccessor(SCHEMA, Map.of(), Succession.INHERITED)) {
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
    try (SinkDriver successor = createSuccessor(SCHEMA, Map.of(), Succession.INHERITED)) {
      assertThat(successor.getConnection().claimVnodes(missing))
          .noneMatch(VnodeProgress::isMissing);
    }

    executeSql("DROP TABLE " + createSuccessorProgressName());

    try (SinkDriver successor = createSuccessor(SCHEMA, Map.of(), Succession.INHERITED)) {
      assertThat(successor.getConnection().claimVnodes(missing)).isEqualTo(missing);
    }
  }

  @Test
  void fencesAFrozenReaderOfARemovedSink() throws Exception {
    try (SinkDriver frozen = openFormerSink(SCHEMA, UPSERT)) {
      frozen.addRow(0, 1, "old");
      if (canEvictLockHolder()) {
        frozen.writeRows();
      }

      try (SinkDriver successor = openSuccessor(SCHEMA, UPSERT, Succession.REMOVED)) {
        successor.addRow(0, 1, "new").commitRows();
      }

      assertThatExceptionOfType(SinkException.class).isThrownBy(frozen::commitRows);
    }
    assertFailure(SinkException.Kind.FENCED, () -> openFormerSink(SCHEMA, UPSERT));
    assertThat(queryText("SELECT name FROM events")).containsExactly("new");
  }

  private SinkDriver openFormerSink(Schema schema, Map<String, String> options)
      throws SinkException {
    return claimVnodes(createDriver(schema, options, FORMER_ID, List.of()));
  }

  private SinkDriver openSuccessor(
      Schema schema, Map<String, String> options, Succession succession)
      throws SinkException, SQLException {
    return claimVnodes(createSuccessor(schema, options, succession));
  }

  /** The successor differs from the former sink only in its progress table. */
  private SinkDriver createSuccessor(
      Schema schema, Map<String, String> options, Succession succession) throws SQLException {
    ConnectorOptions formerOptions = getConnectionOptions().withOption("table", "events");
    for (Map.Entry<String, String> option : options.entrySet()) {
      formerOptions = formerOptions.withOption(option.getKey(), option.getValue());
    }
    Map<String, String> nextOptions = new HashMap<>(options);
    nextOptions.put("progress_table", createSuccessorProgressName());
    return createDriver(
        schema,
        nextOptions,
        new SinkId(new UUID(2, 2)),
        List.of(new FormerSink(FORMER_ID, formerOptions, succession)));
  }

  /** Returns the successor's {@code progress_table}, in another schema if the database has any. */
  protected String createSuccessorProgressName() throws SQLException {
    return "next_progress";
  }

  /** Creates an unopened driver, which the caller closes. */
  protected SinkDriver createDriver(
      Schema schema, Map<String, String> options, SinkId sinkId, List<FormerSink> formerSinks) {
    SinkClaim claim = new SinkClaim(sinkId, new Generation(1), 0, ALL_VNODES, formerSinks);
    return new SinkDriver(createSink(schema, options), schema, claim);
  }

  private static SinkDriver claimVnodes(SinkDriver driver) throws SinkException {
    driver.claimVnodes();
    return driver;
  }
}
