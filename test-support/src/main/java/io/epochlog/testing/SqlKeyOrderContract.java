package io.epochlog.testing;

import static io.epochlog.core.row.Operation.DELETE;
import static io.epochlog.core.row.Operation.INSERT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Schema;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The tests of the key order check that every SQL sink passes. The database starts empty. */
@Timeout(120)
public abstract class SqlKeyOrderContract {
  private static final Schema SCHEMA = SinkContract.createSchema("id string", "version int64");
  private static final int VNODE_COUNT = 3;

  /** The kinds of table {@code events}, which keep positions in different ways. */
  protected enum TableKind {
    CREATED_BY_SINK("SELECT 1"),
    WITH_CONSTRAINT(
        "CREATE TABLE events (id text PRIMARY KEY, version bigint NOT NULL, _vnode integer, _epoch bigint)"),
    WITHOUT_POSITION_COLUMNS("CREATE TABLE events (id text PRIMARY KEY, version bigint)");

    private final String createSql;

    TableKind(String createSql) {
      this.createSql = createSql;
    }
  }

  private record Change(String key, int vnode, long epoch, long version, boolean isDelete) {}

  /** One job's sink, with a connection for each vnode. */
  protected final class Job {
    private final FakeCatalog.FakeJob record;
    private final Map<Integer, SinkDriver> driversByVnode = new HashMap<>();
    private final KeyOrderCheckingSink sink;
    private List<Long> barrierEpochs = List.of();
    private long acceptedEpoch;

    private Job(ConnectorOptions options) {
      ConnectorOptions upsert =
          options
              .withOption("table", "events")
              .withOption("mode", options.getString("mode", "upsert"));
      sink =
          (KeyOrderCheckingSink)
              ConnectorRegistry.load().getSinkFactory(upsert.getType()).createSink(upsert, SCHEMA);
      record = catalog.submitJob(SCHEMA, "split" + jobs.size()).addSink(upsert);
      jobs.add(this);
    }

    /** Returns the connection of {@code vnode}, whose next rows have {@code epoch}. */
    public SinkDriver getDriver(int vnode, long epoch) throws SinkException {
      SinkDriver driver = driversByVnode.get(vnode);
      if (driver == null) {
        SinkClaim claim = record.createClaim(0, new VnodeRange(vnode, vnode + 1));
        driver =
            new SinkDriver(
                sink.createCheckingConnection(
                    claim, () -> new KeyOrderRule("cards", "latest", barrierEpochs, acceptedEpoch)),
                SCHEMA,
                claim);
        driversByVnode.put(vnode, driver);
        driver.claimVnodes();
      }
      return driver.setEpoch(epoch);
    }

    /** Commits a row whose version is its epoch. */
    public void commitRow(Operation operation, String key, int vnode, long epoch)
        throws SinkException {
      commitChanges(List.of(new Change(key, vnode, epoch, epoch, operation == DELETE)));
    }

    private void commitUncheckedRow(String key, int vnode) throws SinkException {
      try (SinkDriver driver = record.createDriver(0)) {
        driver.claimVnodes();
        driver.addRow(vnode, key, 1).commitRows();
      }
    }

    /** Repeats the transaction once, as a switch to recording all keys demands. */
    private void commitChanges(List<Change> changes) throws SinkException {
      try {
        commitOnce(changes);
      } catch (SinkException e) {
        if (e.getKind() != SinkException.Kind.RETRYABLE) {
          throw e;
        }
        assertThat(e).hasMessageContaining("repeats its transaction");
        commitOnce(changes);
      }
    }

    private void commitOnce(List<Change> changes) throws SinkException {
      int vnode = changes.getFirst().vnode();
      SinkDriver driver = getDriver(vnode, changes.getFirst().epoch());
      for (Change change : changes) {
        driver.addChange(
            change.isDelete() ? DELETE : INSERT, vnode, change.key(), change.version());
      }
      try {
        driver.commitRows();
      } catch (SinkException e) {
        driver.close();
        driversByVnode.remove(vnode);
        throw e;
      }
    }

