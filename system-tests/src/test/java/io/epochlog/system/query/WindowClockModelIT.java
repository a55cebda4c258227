package io.epochlog.system.query;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ExpiryContext;
import io.epochlog.client.connector.GroupReading.StoredGroup;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.client.connector.VnodeProgress;
import io.epochlog.client.query.SinkQuery;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Epoch;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBatch;
import io.epochlog.core.row.RowBuilder;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.query.QueryPlanner;
import io.epochlog.jobs.query.WindowPlanner;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.system.query.QueryOracle.LogRow;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Drives windowed and expiring sinks through months of a coordinator's clock, and compares them
 * with PostgreSQL's results on the raw rows. The targets have the real clock, which is therefore
 * months ahead until the end, when the coordinator's jumps years ahead of it.
 */
class WindowClockModelIT {
  private static final Duration START_AGE = Duration.ofDays(120);
  private static final Duration EXPIRY_AGE = Duration.ofDays(2);
  private static final String HOURLY_QUERY =
      "SELECT card, date_trunc('hour', paid_at) AS paid_hour, count(*) AS row_count, sum(price) AS total FROM log GROUP BY 1, 2";
  private static final int TIME_INDEX = EventColumn.SCHEMA.findColumnIndex("paid_at");
  private static final int VNODE_COUNT = 4;

  @AutoClose private static PostgresServer postgres;

  private final Random random = new Random();
  private final List<ModelSink> sinks = new ArrayList<>();
  private final List<AutoCloseable> servers = new ArrayList<>();

  @TempDir Path directory;
  private Instant now = Instant.now().minus(START_AGE);

  /** The error of the coordinator's clock. */
  private Duration clockOffset = Duration.ZERO;

  private final RandomEventLog log =
      new RandomEventLog(random, () -> WindowOracle.createRow(random, now));

  @BeforeAll
  static void startServer() throws IOException {
    postgres = PostgresServer.startNew("fsync = off");
  }

  @AfterEach
  void closeSinks() throws Exception {
    sinks.forEach(sink -> sink.driver.close());
    for (AutoCloseable server : servers) {
      server.close();
    }
  }

  @ParameterizedTest
  @CsvSource({
    "postgres, 1, false",
    "postgres, 2, true",
    "sqlite, 3, false",
    "sqlite, 4, true",
    "valkey, 5, false",
    "redis, 6, true"
  })
  void keepsEveryWindowExact(String product, long seed, boolean retracts) throws Exception {
    random.setSeed(seed + Long.getLong("seedOffset", 0));
    WindowStore store = startStore(product);
    for (String group : List.of("card", "status")) {
      sinks.add(
          new ModelSink(store, group + "_" + seed, new WindowOracle(group, retracts), retracts));
    }
    sinks.add(new ModelSink(store, "hourly_" + seed, null, retracts));

    for (int step = 0; step < Integer.getInteger("stepCount", 6); step++) {
      writeEpoch(retracts);
      clockOffset = random.nextInt(4) == 0 ? Duration.ofDays(-400) : Duration.ZERO;
      writeEpoch(retracts);
      clockOffset = Duration.ZERO;
      // From seconds to days.
      advanceClock(now.plusSeconds((long) Math.pow(500_000, random.nextDouble())));
      if (step % 3 == 2) {
        checkSinks();
      }
    }
    advanceClock(now.plus(Duration.ofDays(32)));
    checkSinks();
    for (ModelSink sink : sinks) {
      assertThat(sink.expiredRowCount).isEqualTo(sink.expectedExpiredRowCount).isPositive();
      assertThat(sink.futureRowCount).isEqualTo(sink.expectedFutureRowCount).isPositive();
      if (sink.windows != null && !retracts) {
        assertThat(store.countGroups(sink.name)).isZero();
      }
    }

    // The hours of the expiring sink then end at the same time for both clocks.
    advanceClock(Instant.now().truncatedTo(ChronoUnit.HOURS));
    writeEpoch(retracts);
    clockOffset = Duration.ofDays(900);
    for (ModelSink sink : sinks) {
      sink.sweepTarget();
    }
    now = Instant.now();
    checkSinks();
  }

  private WindowStore startStore(String product) throws IOException {
    return switch (product) {
      case "postgres" -> new WindowStore.Postgres(postgres, "postgres");
      case "sqlite" -> new WindowStore.Sqlite(directory.resolve("windows.db"));
      default -> {
        ValkeyServer server = new ValkeyServer(product, directory.resolve(product));
        servers.add(server);
        yield new WindowStore.Valkey(server);
      }
    };
  }

  private void advanceClock(Instant time) throws SinkException {
    now = time;
    for (ModelSink sink : sinks) {
      sink.sweepTarget();
    }
  }

