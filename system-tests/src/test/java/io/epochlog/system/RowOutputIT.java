package io.epochlog.system;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.core.row.Operation;
import io.epochlog.core.row.RowBuilder;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Prints a changelog with every column type through {@code consume} and {@code log rows}. */
@Timeout(240)
class RowOutputIT {
  private static final int ROW_COUNT = 6000;
  private static final Path PYTHON =
      Path.of(System.getProperty("user.home"), ".cache/epochlog/pyarrow/bin/python");

  @RegisterExtension final TestCluster cluster = new TestCluster(new LocalClusterOptions());

  @BeforeEach
  void writeChangelog() throws Exception {
    cluster.submitJob(
        """
        name: events
        parallelism: 1
        vnodes: 8
        backlog_cap: 64MiB
        schema:
          key: [card, region]
          columns: [{name: card, type: string}, {name: region, type: int8}, {name: number, type: int64},
            {name: flag, type: boolean}, {name: small, type: int16}, {name: medium, type: int32},
            {name: single, type: float32}, {name: ratio, type: float64}, {name: price, type: "decimal(9,2)"},
            {name: total, type: "decimal(38,3)"}, {name: payload, type: bytes}, {name: id, type: uuid},
            {name: day, type: date}, {name: time, type: timestamp}, {name: detail, type: json}]
        source: {type: external}
        sinks: [{name: scoring, type: consumer}]
        """);
    try (LogClient log =
        LogClient.connect(
            cluster.getCluster().getClientConfigFile().resolveSibling("writer.yaml"), JOB_NAME)) {
      Checkpoint initial = log.getInitialCheckpoint();
      log.restoreCheckpoint(initial);
      try (LogWriter writer = log.openWriter()) {
        for (int index = 0; index < ROW_COUNT; index++) {
          int number = index;
          writer.writeRow(Operation.fromCode(number % 4), row -> setValues(row, number));
        }
        log.commitCheckpoint(log.createCheckpoint(initial, List.of(writer.stageCut())));
      }
    }
  }

  @Test
  void reportsAPauseAndThenWritesAStreamThatPyarrowReads() throws Exception {
    cluster.runCommand("sink", "pause", JOB_NAME, "scoring");
    assertThat(cluster.tryCommand("consume", JOB_NAME, "scoring", "--no-commit").errors())
        .contains("is paused");
    Path errorFile = cluster.getDirectory().resolve("errors.txt");
    ProcessBuilder command =
        new ProcessBuilder(
                "../bin/epochlog",
                "consume",
                JOB_NAME,
                "scoring",
                "--format=arrow",
                "--config=" + cluster.getCluster().getClientConfigFile())
            .redirectOutput(cluster.getDirectory().resolve("rows.arrows").toFile())
            .redirectError(errorFile.toFile());
    Process consumer = command.start();
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(errorFile).contains("is paused"));
      cluster.runCommand("sink", "resume", JOB_NAME, "scoring");
      assertThat(consumer.waitFor()).as(Files.readString(errorFile)).isZero();
    } finally {
      consumer.destroyForcibly();
    }
    assertThat(Files.readString(errorFile)).hasLineCount(2).contains("was resumed");
    checkArrowStream(ROW_COUNT);

    assertThat(command.start().waitFor()).isZero();
    checkArrowStream(0);
  }

  @Test
  void commitsNoRowThatIsOnlyInAPipe() throws Exception {
    Process consumer =
        new ProcessBuilder(
                "../bin/epochlog",
                "consume",
                JOB_NAME,
                "scoring",
                "--config=" + cluster.getCluster().getClientConfigFile())
            .start();

    assertThat(consumer.inputReader().readAllLines()).isEmpty();
    assertThat(consumer.errorReader().readAllAsString()).contains("is a pipe", "--no-commit");
    assertThat(consumer.waitFor()).isOne();
    assertThat(cluster.getJob().getBacklogRows()).isEqualTo(ROW_COUNT);
  }

  @Test
  void printsTheRowsOfOneKey() {
    List<String> expected =
        cluster
            .runCommand("log", "rows", JOB_NAME)
            .lines()
            .filter(line -> line.contains("\"card\":\"é,7\",\"region\":-1,"))
            .toList();

    assertThat(cluster.runCommand("log", "rows", JOB_NAME, "--key", "é,7", "--key", "-1").lines())
        .hasSize(ROW_COUNT / 30)
        .isEqualTo(expected);
    assertThat(
            cluster
                .runCommand("log", "rows", JOB_NAME, "--key=é,7", "--key=-1", "--limit=3")
                .lines())
        .isEqualTo(expected.subList(0, 3));
    assertThat(cluster.tryCommand("log", "rows", JOB_NAME, "--key=a", "--key=0").errors())
        .contains("no such rows");
    assertThat(cluster.tryCommand("log", "rows", JOB_NAME, "--key=a").errors())
        .contains("2 key columns");
    assertThat(cluster.tryCommand("log", "rows", JOB_NAME, "--key=a", "--key=b").errors())
        .contains("region (int8)");
  }

  private void checkArrowStream(int rowCount) throws IOException, InterruptedException {
    Path logFile = cluster.getDirectory().resolve("python.txt");
    Process python =
        new ProcessBuilder(
                PYTHON.toString(),
                "src/test/resources/check_arrow_stream.py",
                Integer.toString(rowCount))
            .redirectInput(cluster.getDirectory().resolve("rows.arrows").toFile())
            .redirectError(logFile.toFile())
            .start();
    assertThat(python.waitFor()).as(Files.readString(logFile)).isZero();
  }

  private static void setValues(RowBuilder row, int number) {
    row.setString(0, "é," + number / 4 % 10).setLong(1, -(number / 4 % 3)).setLong(2, number);
    if (number % 5 == 0) {
      for (int column = 3; column < 15; column++) {
        row.setNull(column);
      }
      return;
    }
    row.setBoolean(3, number % 2 == 0)
        .setLong(4, -number)
        .setLong(5, -100_000L * number)
        .setFloat(6, number / 4f)
        .setDouble(7, number / 7.0)
        .setDecimal(8, BigDecimal.valueOf(-number, 2))
        .setDecimal(9, BigDecimal.valueOf(-number, -30))
        .setBytes(10, new byte[] {(byte) number, 0})
        .setUuid(11, new UUID(-1, number))
        .setLong(12, number - 3000L)
        .setLong(13, (number - 3000L) * 1_000_001)
        .setString(14, "[" + number + "]");
  }
}
