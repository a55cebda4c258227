package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.testing.ExpectedFailure;
import io.epochlog.testing.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A sink that is replaced, updated or dropped loses no row that its target could still lack. */
class SinkSuccessionIT extends WarehouseFixture {
  @Test
  void restoresTheRowsOfAReplacedSinkAfterAFailover() throws Exception {
    submitJob(formatJob(SLOW_SOURCE, formatWarehouse()) + "retention: 1h\n");
    waitForCommit();
    Path standby = postgres.createBackup();
    waitForCommit();
    pauseAndDrain();
    String successor = formatSink("warehouse", url, "table: events, progress_table: other");
    cluster.runCommand(
        "sink", "add", "events", writeFile("sink.yaml", successor), "--replace", "warehouse");
    cluster.runCommand("job", "resume", "events");
    waitForCommit();

    Files.setOwner(Files.createFile(standby.resolve("standby.signal")), Files.getOwner(standby));
    postgres.restoreBackup(standby);
    postgres.executeSql("SELECT pg_promote()");

    finishJob(successor);
    assertEachRowOnce(url, "events");
  }

  @Test
  void keepsAFinishedJobUntilItsNewTargetHasHeldTheRows() throws Exception {
    submitJob(formatJob(SOURCE, formatWarehouse()) + "retention: 1h\n");
    waitForCompletion("events");
    String missing = formatSink("warehouse", postgres.getUrl("missing"), "table: events");
    cluster.runCommand("sink", "update", "events", writeFile("sink.yaml", missing));

    cluster.waitForJob("the error", job -> job.getSinks(0).getLastError().contains("missing"));
    assertThat(runRefusedCommand("sink", "wait", "events", "warehouse", "--timeout", "1s"))
        .contains("does not exist");
    assertThat(runRefusedCommand("job", "drop", "events", "--timeout", "0s"))
        .contains("has not reached its target", "--discard-undelivered");

    cluster.runCommand("sink", "update", "events", writeFile("sink.yaml", formatWarehouse()));
    cluster.dropDeliveredJob("events");
  }

  @Test
  void refusesToSpreadAKeyedTableOverOtherShards() throws Exception {
    startJob(formatSink("warehouse", url, "table: events, mode: upsert"));
    pauseAndDrain();
    String sharded =
        "{name: warehouse, type: postgres, url: [\"%s\", \"%s\"], user: %s, table: events, mode: upsert}"
            .formatted(url, createDatabase(database + "_second"), PostgresServer.USER);

    assertThat(
            runRefusedCommand(
                "sink", "add", "events", writeFile("sink.yaml", sharded), "--replace", "warehouse"))
        .contains("sends some keys to another shard", "--rows-moved");
  }

  /** The triggers make the server hold a commit that it has received. */
  @Test
  void commitsNothingAfterItsJobIsDropped() throws Exception {
    executeSql(
        url,
        """
        CREATE TABLE events (id bigint, day date);
        CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN PERFORM pg_advisory_xact_lock(7); RETURN NEW; END';
        CREATE TABLE pending (id integer);
        CREATE CONSTRAINT TRIGGER delay AFTER INSERT ON pending INITIALLY DEFERRED
          FOR EACH ROW EXECUTE FUNCTION delay_commit();
        CREATE FUNCTION defer_delay() RETURNS trigger LANGUAGE plpgsql
          AS 'BEGIN SET CONSTRAINTS ALL DEFERRED; INSERT INTO pending VALUES (1); RETURN NULL; END';
        CREATE TRIGGER defer AFTER INSERT ON events FOR EACH STATEMENT EXECUTE FUNCTION defer_delay()
        """);
    String waitersSql =
        "SELECT pid FROM pg_locks WHERE locktype = 'advisory' AND objid = 7 AND classid = 0 AND pid <> pg_backend_pid() AND NOT granted";
    try (Connection holder = DriverManager.getConnection(url, PostgresServer.USER, "");
        Statement statement = holder.createStatement()) {
      statement.execute("SELECT pg_advisory_lock(7)");
      submitJob(
          formatJob(SOURCE, formatSink("warehouse", url, "table: events, lock_timeout: 10m")));
      await().atMost(Duration.ofMinutes(1)).until(() -> !executeSql(url, waitersSql).isEmpty());
      cluster.runCommand("job", "drop", "events", "--discard-undelivered");
    }
    executeSql(url, "BEGIN; LOCK TABLE events; COMMIT");

    List<String> rows = readRows(url, "events");
    ExpectedFailure.assertFailsWith(
        "rows committed after the drop",
        () -> assertThat(rows).as("rows committed after the drop").isEmpty());
  }

  @Test
  void refusesAJobFileThatMovesOneOfTwoShards() throws Exception {
    String sink = "{name: local, type: sqlite, path: [first.db, %s], table: events}";
    submitJob(formatJob(SOURCE, sink.formatted("second.db")));

    String outdated = writeFile("job.yaml", formatJob(SOURCE, sink.formatted("retired.db")));

    assertThat(runRefusedCommand("job", "update", outdated))
        .contains("second.db", "use sink update");
  }
}
