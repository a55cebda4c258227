package io.epochlog.cli.report;

import static io.epochlog.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedSet;
import io.epochlog.cli.bench.Latencies;
import io.epochlog.cli.status.StatusJson;
import io.epochlog.rpc.proto.CheckpointRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** A recording of 200 s: an outage from 20 to 50 s, a fault at 30 s, and catch-up until 55 s. */
class ReportCommandTest {
  @TempDir private Path directory;

  @BeforeEach
  void writeRecording() throws IOException {
    for (int second = 1; second <= 200; second++) {
      long dueMillis = second * 1000L;
      long completionMillis =
          dueMillis + Map.of(31, 900, 101, 800, 120, 40).getOrDefault(second, 20);
      RecordingFiles.appendLine(
          directory.resolve(RecordingFiles.CHECKPOINTS),
          StatusJson.formatCheckpoint(
              CheckpointRecord.newBuilder()
                  .setEpoch(second)
                  .setDueAtMs(dueMillis)
                  .setCompletedAtMs(completionMillis)
                  .setRowCount(100)
                  .build()));
      long lagSeconds = second > 20 && second < 55 ? second - 20 : 1;
      Sample.SinkSample sink =
          new Sample.SinkSample(
              "warehouse",
              "running",
              100 * (second - lagSeconds),
              100 * lagSeconds,
              1000 * lagSeconds,
              7,
              List.of());
      appendValue(
          RecordingFiles.SAMPLES,
          new Sample(
              1,
              completionMillis,
              "running",
              1,
              4,
              second,
              100L * second,
              100 * lagSeconds,
              false,
              0,
              lagSeconds,
              0,
              0,
              dueMillis,
              List.of(sink),
              new Sample.HealthSample(
                  second < 110 ? "coordinator-0" : "coordinator-1",
                  second > 100 && second < 110 ? 1 : 0,
                  second > 101 && second < 150 ? List.of("worker-1") : List.of())));
    }
    appendValue(
        RecordingFiles.MARKS, new Annotation(50_000, Annotation.Kind.OUTAGE_END, "warehouse"));
    appendValue(
        RecordingFiles.MARKS, new Annotation(20_000, Annotation.Kind.OUTAGE_START, "warehouse"));
    appendValue(
        RecordingFiles.MARKS, new Annotation(30_000, Annotation.Kind.FAULT, "kill <worker>"));
  }

  @Test
  void separatesFaultsFromPhasesAndFindsCatchUp() {
    assertThat(runCommand("report", directory).exitCode()).isZero();

    JsonNode summary = RecordingFiles.MAPPER.readTree(directory.resolve("summary.json"));
    assertThat(summary.at("/phases/1/name").asString()).isEqualTo("outage");
    assertThat(summary.at("/phases/1/outside_faults/max").asLong()).isEqualTo(20);
    assertThat(summary.at("/phases/1/all/max").asLong()).isEqualTo(900);
    assertThat(summary.at("/faults/0/max_checkpoint_ms").asLong()).isEqualTo(900);
    assertThat(summary.at("/catch_ups/0/seconds").asDouble()).isEqualTo(5.02);
    assertThat(summary.at("/catch_ups/0/slowest_vnode").asInt()).isEqualTo(7);
    assertThat(summary.at("/max_save_delay_ms").asLong()).isEqualTo(1900);
    assertThat(summary.at("/used_bytes_after_catch_up").asLong()).isEqualTo(1);
  }

  @Test
  void separatesLastingFaultFromTimeWithoutFault() throws IOException {
    appendValue(
        RecordingFiles.MARKS, new Annotation(100_500, Annotation.Kind.DEGRADE, "slow worker"));
    appendValue(
        RecordingFiles.MARKS, new Annotation(130_500, Annotation.Kind.REPAIR, "slow worker"));

    assertThat(HealthPeriod.readPeriods(directory, Duration.ofSeconds(1)))
        .containsExactly(
            new HealthPeriod(
                HealthPeriod.NO_FAULT,
                127,
                20,
                new Latencies.Summary(20, 20, 20),
                1020L,
                0,
                0,
                ImmutableSortedSet.of(),
                null),
            new HealthPeriod(
                "slow worker",
                30,
                800,
                new Latencies.Summary(20, 40, 40),
                1800L,
                2,
                1,
                ImmutableSortedSet.of("worker-1"),
                19L));
  }

  @Test
  void escapesLabelsAndTitle() {
    runCommand("report", directory, "--title", "<script>");

    assertThat(directory.resolve("report.html"))
        .content()
        .contains("kill &lt;worker&gt;", "&lt;script&gt;", "<svg")
        .doesNotContain("<script>", "NaN");
  }

  @Test
  void namesFileOfMalformedAnnotation() throws IOException {
    RecordingFiles.appendLine(directory.resolve(RecordingFiles.MARKS), "{\"kind\": \"unknown\"}");

    assertThat(runCommand("report", directory).errors()).contains("marks.jsonl", "unknown");
  }

  private void appendValue(String fileName, Object value) throws IOException {
    RecordingFiles.appendLine(
        directory.resolve(fileName), RecordingFiles.MAPPER.writeValueAsString(value));
  }
}