  private void writeEpoch(boolean retracts) throws SinkException {
    List<LogRow> rows = log.addEpoch(retracts);
    for (ModelSink sink : sinks) {
      if (random.nextInt(4) == 0) {
        sink.writeRows(rows);
        sink.reconnect();
      }
      sink.writeRows(rows);
      sink.commitRows(rows);
    }
  }

  private void checkSinks() throws Exception {
    try (QueryOracle oracle = new QueryOracle(postgres, log.getRows())) {
      for (ModelSink sink : sinks) {
        if (sink.windows == null) {
          checkHours(sink, oracle);
        } else {
          checkWindows(sink, sink.windows, oracle);
        }
      }
    }
  }

  private void checkWindows(ModelSink sink, WindowOracle windows, QueryOracle oracle)
      throws Exception {
    // An expired bucket may stay for a quarter of the largest window.
    long oldestStart = now.minus(Duration.ofDays(31).plusHours(180)).getEpochSecond() - 10;
    sink.sweepUntil(
        () ->
            Pattern.compile(",\\[(\\d+)")
                .matcher(sink.store.readBuckets(sink.name))
                .results()
                .allMatch(bucket -> Long.parseLong(bucket.group(1)) >= oldestStart));
    Instant time = now.plusSeconds(random.nextInt(3) == 0 ? random.nextInt(400) : 0);
    for (Map.Entry<String, Map<String, Map<String, @Nullable String>>> group :
        windows.computeWindows(oracle, time).rowMap().entrySet()) {
      String key = group.getKey().equals("\\N") ? null : group.getKey();
      String description = "group %s of %s at %s".formatted(key, sink.name, time);
      StoredGroup stored = sink.readGroup(Optional.of(time), Collections.singletonList(key));
      windows.assertWindows(description, group.getValue(), convertWindows(stored), true);
      boolean isSqlite = sink.store instanceof WindowStore.Sqlite;
      Map<String, Map<String, @Nullable String>> read =
          sink.store.readWindows(sink.name, windows.groupColumn(), key, time);
      if (isSqlite && !stored.isStored()) {
        assertThat(read).isEmpty();
      } else {
        windows.assertWindows("the reader of " + description, group.getValue(), read, !isSqlite);
      }
    }
  }

  private void checkHours(ModelSink sink, QueryOracle oracle) throws Exception {
    String sql =
        """
        SELECT card, date_trunc('hour', paid_at), count(*) FILTER (WHERE is_live),
          coalesce(sum(price) FILTER (WHERE is_live), CASE WHEN NOT bool_or(is_live) THEN 0 END)
        FROM added_rows WHERE paid_at IS NULL OR (paid_at >= '%s' AND (%s OR paid_at < now() + '100 days'))
        GROUP BY 1, 2
        """
            .formatted(now.minus(EXPIRY_AGE).truncatedTo(ChronoUnit.HOURS), sink.retracts);
    List<Map<String, @Nullable String>> groups =
        Statements.queryRows(oracle.getConnection(), sql, row -> WindowStore.readColumns(row, 1));
    sink.sweepUntil(() -> sink.store.countGroups(sink.name) == groups.size());
    Collections.shuffle(groups, random);
    for (Map<String, @Nullable String> group : Iterables.limit(groups, 10)) {
      Map<String, @Nullable Object> values =
          sink.readGroup(
                  Optional.empty(), Arrays.asList(group.get("card"), group.get("date_trunc")))
              .values();
      WindowOracle.assertValue(
          "the count of " + group,
          group.get("count"),
          Objects.toString(values.get("row_count")),
          0);
      WindowOracle.assertValue(
          "the sum of " + group,
          group.get("coalesce"),
          Objects.toString(values.get("total"), null),
          0);
    }
  }

  private static Map<String, Map<String, @Nullable String>> convertWindows(StoredGroup group) {
    return Maps.transformValues(
        group.windows(),
        window -> {
          Map<String, @Nullable String> columns = new HashMap<>();
          window
              .values()
              .forEach((name, value) -> columns.put(name, Objects.toString(value, null)));
          columns.put("window_start", window.start().toString());
          columns.put("window_end", window.end().toString());
          return columns;
        });
  }

  /** A sink with windows, or else one whose hours expire, and its only sink task. */
  private final class ModelSink implements ExpiryContext {
    final WindowStore store;
    final String name;
    final @Nullable WindowOracle windows;
    final boolean retracts;
    final SinkQuery query;
    final Sink sink;
    final SinkId id = new SinkId(UUID.randomUUID());
    SinkDriver driver;
    long generation;
    long epoch = 1;
    long expiredRowCount;
    long futureRowCount;
    long expectedExpiredRowCount;
    long expectedFutureRowCount;

