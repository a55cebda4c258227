package io.epochlog.testing;

import static io.epochlog.client.connector.SinkException.Kind.REJECTED;
import static io.epochlog.core.row.Operation.DELETE;
import static io.epochlog.core.row.Operation.UPDATE_AFTER;
import static io.epochlog.core.row.Operation.UPDATE_BEFORE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.base.Throwables;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.Schema;
import java.math.BigDecimal;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Instant;
import java.time.LocalDate;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.assertj.core.api.AbstractStringAssert;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Adds the tests of tables, modes and dead letters that every SQL sink passes. */
public abstract class SqlSinkContract extends SinkContract {
  /** A row value that no error may repeat. */
  protected static final long MARKER = 4_111_111_111_111_111L;

  private static final Schema ACCOUNT_SCHEMA =
      createSchema("id int64", "hits int32", "total decimal(12,2)", "note string");

  /** Returns the sink's type and the options that locate the test's database. */
  protected abstract ConnectorOptions getConnectionOptions();

  /** Opens the test's own connection to the database. */
  protected abstract Connection openConnection() throws SQLException;

  @Override
  protected Sink createSink(Schema schema) {
    return createSink(schema, Map.of());
  }

  /** Creates a sink into the table {@code events} that sends each batch at once. */
  protected Sink createSink(Schema schema, Map<String, String> extraOptions) {
    ConnectorOptions options =
        getConnectionOptions().withOption("table", "events").withOption("buffer_size", "0");
    for (Map.Entry<String, String> option : extraOptions.entrySet()) {
      options = options.withOption(option.getKey(), option.getValue());
    }
    Sink sink =
        ConnectorRegistry.load().getSinkFactory(options.getType()).createSink(options, schema);
    options.rejectUnknownKeys(List.of());
    return sink;
  }

  /** Claims all vnodes in generation 1. */
  protected SinkDriver openDriver(Schema schema, Map<String, String> extraOptions)
      throws SinkException {
    return openDriver(createSink(schema, extraOptions), schema, 1);
  }

  /** Asserts that {@code call} fails without {@link #MARKER}, and continues with the message. */
  protected static AbstractStringAssert<?> assertFailureWithoutMarker(ThrowingCallable call) {
    SinkException error = assertThatExceptionOfType(SinkException.class).isThrownBy(call).actual();
    assertThat(Throwables.getStackTraceAsString(error)).doesNotContain("" + MARKER);
    return assertThat(error.getMessage());
  }

