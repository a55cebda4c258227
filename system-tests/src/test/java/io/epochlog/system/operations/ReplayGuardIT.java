package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import io.epochlog.system.TestCluster.CommandResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No command replays rows into a table without {@code --allow-replay}. */
class ReplayGuardIT extends WarehouseFixture {
  private String formatRespelledSink(String name) {
    return formatSink(
        name,
        "postgres://LOCALHOST:%d/%s?ApplicationName=loader".formatted(postgres.getPort(), database),
        "table: public.events");
  }

  @Test
  void refusesTheInputOfADroppedJobInAnySpellingAfterARestart() throws Exception {
    submitJob(formatJob(SOURCE, formatWarehouse()));
    waitForCompletion("events");
    cluster.dropDeliveredJob("events");
    cluster.getCluster().getNode("coordinator-0").stopProcess();
    cluster.getCluster().getNode("coordinator-0").startProcess();
    cluster.waitForNodeState("worker-0", "up");
    writeInput("b.csv", createRows(ROW_COUNT, ROW_COUNT + 10));
    Files.createSymbolicLink(directory.resolve("link"), directory.resolve("input"));

    for (String path : List.of("../input/a.csv", "../input/*.csv", directory + "/link")) {
      String job = formatJob("date_order: dmy, path: " + path, formatRespelledSink("other"));
      assertThat(runRefusedCommand("job", "submit", writeFile("other/job.yaml", job)))
          .contains("a.csv", "the dropped job events", "--allow-replay");
    }

    submitJob(formatJob("path: input/b.csv", formatWarehouse()));
    waitForCompletion("events");
    String widened = writeFile("job.yaml", formatJob("path: input/*.csv", formatWarehouse()));
    assertThat(runRefusedCommand("job", "update", widened)).contains("a.csv", "--allow-replay");
    assertThat(readRows(url, "events")).isEqualTo(createRows(0, ROW_COUNT + 10));
  }

  @Test
  void replaysIntoEmptiedOrDroppedTablesWithoutTheFlag() throws Exception {
    String local = "{name: local, type: sqlite, path: local.db, table: events}";
    String localUrl = "jdbc:sqlite:" + directory.resolve("local.db");
    String job = formatJob(SOURCE, formatWarehouse(), local);
    submitJob(job);
    waitForCompletion("events");

    for (String sql : List.of("DELETE FROM events", "DROP TABLE events")) {
      cluster.dropDeliveredJob("events");
      executeSql(url, sql);
      assertThat(runRefusedCommand("job", "submit", writeFile("job.yaml", job)))
          .contains("local.db");
      executeSql(localUrl, sql);
      submitJob(job);
      waitForCompletion("events");
      assertEachRowOnce(url, "events");
      assertThat(executeSql(localUrl, "SELECT id FROM events")).hasSize(ROW_COUNT);
    }
  }

  @Test
  void needsTheFlagForAnEmptyTableWhoseTriggerMayHaveCopiedTheRows() throws Exception {
    String job = formatJob(SOURCE, formatWarehouse());
    submitJob(job);
    waitForCompletion("events");
    cluster.dropDeliveredJob("events");
    executeSql(
        url,
        """
        TRUNCATE events;
        CREATE FUNCTION audit_row() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN RETURN NEW; END';
        CREATE TRIGGER audit AFTER INSERT ON events FOR EACH ROW EXECUTE FUNCTION audit_row()
        """);

    assertThat(runRefusedCommand("job", "submit", writeFile("job.yaml", job)))
        .contains("--allow-replay");
    cluster.runCommand("job", "submit", writeFile("job.yaml", job), "--allow-replay");
    waitForCompletion("events");
    assertEachRowOnce(url, "events");
  }

