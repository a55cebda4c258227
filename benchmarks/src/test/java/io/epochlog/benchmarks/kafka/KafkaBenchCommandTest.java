package io.epochlog.benchmarks.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Tag("server")
class KafkaBenchCommandTest {
  @TempDir private Path directory;

  @Test
  void restartedConsumersAddEachRowOfBlocksOnceInPostgres()
      throws IOException, InterruptedException {
    try (PostgresServer postgres = PostgresServer.startNew()) {
      assertRowsVerified(
          "--mode increment --records blocks --pause-source --restart-readers"
              + " --sink-user postgres --sink "
              + postgres.getUrl());
    }
  }

  @Test
  void consumersKeepLastRowOfEachKeyInSqlite() throws IOException, InterruptedException {
    assertRowsVerified("--mode upsert --sink sqlite");
  }

  private void assertRowsVerified(String flags) throws IOException, InterruptedException {
    List<String> command =
        Lists.newArrayList(
            Path.of(System.getProperty("java.home"), "bin", "java").toString(),
            "-cp",
            System.getProperty("java.class.path"),
            KafkaBenchCommand.class.getName(),
            "--dir",
            directory.toString());
    Splitter.on(' ')
        .split(
            "--json --rate 2000 --producers 2 --vnodes 16 --key-count 500000 --distribution hot_key"
                + " --actors 2 --warm-up 1s --duration 2s --outage 2s --jvm-option=-Xmx512m "
                + flags)
        .forEach(command::add);
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

    String lastLine = output.lines().toList().getLast();
    assertThat(lastLine).as(output).startsWith("{");
    JsonNode report = JsonMapper.shared().readTree(lastLine);
    if (process.waitFor() == 0) {
      assertThat(report.get("verified_rows").asLong()).isGreaterThan(2000 * 5);
      assertThat(report.get("catch_up_rows").asLong()).isPositive();
    } else {
      // Only the gate's time limits may be missed, on a slow machine.
      assertThat(report.get("failures").values())
          .isNotEmpty()
          .allMatch(failure -> failure.asString().contains("the gate allows"));
    }
  }
}
