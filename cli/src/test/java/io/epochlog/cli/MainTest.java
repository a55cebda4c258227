package io.epochlog.cli;

import static io.epochlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MainTest {
  @TempDir Path directory;

  @Test
  void reportsAFailureAsOneLineOnStandardError() {
    Path file = directory.resolve("missing.yaml");

    assertThat(runCommand("job", "submit", file))
        .isEqualTo(new CommandResult(1, "", "epochlog: " + file + ": no such file or directory\n"));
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
}