    ModelSink(WindowStore store, String name, @Nullable WindowOracle windows, boolean retracts)
        throws SinkException {
      this.store = store;
      this.name = name;
      this.windows = windows;
      this.retracts = retracts;
      ConnectorOptions options = ConnectorOptions.create(store.getType(), directory);
      QueryPlan plan =
          QueryPlanner.planQuery(
              windows == null ? HOURLY_QUERY : windows.buildQuery(), EventColumn.SCHEMA, retracts);
      options =
          windows == null
              ? options
                  .withQuery(plan)
                  .withOption("expire.column", "paid_hour")
                  .withOption("expire.after", EXPIRY_AGE.toDays() + "d")
              : options.withQuery(
                  WindowPlanner.addWindows(
                      plan,
                      EventColumn.SCHEMA,
                      "paid_at",
                      WindowPlanner.planSizes(List.copyOf(WindowOracle.SIZES.keySet()))));
      query = new SinkQuery(EventColumn.SCHEMA, options.toSpec());
      sink = store.createSink(name, options, query.getOutputSchema());
      driver = openDriver();
    }

    void reconnect() throws SinkException {
      driver.close();
      driver = openDriver();
    }

    /** An epoch without retractions may go as changes, in which groups then repeat. */
    void writeRows(List<LogRow> rows) throws SinkException {
      Schema schema = query.getInputColumns().getSchema();
      RowBatch input = new RowBatch(schema);
      input.setEpoch(new Epoch(epoch));
      for (LogRow row : rows) {
        EventColumn.setValues(input.beginRow(), schema, row.values()).endRow(row.operation(), 0);
      }
      boolean isCombined = !retracts && random.nextBoolean();
      ChangeBatch changes = new ChangeBatch(query.getOutputSchema());
      query
          .createEvaluator()
          .evaluateRows(input, (output, _, _) -> changes.getRows().appendRows(output));
      RowBatch output = changes.getRows();
      for (int row = 0; row < output.getRowCount(); row++) {
        changes.setEpoch(row, epoch);
      }
      if (isCombined) {
        assertThat(driver.getConnection().writeChanges(changes)).isTrue();
      } else {
        output.setEpoch(input.getEpoch());
        driver.getConnection().writeRows(output);
      }
    }

    void commitRows(List<LogRow> rows) throws SinkException {
      driver
          .getConnection()
          .commitRows(
              List.of(
                  new ProgressUpdate(epoch - 1, new VnodeProgress(0, new Epoch(epoch), epoch))));
      epoch++;
      Instant oldestTime =
          windows == null
              ? now.minus(EXPIRY_AGE).truncatedTo(ChronoUnit.HOURS)
              : now.minus(Duration.ofDays(30)).minusSeconds(5).truncatedTo(ChronoUnit.DAYS);
      for (LogRow row : rows) {
        Optional<Instant> time =
            Optional.ofNullable(row.values().get(TIME_INDEX)).map(Instant::parse);
        expectedExpiredRowCount += time.map(oldestTime::isAfter).orElse(windows != null) ? 1 : 0;
        expectedFutureRowCount +=
            time.filter(Instant.now().plus(Duration.ofDays(100))::isBefore).isPresent() ? 1 : 0;
      }
    }

    void sweepTarget() throws SinkException {
      assertThat(driver.getConnection().readClaimedProgress()).hasSize(VNODE_COUNT);
    }

    /** One sweep has a time limit. */
    void sweepUntil(Callable<Boolean> isDone) throws Exception {
      for (int sweepCount = 0; !isDone.call(); sweepCount++) {
        assertThat(sweepCount).as("the sweeps of %s at %s", name, now).isLessThan(100);
        sweepTarget();
      }
    }

    StoredGroup readGroup(Optional<Instant> time, List<@Nullable String> key) throws SinkException {
      Schema output = query.getOutputSchema();
      RowBatch keyRow =
          new RowBatch(new Schema(output.columns().subList(0, key.size()), List.of()));
      RowBuilder row = keyRow.beginRow();
      Optional.ofNullable(key.getFirst()).ifPresent(text -> row.setString(0, text));
      if (key.size() > 1 && key.get(1) != null) {
        row.setTimestamp(1, Instant.parse(key.get(1)));
      }
      row.endRow(Operation.INSERT, 0);
      return sink.readGroup(0, keyRow, time);
    }

    @Override
    public Instant getCoordinatorTime() {
      return now.plus(clockOffset);
    }

    @Override
    public Instant getCommittedTime() {
      return getCoordinatorTime();
    }

    @Override
    public void recordUntimelyRows(long expiredCount, long futureCount) {
      expiredRowCount += expiredCount;
      futureRowCount += futureCount;
    }

    private SinkDriver openDriver() throws SinkException {
      SinkClaim claim =
          new SinkClaim(id, new Generation(++generation), 0, new VnodeRange(0, VNODE_COUNT));
      SinkDriver opened = new SinkDriver(sink, query.getOutputSchema(), claim);
      opened.getConnection().setExpiryContext(this);
      opened.claimVnodes();
      return opened;
    }
  }
}
