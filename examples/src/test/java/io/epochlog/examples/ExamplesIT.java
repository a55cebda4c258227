package io.epochlog.examples;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Lists;
import io.epochlog.cli.cluster.LocalCluster;
import io.epochlog.cli.cluster.LocalClusterOptions;
import io.epochlog.cli.verify.SinkDatabase;
import io.epochlog.cli.verify.TemporaryCluster;
import io.epochlog.client.admin.AdminClient;
import io.epochlog.client.consumer.LogReader;
import io.epochlog.client.consumer.ReaderConfig;
import io.epochlog.rpc.tls.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Runs the examples as docs/embedding.md describes, on a cluster of real processes. */
@Timeout(600)
class ExamplesIT {
  private static TemporaryCluster temporary;
  private static LocalCluster cluster;
  private static Path directory;
  private static Path pluginDirectory;

  @BeforeAll
  static void startCluster() throws Exception {
    temporary = new TemporaryCluster(null, "epochlog-examples-", System.err::println);
    directory = temporary.getDirectory();
    cluster =
        temporary.startCluster(
            new LocalClusterOptions()
                .setDetached(true)
                .setNodeCount(Role.COORDINATOR, 1)
                .setNodeCount(Role.BLOB, 3)
                .setNodeCount(Role.WORKER, 1));
    pluginDirectory = Files.createDirectory(directory.resolve("plugins"));
    Files.copy(Path.of("target", "epochlog-examples.jar"), pluginDirectory.resolve("examples.jar"));
    // The launcher's worker has the examples only from the plug-in directory, unlike this JVM.
    cluster.getNode("worker-0").killProcess();
    runLauncher(
        "cluster", "start-node", "--dir", directory.resolve("cluster").toString(), "worker-0");
  }

  @AfterAll
  static void stopCluster() {
    temporary.markSucceeded();
    temporary.close();
  }

  @Test
  void pluginSourceFeedsPluginSink() throws Exception {
    submitJob("plugin.yaml");
    runLauncher("job", "wait", "plugin", "--timeout", "3m");

    assertThat(Files.readAllLines(directory.resolve("sum.properties"))).contains("sum=4999950000");
  }

  @Test
  void consumerJobCountsEachRowOnce() throws Exception {
    submitJob("totals.yaml");
    Path stateFile = directory.resolve("totals");
    Path configFile = cluster.getClientConfigFile().resolveSibling("consumer.yaml");
    try (LogReader reader = LogReader.open(ReaderConfig.create(configFile, "totals", "reader"))) {
      ConsumerJob superseded = new ConsumerJob(reader, stateFile, List.of("0", "0"));
      for (int run = 0; run < 2; run++) {
        ConsumerJob.main(new String[] {configFile.toString(), stateFile.toString()});

        assertThat(Files.readAllLines(stateFile)).startsWith("100000");
      }

      assertThatThrownBy(() -> superseded.handleBarrier(reader.getStart()))
          .hasMessageContaining("another process has written");
      assertThat(Files.readAllLines(stateFile)).startsWith("100000");
    }
    runLauncher("job", "wait", "totals", "--timeout", "1m");
  }

  @Test
  void embeddedJobResumesAfterKills() throws Exception {
    long limit = 300_000;
    submitJob("embedded.yaml");
    try (AdminClient admin = cluster.createAdminClient()) {
      for (int run = 0; run < 2; run++) {
        long savedRows = admin.getJobStatus("embedded").getSavedRows();
        Process job = startEmbeddedJob(limit);
        try {
          await()
              .atMost(Duration.ofMinutes(2))
              .pollInterval(Duration.ofMillis(10))
              .until(
                  () ->
                      !job.isAlive() || admin.getJobStatus("embedded").getSavedRows() > savedRows);
        } finally {
          job.destroyForcibly().waitFor();
        }
      }
      assertThat(startEmbeddedJob(limit).waitFor()).isZero();
      await()
          .atMost(Duration.ofMinutes(2))
          .until(() -> admin.getJobStatus("embedded").getBacklogRows() == 0);
    }

    SinkDatabase database = SinkDatabase.createSqlite(directory.resolve("embedded.db"));
    try (Connection connection = database.openConnection(database.urls().get(0));
        Statement statement = connection.createStatement();
        ResultSet result =
            statement.executeQuery(
                "SELECT count(*), count(DISTINCT number), max(number) FROM numbers")) {
      assertThat(result.next()).isTrue();
      assertThat(List.of(result.getLong(1), result.getLong(2), result.getLong(3)))
          .containsExactly(limit, limit, limit - 1);
    }
  }

  private static Process startEmbeddedJob(long limit) throws IOException {
    return startProcess(
        List.of(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            EmbeddedJob.class.getName(),
            cluster.getClientConfigFile().resolveSibling("writer.yaml").toString(),
            "embedded",
            directory.resolve("state").toString(),
            Long.toString(limit)));
  }

  private static void submitJob(String fileName) throws Exception {
    runLauncher(
        "job", "submit", Files.copy(Path.of(fileName), directory.resolve(fileName)).toString());
  }

  private static void runLauncher(String... arguments) throws Exception {
    int exitCode = startProcess(Lists.asList("../bin/epochlog", arguments)).waitFor();
    assertThat(exitCode).as(Files.readString(directory.resolve("output.log"))).isZero();
  }

  private static Process startProcess(List<String> command) throws IOException {
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("output.log").toFile());
    builder.environment().put("EPOCHLOG_PLUGIN_DIRECTORY", pluginDirectory.toString());
    builder.environment().put("EPOCHLOG_CONFIG", cluster.getClientConfigFile().toString());
    return builder.start();
  }
}
