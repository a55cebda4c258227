package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.rpc.proto.JobSpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What {@code job update} changes and refuses, and where an added sink starts. */
class JobChangeIT extends WarehouseFixture {
  @Test
  void keepsOffsetsBacklogAndProgressAndPrintsEachChange() throws Exception {
    startJob(formatWarehouse());
    cluster.runCommand("sink", "pause", "events", "warehouse");
    cluster.waitForJob("a backlog", job -> job.getBacklogRows() > 200);
    String file =
        writeFile(
            "job.yaml",
            formatJob(SOURCE, formatSink("warehouse", url, "table: events, max_connections: 1"))
                .replace("parallelism: 2", "parallelism: 3\nretention: 2m")
                .replace("columns: [", "columns: [{name: note, type: string}, "));

    assertThat(cluster.runCommand("job", "update", file).lines())
        .containsExactly(
            "Updated job events:",
            "  parallelism: 2 -> 3",
            "  retention: 60s -> 120s",
            "  schema.columns: added note (string)",
            "  source.rows_per_second: removed",
            "  sinks.warehouse.max_connections: 1");
    assertThat(cluster.runCommand("job", "update", file)).contains("already matches");
    cluster.runCommand("sink", "resume", "events", "warehouse");
    waitForCompletion("events");
    assertEachRowOnce(url, "events WHERE note IS NULL");
  }

  @Test
  void savesNoRowAfterAPauseHasReturned() throws Exception {
    startJob(formatWarehouse());
    cluster.runCommand("job", "set", "events", "--checkpoint-interval", "1h");
    cluster.runCommand("sink", "wait", "events", "warehouse");

    cluster.runCommand("job", "pause", "events");
    long savedRowCount = cluster.getJob().getSavedRows();

    cluster.runCommand("job", "set", "events", "--checkpoint-interval", "100ms");
    cluster.waitForCheckpoints(2);
    assertThat(cluster.getJob().getSavedRows()).isEqualTo(savedRowCount);
  }

  @Test
  void refusesByNameWhatCannotChangeAndAppliesNothing() throws Exception {
    startJob(formatWarehouse());
    JobSpec spec = cluster.getJob().getSpec();
    String job = formatJob(SOURCE, formatWarehouse()).replace("1GiB", "2GiB");
    Map<String, String> errorsByJob =
        Map.of(
            job.replace("vnodes: 16", "vnodes: 32"), "vnodes: cannot change",
            job.replace("key: [id]", "key: [day]"), "schema.key: cannot change",
            job.replace("type: date", "type: string"), "{name: day, type: date}",
            job.replace("type: file", "type: generator"), "source.type: cannot change",
            job.replace(SOURCE, SOURCE + ", date_ordr: dmy"), "did you mean \"date_order\"",
            job.replace("table: events", "table: other"), "use sink update",
            job.replace("name: warehouse", "name: other"), "with sink add",
            job.replace("table: events", "table: events, progress_table: p"), "progress_table");

    for (Map.Entry<String, String> refusal : errorsByJob.entrySet()) {
      assertThat(runRefusedCommand("job", "update", writeFile("job.yaml", refusal.getKey())))
          .contains(refusal.getValue());
    }
    assertThat(cluster.getJob().getSpec()).isEqualTo(spec);
  }

  @Test
  void readsOnlyTheAddedFilesOfAFinishedJob() throws Exception {
    submitJob(formatJob(SOURCE, formatWarehouse()));
    waitForCompletion("events");
    writeInput("b.csv", createRows(ROW_COUNT, ROW_COUNT + 500));

    cluster.runCommand(
        "job", "update", writeFile("job.yaml", formatJob("path: input/*.csv", formatWarehouse())));
    waitForCompletion("events");
    assertThat(readRows(url, "events")).isEqualTo(createRows(0, ROW_COUNT + 500));
  }

  @Test
  void extendsAFinishedGeneratorAndRefusesOtherRows() throws Exception {
    String job =
        """
        {name: events, parallelism: 2, vnodes: 16, backlog_cap: 1GiB, sinks: [%s],
         source: {type: generator, shape: tiny, seed: 1, row_count: 1000}}
        """
            .formatted(formatWarehouse());
    submitJob(job);
    waitForCompletion("events");

    assertThat(
            runRefusedCommand(
                "job", "update", writeFile("job.yaml", job.replace("seed: 1", "seed: 2"))))
        .contains("source.seed: cannot change");
    assertThat(
            runRefusedCommand(
                "job", "update", writeFile("job.yaml", job.replace("count: 1000", "count: 10"))))
        .contains("source.row_count", "has already saved");
    String extended = job.replace("count: 1000", "count: 3000, rows_per_second: 10000");
    cluster.runCommand("job", "update", writeFile("job.yaml", extended));
    submitJob(extended.replace("events", "expected"));
    waitForCompletion("events");
    waitForCompletion("expected");
    String query = "SELECT (_vnode, _seq, id, amount)::text FROM %s ORDER BY 1";
    assertThat(executeSql(url, query.formatted("events")))
        .hasSize(3000)
        .isEqualTo(executeSql(url, query.formatted("expected")));
  }

  @Test
  void startsEachAddedSinkAtItsPosition() throws Exception {
    List<String> sinks = new ArrayList<>(List.of(formatWarehouse()));
    startJob(formatWarehouse());
    List<Long> savedRowCounts = new ArrayList<>(List.of(pauseAndDrain()));
    // A sink whose database does not exist stays where it starts.
    for (String name : List.of("slowest", "slower")) {
      String sink = formatSink(name, postgres.getUrl("missing"), "table: " + name);
      cluster.runCommand("sink", "add", "events", writeFile("sink.yaml", sink), "--from=latest");
      cluster.runCommand("job", "resume", "events");
      waitForCommit();
      savedRowCounts.add(pauseAndDrain());
    }
    List<String> positions = List.of("backlog", "sink:slower", "latest");
    for (int i = 0; i < positions.size(); i++) {
      sinks.add(formatSink("added" + i, url, "table: added" + i));
      String file = writeFile("sink.yaml", sinks.getLast());
      cluster.runCommand("sink", "add", "events", file, "--from", positions.get(i));
    }

    cluster.runCommand("sink", "remove", "events", "slowest", "--discard-undelivered");
    cluster.runCommand("sink", "remove", "events", "slower", "--discard-undelivered");
    cluster.runCommand("job", "resume", "events");
    finishJob(sinks.toArray(String[]::new));
    for (int i = 0; i < positions.size(); i++) {
      assertThat(readRows(url, "added" + i))
          .isEqualTo(createRows(savedRowCounts.get(i), ROW_COUNT));
    }
  }
}
