package io.epochlog.cli;

import static io.epochlog.cli.CommandResult.runCommand;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.connector.sql.Statements;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MainTest {
  @TempDir Path directory;

  @Test
  void reportsAFailureAsOneLineOnStandardError() {
    Path file = directory.resolve("missing.yaml");

    assertThat(runCommand("job", "submit", file))
        .isEqualTo(new CommandResult(1, "", "epochlog: " + file + ": no such file or directory\n"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Xy7?kQ=9z", "Xy7/a?kQ=9z"})
  void logsNoMalformedUrlThatMayHoldAPassword(String password) throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("job.yaml"),
            """
            {name: events, parallelism: 1, backlog_cap: 1GiB, source: {type: generator},
             sinks: [{name: warehouse, type: postgres, table: t, url: "postgres://u:%s@localhost/shop"}]}
            """
                .formatted(password));
    ByteArrayOutputStream log = new ByteArrayOutputStream();
    StreamHandler handler = new StreamHandler(log, new SimpleFormatter());
    Logger.getLogger("").addHandler(handler);
    try {
      assertThat(runCommand("job", "submit", "--dry-run", file).errors())
          .contains("url: expected")
          .doesNotContain("Xy7");
    } finally {
      Logger.getLogger("").removeHandler(handler);
      handler.close();
    }

    assertThat(log.toString(UTF_8)).doesNotContain("Xy7");
  }

  @Test
  void acceptsTheConfigOptionAtEveryLevel() {
    Path file = directory.resolve("other.yaml");

    assertThat(runCommand("--config", file, "job", "list").errors()).contains(file.toString());
    assertThat(runCommand("job", "list", "--config", file).errors()).contains(file.toString());
  }

  @Test
  void exitsWithTwoForWrongUsage() {
    CommandResult misspelled = runCommand("stats");
    CommandResult withoutUnit = runCommand("job", "wait", "events", "--timeout", "10");

    assertThat(misspelled.exitCode()).isEqualTo(2);
    assertThat(misspelled.errors()).contains("epochlog status");
    assertThat(withoutUnit.exitCode()).isEqualTo(2);
    assertThat(withoutUnit.errors()).contains("--timeout", "a duration with a unit");
  }

  @Test
  void storesNoLayoutIfAPortIsInUse() throws IOException {
    try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      int port = listener.getLocalPort();

      CommandResult result = runCommand("cluster", "up", "--dir", directory, "--base-port", port);

      assertThat(result.errors()).contains("cannot bind port " + port);
      assertThat(directory).isEmptyDirectory();
    }
  }

  @Test
  void printsACompletionScript() {
    assertThat(runCommand("completion").output()).contains("--discard-undelivered", "start-node");
  }

  @ParameterizedTest
  @ValueSource(strings = {"sqlite", "digest"})
  void checksReachableTablesInADryRun(String sinkType) throws Exception {
    Path database = directory.resolve("events.db");
    Path file =
        Files.writeString(
            directory.resolve("job.yaml"),
            """
            {name: events, parallelism: 1, backlog_cap: 1GiB, source: {type: generator},
             sinks: [{name: local, type: %s, table: events, path: events.db}]}
            """
                .formatted(sinkType));
    CommandResult unreachable = runCommand("job", "submit", "--dry-run", file);
    assertThat(unreachable.exitCode()).isZero();
    assertThat(database).doesNotExist();
    try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + database)) {
      Statements.executeSql(connection, "CREATE TABLE events (other text)");
    }

    CommandResult result = runCommand("job", "submit", "--dry-run", file);

    assertThat(result.exitCode()).isOne();
    assertThat(result.errors()).contains("sink local would stop", "has no column");
    assertThat(unreachable.errors()).contains("sink local is not checked");
  }
}
