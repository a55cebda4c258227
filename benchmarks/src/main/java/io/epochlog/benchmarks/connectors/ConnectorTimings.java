package io.epochlog.benchmarks.connectors;

import com.google.common.base.Stopwatch;
import com.google.common.math.Quantiles;
import io.epochlog.core.schema.Column;
import io.epochlog.core.schema.ColumnType;
import io.epochlog.core.schema.Schema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.random.RandomGenerator;

/** {@code benchmarks/run-connectors}. It runs the candidates alternately, after a warm-up round. */
public final class ConnectorTimings {
  static final Schema SCHEMA =
      new Schema(
          List.of(
              new Column("card_id", ColumnType.STRING),
              new Column("payments", ColumnType.INT64),
              new Column("amount", ColumnType.INT64),
              new Column("merchant", ColumnType.STRING)),
          List.of("card_id"));

  private static final int MIN_ROUND_COUNT = 5;

  /** Short runs are repeated for this long, because their times vary more. */
  private static final Duration MIN_DURATION = Duration.ofSeconds(10);

  /** One row of {@link #SCHEMA}, whose count of payments is 1. */
  record Payment(String cardId, long amount, String merchant) {
    /** Draws a card from a million, of which the low numbers are far busier than the rest. */
    static Payment draw(RandomGenerator random) {
      return new Payment(
          "card-" + (long) (Math.pow(random.nextDouble(), 5) * 1_000_000),
          random.nextLong(1, 100_000),
          "merchant-" + random.nextInt(100_000));
    }
  }

  private ConnectorTimings() {}

  /** Prints the timings of the connector that the first argument names. */
  public static void main(String[] arguments) throws Exception {
    switch (String.join(" ", arguments)) {
      case "file" -> FileSourceTiming.printTimings();
      case "kafka" -> KafkaSourceTiming.printTimings();
      case "postgres" -> PostgresSinkTiming.printTimings("append", "increment", "upsert");
      case "postgres append", "postgres increment", "postgres upsert" ->
          PostgresSinkTiming.printTimings(arguments[1]);
      case "key-order" -> KeyOrderTiming.printTimings();
      case "sqlite" -> SqliteSinkTiming.printTimings();
      case "windows postgres", "windows sqlite", "windows valkey" ->
          WindowTiming.printTimings(arguments[1]);
      default -> {
        System.err.println(
            "Usage: run-connectors file|kafka|postgres [MODE]|sqlite|key-order|windows STORE");
        System.exit(2);
      }
    }
  }

  /**
   * Each candidate checks its result, and returns the time that it took. The first is the
   * connector, and the others are bare clients.
   */
  static void compareCandidates(String title, Map<String, Callable<Duration>> candidates)
      throws Exception {
    Map<String, List<Double>> millis = new LinkedHashMap<>();
    Stopwatch stopwatch = Stopwatch.createStarted();
    for (int round = 0;
        round <= MIN_ROUND_COUNT || stopwatch.elapsed().compareTo(MIN_DURATION) < 0;
        round++) {
      for (Map.Entry<String, Callable<Duration>> candidate : candidates.entrySet()) {
        Duration elapsed = candidate.getValue().call();
        if (round > 0) {
          millis
              .computeIfAbsent(candidate.getKey(), _ -> new ArrayList<>())
              .add(elapsed.toNanos() / 1e6);
        }
      }
    }
    printComparison(title, millis);
  }

  private static void printComparison(String title, Map<String, List<Double>> millis) {
    List<Double> medians = new ArrayList<>();
    millis.forEach(
        (name, times) -> {
          medians.add(Quantiles.median().compute(times));
          System.out.printf(
              "%s, %s: median %.1f ms, range %.1f-%.1f, %d runs%n",
              title,
              name,
              medians.getLast(),
              Collections.min(times),
              Collections.max(times),
              times.size());
        });
    System.out.printf(
        "%s: %.0f%% of the speed of the fastest alternative%n",
        title, 100 * Collections.min(medians.subList(1, medians.size())) / medians.getFirst());
  }
}
