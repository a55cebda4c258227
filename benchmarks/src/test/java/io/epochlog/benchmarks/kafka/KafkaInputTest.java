package io.epochlog.benchmarks.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import io.epochlog.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Tests {@code epochlog bench} with Kafka input here, because this class path has a broker. */
@Tag("server")
class KafkaInputTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(
      strings = {
        "--input kafka_json --sink sqlite --valkey-shards 1 --distribution unique",
        "--input kafka_avro --sink digest"
      })
  void verifiesRowsFromKafka(String flags) {
    String arguments =
        "bench --json --rate 500 --actors 3 --vnodes 16 --warm-up 2s"
            + " --duration 2s --coordinators 1 --blob-nodes 3 --workers 1 %s --dir %s"
                .formatted(flags, directory);
    StringWriter output = new StringWriter();
    PrintWriter writer = new PrintWriter(output, true);

    int exitCode = Main.runCommand(writer, writer, arguments.split(" ", -1));

    String lastLine = output.toString().lines().toList().getLast();
    assertThat(lastLine).as(output.toString()).startsWith("{");
    JsonNode report = JsonMapper.shared().readTree(lastLine);
    if (exitCode == 0) {
      assertThat(report.get("verified_rows").asLong()).isGreaterThan(500 * 3);
      assertThat(report.get("cpu_ns_per_row").get("product").asLong()).isPositive();
      assertThat(directory).isEmptyDirectory();
    } else {
      // A slow machine may miss the gate's times, but its rows must still be right.
      assertThat(report.get("failures").values())
          .isNotEmpty()
          .allMatch(failure -> failure.asString().contains("the gate allows"));
    }
  }
}
