package io.epochlog.cli.bench;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.epochlog.cli.Main;
import io.epochlog.testing.PostgresServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

@Tag("server")
class BenchCommandTest {
  private final StringWriter output = new StringWriter();
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--mode append",
        "--mode increment --key-count 500000 --distribution hot_key --pause-source --restart-readers"
      })
  void verifiesRowsInPostgresAcrossOutage(String flags) throws IOException {
    try (PostgresServer postgres = PostgresServer.startNew()) {
      assertVerifiedAcrossOutage(flags + " --sink-user postgres --sink " + postgres.getUrl());
    }
  }

  @Test
  void verifiesUpsertedKeysInSqliteAcrossOutage() {
    assertVerifiedAcrossOutage("--mode upsert --key-count 500000 --sink sqlite");
  }

  private void assertVerifiedAcrossOutage(String flags) {
    int exitCode =
        runBench(
            "--json --rate 500 --actors 4 --vnodes 16 --warm-up 2s --duration 2s --outage 3s"
                + " --coordinators 1 --blob-nodes 3 --workers 1 "
                + flags);

    String lastLine = output.toString().lines().toList().getLast();
    assertThat(lastLine).as(output.toString()).startsWith("{");
    JsonNode report = JsonMapper.shared().readTree(lastLine);
    if (exitCode == 0) {
      assertThat(report.get("verified").asBoolean()).isTrue();
      assertThat(report.get("verified_rows").asLong()).isGreaterThan(500 * 7);
      assertThat(report.get("catch_up_seconds").asDouble()).isNotNegative();
      assertThat(report.get("checkpoint_ms").propertyNames()).contains("healthy", "outage");
      assertThat(directory).isEmptyDirectory();
    } else {
      // A slow machine may miss the gate's times, but its rows must still be right.
      assertThat(report.get("failures").values())
          .isNotEmpty()
          .allMatch(failure -> failure.asString().contains("the gate allows"));
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--rate fast, --rate: expected a positive number or max",
    "--rate max --outage 5s, --outage needs a numeric --rate",
    "--actors 5000, --actors: expected 1 to --vnodes (4096)",
    "--mode increment, need --sink sqlite or --sink URL",
    "--mode upsert --sink sqlite --shape tiny, need --shape feature",
    "--pause-source, need an --outage",
    "--key-count 5, key_count",
    "--sink sqlite --sink-option combined=false, combined",
    "--sink mysql, --sink: expected digest or",
    "--row-bytes 100, requires shape incompressible or wide"
  })
  void refusesWrongFlagBeforeStartingCluster(String flags, String expectedMessage) {
    assertThat(runBench(flags)).isEqualTo(1);

    assertThat(output.toString()).contains(expectedMessage).doesNotContain("Starting");
    assertThat(directory).isEmptyDirectory();
  }

  private int runBench(String flags) {
    List<String> arguments = new ArrayList<>(List.of("bench", "--dir", directory.toString()));
    Splitter.on(' ').split(flags).forEach(arguments::add);
    PrintWriter writer = new PrintWriter(output, true);
    return Main.runCommand(writer, writer, arguments.toArray(String[]::new));
  }
}
