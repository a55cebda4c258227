package io.epochlog.benchmarks.connectors;

import static com.google.common.base.Verify.verify;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

/** The same commits to an empty table through the SQLite sink and through JDBC batches. */
final class SqliteSinkTiming {
  private static final VnodeRange VNODES = new VnodeRange(0, 4096);

  private final Path file;
  private final List<List<List<Object>>> commits;

  private SqliteSinkTiming(Path file, List<List<List<Object>>> commits) {
    this.file = file;
    this.commits = commits;
  }

  static void printTimings() throws Exception {
    SplittableRandom random = new SplittableRandom();
    Path directory = Files.createTempDirectory("epochlog-timing");
    try {
      for (int commitRowCount : new int[] {100_000, 2000, 500}) {
        List<List<Object>> rows =
            IntStream.range(0, Math.max(2 * commitRowCount, 40_000))
                .mapToObj(row -> FileSourceTiming.drawRow(random, row))
                .toList();
        SqliteSinkTiming timing =
            new SqliteSinkTiming(
                directory.resolve("events.db"), Lists.partition(rows, commitRowCount));
        ConnectorTimings.compareCandidates(
            "append, %d commits of %d rows".formatted(timing.commits.size(), commitRowCount),
            ImmutableMap.of(
                "sink", () -> timing.runOnNewFile(timing::writeWithSink),
                "JDBC batch", () -> timing.runOnNewFile(timing::writeWithBatches)));
      }
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private Duration runOnNewFile(Callable<Duration> candidate) throws Exception {
    Files.deleteIfExists(file);
    try (Connection connection = openConnection()) {
      Statements.executeSql(
          connection,
          """
          CREATE TABLE events (card_id TEXT, amount INTEGER, event_id TEXT, occurred_at TEXT,
            fee TEXT, score REAL, approved INTEGER, note TEXT)
          """);
      Duration elapsed = candidate.call();
      String query = "SELECT count(*) FROM events";
      int rowCount = Statements.queryRows(connection, query, row -> row.getInt(1)).getFirst();
      verify(rowCount == commits.stream().mapToInt(List::size).sum(), "got %s rows", rowCount);
      return elapsed;
    }
  }

  private Duration writeWithSink() throws SinkException {
    ConnectorOptions options =
        ConnectorOptions.create("sqlite", Path.of("."))
            .withOption("path", file.toString())
            .withOption("table", "events");
    Sink sink =
        ConnectorRegistry.load()
            .getSinkFactory("sqlite")
            .createSink(options, FileSourceTiming.SCHEMA);
    SinkClaim claim = new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES);
    Stopwatch stopwatch = Stopwatch.createUnstarted();
    try (SinkDriver driver = new SinkDriver(sink, FileSourceTiming.SCHEMA, claim)) {
      driver.claimVnodes();
      for (List<List<Object>> rows : commits) {
        for (List<Object> row : rows) {
          driver.addRow(Math.floorMod(row.getFirst().hashCode(), VNODES.end()), row.toArray());
        }
        stopwatch.start();
        driver.commitRows();
        stopwatch.stop();
      }
    }
    return stopwatch.elapsed();
  }

  private Duration writeWithBatches() throws SQLException {
    try (Connection connection = openConnection();
        PreparedStatement insert =
            connection.prepareStatement("INSERT INTO events VALUES (?, ?, ?, ?, ?, ?, ?, ?)")) {
      connection.setAutoCommit(false);
      Stopwatch stopwatch = Stopwatch.createStarted();
      for (List<List<Object>> rows : commits) {
        for (List<Object> row : rows) {
          // The driver binds a UUID, an Instant and a BigDecimal as their text.
          Statements.bindParameters(insert, row.toArray());
          insert.addBatch();
        }
        insert.executeBatch();
        connection.commit();
      }
      return stopwatch.elapsed();
    }
  }

  private Connection openConnection() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:sqlite:" + file + "?journal_mode=WAL&synchronous=FULL");
  }
}
