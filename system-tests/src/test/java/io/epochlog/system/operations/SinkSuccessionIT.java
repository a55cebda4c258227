package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.system.TestCluster.CommandResult;
import io.epochlog.testing.BlackHoleProxy;
import io.epochlog.testing.PostgresServer;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.Statement;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
  void keepsASinkWhoseSuccessorWouldStopAtAMissingColumn() throws Exception {
    startJob(formatWarehouse());
    pauseAndDrain();
    String successor =
        formatSink("successor", url, "table: events, query: \"SELECT id, id AS copy FROM log\"");
    String file = writeFile("sink.yaml", successor);

    assertThat(runRefusedCommand("sink", "add", "events", file, "--replace", "warehouse"))
        .contains("warehouse is not replaced", "has no column \"copy\"", "ALTER TABLE");
    assertThat(cluster.getJob().getSinks(0).getName()).isEqualTo("warehouse");

    executeSql(url, "ALTER TABLE events ADD COLUMN copy bigint");
    cluster.runCommand("sink", "add", "events", file, "--replace", "warehouse");
    assertThat(cluster.getJob().getSinks(0).getName()).isEqualTo("successor");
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

    executeSql(url, "INSERT INTO events (id, _vnode) VALUES (-1, 8)");
    String file = writeFile("sink.yaml", sharded);
    assertThat(
            runRefusedCommand(
                "sink", "add", "events", file, "--replace", "warehouse", "--rows-moved"))
        .contains("shard 0 has rows of other shards", "_vnode >= 8");
  }

  @Test
  void fencesADiscardedSinkInATargetThatItHasLeft() throws Exception {
    startJob(formatWarehouse());
    String moved = formatSink("warehouse", createDatabase(database + "_moved"), "table: events");
    cluster.runCommand("sink", "update", "events", writeFile("sink.yaml", moved));

    cluster.runCommand("job", "drop", "events", "--discard-undelivered");

    assertThat(
            executeSql(
                url,
                "SELECT DISTINCT generation FROM epochlog_progress WHERE end_vnode > start_vnode"))
        .containsExactly(Long.toString(Long.MAX_VALUE - 1));
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void commitsNothingAfterItsJobIsDropped(boolean isTargetReachable) throws Throwable {
    try (Connection holder = DriverManager.getConnection(url, PostgresServer.USER, "");
        Statement statement = holder.createStatement()) {
      submitJobWithBlockedCommit(statement, url);
      postgres.executeSql(
          "ALTER DATABASE %s ALLOW_CONNECTIONS %b".formatted(database, isTargetReachable));
      CommandResult drop = cluster.tryCommand("job", "drop", "events", "--discard-undelivered");
      postgres.executeSql("ALTER DATABASE %s ALLOW_CONNECTIONS true".formatted(database));
      assertThat(drop.exitCode()).as(drop.errors()).isEqualTo(isTargetReachable ? 0 : 1);
      if (!isTargetReachable) {
        assertThat(drop.errors()).contains("nothing was removed", "--abandon-target");
        assertThat(cluster.getJob().getSinks(0).getState()).isNotEqualTo("paused");
        cluster.runCommand("job", "drop", "events", "--discard-undelivered");
      }
    }

    executeSql(url, "BEGIN; LOCK TABLE events; COMMIT");
    assertThat(readRows(url, "events")).as("rows committed after the drop").isEmpty();
  }

  @Test
  void refusesToDiscardASinkWithACommitInFlightBehindAClosedProxy() throws Exception {
    int serverPort = URI.create(url.substring("jdbc:".length())).getPort();
    try (Connection holder = DriverManager.getConnection(url, PostgresServer.USER, "");
        Statement statement = holder.createStatement()) {
      try (BlackHoleProxy proxy = new BlackHoleProxy(serverPort)) {
        submitJobWithBlockedCommit(statement, url.replace(":" + serverPort, ":" + proxy.getPort()));
      }

      assertThat(runRefusedCommand("job", "drop", "events", "--discard-undelivered"))
          .contains("nothing was removed", "--abandon-target");
      CommandResult drop =
          cluster.tryCommand("job", "drop", "events", "--discard-undelivered", "--abandon-target");
      assertThat(drop.exitCode()).as(drop.errors()).isZero();
      assertThat(drop.errors()).contains("Warning", "can still arrive");
    }

    executeSql(url, "BEGIN; LOCK TABLE events; COMMIT");
    assertThat(readRows(url, "events")).as("rows of the commit in flight").isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void discardsAnUnreachableSinkWithoutACommitInFlight(boolean isServerRunning) throws Exception {
    startJob(formatWarehouse());
    if (!isServerRunning) {
      // A crash during a commit would leave that commit unanswered.
      pauseAndDrain();
    }
    postgres.executeSql("ALTER DATABASE %s ALLOW_CONNECTIONS false".formatted(database));
    if (!isServerRunning) {
      postgres.stopImmediately();
    }

    CommandResult drop = cluster.tryCommand("job", "drop", "events", "--discard-undelivered");

    if (!isServerRunning) {
      postgres.start();
    }
    assertThat(drop.errors()).isEmpty();
    assertThat(runRefusedCommand("sink", "fence", "events")).contains("cannot fence shard 0");
    postgres.executeSql("ALTER DATABASE %s ALLOW_CONNECTIONS true".formatted(database));
    cluster.runCommand("sink", "fence", "events");
  }

  @Test
  void keepsTheDeletedVersionsOfADroppedJobAndRefusesASecondRunningOne() throws Exception {
    String sink = formatSink("warehouse", url, "table: events, mode: upsert, version_column: day");
    writeInput("b.csv", createRows(0, 10));
    writeInput("c.csv", createRows(10, 20));
    submitJob(formatJob("path: input/b.csv", sink) + "retention: 1h\n");
    waitForCompletion("events");
    String next =
        writeFile(
            "next.yaml",
            formatJob("path: input/c.csv", sink).replace("name: events", "name: next"));
    assertThat(runRefusedCommand("job", "submit", next)).contains("Drop that job first");

    assertThat(runRefusedCommand("job", "drop", "events")).contains("--discard-retained");
    cluster.dropDeliveredJob("events");
    assertThat(runRefusedCommand("job", "submit", next)).contains("deleted_keys: keep");
    String external =
        writeFile("external.yaml", formatJob("", sink).replace("type: file, ", "type: external"));
    assertThat(runRefusedCommand("job", "submit", external, "--allow-replay"))
        .contains("deleted_keys: keep");
    String keeping =
        formatJob("path: input/c.csv", sink.replace("upsert", "upsert, deleted_keys: keep"))
            .replace("name: events", "name: next");
    submitJob(keeping);
    waitForCompletion("next");

    assertThat(
            executeSql(
                url,
                "SELECT (SELECT count(*) FROM information_schema.columns WHERE column_name LIKE 'adopted_by_%')"))
        .containsExactly("1");
    assertThat(readRows(url, "events")).isEqualTo(createRows(0, 20));
  }

  @Test
  void fencesEarlierCommandsWithAnUpdateThatChangesNothing() throws Exception {
    String job = formatJob(SOURCE, formatWarehouse());
    submitJob(job);
    long commandCount = cluster.getAdmin().getJobCatalog().getCommandCount();

    assertThat(cluster.runCommand("job", "update", writeFile("job.yaml", job)))
        .contains("already matches");
    assertThat(cluster.getAdmin().getJobCatalog().getCommandCount()).isGreaterThan(commandCount);
  }

  @Test
  void checksEachColumnThatAnUpdateAdds() throws Exception {
    executeSql(
        url, "CREATE TABLE events (id bigint, day date, city text NOT NULL DEFAULT '', note text)");
    submitJob(formatJob(SLOW_SOURCE, formatWarehouse()));
    String widened =
        formatJob(SLOW_SOURCE, formatWarehouse())
            .replace(
                "type: date}",
                "type: date}, {name: city, type: string}, {name: note, type: string}");

    assertThat(runRefusedCommand("job", "update", writeFile("job.yaml", widened)))
        .contains("city", "remove NOT NULL");
  }

  @Test
  void refusesAJobFileThatMovesOneOfTwoShards() throws Exception {
    String sink = "{name: local, type: sqlite, path: [first.db, %s], table: events}";
    submitJob(formatJob(SOURCE, sink.formatted("second.db")));

    String outdated = writeFile("job.yaml", formatJob(SOURCE, sink.formatted("retired.db")));

    assertThat(runRefusedCommand("job", "update", outdated))
        .contains("second.db", "use sink update");
  }

  /**
   * Makes the server hold a commit that it has received, until the session of {@code statement}
   * ends. The commit outlasts its connection, as on a server that cannot check connections.
   */
  private void submitJobWithBlockedCommit(Statement statement, String sinkUrl) throws Exception {
    executeSql(
        url,
        """
        CREATE TABLE events (id bigint, day date);
        CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
          SET client_connection_check_interval = 0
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
    statement.execute("SELECT pg_advisory_lock(7)");
    submitJob(
        formatJob(SOURCE, formatSink("warehouse", sinkUrl, "table: events, lock_timeout: 10m")));
    await().atMost(Duration.ofMinutes(1)).until(() -> !executeSql(url, waitersSql).isEmpty());
  }
}
