package io.epochlog.system.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.testing.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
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
}
