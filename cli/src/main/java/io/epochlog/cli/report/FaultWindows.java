package io.epochlog.cli.report;

import com.google.common.collect.Range;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the times of a recording that its marked faults affect. */
final class FaultWindows {
  /** Barriers that are due this long after a fault count as part of it. */
  private static final long SETTLING_MILLIS = 10_000;

  /** A barrier can be open when a fault starts. */
  private static final long LEAD_MILLIS = 1000;

  /**
   * A fault that lasts until a repair.
   *
   * @param healthyMillis when every node was healthy again; null if that was not recorded
   * @param endMillis the end of the fault's effects, at the latest when the next such fault starts
   */
  record Degradation(
      String label,
      long startMillis,
      long repairMillis,
      @Nullable Long healthyMillis,
      long endMillis) {
    Range<Long> getWindow() {
      return Range.closedOpen(startMillis - LEAD_MILLIS, endMillis);
    }

    Range<Long> getSettledWindow() {
      return Range.closedOpen(Math.min(startMillis + SETTLING_MILLIS, repairMillis), repairMillis);
    }
  }

  private FaultWindows() {}

  static Range<Long> getWindow(Annotation fault) {
    return Range.closedOpen(fault.timeMs() - LEAD_MILLIS, fault.timeMs() + SETTLING_MILLIS);
  }

  static List<Range<Long>> findAll(Recording recording) {
    return Stream.concat(
            recording.filterAnnotations(Annotation.Kind.FAULT).stream()
                .map(FaultWindows::getWindow),
            findDegradations(recording).stream().map(Degradation::getWindow))
        .toList();
  }

  static List<Degradation> findDegradations(Recording recording) {
    List<Degradation> degradations = new ArrayList<>();
    for (Annotation start : recording.filterAnnotations(Annotation.Kind.DEGRADE)) {
      long lastMillis = Math.max(start.timeMs(), recording.getEndMillis());
      long repairMillis =
          recording.filterAnnotations(Annotation.Kind.REPAIR).stream()
              .filter(
                  annotation ->
                      annotation.label().equals(start.label())
                          && annotation.timeMs() >= start.timeMs())
              .map(Annotation::timeMs)
              .findFirst()
              .orElse(lastMillis);
      Long healthyMillis =
          recording.filterSamples(repairMillis, lastMillis).stream()
              .filter(
                  sample -> sample.health() != null && sample.health().unhealthyNodes().isEmpty())
              .map(Sample::timeMs)
              .findFirst()
              .orElse(null);
      long nextMillis =
          recording.filterAnnotations(Annotation.Kind.DEGRADE).stream()
              .map(annotation -> annotation.timeMs() - LEAD_MILLIS)
              .filter(millis -> millis >= repairMillis)
              .findFirst()
              .orElse(lastMillis);
      degradations.add(
          new Degradation(
              start.label(),
              start.timeMs(),
              repairMillis,
              healthyMillis,
              healthyMillis == null
                  ? nextMillis
                  : Math.min(nextMillis, healthyMillis + SETTLING_MILLIS)));
    }
    return degradations;
  }
}