    private void acceptOrder(long epoch) {
      acceptedEpoch = epoch;
      closeConnections();
    }

    /** Makes the next row open a new connection. */
    public void closeConnections() {
      driversByVnode.values().forEach(SinkDriver::close);
      driversByVnode.clear();
    }

    private List<String> readMovedKeys() throws SinkException {
      List<String> keys = new ArrayList<>();
      sink.readMovedKeys(record.createClaim(0, new VnodeRange(0, 1)).logId(), keys::add);
      return keys;
    }
  }

  private final FakeCatalog catalog = new FakeCatalog();
  private final List<Job> jobs = new ArrayList<>();

  /** Returns the sink's type and the options that locate the test's database. */
  protected abstract ConnectorOptions getConnectionOptions();

  /** Opens the test's own connection to the database. */
  protected abstract Connection openConnection() throws SQLException;

  /** Returns the type of a text column that ignores case. */
  protected abstract String getCaseInsensitiveType() throws SQLException;

  /** Returns a query for the names of all tables. */
  protected abstract String getTableNamesSql();

  @AfterEach
  void closeConnections() {
    jobs.forEach(Job::closeConnections);
  }

  static Stream<Arguments> listTablesAndOperations() {
    return Stream.of(TableKind.values())
        .flatMap(
            kind ->
                Stream.of(
                    Arguments.of(kind, INSERT, INSERT),
                    Arguments.of(kind, INSERT, DELETE),
                    Arguments.of(kind, DELETE, INSERT),
                    Arguments.of(kind, DELETE, DELETE)));
  }

  @ParameterizedTest
  @MethodSource("listTablesAndOperations")
  void stopsAtAKeyFromASecondVnodeUntilTheOrderIsAccepted(
      TableKind kind, Operation later, Operation earlier) throws Exception {
    Job job = createJob(kind);
    job.commitRow(later, "secret", 0, 5);
    List<String> expectedRows = readRows();

    assertStops(() -> job.commitRow(earlier, "secret", 1, 4));
    assertStops(() -> job.commitRow(earlier, "secret", 1, 4));
    assertThat(job.readMovedKeys()).isEmpty();
    job.acceptOrder(5);
    job.commitRow(earlier, "secret", 1, 4);

    assertThat(readRows()).isEqualTo(expectedRows);
    assertThat(job.readMovedKeys()).containsExactly("{\"id\":\"secret\"}");
    job.commitRow(INSERT, "secret", 1, 6);
    assertStops(() -> job.commitRow(INSERT, "secret", 0, 7));
    assertThat(readRows()).containsExactly("secret=6");
  }

  @ParameterizedTest
  @MethodSource("listTablesAndOperations")
  void stopsAtTwoVnodesInOneWriteAndWritesNoDeadLetter(
      TableKind kind, Operation first, Operation second) throws Exception {
    executeSql(kind.createSql);
    Job job = new Job(getConnectionOptions().withOption("dead_letter_table", "letters"));
    SinkClaim claim = job.record.createClaim(0, new VnodeRange(0, 2));
    KeyOrderRule rule = new KeyOrderRule("cards", "latest", List.of(), 0);
    try (SinkDriver driver =
        new SinkDriver(job.sink.createCheckingConnection(claim, () -> rule), SCHEMA, claim)) {
      driver.claimVnodes();
      assertStops(driver.addChange(first, 0, "a", 1).addChange(second, 1, "a", 2)::commitRows);
    }
    assertThat(readRows()).isEmpty();
    assertThat(queryColumn("SELECT reason FROM letters")).isEmpty();
  }

