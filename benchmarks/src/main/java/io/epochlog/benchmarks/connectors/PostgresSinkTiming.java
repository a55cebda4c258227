package io.epochlog.benchmarks.connectors;

import static com.google.common.base.Verify.verify;
import static io.epochlog.benchmarks.connectors.ConnectorTimings.SCHEMA;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import io.epochlog.benchmarks.connectors.ConnectorTimings.Payment;
import io.epochlog.client.connector.ConnectorOptions;
import io.epochlog.client.connector.ConnectorRegistry;
import io.epochlog.client.connector.Sink;
import io.epochlog.client.connector.SinkClaim;
import io.epochlog.client.connector.SinkException;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.id.Generation;
import io.epochlog.core.id.SinkId;
import io.epochlog.core.id.VnodeRange;
import io.epochlog.testing.PostgresServer;
import io.epochlog.testing.SinkDriver;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyManager;

/**
 * One connection that applies the same commits to an empty table: the PostgreSQL sink, batched JDBC
 * statements, and {@code COPY} of encoded rows, in a keyed mode to a temporary table followed by
 * one merge.
 */
final class PostgresSinkTiming {
  /** One connection's share with the defaults of 4,096 vnodes and 16 connections. */
  private static final VnodeRange VNODES = new VnodeRange(0, 256);

  private final PostgresServer server;
  private final String mode;
  private final boolean increment;
  private final List<List<Payment>> commits;
  private final String conflictClause;
  private @Nullable String expectedChecksum;

  private PostgresSinkTiming(PostgresServer server, String mode, List<List<Payment>> commits) {
    this.server = server;
    this.mode = mode;
    increment = mode.equals("increment");
    this.commits = commits;
    conflictClause =
        mode.equals("append")
            ? ""
            : " ON CONFLICT (card_id) DO UPDATE SET merchant = excluded.merchant, "
                + (increment
                    ? "payments = totals.payments + excluded.payments, amount = totals.amount + excluded.amount"
                    : "payments = excluded.payments, amount = excluded.amount");
  }

  static void printTimings(String... modes) throws Exception {
    SplittableRandom random = new SplittableRandom();
    try (PostgresServer server = PostgresServer.startNew("max_wal_size = 4GB")) {
      for (String mode : modes) {
        for (int commitRowCount : new int[] {100_000, 2000, 500}) {
          List<Payment> payments =
              Stream.generate(() -> Payment.draw(random))
                  .limit(Math.max(2 * commitRowCount, 100_000))
                  .toList();
          PostgresSinkTiming timing =
              new PostgresSinkTiming(server, mode, Lists.partition(payments, commitRowCount));
          Map<String, Callable<Duration>> candidates = new LinkedHashMap<>();
          candidates.put("sink", () -> timing.runOnNewTable(timing::writeWithSink));
          candidates.put("COPY", () -> timing.runOnNewTable(timing::writeWithCopy));
          // In larger commits, JDBC batches take several times as long as COPY.
          if (commitRowCount == 500) {
            candidates.put("JDBC batch", () -> timing.runOnNewTable(timing::writeWithBatches));
          }
          ConnectorTimings.compareCandidates(
              "%s, %d commits of %d rows".formatted(mode, timing.commits.size(), commitRowCount),
              candidates);
        }
      }
    }
  }

  private Duration runOnNewTable(Callable<Duration> candidate) throws Exception {
    server.executeSql(
        """
        DROP TABLE IF EXISTS totals, epochlog_progress;
        CREATE TABLE totals (card_id text %s, payments bigint, amount bigint, merchant text)
        """
            .formatted(mode.equals("append") ? "" : "PRIMARY KEY"));
    Duration elapsed = candidate.call();
    try (Connection connection = server.openConnection()) {
      String query = "SELECT sum(hashtext(totals::text)) FROM totals";
      String checksum = Statements.queryRows(connection, query, row -> row.getString(1)).getFirst();
      verify(expectedChecksum == null || expectedChecksum.equals(checksum), "the tables differ");
      expectedChecksum = checksum;
    }
    return elapsed;
  }