  /** Executes one statement. */
  protected void executeSql(String sql) throws SQLException {
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  /** Returns each row of a query as its values joined by vertical bars. */
  protected List<String> queryText(String sql) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery(sql)) {
      while (results.next()) {
        List<String> values = new ArrayList<>();
        for (int index = 1; index <= results.getMetaData().getColumnCount(); index++) {
          values.add(String.valueOf(results.getString(index)));
        }
        rows.add(String.join("|", values));
      }
    }
    return rows;
  }

  @Override
  protected List<List<@Nullable Object>> readRows(Schema schema) throws SQLException {
    List<List<@Nullable Object>> rows = new ArrayList<>();
    try (Connection connection = openConnection();
        Statement statement = connection.createStatement();
        ResultSet results = statement.executeQuery("SELECT * FROM events")) {
      while (results.next()) {
        List<@Nullable Object> row = new ArrayList<>();
        for (Column column : schema.columns()) {
          row.add(results.getObject(column.name()) == null ? null : readValue(results, column));
        }
        rows.add(row);
      }
    }
    return rows;
  }

  private static Object readValue(ResultSet results, Column column) throws SQLException {
    String name = column.name();
    return switch (column.type().kind()) {
      case BOOLEAN -> results.getBoolean(name);
      case INT8, INT16, INT32, INT64 -> results.getLong(name);
      case FLOAT32 -> results.getFloat(name);
      case FLOAT64 -> results.getDouble(name);
      case DECIMAL -> new BigDecimal(results.getString(name));
      case STRING, JSON -> results.getString(name);
      case BYTES -> results.getBytes(name);
      case UUID -> UUID.fromString(results.getString(name));
      case DATE -> LocalDate.parse(results.getString(name));
      case TIMESTAMP ->
          results.getObject(name) instanceof String text
              ? Instant.parse(text)
              : results.getObject(name, OffsetDateTime.class).toInstant();
    };
  }

  @Test
  void storesNothingForMissingProgress() throws Exception {
    repeatClaim(createSink(SCHEMA));
    assertThatThrownBy(() -> queryText("SELECT * FROM epochlog_progress"))
        .hasMessageContaining("epochlog_progress");
    openDriver(1);
    executeSql("DELETE FROM epochlog_progress");
    repeatClaim(createSink(SCHEMA));
    assertThat(queryText("SELECT count(*) FROM epochlog_progress")).containsExactly("0");
  }

  @Test
  void createsTableWithLogPositionAndQuotedNames() throws Exception {
    Schema schema = createSchema("a\"b? %s int64", "select string");
    SinkDriver driver = openDriver(schema, Map.of("table", "odd'; name?%s", "mode", "upsert"));
    driver.addRow(2, 7, "x").addRow(2, 8, "y").commitRows();
    assertThat(queryText("SELECT * FROM \"odd'; name?%s\" ORDER BY 1"))
        .containsExactly("7|x|1|2|0", "8|y|1|2|1");
  }

  @Test
  void writesExistingTableByColumnName() throws Exception {
    executeSql("CREATE TABLE events (extra text DEFAULT 'd', Name text, _seq integer, ID integer)");
    openDriver(SCHEMA, Map.of("table", "Events")).addRow(0, 7, "x").commitRows();
    assertThat(queryText("SELECT * FROM events")).containsExactly("d|x|0|7");
  }

  @Test
  void rejectsExistingTableThatLacksColumn() throws Exception {
    executeSql("CREATE TABLE events (id bigint, nane text)");
    assertFailure(REJECTED, () -> openDriver(1)).contains("no column \"name\"", "ALTER TABLE");
  }

  @Test
  void rejectsTableThatWasDroppedAfterCommit() throws Exception {
    openDriver(1).addRow(0, 1, "a").commitRows();
    executeSql("DROP TABLE events");
    assertFailure(REJECTED, () -> openDriver(2)).contains("is missing");
  }

  @Test
  void addsColumnAppendedToSchema() throws Exception {
    openDriver(1).addRow(0, 1, "a").commitRows();
    Schema wider = createSchema("id int64", "name string", "score int32");
    openDriver(createSink(wider), wider, 2).addRow(0, 2, "b", 5).commitRows();
    assertThat(queryText("SELECT id, score FROM events ORDER BY id"))
        .containsExactly("1|null", "2|5");
  }

  @ParameterizedTest
  @ValueSource(strings = {"append", "upsert", "increment"})
  void writesColumnsUnderMappedNames(String mode) throws Exception {
    Schema schema = createSchema("_seq int64", "_epoch int64");
    assertThatThrownBy(() -> createSink(schema)).hasMessageContaining("column_names");
    openDriver(
            schema, Map.of("mode", mode, "column_names._seq", "id", "column_names._epoch", "hits"))
        .addRow(2, 7, 8)
        .commitRows();
    assertThat(queryText("SELECT id, hits, _epoch, _seq FROM events")).containsExactly("7|8|1|0");
  }

  @Test
  void refusesAddedColumnThatTheTableGenerates() throws Exception {
    executeSql(
        "CREATE TABLE events (id bigint, name text, score bigint GENERATED ALWAYS AS (id * 2) STORED)");
    openDriver(1).addRow(0, 1, "a").commitRows();
    Schema wider = createSchema("id int64", "name string", "score int64");
    assertFailure(REJECTED, () -> openDriver(wider, Map.of()))
        .contains("generates", "column_names");
    assertThatThrownBy(createSink(wider)::checkAddedColumn).hasMessageContaining("generates");
    createSink(createSchema("id int64", "name string", "other int64")).checkAddedColumn();
    openDriver(wider, Map.of("column_names.score", "log_score")).addRow(0, 2, "b", 5).commitRows();
    assertThat(queryText("SELECT score, log_score FROM events ORDER BY id"))
        .containsExactly("2|null", "4|5");
  }

  /** The table's refusal shows when the rows were sent. */
  @Test
  void sendsRowsBeforeTheyExceedTheMemoryLimit() throws Exception {
    executeSql("CREATE TABLE events (id bigint CHECK (id > 0), name text)");
    Sink sink = createSink(SCHEMA, Map.of("buffer_size", "4MiB"));
    long minBytes = sink.getMemoryDemand().minBytes();
    String name = "x".repeat((int) minBytes / 2);
    openDriver(sink, SCHEMA, 1).addRow(0, 0, name).writeRows();
    SinkDriver limited = createDriver(sink, SCHEMA, 2, ALL_VNODES);
    limited.getConnection().setMemoryLimit(minBytes);
    limited.claimVnodes();
    assertFailure(REJECTED, limited.addRow(0, 0, name)::writeRows);
  }

  @ParameterizedTest
  @CsvSource({
    "append,EVERY_RECORD",
    "upsert,LATEST_RECORD_PER_KEY KEY_ORDER",
    "increment,EVERY_RECORD COMPLETE_HISTORY"
  })
  void declaresInputRequirements(String mode, String expectedNames) {
    assertThat(createSink(ACCOUNT_SCHEMA, Map.of("mode", mode)).getInputRequirements())
        .map(Enum::name)
        .containsExactlyInAnyOrder(expectedNames.split(" ", -1));
  }

  @Test
  void refusesTwoColumnsWithOneTargetName() {
    assertThatThrownBy(() -> createSink(SCHEMA, Map.of("column_names.name", "id")))
        .hasMessageContaining("twice");
  }

  /** Checks that a sink in {@code mode} writes {@code maxColumnCount} columns, and refuses more. */
  protected void assertColumnLimit(String mode, int maxColumnCount) throws Exception {
    String[] definitions = new String[maxColumnCount + 1];
    Arrays.setAll(definitions, index -> "c" + index + (index < 2 ? " int64" : " boolean"));
    assertThatThrownBy(() -> createSink(createSchema(definitions), Map.of("mode", mode)))
        .hasMessageContaining("at most " + maxColumnCount);
    Object[] values = new Object[maxColumnCount];
    Arrays.setAll(values, index -> index < 2 ? (Object) 7 : (Object) true);
    openDriver(createSchema(Arrays.copyOf(definitions, maxColumnCount)), Map.of("mode", mode))
        .addRow(0, values)
        .commitRows();
    assertThat(queryText("SELECT c1 FROM events")).containsExactly("7");
  }

  @Test
  void skipsDeadLettersThatOutlivedARestore() throws Exception {
    executeSql("CREATE TABLE events (id bigint CHECK (id > 0), name text)");
    Map<String, String> options = Map.of("dead_letter_table", "rejects");
    try (SinkDriver driver = openDriver(SCHEMA, options)) {
      driver.addRow(0, -1, "a").addRow(0, 1, "b").commitRows();
    }
    executeSql("DELETE FROM events");
    executeSql("DELETE FROM epochlog_progress");

    openDriver(SCHEMA, options)
        .addRow(0, -1, "a")
        .addRow(0, 1, "b")
        .addRow(0, -2, "c")
        .addRow(1, -3, "d")
        .commitRows();

    assertThat(queryText("SELECT _vnode, _seq FROM rejects ORDER BY 1, 2"))
        .containsExactly("0|0", "0|2", "1|0");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UNIQUE", "CHECK (name = 'a')"})
  void keepsValuesOutOfConstraintErrors(String constraint) throws Exception {
    executeSql("CREATE TABLE events (id bigint, name text " + constraint + ")");
    SinkDriver driver = openDriver(1).addRow(0, MARKER, "" + MARKER).addRow(0, MARKER, "" + MARKER);
    assertFailureWithoutMarker(driver::commitRows).contains("vnode 0", "name");
  }

  @Test
  void createsTablesConcurrently() throws Exception {
    Sink sink = createSink(SCHEMA, Map.of("lock_timeout", "20s"));
    List<Callable<?>> claims = new ArrayList<>();
    for (int part = 0; part < 4; part++) {
      claims.add(createDriver(sink, SCHEMA, 1, ALL_VNODES.getPart(part, 4))::claimVnodes);
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(claims.size())) {
      for (Future<?> claim : claims.stream().map(executor::submit).toList()) {
        claim.get();
      }
    }
  }

  @Test
  void keepsProgressOfEachVnodeThroughArbitraryClaims() throws Exception {
    Sink sink = createSink(SCHEMA);
    Random random = new Random(3);
    Map<Integer, VnodeProgress> model = new TreeMap<>();
    for (int generation = 1; generation <= 25; generation++) {
      int start = random.nextInt(12);
      VnodeRange vnodes = new VnodeRange(start, start + 1 + random.nextInt(8));
      try (SinkDriver driver = createDriver(sink, SCHEMA, generation, vnodes)) {
        long lastEpoch = 0;
        for (VnodeProgress stored : driver.claimVnodes()) {
          assertThat(stored)
              .isEqualTo(
                  model.computeIfAbsent(
                      stored.vnode(), v -> new VnodeProgress(v, new Epoch(0), 0)));
          lastEpoch = Math.max(lastEpoch, stored.epoch().value());
        }
        int vnode = start + random.nextInt(vnodes.getSize());
        driver.addRow(vnode, generation, "a").commitRows();
        model.put(
            vnode,
            new VnodeProgress(vnode, new Epoch(lastEpoch + 1), driver.getCommittedSequence(vnode)));
      }
    }
  }

  /** The claims have one generation and different first vnodes, so that none evicts another. */
  @Test
  void claimsAndCommitsOverlappingRangesWithoutDeadlock() throws Exception {
    Sink sink = createSink(SCHEMA, Map.of("lock_timeout", "30s"));
    List<Callable<?>> readers = new ArrayList<>();
    for (int start = 0; start < 8; start += 2) {
      VnodeRange vnodes = new VnodeRange(start, start + 5);
      readers.add(() -> commitDespiteFencing(sink, vnodes, 6));
    }
    try (ExecutorService executor = Executors.newFixedThreadPool(readers.size())) {
      for (Future<?> reader : readers.stream().map(executor::submit).toList()) {
        reader.get();
      }
    }

    List<VnodeProgress> stored = createDriver(sink, SCHEMA, 2, new VnodeRange(0, 11)).claimVnodes();
    assertThat(queryText("SELECT _vnode, count(*), count(DISTINCT _seq) FROM events GROUP BY 1"))
        .containsExactlyInAnyOrderElementsOf(
            stored.stream()
                .map(
                    progress -> "%d|%2$d|%2$d".formatted(progress.vnode(), progress.nextSequence()))
                .toList());
  }

  /** Returns the number of claims that {@code commitCount} commits took. */
  private int commitDespiteFencing(Sink sink, VnodeRange vnodes, int commitCount) {
    int claimCount = 0;
    for (int committedCount = 0; committedCount < commitCount; claimCount++) {
      try (SinkDriver driver = createDriver(sink, SCHEMA, 1, vnodes)) {
        driver.claimVnodes();
        for (int vnode = vnodes.end() - 1; vnode >= vnodes.start(); vnode--) {
          driver.addRow(vnode, vnode, "a");
        }
        driver.commitRows();
        committedCount++;
      } catch (SinkException e) {
        assertThat(e.getKind()).as(String.valueOf(e.getMessage())).isNotEqualTo(REJECTED);
        assertThat(e).hasMessageNotContainingAny("deadlock", "lock_timeout");
      }
    }
    return claimCount;
  }

  @Test
  void namesTheRejectedRowAndCommitsNothing() throws Exception {
    executeSql("CREATE TABLE events (id bigint UNIQUE, name text)");
    SinkDriver driver = openDriver(1).addRow(1, 1, "a").writeRows();
    driver.addRow(1, 2, "b").addRow(1, 1, "duplicate").addRow(1, 3, "c");
    assertFailure(REJECTED, driver::commitRows)
        .contains("epoch 1, vnode 1, sequence 2")
        .containsIgnoringCase("unique");
    assertThat(readIds()).isEmpty();
  }

  @Test
  void commitsDeadLettersWithTheOtherRows() throws Exception {
    executeSql("CREATE TABLE events (id bigint CHECK (id % 10 <> 3), name text)");
    SinkDriver driver = openDriver(SCHEMA, Map.of("dead_letter_table", "rejects"));
    for (int id = 0; id < 20; id++) {
      driver.addRow(1, id, "n");
    }
    driver.writeRows();
    assertThat(queryText("SELECT * FROM rejects")).isEmpty();
    driver.commitRows();
    assertThat(readIds()).hasSize(18);
    assertThat(queryText("SELECT _seq, row_json FROM rejects WHERE lower(reason) LIKE '%check%'"))
        .containsExactly("3|{\"id\":3,\"name\":\"n\"}", "13|{\"id\":13,\"name\":\"n\"}");
  }

  @Test
  void appendsRetractionOnlyWithOperationColumn() throws Exception {
    assertFailure(REJECTED, openDriver(1).addChange(DELETE, 0, 1, "a")::commitRows)
        .contains("mode upsert");
    executeSql("ALTER TABLE events ADD COLUMN _op text");
    openDriver(1).addChange(DELETE, 0, 1, "a").commitRows();
    assertThat(queryText("SELECT id, _op FROM events")).containsExactly("1|delete");
  }

  @Test
  void rejectsUpsertWithoutUniqueKey() throws Exception {
    executeSql("CREATE TABLE events (id bigint, name text)");
    assertFailure(REJECTED, () -> openDriver(SCHEMA, Map.of("mode", "upsert")))
        .containsIgnoringCase("unique");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0", "1MiB"})
  void keepsOtherColumnsOnUpdateButNotOnDelete(String bufferSize) throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, name text, extra text)");
    executeSql("INSERT INTO events VALUES (1, 'a', 'x'), (2, 'a', 'x'), (3, 'a', 'x')");
    SinkDriver driver = openDriver(SCHEMA, Map.of("mode", "upsert", "buffer_size", bufferSize));
    driver.addChange(UPDATE_BEFORE, 0, 1, "a").writeRows().addChange(UPDATE_AFTER, 0, 1, "b");
    driver.addChange(DELETE, 0, 2, "a").writeRows().addRow(0, 2, "c");
    driver.addChange(UPDATE_BEFORE, 0, 3, "a").addChange(UPDATE_AFTER, 0, 4, "d").commitRows();
    assertThat(queryText("SELECT * FROM events ORDER BY id"))
        .containsExactly("1|b|x", "2|c|null", "4|d|null");
  }

  @Test
  void checksConstraintsAgainstTheSum() throws Exception {
    executeSql("CREATE TABLE events (id bigint PRIMARY KEY, hits integer CHECK (hits >= 0))");
    SinkDriver driver =
        openDriver(createSchema("id int64", "hits int32"), Map.of("mode", "increment"));
    driver.addRow(0, 1, 5).commitRows();
    driver.addChange(DELETE, 0, 1, 2).commitRows();
    assertFailure(REJECTED, driver.addChange(DELETE, 0, 1, 4)::commitRows).contains("sequence 2");
    assertThat(queryText("SELECT * FROM events")).containsExactly("1|3");
  }

  @Test
  void rejectsIncrementThatOverflows() throws Exception {
    SinkDriver driver =
        openDriver(createSchema("id int64", "hits int64"), Map.of("mode", "increment"));
    driver.addRow(0, 1, Long.MAX_VALUE).addRow(0, 1, 2);
    assertFailure(REJECTED, driver::commitRows).contains("sequence 1");
  }

  @ParameterizedTest
  @CsvSource({"upsert", "increment"})
  void reportsItsSequenceSumIfTheResultDependsOnTheOrder(String mode) throws Exception {
    SinkDriver driver = openDriver(createSchema("id int64", "hits int64"), Map.of("mode", mode));

    driver.addRow(0, 1, 1).addRow(1, 2, 1).commitRows();

    assertThat(driver.getConnection().readSequenceSum()).hasValue(2);
  }

  @ParameterizedTest
  @CsvSource({"upsert,1", "upsert,7", "upsert,200", "increment,1", "increment,7", "increment,200"})
  void matchesModelWithAnyBatchBoundaries(String mode, int batchRowCount) throws Exception {
    SinkDriver driver = openDriver(ACCOUNT_SCHEMA, Map.of("mode", mode));
    Random random = new Random(7);
    Map<Integer, Account> model = new TreeMap<>();
    for (int index = 1; index <= 200; index++) {
      int id = random.nextInt(12);
      Operation operation = Operation.fromCode(random.nextInt(4));
      Account row =
          new Account(
              random.nextInt(),
              BigDecimal.valueOf(random.nextInt(), 2),
              random.nextBoolean() ? null : "n" + index);
      driver.addChange(operation, id % 4, id, row.hits(), row.total(), row.note());
      boolean retracts = operation == DELETE || operation == UPDATE_BEFORE;
      if (mode.equals("increment")) {
        model.merge(id, retracts ? row.negateValues() : row, Account::addValues);
      } else {
        model.compute(id, (_, _) -> retracts ? null : row);
      }
      if (index % (batchRowCount * 5) == 0) {
        driver.commitRows();
      } else if (index % batchRowCount == 0) {
        driver.writeRows();
      }
    }
    driver.commitRows();
    assertThat(queryText("SELECT id, hits, total, note FROM events ORDER BY id"))
        .isEqualTo(model.entrySet().stream().map(e -> e.getKey() + "|" + e.getValue()).toList());
  }

  private record Account(long hits, BigDecimal total, @Nullable String note) {
    Account negateValues() {
      return new Account(-hits, total.negate(), null);
    }

    Account addValues(Account other) {
      return new Account(
          hits + other.hits, total.add(other.total), other.note == null ? note : other.note);
    }

    @Override
    public String toString() {
      return hits + "|" + total + "|" + note;
    }
  }
}