  @ParameterizedTest
  @MethodSource("listTablesAndOperations")
  void passesAKeyThatMovesAtAnOrderBarrier(TableKind kind, Operation before, Operation after)
      throws Exception {
    Job job = createJob(kind);
    job.commitRow(before, "a", 0, 5);
    job.barrierEpochs = List.of(5L);

    job.commitRow(after, "a", 1, 6);

    assertThat(readRows()).isEqualTo(after == INSERT ? List.of("a=6") : List.of());
    assertStops(() -> job.commitRow(INSERT, "a", 0, 7));
  }

  @Test
  void recordsOnlyDeletedKeysOfATableThatItHasCreated() throws Exception {
    Job job = createJob(TableKind.CREATED_BY_SINK);
    job.commitRow(INSERT, "a", 0, 1);
    job.commitRow(DELETE, "b", 0, 2);
    job.commitRow(INSERT, "c", 0, 3);

    assertThat(queryColumn("SELECT epoch FROM " + findPositionTable() + " WHERE epoch > 0"))
        .containsExactly("2");
  }

  @Test
  void ignoresThePositionsOfEarlierRowsAndChecksItsOwnOnBothSidesOfTheirEpoch() throws Exception {
    Job job = createJob(TableKind.WITH_CONSTRAINT);
    executeSql("INSERT INTO events (id, version) VALUES ('z', 0)");
    job.commitRow(INSERT, "z", 0, 1);
    job.closeConnections();
    executeSql("DROP TABLE " + findPositionTable());
    executeSql("INSERT INTO events VALUES ('a', 0, 2, 10), ('b', 0, 2, 3), ('c', 0, NULL, NULL)");

    job.commitRow(INSERT, "a", 0, 4);
    job.commitRow(INSERT, "b", 0, 11);
    job.commitRow(INSERT, "c", 0, 12);

    assertStops(() -> job.commitRow(INSERT, "a", 1, 5));
    assertStops(() -> job.commitRow(INSERT, "a", 1, 12));
    assertStops(() -> job.commitRow(INSERT, "b", 1, 5));
    assertThat(readRows()).containsExactly("a=4", "b=11", "c=12", "z=1");
  }

  @ParameterizedTest
  @EnumSource
  void checksEachOfTwoJobsThatWriteTheSameKeys(TableKind kind) throws Exception {
    Job first = createJob(kind);
    first.commitRow(INSERT, "own", 0, 1);
    first.commitRow(INSERT, "shared", 0, 2);
    Job second = new Job(getConnectionOptions());

    for (long epoch = 3; epoch <= 5; epoch++) {
      second.commitRow(INSERT, "shared", 2, epoch);
      first.commitRow(INSERT, "shared", 0, epoch);
    }

    assertStops(() -> first.commitRow(INSERT, "own", 1, 6));
    assertStops(() -> first.commitRow(INSERT, "shared", 2, 6));
    assertStops(() -> second.commitRow(INSERT, "shared", 0, 6));
  }

  @Test
  void passesTheRowsOfALaterJobThatDoesNotCheck() throws Exception {
    Job first = createJob(TableKind.CREATED_BY_SINK);
    first.commitRow(INSERT, "own", 0, 1);
    first.commitRow(INSERT, "shared", 0, 2);
    new Job(getConnectionOptions()).commitUncheckedRow("shared", 2);

    first.commitRow(INSERT, "shared", 0, 3);

    assertThat(readRows()).containsExactly("own=1", "shared=3");
    assertStops(() -> first.commitRow(INSERT, "own", 1, 4));
    assertStops(() -> first.commitRow(INSERT, "shared", 2, 4));
  }

  static Stream<Arguments> listLaterJobs() {
    return Stream.of(
        Arguments.of("mode", "upsert", true, INSERT),
        Arguments.of("mode", "upsert", true, DELETE),
        Arguments.of("mode", "upsert", false, INSERT),
        Arguments.of("version_column", "version", false, DELETE),
        Arguments.of("mode", "increment", false, INSERT));
  }

