package io.epochlog.cli.bench;

import io.epochlog.cli.common.TextTable;
import io.epochlog.jobs.common.Formats;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The result of a benchmark. A run that fails its check or the gate reports why, and no figures.
 *
 * @param problems what is wrong with the sink's output, or with the run
 * @param maxSaveDelayMillis from a row's scheduled offer until it was saved; null without a rate
 * @param freshness null without a rate
 * @param catchUpSeconds null without an outage
 * @param checkpoints only the phases in which a barrier was due
 */
public record BenchReport(
    long seed,
    List<String> problems,
    long verifiedRowCount,
    Window window,
    double storedBytesPerRow,
    @Nullable Long maxSaveDelayMillis,
    Freshness.@Nullable Summary freshness,
    @Nullable Double catchUpSeconds,
    long catchUpRowCount,
    Map<Phase, Latencies.Summary> checkpoints,
    Map<String, Long> peakMemoryBytes,
    StoreFigures stores) {
  private static final long MAX_CHECKPOINT_MILLIS = 3000;
  private static final long MAX_SAVE_DELAY_MILLIS = 4000;

  /** The measured window: the rows that the sink committed in it, and the CPU time by role. */
  public record Window(double seconds, long rowCount, Map<String, Double> cpuSeconds) {
    /** Returns the mean rate of committed rows. */
    public long computeRowsPerSecond() {
      return Math.round(rowCount / seconds);
    }

    long computeRowsPerCoreSecond() {
      return Math.round(
          rowCount / cpuSeconds.values().stream().mapToDouble(Double::doubleValue).sum());
    }
  }

  /** Returns the problems and the violations of the gate. The run passes if there are none. */
  public List<String> listFailures() {
    List<String> failures = new ArrayList<>(problems);
    if (window.rowCount() == 0 || checkpoints.isEmpty()) {
      failures.add("no row was saved and committed in the measured window");
    }
    checkpoints.forEach(
        (phase, latency) -> {
          if (latency.max() > MAX_CHECKPOINT_MILLIS) {
            failures.add(
                "a checkpoint in the %s phase took %d ms; the gate allows %d ms"
                    .formatted(phase.getName(), latency.max(), MAX_CHECKPOINT_MILLIS));
          }
        });
    if (maxSaveDelayMillis != null && maxSaveDelayMillis > MAX_SAVE_DELAY_MILLIS) {
      failures.add(
          "a row was saved %d ms or more after its scheduled time; the gate allows %d ms"
              .formatted(maxSaveDelayMillis, MAX_SAVE_DELAY_MILLIS));
    }
    return failures;
  }

  /** Returns what helps to explain a run that had correct rows and failed the gate. */
  public Optional<String> findGateDiagnosis() {
    return problems.isEmpty() && !listFailures().isEmpty()
        ? Optional.of(
            "The rows are correct, but the gate failed: %s, checkpoints %s, catch-up seconds %s"
                .formatted(window, checkpoints, catchUpSeconds))
        : Optional.empty();
  }

  /** Returns the report as one line of JSON. */
  public String formatJson() {
    List<String> failures = listFailures();
    ObjectNode json = JsonMapper.shared().createObjectNode().put("verified", failures.isEmpty());
    if (!failures.isEmpty()) {
      return json.put("seed", seed).putPOJO("failures", failures).toString();
    }
    json.put("rows_per_second", window.computeRowsPerSecond())
        .put("rows_per_core_second", window.computeRowsPerCoreSecond())
        .put("stored_bytes_per_row", roundToHundredths(storedBytesPerRow));
    if (catchUpSeconds != null) {
      json.put("catch_up_seconds", roundToHundredths(catchUpSeconds));
      json.put("catch_up_rows", catchUpRowCount);
    }
    if (freshness != null) {
      json.putPOJO("freshness_ms", freshness);
    }
    ObjectNode phases = json.putObject("checkpoint_ms");
    checkpoints.forEach((phase, latency) -> phases.putPOJO(phase.getName(), latency));
    if (maxSaveDelayMillis != null) {
      json.put("max_save_delay_ms", maxSaveDelayMillis);
    }
    json.put("measured_seconds", roundToHundredths(window.seconds()))
        .put("measured_rows", window.rowCount())
        .put("verified_rows", verifiedRowCount);
    ObjectNode cpu = json.putObject("cpu_seconds");
    window.cpuSeconds().forEach((role, seconds) -> cpu.put(role, roundToHundredths(seconds)));
    stores.addJsonFields(json, window);
    return json.putPOJO("peak_memory_bytes", peakMemoryBytes).put("seed", seed).toString();
  }

  /** Returns the report as lines of text. */
  public String formatText() {
    List<String> failures = listFailures();
    if (!failures.isEmpty()) {
      return "FAILED with seed " + seed + ":\n" + String.join("\n", failures).indent(2);
    }
    TextTable table =
        new TextTable()
            .addRow("Verified rows", Formats.formatCount(verifiedRowCount) + " (seed " + seed + ")")
            .addRow("Rows per second", Formats.formatCount(window.computeRowsPerSecond()))
            .addRow("Rows per core-second", Formats.formatCount(window.computeRowsPerCoreSecond()))
            .addRow("Stored bytes per row", roundToHundredths(storedBytesPerRow));
    if (catchUpSeconds != null) {
      table.addRow("Catch-up", roundToHundredths(catchUpSeconds) + " s");
    }
    if (freshness != null) {
      table.addRow("Freshness", freshness.formatFigures());
    }
    checkpoints.forEach(
        (phase, latency) -> table.addRow("Checkpoint, " + phase.getName(), formatLatency(latency)));
    if (maxSaveDelayMillis != null) {
      table.addRow("Longest save delay", maxSaveDelayMillis + " ms");
    }
    window
        .cpuSeconds()
        .forEach(
            (role, seconds) ->
                table.addRow(
                    "CPU, " + role,
                    String.format(Locale.ROOT, "%.2f cores", seconds / window.seconds())));
    stores
        .computeNanosPerRow(window)
        .forEach(
            (name, nanos) ->
                table.addRow("CPU per row, " + name, Formats.formatCount(nanos) + " ns"));
    stores
        .computeNanosPerKey()
        .ifPresent(
            nanos ->
                table.addRow("CPU per changed key, postgres", Formats.formatCount(nanos) + " ns"));
    stores
        .onlineFreshness()
        .forEach(
            (phase, latency) ->
                table.addRow("Valkey freshness, " + phase.getName(), latency.formatFigures()));
    stores
        .onlineBytesPerKey()
        .ifPresent(bytes -> table.addRow("Valkey memory per key", bytes + " bytes"));
    peakMemoryBytes.forEach(
        (role, bytes) -> table.addRow("Peak memory, " + role, Formats.formatBytes(bytes)));
    return table.formatRows("");
  }

  private static String formatLatency(Latencies.Summary latency) {
    return "p50 %d ms, p99 %d ms, max %d ms".formatted(latency.p50(), latency.p99(), latency.max());
  }

  private static double roundToHundredths(double value) {
    return Math.round(value * 100) / 100.0;
  }
}
