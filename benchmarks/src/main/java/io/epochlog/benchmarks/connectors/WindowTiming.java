package io.epochlog.benchmarks.connectors;

import static com.google.common.base.Verify.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Splitter;
import com.google.common.collect.ContiguousSet;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.epochlog.client.connector.ChangeBatch;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.ExpiryContext;
import io.epochlog.client.connector.ProgressUpdate;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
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
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import io.epochlog.jobs.query.QueryPlanner;
import io.epochlog.jobs.query.WindowPlanner;
import io.epochlog.rpc.proto.QueryPlan;
import io.epochlog.rpc.proto.QueryWindow;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.ValkeyServer;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import redis.clients.jedis.Jedis;

/**
 * The target's CPU time for a query with four windows and without any. Each sink has a server of
 * its own, and they get the same combined changes in turns. The coordinator's clock is simulated,
 * so that the run can begin after weeks of rows.
 */
final class WindowTiming implements ExpiryContext {
  private static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("card_id", ColumnType.STRING),
              new Column("paid_at", ColumnType.TIMESTAMP),
              new Column("amount", ColumnType.INT64),
              new Column("country", ColumnType.STRING)),
          List.of("card_id"));
  private static final String NARROW = "count(*) AS payment_count, sum(amount) AS total";
  private static final String WIDE =
      NARROW
          + ", avg(amount) AS mean, stddev_samp(amount) AS deviation, max(amount) AS largest,"
          + " last(country ORDER BY paid_at) AS last_country";

  /** What one of four connections commits at 50,000 rows/s and an interval of 100 ms. */
  private static final int COMMIT_ROW_COUNT = 1250;

  private static final int ROUND_COUNT = 3;
  private static final int COMMITS_PER_ROUND = 160;
  private static final int COMMITS_PER_TURN = 20;

  /**
   * @param hasFullHistory whether every card starts with a row in each bucket of the three larger
   *     windows
   * @param warmUpCommitCount enough to reach the steady size
   */
  private record Workload(
      String name,
      int cardCount,
      double zipfExponent,
      Duration commitSpan,
      boolean hasFullHistory,
      int warmUpCommitCount) {}

  private record Event(String cardId, Instant time, long amount) {}

  private final SplittableRandom random = new SplittableRandom();
  private final Workload workload;
  private final double[] cumulativeWeights;
  private Instant now = Instant.now().minus(Duration.ofDays(200));

  private WindowTiming(Workload workload) {
    this.workload = workload;
    cumulativeWeights = new double[workload.cardCount];
    Arrays.setAll(cumulativeWeights, card -> Math.pow(card + 1, -workload.zipfExponent));
    Arrays.parallelPrefix(cumulativeWeights, Double::sum);
  }

  static void printTimings(String store) throws Exception {
    Duration interval = Duration.ofMillis(100);
    for (Workload workload :
        List.of(
            new Workload("new table", 500_000, 0.8, interval, false, 160),
            new Workload("all buckets in use", 50_000, 0.8, interval, true, 160),
            new Workload(
                "two rows a card and day", 10_000, 0, Duration.ofMinutes(90), false, 640))) {
      for (String aggregates : List.of(NARROW, WIDE)) {
        String title =
            "%s, %s, %d aggregates"
                .formatted(store, workload.name, aggregates.equals(WIDE) ? 6 : 2);
        if (title.matches(".*(" + System.getenv().getOrDefault("WORKLOAD", "") + ").*")) {
          System.out.println(title);
          new WindowTiming(workload).compareSinks(store, aggregates);
        }
      }
    }
  }

  @Override
  public Instant getCoordinatorTime() {
    return now;
  }

  @Override
  public Instant getCommittedTime() {
    return now;
  }

  @Override
  public void recordUntimelyRows(long expiredRowCount, long futureRowCount) {
    verify(expiredRowCount + futureRowCount == 0, "a row was dropped");
  }

  private void compareSinks(String store, String aggregates) throws Exception {
    QueryPlan plan =
        QueryPlanner.planQuery(
            "SELECT card_id, " + aggregates + " FROM log GROUP BY 1", SCHEMA, false);
    List<QueryWindow> windows = WindowPlanner.planSizes(List.of("5m", "1h", "24h", "30d"));
    try (TimedSink plain = new TimedSink(store, plan, this);
        TimedSink windowed =
            new TimedSink(
                store, WindowPlanner.addWindows(plan, SCHEMA, "paid_at", windows), this)) {
      List<TimedSink> sinks = List.of(plain, windowed);
      if (workload.hasFullHistory) {
        writeHistory(sinks);
      }
      writeCommits(sinks, workload.warmUpCommitCount);
      for (int round = 0; round < ROUND_COUNT; round++) {
        for (TimedSink sink : sinks) {
          sink.startRound();
        }
        writeCommits(sinks, COMMITS_PER_ROUND);
        TimedSink.Cost base = plain.measureCost();
        TimedSink.Cost cost = windowed.measureCost();
        System.out.printf(
            "  ns a change: target %,d against %,d (%.2fx), worker %,d against %,d; MB: %.1f against %.1f%n",
            cost.targetNanos(),
            base.targetNanos(),
            (double) cost.targetNanos() / base.targetNanos(),
            cost.workerNanos(),
            base.workerNanos(),
            cost.storedBytes() / 1e6,
            base.storedBytes() / 1e6);
      }
    }
  }

  private void writeHistory(List<TimedSink> sinks) throws SinkException {
    List<Duration> ages = new ArrayList<>();
    IntStream.range(1, 12).forEach(index -> ages.add(Duration.ofMinutes(5L * index)));
    IntStream.range(1, 24).forEach(index -> ages.add(Duration.ofHours(index)));
    IntStream.range(1, 30).forEach(index -> ages.add(Duration.ofDays(index)));
    for (List<Integer> cards :
        Iterables.partition(ContiguousSet.closedOpen(0, workload.cardCount), 256)) {
      List<Event> events = new ArrayList<>();
      for (int card : cards) {
        ages.forEach(age -> events.add(createEvent(card, now.minus(age))));
      }
      sinks
          .getFirst()
          .commitChanges(createRows(cards.stream().map(card -> createEvent(card, now)).toList()));
      sinks.getLast().commitChanges(createRows(events));
    }
  }

  /** Each commit has distinct cards, as after combining. One row in 50 is up to an hour late. */
  private void writeCommits(List<TimedSink> sinks, int commitCount) throws SinkException {
    for (int turn = 0; turn < commitCount / COMMITS_PER_TURN; turn++) {
      Instant start = now;
      List<RowBatch> commits = new ArrayList<>();
      for (int commit = 1; commit <= COMMITS_PER_TURN; commit++) {
        Instant time = start.plus(workload.commitSpan.multipliedBy(commit));
        commits.add(
            createRows(
                IntStream.generate(this::drawCard)
                    .limit(COMMIT_ROW_COUNT)
                    .distinct()
                    .mapToObj(
                        card ->
                            createEvent(
                                card,
                                time.minusSeconds(
                                    random.nextInt(50) == 0 ? random.nextInt(3600) : 0)))
                    .toList()));
      }
      for (TimedSink sink : sinks) {
        now = start;
        for (RowBatch rows : commits) {
          now = now.plus(workload.commitSpan);
          sink.commitChanges(rows);
        }
      }
    }
  }

  private int drawCard() {
    double weight = random.nextDouble(cumulativeWeights[workload.cardCount - 1]);
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return index < 0 ? -index - 1 : index;
  }

  private Event createEvent(int card, Instant time) {
    return new Event(
        "card-" + card * 7919L % workload.cardCount, time, random.nextLong(1, 100_000));
  }

  private static RowBatch createRows(List<Event> events) {
    RowBatch rows = new RowBatch(SCHEMA);
    rows.setEpoch(new Epoch(1));
    for (Event event : events) {
      rows.beginRow()
          .setString(0, event.cardId)
          .setTimestamp(1, event.time.truncatedTo(ChronoUnit.MICROS))
          .setLong(2, event.amount)
          .setString(3, "C" + event.amount % 60)
          .endRow(Operation.INSERT, 0);
    }
    return rows;
  }

  /** One connection to a server of its own. SQLite's time is that of the calling thread. */
  private static final class TimedSink implements AutoCloseable {
    record Cost(long targetNanos, long workerNanos, long storedBytes) {}

    private final Path directory = Files.createTempDirectory("epochlog-windows-");
    private final SinkQuery query;
    private final SinkConnection connection;
    private @Nullable PostgresServer postgres;
    private @Nullable ValkeyServer valkey;
    private long sequence;
    private long changeCount;
    private long workerNanos;
    private long startNanos;

    TimedSink(String store, QueryPlan plan, ExpiryContext clock) throws IOException, SinkException {
      ConnectorOptions options =
          ConnectorOptions.create(store, directory)
              .withQuery(plan)
              .withOption("table", "cards")
              .withOption("key_prefix", "card:")
              .withOption("url", "jdbc:sqlite:cards.db");
      if (store.equals("postgres")) {
        postgres =
            PostgresServer.startNew(
                "shared_buffers = 1GB", "max_wal_size = 2GB", "autovacuum_naptime = 5s");
        options =
            options.withOption("url", postgres.getUrl()).withOption("user", PostgresServer.USER);
      } else if (store.equals("valkey")) {
        valkey = new ValkeyServer("valkey", directory);
        options = options.withOption("url", valkey.getUrl());
      }
      query = new SinkQuery(SCHEMA, options.toSpec());
      connection =
          ConnectorRegistry.load()
              .getSinkFactory(store)
              .createSink(options, query.getOutputSchema())
              .createConnection(
                  new SinkClaim(
                      new SinkId(UUID.randomUUID()), new Generation(1), 0, new VnodeRange(0, 1)));
      connection.setMemoryLimit(16 << 20);
      connection.setExpiryContext(clock);
      connection.claimVnodes(List.of(new VnodeProgress(0, new Epoch(0), 0)));
    }

    void commitChanges(RowBatch rows) throws SinkException {
      ChangeBatch changes = new ChangeBatch(query.getOutputSchema());
      query
          .createEvaluator()
          .evaluateRows(
              selectColumns(rows), (output, _, _) -> changes.getRows().appendRows(output));
      sequence++;
      for (int row = 0; row < rows.getRowCount(); row++) {
        changes.setEpoch(row, sequence);
      }
      workerNanos -= ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      verify(connection.writeChanges(changes), "the target has refused a change");
      connection.commitRows(
          List.of(
              new ProgressUpdate(
                  sequence - 1, new VnodeProgress(0, new Epoch(sequence), sequence))));
      workerNanos += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      changeCount += rows.getRowCount();
    }

    void startRound() throws IOException, SQLException {
      changeCount = 0;
      workerNanos = 0;
      startNanos = readTargetNanos();
    }

    Cost measureCost() throws IOException, SQLException {
      return new Cost(
          (readTargetNanos() - startNanos) / changeCount,
          workerNanos / changeCount,
          readStoredBytes());
    }

    @Override
    public void close() throws IOException {
      connection.close();
      Optional.ofNullable(postgres).ifPresent(PostgresServer::close);
      Optional.ofNullable(valkey).ifPresent(ValkeyServer::close);
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    private RowBatch selectColumns(RowBatch rows) {
      RowBatch selected = new RowBatch(query.getInputColumns().getSchema());
      selected.setEpoch(rows.getEpoch());
      selected.reserveRows(rows.getRowCount());
      for (int index = 0; index < selected.getSchema().getColumnCount(); index++) {
        int source = SCHEMA.findColumnIndex(selected.getSchema().getColumn(index).name());
        selected.getColumn(index).copyRows(rows.getColumn(source), 0, 0, rows.getRowCount());
      }
      Arrays.fill(selected.getOperationCodes(), Operation.INSERT.getCode());
      selected.commitRows(rows.getRowCount());
      return selected;
    }

    /** It includes the server's background processes, also those that have ended. */
    private long readTargetNanos() throws IOException, SQLException {
      if (postgres == null && valkey == null) {
        return workerNanos;
      }
      long pid =
          valkey != null
              ? readValkeyInfo(valkey, "process_id")
              : queryPostgres(
                  "SELECT split_part(pg_read_file('postmaster.pid'), E'\\n', 1)::bigint");
      ProcessHandle server = ProcessHandle.of(pid).orElseThrow();
      List<String> fields =
          Splitter.on(' ').splitToList(Files.readString(Path.of("/proc/" + pid + "/stat")));
      long tickCount = fields.subList(13, 17).stream().mapToLong(Long::parseLong).sum();
      return Duration.ofMillis(10 * tickCount).toNanos()
          + server
              .descendants()
              .mapToLong(child -> child.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
              .sum();
    }

    private long readStoredBytes() throws IOException, SQLException {
      if (valkey != null) {
        return readValkeyInfo(valkey, "used_memory");
      }
      return postgres == null
          ? Files.size(directory.resolve("cards.db"))
          : queryPostgres("SELECT pg_total_relation_size('cards')");
    }

    private long queryPostgres(String sql) throws SQLException {
      try (Connection session = requireNonNull(postgres).openConnection()) {
        return Statements.queryRows(session, sql, row -> row.getLong(1)).getFirst();
      }
    }

    private static long readValkeyInfo(ValkeyServer server, String name) {
      try (Jedis client = server.openClient()) {
        return Long.parseLong(client.info().replaceFirst("(?s).*\n" + name + ":(\\d+).*", "$1"));
      }
    }
  }
}