  @ParameterizedTest
  @MethodSource("listLaterJobs")
  void stopsAtAMovedKeyThatALaterJobHasWritten(
      String option, String value, boolean checksOrder, Operation operation) throws Exception {
    Job first = createJob(TableKind.CREATED_BY_SINK);
    first.commitRow(DELETE, "inserted_again", 2, 1);
    first.barrierEpochs = List.of(1L);
    List<String> keys = List.of("inserted_again", "shared");
    for (String key : keys) {
      first.commitRow(INSERT, key, 0, 5);
    }
    // Its connection predates the later job.
    first.getDriver(1, 4);
    Job later = new Job(getConnectionOptions().withOption(option, value));
    for (int epoch = 6; epoch <= 7; epoch++) {
      try (SinkDriver unchecked = later.record.createDriver(0)) {
        SinkDriver driver = checksOrder ? later.getDriver(1, epoch) : unchecked;
        if (!checksOrder) {
          driver.claimVnodes();
        }
        for (String key : List.of("inserted_again", "shared", "new")) {
          driver.setEpoch(epoch).addChange(operation, 1, key, 9);
        }
        driver.commitRows();
      }
    }

    for (String key : keys) {
      assertStops(() -> first.commitRow(INSERT, key, 1, 4));
    }
    for (String key : List.of("inserted_again", "shared", "new")) {
      first.commitRow(INSERT, key, 0, 8);
    }
    assertThat(readRows()).containsExactly("inserted_again=8", "new=8", "shared=8");
  }

  @ParameterizedTest
  @ValueSource(longs = {3, 5})
  void stopsAtAMovedKeyThatADroppedJobHasDeleted(long deleteEpoch) throws Exception {
    Job dropped = createJob(TableKind.CREATED_BY_SINK);
    dropped.commitRow(INSERT, "other", 0, 1);
    dropped.commitRow(DELETE, "a", 0, deleteEpoch);
    dropped.closeConnections();
    dropped.record.dropJob();
    Job successor = new Job(getConnectionOptions());

    successor.commitRow(INSERT, "a", 0, 5);

    assertStops(() -> successor.commitRow(INSERT, "a", 1, 4));
  }

  @Test
  void passesTheRowsOfALaterJobWithAnotherMode() throws Exception {
    Job first = createJob(TableKind.CREATED_BY_SINK);
    first.commitRow(INSERT, "shared", 1, 1);
    ConnectorOptions increment =
        getConnectionOptions().withOption("table", "events").withOption("mode", "increment");
    try (SinkDriver later = catalog.submitJob(SCHEMA, "later").addSink(increment).createDriver(0)) {
      later.claimVnodes();
      later.setEpoch(2).addRow(0, "shared", 2).commitRows();
    }

    first.commitRow(INSERT, "shared", 1, 3);

    assertThat(readRows()).containsExactly("shared=3");
  }

  @Test
  void comparesKeysAsTheLogDoes() throws Exception {
    executeSql(
        "CREATE TABLE events (id %s PRIMARY KEY, version bigint, _vnode integer, _epoch bigint)"
            .formatted(getCaseInsensitiveType()));
    Job job = new Job(getConnectionOptions());
    job.commitRow(INSERT, "a", 0, 1);
    job.commitRow(INSERT, "A", 1, 2);
    assertStops(() -> job.commitRow(INSERT, "a", 1, 3));
    assertThat(queryColumn("SELECT version FROM events")).containsExactly("2");
  }

  static Stream<Arguments> listTablesAndSeeds() {
    return IntStream.range(0, Integer.getInteger("seedCount", 12))
        .mapToObj(seed -> Arguments.of(TableKind.values()[seed % TableKind.values().length], seed));
  }