  private Duration writeWithSink() throws SinkException {
    ConnectorOptions options =
        ConnectorOptions.create("postgres", Path.of("."))
            .withOption("url", server.getUrl())
            .withOption("user", PostgresServer.USER)
            .withOption("table", "totals")
            .withOption("mode", mode);
    Sink sink = ConnectorRegistry.load().getSinkFactory("postgres").createSink(options, SCHEMA);
    SinkClaim claim = new SinkClaim(new SinkId(UUID.randomUUID()), new Generation(1), 0, VNODES);
    Stopwatch stopwatch = Stopwatch.createUnstarted();
    try (SinkDriver driver = new SinkDriver(sink, SCHEMA, claim)) {
      driver.claimVnodes();
      for (List<Payment> payments : commits) {
        for (Payment payment : payments) {
          int vnode = Math.floorMod(payment.cardId().hashCode(), VNODES.end());
          driver.addRow(vnode, payment.cardId(), 1, payment.amount(), payment.merchant());
        }
        stopwatch.start();
        driver.commitRows();
        stopwatch.stop();
      }
    }
    return stopwatch.elapsed();
  }

  private Duration writeWithBatches() throws SQLException {
    try (Connection connection = server.openConnection();
        PreparedStatement insert =
            connection.prepareStatement(
                "INSERT INTO totals VALUES (?, 1, ?, ?)" + conflictClause)) {
      connection.setAutoCommit(false);
      Stopwatch stopwatch = Stopwatch.createStarted();
      for (List<Payment> payments : commits) {
        for (Payment payment : payments) {
          insert.setString(1, payment.cardId());
          insert.setLong(2, payment.amount());
          insert.setString(3, payment.merchant());
          insert.addBatch();
        }
        insert.executeBatch();
        connection.commit();
      }
      return stopwatch.elapsed();
    }
  }

  private Duration writeWithCopy() throws SQLException, IOException {
    String changes =
        increment
            ? "SELECT card_id, sum(payments), sum(amount), (array_agg(merchant ORDER BY n DESC))[1] FROM staging GROUP BY card_id"
            : "SELECT DISTINCT ON (card_id) card_id, payments, amount, merchant FROM staging ORDER BY card_id, n DESC";
    List<byte[]> encodedCommits = commits.stream().map(this::encodeRows).toList();
    try (Connection connection = server.openConnection()) {
      Statements.executeSql(
          connection,
          "SET work_mem = '32MB'; SET jit = off; CREATE TEMP TABLE staging (LIKE totals, n int)");
      connection.setAutoCommit(false);
      Stopwatch stopwatch = Stopwatch.createStarted();
      for (byte[] encoded : encodedCommits) {
        CopyManager copyManager = connection.unwrap(PGConnection.class).getCopyAPI();
        if (mode.equals("append")) {
          copyManager.copyIn("COPY totals FROM STDIN", new ByteArrayInputStream(encoded));
        } else {
          copyManager.copyIn("COPY staging FROM STDIN", new ByteArrayInputStream(encoded));
          Statements.executeSql(
              connection, "INSERT INTO totals " + changes + conflictClause + "; TRUNCATE staging");
        }
        connection.commit();
      }
      return stopwatch.elapsed();
    }
  }

  private byte[] encodeRows(List<Payment> payments) {
    StringBuilder text = new StringBuilder();
    for (int index = 0; index < payments.size(); index++) {
      Payment payment = payments.get(index);
      text.append(
          "%s\t1\t%d\t%s%s\n"
              .formatted(
                  payment.cardId(),
                  payment.amount(),
                  payment.merchant(),
                  mode.equals("append") ? "" : "\t" + index));
    }
    return text.toString().getBytes(UTF_8);
  }
}