  @Test
  void acceptsOneOfConcurrentSubmissionsOfTheSameInput() throws Exception {
    List<Callable<CommandResult>> submissions = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      String job = formatJob(SOURCE, formatWarehouse()).replace("name: events", "name: job" + i);
      String file = writeFile("job" + i + ".yaml", job);
      submissions.add(() -> cluster.tryCommand("job", "submit", file));
    }
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      assertThat(executor.invokeAll(submissions))
          .filteredOn(result -> result.resultNow().errors().contains("--allow-replay"))
          .hasSize(3);
    }

    waitForCompletion(cluster.getAdmin().getStatus().getJobs(0).getName());
    assertEachRowOnce(url, "events");
  }

  @Test
  void refusesACopyOfAWrittenTableAndAcceptsAnEmptyDatabase() throws Exception {
    String local = "{name: %s, type: sqlite, path: %<s.db, table: events}";
    submitJob(formatJob(SOURCE, formatWarehouse(), local.formatted("local")));
    waitForCompletion("events");
    postgres.executeSql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = '%s'"
            .formatted(database));
    postgres.executeSql("CREATE DATABASE copied TEMPLATE " + database);
    executeSql(
        "jdbc:sqlite:" + directory.resolve("local.db"),
        "VACUUM INTO '%s'".formatted(directory.resolve("copy.db")));
    List<String> copies =
        List.of(
            formatSink("copy", postgres.getUrl("copied"), "table: events"),
            local.formatted("copy"));

    for (String copy : copies) {
      assertThat(runRefusedCommand("sink", "add", "events", writeFile("sink.yaml", copy)))
          .contains("already writes");
    }
    cluster.dropDeliveredJob("events");
    for (String copy : copies) {
      assertThat(runRefusedCommand("job", "submit", writeFile("job.yaml", formatJob(SOURCE, copy))))
          .contains("the dropped job events");
    }
    String emptyUrl = createDatabase("empty");
    submitJob(formatJob(SOURCE, formatSink("warehouse", emptyUrl, "table: events")));
    waitForCompletion("events");
    assertEachRowOnce(emptyUrl, "events");
  }

  @Test
  void refusesAMovedTableInEveryCommand() throws Exception {
    String local = "{name: local, type: sqlite, path: %s.db, table: %s}";
    submitJob(formatJob(SOURCE, local.formatted("first", "events")));
    waitForCompletion("events");
    cluster.dropDeliveredJob("events");
    executeSql(
        "jdbc:sqlite:" + directory.resolve("first.db"),
        "VACUUM INTO '%s'".formatted(directory.resolve("moved.db")));
    String moved = local.formatted("moved", "events");
    String movedFile = writeFile("sink.yaml", moved);

    submitJob(formatJob(SOURCE, local.formatted("moved", "trial")));
    waitForCompletion("events");
    assertThat(runRefusedCommand("sink", "update", "events", movedFile))
        .contains("a.csv", "the dropped job events");
    assertThat(runRefusedCommand("sink", "add", "events", movedFile, "--replace", "local"))
        .contains("a.csv", "the dropped job events");
    cluster.dropDeliveredJob("events");

    writeInput("b.csv", createRows(ROW_COUNT, ROW_COUNT + 10));
    submitJob(formatJob("path: input/b.csv", moved));
    String widened = writeFile("job.yaml", formatJob("path: input/*.csv", moved));
    assertThat(runRefusedCommand("job", "update", widened)).contains("a.csv", "--allow-replay");
  }

  @Test
  void refusesATableWhoseHistoryCannotBeEstablished() throws Exception {
    submitJob(formatJob(SOURCE, formatWarehouse()));
    waitForCompletion("events");
    cluster.dropDeliveredJob("events");
    executeSql(
        url,
        "CREATE TABLE renamed AS TABLE events; UPDATE epochlog_progress SET sink_id = '%s'"
            .formatted(new UUID(1, 1)));
    String unreadable =
        formatSink("warehouse", createDatabase(database + "_copy"), "table: events")
            .replace("user: postgres", "user: unknown");

    assertThat(
            runRefusedCommand(
                "job", "submit", writeFile("job.yaml", formatJob(SOURCE, unreadable))))
        .contains("must be able to read the target", "--allow-replay");
    String renamed = formatJob(SOURCE, formatSink("warehouse", url, "table: renamed"));
    assertThat(runRefusedCommand("job", "submit", writeFile("job.yaml", renamed)))
        .contains("does not know their input", "--allow-replay");

    executeSql(url, "ALTER TABLE renamed DROP COLUMN _vnode");
    assertThat(runRefusedCommand("job", "submit", writeFile("job.yaml", renamed)))
        .contains("does not know their input");
  }

  @Test
  void refusesEarlierInputOfATableThatARecordedSinkHasWrittenToo() throws Exception {
    submitJob(formatJob(SOURCE, formatWarehouse()));
    waitForCompletion("events");
    String firstSinkId = cluster.getJob().getSinks(0).getSinkId();
    cluster.dropDeliveredJob("events");
    executeSql(url, "ALTER TABLE events RENAME TO renamed");
    String sink = formatSink("warehouse", url, "table: renamed");
    writeInput("b.csv", createRows(ROW_COUNT, ROW_COUNT + 10));
    String later = formatJob("path: input/b.csv", sink).replace("name: events", "name: later");
    cluster.runCommand("job", "submit", writeFile("later.yaml", later));

    String replay = writeFile("job.yaml", formatJob(SOURCE, sink));
    assertThat(runRefusedCommand("job", "submit", replay))
        .contains("a.csv", "the dropped job events");

    // The first job's progress and table id become those of another cluster.
    executeSql(url, "ALTER TABLE renamed RENAME TO former; CREATE TABLE renamed AS TABLE former");
    executeSql(
        url,
        "UPDATE epochlog_progress SET sink_id = '%s' WHERE sink_id = '%s'"
            .formatted(new UUID(1, 1), firstSinkId));
    assertThat(runRefusedCommand("job", "submit", replay)).contains("--allow-replay");
  }

  @Test
  void refusesAnExternalJobOnTheTableOfADroppedOne() throws Exception {
    String job = formatJob("", formatWarehouse()).replace("type: file, ", "type: external");
    submitJob(job);
    Path configFile = cluster.getCluster().getClientConfigFile().resolveSibling("writer.yaml");
    try (LogClient log = LogClient.connect(configFile, "events");
        LogWriter writer = log.openWriter()) {
      writer.writeRow(Operation.INSERT, row -> row.setLong(0, 1));
      log.commitCheckpoint(
          log.createCheckpoint(log.getInitialCheckpoint(), List.of(writer.stageCut())));
    }
    cluster.runCommand("sink", "wait", "events", "warehouse");
    cluster.dropDeliveredJob("events");

    String file = writeFile("job.yaml", job);
    assertThat(runRefusedCommand("job", "submit", file)).contains("the dropped job events");
    cluster.runCommand("job", "submit", file, "--allow-replay");
    assertThat(
            cluster.runCommand("job", "update", writeFile("job.yaml", job.replace("1GiB", "2GiB"))))
        .contains("backlog_cap: 1.0 GiB -> 2.0 GiB");
  }

  @Test
  void refusesTwoSinksOfOneFileWithTheSameTable() throws Exception {
    String job = formatJob(SOURCE, formatWarehouse(), formatRespelledSink("second"));

    assertThat(runRefusedCommand("job", "submit", writeFile("job.yaml", job)))
        .contains("sinks warehouse and second both write");
  }

  /** With {@code app} in its search path, the first sink's options still lead to the table. */
  @ParameterizedTest
  @ValueSource(strings = {"public", "public,app"})
  void refusesTheInputOfATableThatWasMovedToAnotherSchema(String searchPath) throws Exception {
    executeSql(url, "CREATE TABLE events (id bigint, day date); CREATE SCHEMA app");
    submitJob(
        formatJob(
            SOURCE,
            formatSink("warehouse", url + "?currentSchema=" + searchPath, "table: events")));
    waitForCompletion("events");
    cluster.dropDeliveredJob("events");
    executeSql(url, "ALTER TABLE events SET SCHEMA app");

    String job = formatJob(SOURCE, formatSink("warehouse", url, "table: app.events"));
    assertThat(runRefusedCommand("job", "submit", writeFile("job.yaml", job))).contains("a.csv");
  }

  @Test
  void acceptsTheSameInputForAnotherDatabaseFromOneTemplate() throws Exception {
    executeSql(url, "CREATE TABLE events (id bigint, day date); INSERT INTO events VALUES (-1)");
    String firstUrl = copyDatabase("_first");
    String secondUrl = copyDatabase("_second");
    submitJob(formatJob(SOURCE, formatSink("warehouse", firstUrl, "table: events")));
    waitForCompletion("events");

    submitJob(
        formatJob(SOURCE, formatSink("warehouse", secondUrl, "table: events"))
            .replace("name: events", "name: second"));
    waitForCompletion("second");

    assertThat(readRows(secondUrl, "events")).isEqualTo(readRows(firstUrl, "events"));
  }

  private String copyDatabase(String suffix) throws SQLException {
    executeSql(url, "CREATE DATABASE %s%s TEMPLATE %s".formatted(database, suffix, database));
    return url.replace(database, database + suffix);
  }

  @Test
  void refusesTwoSinksWhoseTablesMeetThroughTheSearchPath() throws Exception {
    executeSql(
        url, "CREATE SCHEMA app; ALTER DATABASE %s SET search_path = app".formatted(database));
    String same =
        formatJob(SOURCE, formatWarehouse(), formatSink("second", url, "table: app.events"));
    assertThat(runRefusedCommand("job", "submit", writeFile("job.yaml", same)))
        .contains("both write table app.events");

    executeSql(url, "CREATE SCHEMA archive");
    String other = same.replace("app.events", "archive.events");
    cluster.runCommand("job", "submit", writeFile("job.yaml", other), "--dry-run");

    // The first job's sink stops at the missing column, before its first commit.
    executeSql(url, "CREATE TABLE events (id bigint)");
    submitJob(formatJob(SOURCE, formatWarehouse()));
    String second =
        formatJob(SOURCE, formatSink("warehouse", url, "table: app.events"))
            .replace("name: events", "name: second");
    assertThat(runRefusedCommand("job", "submit", writeFile("second.yaml", second)))
        .contains("a.csv");
  }

  @Test
  void refusesTheTableOfAPresentOrRemovedSink() throws Exception {
    String archive = formatSink("archive", url, "table: archive");
    startJob(formatWarehouse(), archive);
    cluster.runCommand("sink", "pause", "events", "archive");
    cluster.waitForJob("a backlog", job -> job.getSinks(1).getBacklogRows() > 300);
    long removedRowCount = pauseAndDrain();
    String added = writeFile("added.yaml", formatRespelledSink("added"));
    String moved = writeFile("moved.yaml", formatRespelledSink("archive"));

    assertThat(runRefusedCommand("sink", "add", "events", added))
        .contains("sink warehouse already writes", "epochlog sink rewind events warehouse");
    assertThat(runRefusedCommand("sink", "add", "events", added, "--from", "latest"))
        .contains("sink warehouse already writes");
    assertThat(runRefusedCommand("sink", "update", "events", moved))
        .contains("sink warehouse already writes");
    cluster.runCommand("job", "set", "events", "--retention", "0s");
    cluster.runCommand("sink", "remove", "events", "warehouse");
    assertThat(runRefusedCommand("sink", "add", "events", added))
        .contains("which sink warehouse has written", "--from latest");
    assertThat(runRefusedCommand("sink", "update", "events", moved))
        .contains("which sink warehouse has written");
    assertThat(readRows(url, "events")).isEqualTo(createRows(0, removedRowCount));

    cluster.runCommand("sink", "add", "events", added, "--from", "latest");
    cluster.runCommand("sink", "resume", "events", "archive");
    cluster.runCommand("job", "resume", "events");
    finishJob(archive, formatRespelledSink("added"));
    assertEachRowOnce(url, "events");
    assertEachRowOnce(url, "archive");
  }
}