  /** Each round is four epochs, whose vnodes are delivered in a random interleaving. */
  @ParameterizedTest
  @MethodSource("listTablesAndSeeds")
  void stopsExactlyAtUnorderedMovesAndEndsAtTheModel(TableKind kind, int seed) throws Exception {
    Random random = new Random(seed);
    Job job = createJob(kind);
    Map<String, Change> model = new TreeMap<>();
    Set<String> movedKeys = new TreeSet<>();
    long barrierEpoch = 0;
    for (long lastEpoch = 4; lastEpoch <= 32; lastEpoch += 4) {
      List<Change> changes = drawChanges(random, model, lastEpoch);
      boolean expectsStop = false;
      for (Change change : changes) {
        Change previous = model.put(change.key(), change);
        if (previous != null
            && previous.vnode() != change.vnode()
            && previous.epoch() > barrierEpoch) {
          movedKeys.add("{\"id\":\"" + change.key() + "\"}");
          expectsStop |= previous.epoch() > job.acceptedEpoch;
        }
      }

      assertThat(deliverChanges(random, job, changes, lastEpoch)).isEqualTo(expectsStop);
      assertThat(job.readMovedKeys()).containsExactlyInAnyOrderElementsOf(movedKeys);
      assertThat(readRows())
          .containsExactlyInAnyOrderElementsOf(
              model.values().stream()
                  .filter(change -> !change.isDelete())
                  .map(change -> change.key() + "=" + change.version())
                  .toList());
      if (random.nextBoolean()) {
        barrierEpoch = lastEpoch;
        job.barrierEpochs = List.of(barrierEpoch);
      }
    }
  }

