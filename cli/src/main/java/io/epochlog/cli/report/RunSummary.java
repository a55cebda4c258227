package io.epochlog.cli.report;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.epochlog.cli.bench.CheckpointHistory;
import io.epochlog.cli.bench.Latencies;
import io.epochlog.jobs.common.CommandException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a recording, from the end of the warm-up for as long as the source ran.
 *
 * @param maxSaveDelayMs from a row's scheduled time until it was saved; null without a schedule
 * @param usedBytesAfterCatchUp at {@link #RECLAIM_MILLIS} after the last catch-up, if recorded
 */
record RunSummary(
    long savedRows,
    long savedRowsPerSecond,
    double storedBytesPerRow,
    long peakBacklogRows,
    long peakUsedBytes,
    @Nullable Long usedBytesAfterCatchUp,
    boolean backpressured,
    @Nullable Long maxSaveDelayMs,
    List<PhaseLatencies> phases,
    List<FaultImpact> faults,
    List<HealthPeriod> healthPeriods,
    List<CatchUp> catchUps) {
  static final long RECLAIM_MILLIS = 120_000;

  private static final long CAUGHT_UP_LAG_MILLIS = 2000;
  private static final long TREND_WINDOW_MILLIS = 300_000;

  /** Checkpoint latencies in milliseconds, with and without the windows of the faults. */
  record PhaseLatencies(
      String name, long seconds, Latencies.Summary outsideFaults, Latencies.Summary all) {}

  record FaultImpact(String label, long second, long maxCheckpointMs) {}

  /**
   * From a sink's return until no vnode lags by more than 2 s.
   *
   * @param seconds null if the recording ends before that
   * @param slowestVnode the last vnode to catch up
   */
  record CatchUp(
      String sink, long startMs, long backlogRows, @Nullable Double seconds, int slowestVnode) {
    long getEndMillis(long fallbackMillis) {
      return seconds == null ? fallbackMillis : startMs + Math.round(seconds * 1000);
    }
  }

  static RunSummary computeSummary(Recording recording, Duration interval) {
    long startMillis = recording.getStartMillis();
    List<Sample> samples = recording.filterSamples(startMillis, recording.getEndMillis());
    if (samples.size() < 2) {
      throw new CommandException("the job has fewer than 2 samples after the start mark");
    }
    CheckpointHistory history = recording.createHistory();
    List<CatchUp> catchUps =
        recording.filterAnnotations(Annotation.Kind.OUTAGE_END).stream()
            .map(annotation -> findCatchUp(recording, annotation))
            .toList();
    return new RunSummary(
        recording.samples().getLast().savedRows(),
        (samples.getLast().savedRows() - samples.getFirst().savedRows())
            * 1000
            / (samples.getLast().timeMs() - samples.getFirst().timeMs()),
        history.computeStoredBytesPerRow(),
        samples.stream().mapToLong(Sample::backlogRows).max().orElseThrow(),
        samples.stream().mapToLong(Sample::usedBytes).max().orElseThrow(),
        findUsedBytesAfter(catchUps, samples),
        samples.stream().anyMatch(Sample::backpressured),
        computeMaxSaveDelay(samples, history),
        computePhases(recording, catchUps, interval),
        recording.filterAnnotations(Annotation.Kind.FAULT).stream()
            .map(
                annotation ->
                    new FaultImpact(
                        annotation.label(),
                        (annotation.timeMs() - startMillis) / 1000,
                        summarizeWindows(
                                history, Set.of(FaultWindows.getWindow(annotation)), interval)
                            .max()))
            .toList(),
        HealthPeriod.computePeriods(recording, interval),
        catchUps);
  }

  private static CatchUp findCatchUp(Recording recording, Annotation annotation) {
    long backlogRows = -1;
    int slowestVnode = -1;
    for (Sample sample : recording.filterSamples(annotation.timeMs(), recording.getEndMillis())) {
      Sample.SinkSample sink =
          sample
              .findSink(annotation.label())
              .orElseThrow(
                  () -> new CommandException("a mark names no sink: " + annotation.label()));
      backlogRows = backlogRows < 0 ? sink.backlogRows() : backlogRows;
      if (sink.lagMs() <= CAUGHT_UP_LAG_MILLIS) {
        double seconds = (sample.timeMs() - annotation.timeMs()) / 1000.0;
        return new CatchUp(
            annotation.label(), annotation.timeMs(), backlogRows, seconds, slowestVnode);
      }
      slowestVnode = sink.slowestVnode();
    }
    return new CatchUp(annotation.label(), annotation.timeMs(), backlogRows, null, slowestVnode);
  }

  private static @Nullable Long findUsedBytesAfter(List<CatchUp> catchUps, List<Sample> samples) {
    long lastMillis = samples.getLast().timeMs();
    long endMillis =
        catchUps.stream().mapToLong(c -> c.getEndMillis(lastMillis)).max().orElse(lastMillis);
    return samples.stream()
        .filter(sample -> sample.timeMs() >= endMillis + RECLAIM_MILLIS)
        .map(Sample::usedBytes)
        .findFirst()
        .orElse(null);
  }

  /** A checkpoint that was not sampled makes the result too high, never too low. */
  static @Nullable Long computeMaxSaveDelay(List<Sample> samples, CheckpointHistory history) {
    Long maxMillis = null;
    for (int index = 1; index < samples.size(); index++) {
      Sample previous = samples.get(index - 1);
      long epoch = samples.get(index).epoch();
      if (previous.oldestUnsavedMs() != null
          && epoch > previous.epoch()
          && epoch <= history.getLastTimedEpoch()) {
        long delayMillis = history.getCompletionMillis(epoch) - previous.oldestUnsavedMs();
        maxMillis = maxMillis == null ? delayMillis : Math.max(maxMillis, delayMillis);
      }
    }
    return maxMillis;
  }

  private static List<PhaseLatencies> computePhases(
      Recording recording, List<CatchUp> catchUps, Duration interval) {
    CheckpointHistory history = recording.createHistory();
    List<PhaseLatencies> phases = new ArrayList<>();
    findPhaseWindows(recording, catchUps)
        .forEach(
            (name, window) -> {
              RangeSet<Long> outsideFaults = TreeRangeSet.create(List.of(window));
              outsideFaults.removeAll(FaultWindows.findAll(recording));
              phases.add(
                  new PhaseLatencies(
                      name,
                      Math.round((window.upperEndpoint() - window.lowerEndpoint()) / 1000.0),
                      summarizeWindows(history, outsideFaults.asRanges(), interval),
                      summarizeWindows(history, Set.of(window), interval)));
            });
    return phases;
  }

  private static Map<String, Range<Long>> findPhaseWindows(
      Recording recording, List<CatchUp> catchUps) {
    long startMillis = recording.getStartMillis();
    long endMillis = recording.getEndMillis();
    long outageStart =
        recording.filterAnnotations(Annotation.Kind.OUTAGE_START).stream()
            .mapToLong(Annotation::timeMs)
            .findFirst()
            .orElse(endMillis);
    long outageEnd = catchUps.isEmpty() ? endMillis : catchUps.getFirst().startMs();
    Map<String, Range<Long>> windows = new LinkedHashMap<>();
    addWindow(windows, "healthy", startMillis, outageStart);
    addWindow(windows, "outage", outageStart, outageEnd);
    if (outageEnd - outageStart >= 2 * TREND_WINDOW_MILLIS) {
      addWindow(windows, "outage, first 5 minutes", outageStart, outageStart + TREND_WINDOW_MILLIS);
      addWindow(windows, "outage, last 5 minutes", outageEnd - TREND_WINDOW_MILLIS, outageEnd);
    }
    long caughtUpMillis = outageEnd;
    for (CatchUp catchUp : catchUps) {
      long catchUpEnd = catchUp.getEndMillis(endMillis);
      addWindow(windows, "catch-up of " + catchUp.sink(), catchUp.startMs(), catchUpEnd);
      caughtUpMillis = Math.max(caughtUpMillis, catchUpEnd);
    }
    addWindow(windows, "after catch-up", caughtUpMillis, endMillis);
    addWindow(windows, "whole run", startMillis, endMillis);
    return windows;
  }

  private static void addWindow(
      Map<String, Range<Long>> windows, String name, long fromMillis, long toMillis) {
    if (fromMillis < toMillis) {
      windows.put(name, Range.closedOpen(fromMillis, toMillis));
    }
  }

  static Latencies.Summary summarizeWindows(
      CheckpointHistory history, Set<Range<Long>> windows, Duration interval) {
    Latencies latencies = new Latencies();
    for (Range<Long> window : windows) {
      latencies.addAll(
          history.computeLatencies(window.lowerEndpoint(), window.upperEndpoint(), interval));
    }
    return latencies.computeSummary();
  }
}
