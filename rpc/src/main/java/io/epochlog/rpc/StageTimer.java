package io.epochlog.rpc;

import io.epochlog.rpc.proto.DurationSummary;
import io.epochlog.rpc.proto.Stage;
import io.epochlog.rpc.proto.StageTime;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Sums the durations of a task's stages until a report takes them to the leader. A lost report
 * loses its durations. Thread-safe.
 */
public final class StageTimer {
  /** Keeps most reports free of durations, since the leader has to add them up. */
  private static final long REPORT_INTERVAL_NANOS = Duration.ofSeconds(3).toNanos();

  private final LongSupplier clock;
  private final Map<Stage, DurationSummary.Builder> durations = new EnumMap<>(Stage.class);
  private long reportNanos;

  /** Creates a timer whose {@code clock} returns nanoseconds, on any thread. */
  public StageTimer(LongSupplier clock) {
    this.clock = clock;
    reportNanos = clock.getAsLong();
  }

  /** Returns the documented name of {@code stage}. */
  public static String getStageName(Stage stage) {
    return stage.name().replace("STAGE_", "").toLowerCase(Locale.ROOT);
  }

  /** Returns the summary of one duration. */
  public static DurationSummary summarizeDuration(long nanos) {
    long micros = TimeUnit.NANOSECONDS.toMicros(Math.max(0, nanos));
    return DurationSummary.newBuilder()
        .setCount(1)
        .setSumMicros(micros)
        .setMaxMicros(micros)
        .build();
  }

  /** Adds {@code added} to {@code total}. */
  public static void addDurations(DurationSummary.Builder total, DurationSummary added) {
    total
        .setCount(total.getCount() + added.getCount())
        .setSumMicros(total.getSumMicros() + added.getSumMicros())
        .setMaxMicros(Math.max(total.getMaxMicros(), added.getMaxMicros()));
  }

  /** Returns the mean, or 0 if there is no duration. */
  public static double computeMeanMicros(DurationSummary summary) {
    return (double) summary.getSumMicros() / Math.max(1, summary.getCount());
  }

  /** Records that {@code stage} has lasted from {@code startNanos} until now. */
  public synchronized void recordStage(Stage stage, long startNanos) {
    addDurations(
        durations.computeIfAbsent(stage, key -> DurationSummary.newBuilder()),
        summarizeDuration(clock.getAsLong() - startNanos));
  }

  /** Runs {@code work} as one {@code stage}. */
  public void runStage(Stage stage, Runnable work) {
    long startNanos = clock.getAsLong();
    work.run();
    recordStage(stage, startNanos);
  }

  /** Records the time from now until {@code work} ends, and returns {@code work}. */
  public <T> CompletableFuture<T> timeStage(Stage stage, CompletableFuture<T> work) {
    long startNanos = clock.getAsLong();
    work.whenComplete((result, failure) -> recordStage(stage, startNanos));
    return work;
  }

  /** Returns and forgets the durations, or returns none if it has done so recently. */
  public synchronized List<StageTime> takeDueTimes() {
    if (clock.getAsLong() - reportNanos < REPORT_INTERVAL_NANOS) {
      return List.of();
    }
    reportNanos = clock.getAsLong();
    List<StageTime> times =
        durations.entrySet().stream()
            .map(
                entry ->
                    StageTime.newBuilder()
                        .setStage(entry.getKey())
                        .setDurations(entry.getValue())
                        .build())
            .toList();
    durations.clear();
    return times;
  }
}