  /** Returns changes in the order in which {@code sink accept-order} applies them. */
  private static List<Change> drawChanges(
      Random random, Map<String, Change> model, long lastEpoch) {
    boolean movesKeys = random.nextInt(3) == 0;
    List<Change> changes = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      int keyNumber = random.nextInt(20);
      String key = "key" + keyNumber;
      Change previous = model.get(key);
      int vnode = previous == null ? keyNumber % VNODE_COUNT : previous.vnode();
      changes.add(
          new Change(
              key,
              movesKeys && random.nextInt(12) == 0 ? random.nextInt(VNODE_COUNT) : vnode,
              lastEpoch - random.nextInt(4),
              lastEpoch * 100 + index,
              random.nextInt(4) == 0));
    }
    changes.sort(Comparator.comparingLong(Change::epoch).thenComparingInt(Change::vnode));
    return changes;
  }

  /** Returns whether the sink has stopped, after which it has accepted {@code lastEpoch}. */
  private static boolean deliverChanges(
      Random random, Job job, List<Change> changes, long lastEpoch) throws SinkException {
    List<Change> pending = new ArrayList<>(changes);
    while (!pending.isEmpty()) {
      int vnode = pending.get(random.nextInt(pending.size())).vnode();
      List<Change> ofVnode = pending.stream().filter(change -> change.vnode() == vnode).toList();
      List<Change> transaction =
          ofVnode.stream().filter(change -> change.epoch() == ofVnode.getFirst().epoch()).toList();
      try {
        job.commitChanges(transaction);
      } catch (SinkException e) {
        assertThat(e).hasMessageContaining("sink accept-order");
        job.acceptOrder(lastEpoch);
        job.commitChanges(transaction);
      }
      pending.removeAll(transaction);
      if (random.nextInt(20) == 0) {
        job.closeConnections();
      }
    }
    return job.acceptedEpoch == lastEpoch;
  }

  /** Creates the table, and a job whose connections send each batch at once. */
  protected Job createJob(TableKind kind) throws SQLException {
    executeSql(kind.createSql);
    return new Job(getConnectionOptions().withOption("buffer_size", "0"));
  }

  /** Creates a job for the table {@code events}. */
  protected Job createJob(ConnectorOptions options) {
    return new Job(options);
  }

  /** Asserts that {@code call} stops the sink, with the way on and without the key. */
  protected static void assertStops(ThrowingCallable call) {
    assertThatExceptionOfType(SinkException.class)
        .isThrownBy(call)
        .withMessageContaining("epochlog sink accept-order cards latest")
        .withMessageNotContaining("secret")
        .matches(error -> error.getKind() == SinkException.Kind.REJECTED);
  }

  /** Executes one statement. */
  protected void executeSql(String sql) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns the table's rows as {@code id=version}, in ascending order. */
  protected List<String> readRows() throws SQLException {
    return queryColumn("SELECT id || '=' || version FROM events");
  }

  /** Returns the sorted values of a query's first column. */
  protected List<String> queryColumn(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery(sql)) {
      while (results.next()) {
        values.add(String.valueOf(results.getString(1)));
      }
    }
    Collections.sort(values);
    return values;
  }

  /** Returns the name of the first position table. */
  protected String findPositionTable() throws SQLException {
    return queryColumn(getTableNamesSql()).stream()
        .filter(name -> name.startsWith("epochlog_positions_"))
        .findFirst()
        .orElseThrow();
  }

  @Test
  void comparesWithItsOwnRowsFromBeforeTheCheckStarted() throws Exception {
    Job job = createJob(TableKind.CREATED_BY_SINK);
    job.commitUncheckedRow("a", 0);
    assertStops(() -> job.commitRow(INSERT, "a", 1, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsAtOwnRowsWithoutPositionsUntilAnAcceptanceOrABarrier(boolean accepts) throws Exception {
    Job job = createJob(TableKind.WITHOUT_POSITION_COLUMNS);
    job.commitUncheckedRow("a", 0);
    assertStops(() -> job.commitRow(INSERT, "a", 1, 2));
    job.acceptOrder(accepts ? 1 : 0);
    job.barrierEpochs = accepts ? List.of() : List.of(1L);
    job.commitRow(INSERT, "a", 1, 2);
    assertThat(queryColumn("SELECT version FROM events")).containsExactly("2");
  }

  @Test
  void ordersADeleteWithoutAVersionAgainstAnotherSplitOnlyByABarrier() throws Exception {
    Job job = new Job(getConnectionOptions().withOption("version_column", "version"));
    job.commitRow(INSERT, "a", 0, 1);
    assertThatExceptionOfType(SinkException.class)
        .isThrownBy(job.getDriver(1, 2).addChange(DELETE, 1, "a", null)::commitRows)
        .withMessageContaining("unordered_rows: by_position");
    job.closeConnections();
    job.barrierEpochs = List.of(1L);
    job.getDriver(1, 2).addChange(DELETE, 1, "a", null).commitRows();

    assertThat(readRows()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartsVersionsAfterADeleteWithoutAVersionAndABarrier(boolean hasInexactKey)
      throws Exception {
    executeSql(
        "CREATE TABLE events (id %s PRIMARY KEY, version bigint)"
            .formatted(hasInexactKey ? getCaseInsensitiveType() : "text"));
    Job job = new Job(getConnectionOptions().withOption("version_column", "version"));
    job.barrierEpochs = List.of(1L, 2L);
    job.getDriver(0, 1)
        .addRow(0, "deleted_before", 5)
        .addChange(DELETE, 0, "deleted_before", null)
        .addRow(0, "deleted_after", 5)
        .addRow(0, "never_deleted", 5)
        .commitRows();
    job.getDriver(1, 2)
        .addRow(1, "deleted_before", 1)
        .addChange(DELETE, 1, "deleted_after", null)
        .addRow(1, "deleted_after", 1)
        .addRow(1, "never_deleted", 1)
        .commitRows();
    assertThat(readRows())
        .containsExactly("deleted_after=1", "deleted_before=1", "never_deleted=5");

    job.getDriver(0, 3).addRow(0, "deleted_before", 2).addRow(0, "deleted_after", 2).commitRows();

    assertThat(readRows())
        .containsExactly("deleted_after=2", "deleted_before=2", "never_deleted=5");
  }
}
