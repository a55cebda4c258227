package io.epochlog.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.cluster.LocalNode;
import io.epochlog.connector.sql.Statements;
import io.epochlog.rpc.config.LocalPorts;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Drives a real cluster through {@code bin/epochlog}, as an operator does. */
@Timeout(600)
class CommandLineIT {
  private static final Path LAUNCHER = Path.of("../bin/epochlog").toAbsolutePath();
  private static final int ROW_COUNT = 20_000;

  @TempDir Path directory;
  private final Map<String, String> environment = new HashMap<>();

  private record Result(int exitCode, String output, String errors) {}

  @AfterEach
  void killNodes() throws IOException {
    LocalCluster.open(getClusterDirectory()).killNodes();
  }

  @Test
  void deliversABacklogAfterARestart() throws Exception {
    LocalClusterOptions options =
        new LocalClusterOptions()
            .setDetached(true)
            .setNodeCount(Role.COORDINATOR, 1)
            .setNodeCount(Role.BLOB, 3)
            .setNodeCount(Role.WORKER, 2);
    LocalCluster cluster = LocalCluster.start(getClusterDirectory(), options);
    runSuccessfully("job", "submit", writeJobFile());
    runSuccessfully("sink", "pause", "events", "local");
    runSuccessfully("job", "set", "events", "--backlog-cap", "2GiB");

    cluster.getNode("worker-0").killProcess();
    runSuccessfully("cluster", "start-node", "--dir", getClusterDirectory(), "worker-0");
    runSuccessfully("cluster", "down", "--dir", getClusterDirectory());
    assertThat(cluster.getNodes()).noneMatch(LocalNode::isRunning);
    runSuccessfully("cluster", "up", "--dir", getClusterDirectory());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> getJob().get("saved_rows").asInt() == ROW_COUNT);

    Result refusal = runCommand("job", "drop", "events");
    assertThat(refusal.exitCode()).isOne();
    assertThat(refusal.errors()).contains("undelivered rows", "--discard-undelivered");

    runSuccessfully("job", "rescale", "events", "--parallelism", 3);
    runSuccessfully("sink", "set", "events", "local", "--rows-per-second", "none");
    runSuccessfully("sink", "resume", "events", "local");
    runSuccessfully("job", "wait", "events", "--timeout", "2m");
    assertThat(getJob().at("/sinks/0/committed_rows").asInt()).isEqualTo(ROW_COUNT);
    assertThat(getJob().get("backlog_cap_bytes").asLong()).isEqualTo(2L << 30);
    assertThat(
            runSuccessfully("job", "history", "events", "--json")
                .lines()
                .mapToInt(line -> JsonMapper.shared().readTree(line).get("row_count").asInt())
                .sum())
        .isEqualTo(ROW_COUNT);
    runSuccessfully("job", "set", "events", "--retention", "1s");
    runSuccessfully("job", "drop", "events");
  }

  /**
   * The JVM's locale has other digits, and the system's is not installed, so its charset is ASCII.
   */
  @Test
  void deliversTheSameRowsUnderAnyZoneLocaleAndCharset() throws Exception {
    environment.putAll(
        Map.of(
            "TZ",
            "XXX-11:07",
            "LC_ALL",
            "xx_XX.UTF-8",
            "EPOCHLOG_JAVA_OPTS",
            "-Duser.language=ar -Duser.country=EG"));
    Files.writeString(directory.resolve("events.jsonl"), "{\"id\": 7}\n");
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"),
            """
            {name: events, parallelism: 1, backlog_cap: 1GiB, source: {type: file, path: events.jsonl},
             schema: {key: [id], columns: [{name: id, type: int64}]},
             sinks: [{name: local, type: sqlite, path: données.db, table: events, mode: upsert}]}
            """);
    try (Connection connection =
        DriverManager.getConnection("jdbc:sqlite:file:" + directory + "/donn%C3%A9es.db")) {
      Statements.executeSql(
          connection,
          "CREATE TABLE events (id bigint PRIMARY KEY, midnight DEFAULT (time(0, 'unixepoch', 'localtime')))");

      runSuccessfully(
          "cluster",
          "up",
          "--dir",
          getClusterDirectory(),
          "--base-port",
          LocalPorts.findFreeRange(100),
          "--coordinators=1",
          "--blob-nodes=3",
          "--workers=1");
      runSuccessfully("job", "submit", job);
      runSuccessfully("job", "wait", "events", "--timeout", "1m");

      assertThat(
              Statements.queryRows(
                  connection, "SELECT midnight FROM events WHERE id = 7", row -> row.getString(1)))
          .singleElement()
          .isNotEqualTo("11:07:00");
    }
  }

  private Path getClusterDirectory() {
    return directory.resolve("cluster");
  }

  /** The sink's rate keeps most rows undelivered until the test has paused it. */
  private Path writeJobFile() throws IOException {
    return Files.writeString(
        directory.resolve("job.yaml"),
        """
        name: events
        parallelism: 2
        vnodes: 64
        backlog_cap: 1GiB
        source: {type: generator, row_count: %s}
        sinks:
          - {name: local, type: sqlite, path: events.db, table: events, rows_per_second: 100}
        """
            .formatted(ROW_COUNT));
  }

  private JsonNode getJob() throws IOException, InterruptedException {
    return JsonMapper.shared().readTree(runSuccessfully("status", "--json")).at("/jobs/0");
  }

  private String runSuccessfully(Object... arguments) throws IOException, InterruptedException {
    Result result = runCommand(arguments);
    assertThat(result.exitCode()).as(result.errors()).isZero();
    assertThat(result.errors()).doesNotContain("WARNING", "Exception");
    return result.output();
  }

  private Result runCommand(Object... arguments) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>(List.of(LAUNCHER.toString()));
    Stream.of(arguments).map(Object::toString).forEach(command::add);
    Path errorFile = directory.resolve("errors.txt");
    ProcessBuilder builder = new ProcessBuilder(command).redirectError(errorFile.toFile());
    builder
        .environment()
        .put("EPOCHLOG_CONFIG", getClusterDirectory().resolve("client.yaml").toString());
    builder.environment().putAll(environment);
    Process process = builder.start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    return new Result(process.waitFor(), output, Files.readString(errorFile));
  }
}
