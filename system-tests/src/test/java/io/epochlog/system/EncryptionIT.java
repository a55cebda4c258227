package io.epochlog.system;

import static io.epochlog.system.TestCluster.JOB_NAME;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.client.embedded.Checkpoint;
import io.epochlog.client.embedded.LogClient;
import io.epochlog.client.embedded.LogWriter;
import io.epochlog.connector.sql.Statements;
import io.epochlog.core.row.Operation;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Runs jobs with an {@code encryption_key_file}. */
class EncryptionIT {
  private static final String CARD_NUMBER = "4929107341256683";

  /** Lasts 200 s at the first rate, because a job completes no checkpoint after its input. */
  private static final int ROW_COUNT = 300_000;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(TestCluster.createMinimalLayout(2));

  @AutoClose private final PostgresServer postgres = PostgresServer.startNew();
  private final Random random = new Random(Long.getLong("seed", 1));

  EncryptionIT() throws IOException {}

  @Test
  void storesNoPlaintextAndWaitsForItsKey() throws Exception {
    String key = createKey();
    writeKeys(key);
    cluster.runCommand("job", "submit", writeJob(JOB_NAME, "{type: external}", true));
    cluster.runCommand("sink", "pause", JOB_NAME, "warehouse");
    writeCard(JOB_NAME);
    assertThat(countFilesWith(CARD_NUMBER)).isZero();
    assertThat(countFilesWith(key)).isZero();
    assertThat(cluster.runCommand("log", "rows", JOB_NAME)).contains(CARD_NUMBER);

    Files.delete(getKeyFile());
    cluster.runCommand("log", "verify", JOB_NAME);
    assertThat(cluster.tryCommand("log", "rows", JOB_NAME).errors())
        .contains("job.key does not exist")
        .doesNotContain("Exception");
    assertThatThrownBy(() -> writeCard(JOB_NAME)).hasMessageContaining("job.key does not exist");
    writeKeys(createKey());
    cluster.runCommand("sink", "resume", JOB_NAME, "warehouse");
    cluster.waitForJob(
        "the sink has stopped", job -> job.getSinks(0).getLastError().contains("lacks the key"));
    writeKeys("\uFEFF" + createKey() + "\r\n\r\n " + key);
    cluster.waitForJob("the row is delivered", job -> job.getBacklogRows() == 0);
    assertThat(queryValues("SELECT card FROM events")).containsExactly(CARD_NUMBER);

    // The search finds the row of a job without encryption.
    cluster.runCommand("job", "submit", writeJob("control", "{type: external}", false));
    writeCard("control");
    assertThat(countFilesWith(CARD_NUMBER)).isEqualTo(3);
    assertThat(
            cluster
                .tryCommand("job", "update", writeJob("control", "{type: external}", true))
                .errors())
        .contains("submit a new job");
    assertThat(
            cluster
                .tryCommand("job", "update", writeJob(JOB_NAME, "{type: external}", false))
                .errors())
        .contains("cannot be removed");
  }

