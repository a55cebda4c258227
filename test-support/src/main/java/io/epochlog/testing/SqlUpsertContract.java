package io.epochlog.testing;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.core.row.Operation.DELETE;
import static io.epochlog.core.row.Operation.INSERT;
import static io.epochlog.core.row.Operation.UPDATE_AFTER;
import static io.epochlog.core.row.Operation.UPDATE_BEFORE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.InvalidOptionException;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds the tests of updates, versions and key equality that every SQL sink's upsert passes. */
public abstract class SqlUpsertContract extends SqlSinkContract {
  protected static final Map<String, String> UPSERT = Map.of("mode", "upsert");
  protected static final Map<String, String> VERSIONED =
      Map.of("mode", "upsert", "version_column", "version");
  protected static final Schema VERSIONED_SCHEMA =
      createSchema("id int64", "version int64", "name string");

  private record Change(Operation operation, int id, int version) {}

  /**
   * Checks a table {@code events (id, version)} whose unique index treats the different keys {@code
   * first} and {@code second} as equal.
   */
  protected void assertOrdersEqualKeys(String keyType, Object first, Object second)
      throws Exception {
    Schema schema = createSchema("id " + keyType, "version int64");
    SinkDriver driver = openDriver(schema, UPSERT).addRow(0, second, 2).addRow(1, first, 1);
    assertFailure(REJECTED, driver::commitRows).contains("vnode 1", "treats as equal");
    assertThat(queryText("SELECT version FROM events")).isEmpty();

    List<SinkDriver> sinkTasks = openSinkTasks(createSink(schema, UPSERT), schema);
    sinkTasks.get(0).commitRows();
    sinkTasks.get(0).addRow(0, second, 2).commitRows();
    sinkTasks.get(1).addRow(1, first, 1).commitRows();
    assertThat(queryText("SELECT version FROM events")).as("later epoch").containsExactly("2");

    driver = openDriver(createSink(schema, VERSIONED), schema, 2);
    driver.addRow(0, second, 4).addRow(1, first, 3).commitRows();
    assertThat(queryText("SELECT version FROM events")).as("higher version").containsExactly("4");
    driver.addRow(0, second, 5).addRow(1, first, 6).commitRows();
    assertThat(queryText("SELECT version FROM events")).containsExactly("6");
    driver.addChange(DELETE, 1, first, 7).commitRows();
    assertThat(queryText("SELECT version FROM events")).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"1,1000", "7,50", "7,1000", "1000,1000"})
  void pairsInterleavedUpdatesByKey(int batchRowCount, int commitRowCount) throws Exception {
    int keyCount = 150;
    createParentsAndChildren(keyCount);
    Map<Integer, String> names = new TreeMap<>();
    for (int id = 0; id < keyCount; id++) {
      names.put(id, "n");
    }
    Set<Integer> deletedIds = new HashSet<>();
    Set<Integer> openIds = new HashSet<>();
    SinkDriver driver = openDriver(SCHEMA, UPSERT);
    Random random = new Random(5);
    for (int index = 1; index <= 1000; index++) {
      int id = (index / 7 + random.nextInt(6)) % keyCount;
      Operation usual = openIds.contains(id) ? UPDATE_AFTER : UPDATE_BEFORE;
      Operation operation = random.nextInt(8) == 0 ? Operation.fromCode(random.nextInt(4)) : usual;
      driver.addChange(operation, id % 2, id, "n" + index);
      if ((openIds.remove(id) && operation != UPDATE_AFTER) || operation == DELETE) {
        deletedIds.add(id);
      }
      if (operation == UPDATE_BEFORE) {
        openIds.add(id);
      }
      names.remove(id);
      if (operation == INSERT || operation == UPDATE_AFTER) {
        names.put(id, "n" + index);
      }
      if (index % commitRowCount == 0) {
        driver.commitRows();
        deletedIds.addAll(openIds);
        openIds.clear();
      } else if (index % batchRowCount == 0) {
        driver.writeRows();
      }
    }
    names.replaceAll(
        (id, name) -> id + "|" + name + (deletedIds.contains(id) ? "|null|0" : "|x|1"));
    assertThat(readParents())
        .containsExactlyElementsOf(names.values())
        .anyMatch(row -> row.endsWith("|x|1"))
        .anyMatch(row -> row.endsWith("|null|0"));
  }

  @Test
  void keepsRowWhoseUpdateIsDeadLettered() throws Exception {
    createParentsAndChildren(2);
    openDriver(SCHEMA, Map.of("mode", "upsert", "dead_letter_table", "rejects"))
        .addChange(UPDATE_BEFORE, 0, 0, "n")
        .addChange(UPDATE_BEFORE, 0, 1, "n")
        .writeRows()
        .addChange(UPDATE_AFTER, 0, 0, null)
        .writeRows()
        .addChange(UPDATE_AFTER, 0, 1, "b")
        .commitRows();
    assertThat(readParents()).containsExactly("0|n|x|1", "1|b|x|1");
    assertThat(queryText("SELECT _seq, _op FROM rejects")).containsExactly("2|update_after");
  }

  @Test
  void changesKeyOfRowWithAnotherUniqueValue() throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, name text UNIQUE, token text)");
    executeSql("INSERT INTO events VALUES (1, 'a', NULL), (2, 'b', NULL)");
    UUID token = new UUID(1, 2);
    openDriver(createSchema("id int64", "name string", "token uuid"), UPSERT)
        .addChange(UPDATE_BEFORE, 0, 1, "a", null)
        .addChange(UPDATE_AFTER, 0, 3, "a", token)
        .addChange(UPDATE_BEFORE, 0, 2, "b", null)
        .writeRows()
        .addChange(UPDATE_AFTER, 0, 2, "c", null)
        .commitRows();
    assertThat(queryText("SELECT * FROM events ORDER BY id"))
        .containsExactly("2|c|null", "3|a|" + token);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      value = {
        "UNIQUE (name);true",
        "FOREIGN KEY (extra) REFERENCES events (id);true",
        "UNIQUE (name, id);false",
        "UNIQUE (extra);false"
      })
  void requiresEveryRowIfAConstraintRelatesKeys(String constraint, boolean expected)
      throws Exception {
    executeSql(
        "CREATE TABLE events (id bigint PRIMARY KEY, name text, extra bigint, " + constraint + ")");
    assertThat(openDriver(SCHEMA, UPSERT).getConnection().requiresEveryRow()).isEqualTo(expected);
  }

  @Test
  void pairsUpdateWhoseKeyChangesTheSignOfZero() throws Exception {
    executeSql("CREATE TABLE events (id double precision PRIMARY KEY, name text, extra text)");
    executeSql("INSERT INTO events VALUES (0, 'a', 'x')");
    openDriver(createSchema("id float64", "name string"), UPSERT)
        .addChange(UPDATE_BEFORE, 0, 0.0, "a")
        .addChange(UPDATE_AFTER, 0, -0.0, "b")
        .commitRows();
    assertThat(queryText("SELECT name, extra FROM events")).containsExactly("b|x");
  }

  @ParameterizedTest
  @ValueSource(ints = {20, 3000})
  void keepsHighestVersionAcrossConcurrentSinkTasks(int batchRowCount) throws Exception {
    Sink sink =
        createSink(
            VERSIONED_SCHEMA,
            Map.of("mode", "upsert", "version_column", "version", "lock_timeout", "30s"));
    assertThat(sink.requiresKeyOrder()).isFalse();
    Random random = new Random(11);
    List<Change> changes = new ArrayList<>();
    Map<Integer, String> model = new TreeMap<>();
    int sinkTaskRowCount = batchRowCount * 4;
    for (int version = 0; version < sinkTaskRowCount * 4; version++) {
      Change change =
          new Change(
              random.nextInt(4) == 0 ? DELETE : INSERT, random.nextInt(batchRowCount), version);
      changes.add(change);
      model.compute(
          change.id(),
          (id, _) -> change.operation() == DELETE ? null : id + "|" + change.version());
    }
    Collections.shuffle(changes, random);
    List<Callable<Integer>> sinkTasks = new ArrayList<>();
    for (int vnode : new int[] {0, 1, 2, 3}) {
      List<Change> part = changes.subList(vnode * sinkTaskRowCount, (vnode + 1) * sinkTaskRowCount);
      sinkTasks.add(() -> deliverChanges(sink, vnode, part, batchRowCount));
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(sinkTasks.size())) {
      for (Future<Integer> claimCount : executor.invokeAll(sinkTasks)) {
        assertThat(claimCount.get())
            .as("a sink task loses at most one deadlock")
            .isLessThanOrEqualTo(2);
      }
    }
    assertThat(queryText("SELECT id, version FROM events ORDER BY id"))
        .containsExactlyElementsOf(model.values());
  }

  /** Commits two batches at a time, and returns the number of claims that this took. */
  private int deliverChanges(Sink sink, int vnode, List<Change> changes, int batchRowCount) {
    for (int claimCount = 1; ; claimCount++) {
      try (SinkDriver driver =
          createDriver(sink, VERSIONED_SCHEMA, 1, new VnodeRange(vnode, vnode + 1))) {
        driver.claimVnodes();
        for (int index = (int) driver.getCommittedSequence(vnode); index < changes.size(); ) {
          Change change = changes.get(index++);
          driver.addChange(change.operation(), vnode, change.id(), change.version(), null);
          if (index % (2 * batchRowCount) == 0) {
            driver.commitRows();
          } else if (index % batchRowCount == 0) {
            driver.writeRows();
          }
        }
        return claimCount;
      } catch (SinkException e) {
        assertThat(e).hasMessageContaining("deadlock");
      }
    }
  }

  @Test
  void resolvesEqualVersions() throws Exception {
    List<SinkDriver> sinkTasks =
        openSinkTasks(createSink(VERSIONED_SCHEMA, VERSIONED), VERSIONED_SCHEMA);
    SinkDriver high = sinkTasks.get(1);
    high.addRow(1, 1, 5, "first").addRow(1, 1, 5, "second");
    high.addChange(DELETE, 1, 2, 5, null).addRow(1, 2, 5, "inserted again");
    high.addRow(1, 3, 5, "higher vnode");
    high.addChange(DELETE, 1, 4, 5, null).addRow(1, 5, 5, "deleted").commitRows();
    SinkDriver low = sinkTasks.get(0).addRow(0, 3, 5, "lower vnode");
    low.addRow(0, 4, 5, "deleted").addChange(DELETE, 0, 5, 5, null).commitRows();
    assertThat(queryText("SELECT id, name FROM events ORDER BY id"))
        .containsExactly("1|second", "2|inserted again", "3|higher vnode");
  }

  static Stream<Arguments> listVersions() {
    Instant time = Instant.parse("2026-03-01T10:00:00Z");
    LocalDate date = LocalDate.of(2026, 3, 1);
    return Stream.of(
        Arguments.of("int64", "10", 9, 11),
        Arguments.of("decimal(30,1)", "10.0", new BigDecimal("9.5"), new BigDecimal("100.5")),
        Arguments.of("float64", "10", 9.5, 10.5),
        Arguments.of("date", "2026-03-01", date.minusDays(1), date.plusDays(1)),
        Arguments.of(
            "timestamp", "2026-03-01 12:00:00+02:00", time.minusMillis(1), time.plusMillis(1)));
  }

  @ParameterizedTest
  @MethodSource("listVersions")
  void comparesWithRowsThatTheTableAlreadyHad(
      String type, String stored, Object older, Object newer) throws Exception {
    SinkDriver driver =
        openDriver(createSchema("id int64", "version " + type, "name string"), VERSIONED);
    executeSql(
        "INSERT INTO events (id, version) VALUES (1, '%1$s'), (2, '%1$s'), (3, '%1$s'), (4, NULL)"
            .formatted(stored));
    driver.addRow(0, 1, older, "log").addChange(DELETE, 0, 2, older, null);
    driver.addRow(0, 3, newer, "log").addRow(0, 4, older, "log").commitRows();
    assertThat(queryText("SELECT id, name FROM events ORDER BY id"))
        .containsExactly("1|null", "2|null", "3|log", "4|log");
  }

  @Test
  void ignoresVersionOfDeadLetteredRow() throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, version bigint, name text NOT NULL)");
    Map<String, String> options =
        Map.of("mode", "upsert", "version_column", "version", "dead_letter_table", "rejects");
    SinkDriver driver = openDriver(VERSIONED_SCHEMA, options);
    driver.addRow(0, 1, 9, null).addRow(0, 1, 2, "a").addRow(0, 1, null, "b").commitRows();
    assertThat(queryText("SELECT * FROM events")).containsExactly("1|2|a");
    assertThat(queryText("SELECT _seq, reason FROM rejects"))
        .hasSize(2)
        .contains("2|version_column \"version\" is null");
  }

  @Test
  void ordersDeleteWithoutVersionWhereThatIsPossible() throws Exception {
    SinkDriver driver = openDriver(VERSIONED_SCHEMA, VERSIONED);
    driver.addRow(0, 1, 5, "a").addChange(DELETE, 0, 1, null, null).addRow(1, 1, 4, "older");
    driver.addRow(0, 2, 5, "a").addChange(DELETE, 0, 2, null, null).addRow(0, 2, 1, "recreated");
    driver.addRow(0, 3, 1, "a").addChange(DELETE, 1, 3, null, null).addRow(1, 3, 2, "newest");
    driver
        .addRow(0, 4, 1, "a")
        .addRow(0, 5, 1, "a")
        .addChange(DELETE, 0, 5, null, null)
        .commitRows();
    driver.addChange(DELETE, 1, 4, null, null).addRow(1, 5, 2, "later").commitRows();
    assertThat(queryText("SELECT id, name FROM events ORDER BY id"))
        .containsExactly("2|recreated", "3|newest", "5|later");
  }

  @Test
  void rejectsDeleteOfUnknownOrderUnlessPositionDecides() throws Exception {
    SinkDriver driver = openDriver(VERSIONED_SCHEMA, VERSIONED);
    driver.addRow(0, 1, 1, "a").addChange(DELETE, 1, 1, null, null);
    assertFailure(REJECTED, driver::commitRows).contains("order is unknown", "by_position");
    Map<String, String> options =
        Map.of("mode", "upsert", "version_column", "version", "unordered_rows", "by_position");
    driver = openDriver(VERSIONED_SCHEMA, options);
    driver
        .addRow(0, 1, 1, "a")
        .addChange(DELETE, 1, 1, null, null)
        .addRow(1, 2, 1, "b")
        .commitRows();
    assertThat(queryText("SELECT id FROM events")).containsExactly("2");
  }

  @Test
  void resetsOtherColumnsOnlyForVersionedDelete() throws Exception {
    createParentsAndChildren(2);
    executeSql("ALTER TABLE events ADD COLUMN version bigint");
    openDriver(VERSIONED_SCHEMA, VERSIONED)
        .addChange(UPDATE_BEFORE, 0, 0, 1, "n")
        .addChange(DELETE, 0, 1, 1, "n")
        .addChange(UPDATE_AFTER, 0, 0, 2, "a")
        .addRow(0, 1, 2, "b")
        .commitRows();
    assertThat(readParents()).containsExactly("0|a|x|1", "1|b|null|0");
  }

  @ParameterizedTest
  @CsvSource({
    "upsert,verson,did you mean",
    "upsert,id,schema.key",
    "upsert,name,has type string",
    "append,version,requires mode upsert"
  })
  void refusesUnsuitableVersionColumn(String mode, String column, String expectedText) {
    assertThatThrownBy(
            () -> createSink(VERSIONED_SCHEMA, Map.of("mode", mode, "version_column", column)))
        .isInstanceOf(InvalidOptionException.class)
        .hasMessageContaining(expectedText);
  }

  private List<SinkDriver> openSinkTasks(Sink sink, Schema schema) throws SinkException {
    List<SinkDriver> sinkTasks = new ArrayList<>();
    for (int vnode = 0; vnode < 2; vnode++) {
      sinkTasks.add(createDriver(sink, schema, 1, new VnodeRange(vnode, vnode + 1)));
      sinkTasks.getLast().claimVnodes();
    }
    return sinkTasks;
  }

  private void createParentsAndChildren(int keyCount) throws SQLException {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, name text NOT NULL, extra text)");
    executeSql("CREATE TABLE children (parent bigint REFERENCES events (id) ON DELETE CASCADE)");
    executeSql(
        """
        WITH RECURSIVE ids (id) AS (SELECT 0 UNION ALL SELECT id + 1 FROM ids WHERE id + 1 < %d)
        INSERT INTO events SELECT id, 'n', 'x' FROM ids
        """
            .formatted(keyCount));
    executeSql("INSERT INTO children SELECT id FROM events");
  }

  private List<String> readParents() throws SQLException {
    return queryText(
        "SELECT id, name, extra, (SELECT count(*) FROM children WHERE parent = id) FROM events ORDER BY id");
  }
}
