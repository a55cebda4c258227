package io.epochlog.system.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ExpiryContext;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.query.QueryPlanner;
import io.epochlog.jobs.query.WindowPlanner;
import io.epochlog.rpc.QueryPlans;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Windows and expiry on targets that users have created, changed or used before. */
class ExpiringTargetIT {
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("device", ColumnType.UUID),
              new Column("size", ColumnType.INT32),
              new Column("note", ColumnType.STRING),
              new Column("day", ColumnType.DATE)),
          List.of("device"));
  private static final String DAILY_QUERY = "SELECT day, count(*) AS row_count FROM log GROUP BY 1";
  private static final UUID DEVICE = UUID.fromString("123e4567-e89b-12d3-a456-426614174000");
  private static final LocalDate FIRST_DAY = LocalDate.of(2020, 3, 1);

  @AutoClose private static PostgresServer postgres;

  @TempDir Path directory;
  @AutoClose private @Nullable ValkeyServer valkey;
  private Instant now = FIRST_DAY.atTime(12, 0).toInstant(ZoneOffset.UTC);

  private final ExpiryContext clock =
      new ExpiryContext() {
        @Override
        public Instant getCoordinatorTime() {
          return now;
        }

        @Override
        public Instant getCommittedTime() {
          return now;
        }

        @Override
        public void recordUntimelyRows(long expiredRowCount, long futureRowCount) {}
      };

  @BeforeAll
  static void startServer() throws IOException {
    postgres = PostgresServer.startNew("fsync = off");
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "sqlite", "valkey"})
  void keepsTheHorizonUntilANewSinkFindsTheTargetEmpty(String type) throws Exception {
    WindowStore store = startStore(type);
    try (SinkDriver driver = openDriver(store, "days", expireAfter("2d"))) {
      addDays(driver, -2, -1, 0);
      assertThat(store.countGroups("days")).as("noon is after the expiry of a date").isEqualTo(2);
    }
    try (SinkDriver driver = openDriver(store, "days", expireAfter("10d"))) {
      addDays(driver, -5);
      assertThat(store.countGroups("days")).isEqualTo(2);
      assertThatThrownBy(() -> openDriver(store, "days", createWindows(DAILY_QUERY, "1d")))
          .hasMessageContaining(type.equals("valkey") ? "other windows" : "has no column");

      now = now.plus(Duration.ofDays(11));
      driver.getConnection().readClaimedProgress();
      assertThat(store.countGroups("days")).isZero();
    }
    try (SinkDriver driver = openDriver(store, "days", expireAfter("30d"))) {
      addDays(driver, -5);
      assertThat(store.countGroups("days")).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"postgres", "sqlite", "valkey"})
  void replacesOtherWindowsOnlyInAnEmptyTarget(String type) throws Exception {
    WindowStore store = startStore(type);
    String query = "SELECT note, count(*) AS row_count FROM log GROUP BY 1";
    String otherQuery = query.replace("row_count", "row_count, sum(size) AS total");
    try (SinkDriver driver = openDriver(store, "notes", createWindows(query, "1d"))) {
      driver.addRow(0, "a", 1, now).commitRows();
      assertThatThrownBy(() -> openDriver(store, "notes", createWindows(query, "2d")))
          .hasMessageContaining("other windows");
      assertThatThrownBy(() -> openDriver(store, "notes", createWindows(otherQuery, "1d")))
          .hasMessageContaining("other windows");
      now = now.plus(Duration.ofDays(2));
      driver.getConnection().readClaimedProgress();
    }
    try (SinkDriver driver = openDriver(store, "notes", createWindows(otherQuery, "2d"))) {
      driver.addRow(0, "a", 1, 7, now).commitRows();
      assertThat(store.readWindows("notes", "note", "a", now).get("2d"))
          .containsEntry("total", "7");
    }
  }

  @Test
  void deletesOnlyExpiredRowsOfPartitionsAndGoesOnAfterARefusal() throws Exception {
    postgres.executeSql(
        """
        CREATE TABLE parts (day date PRIMARY KEY, row_count bigint) PARTITION BY RANGE (day);
        CREATE TABLE old_part PARTITION OF parts FOR VALUES FROM (MINVALUE) TO ('2020-03-01');
        CREATE TABLE new_part PARTITION OF parts FOR VALUES FROM ('2020-03-01') TO (MAXVALUE);
        CREATE TABLE reports (day date REFERENCES parts)
        """);
    WindowStore store = startStore("postgres");
    try (SinkDriver driver = openDriver(store, "parts", expireAfter("3d"))) {
      addDays(driver, -2, -1, 0, 1);
      postgres.executeSql("INSERT INTO reports VALUES ('2020-02-29')");
      now = now.plus(Duration.ofDays(2));
      driver.getConnection().readClaimedProgress();
      addDays(driver, 2);
      assertThat(store.countGroups("parts")).isEqualTo(5);

      postgres.executeSql("DELETE FROM reports");
      driver.getConnection().readClaimedProgress();
      assertThat(List.of(store.countGroups("old_part"), store.countGroups("new_part")))
          .containsExactly(0L, 3L);
    }
  }

  @Test
  void letsSinkTasksCreateTheReadFunctionAtOnce() throws Exception {
    WindowStore store = startStore("postgres");
    ConnectorOptions query = createWindows("SELECT note, count(*) FROM log GROUP BY 1", "1d");
    Schema schema = QueryPlans.getOutputSchema(SCHEMA, query.toSpec());
    Sink sink = store.createSink("raced", query, schema);
    SinkId id = new SinkId(UUID.randomUUID());
    for (int generation = 1; generation <= 10; generation++) {
      List<Callable<Integer>> claims = new ArrayList<>();
      // The first generation creates the tables.
      for (int vnode = 0; vnode < (generation == 1 ? 1 : 6); vnode++) {
        SinkClaim claim =
            new SinkClaim(id, new Generation(generation), 0, new VnodeRange(vnode, vnode + 1));
        claims.add(
            () -> {
              try (SinkDriver driver = new SinkDriver(sink, schema, claim)) {
                return driver.claimVnodes().size();
              }
            });
      }
      try (ExecutorService executor = Executors.newCachedThreadPool()) {
        for (Future<Integer> claim : executor.invokeAll(claims)) {
          assertThat(claim.get()).isOne();
        }
      }
      postgres.executeSql("DROP FUNCTION raced_windows");
    }
  }

  /** The names of the columns are those of variables in the function and the view. */
  @ParameterizedTest
  @ValueSource(strings = {"postgres", "sqlite"})
  void readsSeveralGroupColumnsWithAwkwardNamesAndValues(String type) throws Exception {
    WindowStore.SqlStore store = (WindowStore.SqlStore) startStore(type);
    String query =
        "SELECT device AS name, size, count(*) AS horizon, max(note) AS e1, min(size) AS \"it's t\" FROM log GROUP BY 1, 2";
    String note = "\"],[\\u0000 \\\\ é\n";
    now = Instant.now().truncatedTo(ChronoUnit.SECONDS);
    ConnectorOptions options =
        createWindows(query, "1h").withOption("column_names.horizon", "resolution");
    try (SinkDriver driver = openDriver(store, "\"Odd Name\"", options);
        Connection connection = store.openConnection()) {
      driver
          .addRow(0, DEVICE, null, 1, note, 5, now)
          .addRow(0, DEVICE, 3, 1, "other", 3, now)
          .commitRows();
      String sql =
          type.equals("postgres")
              ? "SELECT * FROM \"Odd Name_windows\"('" + DEVICE + "', NULL)"
              : "SELECT * FROM \"Odd Name_windows\" WHERE name = '" + DEVICE + "' AND size IS NULL";

      assertThat(Statements.queryRows(connection, sql, row -> WindowStore.readColumns(row, 1)))
          .singleElement()
          .satisfies(
              columns ->
                  assertThat(columns)
                      .containsAllEntriesOf(Map.of("resolution", "1", "e1", note, "it's t", "5")));
    }
  }

  private WindowStore startStore(String type) throws IOException {
    if (type.equals("valkey")) {
      valkey = new ValkeyServer(type, directory);
      return new WindowStore.Valkey(valkey);
    }
    return type.equals("postgres")
        ? new WindowStore.Postgres(postgres, "postgres")
        : new WindowStore.Sqlite(directory.resolve("target.db"));
  }

  private ConnectorOptions expireAfter(String age) {
    return ConnectorOptions.create("", directory)
        .withQuery(QueryPlanner.planQuery(DAILY_QUERY, SCHEMA, false))
        .withOption("expire.column", "day")
        .withOption("expire.after", age);
  }

  private ConnectorOptions createWindows(String query, String size) {
    return ConnectorOptions.create("", directory)
        .withQuery(
            WindowPlanner.addWindows(
                QueryPlanner.planQuery(query, SCHEMA, false),
                SCHEMA,
                "day",
                WindowPlanner.planSizes(List.of(size))));
  }

  /** Opens a new sink, whose rows are the output of its query. */
  private SinkDriver openDriver(WindowStore store, String name, ConnectorOptions query)
      throws SinkException {
    Schema schema = QueryPlans.getOutputSchema(SCHEMA, query.toSpec());
    SinkDriver driver =
        new SinkDriver(
            store.createSink(name, query, schema),
            // A group column can be null, which a builder refuses in a key.
            new Schema(schema.columns(), List.of()),
            new SinkClaim(
                new SinkId(UUID.randomUUID()), new Generation(1), 0, new VnodeRange(0, 1)));
    driver.getConnection().setExpiryContext(clock);
    try {
      driver.claimVnodes();
      return driver;
    } catch (SinkException e) {
      driver.close();
      throw e;
    }
  }

  private static void addDays(SinkDriver driver, int... offsets) throws SinkException {
    Arrays.stream(offsets).forEach(offset -> driver.addRow(0, FIRST_DAY.plusDays(offset), 1));
    driver.commitRows();
  }
}
