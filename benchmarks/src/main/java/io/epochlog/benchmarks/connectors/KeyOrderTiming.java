package io.epochlog.benchmarks.connectors;

import static com.google.common.base.Verify.verify;

import com.google.common.base.Stopwatch;
import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import io.epochlog.benchmarks.connectors.ConnectorTimings.Payment;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.KeyOrderCheckingSink;
import io.epochlog.client.connector.KeyOrderRule;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkConnection;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.core.row.Operation;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;

/** The same upserts into an empty table, with and without the sink's check of key order. */
record KeyOrderTiming(ConnectorOptions options, Connection database) {
  private static final VnodeRange VNODES = new VnodeRange(0, 256);
  private static final int MIN_ROW_COUNT = 40_000;
  private static final KeyOrderRule RULE = new KeyOrderRule("job", "sink", List.of(), 0);

  private record Workload(int commitRowCount, int deletePercent, boolean hasPositionColumns) {
    boolean isDelete(Payment payment) {
      return payment.amount() % 100 < deletePercent;
    }
  }

  static void printTimings() throws Exception {
    try (PostgresServer server = PostgresServer.startNew("shared_buffers = 1GB");
        Connection database = server.openConnection()) {
      ConnectorOptions options =
          ConnectorOptions.create("postgres", Path.of("."))
              .withOption("url", server.getUrl())
              .withOption("user", PostgresServer.USER);
      new KeyOrderTiming(options, database).compareWorkloads();
    }
    Path directory = Files.createTempDirectory("epochlog-timing");
    String url = "jdbc:sqlite:" + directory.resolve("cards.db");
    try (Connection database = DriverManager.getConnection(url)) {
      ConnectorOptions options =
          ConnectorOptions.create("sqlite", directory).withOption("url", url);
      new KeyOrderTiming(options, database).compareWorkloads();
    } finally {
      MoreFiles.deleteRecursively(directory);
    }
  }

  private void compareWorkloads() throws Exception {
    SplittableRandom random = new SplittableRandom();
    for (Workload workload :
        List.of(
            new Workload(20_000, 0, true),
            new Workload(500, 0, true),
            new Workload(20_000, 5, true),
            new Workload(500, 5, true),
            new Workload(20_000, 0, false))) {
      List<Payment> rows =
          Stream.generate(() -> Payment.draw(random))
              .limit(Math.max(MIN_ROW_COUNT, 10L * workload.commitRowCount()))
              .toList();
      ConnectorTimings.compareCandidates(
          options.getType() + " " + workload,
          ImmutableMap.of(
              "checked", () -> writeRows(workload, rows, /* isChecked= */ true),
              "unchecked", () -> writeRows(workload, rows, /* isChecked= */ false)));
    }
  }

  private Duration writeRows(Workload workload, List<Payment> rows, boolean isChecked)
      throws SQLException, SinkException {
    UUID id = UUID.randomUUID();
    String table = "cards_" + Long.toHexString(id.getLeastSignificantBits());
    if (!workload.hasPositionColumns()) {
      Statements.executeSql(
          database,
          "CREATE TABLE %s (card_id text PRIMARY KEY, payments bigint, amount bigint, merchant text)"
              .formatted(table));
    }
    KeyOrderCheckingSink sink =
        (KeyOrderCheckingSink)
            ConnectorRegistry.load()
                .getSinkFactory(options.getType())
                .createSink(
                    options.withOption("table", table).withOption("mode", "upsert"),
                    ConnectorTimings.SCHEMA);
    SinkClaim claim = new SinkClaim(new SinkId(id), new Generation(1), 0, VNODES);
    SinkConnection connection =
        isChecked ? sink.createCheckingConnection(claim, () -> RULE) : sink.createConnection(claim);
    Stopwatch stopwatch = Stopwatch.createUnstarted();
    Map<String, Long> amounts = new HashMap<>();
    try (SinkDriver driver = new SinkDriver(connection, ConnectorTimings.SCHEMA, claim)) {
      driver.claimVnodes();
      for (List<Payment> commit : Lists.partition(rows, workload.commitRowCount())) {
        for (Payment row : commit) {
          Operation operation = workload.isDelete(row) ? Operation.DELETE : Operation.INSERT;
          int vnode = Math.floorMod(row.cardId().hashCode(), VNODES.end());
          driver.addChange(operation, vnode, row.cardId(), 1, row.amount(), row.merchant());
          amounts.put(row.cardId(), workload.isDelete(row) ? 0 : row.amount());
        }
        stopwatch.start();
        driver.commitRows();
        stopwatch.stop();
      }
    }
    String query = "SELECT sum(amount) FROM " + table;
    long sum = Statements.queryRows(database, query, row -> row.getLong(1)).getFirst();
    verify(sum == amounts.values().stream().mapToLong(Long::longValue).sum(), "got sum %s", sum);
    Statements.executeSql(database, "DROP TABLE " + table);
    return stopwatch.elapsed();
  }
}
