package io.epochlog.cli.bench;

import com.google.common.collect.Maps;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import tools.jackson.databind.node.ObjectNode;

/**
 * What a run measures in the sinks' stores.
 *
 * @param cpuSeconds by store, for those that run on this machine
 * @param changedKeyCount the rows that PostgreSQL inserted or updated in a keyed table
 * @param onlineBytesPerKey the memory of the Valkey servers for each of their keys
 */
public record StoreFigures(
    Map<String, Double> cpuSeconds,
    long changedKeyCount,
    Map<Phase, Freshness.Summary> onlineFreshness,
    OptionalLong onlineBytesPerKey) {
  /** The figures of a run that measures no store. */
  public static final StoreFigures NONE =
      new StoreFigures(Map.of(), 0, Map.of(), OptionalLong.empty());

  /** PostgreSQL's key in {@link #cpuSeconds}. */
  public static final String POSTGRES = "postgres";

  /** Returns these figures with the counters' growth since {@code earlier}. */
  public StoreFigures subtractCounters(StoreFigures earlier) {
    Map<String, Double> seconds = new LinkedHashMap<>(cpuSeconds);
    earlier.cpuSeconds.forEach((store, initial) -> seconds.merge(store, -initial, Double::sum));
    return new StoreFigures(
        seconds, changedKeyCount - earlier.changedKeyCount, onlineFreshness, onlineBytesPerKey);
  }

  /** Adds the figures of {@code window} to a report. */
  public void addJsonFields(ObjectNode json, BenchReport.Window window) {
    json.putPOJO("cpu_ns_per_row", computeNanosPerRow(window));
    computeNanosPerKey().ifPresent(nanos -> json.put("postgres_ns_per_changed_key", nanos));
    onlineBytesPerKey.ifPresent(bytes -> json.put("valkey_bytes_per_key", bytes));
    onlineFreshness.forEach(
        (phase, latency) ->
            json.withObjectProperty("valkey_freshness_ms").putPOJO(phase.getName(), latency));
  }

  /** Returns the CPU time for each row of the product, of each store, and in total. */
  Map<String, Long> computeNanosPerRow(BenchReport.Window window) {
    Map<String, Double> seconds = new LinkedHashMap<>();
    seconds.put("product", window.cpuSeconds().values().stream().reduce(0.0, Double::sum));
    seconds.putAll(cpuSeconds);
    seconds.put("total", seconds.values().stream().reduce(0.0, Double::sum));
    return Maps.transformValues(seconds, value -> Math.round(value * 1e9 / window.rowCount()));
  }

  Optional<Long> computeNanosPerKey() {
    return Optional.ofNullable(cpuSeconds.get(POSTGRES))
        .filter(_ -> changedKeyCount > 0)
        .map(seconds -> Math.round(seconds * 1e9 / changedKeyCount));
  }
}