  @Test
  void deliversEveryRowThroughRotationsAndFaults() throws Exception {
    List<String> cards =
        IntStream.range(0, ROW_COUNT).mapToObj(index -> "c" + random.nextLong()).toList();
    Files.write(
        cluster.getDirectory().resolve("input.jsonl"),
        cards.stream().map("{\"card\": \"%s\"}"::formatted).toList());
    String source = "{type: file, path: input.jsonl, format: jsonl, rows_per_second: 1500}";
    cluster.runCommand("job", "submit", writeJob(JOB_NAME, source, false));
    cluster.waitForJob("a row is delivered", job -> job.getSinks(0).getCommittedRows() > 0);
    cluster.waitForClaims();
    cluster.runCommand("sink", "pause", JOB_NAME, "warehouse");
    postgres.executeSql(
        "CREATE TABLE saved_events AS TABLE events; CREATE TABLE saved_progress AS TABLE epochlog_progress");
    cluster.waitForCheckpoints(3);

    String key = "";
    for (int round = 0; round < 3; round++) {
      String nextKey = createKey();
      writeKeys(nextKey + "\n" + key);
      assertThat(cluster.runCommand("job", "update", writeJob(JOB_NAME, source, true)))
          .contains("first key");
      key = nextKey;
      writeKeys(key);
      cluster.killAndRestartNode("worker-" + random.nextInt(2));
      cluster.runCommand("job", "rescale", JOB_NAME, "--parallelism", "" + (1 + random.nextInt(8)));
      cluster.waitForCheckpoints(2 + random.nextInt(4));
    }
    assertThat(cluster.getJob().getSavedRows()).isLessThan(ROW_COUNT);
    cluster.runCommand("job", "update", writeJob(JOB_NAME, source.replace("1500", "90000"), true));
    cluster.runCommand("sink", "resume", JOB_NAME, "warehouse");
    cluster.runCommand("job", "wait", JOB_NAME);
    postgres.executeSql(
        "DELETE FROM events; INSERT INTO events TABLE saved_events; DELETE FROM epochlog_progress; INSERT INTO epochlog_progress TABLE saved_progress");
    cluster.runCommand("sink", "rewind", JOB_NAME, "warehouse");

    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () ->
                Long.parseLong(queryValues("SELECT count(*) FROM events").getFirst()) >= ROW_COUNT);
    assertThat(queryValues("SELECT card FROM events").stream().sorted().toList())
        .isEqualTo(cards.stream().sorted().toList());
  }

  private String createKey() {
    byte[] key = new byte[32];
    random.nextBytes(key);
    return Base64.getEncoder().encodeToString(key);
  }

  private Path getKeyFile() {
    return cluster.getDirectory().resolve("job.key");
  }

  private void writeKeys(String text) throws IOException {
    Files.writeString(getKeyFile(), text);
  }

  private String writeJob(String name, String source, boolean encrypted) throws IOException {
    String text =
        """
        name: %1$s
        parallelism: 2
        vnodes: 32
        checkpoint_interval: 200ms
        backlog_cap: 64MiB
        retention: 1h
        schema: {key: [card], columns: [{name: card, type: string}]}
        source: %2$s
        sinks: [{name: warehouse, type: postgres, url: '%3$s', user: postgres, table: %1$s}]
        %4$s
        """
            .formatted(
                name, source, postgres.getUrl(), encrypted ? "encryption_key_file: job.key" : "");
    return Files.writeString(cluster.getDirectory().resolve("job.yaml"), text).toString();
  }

  private void writeCard(String jobName) throws InterruptedException {
    Path config = cluster.getCluster().getClientConfigFile().resolveSibling("writer.yaml");
    try (LogClient log = LogClient.connect(config, jobName);
        LogWriter writer = log.openWriter()) {
      writer.writeRow(Operation.INSERT, row -> row.setString(0, CARD_NUMBER));
      Checkpoint checkpoint =
          log.createCheckpoint(log.getInitialCheckpoint(), List.of(writer.stageCut()));
      log.commitCheckpoint(checkpoint);
    }
  }

  private int countFilesWith(String text) throws IOException {
    int fileCount = 0;
    for (LocalNode node : cluster.getCluster().getNodes()) {
      try (Stream<Path> paths = Files.walk(node.getDataDirectory().getParent())) {
        for (Path file : paths.filter(Files::isRegularFile).toList()) {
          fileCount += Files.readString(file, ISO_8859_1).contains(text) ? 1 : 0;
        }
      } catch (NoSuchFileException | UncheckedIOException renamed) {
        return countFilesWith(text);
      }
    }
    return fileCount;
  }

  private List<String> queryValues(String query) throws SQLException {
    try (Connection connection = postgres.openConnection()) {
      return Statements.queryRows(connection, query, row -> row.getString(1));
    }
  }
}
